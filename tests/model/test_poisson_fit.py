"""Whole Poisson fits, in one process and in virtual time."""

import functools

import msgspec
import numpy as np
import pytest

from elastic_cp.model.control.controller import PULL, barriers_in
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from elastic_cp.model.training import budget
from tests.model.counts import cosines, draw_counts, draw_factors, poisson_loss
from tests.model.exported import renumbered
from tests.model.inprocess import Job, Partitioned

SHAPE, RANK = (3000, 60, 24, 5), 6
TRUTH = draw_factors(SHAPE, RANK, seed=1)
COORDS, VALUES = draw_counts(TRUTH, 90_000, seed=2)


@functools.cache
def tensor(grid=(4, 1, 1, 1), ranges=False):
    return Partitioned(COORDS, VALUES, SHAPE, grid, ranges=ranges)


def job(partitioned, *, earlier=None, slowdowns=None, searchers=4, **settings):
    settings = Settings(**{"rank": RANK, **settings})
    return Job(
        partitioned,
        settings,
        earlier,
        exchange_s=0.005,
        entry_s=1e-6,
        slowdowns=slowdowns or {},
        searchers=searchers,
    )


@functools.cache
def best_fit():
    """Synchronous EM from the planted factors."""
    return job(tensor(), earlier=TRUTH, method="sync", searchers=0).run().fit()


def assert_converged(finished):
    assert finished.verdict is Verdict.CONVERGED
    assert finished.setbacks == 0
    assert finished.fit() > 0.99 * best_fit()


@pytest.mark.parametrize("seed", range(20))
def test_elastic_recovers_the_planted_factors(seed):
    finished = job(tensor(), seed=seed).run()
    assert_converged(finished)
    assert finished.fit() > 0.995 * best_fit()
    for truth, found in zip(TRUTH[1:], finished.factors()[1:], strict=True):
        assert cosines(truth, found).max(axis=1).min() > 0.99
        np.testing.assert_allclose(found.sum(axis=0), 1, rtol=1e-4)


@pytest.mark.parametrize("grid", [(1, 1, 1, 1), (64, 1, 1, 1), (2, 4, 1, 1), (1, 3, 1, 1), (2, 2, 2, 7)])
def test_any_grid(grid):
    finished = job(tensor(grid)).run()
    assert_converged(finished)
    replicas = enumerate(finished.replicas)
    scored = sum(replica.score(finished.read(index)).loss for index, replica in replicas)
    assert scored == pytest.approx(poisson_loss(finished.factors(), COORDS, VALUES), rel=1e-7)


@pytest.mark.parametrize("seed", [7, 8, 23, 26])
def test_the_search_sees_components_that_the_busiest_block_lacks(seed):
    assert_converged(job(tensor((2, 2, 2, 7)), seed=seed).run())


@pytest.mark.parametrize("seed", [17, 60])
def test_two_components_that_swap_patterns_between_layers_are_untangled(seed):
    assert_converged(job(tensor((1, 3, 1, 1)), seed=seed).run())


@pytest.mark.parametrize("grid", [(4, 1, 1, 1), (2, 2, 1, 1)])
@pytest.mark.parametrize(
    "settings",
    [{"method": "sync"}, {"method": "sync", "batch": 2000}, {"method": "average"}, {"method": "tied"}],
    ids=str,
)
def test_the_baselines_reach_the_optimum_from_near_it(grid, settings):
    blurred = [0.5 * rows + 0.5 / len(rows) for rows in TRUTH]
    assert_converged(job(tensor(grid), earlier=blurred, searchers=0, **settings).run())


@pytest.mark.parametrize("grid", [(10, 1, 1, 1), (5, 2, 1, 1)])
@pytest.mark.parametrize("period", [None, 40])
def test_a_straggler_does_not_spoil_the_fit(grid, period):
    running = job(tensor(grid), slowdowns={3: 20}, period=period, batch=256)
    assert_converged(running.run())
    assert running.controller.stragglers() == [3]


@pytest.mark.parametrize("settings", [{"period": 1, "batch": 300}, {"period": 10, "batch": 32, "pull": 0.5}])
def test_a_short_period_converges(settings):
    assert_converged(job(tensor(), **settings).run(most_exchanges=5000))


