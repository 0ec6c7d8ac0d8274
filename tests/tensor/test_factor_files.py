import io

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.tensor import factor_files
from elastic_cp.tensor.labelling.labels import Labels


def sparse_rows(random, count, rank):
    return (random.random((count, rank)) * (random.random((count, rank)) < 2 / rank)).astype(np.float32)


@pytest.mark.parametrize("label_type", ["int64", "int32", "string"])
@pytest.mark.parametrize("seed", range(4))
def test_regrouping_keeps_every_bit_of_every_row(label_type, seed, monkeypatch, tmp_path):
    monkeypatch.setattr(factor_files, "GROUP_ROWS", 700)
    random = np.random.default_rng(seed)
    count, rank, most = (
        random.integers(1, 3000),
        random.integers(1, 70),
        2**31 if label_type == "int32" else 2**63,
    )
    numbers = np.unique(np.r_[-most, most - 1, random.integers(-most, most - 1, count)])
    numbers = random.permutation(numbers)
    labels = Labels.from_strings(list(map(str, numbers))) if label_type == "string" else Labels(numbers)
    arguments = sparse_rows(random, len(numbers), rank), random.random(rank), tuple(random.permutation(rank))
    plain, regrouped = (factor_files.render(labels, label_type, *arguments, each) for each in (False, True))
    wanted = pq.read_table(pa.BufferReader(plain))
    assert wanted["label"].to_pylist() == labels.to_list()
    assert pq.read_table(pa.BufferReader(regrouped)).sort_by("label").equals(wanted.sort_by("label"))
    assert pl.read_parquet(io.BytesIO(regrouped)).sort("label").equals(pl.from_arrow(wanted).sort("label"))
    (path := tmp_path / "part.parquet").write_bytes(regrouped)
    assert (
        duckdb.read_parquet(str(path)).order("label").fetchall() == pl.read_parquet(path).sort("label").rows()
    )


def test_regrouping_makes_a_sparse_factor_smaller():
    random = np.random.default_rng(0)
    labels, rows = Labels(random.choice(10**7, 50_000, replace=False)), sparse_rows(random, 50_000, 32)
    plain, regrouped = (
        len(factor_files.render(labels, "int64", rows, np.ones(32), tuple(range(32)), each))
        for each in (False, True)
    )
    assert regrouped < 0.8 * plain


def test_text_labels_have_the_encoding_that_every_reader_knows():
    labels = Labels.from_arrow(pa.array(["north", "south"]))
    data = factor_files.render(labels, "string", np.ones((2, 1), np.float32), np.ones(1), (0,), regroup=True)
    assert {*pq.read_metadata(pa.BufferReader(data)).row_group(0).column(0).encodings} <= {"PLAIN", "RLE"}
