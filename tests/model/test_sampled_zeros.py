"""The reported loss is the one over all cells, also where the model is large on very few of them."""

import math

import numpy as np
import pytest

from elastic_cp.model.exchange import Baseline, Score
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.model.scoring import zeros
from tests.model.planted import full, partitioned, total_loss
from tests.model.test_scores import by_recomputation, by_workers

GROUPS, SIDES = 12, (6, 3, 3, 2)


def clusters(name):
    """Groups that share no label, and a model that is all but zero outside them."""
    random, loss = np.random.default_rng(0), loss_named(name)
    factors = [
        np.eye(GROUPS).repeat(side, axis=0) * random.uniform(1, 1.6, (GROUPS * side, 1)) for side in SIDES
    ]
    data = random.poisson(full(factors)).astype(float)
    if loss.log_link:
        factors = [np.column_stack([rows > 0, np.ones(len(rows))]) for rows in factors]
        factors[0] *= [*[16] * GROUPS, -15]
    return [rows.astype(np.float32) for rows in factors], np.minimum(data, 1) if loss.binary else data


@pytest.fixture(autouse=True)
def small_samples(monkeypatch):
    monkeypatch.setattr(zeros, "EXACT_TENSOR_CELLS", 0)
    monkeypatch.setattr(zeros, "TENSOR_SAMPLE", 0)


@pytest.mark.parametrize(
    "name",
    ["bernoulli-odds", "negative-binomial", "huber", "beta", "beta:1.5", "poisson-log", "bernoulli-logit"],
)
def test_clustered_nonzeros_get_their_true_fit(name):
    factors, data = clusters(name)
    tensor, settings = partitioned(data, (2, 1, 2, 1)), Settings(rank=factors[0].shape[1], loss=name)
    loss, variance, null, saturated = by_workers(tensor, settings, factors)
    assert abs(loss - total_loss(name, data, factors)) < 4 * math.sqrt(variance) < 0.005 * (null - saturated)
    again = by_recomputation(tensor, settings, factors, data)[0]
    assert abs(again - loss) < 0.1 * math.sqrt(variance)


def test_a_tensor_with_few_absent_cells_is_summed_exactly():
    random = np.random.default_rng(0)
    factors = [random.uniform(2, 3, (size, 2)).astype(np.float32) for size in (60, 40, 30)]
    data = random.poisson(full(factors)) * (random.random((60, 40, 30)) < 0.99)
    loss, variance, _, _ = by_workers(partitioned(data, (1, 1, 1)), Settings(rank=2, loss="huber"), factors)
    assert (loss, variance) == (pytest.approx(total_loss("huber", data, factors)), 0)


def test_no_estimate_is_better_than_the_saturated_model():
    baseline = Baseline(null=100.0, saturated=10.0)
    assert baseline.fit(baseline.possible(Score(9.0, 4.0)).loss) == 1
    assert baseline.possible(Score(11.0, 4.0)) == Score(11.0, 4.0)


@pytest.mark.parametrize("count", [1e3, 1e11, 1e15, 1e20])
def test_the_negative_binomial_loss_of_a_large_count_does_not_cancel(count):
    value = loss_named("negative-binomial").value(np.array([count]), np.array([2 * count]))[0]
    assert value == pytest.approx(math.log(2 * count) + 0.5, rel=1e-4)
