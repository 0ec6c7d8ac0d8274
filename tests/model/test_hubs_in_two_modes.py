"""A giant station together with a giant hour."""

import numpy as np
import pytest

from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job
from tests.model.planted import full, partitioned
from tests.model.test_magnitudes import fit_of


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a trial leaves out the hubs of one mode only")
def test_hubs_in_two_modes_hide_no_pattern():
    random = np.random.default_rng(0)
    means = 7000 * full([random.dirichlet([0.2] * size, 5).T for size in (900, 33, 18)])
    means[:, 7] += 2500 * np.outer(random.gamma(0.5, 2, 900), random.dirichlet([3] * 18))
    means[:, :, 3] += 2500 * np.outer(random.gamma(2, 0.5, 900), random.dirichlet([3] * 33))
    data = random.poisson(means).astype(float)
    job = Job(partitioned(data, (2, 1, 1)), Settings(rank=7), entry_s=1e-5, searchers=2).run(60)
    assert job.verdict is not Verdict.CONVERGED or job.fit() > fit_of(job, data, means)
