import numpy as np
import pyarrow as pa
import pytest

from elastic_cp.tensor import lookup
from elastic_cp.tensor.labelling.labels import Labels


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
