"""The parts of the log links' pooled steps, against dense sums."""

import numpy as np
import pytest

from elastic_cp.model.exchange import Plan
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.model.solvers import steps
from elastic_cp.model.solvers.absent import EveryCell, Sampler
from elastic_cp.model.solvers.choice import steps_for
from elastic_cp.model.solvers.linear import conjugate_gradients
from elastic_cp.model.solvers.pool import Pool, other_gradients
from tests.model.inprocess import Job, Partitioned
from tests.model.planted import events, fitted, full, partitioned, planted

LOG_LINKS = ["poisson-log", "bernoulli-logit"]


@pytest.mark.parametrize("name", LOG_LINKS)
@pytest.mark.parametrize(("draws", "pools", "tolerance"), [(150, 600, 0.1), (50_000, 1, 3e-4)])
def test_pools_stand_for_every_cell(name, draws, pools, tolerance):
    random, loss = np.random.default_rng(0), loss_named(name)
    rows, *others = factors = [random.uniform(-1, 1, (size, 3)).astype(np.float32) for size in (5, 20, 15)]
    sampler = Sampler([np.abs(other[:, :1]) + 0.3 for other in others], random)
    sums = []
    for _ in range(pools):
        pool = Pool.of_draws(*sampler.draw(np.ones((1, 1), np.float32), np.array([draws])), others, loss)
        (costs, gradient), (same, by_cell) = (
            side(rows, np.arange(5)) for side in (pool.by_slice, pool.by_cell)
        )
        assert same == pytest.approx(costs, rel=1e-5)
        pool.add(by_cell)
        sums.append([costs, gradient, next(other_gradients([pool], others))[0]])

    slopes = loss.derivative(np.zeros(1), full(factors))
    exact = [
        loss.value(np.zeros(1), full(factors)).sum(axis=(1, 2)),
        np.einsum("ijk,jr,kr->ir", slopes, *others),
        np.einsum("ijk,ir,kr->jr", slopes, rows, others[1]),
    ]
    for estimates, wanted in zip(zip(*sums, strict=True), exact, strict=True):
        error = np.linalg.norm(np.mean(estimates, axis=0) - wanted)
        assert error < tolerance * np.linalg.norm(wanted)


@pytest.mark.parametrize("name", LOG_LINKS)
@pytest.mark.parametrize(("slices", "sizes", "rank"), [(1, (1, 1), 1), (33, (7, 5), 9), (131, (13, 10), 256)])
def test_the_fused_loop_agrees_with_plain_products_at_every_edge(name, slices, sizes, rank):
    random, loss = np.random.default_rng(0), loss_named(name)
    rows, *others = (
        random.normal(0, 1.2 / rank ** (1 / 6), (n, rank)).astype("f4") for n in (slices, *sizes)
    )
    pool = Pool.of_all(EveryCell(sizes).cells(1), others, loss)
    products = (others[0][:, None] * others[1]).reshape(-1, rank).astype(float)
    costs, slopes = (each(np.zeros(1), rows @ products.T) for each in (loss.value, loss.derivative))
    for side, gradient in (pool.by_slice, slopes @ products), (pool.by_cell, slopes.T @ rows):
        found = side(rows, np.arange(slices))
        assert found[0] == pytest.approx(costs.sum(axis=1), rel=1e-5)
        assert found[1] == pytest.approx(gradient, abs=1e-5 * np.abs(gradient).max())


@pytest.mark.parametrize("name", LOG_LINKS)
def test_small_sparse_slices_are_summed_whole_and_gauged_in_passing(name):
    _, data = planted("poisson", (400, 40, 20), 3, mean=0.05)
    data = np.minimum(data, 1) if loss_named(name).binary else data
    job = fitted(data, (2, 1, 1), rank=5, loss=name, ridge=1e-30, most_exchanges=12)
    assert all(each._steps.exact for each in job.replicas)
    progress_estimates = [
        each.train(Plan(), job.read(n), bool)[1].progress_estimate for n, each in enumerate(job.replicas)
    ]
    loss, null, saturated = np.sum(
        [(each.loss, each.null, each.saturated) for each in progress_estimates], axis=0
    )
    assert (null - loss) / (null - saturated) == pytest.approx(job.fit(), abs=1e-3)


