"""A sample's weights do not depend on the samples that it comes with."""

import pickle

import numpy as np
import pytest

from elastic_cp import ElasticCP

IS_OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a job takes the batch's own prior")


@pytest.mark.parametrize(
    ("loss", "is_large"),
    [("poisson-log", False), ("bernoulli-logit", False), pytest.param("poisson-log", True, marks=IS_OPEN)],
)
def test_under_a_log_link(cluster, monkeypatch, loss, is_large):
    if is_large:
        monkeypatch.setattr("elastic_cp.client.api.estimator.MOST_NUMBERS", 0)
    random, kinds = np.random.default_rng(0), np.arange(120) % 3
    stations = np.where(np.arange(12) // 4 == np.arange(3)[:, None], 1.0, 0.1)
    trips = random.poisson(0.25 * stations[kinds, :, None] * random.uniform(0.2, 2, (3, 8))[kinds, None])
    trips = np.minimum(trips, 1) if loss == "bernoulli-logit" else trips
    model = pickle.loads(pickle.dumps(ElasticCP(3, loss=loss, cluster=cluster.config.path).fit(trips)))
    together = model.transform(trips)
    np.testing.assert_allclose(model.transform(trips[:1]), together[:1], rtol=1e-4)
    fitted = model.result_.matrix("mode1") * model.result_.weights
    assert np.linalg.norm(together - fitted) < 0.02 * np.linalg.norm(fitted)
    assert np.exp(model.inverse_transform(model.transform(0 * trips[:1]))).sum() < 1
