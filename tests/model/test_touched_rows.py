"""A block that holds only the rows that it touches fits as one that holds them all."""

import tracemalloc

import numpy as np
import pytest

from elastic_cp.model.control import periods
from elastic_cp.model.exchange import Plan, Verdict
from elastic_cp.model.problem import Settings
from elastic_cp.model.subsets import Subset, moved
from elastic_cp.model.training import touched_rows
from elastic_cp.model.training.momentum import GROWTH, extrapolate_positive
from tests.model.inprocess import Job, Partitioned
from tests.model.planted import events

SHAPE, RANK = (3000, 2500, 1500), 5


@pytest.fixture(scope="module")
def entries():
    return events(SHAPE, [9000, 7000, 5000, 4000, 3000, 2000, 1000], spread=0.03)


@pytest.fixture(scope="module")
def start(entries):
    return Job(Partitioned(*entries, SHAPE, (1, 1, 1)), Settings(rank=RANK), searchers=1).found


def jobs(entries, start, monkeypatch, grid=(8, 1, 1), slowdowns=None, **settings):
    """One that holds every row, and one that does not."""
    tensor, found = Partitioned(*entries, SHAPE, grid), []
    for least in (1 << 40, 0):
        monkeypatch.setattr(touched_rows, "LEAST_FLOATS", least)
        options = {"earlier": start, "searchers": 0, "entry_s": 1e-5, "slowdowns": slowdowns or {}}
        found.append(Job(tensor, Settings(rank=RANK, **settings), **options))
    assert not any(found[0].subsets) and all(len(own) == 2 for own in found[1].subsets)
    return found


@pytest.mark.parametrize("seed", range(20))
def test_subsets_move_rows_as_indexing_does(seed):
    random = np.random.default_rng(seed)
    size, rank = random.choice([0, 1, 63, 64, 65, 500]), random.integers(1, 40)
    flags, other = random.random((2, size)) < random.choice([0, 0.3, 1], (2, 1))
    subset, whole = Subset.of(flags), random.random((size, rank), np.float32)
    rows = subset.take(whole)
    assert np.array_equal(rows[:-1], whole[flags]) and np.allclose(rows[-1], whole[~flags].sum(axis=0))
    assert np.array_equal(moved(rows, subset, None), whole * flags[:, None])
    assert np.array_equal(moved(rows, subset, Subset.of(other))[:-1], (whole * flags[:, None])[other])
    doubled = whole * (1 + flags[:, None])
    subset.add_to(whole, rows[:-1])
    assert np.array_equal(whole, doubled)


@pytest.mark.parametrize(
    "subset", [Subset(9, bytes(8)), Subset(10, bytes(2)), Subset(10, b"\0\4" + bytes(6))]
)
def test_a_subset_of_other_rows_is_refused(subset):
    with pytest.raises(ValueError, match="no subset"):
        subset.take(np.zeros((10, 4), np.float32))


@pytest.mark.parametrize("grid", [(8, 1, 1), (4, 2, 2)])
def test_plain_steps_and_scores_are_the_same(entries, start, monkeypatch, grid):
    whole, thin = pair = jobs(entries, start, monkeypatch, grid)
    for job in pair:
        while job.controller.plan.refit:
            job.step()
        job.step()
    for one, other in zip(whole.factors(), thin.factors(), strict=True):
        assert np.abs(one - other).sum() < 1e-3 * one.sum()
    thin.center = whole.center
    assert thin.fit() == pytest.approx(whole.fit(), abs=1e-6)


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"slowdowns": {3: 5}},
        {"method": "sync"},
        {"method": "average"},
        {"period": 8, "batch": 500},
        {"period": 1, "batch": 1000},
        {"ridge": 1e-3},
    ],
    ids=str,
)
def test_a_fit_converges_as_well(entries, start, monkeypatch, options):
    whole, thin = (job.run() for job in jobs(entries, start, monkeypatch, **options))
    assert thin.verdict is whole.verdict is Verdict.CONVERGED
    assert thin.fit() > 0.998 * whole.fit() and thin.exchanges < 1.5 * whole.exchanges + 2