def test_a_given_period_and_pull_are_kept():
    running = job(tensor(), period=10, batch=500, pull=0.3)
    for _ in range(3):
        assert running.controller.plan.pull == 0.3
        running.step()
    assert running.passes * len(VALUES) == pytest.approx(3 * 4 * 10 * 500, rel=0.03)


@pytest.mark.parametrize("grid", [(4, 1, 1, 1), (2, 2, 1, 1)])
def test_a_warm_start_keeps_the_order(grid):
    """Below the planted rank, since real data are not of low rank, and a cold start has to search."""
    cold = job(tensor(grid), rank=RANK - 2).run()
    earlier = cold.factors()
    earlier[1][:3] = np.nan
    coords, values = draw_counts([draw_factors(SHAPE, RANK, seed=3)[0], *TRUTH[1:]], 90_000, seed=4)
    warm = job(Partitioned(coords, values, SHAPE, grid), earlier=earlier, rank=RANK - 2).run()
    assert warm.verdict is Verdict.CONVERGED
    for before, after in zip(cold.factors()[1:], renumbered(warm)[1:], strict=True):
        assert np.diag(cosines(before, after)).min() > 0.95


def test_a_warm_start_halves_the_exchanges_that_training_alone_would_take():
    """The patterns overlap, so that training has some way to go, as on real data."""
    patterns = [0.15 * rows + 0.85 / len(rows) for rows in TRUTH[1:]]
    weeks = (draw_counts([draw_factors(SHAPE, RANK, n)[0], *patterns], 300_000, n) for n in (3, 4))
    last, this = (Partitioned(*week, SHAPE, (4, 1, 1, 1)) for week in weeks)
    warm, alone = job(this, earlier=job(last).run().factors(), searchers=0), job(this, searchers=0)
    assert warm.run().verdict is Verdict.CONVERGED and warm.fit() > 0.999 * alone.run().fit()
    assert warm.exchanges <= alone.exchanges / 2


def test_a_warm_start_on_the_same_patterns_takes_at_most_five_exchanges_and_the_closing_one():
    drawn = draw_counts([draw_factors(SHAPE, RANK, 3)[0], *TRUTH[1:]], 90_000, 4)
    week = Partitioned(*drawn, SHAPE, (4, 1, 1, 1))
    warm = job(week, earlier=job(tensor()).run().factors(), searchers=0).run()
    assert warm.verdict is Verdict.CONVERGED and warm.fit() > 0.999 * job(week).run().fit()
    assert warm.exchanges <= 5 + 1 and warm.passes <= 5.01


@pytest.mark.parametrize("grid", [(4, 1, 1, 1), (2, 2, 1, 1)])
@pytest.mark.parametrize("every", [5, 11])
def test_a_fit_survives_being_restored_again_and_again(grid, every):
    running = job(tensor(grid))
    for step in range(1, 400):
        running.step()
        if running.verdict is not Verdict.CONTINUE:
            break
        if step % every == 0 and step < 60:
            running.restore()
    assert_converged(running)


@pytest.mark.parametrize("steps", range(3))
def test_stopping_at_any_time_gives_refitted_rows(steps):
    running = job(tensor(), earlier=[0.5 * rows + 0.5 / len(rows) for rows in TRUTH], searchers=0)
    for _ in range(steps):
        running.step()
    saved_fit = running.fit(refit=True)
    running.run(most_exchanges=0)
    assert running.verdict is Verdict.STOPPED
    assert running.exchanges <= steps + 5
    assert running.fit() == pytest.approx(running.fit(refit=True), rel=1e-3)
    assert running.fit() > 0.999 * saved_fit


@pytest.mark.parametrize("scale", [1e-6, 3e9, 1e25])
def test_the_size_of_the_counts_does_not_matter(scale):
    finished = job(Partitioned(COORDS, VALUES * scale, SHAPE, (4, 1, 1, 1))).run()
    factors = finished.factors()
    factors[0] = factors[0] / scale
    assert poisson_loss(factors, COORDS, VALUES) == pytest.approx(
        poisson_loss(job(tensor()).run().factors(), COORDS, VALUES), rel=2e-3
    )


