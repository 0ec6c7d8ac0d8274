"""Where passes are long, a fit looks before its last refit, and that refit scores."""

import copy

import numpy as np
import pytest

from elastic_cp.model.control import controller
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.kernel import Kernel
from elastic_cp.model.problem import Settings
from elastic_cp.model.training import budget, pass_estimates
from tests.model import masked
from tests.model.inprocess import Job
from tests.model.planted import full, partitioned


@pytest.fixture
def long_passes(monkeypatch):
    monkeypatch.setattr(budget, "LONG_PASS_ENTRIES", 1)


def week(seed):
    """Some riders have no taps, and one has more entries than the kernel's buffer at rank 32."""
    random = np.random.default_rng(0)
    means = 30_000 * full([random.dirichlet([0.1] * size, 4).T for size in (1500, 100, 24)])
    means[5] += 2.5
    means[6] += 0.3
    return partitioned(np.random.default_rng(seed).poisson(means).clip(max=255).astype(float), (3, 1, 1))


def job_on(tensor, earlier=None, slowdowns=None, **settings):
    return Job(
        tensor,
        Settings(**{"rank": 5} | settings),
        earlier,
        entry_s=1e-5,
        searchers=1,
        slowdowns=slowdowns or {},
    )


def plans_of(job):
    plans = []
    while job.verdict is Verdict.CONTINUE:
        plans.append(job.controller.plan)
        job.step()
    return plans


@pytest.mark.parametrize("slowdowns", [{}, {1: 6}])
@pytest.mark.parametrize("warm", [False, True])
def test_looks_waste_no_refit_and_end_at_the_same_fit(warm, slowdowns, monkeypatch):
    earlier = job_on(week(1)).run().factors() if warm else None
    plain = job_on(week(2), earlier, slowdowns).run()
    monkeypatch.setattr(budget, "LONG_PASS_ENTRIES", 1)
    plans = plans_of(job := job_on(week(2), earlier, slowdowns))
    assert job.verdict is Verdict.CONVERGED and job.fit() == pytest.approx(plain.fit(), rel=3e-4)
    assert [plan for plan in plans if plan.refit and not plan.look] == plans[-1:]
    assert slowdowns or any(plan.look for plan in plans)


def test_a_look_moves_nothing_and_a_failure_at_it_costs_only_time(long_passes):
    job = job_on(week(2), job_on(week(1)).run().factors())
    while not job.controller.plan.look:
        job.step()
    before = job.factors()
    job.step()
    assert all(map(np.array_equal, job.factors(), before))
    job.restore()
    assert job.run().verdict is Verdict.CONVERGED


@pytest.mark.parametrize("settings", [{}, {"rank": 32}, {"ridge": 1e-3}, {"method": "sync"}])
def test_the_last_refit_gives_the_score_of_its_own_rows_and_of_no_others(long_passes, settings, monkeypatch):
    job = job_on(week(1), **settings).run(6)
    for index, replica in enumerate(job.replicas):
        factors, fresh = job.read(index), job._make_replica(index)
        exact = fresh.score(factors).loss
        with monkeypatch.context() as patch:
            patch.delattr(Kernel, "log_likelihood")
            assert replica.score(factors).loss == pytest.approx(exact, rel=1e-7)
        for mode in range(3):
            other = [rows * np.float32(1.5) if n == mode else rows for n, rows in enumerate(factors)]
            assert replica.score(other) == fresh.score(other)


def fit_of_shared_rows(job):
    """The slices start from even rows, since a refit stops early and would show their earlier visits."""
    even = copy.copy(job)
    even.center = [[rows * 0 + rows.mean(axis=1, keepdims=True) for rows in job.center[0]], *job.center[1:]]
    return even.fit(refit=True)


@pytest.mark.parametrize("has_mask", [False, True])
def test_estimated_passes_gain_what_real_ones_do(long_passes, monkeypatch, has_mask):
    random, jobs = np.random.default_rng(0), []
    means = 200_000 * full([random.dirichlet([0.3] * size, 6).T for size in (30_000, 12, 10)])
    last, this = (partitioned(random.poisson(means).astype(float), (3, 1, 1)) for _ in range(2))
    if has_mask:
        seen = masked.weights(random, means.shape, (1, 2), 0.1, 0.1)
        this = masked.with_mask(random.poisson(means * seen), seen, (1, 2), (3, 1, 1))
    earlier = job_on(last).run(3).factors()
    monkeypatch.setattr(controller, "NEAR_CONVERGENCE", 1e6)
    for most in (3, 0):
        monkeypatch.setattr(controller, "MOST_ESTIMATES", most)
        jobs.append(job := Job(this, Settings(rank=5), earlier, entry_s=1e-5, searchers=0))
        job.step(), job.step()
        before = fit_of_shared_rows(job)
        assert job.controller.plan.estimated == bool(most)
        job.step()
    estimated, real = (fit_of_shared_rows(job) - before for job in jobs)
    assert estimated > pass_estimates.WORTH * real > 0
    assert estimated == pytest.approx(real, rel=0.1)
    assert jobs[1].passes - jobs[0].passes == pytest.approx(
        1 - pass_estimates.sampled_part(job.problem), abs=0.02
    )


