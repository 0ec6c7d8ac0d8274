"""Huber's threshold is for what was observed of a cell."""

import numpy as np
import pytest

from elastic_cp.model.problem import Settings
from tests.model import masked
from tests.model.inprocess import Job
from tests.model.planted import partitioned


@pytest.mark.parametrize(
    ("mean", "loss", "error"), [(0.05, "huber", 0.05), (0.25, "huber", 0.05), (0.05, "huber:0.5", 0.06)]
)
def test_sparse_counts_are_filled_in_to_the_level_of_the_complete_data(mean, loss, error):
    """With a threshold below one count, this draw's exact optimum is 5.7% low."""
    random, w = np.random.default_rng(0), np.ones((800, 20, 24))
    w[:, :4] = 5 / 8
    complete = random.poisson(masked.planted(random, w.shape, 2, mean, 0.3))
    seen = masked.with_mask(1.0 * random.binomial(complete, w), w, (1,), (2, 1, 1))

    def level(tensor):
        job = Job(tensor, Settings(rank=2, loss=loss), searchers=1, entry_s=1e-8).run(40)
        return masked.model_of(job.factors())[:, :4].sum()

    assert level(seen) == pytest.approx(level(partitioned(1.0 * complete, (2, 1, 1))), rel=error)
