"""Every sampled loss against the sum over all cells, on skewed counts with giants and hubs."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.model.scoring import zeros
from elastic_cp.model.scoring.heavy import HeavyCells
from tests.model.planted import full, partitioned
from tests.model.test_scores import by_brute_force, by_recomputation, by_workers

SHAPE, RANK = (1500, 24, 12), 3
SAMPLED = [
    *("beta", "beta:1.2", "beta:1.5", "beta:2", "negative-binomial", "negative-binomial:1e5", "huber"),
    *("huber:1e4", "bernoulli-odds", "poisson-log", "bernoulli-logit"),
]


def skewed(name, kind, seed):
    """A model that is close to the data, and the data, of which under half is nonzero."""
    random, loss = np.random.default_rng(seed), loss_named(name)
    sizes = [random.lognormal(0, 2 if kind == "skew" else 0.3, (size, 1)) for size in SHAPE]
    sizes[0] *= (3 if kind == "skew" else 0.1) / full(sizes).mean()
    if "giant" in kind:
        sizes[0][random.choice(SHAPE[0], 1 if kind == "giant" else 30)] *= 1e5
    if "hubs" in kind:
        sizes[1][3] *= 3000
        sizes[2][5] *= 300
    if loss.log_link:
        factors = [np.where(np.arange(RANK) == mode, np.log(rows), 1) for mode, rows in enumerate(sizes)]
    else:
        factors = [rows * random.lognormal(-0.37, 0.01, (len(rows), RANK)) for rows in sizes]
    data = random.poisson(np.exp(full(factors)) if loss.log_link else full(factors)).astype(float)
    if loss.nonnegative:
        factors[0] = loss.model_for(factors[0])
    return [rows.astype(np.float32) for rows in factors], np.minimum(data, 1) if loss.binary else data


@pytest.mark.parametrize("kind", ["skew", "giant", "hubs", "giants and hubs"])
@pytest.mark.parametrize("name", SAMPLED)
def test_the_sampled_fit_is_that_over_all_cells(monkeypatch, name, kind):
    """With a sample of a thirtieth of the usual size, and no way out by summing all."""
    monkeypatch.setattr(zeros, "EXACT_TENSOR_CELLS", 1 << 17)
    monkeypatch.setattr(zeros, "TENSOR_SAMPLE", 0)
    monkeypatch.setattr(zeros, "EXACT_CELLS_PER_DRAW", 0)
    seed = SAMPLED.index(name) + len(kind)
    factors, data = skewed(name, kind, seed)
    tensor = partitioned(data, [(1, 1, 1), (4, 1, 1), (2, 2, 1)][seed % 3])
    settings = Settings(rank=RANK, loss=name, seed=seed)
    assert 2 * tensor.totals.nnz < data.size
    true_loss, _, true_null, saturated = by_brute_force(name, data, factors)
    deviance = true_null - saturated
    loss, variance, null, _ = by_workers(tensor, settings, factors, deviance)
    assert max(abs(loss - true_loss), abs(null - true_null), 2 * math.sqrt(variance)) < 0.005 * deviance
    again, _, null_again, _ = by_recomputation(tensor, settings, factors, data, deviance)
    assert again == pytest.approx(loss, rel=1e-12, abs=0.1 * math.sqrt(variance) + 1e-3 * deviance)
    assert null_again == pytest.approx(null, rel=1e-9)


@pytest.mark.parametrize("name", ["beta", "poisson-log"])
def test_an_earlier_releases_sample_is_found_again(monkeypatch, name):
    monkeypatch.setattr(zeros, "EXACT_TENSOR_CELLS", 0)
    monkeypatch.setattr(zeros, "TENSOR_SAMPLE", 0)
    factors, data = skewed(name, "plain", 0)
    tensor, settings = partitioned(data, (2, 1, 1)), Settings(rank=RANK, loss=name)
    earlier = replace(tensor.problem(settings), sampling="model")
    tensor.problem = lambda _: earlier
    np.testing.assert_allclose(
        by_recomputation(tensor, settings, factors, data), by_workers(tensor, settings, factors), rtol=1e-3
    )


@pytest.mark.parametrize("seed", range(20))
def test_the_heavy_cells_are_the_largest_and_are_listed_once(seed):
    random = np.random.default_rng(seed)
    shape = random.integers(1, 9, random.integers(2, 6))
    margins = [random.lognormal(0, 3, size) * (random.random(size) < 0.9) for size in shape]
    heavy = HeavyCells(margins, most := random.integers(shape.prod() + 2))
    listed = np.zeros(shape, int)
    for cells in heavy.chunks(7):
        np.add.at(listed, tuple(cells), 1)
    assert listed.sum() <= most and np.array_equal(listed, heavy.include(list(np.indices(shape))))
    products = full([each[:, None] for each in margins])
    assert products[listed == 0].max(initial=0) <= 2 ** (len(shape) / 4) * products[listed == 1].min(
        initial=np.inf
    )
