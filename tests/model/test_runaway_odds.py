"""The negative binomial loss hardly holds a large entry back, and its sampled rise must not let go of one."""

import numpy as np

from benchmarks.tensors import visits
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job, Partitioned


def test_the_models_total_stays_near_the_counts_at_a_high_rank():
    drawn = visits(40_000, seed=5)
    tensor = Partitioned(np.column_stack(list(drawn.modes.values())), drawn.values, drawn.shape, (1, 1, 1))
    job = Job(tensor, Settings(rank=96, loss="negative-binomial"), entry_s=1e-5, searchers=1).run(40)
    total = np.prod([rows.sum(axis=0, dtype=float) for rows in job.factors()], axis=0).sum()
    assert not job.setbacks and total < 2 * drawn.values.sum()
