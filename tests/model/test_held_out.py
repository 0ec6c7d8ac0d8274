"""The two methods of the predictive fit, each on a tensor that is small enough for a test."""

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.model.exchange import Baseline
from elastic_cp.model.prediction import afresh, held_out
from elastic_cp.model.prediction.interval import interval
from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.model.scoring.baseline import baseline
from elastic_cp.model.training.replica import make_replica
from tests.model.inprocess import Job, Partitioned
from tests.model.planted import events, full
from tests.model.second_draw import draws, holds


def partitioned(counts, grid=(1, 1, 1)):
    return Partitioned(np.argwhere(counts), counts[counts > 0], counts.shape, grid)


def true_gain(factors, seen, unseen):
    """Of the smoothed model, as docs/results.md defines it."""
    sums = [rows.sum(axis=0, dtype=float) for rows in factors]
    weights, cells = np.prod(sums, axis=0), np.nonzero(unseen)
    own, *others = ((rows / total)[at] for rows, total, at in zip(factors, sums, cells, strict=True))
    shares, prior = weights / weights.sum(), 0.25 * seen.sum() / np.count_nonzero(seen)
    mix = (own * weights + prior * shares) / ((own @ weights)[:, None] + prior)
    with np.errstate(invalid="ignore"):
        lifts = (mix * np.prod(others, axis=0)).sum(axis=1) / np.prod([e @ shares for e in others], axis=0)
    return np.nansum(np.log(0.97 * lifts + 0.03) * unseen[cells] * own.any(axis=1))


@pytest.mark.parametrize("grid", [(1, 1, 1), (2, 2, 1)])
def test_a_second_long_mode_is_not_left_with_what_it_learned_of_a_count(grid):
    cells, counts = events(shape := (1500, 1400, 4), [6000] * 16, spread=0.1)
    seen, unseen = np.zeros((2, *shape), np.uint8)
    seen[tuple(cells.T)] = kept = np.random.default_rng(1).binomial(counts.astype(int), 0.5)
    unseen[tuple(cells.T)] = counts - kept
    job = Job(tensor := partitioned(seen, grid), Settings(rank=16), entry_s=1e-7, searchers=2).run()
    blocks = [(block, tensor.block_margins(index)) for index, block in enumerate(tensor.blocks)]
    bounds = [baseline(job.problem, index, *each) for index, each in enumerate(blocks)]
    bounds = Baseline(sum(each.null for each in bounds), sum(each.saturated for each in bounds))
    sums = np.array([rows.sum(axis=0, dtype=float) for rows in job.factors()])
    whole = held_out.HoldingOut(sums, bounds, counts_rows=True)
    terms = [held_out.held_out(job.problem, *each, job.read(n), whole) for n, each in enumerate(blocks)]
    loss = sum(replica.score(job.read(index)).loss for index, replica in enumerate(job.replicas))
    truth = true_gain(job.factors(), seen, unseen) / (bounds.null - bounds.saturated)
    assert holds(interval(bounds, loss, terms), truth)


def test_a_fit_afresh_that_is_out_of_time_ends_with_one_short_fold(monkeypatch):
    seen, _ = draws(np.random.default_rng(0), "poisson", (300, 40, 30), 0.012)
    tensor, plans = partitioned(seen), []

    def recording(*arguments):
        replica = make_replica(*arguments)
        train = replica.train
        replica.train = lambda plan, *rest: plans.append(plan) or train(plan, *rest)
        return replica

    monkeypatch.setattr(afresh, "make_replica", recording)
    problem, bounds = tensor.problem(Settings(rank=4)), Baseline(1.0, 0.0)
    term = held_out.gain_afresh(problem, 0, tensor.blocks[0], bounds, True, lambda: True)
    assert np.isfinite(term.estimates).all() and len(term.estimates) == 1 and len(plans) <= 3
    assert len(held_out.gain_afresh(problem, 0, tensor.blocks[0], bounds, True, bool).estimates) == 4


def test_a_later_fold_that_the_time_limit_cuts_short_is_not_counted(monkeypatch):
    seen, _ = draws(np.random.default_rng(0), "poisson", (300, 40, 30), 0.012)
    tensor, begun = partitioned(seen), []
    monkeypatch.setattr(held_out, "fitted", lambda *given: begun.append(given) or afresh.fitted(*given))
    problem, bounds = tensor.problem(Settings(rank=4)), Baseline(1.0, 0.0)
    term = held_out.gain_afresh(problem, 0, tensor.blocks[0], bounds, True, lambda: len(begun) > 1)
    assert len(begun) == 2 and len(term.estimates) == 1


