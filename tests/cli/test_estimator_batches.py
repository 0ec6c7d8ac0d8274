"""A sample's weights do not depend on the samples that it comes with."""

import pickle

import numpy as np
import pytest

from elastic_cp import ElasticCP
from elastic_cp.model.problem import Settings
from elastic_cp.model.training.lone_slices import LoneSlices
from tests.model.planted import full

LARGE = {"large": ((24, 210, 120), 24_000), "large and sparse": ((120, 120, 80, 0.0025), 4000)}
"""The trips, and how many cells may stand for all of a sample's."""


def trips_of(loss, riders=120, stations=12, hours=8, rate=0.25):
    random, kinds = np.random.default_rng(0), np.arange(riders) % 3
    homes = np.where(3 * np.arange(stations) // stations == np.arange(3)[:, None], 1.0, 0.1)
    trips = random.poisson(rate * homes[kinds, :, None] * random.uniform(0.2, 2, (3, hours))[kinds, None])
    return np.minimum(trips, 1) if loss == "bernoulli-logit" else trips


@pytest.mark.parametrize(
    ("loss", "kind"),
    [
        ("poisson-log", "small"),
        ("bernoulli-logit", "small"),
        ("poisson-log", "large"),
        ("poisson-log", "large and sparse"),
        ("poisson-log", "of an earlier release"),
    ],
)
def test_under_a_log_link(cluster, monkeypatch, loss, kind):
    trips = trips_of(loss)
    if kind in LARGE:
        sizes, cells = LARGE[kind]
        trips = trips_of(loss, *sizes)
        monkeypatch.setattr("elastic_cp.model.training.lone_slices.MOST_NUMBERS", 3 * cells)
    model = pickle.loads(pickle.dumps(ElasticCP(3, loss=loss, cluster=cluster.config.path).fit(trips)))
    if kind == "of an earlier release":
        del model._alone
    together = model.transform(trips)
    np.testing.assert_allclose(model.transform(trips[:1]), together[:1], rtol=1e-4)
    fitted = model.result_.matrix("mode1") * model.result_.weights
    assert np.linalg.norm(together - fitted) < 0.02 * np.linalg.norm(fitted)
    assert np.exp(model.inverse_transform(model.transform(0 * trips[:1]))).sum() < 1


def test_an_empty_sample_beside_large_counts_is_not_taken_to_extremes():
    random = np.random.default_rng(0)
    factors = [np.c_[random.normal(0, 0.7, (size, 2)), np.ones(size)] for size in (120, 12, 8)]
    counts = random.poisson(1e6 * np.exp(full(factors))).astype(float)
    settings = Settings(rank=3, loss="poisson-log")
    alone = LoneSlices(settings, np.argwhere(counts), counts[counts > 0], factors, 0)
    weights = alone.rows(1, np.zeros((0, 3), int), np.zeros(0))
    assert 0.1 < np.exp(full([weights, *factors[1:]])).sum() < 1
