import json

import numpy as np
import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from elastic_cp import ElasticError, InputError, verify
from elastic_cp.client.verify.verification import judge
from elastic_cp.model.exchange import Baseline, Score
from elastic_cp.tensor.input.formats import parquet_pages, unquoted
from elastic_cp.tensor.verify import buckets, entries
from tests.client.handmade import random_matrices, write_result
from tests.tensor.reading_support import read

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


def test_a_giant_cards_rows_stay_within_the_memory(tmp_path, monkeypatch):
    def measured(gathered, packed):
        add(gathered, packed)
        held.append(8 * gathered.rows)

    random, labels = np.random.default_rng(0), LABELS | {"card": list(range(500))}
    indices = [random.integers(len(own), size=40_000) for own in labels.values()]
    indices[0] *= random.random(40_000) < 0.2
    np.add.at(dense := np.zeros((500, 6, 5)), tuple(indices), 1)
    columns = {mode: pa.array(labels[mode]).take(rows) for mode, rows in zip(labels, indices, strict=True)}
    pq.write_table(pa.table(columns | {"count": np.ones(40_000, int)}), tmp_path / "taps.parquet")
    result = write_result(tmp_path / "out", labels, random_matrices(labels, 3), [9, 5, 1], dense, "poisson")
    add, held = entries.Gathered.add, []
    monkeypatch.setattr(entries.Gathered, "add", measured)
    monkeypatch.setattr(buckets, "_ROWS_A_BUCKET", 100)
    assert verify(result, tmp_path / "taps.parquet", memory_bytes=40_000).disagreements == []
    assert max(held) <= 2 * 40_000


def test_refunds_that_come_after_rows_were_summed_cancel_as_in_the_fit(tmp_path, monkeypatch):
    """In the order of their bits these add up to 0, and in the order of the rows they do not."""
    values, dense = [0.3, 0.2, 0.1, 1.0, -(0.1 + 0.2 + 0.3)], np.zeros((2, 1, 1))
    dense[1] = 1
    labels = {"card": [0, 1], "stop": [0], "hour": [0]}
    (tmp_path / "in").mkdir()
    for name, cards, own in (("a", [0, 0, 0, 1], values[:4]), ("b", [0], values[4:])):
        zeros = [0] * len(own)
        table = pa.table({"card": cards, "stop": zeros, "hour": zeros, "count": own})
        pq.write_table(table, tmp_path / f"in/{name}.parquet")
    result = write_result(tmp_path / "out", labels, random_matrices(labels, 1), [1], dense, "gaussian")
    begin = entries.Gathered.__init__
    monkeypatch.setattr(entries.Gathered, "__init__", lambda *own: begin(*own[:3], own[3] / 100))
    monkeypatch.setattr("elastic_cp.resources.cores", lambda: 1)
    assert verify(result, tmp_path / "in").disagreements == []


@pytest.mark.parametrize("field", ["loss", "null_loss", "fit", "nnz"])
def test_a_wrong_figure_is_caught(tmp_path, field):
    path = case(tmp_path).path / "result.json"
    summary = json.loads(path.read_text())
    summary[field] += {"nnz": 1, "fit": 1e-4}.get(field, 3e-6 * summary[field])
    path.write_text(json.dumps(summary))
    assert len(verify(path.parent, tmp_path / "in").disagreements) == 1


@pytest.mark.parametrize("names", [["a.parquet"], ["a.csv"], [f"{number}.csv" for number in range(20)]])
def test_the_loaders_decoders_are_not_used(tmp_path, monkeypatch, names):
    result, folder = case(tmp_path, "gaussian"), tmp_path / "again"
    table, rows = pq.read_table(tmp_path / "in"), 2000 // len(names)
    folder.mkdir()
    for number, name in enumerate(names):
        if name.endswith(".csv"):
            style = arrow_csv.WriteOptions(quoting_style="none")
            arrow_csv.write_csv(table.slice(number * rows, rows), folder / name, style)
        else:
            pq.write_table(table, folder / name)

    def fail(name, *_):
        raise NotImplementedError(name)

    for decoder in (parquet_pages, unquoted):
        monkeypatch.setattr(decoder, "call", fail)
    with pytest.raises(NotImplementedError):
        read(folder, "gaussian", exact_labels=True)
    assert verify(result, folder).disagreements == []


def test_other_input_is_caught(tmp_path):
    result = case(tmp_path)
    assert not verify(result, tmp_path / "in/a.parquet").agrees
    with pytest.raises(ElasticError, match="'0007', and the result has no row"):
        verify(result, {"card": ["0007"], "stop": [5], "hour": [1]})
    with pytest.raises(InputError, match="no such file"):
        verify(result, [tmp_path / "in", tmp_path / "absent"])


def test_a_wrong_fit_is_caught_however_large_the_losses_are(tmp_path):
    reported = Baseline(-3e16, -3e16 - 1e7)
    loss, wrong = reported.null - 5e6, reported.null + 6e7
    summary = replace(case(tmp_path).summary, null_loss=reported.null, saturated_loss=reported.saturated)
    assert judge(replace(summary, loss=loss, fit=0.5), Score(loss), reported, summary.nnz).agrees
    assert not judge(replace(summary, loss=wrong, fit=-6.0), Score(loss), reported, summary.nnz).agrees


def test_an_earlier_result_whose_epsilon_made_its_fit_impossible_is_caught(tmp_path):
    labels, dense = {"card": [0, 1], "stop": [0, 1]}, np.array([[2e-13, 1e-13], [1e-13, 2e-13]])
    result = write_result(tmp_path, labels, [np.full((2, 1), 0.5, np.float32)] * 2, [1e-15], dense)
    found = verify(result, {"card": [0, 0, 1, 1], "stop": [0, 1, 0, 1], "count": dense.ravel()})
    assert result.summary.epsilon == 1e-10 and result.fit > 1
    assert ["no share of deviance" in text for text in found.disagreements] == [True]
