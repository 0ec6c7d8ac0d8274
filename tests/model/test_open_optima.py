"""Fits that end short of their optimum, or used to."""

import numpy as np
import pytest

from benchmarks import suite
from elastic_cp.model.control.controller import MOST_PASSES
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job, Partitioned


def audited(drawn, settings, blocks, most_exchanges=400):
    """The job, and the slices' losses under the null model, the fit and the audit's passes, with their
    activity. It is not cut off, since a verdict must not depend on where the cut falls.
    """
    drawn.loss_name = settings.loss
    tensor = Partitioned(drawn.coords, drawn.values, drawn.shape, (blocks, 1, 1))
    job = Job(tensor, settings, entry_s=1e-5).run(MOST_PASSES)
    assert job.exchanges <= most_exchanges
    before, after = suite._before_and_after(drawn, suite._model(job.factors(), settings))
    activity = np.bincount(drawn.coords[:, 0], drawn.values)
    return job, (suite._slice_losses(drawn, None), before, after, activity)


@pytest.mark.parametrize("seed", [2, 8])
def test_rows_that_lag_do_not_make_a_few_riders_seem_at_rest(seed):
    drawn = suite.OVERLAP(np.random.default_rng(seed), count=600)
    job, losses = audited(drawn, Settings(rank=8, seed=seed), 2)
    assert job.verdict is Verdict.CONVERGED and suite._worst_group(*losses) <= 0.15


@pytest.mark.parametrize("seed", range(1, 5))
def test_only_riders_who_have_gained_next_to_nothing_gain_a_quarter_more(seed):
    """The patterns are so weak that many riders' gains are near zero."""
    drawn = suite.riders(np.random.default_rng(seed), 500, (30, 24), 3, 60, spread=20, mixing=1)
    job, losses = audited(drawn, Settings(rank=3, seed=seed), 2)
    assert job.verdict is Verdict.CONVERGED and suite._worst_group(*losses) <= suite.MOST_GROUP_GAIN


def test_the_whole_is_at_rest_where_sampled_zeros_hide_the_smallest_groups():
    drawn = suite.riders(np.random.default_rng(35), 1000, (40, 24), 12, 10)
    job, (null, before, after, _) = audited(drawn, Settings(rank=4, seed=35, loss="huber", method="sync"), 3)
    assert job.verdict is Verdict.CONVERGED and (before - after).sum() <= 0.002 * (null - before).sum()
