"""A fit whose controller is replaced, and whose lost blocks inherit their counts and join late."""

import heapq

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.model.control.controller import Course, Stage
from elastic_cp.model.control.lateness import Lateness
from elastic_cp.model.control.lost_blocks import LostBlocks
from elastic_cp.model.control.stationarity import Stationarity, Trend
from elastic_cp.model.control.tally import Tallier
from elastic_cp.model.exchange import ProgressEstimate, Report, Verdict
from elastic_cp.model.problem import Settings
from elastic_cp.model.training.replica import refit_private
from elastic_cp.protocol.core import codec
from tests.model.inprocess import Job, Partitioned, ToldController

BLOCKS, RANK, SHAPE = 8, 6, (4000, 60, 24)


@pytest.fixture(scope="module")
def tensor():
    random = np.random.default_rng(0)
    riders = np.repeat(np.arange(SHAPE[0]), 30)
    habits = random.dirichlet([0.2] * RANK, SHAPE[0]).cumsum(axis=1)
    components = (random.random(len(riders))[:, None] > habits[riders, :-1]).sum(axis=1)
    profiles = (random.dirichlet([0.5] * size, RANK).cumsum(axis=1)[:, :-1] for size in SHAPE[1:])
    others = [(random.random(len(riders))[:, None] > each[components]).sum(axis=1) for each in profiles]
    coords, values = np.unique(np.column_stack([riders, *others]), axis=0, return_counts=True)
    return Partitioned(coords, values, SHAPE, (BLOCKS, 1, 1))


def new_job(tensor):
    return Job(tensor, Settings(rank=RANK), entry_s=1e-5, searchers=0)


def go_on(job, lost=(), counts=None):
    """With a new controller. The lost blocks are back at once, with new replicas and flat rows."""
    old, new = job.controller, ToldController(job.problem, job.controller.memory(), 0)
    course = codec.loads(codec.dumps(old.course()), Course)
    new.go_on(course, lost, lost, job.now)
    new.admit(lost)
    new._tally = Tallier(lost)
    new._tally._progress_estimates = {
        b: own for b, own in old._tally._progress_estimates.items() if b not in lost
    }
    job.controller, others = new, [own for b, own in (counts or {}).items() if b not in lost]
    for block in lost:
        job.replicas[block] = replica = job._make_replica(block)
        shared = range(1, len(job.center))
        rest = {n: job.center[n][0] * course.running.mass - sum(own[n] for own in others) for n in shared}
        replica.counts = counts[block] = {
            n: np.maximum(own / len(lost), 0).astype(np.float32) for n, own in rest.items()
        }
        job.center[0][block] = job._initial(0, job.tensor.rows[0][block])
        job.center[0][block] = refit_private(job.problem, replica, job.read(block), lambda: False)
    job._arrivals = [each for each in job._arrivals if each[1] not in lost]
    job._idle = sorted({*job._idle, *lost})
    heapq.heapify(job._arrivals)


def test_a_new_controller_takes_the_steps_that_the_old_one_would(tensor):
    plain, replaced = new_job(tensor).run(), new_job(tensor)
    while replaced.verdict is Verdict.CONTINUE:
        replaced.step()
        go_on(replaced)
    assert replaced.verdict is Verdict.CONVERGED
    assert replaced.fit() == pytest.approx(plain.fit(), rel=1e-3)


@pytest.mark.parametrize("together", [1, 3])
def test_the_center_holds_each_blocks_counts_once_and_the_fit_ends_as_well(tensor, together):
    plain, job, steps, counts = new_job(tensor).run(), new_job(tensor), 0, {}
    while job.verdict is Verdict.CONTINUE:
        job.step()
        steps += 1
        if job.controller.stage is Stage.FINISH:  # Late blocks drop their periods.
            continue
        counts |= {block: job.replicas[block].counts for block in job._idle}
        for mode in (1, 2):
            center = job.center[mode][0] * job.controller.course().running.mass
            np.testing.assert_allclose(center, sum(own[mode] for own in counts.values()), atol=0.02)
        if steps % 3 == 0 and job.controller.takes_late_blocks:
            go_on(job, [(steps + each) % BLOCKS for each in range(together)], counts)
    assert job.verdict is Verdict.CONVERGED and job.fit() > 0.997 * plain.fit()


