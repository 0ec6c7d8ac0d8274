"""The slowest few blocks end their passes early, and the fit is what whole passes give."""

import functools
import itertools
import math

import numpy as np
import pytest

from elastic_cp.model import checks
from elastic_cp.model.control import controller, cuts
from elastic_cp.model.control.periods import Periods
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from elastic_cp.model.training import poisson
from tests.model.inprocess import Job, Partitioned

BLOCKS, RIDERS, SHAPE, RANK, POLLS = 40, 48_000, (30, 24), 5, 8


@pytest.fixture(autouse=True)
def _large(monkeypatch):
    monkeypatch.setattr(controller, "is_large", lambda _: True)
    monkeypatch.setattr(
        poisson.PoissonReplica, "_chunk", lambda self, _: len(self._block.values) // POLLS + 1
    )


@functools.cache
def tensor(with_giants=False):
    """Each rider follows two of eight overlapping patterns."""
    random = np.random.default_rng(0)
    rider = np.repeat(np.arange(RIDERS), 8)
    pattern = random.integers(8, size=(RIDERS, 2))[rider, random.integers(2, size=len(rider))]
    cumulative = [random.dirichlet([0.2] * size, 8).cumsum(axis=1)[pattern] for size in SHAPE]
    places = [(own < random.random((len(rider), 1)) * own[:, -1:]).sum(axis=1) for own in cumulative]
    coords, counts = np.unique(np.column_stack([rider, *places]), axis=0, return_counts=True)
    counts = counts * np.where(with_giants & (coords[:, 0] % 200 == 0), 30.0, 1.0)
    return Partitioned(coords, counts, (RIDERS, *SHAPE), (BLOCKS, 1, 1))


class HurriedJob(Job):
    """Its slow blocks are stopped when the controller says so."""

    cut = cut_at_first = 0

    def _train(self, index):
        replica, pass_s = self.replicas[index], self.entry_s * self.problem.totals.nnz / BLOCKS
        usual = {block: self.now + pass_s for block in range(BLOCKS) if block not in self.slowdowns}
        part = (self.controller.hurry_at(usual, self.now) - self.now) / pass_s / self.slowdowns.get(index, 1)
        polls, train = itertools.count(1), type(replica).train
        replica.train = lambda plan, factors, _: train(
            replica, plan, factors, lambda: next(polls) >= part * POLLS
        )
        outcome = super()._train(index)
        if self._plan.brief and self._plan.barrier:
            self.cut_at_first += outcome[3].passes < 1
        else:
            self.cut += outcome[3].passes < 1
        return outcome


@functools.cache
def start(tensor):
    """Far enough along that all fits come to one optimum."""
    return Job(tensor, Settings(rank=RANK), entry_s=1e-5, searchers=0).run(10).factors()


def fitted(kind, tensor, slowdowns):
    job = kind(tensor, Settings(rank=RANK), start(tensor), 1e-3, 1e-5, slowdowns, searchers=0)
    assert job.run().verdict is Verdict.CONVERGED
    return job


def test_two_slow_blocks_hold_up_no_step_and_leave_the_fit_as_it_is():
    slowdowns = {3: 2.0, 17: 1.6}
    waiting, hurried = (fitted(kind, tensor(), slowdowns) for kind in (Job, HurriedJob))
    assert hurried.cut >= hurried.exchanges and hurried.now < 0.85 * waiting.now
    assert hurried.fit() == pytest.approx(waiting.fit(), rel=3e-4)


@pytest.mark.parametrize(("with_giants", "slowdown"), [(False, 5.0), (True, 2.0)])
def test_cuts_end_once_they_would_hold_the_center_back_or_miss_busy_slices(with_giants, slowdown):
    slowdowns = dict.fromkeys(range(4), slowdown)
    hurried = fitted(HurriedJob, tensor(with_giants), slowdowns)
    assert hurried.cut == len(slowdowns)
    assert hurried.fit() == pytest.approx(fitted(Job, tensor(with_giants), slowdowns).fit(), rel=1e-3)


@pytest.mark.parametrize("slowdowns", [{}, {3: 2.0, 17: 1.6}])
def test_a_warm_fits_second_pass_closes_the_center_though_its_first_was_cut(slowdowns):
    plain = fitted(Job, tensor(), {})
    job = HurriedJob(tensor(), Settings(rank=RANK), plain.factors(), 1e-3, 1e-5, slowdowns, searchers=0)
    job.step()
    assert job.cut_at_first == len(slowdowns)
    job.step()
    mass = np.array(job.controller._memory.mass)
    for rows, observed in zip(job.factors()[1:], job.tensor.margins[1:], strict=True):
        assert rows @ mass == pytest.approx(observed, rel=1e-5)
    assert slowdowns or job.controller.plan.refit
    assert job.run().verdict is Verdict.CONVERGED and counts_astray(job) < 1e-5
    assert job.fit() == pytest.approx(plain.fit(), rel=1e-3)


def test_nobody_is_hurried_until_nine_in_ten_are_ready():
    assert cuts.due_at([1.0] * 17, 20, 0.0) == cuts.due_at([1.0] * 8, 9, 0.0) == math.inf
    assert cuts.due_at([1.0] * 17 + [2.0, 2.1], 20, 0.0) == pytest.approx(2.2)


def test_a_cut_that_lags_too_much_is_followed_by_a_whole_pass_even_at_rest():
    at_rest = fitted(Job, tensor(), {}).factors()
    job = HurriedJob(
        tensor(), Settings(rank=RANK), at_rest, 1e-3, 1e-5, dict.fromkeys(range(4), 5.0), searchers=0
    )
    while not job.cut:
        job.step()
    assert job.verdict is Verdict.CONTINUE and not (job.controller.plan.refit or job.controller.plan.brief)


def counts_astray(job):
    """The largest part of a shared label's total by which the center's counts miss it."""
    mass = np.array(job.controller.plan.mass)
    pairs = zip(job.factors()[1:], job.tensor.margins[1:], strict=True)
    return max(np.abs(rows @ mass / observed - 1).max() for rows, observed in pairs)


def stopped_after(steps, settings):
    """Its last step has periods that end within a pass."""
    job = HurriedJob(tensor(), settings, start(tensor()), 1e-3, 1e-5, {3: 2.0, 17: 1.6}, searchers=0)
    for _ in range(steps - 1):
        job.step()
    job.controller.stop()
    return job.run()


@pytest.mark.parametrize(("steps", "period"), [(3, None), (4, None), (1, 1), (4, 3)])
def test_the_final_center_has_whole_counts_though_the_last_period_saw_only_some_slices(steps, period):
    job = stopped_after(steps, Settings(rank=RANK, period=period, batch=period and 2000))
    assert job.cut and job.controller.plan.unsure == 0 and counts_astray(job) < 1e-5


def test_the_check_of_labels_allows_nothing_for_a_cut(monkeypatch):
    monkeypatch.setattr(poisson.Held, "is_partial", False)
    with pytest.raises(checks.FailedCheck, match="on other labels"):
        stopped_after(4, Settings(rank=RANK, period=1, batch=200))


def test_a_period_of_two_passes_is_never_cut(monkeypatch):
    """Its first slices would stand for the whole block."""
    monkeypatch.setattr(Periods, "repeats_passes", lambda *_: True)
    job = HurriedJob(tensor(), Settings(rank=RANK), start(tensor()), 1e-3, 1e-5, {3: 2.0}, searchers=0)
    for _ in range(4):
        job.step()
    assert job.controller.plan.passes == 2 and not job.controller.plan.brief
