"""Under a beta above 1, a few heavy slices do not keep a sparse tensor's fit from rest."""

import numpy as np
import pytest

from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job
from tests.model.planted import full, partitioned
from tests.model.test_magnitudes import fit_of


@pytest.mark.parametrize(("beta", "giants", "times"), [(1.5, 1, 100), (2, 3, 1)])
def test_the_fit_converges_at_the_planted_model(beta, giants, times):
    random, riders, sizes = np.random.default_rng(1), 6000, (16, 12)
    means = full(
        [40 * random.dirichlet([0.05] * 5, riders), *(random.dirichlet([0.2] * n, 5).T for n in sizes)]
    )
    means[:giants] += times * 40 * riders * np.outer(*(random.dirichlet([3] * n) for n in sizes))
    data = random.poisson(means).astype(float)
    job = Job(partitioned(data, (2, 1, 1)), Settings(rank=6, loss=f"beta:{beta}"), entry_s=1e-5, searchers=1)
    job.run(600)
    assert job.verdict is Verdict.CONVERGED and job.fit() > 0.99 * fit_of(job, data, means)
