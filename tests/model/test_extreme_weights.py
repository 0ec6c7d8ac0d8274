"""A fit reaches its optimum beside giant slices, and where the model is far below float32's usual range."""

import numpy as np
import pytest

from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from elastic_cp.model.solvers.dominance import is_drowned
from tests.model.inprocess import Job, Partitioned
from tests.model.planted import events, fitted, full, partitioned
from tests.model.test_magnitudes import fit_of


def beside_giants(giants, counts, seed):
    random = np.random.default_rng(seed)
    factors = [random.gamma(0.15, 1, (size, 6)) for size in (2000, 40, 24)]
    factors = [rows / rows.sum(axis=0) for rows in factors]
    means = full(factors) * (1e5 / 6)
    means[:giants] = counts * np.outer(factors[1].mean(axis=1), factors[2].mean(axis=1))
    return random.poisson(means).astype(float), means


@pytest.mark.parametrize(("giants", "counts", "seed"), [(1, 1e8, 6), (1, 1e8, 7), (10, 2e5, 5), (1, 1e11, 5)])
def test_giant_slices_hide_no_pattern(giants, counts, seed):
    data, means = beside_giants(giants, counts, seed)
    job = fitted(data, (2, 1, 1), most_exchanges=100, rank=7)
    assert job.verdict is Verdict.CONVERGED and job.fit() > 0.99 * fit_of(job, data, means)


def test_a_fit_that_a_giant_drowns_is_not_called_converged_far_short():
    data, means = beside_giants(1, 1e16, 5)
    job = fitted(data, (2, 1, 1), most_exchanges=200, rank=7)
    assert job.verdict is Verdict.STOPPED or job.fit() > 0.99 * fit_of(job, data, means)


@pytest.mark.parametrize("times", [200, 1500])
def test_a_grid_that_splits_the_slices_keeps_the_patterns_beside_a_hub(times):
    random = np.random.default_rng(51)
    means = full([random.dirichlet([0.3] * size, 4).T for size in (600, 30, 24)]) * 37_500
    hub = times * np.outer(means.sum(axis=(1, 2)), means.sum(axis=(0, 1))) / means.sum()
    means = np.concatenate([means, hub[:, None]], axis=1)
    data = random.poisson(means).astype(float)
    job = Job(partitioned(data, (2, 2, 1)), Settings(rank=5), entry_s=1e-5, searchers=2).run(100)
    assert job.verdict is Verdict.CONVERGED and job.fit() > 0.97 * fit_of(job, data, means)


@pytest.mark.parametrize("grid", [(1, 1, 1), (16, 1, 1), (2, 2, 1)])
@pytest.mark.parametrize(
    ("giants", "counts", "drowns"), [(1, 1e11, False), (1, 1e13, True), (10, 1e12, True), (2000, 1e13, False)]
)
def test_only_a_few_giants_with_next_to_nothing_to_explain_drown_the_others(giants, counts, drowns, grid):
    tensor = partitioned(beside_giants(giants, counts, 5)[0], grid)
    problem = tensor.problem(Settings(rank=7))
    found = [is_drowned(problem, block, tensor.block_margins(i)) for i, block in enumerate(tensor.blocks)]
    assert any(found) == drowns


@pytest.mark.parametrize("rank", [1, 2])
@pytest.mark.parametrize("sizes", [[3, 0, 0, 1, 0], [0, 0, 2, 0, 0], [1e9, 1, 2, 3, 1]])
def test_empty_or_light_slices_with_no_pattern_to_lose_are_not_drowned(sizes, rank):
    data = np.multiply.outer(sizes, np.array([[1.0, 2.0], [2.0, 4.0]]))
    assert fitted(data, (1, 1, 1), rank=rank).verdict is Verdict.CONVERGED


@pytest.mark.parametrize("grid", [(2, 1, 1), (1, 2, 1)])
@pytest.mark.parametrize(("times", "seed"), [(50, 1), (50, 2), (1000, 2)])
def test_busy_slices_keep_patterns_of_their_own(times, seed, grid):
    random = np.random.default_rng(seed)
    factors = [random.gamma(0.15, 1, (size, 5)) for size in (1500, 30, 24)]
    means = full([rows / rows.sum(axis=0) for rows in factors]) * (4e4 / 5)
    busy = [random.dirichlet(np.ones(4), 3), *(random.dirichlet([0.5] * size, 4).T for size in (30, 24))]
    means[:3] = full(busy) * (4e4 * times / 3)
    data = random.poisson(means).astype(float)
    # The busy slices' four patterns alone, with the other slices spread evenly over them.
    own = np.repeat(data.sum(axis=(1, 2))[:, None] / 4, 4, axis=1)
    own[:3] = busy[0] * (4e4 * times / 3)
    start = [each / each.sum(axis=0) for each in (own, *busy[1:])]
    known = Job(partitioned(data, grid), Settings(rank=4), earlier=start, entry_s=1e-5, searchers=0).run(30)
    job = fitted(data, grid, most_exchanges=100, rank=4)
    assert job.verdict is Verdict.CONVERGED and job.fit() > 0.99 * known.fit()


