"""Each form of input, from its bytes to a verified result or an error, on one standing cluster."""

import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import Coordinates, InputError, fit, verify
from tests.cli.running import run, run_json
from tests.tensor.reading_support import write

CLEAN = "card,stop,count\n007,A,2\n7,A,1\n7,B,4\n007,A,3\n"
CLEAN_MARGINS = {"card": {"007": 5, "7": 5}, "stop": {"A": 6, "B": 4}}
INDEX_MARGINS = {"mode1": {1: 3, 4: 1}, "mode2": {2: 4}}
TIMES = ["card", "at:hour-of-week"]


def margins(result):
    """A rank-one Poisson model has the data's margins, so these show what was loaded under each label."""
    found = {}
    for mode in result.modes:
        totals = np.round(result.weights[0] * result.matrix(mode)[:, 0], 1)
        pairs = zip(result.labels(mode).to_pylist(), totals.tolist(), strict=True)
        found[mode] = {label: total for label, total in pairs if total}
    return found


def fitted(cluster, data, rank=1, **options):
    result = fit(data, rank, cluster=cluster, **options)
    assert result.converged
    assert verify(result, data).disagreements == []
    return result


GOOD = {
    "plain.csv": (CLEAN, {}, CLEAN_MARGINS),
    "tabs.tsv.gz": (CLEAN.replace(",", "\t"), {}, CLEAN_MARGINS),
    "sheet.csv": ("\ufeffWeekly taps;;\n;;\n" + CLEAN.replace(",", ";") + ";;\n", {}, CLEAN_MARGINS),
    "gaps.csv": (CLEAN + ",B,9\n", {"drop_incomplete": True}, CLEAN_MARGINS),
    "frostt.tns.gz": ("# a comment\r\n1 2\t3.0e+00\r\n4  2 1", {}, INDEX_MARGINS),
    "pyttb.tns": ("sptensor\n2\n5 3\n2\n1 2 3\n4 2 1\n", {}, INDEX_MARGINS),
    "genten.tns": (
        "sptensor indices-start-at-zero\n2\n5 3\n2\n// a comment\n1 2 3\n4 2 1\n",
        {},
        INDEX_MARGINS,
    ),
    "large.csv": (
        "a,b,count\n1,1,70000\n9000000000,1,1\n",
        {},
        {"a": {1: 70000, 9 * 10**9: 1}, "b": {1: 70001}},
    ),
    "summer-time.csv": (
        "card,at\nx,2025-03-29T07:30:00Z\nx,2025-03-31T06:30:00Z\n",
        {"modes": TIMES, "timezone": "Europe/Paris"},
        {"card": {"x": 2}, "hour-of-week": {5 * 24 + 8: 1, 8: 1}},
    ),
}


@pytest.mark.parametrize("name", GOOD)
def test_input_is_loaded_under_its_labels(cluster, tmp_path, name):
    text, options, expected = GOOD[name]
    assert margins(fitted(cluster, write(tmp_path / name, text), **options)) == expected


BAD = {
    "empty-label.csv": ("card,stop\na,b\n,c\n", {}, "3.*'card'.*--drop-incomplete"),
    "nan.csv": ("card,stop,count\na,b,nan\n", {}, "2.*missing"),
    "infinite.csv": ("card,stop,count\na,b,inf\n", {}, "2.*not a finite"),
    "negative.csv": ("card,stop,count\na,b,-1\n", {}, "2.*negative"),
    "not-binary.csv": (CLEAN, {"loss": "bernoulli-odds"}, "2.*neither 0 nor 1"),
    "outside.tns": ("1 1 1\n3 1 1\n", {"shape": [2, 2]}, "2.*outside the shape"),
    "ragged.csv": (CLEAN + "8,B\n", {}, "6"),
    "miscounted.tns": ("sptensor\n2\n5 3\n3\n1 2 3\n", {}, "3"),
    "header-only.csv": ("card,stop\n", {}, "no entries"),
    "raw-times.csv": ("card,at\nx,2025-03-29 07:30\n", {}, "at:hour-of-week"),
    "zoned.csv": ("card,at\nx,2025-03-29T07:30:00Z\n", {"modes": TIMES}, "--timezone"),
    "cut-off.parquet": ("PAR1 and no more", {}, "cut"),
}


