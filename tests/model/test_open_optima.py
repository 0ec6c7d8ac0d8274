"""Fits that are known to end short of their optimum."""

import numpy as np
import pytest

from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job, Partitioned
from tests.model.planted import fitted
from tests.model.test_magnitudes import faint_table, fit_of


@pytest.mark.xfail(
    strict=True, reason="only Poisson with no ridge has a solver for faint patterns, in float32"
)
@pytest.mark.parametrize(
    ("mean", "contrast", "settings"),
    [(1e7, 0.05, {"loss": "gamma"}), (1e7, 0.05, {"ridge": 1e-20}), (1e13, 0.002, {})],
)
def test_a_faint_table_is_never_called_converged_far_from_its_optimum(mean, contrast, settings):
    random = np.random.default_rng(0)
    means = faint_table(random, mean, contrast)
    data = random.poisson(means).astype(float)
    job = fitted(data, (3, 1, 1), most_exchanges=600, rank=3, **settings)
    assert job.verdict is Verdict.STOPPED or job.fit() > 0.95 * fit_of(job, data, means)


@pytest.mark.xfail(strict=True, reason="the model is below the float32 floors of the multiplicative steps")
def test_beta_beats_the_null_model_on_eight_sparse_modes():
    cells = np.random.default_rng(0).integers(2000, size=(20_000, 8))
    tensor = Partitioned(cells, np.ones(len(cells)), (2000,) * 8, (3, *[1] * 7))
    assert Job(tensor, Settings(rank=4, loss="beta"), entry_s=1e-5, searchers=1).run(20).fit() > -0.01