@pytest.mark.parametrize(
    ("shape", "slice_mode", "grid", "rank"),
    [
        ((200, 40), 0, (3, 1), 3),
        ((9, 12, 300), 2, (1, 1, 4), 3),
        ((6, 300, 5, 4, 3, 4, 3, 2), 1, (1, 2, 1, 1, 1, 1, 1, 1), 3),
        ((200, 150, 100), 0, (2, 2, 2), 3),
        ((5, 4, 3), 0, (16, 1, 1), 3),
        ((200, 20, 10), 0, (2, 1, 1), 256),
    ],
)
def test_any_shape_fits_as_well_as_the_planted_model(shape, slice_mode, grid, rank):
    truth = draw_factors(shape, 3, seed=5)
    coords, values = draw_counts(truth, 9000, seed=6)
    finished = job(Partitioned(coords, values, shape, grid, slice_mode), rank=rank).run()
    assert finished.verdict is Verdict.CONVERGED
    truth[0] = truth[0] * 3000
    assert poisson_loss(finished.factors(), coords, values) < poisson_loss(truth, coords, values) + 5


def test_rank_one_is_the_null_model():
    finished = job(tensor(), rank=1).run()
    assert finished.verdict is Verdict.CONVERGED
    assert finished.fit() == pytest.approx(0, abs=1e-4)


def test_one_entry():
    finished = job(Partitioned(np.array([[0, 1]]), np.array([7.0]), (2, 2), (2, 1))).run()
    assert finished.verdict is Verdict.CONVERGED
    first, second = finished.factors()
    np.testing.assert_allclose(first @ second.T, [[0, 7], [0, 0]], atol=1e-3)


def test_a_slice_with_a_large_part_of_the_counts():
    truth = [rows.copy() for rows in TRUTH]
    truth[0] *= 0.7
    truth[0][0] += 0.3
    heavy = Partitioned(*draw_counts(truth, 90_000, seed=7), SHAPE, (4, 1, 1, 1))
    assert job(heavy).run().fit() > 0.99 * job(heavy, earlier=truth, method="sync").run().fit()


@pytest.mark.parametrize("grid", [(4, 1, 1, 1), (2, 2, 1, 1)])
def test_a_ridge_lowers_the_penalised_loss(grid):
    def penalised(factors):
        return poisson_loss(factors, COORDS, VALUES) + 0.05 * np.square(factors[0], dtype=np.float64).sum()

    plain, shrunk = (job(tensor(grid), earlier=TRUTH, ridge=ridge).run().factors() for ridge in (0.0, 0.05))
    assert penalised(shrunk) < penalised(plain)
    for change in (0.97, 1.03):
        assert penalised(shrunk) < penalised([shrunk[0] * change, *shrunk[1:]])


@pytest.mark.parametrize(("method", "seed"), [("sync", 32), ("average", 6), ("average", 21), ("average", 23)])
def test_a_fit_does_not_end_at_a_saddle(method, seed):
    assert_converged(job(tensor((2, 2, 1, 1)), method=method, seed=seed).run())


def test_a_fit_of_too_high_a_rank_ends_although_it_is_restored_every_twenty_passes():
    running = job(tensor((2, 2, 1, 1)), rank=2 * RANK)
    for step in range(1, 400):
        running.step()
        if running.verdict is not Verdict.CONTINUE:
            break
        if step % 20 == 0:
            running.restore()
    assert_converged(running)


def test_tied_converges_from_a_cold_start():
    assert_converged(job(tensor((8, 1, 1, 1)), method="tied").run())


def test_a_warm_start_leaves_a_local_optimum_and_keeps_the_other_numbers():
    """Two components start on one pattern, and one covers two patterns."""
    trapped = [rows.copy() for rows in TRUTH]
    for rows in trapped:
        rows[:, 1] = (rows[:, 1] + rows[:, 2]) / 2
        rows[:, 2] = rows[:, 0]
    assert job(tensor(), earlier=trapped, searchers=0).run().fit() < 0.97 * best_fit()
    finished = job(tensor(), earlier=trapped).run()
    assert_converged(finished)
    assert np.diag(cosines(TRUTH[1], renumbered(finished)[1]))[3:].min() > 0.98


def test_a_large_tensor_is_searched_on_samples(monkeypatch):
    monkeypatch.setattr("elastic_cp.model.search.samples.TRAINING", (0, 15_000, 15_000))
    monkeypatch.setattr("elastic_cp.model.search.samples.VALIDATION", (0, 10_000, 10_000))
    for partitioned in (tensor((16, 1, 1, 1)), tensor((8, 2, 1, 1)), tensor((8, 1, 1, 1), ranges=True)):
        assert_converged(job(partitioned).run())


