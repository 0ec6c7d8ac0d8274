"""What a fit has reached when it is stopped early."""

import numpy as np
import pytest

from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job, Partitioned


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a log link's first passes gain slowly")
def test_a_log_link_that_is_stopped_after_one_pass_has_most_of_its_fit():
    random, drawn = np.random.default_rng(0), []
    for counts in random.poisson(20 * random.dirichlet(np.full(16, 0.02), 1000)).T:
        riders = np.repeat(np.arange(len(counts)), counts)
        chances = [random.dirichlet(np.full(size, 0.1)) for size in (240, 24)]
        drawn.append([riders, *(random.choice(len(each), len(riders), p=each) for each in chances)])
    tensor = Partitioned(
        *np.unique(np.hstack(drawn).T, axis=0, return_counts=True), (1000, 240, 24), (1, 1, 1)
    )
    job = Job(tensor, Settings(rank=16, loss="poisson-log"), searchers=0, entry_s=1e-6)
    later = Job(tensor, job.settings, searchers=0, entry_s=1e-6)
    assert job.run(most_exchanges=1).fit() > 0.9 * later.run(most_exchanges=15).fit()