def beside_nearly_alike_giants(times, own, seed):
    """Three giants share a profile, but for a part of their `own`."""
    random = np.random.default_rng(seed)
    factors = [random.gamma(0.15, 1, (size, 5)) for size in (1500, 30, 24)]
    means = full([rows / rows.sum(axis=0) for rows in factors]) * (4e4 / 5)
    common = np.outer(random.dirichlet([2] * 30), random.dirichlet([2] * 24))
    theirs = [random.dirichlet(np.ones(3), 3), *(random.dirichlet([0.5] * size, 3).T for size in (30, 24))]
    means[:3] = ((1 - own) * common + own * full(theirs)) * (4e4 * times / 3)
    return random.poisson(means).astype(float), means


@pytest.mark.parametrize(("times", "own", "grid"), [(200, 0.03, (2, 2, 1)), (1000, 0.02, (2, 1, 1))])
def test_giants_with_a_slight_pattern_of_their_own_hide_no_other(times, own, grid):
    data, means = beside_nearly_alike_giants(times, own, 2)
    job = Job(partitioned(data, grid), Settings(rank=9), entry_s=1e-5, searchers=2).run(100)
    assert job.fit() > 0.97 * fit_of(job, data, means)


@pytest.mark.parametrize("grid", [(1, 2, 1), (2, 2, 1)])
def test_blocks_that_share_giants_may_differ_on_whether_they_are_plain(grid):
    """One of three busy riders has a habit at one station, which only one block sees."""
    random = np.random.default_rng(1)
    factors = [random.gamma(0.15, 1, (size, 6)) for size in (2000, 40, 24)]
    means = full([rows / rows.sum(axis=0) for rows in factors]) * (1e5 / 6)
    means[:3] = np.outer(random.dirichlet([5] * 40), random.dirichlet([5] * 24)) * 5e5
    means[0, 7, 8] += 9000
    data = random.poisson(means).astype(float)
    job = Job(partitioned(data, grid), Settings(rank=8), entry_s=1e-5, searchers=2).run(100)
    assert job.verdict is Verdict.CONVERGED and job.fit() > fit_of(job, data, means)


def beside_a_giant_station(times, seed):
    random = np.random.default_rng(seed)
    factors = [random.gamma(0.15, 1, (size, 6)) for size in (2000, 40, 24)]
    factors = [rows / rows.sum(axis=0) for rows in factors]
    means = full(factors) * (1e5 / 6)
    means[:, 0] = 1e5 * times * np.outer(factors[0].mean(axis=1), factors[2].mean(axis=1))
    return random.poisson(means).astype(float), means


def assert_reaches_the_planted_fit_beside_a_station(times, seed):
    data, means = beside_a_giant_station(times, seed)
    job = Job(partitioned(data, (2, 1, 1)), Settings(rank=7), entry_s=1e-5, searchers=2).run(60)
    assert job.verdict is Verdict.CONVERGED and job.fit() > fit_of(job, data, means)


def test_training_keeps_the_patterns_beside_a_giant_station():
    assert_reaches_the_planted_fit_beside_a_station(1000, 7)


def test_the_search_finds_every_pattern_beside_a_station_of_100_times_the_others():
    for seed in range(7, 13):
        assert_reaches_the_planted_fit_beside_a_station(100, seed)


@pytest.mark.parametrize("grid", [(2, 1, 1), (1, 2, 2)])
def test_several_hubs_in_any_shared_mode_hide_no_pattern(grid):
    means = beside_a_giant_station(100, 3)[1]
    means = np.concatenate([means, means[:, :1] * 0.7, means[:, :1] * 1.5], axis=1).swapaxes(1, 2)
    data = np.random.default_rng(0).poisson(means).astype(float)
    job = Job(partitioned(data, grid), Settings(rank=7), entry_s=1e-5, searchers=2).run(60)
    assert job.verdict is Verdict.CONVERGED and job.fit() > fit_of(job, data, means)


