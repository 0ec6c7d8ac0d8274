import json
from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import ElasticError, InputError, verify
from elastic_cp.client import buckets, lookup
from elastic_cp.tensor.labels import Labels
from tests.client.handmade import random_matrices, write_result

LABELS = {
    "card": ["007", "7", "<b>", "é", *(f"card {number}" for number in range(40))],
    "stop": [-(2**63), 5, 2**63 - 1, 0, 77, 12],
    "hour": [3, 1, 2, 0, 5],
}


def case(folder, loss="poisson"):
    """Two files in which most cells are repeated, also across the files, and a result for them."""
    random = np.random.default_rng(1)
    shape = [len(labels) for labels in LABELS.values()]
    indices = [random.integers(size, size=2000) for size in shape]
    values = random.integers(-2, 300, 2000) if loss == "gaussian" else np.ones(2000, int)
    values[:2] = 1
    dense = np.zeros(shape)
    np.add.at(dense, tuple(indices), values)
    if loss == "bernoulli-odds":
        dense = np.minimum(dense, 1)
    columns = {mode: pa.array(LABELS[mode]).take(rows) for mode, rows in zip(LABELS, indices, strict=True)}
    table = pa.table({**columns, "count": values})
    (folder / "in").mkdir()
    pq.write_table(table[:900], folder / "in/a.parquet")
    pq.write_table(table[900:], folder / "in/b.parquet")
    return write_result(folder / "out", LABELS, random_matrices(LABELS, 3), [900, 500, 80], dense, loss)


@pytest.mark.parametrize("loss", ["poisson", "gaussian", "bernoulli-odds"])
@pytest.mark.parametrize("memory_bytes", [None, 5000])
def test_agrees_with_a_dense_sum(tmp_path, loss, memory_bytes):
    result = case(tmp_path, loss)
    found = verify(result, tmp_path / "in", memory_bytes=memory_bytes)
    assert found.disagreements == []
    assert found.relative_error < 1e-9


@pytest.mark.parametrize("field", ["loss", "null_loss", "fit", "nnz"])
def test_a_wrong_figure_is_caught(tmp_path, field):
    path = case(tmp_path).path / "result.json"
    summary = json.loads(path.read_text())
    summary[field] += {"nnz": 1, "fit": 1e-4}.get(field, 3e-6 * summary[field])
    path.write_text(json.dumps(summary))
    assert len(verify(path.parent, tmp_path / "in").disagreements) == 1


def test_other_input_is_caught(tmp_path):
    result = case(tmp_path)
    assert not verify(result, tmp_path / "in/a.parquet").agrees
    with pytest.raises(ElasticError, match="'0007', and the result has no row"):
        verify(result, {"card": ["0007"], "stop": [5], "hour": [1]})
    with pytest.raises(InputError, match="no such file"):
        verify(result, [tmp_path / "in", tmp_path / "absent"])


@pytest.mark.parametrize("seed", range(40))
def test_buckets_give_each_nonzero_cell_once_with_its_sum(seed, monkeypatch):
    monkeypatch.setattr(buckets, "CELLS_AT_ONCE", 3)
    random = np.random.default_rng(seed)
    shape = [int(size) for size in random.choice([1, 2, 9, 1000, 2**31, 2**32], random.integers(2, 9))]
    known = np.stack([np.append(random.integers(size, size=199), size - 1) for size in shape])
    kinds = [
        random.integers(0, 3, 300).astype(np.uint8),
        random.integers(0, 10**6, 300),
        random.integers(-2, 3, 300),
        random.integers(0, 9, 300).astype(np.float32) / 4,
        random.integers(0, 9, 300) * (2.0**30 + 1),
    ]
    rows = [(known[:, random.integers(200, size=300)], kinds[i]) for i in random.choice(5, seed % 3 + 1)]
    expected = Counter()
    for cells, values in rows:
        for cell, value in zip(cells.T.tolist(), values.tolist(), strict=True):
            expected[tuple(cell)] += value

    layout = buckets.CellBuckets(shape, 900, least_buckets=7)
    found = []
    for wanted in (range(9), range(9, layout.count)):
        batches = buckets.Batches([layout.pack(cells, values, wanted) for cells, values in rows])
        for bucket in wanted:
            for indices, sums in layout.cells(batches, bucket):
                found += zip(map(tuple, np.stack(indices).T.tolist()), sums.tolist(), strict=True)
    assert sorted(found) == sorted(item for item in expected.items() if item[1])


@pytest.mark.parametrize("as_text", [False, True])
def test_lookup_agrees_with_a_dict(as_text):
    random = np.random.default_rng(0)
    numbers = np.unique(np.append(random.integers(-(2**63), 2**63, 300_000), np.arange(300_000)))
    labels = pa.array(random.permutation(numbers)).cast(pa.string() if as_text else pa.int64())
    known, asked = labels[5:400_000], labels[350_000:450_000]
    rows = {label: row for row, label in enumerate(known.to_pylist())}
    expected = [rows.get(label, lookup.ABSENT) for label in asked.to_pylist()]
    table = lookup.RowLookup(known)
    assert table.rows(asked).tolist() == expected
    assert table.rows(asked.dictionary_encode()).tolist() == expected


def test_texts_that_share_a_hash_are_told_apart(monkeypatch):
    monkeypatch.setattr(Labels, "hashes", lambda labels: np.diff(labels.values))
    rows = lookup.RowLookup(pa.array(["ab", "cd", "e", "fg"])).rows(pa.array(["fg", "zz", "e", "cd", "abc"]))
    assert rows.tolist() == [3, lookup.ABSENT, 2, 1, lookup.ABSENT]
