"""A log link's fit is right, or its standard error says otherwise, however many peaks the model has."""

import numpy as np
import pytest

from elastic_cp.model.problem import Settings
from elastic_cp.model.scoring import anchors, guides, zeros
from elastic_cp.model.scoring.recompute import Recomputation
from tests.model.inprocess import Partitioned
from tests.model.test_scores import by_workers


@pytest.fixture(autouse=True)
def few_anchors(monkeypatch):
    monkeypatch.setattr(anchors, "ANCHORS", (32, 32))
    monkeypatch.setattr(zeros, "TENSOR_SAMPLE", 0)


@pytest.mark.parametrize(
    ("loss", "groups", "level", "is_full", "blocks", "allowed"),
    [
        ("poisson-log", 200, 0.0, True, 1, 0.01),
        ("poisson-log", 200, -1.5, False, 1, 0.01),
        ("poisson-log", 200, 0.0, False, 2, 0.01),
        ("bernoulli-logit", 200, 1.0, False, 2, 0.01),
        ("poisson-log", 1000, -1.5, False, 1, None),
    ],
)
def test_more_clusters_than_anchors_get_their_true_fit(loss, groups, level, is_full, blocks, allowed):
    """Each group has 16 cells of its own, and the model is all but zero elsewhere."""
    cells = (2 * np.arange(groups)[:, None, None] + np.indices((2,) * 4).reshape(4, -1).T).reshape(-1, 4)
    rows = np.column_stack([np.eye(groups).repeat(2, axis=0), np.ones(2 * groups)]).astype(np.float32)
    factors = [rows * np.float32([*[40] * groups, level - 40]), rows, rows, rows]
    cost = np.exp(level) if loss == "poisson-log" else np.log1p(np.exp(level))
    x = np.ones(len(cells)) if is_full else np.random.default_rng(0).poisson(cost, len(cells)).astype(float)
    x = x if loss == "poisson-log" else np.minimum(x, 1)
    true, cells, x = cost * len(cells) - level * x.sum(), cells[x > 0], x[x > 0]
    tensor = Partitioned(cells, x, (2 * groups,) * 4, (blocks, 1, 1, 1))
    settings = Settings(rank=groups + 1, loss=loss)
    deviance = np.subtract(*by_workers(tensor, settings, factors)[2:])
    found, variance, _, saturated = by_workers(tensor, settings, factors, deviance)
    assert abs(found - true) < (allowed * deviance if allowed else min(3 * variance**0.5, 0.025 * deviance))

    orders = [np.concatenate(layers) for layers in tensor.rows]
    exported = [each[order] for each, order in zip(factors, orders, strict=True)]
    sizes = [list(map(len, layers)) for layers in tensor.rows]
    check = Recomputation(
        settings, exported, np.ones(groups + 1), tensor.grid, 0, sizes, len(x), deviance=deviance
    )
    check.add([np.argsort(order)[at] for order, at in zip(orders, cells.T, strict=True)], x)
    assert check.result()[0].loss == pytest.approx(max(found, saturated), rel=1e-6)


def test_a_wild_model_is_not_sampled_again_and_again(monkeypatch):
    def counted(*arguments, sample=guides.sample):
        taken.append(1)
        return sample(*arguments)

    random, taken = np.random.default_rng(0), []
    cells = np.unique(random.integers(400, size=(2000, 4)), axis=0)
    tensor = Partitioned(cells, np.ones(len(cells)), (400,) * 4, (1,) * 4)
    factors = list(random.normal(size=(4, 400, 6)).astype(np.float32))
    monkeypatch.setattr("elastic_cp.model.scoring.coverage.MULTIPLES", (1,))
    monkeypatch.setattr(guides, "sample", counted)
    loss, _, null, _ = by_workers(tensor, Settings(rank=6, loss="poisson-log"), factors, 16.0 * len(cells))
    assert loss > 1e6 * null and len(taken) <= 2
