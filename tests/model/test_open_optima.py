"""Fits that end short of their optimum, or used to."""

import numpy as np
import pytest

from benchmarks import suite
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job, Partitioned


def audited(drawn, settings, blocks):
    """The slices' losses under the null model, the fit and the audit's passes, and their activity."""
    drawn.loss_name = settings.loss
    tensor = Partitioned(drawn.coords, drawn.values, drawn.shape, (blocks, 1, 1))
    job = Job(tensor, settings, entry_s=1e-5).run(400)
    before, after = suite._before_and_after(drawn, suite._model(job.factors(), settings))
    activity = np.bincount(drawn.coords[:, 0], drawn.values)
    return job.verdict, (suite._slice_losses(drawn, None), before, after, activity)


def worst_group(drawn, settings, blocks):
    """What the audit's passes gain on a 512th of a converged fit, as a part of that group's own gain."""
    verdict, losses = audited(drawn, settings, blocks)
    return max(suite.audit.gains_by_group(*losses).values()) if verdict is Verdict.CONVERGED else 0.0


@pytest.mark.parametrize("seed", [2, 8])
def test_rows_that_lag_do_not_make_a_few_riders_seem_at_rest(seed):
    drawn = suite.OVERLAP(np.random.default_rng(seed), count=600)
    verdict, losses = audited(drawn, Settings(rank=8, seed=seed), 2)
    assert verdict is Verdict.CONVERGED and suite._worst_group(*losses) <= 0.15


@pytest.mark.xfail(strict=True, reason="a rider may gain nothing on the null model")
def test_no_512th_of_a_few_riders_gains_a_quarter_more():
    """The patterns are so weak that many riders' gains are near zero. About every other seed fails."""
    for seed in range(1, 30):
        drawn = suite.riders(np.random.default_rng(seed), 500, (30, 24), 3, 60, spread=20, mixing=1)
        assert worst_group(drawn, Settings(rank=3, seed=seed), 2) <= suite.MOST_GROUP_GAIN


@pytest.mark.xfail(strict=True, reason="the stopping rule watches larger groups than the audit's")
def test_no_512th_gains_a_quarter_more_under_huber():
    for seed in (35, 47, 36, 9, 38):
        drawn = suite.riders(np.random.default_rng(seed), 1000, (40, 24), 12, 10)
        settings = Settings(rank=4, seed=seed, loss="huber", method="sync")
        assert worst_group(drawn, settings, 3) <= suite.MOST_GROUP_GAIN
