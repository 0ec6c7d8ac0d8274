"""A fit on one block measures its mini-batches' noise, and so ends as high as whole passes of EM do."""

import numpy as np
import pytest

from elastic_cp.model.exchange import Verdict
from elastic_cp.model.training import poisson
from tests.model.planted import fitted, full


@pytest.mark.parametrize(
    ("shape", "rank", "mean"),
    [((200, 14, 3), 3, 1000), ((200, 14, 3), 4, 20), ((200, 42), 2, 250), ((120, 6, 4, 3), 2, 100)],
)
def test_a_dense_table_of_faint_patterns_loses_nothing_to_mini_batches(shape, rank, mean, monkeypatch):
    random = np.random.default_rng(0)
    margins = full([random.gamma(3, 1 / 3, (size, 1)) for size in shape])
    data, grid = random.poisson(mean * margins).astype(float), (1,) * len(shape)
    job = fitted(data, grid, rank=rank)
    monkeypatch.setattr(poisson, "MOST_BATCHES", 1)
    plain = fitted(data, grid, rank=rank)
    assert job.verdict is Verdict.CONVERGED
    assert job.fit() > 0.9995 * plain.fit()
