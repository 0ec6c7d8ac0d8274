"""The scikit-learn estimator. ELASTIC_CP_ALL_CHECKS=1 runs all its checks, at rank 2, in three minutes."""

import os

import numpy as np
import pytest
import scipy.sparse
from sklearn.utils.estimator_checks import estimator_checks_generator

from elastic_cp.client.api.estimator import ElasticCP

ALL = os.environ.get("ELASTIC_CP_ALL_CHECKS")
SLOW = (
    "dtype",
    "sparse_array",
    "sparse_matrix",
    "pipeline",
    "transformer_general",
    "not_an_array",
    "idempotent",
    "pickle",
    "nan_inf",
)
CHECKS = [
    pytest.param(check, id=check.func.__name__)
    for _, check in estimator_checks_generator(ElasticCP())
    if ALL or not (check.keywords or any(word in check.func.__name__ for word in SLOW))
]


@pytest.mark.parametrize("check", CHECKS)
def test_scikit_learns_own_check(cluster, check):
    check(ElasticCP(2 if ALL else 1, cluster=str(cluster.config.path)))


def exact_tensor():
    patterns = np.array([np.outer([9, 1, 0], [1, 0]), np.outer([0, 1, 9], [0, 1])])
    return np.tensordot(np.random.default_rng(0).integers(9, size=(50, 2)), patterns, 1)


@pytest.mark.parametrize("seed", [1, 5, 7])
def test_least_squares_rebuilds_an_exact_tensor_whatever_its_search_found(cluster, seed):
    tensor = exact_tensor()
    model = ElasticCP(loss="gaussian", random_state=seed, cluster=cluster.config.path).fit(tensor[:40])
    np.testing.assert_allclose(model.inverse_transform(model.transform(tensor[40:])), tensor[40:], atol=0.05)


@pytest.mark.parametrize("loss", ["poisson", "gaussian"])
def test_new_samples_are_rebuilt_from_their_weights(cluster, loss):
    tensor = exact_tensor()
    tensor[45] = 0
    model = ElasticCP(loss=loss, cluster=cluster.config.path).fit(tensor[:40])
    weights = model.transform(scipy.sparse.coo_array(tensor[40:]))
    np.testing.assert_allclose(model.inverse_transform(weights), tensor[40:], atol=0.05)
    assert model.score(tensor[40:]) > 0.999 > 0.5 > model.score(tensor[40:, ::-1])
    assert not model.transform(tensor[45:46]).any() and cluster.jobs() == []
    with pytest.raises(ValueError, match=r"shape \(3, 1\)"):
        model.transform(tensor[..., :1])