@pytest.mark.parametrize("name", BAD)
def test_bad_input_is_named_and_leaves_no_result(cluster, tmp_path, name):
    text, options, cause = BAD[name]
    path = write(tmp_path / name, text)
    with pytest.raises(InputError, match=f"{name}.*{cause}"):
        fit(path, 1, tmp_path / "out", cluster=cluster, **options)
    assert list(tmp_path.iterdir()) == [path]


def test_the_same_file_twice_is_refused_and_the_cluster_keeps_serving(cluster, tmp_path):
    copy = shutil.copy(write(tmp_path / "monday.csv", CLEAN), tmp_path / "tuesday.csv")
    with pytest.raises(InputError, match=r"monday.csv and .*tuesday.csv"):
        fit(tmp_path, 1, cluster=cluster)
    copy.unlink()
    write(tmp_path / "_SUCCESS", "")
    write(tmp_path / "meta.json", "{}")
    result = fitted(cluster, tmp_path)
    assert (result.summary.nnz, result.summary.repeats) == (3, 1)


def test_unused_indices_and_dropped_rows_are_counted(cluster, tmp_path):
    path = write(tmp_path / "a.csv", "a,b\n0,1\n,1\n2,0\n")
    result = fitted(cluster, path, shape=[7, 3], drop_incomplete=True)
    assert (result.shape, result.summary.dropped_rows) == ((7, 3), 1)


def test_labels_keep_their_types(cluster, tmp_path):
    table = pa.table(
        {
            "small": pa.array([1, -2], pa.int8()),
            "huge": pa.array([2**64 - 1, 3], pa.uint64()),
            "day": pa.array([19_000, 19_001], pa.date32()),
            "flag": [True, False],
            "100% <odd>": ["=1+1", "é"],
        }
    )
    pq.write_table(table, tmp_path / "types.parquet")
    first = fitted(cluster, tmp_path / "types.parquet")
    result = fitted(cluster, tmp_path / "types.parquet", warm_start=first)
    for mode in result.modes:
        assert result.labels(mode).sort().equals(table[mode].combine_chunks().sort())
    np.testing.assert_allclose(result.predict(table), 2 / 32, rtol=1e-3)
    assert min(result.summary.similarities) >= 0.995


def test_a_repeated_one_is_one_for_a_binary_loss(cluster):
    result = fitted(cluster, {"a": [1, 1, 2, 3], "b": [1, 1, 2, 1]}, loss="bernoulli-odds")
    assert (result.summary.nnz, result.summary.repeats) == (3, 1)


@pytest.mark.parametrize(("order", "size", "rank"), [(2, 40, 256), (8, 300, 2)])
def test_the_extremes_of_order_rank_and_cell_count(cluster, order, size, rank):
    indices = np.random.default_rng(0).integers(size, size=(1500, order))
    indices[:200, 0] = 0
    result = fitted(cluster, Coordinates(indices, np.ones(1500), [size] * order), rank)
    assert result.weights.sum() == pytest.approx(1500, rel=1e-2)


def test_a_job_too_large_for_the_cluster_is_refused_with_the_estimate(cluster, tmp_path):
    with pytest.raises(InputError, match=r"[GT]i?B"):
        fit(write(tmp_path / "a.tns", "1 1 1\n"), 256, cluster=cluster, shape=[2 * 10**9, 2 * 10**9])


def test_labels_that_the_terminal_cannot_show_are_escaped(tmp_path, monkeypatch):
    (tmp_path / "in.csv").write_text("card,station\n1,Café\n2,Café\n", encoding="utf-8")
    monkeypatch.setenv("PYTHONIOENCODING", "ascii")
    assert r"Caf\xe9" in run("inspect", tmp_path / "in.csv", "--public", "station").stdout
    assert run_json("inspect", tmp_path / "in.csv", "--public", "station")["modes"][1]["busiest"] == ["Café"]


def test_the_null_loss_is_by_the_same_formula_as_the_loss(cluster):
    """With 1e24 cells the null model is far below 1e-10, so epsilon must be smaller still."""
    diagonal = np.tile(np.arange(1000)[:, None], 8)
    result = fit((diagonal, np.ones(1000)), 1, cluster=cluster)
    assert result.summary.null_loss == pytest.approx(1000 * (1 - np.log(1e-21)))
    assert result.summary.epsilon == 1e-29
    assert result.fit == pytest.approx(0, abs=1e-6) and verify(result, (diagonal, np.ones(1000))).agrees


def test_one_entry_has_no_deviance_to_explain(cluster):
    assert fit(([[0, 0, 0]], [1]), 3, cluster=cluster).fit == 0
