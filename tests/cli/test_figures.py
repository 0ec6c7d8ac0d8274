"""Tensors at the edges of the arithmetic, through a cluster: a true fit, or a refusal."""

import numpy as np
import pytest

from elastic_cp import InputError, fit, verify
from tests.model.planted import events


@pytest.fixture(scope="module")
def plain():
    return events((300, 30, 20), [4000] * 3)


@pytest.mark.parametrize("unit", [1e-18, 1e15])
def test_the_fit_does_not_depend_on_the_unit(cluster, plain, unit):
    data = plain[0], plain[1] * unit
    result = fit(data, 3, cluster=cluster)
    assert result.fit == pytest.approx(fit(plain, 3, cluster=cluster).fit, abs=2e-3)
    assert (result.summary.epsilon == 1e-10) == (unit > 1) and verify(result, data).agrees


def test_a_very_sparse_tensor_gets_the_share_that_its_components_explain(cluster):
    """Two patterns that share no label explain log 2 a count in each of eight modes, less one."""
    cells = np.random.default_rng(0).integers(200, size=(20_000, 8))
    cells[10_000:] += 200
    data = cells, np.ones(len(cells))
    result = fit(data, 2, cluster=cluster)
    assert result.fit == pytest.approx(7 * np.log(2) / np.log(400.0**8 / len(cells)), abs=3e-3)
    assert verify(result, data).agrees


def test_a_cell_that_hides_all_others_is_refused_by_name(cluster, plain):
    cells, values = plain[0], plain[1].copy()
    values[123] = 1e15
    with pytest.raises(InputError, match=r"cell at \w+ {}, \w+ {}, \w+ {} holds 1e\+15".format(*cells[123])):
        fit((cells, values), 3, cluster=cluster)


def test_large_counts_with_little_to_explain_have_an_exact_fit(cluster):
    random = np.random.default_rng(0)
    dense = random.poisson(1e7 * np.einsum("i,j,k->ijk", *(1 + random.random(n) for n in (20, 8, 6))))
    data = np.argwhere(dense), dense.ravel()
    assert verify(fit(data, 2, cluster=cluster), data).disagreements == []


def test_a_fit_beside_a_vast_label_is_not_converged_and_says_why(cluster):
    dense = np.random.default_rng(0).poisson(3, (12, 4, 3)) * np.eye(4)[np.arange(12) % 4, :, None]
    dense[:, 0] = 1e7
    result = fit((np.argwhere(dense), dense[dense != 0]), 2, cluster=cluster)
    assert not result.converged
    assert any("hold nearly all counts" in event.text for event in result.summary.events)


def test_a_rest_below_the_null_model_is_not_converged(cluster):
    """At rank 1, a logarithm cannot be a sum of two margins' terms."""
    dense = np.outer([1, 3, 9, 27], [1, 4, 16]) + np.eye(4, 3)
    result = fit((np.argwhere(dense), dense.ravel()), 1, loss="poisson-log", cluster=cluster)
    assert result.fit < -0.01 and not result.converged
