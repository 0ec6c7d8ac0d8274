"""Huber's threshold is for what was observed of a cell."""

import numpy as np
import pytest

from elastic_cp.model.problem import Settings
from tests.model import masked
from tests.model.inprocess import Job
from tests.model.planted import partitioned


def drawn(mean):
    """The complete counts, what is observed of them, and the weights."""
    random, w = np.random.default_rng(0), np.ones((800, 20, 24))
    w[:, :4] = 5 / 8
    complete = random.poisson(masked.planted(random, w.shape, 2, mean, 0.3))
    return 1.0 * complete, 1.0 * random.binomial(complete, w), w


def fitted(tensor, loss):
    return Job(tensor, Settings(rank=2, loss=loss), searchers=1, entry_s=1e-8).run(40).factors()


def level(model):
    return model[:, :4].sum()


@pytest.mark.parametrize("mean", [0.05, 0.25])
def test_sparse_counts_are_filled_in_to_the_level_of_the_complete_data(mean):
    complete, seen, w = drawn(mean)
    tensors = masked.with_mask(seen, w, (1,), (2, 1, 1)), partitioned(complete, (2, 1, 1))
    found, wanted = (level(masked.model_of(fitted(each, "huber"))) for each in tensors)
    assert found == pytest.approx(wanted, rel=0.05)


def test_under_a_threshold_below_one_count_they_get_the_level_of_the_optimum():
    """That is itself 5.7% low for this draw. The reference has a threshold of 1, so it gets all doubled."""
    complete, seen, w = drawn(0.05)
    levels = []
    for x, own, tensor in (
        (seen, w, masked.with_mask(seen, w, (1,), (2, 1, 1))),
        (complete, np.ones_like(w), partitioned(complete, (2, 1, 1))),
    ):
        first, *others = factors = fitted(tensor, "huber:0.5")
        levels.append(level(masked.model_of(factors)))
        _, best = masked.optimum("huber", 2 * x, own, [2 * first, *others])
        assert levels[-1] == pytest.approx(level(best) / 2, rel=0.005)
    assert levels[0] == pytest.approx(levels[1], rel=0.06)