def test_a_lost_block_is_only_late_until_its_counts_become_a_guess():
    lost = LostBlocks()
    lost.note([1, 2], step=6)
    assert lost.allow_convergence() and not lost.are_awaited([0])
    lost.heard([1])
    assert not lost.allow_convergence() and lost.are_awaited([0, 1]) and not lost.are_awaited([2])
    lost.note([2, 4], step=8)
    lost.heard([2])
    assert not lost.allow_convergence()
    lost.heard([4])
    assert lost.allow_convergence()


@pytest.mark.parametrize("outlives_an_epoch", [False, True])
def test_the_round_that_lacks_a_restarted_blocks_gain_cannot_end_the_fit(tensor, outlives_an_epoch):
    """Its first estimate shows no change, so that round's pace is too low, also if it has missed no step.

    Only the controller that let it in knows that it is new, and the epoch may end before its first exchange.
    """
    job = new_job(tensor)
    counts = {}
    for _ in range(4):
        job.step()
        counts |= {block: job.replicas[block].counts for block in job._idle}
    assert job.controller._progress_estimates.residual < np.inf
    course = job.controller.course()
    go_on(job, [3], counts)
    if outlives_an_epoch:
        tallier, job.controller = (
            job.controller._tally,
            ToldController(job.problem, job.controller.memory(), 0),
        )
        job.controller.go_on(course, (), (), job.now)
        job.controller._tally = tallier
    while 3 not in job.controller._lateness.latest or job.controller._lateness.steps == 4:
        job.step()
    assert job.controller._progress_estimates.residual == np.inf


@pytest.mark.parametrize("restarted", [2, 7, 8])
def test_later_windows_do_not_take_that_round_for_a_flat_one(tensor, restarted):
    """Every block gains at one steady pace. The lost ones had momentum, and their new workers have none."""

    def residuals(lost):
        problem = tensor.problem(Settings(rank=RANK))
        measure, tallier = Stationarity(problem, Trend(), Lateness(BLOCKS, 0.0, 1.0)), Tallier(lost)
        tallier._successors, travelled = (), 0.0
        for step in range(24):
            if step == 20:
                tallier._successors = lost
                for block in lost:
                    del tallier._progress_estimates[block]
            estimate = ProgressEstimate(1000 - 0.1 * travelled, 2000.0, np.ones(1))
            travelled += (stride := 9.0 if step < 20 else 1.0)
            report = Report(entries=100, passes=1.0, stride=stride, progress_estimate=estimate)
            measure.record(tallier(dict.fromkeys(range(BLOCKS), report)), is_measured=True)
            yield measure.residual

    assert list(residuals(range(restarted)))[21:] == pytest.approx(list(residuals(()))[21:], rel=0.01)


def test_a_restarted_blocks_first_estimate_spoils_the_next_round_if_its_step_ends_none(tensor):
    job, counts = new_job(tensor), {}
    for _ in range(4):
        job.step()
        counts |= {block: job.replicas[block].counts for block in job._idle}
    go_on(job, [3], counts)
    job.controller.plan = replace(job.controller.plan, progress_estimate=False)  # Its own is an earlier plan.
    job.step()
    go_on(job)
    job.step()
    assert job.controller._progress_estimates.rounds[-1].step == 6
    assert job.controller._progress_estimates.residual == np.inf


def test_a_fit_that_converges_while_a_block_is_away_does_not_end_before_that_has_made_a_pass(tensor):
    job, counts = new_job(tensor), {}
    while not job.controller.plan.closes:
        job.step()
        counts |= {block: job.replicas[block].counts for block in job._idle}
    go_on(job, [3], counts)
    job.controller._away = {3}
    others = dict.fromkeys(set(range(BLOCKS)) - {3}, job.now)
    assert job.controller.seal_at(others, job.now) == np.inf and job.controller.takes_late_blocks
    job.controller.admit([3])
    before = job.passes
    job.step()
    assert job.passes - before == pytest.approx(len(tensor.blocks[3].values) / tensor.totals.nnz)
    assert job.run().verdict is Verdict.CONVERGED