def test_a_damped_first_proposal_has_no_counts_at_the_rest(entries, start, monkeypatch):
    """They would reach no owner, and the modes would disagree on the components' counts."""
    _, job = jobs(entries, start, monkeypatch)
    proposals, report = job.replicas[0].train(Plan(anew=True, caution=0.25), job.read(0), lambda: False)
    for proposal in proposals[1:]:
        assert not proposal.rows[-1].any()
        assert np.allclose(proposal.rows.sum(axis=0), report.mass, rtol=1e-4)


def test_a_worker_has_five_copies_of_its_rows():
    """With those that the protocol keeps: the center, and the counts as of the last exchange."""
    shape, random = (500, 60_000, 60_000), np.random.default_rng(0)
    cells = np.unique(random.integers(shape, size=(80_000, 3)), axis=0)
    job = Job(Partitioned(cells, np.ones(len(cells)), shape, (2, 1, 1)), Settings(rank=32), searchers=0)
    replica, copy_bytes = job.replicas[0], 4 * 32 * sum(own.count for own in job.subsets[0].values())
    tracemalloc.start()
    try:
        for turn in range(4):
            kept = replica.counts, job.read(0)
            replica.train(Plan(anew=not turn, turn=turn, momentum=0.9, onward=0.8), kept[1], lambda: False)
        assert 4 < tracemalloc.get_traced_memory()[1] / copy_bytes < 5.3
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize(("part", "onward"), [(0.9, 0.0), (1.5, 0.85), (0.0, 0.4)])
def test_the_momentum_is_a_product_of_powers(part, onward):
    random = np.random.default_rng(0)
    rows = np.exp(random.normal(-10, 8, (999, 7))).astype(np.float32) * (random.random((999, 7)) < 0.9)
    ratios = np.exp(random.normal(0, 1, (2, 999, 7)) * random.choice([0, 1e-5, 1, 5], (2, 999, 7)))
    before, started = (rows * ratios).astype(np.float32) * (random.random((2, 999, 7)) < 0.9)
    growths = [np.clip(rows / (each.astype(np.float64) + 1e-30), *GROWTH) for each in (before, started)]
    wanted = rows * growths[0] ** part * growths[1] ** onward
    assert np.allclose(extrapolate_positive(rows, before, part, started, onward), wanted, rtol=2e-6, atol=0)
    assert np.array_equal(extrapolate_positive(rows + 1, rows + 1, part, rows + 1, onward), rows + 1)


@pytest.mark.parametrize("slowdowns", [{}, {3: 5}], ids=str)
def test_dear_exchanges_get_a_second_pass_and_gain_more(entries, monkeypatch, slowdowns):
    monkeypatch.setattr(touched_rows, "LEAST_FLOATS", 0)
    tensor, options = Partitioned(*entries, SHAPE, (8, 1, 1)), {"searchers": 0, "entry_s": 1e-4}
    cheap, dear = (
        Job(tensor, Settings(rank=RANK), exchange_s=each, slowdowns=slowdowns, **options)
        for each in (0.01, 20)
    )
    for job in (cheap, dear):
        while job.exchanges < 4:
            job.step()
    assert cheap.passes < 1.1 * cheap.exchanges and dear.passes > dear.exchanges + 1.5
    assert dear.fit(refit=True) > cheap.fit(refit=True)
    assert dear.run().verdict is Verdict.CONVERGED


def test_second_passes_rest_where_single_ones_do(entries, start, monkeypatch):
    """Blocks differ, so a biased local step would lead away from the optimum."""
    _, job = jobs(entries, start, monkeypatch)
    monkeypatch.setattr(job.controller, "_shows_convergence", lambda: False)
    monkeypatch.setattr(job.controller, "_may_guess", lambda _: False)
    for _ in range(60):
        job.step()
    rested, passes = job.fit(refit=True), job.passes
    monkeypatch.setattr(periods, "REPEATED_FROM", -1)
    for _ in range(20):
        job.step()
    assert job.passes > passes + 35 and job.fit(refit=True) > rested - 1e-6
