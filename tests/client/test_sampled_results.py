"""`verify` on results whose absent cells were sampled."""

import json

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import elastic_cp
from elastic_cp import verify
from elastic_cp.client.verify.verification import judge
from elastic_cp.model.exchange import Baseline, Score
from tests.client.test_verification import case


@pytest.mark.parametrize("loss", ["poisson-log", "beta"])
def test_parts_find_the_same_sample(tmp_path, loss):
    random, sides = np.random.default_rng(0), np.array([20, 10, 10, 8])
    cells = np.unique(
        random.integers(sides, size=(6000, 4)) + sides * random.integers(6, size=(6000, 1)), axis=0
    )
    table = pa.table(dict(zip("abcd", cells.T, strict=True)))
    files = [tmp_path / f"{number}.parquet" for number in range(2)]
    for number, path in enumerate(files):
        pq.write_table(table.filter(np.arange(len(table)) % 2 == number), path)
    options = {"modes": list("abcd"), "grid": (2, 1, 1, 1), "nodes": 2, "time_limit": 2}
    result = elastic_cp.fit(files, 6, tmp_path / "out", loss=loss, **options)
    assert result.summary.standard_error and result.summary.sampling == "strata"
    assert verify(result, files).agrees

    path = tmp_path / "out/result.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"sampling": "margins"}))
    with pytest.raises(elastic_cp.InputError, match="no longer drawn"):
        verify(tmp_path / "out", files)


def test_a_fit_above_one_fails_whatever_its_standard_error(tmp_path):
    figures = {"loss": -5.0, "standard_error": 50.0, "null_loss": 100.0, "saturated_loss": 0.0, "fit": 1.05}
    summary = msgspec.structs.replace(case(tmp_path).summary, **figures)
    (complaint,) = judge(summary, Score(-5.0, 2500.0), Baseline(100.0, 0.0), summary.nnz).disagreements
    assert "no share of deviance" in complaint
