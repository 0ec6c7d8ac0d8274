"""`predictive_fit` against fresh draws, and `stability` against fits from other seeds."""

import numpy as np
import pyarrow.compute as pc
import pytest

from elastic_cp import fit
from elastic_cp.model.search.stability import matched
from tests.model.second_draw import draws, true_fit


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="on a small dense table it is far off")
@pytest.mark.parametrize("loss", ["bernoulli-odds", "gaussian"])
def test_the_predictive_fit_of_a_small_dense_table_at_twice_its_rank(loss):
    for seed in (21, 22):
        seen, *unseen = draws(np.random.default_rng(seed), loss, (30, 10, 8), 1.0, 12)
        result = fit((np.argwhere(seen), seen[seen != 0]), 8, loss=loss, nodes=1)
        assert result.predictive_fit == pytest.approx(
            max(true_fit(result, loss, seen, *unseen), -1), abs=0.02
        )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="three other lineages may all agree by chance")
def test_no_component_that_varies_between_seeds_is_called_stable(cluster):
    """Twenty-four groups of one size, of which a fit of rank 16 has to merge some."""
    random = np.random.default_rng(0)
    card = np.repeat(np.arange(1200), 10)
    cells = np.column_stack([card, *(3 * (card % 24) + random.integers(3, size=len(card)) for _ in range(2))])
    results = [fit((cells, np.ones(len(cells))), 16, cluster=cluster, seed=seed) for seed in range(24)]
    models = [
        [result.matrix(mode)[pc.sort_indices(result.labels(mode)).to_numpy()] for mode in result.modes[1:]]
        for result in results
    ]
    truth = [np.mean([matched(own, other)[1] for other in models if other is not own], 0) for own in models]
    figures = np.array([result.summary.stability for result in results])
    assert not ((figures >= 0.8) & (np.array(truth) < 0.7)).any()
