"""A rest that showed beside late blocks is confirmed over a whole window of steps that wait."""

import numpy as np
import pytest

from benchmarks import suite
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job, Partitioned


@pytest.mark.parametrize("seed", [0, 12])
def test_a_slow_stretch_of_gamma_does_not_pass_for_rest(seed):
    """On equal workers, 20 seeds all reach 0.99."""
    drawn = suite.table(np.random.default_rng(106), rank=3, contrast=1)
    tensor = Partitioned(drawn.coords, drawn.values, drawn.shape, (8, 1, 1))
    settings = Settings(rank=3, loss="gamma", seed=seed)
    job = Job(tensor, settings, entry_s=1e-3, searchers=1, slowdowns={2: 4.0, 7: 8.0}).run(1500)
    assert job.verdict is Verdict.CONVERGED and job.fit() > 0.99
