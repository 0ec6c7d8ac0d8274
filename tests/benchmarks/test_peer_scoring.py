import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from benchmarks import peer_scoring
from benchmarks.peer_scoring import LOSSES, Model, Problem


def random_model(shape, rng):
    model = Model(rng.random(3), [rng.random((size, 3)) for size in shape])
    return model, np.einsum("r,ir,jr,kr->ijk", model.weights, *model.factors)


@pytest.mark.parametrize("loss_name", LOSSES)
def test_the_score_is_the_sum_over_every_cell(tmp_path, loss_name):
    rng = np.random.default_rng(0)
    model, m = random_model((5, 9, 4), rng)
    x = rng.poisson(0.8, m.shape).clip(0, 1 if loss_name == "bernoulli-odds" else None)
    a, b, c = np.nonzero(x)
    pq.write_table(pa.table({"a": a * 7, "b": b, "c": c, "count": x[a, b, c]}), tmp_path / "x.parquet")

    def loss(m):
        if loss_name == "gaussian":
            return np.sum((x - m) ** 2)
        return np.sum((m if loss_name == "poisson" else np.log(1 + m)) - x * np.log(m + 1e-10))

    margins = np.einsum("iab,cjd,efk->ijk", x, x, x) / x.sum() ** 2
    null = loss(0 * m if loss_name == "gaussian" else margins)
    saturated = loss(x * 1e12 if loss_name == "bernoulli-odds" else x)
    expected = {"loss": loss(m), "fit": (null - loss(m)) / (null - saturated)}
    assert Problem(tmp_path, loss_name).score(model) == pytest.approx(expected)


def test_sampled_slices_estimate_the_zeros_term(monkeypatch):
    model, dense = random_model((6, 4000, 5), np.random.default_rng(1))
    monkeypatch.setattr(peer_scoring, "MAX_CELLS", dense.size // 4)
    assert model.total_of_log1p() == pytest.approx(np.log1p(dense).sum(), rel=0.01)
