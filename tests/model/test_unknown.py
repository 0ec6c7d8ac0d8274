"""Fits with unknown cells, against a plain dense reference."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.model import mask as masks
from elastic_cp.model.problem import Settings
from elastic_cp.model.scoring import zeros
from elastic_cp.model.scoring.baseline import baseline
from elastic_cp.model.solvers.exposure import lost_mass, observed_shares
from elastic_cp.model.training.replica import make_replica
from tests.model import masked
from tests.model.inprocess import Job, Partitioned

WAYS = [((1, 2), (2, 1, 1)), ((0, 1), (2, 1, 1)), ((0, 1, 2), (1, 2, 1))]
"""Masked modes and a grid: shared modes alone, private slices, and slices that blocks share."""
DENSE, SPARSE = (40, 16, 12), (300, 30, 20)


def drawn(seed, loss, shape, modes):
    """Without `modes`, only some cells are given."""
    random, usual = np.random.default_rng(seed), 1 if loss.startswith("bernoulli") else 8
    means = masked.planted(random, shape, 2, *((0.05, 3) if shape == SPARSE else (usual, 1)))
    w = masked.weights(random, shape, modes) if modes else 1.0 * (random.random(shape) < 0.4)
    return means, w, masked.drawn(random, loss, means, w)


def fitted(tensor, loss="poisson", **settings):
    settings = Settings(rank=2 + ("-log" in loss), loss=loss, **settings)
    return Job(tensor, settings, searchers=1, entry_s=1e-8).run(600)


def check(job, x, w, null_means):
    tensor, loss, blocks = job.tensor, job.settings.loss, range(job.problem.blocks)
    reached = masked.terms(loss, x, w, masked.model_of(job.factors()))[0].sum()
    null = masked.null_loss(loss, x, w, null_means)
    assert sum(job.replicas[n].score(job.read(n)).loss for n in blocks) == pytest.approx(reached)
    own_null = sum(baseline(job.problem, n, tensor.blocks[n], tensor.block_margins(n)).null for n in blocks)
    assert own_null == pytest.approx(null)
    least = masked.polished(loss, x, w, job.factors())
    # The reference lacks the log links' prior.
    assert reached - least < (0.03 if "-log" in loss else 0.01) * (null - least)
    assert job.has_rested


@pytest.mark.parametrize("shape", [DENSE, SPARSE])
@pytest.mark.parametrize(("seed", "loss"), list(enumerate(masked.FORMULAS)))
def test_every_loss_comes_to_the_optimum_of_the_weighted_loss(seed, loss, shape):
    modes, grid = WAYS[(seed + (shape == SPARSE)) % 3]
    _, w, x = drawn(seed, loss, DENSE if loss in ("gamma", "rayleigh") else shape, modes)
    check(fitted(masked.with_mask(x, w, modes, grid), loss), x, w, masked.null_model(x, w))


@pytest.mark.parametrize(("seed", "loss"), list(enumerate(masked.FORMULAS)))
def test_every_loss_comes_to_the_optimum_on_the_given_cells(seed, loss):
    _, w, x = drawn(seed, loss, DENSE, ())
    job = fitted(masked.only_given(x, w, WAYS[seed % 3][1]), loss, absent="unknown")
    check(job, x, w, np.full(DENSE, x.sum() / w.sum()))


def test_signed_patterns_with_a_mean_of_zero_are_found_in_few_cells():
    random, shape, count = np.random.default_rng(0), (10_000, 1000, 12), 230_000
    planted = [random.normal(size=(size, 5)) for size in shape]
    cells = random.permutation(
        np.unique((random.random((count, 3)) ** [1, 2, 1] * shape).astype(int), axis=0)
    )

    def model(factors):
        return math.prod(rows[at] for rows, at in zip(factors, cells.T, strict=True)).sum(axis=1)

    x = model(planted) + 0.3 * random.normal(size=len(cells))
    tensor = Partitioned(cells[5000:], x[5000:], shape, (2, 1, 1))
    tensor.blocks = [replace(block, only_given=True) for block in tensor.blocks]
    job = Job(tensor, Settings(rank=5, loss="gaussian", absent="unknown"), searchers=2, entry_s=1e-8).run(200)
    assert (model(job.factors()) - x)[:5000].std() < 0.45


@pytest.mark.parametrize(
    ("method", "way"), [("elastic", 0), ("elastic", 2), ("sync", 1), ("average", 2), ("tied", 0)]
)
def test_every_method_fills_in_what_was_not_observed(method, way):
    modes, grid = WAYS[way]
    means, w, x = drawn(20, "poisson", SPARSE, modes)
    check(job := fitted(masked.with_mask(x, w, modes, grid), method=method), x, w, masked.null_model(x, w))
    assert ((1 - w) * masked.model_of(job.factors())).sum() == pytest.approx(
        ((1 - w) * means).sum(), rel=0.05
    )


def test_a_mostly_dark_row_reaches_its_level_in_a_short_warm_fit():
    random, w = np.random.default_rng(0), np.ones((600, 30, 28))
    w[:, 0], w[:, 1, 4:], w[:, 2] = 1 / 8, 0, 1 / 50
    x = masked.drawn(random, "poisson", masked.planted(random, w.shape, 2, 0.3), w)
    cold = fitted(masked.with_mask(x, w, (1, 2), (3, 1, 1)))
    earlier = [rows / rows.sum(axis=0) for rows in cold.factors()]
    earlier[1][:3] /= 2
    m = masked.model_of(Job(cold.tensor, cold.settings, earlier, searchers=0, entry_s=1e-8).run().factors())
    assert (w * m).sum(axis=(0, 2))[:3] == pytest.approx(x.sum(axis=(0, 2))[:3], rel=0.03)


def test_a_few_slices_do_not_teach_the_other_modes_their_gaps():
    random, shape = np.random.default_rng(0), (40, 20, 60)
    means, w = masked.planted(random, shape, 12, 100, 3), masked.weights(random, shape, (0, 1), 0.4, 0)
    tensor = masked.with_mask(masked.drawn(random, "poisson", means, w), w, (0, 1), (2, 1, 1))
    job = Job(tensor, Settings(rank=12), searchers=0, entry_s=1e-8).run()
    plain = Job(tensor, Settings(rank=12, method="sync"), searchers=0, entry_s=1e-8).run()
    assert job.fit() > plain.fit() - 0.002


@pytest.mark.parametrize("seed", [0, 3])
def test_a_search_is_as_good_where_the_slices_have_gaps(seed):
    random, shape = np.random.default_rng(seed), (60, 20, 50)
    x = random.poisson(masked.planted(random, shape, 20, 60, 3))
    w = masked.weights(random, shape, (0, 1), 0.4, 0)
    with_gaps, whole = (
        Job(masked.with_mask(x * w, w, (0, 1), (1, 1, 1), mode), Settings(rank=12), searchers=2, entry_s=1e-8)
        for mode in (0, 2)
    )
    assert with_gaps.fit(refit=True) > whole.fit(refit=True) - 0.002


@pytest.mark.parametrize("loss", ["huber", "negative-binomial", "beta", "bernoulli-odds", "poisson-log"])
def test_sampled_zeros_count_by_their_weights(monkeypatch, loss):
    monkeypatch.setattr(zeros, "EXACT_TENSOR_CELLS", 0)
    monkeypatch.setattr(zeros, "TENSOR_SAMPLE", 0)
    _, w, x = drawn(0, loss, SPARSE, (0, 2))
    tensor, random = masked.with_mask(x, w, (0, 2), (1, 1, 1)), np.random.default_rng(1)
    factors = [random.random((size, 2), np.float32) for size in SPARSE]
    replica = make_replica(
        tensor.problem(Settings(rank=2, loss=loss)), 0, tensor.blocks[0], tensor.block_margins(0)
    )
    score = replica.score([rows[order] for rows, (order,) in zip(factors, tensor.rows, strict=True)])
    exact = masked.terms(loss, x, w, masked.model_of(factors))[0].sum()
    assert abs(score.loss - exact) < 5 * math.sqrt(score.variance) < 0.1 * exact


@pytest.mark.parametrize("seed", range(12))
def test_a_mask_gives_the_weights_and_shares_of_its_dense_form(monkeypatch, seed):
    monkeypatch.setattr(masks, "MOST_TABLED", 1000 * (seed % 2))
    random, shape = np.random.default_rng(seed), (7, 6, 5)
    modes = tuple(sorted(random.choice(3, random.integers(1, 4), replace=False).tolist()))
    w, mode = masked.weights(random, shape, modes), int(random.integers(3))
    rows = random.integers(0, shape[mode], 9)
    mask, w = masked.mask_of(w, modes, list(map(np.ones, shape))).taken(mode, rows), w.take(rows, mode)
    assert np.array_equal(mask.at([np.indices(w.shape)[own] for own in modes]), w)

    factors = [random.random((size, [3, 300][seed % 3 == 0]), np.float32) for size in w.shape]
    assert lost_mass(mask, factors) == pytest.approx(((1 - w) * masked.model_of(factors)).sum())
    for index, shares in zip("ijk", observed_shares(mask, factors, range(3)), strict=True):
        seen, whole = (np.einsum(f"ijk,ir,jr,kr->{index}r", own, *factors) for own in (w, np.ones(w.shape)))
        assert np.allclose(shares, seen / whole, atol=2e-4)
