"""Adds on either side of the checks for repeats and for lost seconds."""

import gzip
from datetime import timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError, fit
from tests.cli.test_add_verdicts import FITTED, MINUTES, add, dataset, taps, timed  # noqa: F401

# ruff: noqa: F811


def compressed(path):
    (packed := path.with_name(f"{path.name}.gz")).write_bytes(gzip.compress(path.read_bytes()))
    return packed


def test_a_file_beside_its_compressed_self_never_counts_twice(add, dataset, tmp_path):
    add("a.csv", taps(0))
    compressed(tmp_path / "a.csv")
    assert dataset.add(tmp_path).files_passed_over == 2
    with pytest.raises(InputError, match=r"a\.csv\.gz looks like .*a\.csv in another form"):
        dataset.add(tmp_path, allow_overlap=True)
    (tmp_path / "a.csv.gz").rename(tmp_path / "b.csv.gz")
    assert dataset.add(tmp_path, allow_overlap=True).rows == 400


@pytest.mark.parametrize("key", [None, ["card", "time"]])
def test_a_file_is_known_after_it_is_compressed_and_unpacked_again(add, dataset, tmp_path, key):
    add("a.csv", taps(0), key=key)
    text = (path := tmp_path / "a.csv").read_bytes()
    for _ in range(2):
        packed = compressed(path)
        path.unlink()
        assert dataset.add(tmp_path).files_passed_over == 1
        path.write_bytes(text)
        packed.unlink()
        assert (dataset.add(tmp_path).files_passed_over, dataset.show().rows) == (1, 200)


def test_close_taps_with_seconds_are_distinct_though_another_file_had_none(add):
    add("a.csv", timed(taps(1), MINUTES))
    gates = [
        row | {"card": f"{row['card']}-{copy}", "time": row["time"] + timedelta(seconds=copy)}
        for copy in range(20)
        for row in taps(0)
    ]
    gates = [{name: row[name] for name in ("card", "station", "time", "fare")} for row in gates]
    add("gates.csv", gates)
    later = [row | {"time": row["time"] + timedelta(seconds=20)} for row in gates]
    assert add("platform.csv", later).rows == 8200


@pytest.mark.parametrize("is_typed", [False, True])
def test_a_tap_on_the_minute_is_corrected_by_itself(add, dataset, cluster, tmp_path, is_typed):
    first, *others = taps(0)
    tap, close = (first | {"time": first["time"].replace(second=second)} for second in (0, 20))
    add("a.csv", [tap, close, *others], key=["card", "time"])
    correction = [tap | {"fare": "refunded"}]
    if is_typed:
        pq.write_table(pa.Table.from_pylist(correction), tmp_path / "b.parquet")
    else:
        add("b.csv", correction)
    assert dataset.add(tmp_path).rows == 201
    summary = fit(tmp_path, 1, cluster=cluster, modes=FITTED, key=["card", "time"]).summary
    assert (summary.total, summary.superseded_rows) == (201, 1)


def test_regular_riders_without_dates_are_no_copy_of_a_file_that_is_gone(add, tmp_path):
    add("a.csv", taps(0)[:60], modes=["card", "station"])
    (tmp_path / "a.csv").unlink()
    pairs = zip(taps(0)[:55], taps(1), strict=False)
    rows = [new | {"card": old["card"], "station": old["station"]} for old, new in pairs]
    assert add("b.csv", rows, modes=["card", "station"], equal_rows_are_usual=True).rows == 115


def exported(rows, stamp):
    return [row | {"line": number, "export": stamp} for number, row in enumerate(rows)]


@pytest.mark.parametrize("count", [60, 5000])
def test_a_copy_of_a_file_that_is_gone_is_refused_in_any_order_and_format(add, tmp_path, count):
    rows = [row | {"card": f"C{number}"} for number, row in enumerate(taps(0, count))]
    add("a.csv", exported(rows, "first"), modes=["card", "station"])
    (tmp_path / "a.csv").unlink()
    narrower = [{name: row[name] for name in ("card", "station", "time")} for row in rows]
    for name, copy in [("b.parquet", rows[::-1]), ("c.csv", rows[: count // 2]), ("d.csv", narrower)]:
        with pytest.raises(InputError, match="count twice"):
            add(name, exported(copy, "second"), modes=["card", "station"])
    next_day = [row | {"time": row["time"] + timedelta(1)} for row in rows]
    words = {"modes": ["card", "station"], "allow_overlap": True}
    assert add("e.csv", exported(next_day, "second"), **words).rows == 2 * count