def test_conjugate_gradients_solve_each_rows_own_system():
    random = np.random.default_rng(1)
    roots = random.normal(size=(6, 4, 9))
    matrices, target = roots @ roots.transpose(0, 2, 1), random.normal(size=(6, 4))
    target[0] = 0
    found = conjugate_gradients(
        lambda rows: np.einsum("irs,is->ir", matrices, rows),
        lambda rows: rows / np.einsum("irr->ir", matrices),
        target,
        iterations=4,
        dots=lambda first, second: (first * second).sum(axis=1),
    )
    assert found == pytest.approx(np.linalg.solve(matrices, target[..., None])[..., 0], abs=1e-8)


@pytest.mark.parametrize("name", LOG_LINKS)
@pytest.mark.parametrize("ridge", [0.0, 1e-3])
def test_pooled_steps_keep_up_with_exact_gradients(name, ridge, monkeypatch):
    _, data = planted("poisson", (150, 40, 20), 3, mean=0.1)
    data = np.minimum(data, 1) if loss_named(name).binary else data
    options = {"rank": 6, "loss": name, "ridge": ridge, "most_exchanges": 30}
    listed = fitted(data, (2, 1, 1), **options)
    monkeypatch.setattr(steps, "LISTED_CELLS_PER_ENTRY", 0)
    monkeypatch.setattr(steps, "LISTED_TENSOR_CELLS", 0)
    pooled = fitted(data, (2, 1, 1), **options)
    assert pooled.setbacks == 0
    assert pooled.fit() > listed.fit() - 0.03 * abs(listed.fit())


def begun_steps():
    _, data = planted("poisson", (6, 2, 2), 3, mean=1.0)
    tensor = partitioned(data, (1, 1, 1))
    random = np.random.default_rng(0)
    problem = tensor.problem(Settings(rank=3, loss="poisson-log"))
    kind = steps_for(problem, 0, tensor.blocks[0], tensor.block_margins(0))
    kind.begin([random.random((2, 3), np.float32) for _ in range(2)])
    return kind


def test_a_jolted_slice_is_not_carried_on():
    rows = np.ones((5, 3), np.float32)
    rows[0] = 10
    ahead = begun_steps().extrapolate_slices(rows, np.zeros_like(rows), 0.5)
    assert ahead[:, 0].tolist() == [10, 1.5, 1.5, 1.5, 1.5]


@pytest.mark.parametrize("name", LOG_LINKS)
@pytest.mark.parametrize("grid", [(1, 3, 2), (1, 1, 24)], ids=["unlike blocks", "empty blocks"])
def test_blocks_that_share_sparse_slices_stay_at_the_optimum_of_one_block(name, grid, monkeypatch):
    _, data = planted("poisson", (150, 40, 20), 3, mean=0.15)
    data = np.minimum(data, 1) if loss_named(name).binary else data
    monkeypatch.setattr(steps, "LISTED_CELLS_PER_ENTRY", 0)
    monkeypatch.setattr(steps, "LISTED_TENSOR_CELLS", 0)
    whole = Job(partitioned(data, (1, 1, 1)), Settings(rank=4, loss=name), searchers=0).run(40)
    earlier = [rows / np.linalg.norm(rows, axis=0) for rows in whole.factors()]
    split = Job(partitioned(data, grid), whole.settings, earlier, searchers=0).run(40)
    assert split.setbacks == 0 and split.fit() > 0.98 * whole.fit()


def test_exact_steps_of_two_blocks_do_not_swing():
    cells, values = events((100, 30, 60), [4000] * 2, spread=0.3)
    tensor = Partitioned(cells, values, (100, 30, 60), (2, 1, 1))
    job = Job(tensor, Settings(rank=6, loss="poisson-log"), entry_s=1e-5, searchers=1).run(80)
    losses = [each.loss for each in job.controller._progress_estimates.rounds]
    assert np.diff(losses).max() < 1e-3 * job.controller._progress_estimates.explained