def test_tied_does_not_call_a_poor_resting_place_converged():
    """Its first steps are far too large for its pull."""
    assert_converged(job(tensor((16, 1, 1, 1)), method="tied", period=200, batch=100).run())


def test_every_version_is_usable():
    running = job(tensor())
    while running.verdict is Verdict.CONTINUE:
        running.step()
        assert running.fit() > 0.97 * best_fit()


def test_steps_that_leave_blocks_out_rest_where_whole_steps_do():
    slow = job(tensor((10, 1, 1, 1)), rank=RANK - 2, slowdowns={3: 3, 7: 5}).run()
    assert barriers_in(slow.controller.memory()) <= 4 < slow.exchanges  # First, gathering, closing, refit.
    whole = job(slow.tensor, rank=RANK - 2, earlier=slow.factors(), method="sync", searchers=0).run()
    assert slow.fit() > 0.999 * whole.fit()


def test_the_pull_holds_replicas_together_over_a_long_period():
    """Each of many small blocks would go to its own optimum, far from the tensor's."""
    fits = {}
    for pull in (None, 0.0):
        running = job(tensor((512, 1, 1, 1)), earlier=TRUTH, searchers=0, period=100, batch=64, pull=pull)
        for _ in range(3):
            running.step()
        fits[pull] = running.fit(refit=True)
    assert fits[0.0] < 0.997 * best_fit() < 0.9999 * best_fit() < fits[None]


@pytest.mark.parametrize("rank", [RANK - 2, RANK])
def test_the_pull_saves_exchanges_at_the_default_period(rank):
    """Without it a replica is noisy, and its step has to shrink first."""
    held, loose = (job(tensor((16, 1, 1, 1)), rank=rank, pull=pull).run() for pull in (None, 0.0))
    assert held.exchanges <= loose.exchanges - 2 and held.fit() > 0.9999 * loose.fit()


def test_a_stronger_pull_keeps_a_long_period_nearer_to_the_center():
    """A block proposes its counts, which are noisy wherever it is. So compare with those at the center."""

    def counts(pull):
        running = job(tensor((64, 1, 1, 1)), earlier=TRUTH, searchers=0, period=100, batch=64, pull=pull)
        return np.vstack([each.rows / each.rows.sum() for each in running._train(0)[2][1:]])

    def distance(pull):
        return np.abs(counts(pull) - counts(1e9)).sum()

    assert distance(0.0) > 1.1 * distance(10.0) > 1.2 * distance(1000.0) > 0


def test_the_pull_rises_as_the_centers_moves_shrink():
    def pull_from(earlier):
        running = job(tensor((16, 1, 1, 1)), earlier=earlier, searchers=0)
        running.step()
        running.step()
        return msgspec.msgpack.decode(running.controller.memory())["pull"]

    far, near = [0.5 * rows + 0.5 / len(rows) for rows in TRUTH], job(tensor()).run().factors()
    assert pull_from(far) == PULL[0] and pull_from(near) > 20


@pytest.mark.parametrize("method", ["elastic", "sync"])
def test_a_growing_share_of_the_slices_saves_passes_and_keeps_a_pattern_that_it_lacks(method, monkeypatch):
    """One pattern belongs to a single slice, the first of its block."""
    truth = [rows.copy() for rows in TRUTH]
    truth[0][:, 0] = np.arange(SHAPE[0]) == tensor().rows[0][0][0]
    partitioned = Partitioned(*draw_counts(truth, 300_000, seed=7), SHAPE, (4, 1, 1, 1))
    whole = job(partitioned, method=method).run()
    monkeypatch.setattr(budget, "LEAST_SHARE_ENTRIES", partitioned.totals.nnz / 32)
    monkeypatch.setattr(budget, "LEAST_SLICES_PER_ROW", 6)
    running, shares = job(partitioned, method=method), []
    while running.verdict is Verdict.CONTINUE:
        is_whole = not any(replica.held.is_partial for replica in running.replicas)
        shares += [running.controller.plan.share] * (not (running.controller.plan.closes and is_whole))
        running.step()
    assert shares[:2] == [1 / 8, 1 / 8] and shares == sorted(shares) and shares[-2:] == [1, 1]
    assert running.passes == pytest.approx(sum(shares), abs=0.02) and running.passes < len(shares) - 2
    assert running.verdict is Verdict.CONVERGED and running.fit() > 0.9995 * whole.fit()
