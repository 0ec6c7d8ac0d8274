"""`huber` comes to rest where cells are unknown."""

import numpy as np
import pytest

from elastic_cp.model.exchange import Proposal, Verdict
from elastic_cp.model.problem import Settings
from elastic_cp.model.solvers.robust import MaskedHuberSteps
from elastic_cp.model.training.merge_rule import merge_by_curvature, pack_share
from tests.model.inprocess import Job
from tests.model.masked import with_mask
from tests.model.planted import full


@pytest.mark.parametrize("weight", [1, 1e-7, 1e-20, 0])
def test_a_label_that_was_never_observed_is_merged(weight):
    rows = (np.array([[value, value, weight]], np.float32) for value in (2, 4))
    proposals = [Proposal(each, pack_share(1 / 2, np.eye(2))) for each in rows]
    assert np.allclose(merge_by_curvature(np.ones((1, 2), np.float32), proposals, 1), 3 if weight else 1)


def districts(most_exchanges):
    """Their rates differ up to 243 times, and most counts are far above the threshold."""
    random, shape = np.random.default_rng(1), (300, 48, 20)
    truth = [np.eye(6)[np.arange(size) % 6] * random.gamma(2, 0.5, (size, 6)) for size in shape[:2]]
    truth.append(random.gamma(1, 1, (shape[2], 6)) * 0.05 * 3.0 ** np.arange(6))
    weights = np.where(random.random(shape[1:]) < 0.15, random.choice([0, 1 / 8, 0.6], shape[1:]), 1)
    data = random.poisson(full(truth) * weights).astype(float)
    tensor = with_mask(data, np.broadcast_to(weights, shape), (1, 2), (2, 1, 1))
    return Job(tensor, Settings(rank=8, loss="huber:0.1"), entry_s=1e-5, searchers=1).run(most_exchanges)


def test_a_small_threshold_converges():
    job = districts(600)
    assert job.verdict is Verdict.CONVERGED and job.fit() > 0.68


def test_a_tensor_too_sparse_to_visit_every_cell_gets_as_far(monkeypatch):
    monkeypatch.setattr(MaskedHuberSteps, "listing", 1)
    assert districts(200).fit() > 0.68
