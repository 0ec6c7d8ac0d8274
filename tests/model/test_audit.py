"""Components that cancel each other creep and then jump, so such a fit tries out its rest."""

import functools

import numpy as np
import pytest

from benchmarks import suite
from elastic_cp.model.doubts import DEGENERATE
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job, Partitioned


@functools.cache
def near_noise(seed):
    """Random values on a few busy labels."""
    random, shape = np.random.default_rng(seed), (600, 100, 60)
    shares = [1 / np.arange(1, size + 1) for size in shape]
    cells = [random.permutation(len(p))[random.choice(len(p), 30_000, p=p / p.sum())] for p in shares]
    cells = np.unique(np.column_stack(cells), axis=0)
    drawn = suite.Drawn(cells, random.integers(1, 6, len(cells)), [np.ones((size, 1)) for size in shape])
    drawn.loss_name = "gaussian"
    return drawn


def new_job(seed, **settings):
    drawn = near_noise(seed)
    tensor = Partitioned(drawn.coords, drawn.values, drawn.shape, (2, 1, 1))
    return Job(tensor, Settings(rank=12, loss="gaussian", seed=seed, **settings), searchers=1)


def until_audited(job):
    while not job.controller.plan.marks and job.verdict is Verdict.CONTINUE:
        job.step()
    return job


def further_gain(job, seed):
    """Of the worst 512th, in the independent audit."""
    drawn = near_noise(seed)
    losses = suite._before_and_after(drawn, suite._model(job.factors(), job.settings))
    activity = np.bincount(drawn.coords[:, 0], drawn.values)
    return suite._worst_group(suite._slice_losses(drawn, None), *losses, activity)


def test_a_rest_that_lasts_has_converged_and_nothing_later_is_saved():
    job = until_audited(new_job(1))
    rest, fit = job.factors(), job.fit()
    while not job.controller.plan.final:
        job.step()
        assert job.saved[0] is not job.center or job.fit() == pytest.approx(fit, rel=1e-5)
    assert job.run().verdict is Verdict.CONVERGED and further_gain(job, 1) <= suite.MOST_GROUP_GAIN
    for rows, earlier in zip(job.factors()[1:], rest[1:], strict=True):
        np.testing.assert_allclose(rows, earlier, atol=1e-6 * np.abs(earlier).max())


def test_a_fit_trains_on_from_a_rest_that_does_not_last():
    jobs = ((seed, until_audited(new_job(seed))) for seed in range(30))
    seed, job = next((seed, job) for seed, job in jobs if further_gain(job, seed) > suite.MOST_GROUP_GAIN)
    assert job.run(3000).verdict is Verdict.CONVERGED and further_gain(job, seed) <= suite.MOST_GROUP_GAIN


def test_a_fit_whose_time_ends_within_the_audit_is_stopped_and_says_why():
    job = until_audited(new_job(1))
    assert job.run(job.exchanges + 50).verdict is Verdict.STOPPED
    assert job.controller._running.doubt == DEGENERATE


def test_a_small_ridge_needs_no_audit():
    assert until_audited(new_job(1, ridge=0.01)).verdict is Verdict.CONVERGED


def test_a_fit_whose_audits_keep_being_cut_short_ends_as_stopped():
    job = until_audited(new_job(1))
    rested_at = job.exchanges
    while job.verdict is Verdict.CONTINUE and job.exchanges < rested_at + 400:
        job.step()
        if job.exchanges % 40 == 0:  # The next epoch goes on from the workers' memory.
            job.saved = job.center, job.controller.memory()
            job.restore()
    assert job.verdict is Verdict.STOPPED and job.controller._running.doubt == DEGENERATE