def test_no_pass_is_estimated_from_few_slices(long_passes, monkeypatch):
    monkeypatch.setattr(controller, "NEAR_CONVERGENCE", 1e6)
    plans = plans_of(job_on(week(2), job_on(week(1)).run().factors()))
    assert not any(plan.anchor or plan.estimated for plan in plans)


@pytest.mark.parametrize("dark_modes", [(), (1, 2), (0, 2)])
def test_a_cold_fit_estimates_passes_but_does_not_rest_on_the_first(long_passes, monkeypatch, dark_modes):
    random = np.random.default_rng(1)
    means = 400_000 * full([random.dirichlet([0.1] * size, 4).T for size in (40_000, 14, 10)])
    tensor = partitioned(random.poisson(means).astype(float), (3, 1, 1))
    if dark_modes:
        seen = masked.weights(random, means.shape, dark_modes, 0.03, 0.1)
        tensor = masked.with_mask(random.poisson(means * seen), seen, dark_modes, (3, 1, 1))
    monkeypatch.setattr(budget, "LEAST_SHARE_ENTRIES", 1)
    plans = plans_of(job := job_on(tensor, rank=4))
    whole = [plan for plan in plans if plan.share == 1 and not (plan.refit or plan.closes)]
    assert whole[0].anchor and whole[1].estimated and len(whole) >= 3
    assert dark_modes or all(plan.estimated for plan in whole[1:])
    monkeypatch.setattr(controller, "MOST_ESTIMATES", 0)
    assert job.verdict is Verdict.CONVERGED
    assert job.fit() == pytest.approx(job_on(tensor, rank=4).run().fit(), rel=1e-4)


def test_a_busy_slice_in_the_sample_does_not_stand_for_sixteen():
    busy, others = np.full((3, 2), 1e6, np.float32), np.full((3, 2), 1e4, np.float32)
    move = np.array([[1e4, -1e4], [-1e4, 1e4], [0, 0]], np.float32)
    anchor = pass_estimates.Anchor([busy + others], [busy + others / 16], 1 / 16)
    (estimate,) = anchor.estimate([busy + move + others / 16])
    assert estimate - (busy + others) == pytest.approx(move, abs=200)


@pytest.mark.parametrize("is_sampled", [False, True])
def test_the_block_of_a_busy_slice_makes_real_passes(long_passes, monkeypatch, is_sampled):
    random = np.random.default_rng(0)
    counts = random.poisson(60_000 * full([random.dirichlet([0.3] * size, 4).T for size in (12_000, 8, 8)]))
    counts[partitioned(counts, (1, 1, 1)).rows[0][0][-is_sampled]] = random.poisson(150, (8, 8))
    tensor, found = partitioned(counts.astype(float), (1, 1, 1)), []
    earlier = job_on(tensor).run(2).factors()
    monkeypatch.setattr(controller, "NEAR_CONVERGENCE", 1e6)
    for most in (3, 0):
        monkeypatch.setattr(controller, "MOST_ESTIMATES", most)
        job = Job(tensor, Settings(rank=5), earlier, entry_s=1e-5, searchers=0)
        job.step(), job.step()
        assert job.controller.plan.estimated == bool(most)
        job.step()
        found.append(job.factors()[1])
    np.testing.assert_allclose(*found, rtol=1e-5)


@pytest.mark.parametrize("method", ["elastic", "sync"])
def test_the_anchoring_pass_counts_each_entry_once_and_keeps_its_private_rows(long_passes, method):
    random = np.random.default_rng(0)
    means = 200_000 * full([random.dirichlet([0.3] * size, 6).T for size in (30_000, 12, 10)])
    tensor = partitioned(random.poisson(means).astype(float), (3, 1, 1))
    earlier = Job(tensor, Settings(rank=5), entry_s=1e-5, searchers=0).run(3).factors()
    job = Job(tensor, Settings(rank=5, method=method), earlier, entry_s=1e-5, searchers=0)
    plan, before = job.controller.plan, job.factors()[0]
    job.step()
    assert plan.anchor and plan.keeps_rows and np.array_equal(job.factors()[0], before)
    assert job.passes == pytest.approx(1)
    for replica, block in zip(job.replicas, tensor.blocks, strict=True):
        totals = np.bincount(block.indices[:, 0], block.values)
        assert replica.counts[1].sum(axis=1) == pytest.approx(totals, rel=1e-4)
    assert job.run().verdict is Verdict.CONVERGED and job.fit() == pytest.approx(
        job.fit(refit=True), rel=1e-3
    )
