"""A fit keeps to its time limit, on a virtual clock, and a refit to the memory of a period of training."""

import tracemalloc
from types import SimpleNamespace

import pytest

from elastic_cp.model.exchange import Plan, Verdict
from elastic_cp.model.problem import Settings
from elastic_cp.model.solvers.pool import Pool
from elastic_cp.model.training import budget
from tests.model.inprocess import Job, Partitioned
from tests.model.planted import events
from tests.model.test_controller import BLOCKS, controller_for, report

LOSSES = ["poisson", "gaussian", "huber", "poisson-log", "bernoulli-logit", "beta", "gamma"]


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(budget, "time", SimpleNamespace(monotonic=lambda: clock.now))
    return clock


@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("left_s", [25, 40, 100])
@pytest.mark.parametrize("round_s", [0.25, 1, 8])
def test_a_fit_ends_near_its_limit_with_a_refit(loss, left_s, round_s, clock):
    """The limit is 100 s, of which a search may have taken 75. A whole refit takes 2 to 64 s."""
    controller, verdict = controller_for(loss=loss), Verdict.CONTINUE
    controller.keep_to(100, left_s, clock.now)
    while verdict is Verdict.CONTINUE:
        plan = controller.plan
        spent = budget.Budget(Settings(rank=2), plan, 1, 1, lambda: False)
        for seconds in (round_s for _ in spent.rounds([1] * 8)) if plan.refit else [1]:
            clock.now += seconds
        reports = dict.fromkeys(range(BLOCKS), report(1 + clock.now / 200, seconds=spent.seconds))
        verdict = controller.step(reports, clock.now).verdict
    assert verdict is Verdict.STOPPED and plan.refit
    assert left_s - 8 * round_s - 2 <= clock.now <= left_s + round_s
    assert clock.now >= 0.6 * left_s


def sparse_job(rank):
    shape = (3000, 200, 50)
    cells, values = events(shape, [20_000] * 3, spread=0.5)
    return Job(
        Partitioned(cells, values, shape, (1, 1, 1)), Settings(rank=rank, loss="poisson-log"), searchers=0
    )


def test_a_refit_makes_the_rounds_that_its_time_allows(clock, monkeypatch):
    def timed(pool, own, other, *rest, gradient=Pool._gradient):
        clock.now += 1e-9 * len(own) * len(other)
        return gradient(pool, own, other, *rest)

    def refit(seconds):
        proposals, report = replica.train(
            Plan(refit=True, progress_estimate=False, seconds=seconds), start, lambda: False
        )
        return report.seconds, replica.score([proposals[0].rows, *start[1:]]).loss

    monkeypatch.setattr("elastic_cp.model.solvers.steps.POOLED_PER_LISTED", 0)
    job = sparse_job(8)
    replica, start = job.replicas[0], job.read(0)
    monkeypatch.setattr(Pool, "_gradient", timed)
    whole_s, best = refit(None)
    (half_s, fair), (least_s, rough) = refit(whole_s / 2), refit(0)
    assert 0 < least_s < whole_s / 5 and 0.3 * whole_s < half_s < 0.7 * whole_s
    assert best < fair < rough < replica.score(start).loss


def test_a_log_links_last_refit_takes_no_more_memory_than_training():
    def peak_bytes(plan):
        tracemalloc.start()
        try:
            job.replicas[0].train(plan, job.read(0), lambda: False)
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    job = sparse_job(32)
    job.step()
    training = peak_bytes(Plan(progress_estimate=False, step=1 / 8))
    assert peak_bytes(Plan(refit=True, final=True, progress_estimate=False, seconds=0)) < 1.5 * training