def test_a_hurried_stand_in_gives_no_interval():
    seen, _ = draws(np.random.default_rng(0), "poisson", (300, 40, 30), 0.012)
    job = Job(tensor := partitioned(seen), Settings(rank=16), entry_s=1e-7).run()
    block = tensor.blocks[0], tensor.block_margins(0)
    bounds, loss = baseline(job.problem, 0, *block), job.replicas[0].score(job.read(0)).loss
    hurried = held_out.gain_afresh(job.problem, 0, block[0], bounds, True, lambda: True)
    assert interval(bounds, loss, [hurried]) is None


def figure_and_truth_of_a_ill_conditioned_table(seed, rank, mean=150, counts_rows=False):
    random, shape = np.random.default_rng(seed), (200, 24, 14)
    means = full([random.lognormal(0, 1.5, (n, 1)) * random.lognormal(0, 0.25, (n, 3)) for n in shape])
    seen = random.poisson(means := means * mean / means.mean())
    job = Job(tensor := partitioned(seen), Settings(rank=rank), entry_s=1e-7).run()
    block, factors = (tensor.blocks[0], tensor.block_margins(0)), job.factors()
    bounds = baseline(job.problem, 0, *block)
    sums = np.array([rows.sum(axis=0, dtype=float) for rows in factors])
    term = held_out.held_out(job.problem, *block, job.read(0), held_out.HoldingOut(sums, bounds, counts_rows))
    given = interval(bounds, job.replicas[0].score(job.read(0)).loss, [term])
    null = np.einsum("i,j,k->ijk", *(seen.sum(axis=at) / seen.sum() for at in ((1, 2), (0, 2), (0, 1))))
    null = null * seen.sum()
    model = 0.97 * full([rows.astype(float) for rows in factors]) + 0.03 * null
    truth = np.nansum(null - model + means * np.log(model / null)) / (bounds.null - bounds.saturated)
    return given, truth


@pytest.mark.parametrize("rank", [3, 12])
def test_a_faint_table_has_no_wrong_figure(rank):
    """The fits run on a counted clock, and one wrong figure of the four is enough."""
    for seed in (3, 2, 1, 206):
        given, truth = figure_and_truth_of_a_ill_conditioned_table(seed, rank)
        assert given[0] <= truth <= given[1] <= given[0] + 0.1


@pytest.mark.parametrize("counts_rows", [False, True])
def test_a_table_of_large_counts_has_a_close_figure_whether_it_comes_as_rows_or_not(counts_rows):
    given, truth = figure_and_truth_of_a_ill_conditioned_table(3, 6, 2000, counts_rows)
    assert holds(given, truth, 0.007)


def test_counted_rows_have_no_wrong_figure_at_too_high_a_rank():
    for seed in (1, 2):
        given, truth = figure_and_truth_of_a_ill_conditioned_table(seed, 12, 5, counts_rows=True)
        assert given[0] <= truth <= given[1] <= given[0] + 0.15


def test_a_log_link_is_not_blamed_for_slices_of_unlike_sizes():
    random, shape = np.random.default_rng(0), (200, 150, 100)
    means = full([random.lognormal(0, 1.5, (n, 1)) * random.dirichlet([0.3] * 2, n) for n in shape])
    seen = random.poisson(means := means * 0.02 / means.mean())
    job = Job(tensor := partitioned(seen), Settings(rank=3, loss="poisson-log"), entry_s=1e-7, searchers=0)
    job, block = job.run(15), (tensor.blocks[0], tensor.block_margins(0))
    bounds, factors = baseline(job.problem, 0, *block), [rows.astype(float) for rows in job.factors()]
    whole = held_out.HoldingOut(np.array([rows.sum(axis=0) for rows in factors]), bounds, True)
    term = held_out.held_out(job.problem, *block, job.read(0), whole)
    given = interval(bounds, job.replicas[0].score(job.read(0)).loss, [term])
    null = full([margin[:, None] for margin in tensor.margins]) / seen.sum() ** 2
    model, null, means = (each[null > 0] for each in (full(factors), null, means))
    truth = (null - np.exp(model) + means * (model - np.log(null))).sum() / (bounds.null - bounds.saturated)
    assert holds(given, truth)


@pytest.mark.parametrize(
    ("shape", "nnz", "is_measured"),
    [
        ((10**6, 10**5, 10**5), 3_000_000, False),
        ((10**6, 10**5, 10**5), 1_000_000, True),
        ((10**6, 10**5, 10**5), 10**9, True),
        ((10**6, 500, 168), 3_000_000, True),
    ],
)
def test_a_large_tensor_with_several_long_modes_is_not_measured(shape, nnz, is_measured):
    totals = Totals(nnz, nnz, nnz, nnz, 1.0)
    problem = Problem(settings=Settings(rank=32), shape=shape, grid=(4, 1, 1), slice_mode=0, totals=totals)
    assert bool(held_out.validated_blocks(problem)) == is_measured
    assert not held_out.validated_blocks(replace(problem, assigning=True))
