"""Fits that are known to end short of their optimum."""

import numpy as np
import pytest

from benchmarks import suite
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job, Partitioned


def worst_group(drawn, settings, blocks):
    """What the audit's passes gain on a 512th of a converged fit, as a part of that group's own gain."""
    drawn.loss_name = settings.loss
    job = Job(
        Partitioned(drawn.coords, drawn.values, drawn.shape, (blocks, 1, 1)), settings, entry_s=1e-5
    ).run(400)
    before, after = suite._before_and_after(drawn, suite._model(job.factors(), settings))
    activity = np.bincount(drawn.coords[:, 0], drawn.values)
    gains = suite.audit.gains_by_group(suite._slice_losses(drawn, None), before, after, activity)
    return max(gains.values()) if job.verdict is Verdict.CONVERGED else 0.0


@pytest.mark.xfail(strict=True, reason="a rider may gain nothing on the null model, or rest near a saddle")
def test_no_512th_of_a_few_riders_gains_a_quarter_more():
    for seed in (2, 5, 4):
        drawn = suite.OVERLAP(np.random.default_rng(seed), count=600)
        assert worst_group(drawn, Settings(rank=8, seed=seed), 2) <= suite.MOST_GROUP_GAIN


@pytest.mark.xfail(strict=True, reason="the stopping rule watches larger groups than the audit's")
def test_no_512th_gains_a_quarter_more_under_huber():
    for seed in (35, 47, 36, 9, 38):
        drawn = suite.riders(np.random.default_rng(seed), 1000, (40, 24), 12, 10)
        settings = Settings(rank=4, seed=seed, loss="huber", method="sync")
        assert worst_group(drawn, settings, 3) <= suite.MOST_GROUP_GAIN