@pytest.mark.parametrize("grid", [(1, 1, 1), (16, 1, 1), (2, 2, 1)])
@pytest.mark.parametrize(
    ("times", "own", "drowns"),
    [(1, 0, False), (1000, 0, False), (1e4, 0, True), (1e8, 0, True), (1e4, 1, False)],
)
def test_a_station_drowns_the_others_only_if_it_is_vast_and_has_less_to_explain(times, own, drowns, grid):
    data = beside_a_giant_station(times, 5)[0]
    data[::2, 0, ::2] *= 1 + own
    tensor = partitioned(data, grid)
    problem = tensor.problem(Settings(rank=7))
    found = [is_drowned(problem, block, tensor.block_margins(i)) for i, block in enumerate(tensor.blocks)]
    assert any(found) == drowns


@pytest.mark.parametrize("grid", [(1, 1, 1), (8, 1, 1), (2, 2, 1)])
@pytest.mark.parametrize(("patterns", "unit", "drowns"), [(0, 1, False), (1, 1, True), (1, 1e-3, True)])
def test_a_vast_label_does_not_drown_others_that_hold_only_noise(patterns, unit, drowns, grid):
    random = np.random.default_rng(0)
    sizes = [random.lognormal(0, 0.6, (size, 1)) for size in (200, 24, 9)]
    means = full(sizes)
    means[..., 1:] *= 0.2 / means[..., 1:].mean()
    means[..., 0] *= 2e4 / means[..., 0].mean()
    means[::2, ::2, 1:] *= 1 + patterns
    means[1::2, ::2, 1:] *= 1 - patterns
    tensor = partitioned(random.poisson(means) * float(unit), grid)
    problem = tensor.problem(Settings(rank=3))
    found = [is_drowned(problem, block, tensor.block_margins(i)) for i, block in enumerate(tensor.blocks)]
    assert any(found) == drowns


@pytest.mark.parametrize(("mean", "most"), [(0.02, 1), (0.2, 1), (1.0, 2)])
def test_patterns_of_capped_counts_beside_a_vast_label_do_not_pass_for_noise(mean, most):
    means = np.full((200, 24, 9), mean)
    means[..., 0] = 1e5
    means[::2, ::2, 1:] *= 1.5
    means[1::2, ::2, 1:] *= 0.5
    counts = np.random.default_rng(0).poisson(means).astype(float)
    counts[..., 1:] = np.minimum(counts[..., 1:], most)
    tensor = partitioned(counts, (1, 1, 1))
    assert is_drowned(tensor.problem(Settings(rank=3)), tensor.blocks[0], tensor.block_margins(0))


@pytest.mark.parametrize("mode", [0, 1], ids=["giant slices", "a hub"])
def test_a_trial_on_groups_of_a_large_mode_goes_both_ways(mode):
    random = np.random.default_rng(0)
    means = full([random.dirichlet([0.2] * size, 3).T for size in (200, 700, 4)]) * 5000
    giants = np.moveaxis(means, mode, 0)[:2]
    giants += 1e6 * random.dirichlet([1] * giants[0].size, 2).reshape(giants.shape)
    job = Job(partitioned(random.poisson(means), (1, 1, 1)), Settings(rank=4), entry_s=1e-5, searchers=2)
    assert job.standings.done and [rows.shape for rows in job.found[1:]] == [(700, 4), (4, 4)]


def eight_modes(cells):
    cells = np.column_stack([np.unique(each, return_inverse=True)[1] for each in cells.T])
    tensor = Partitioned(cells, np.ones(len(cells)), cells.max(axis=0) + 1, (3, *[1] * 7))
    return Job(tensor, Settings(rank=4, loss="beta"), entry_s=1e-5, searchers=1)


def test_beta_beats_the_null_model_on_eight_sparse_modes():
    assert eight_modes(np.random.default_rng(0).integers(2000, size=(20_000, 8))).run(20).fit() > 0.5


def test_beta_converges_on_patterns_in_eight_sparse_modes():
    job = eight_modes(events((2000,) * 8, [5000] * 4)[0])
    while job.verdict is Verdict.CONTINUE:
        assert not job.setbacks and job.exchanges < 150
        job.step()
    assert job.verdict is Verdict.CONVERGED and job.fit() > 0.95


def test_patterns_of_ones_beside_a_vast_label_are_not_taken_for_noise():
    counts = np.zeros((200, 24, 9))
    counts[..., 0] = 2e4
    counts[::2, ::2, 1:] = counts[1::2, 1::2, 1:] = np.random.default_rng(0).random((100, 12, 8)) < 0.4
    tensor = partitioned(counts, (1, 1, 1))
    assert is_drowned(tensor.problem(Settings(rank=3)), tensor.blocks[0], tensor.block_margins(0))
