"""One id is one label across files, types and spellings, and ids that lost digits are refused."""

import hashlib
import uuid
from datetime import date, datetime
from decimal import Decimal

import pyarrow as pa
import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.inspection import inspect
from elastic_cp.tensor.source import InputOptions

from .reading_support import cut_finely, read, write

DAYS = [date(2025, 3, day) for day in range(13, 20)]
HASHES = [hashlib.md5(bytes([n])).digest() for n in range(7)]


def save(path, cells, kind=None):
    """The cells beside stops that are the file's own."""
    stops = [f"{path.stem}{n % 2}" for n in range(len(cells))]
    if path.suffix == ".parquet":
        return write(path, {"x": pa.array(cells, kind), "stop": stops})
    return write(path, "x;stop\n" + "".join(f"{x};{stop}\n" for x, stop in zip(cells, stops, strict=True)))


def labels(path, **options):
    return {row[0] for row in read(path, **{"modes": ["x", "stop"], **options}).rows}


def size(path, **options):
    return inspect([str(path)], InputOptions.for_new_job({"modes": ["x", "stop"], **options})).modes[0].size


@pytest.mark.parametrize(
    "cells",
    [
        ["1.23457e+07", "1.23458e+07"],
        ["1.23E+09", "1.24E+09"],
        ["1e+09", "1e+09"],
        ["1.23e+09", "1.24e+09"],
        ["1,23E+09", "1234567890"],
        ["12345678", "1.23457e+07"],
        ["6.0371200000000013E17"],
        ["6.037120000000001e17"],
        ["603712000000000128.0", "603712000000000256.0"],
    ],
)
def test_ids_that_lost_digits_are_refused(tmp_path, cells):
    with pytest.raises(InputError, match=r"a.csv, line \d, column 'x'.*rounded"):
        labels(save(tmp_path / "a.csv", cells))


@pytest.mark.parametrize(
    ("cells", "ids"),
    [
        (["1.2345001E7", "1.2345E7", "12345001"], [12345001, 12345000]),
        (["1e+05", "1.2e+07", "12000001"], [100000, 12000000, 12000001]),
        (["1.2345678e+07", "1.234567e+07"], [12345678, 12345670]),
        (["1.2E+3", "1200"], [1200]),
        (["603712000000000001.0", "603712000000000128.0"], [603712000000000001, 603712000000000128]),
        (["1,000", "1", "12E3", "1e5"], ["1,000", "1", "12E3", "1e5"]),
    ],
)
def test_ids_that_kept_their_digits_are_spelled_in_full(tmp_path, cells, ids):
    assert labels(save(tmp_path / "a.csv", cells)) == set(map(str, ids))


@pytest.mark.parametrize(("short", "number"), [("2e+06", 2_000_000), ("1.2e+07", 12_000_000)])
@pytest.mark.parametrize("step", [1, -1])
def test_a_round_id_may_fill_whole_batches_of_a_sorted_file(tmp_path, monkeypatch, short, number, step):
    cut_finely(monkeypatch)
    path = save(tmp_path / "a.csv", ([short] * 600 + [number + 1] * 5)[::step])
    assert labels(path) == {str(number), str(number + 1)}
    with pytest.raises(InputError, match="rounded"):
        labels(save(path, ([short] * 600 + [f"{number + 400:g}"] * 5)[::step]))


@pytest.mark.parametrize(
    ("typed", "texts", "options"),
    [
        ([True, False], ["True", "False"], {}),
        ([True, False], ["1", "0"], {}),
        ([True, False], ["t", "f"], {}),
        (DAYS, [f"3/{day.day}/25" for day in DAYS], {"date_order": "mdy"}),
        (DAYS, [f"{day:%Y%m%d}" for day in DAYS], {}),
        (DAYS, [(day - date(1899, 12, 30)).days for day in DAYS], {"time_format": "excel"}),
        (HASHES, [each.hex() for each in HASHES], {}),
        (HASHES, [str(uuid.UUID(bytes=each)).upper() for each in HASHES], {}),
    ],
)
@pytest.mark.parametrize("name", ["a.csv", "z.csv"])
def test_text_is_read_as_the_type_that_another_file_gives_it(tmp_path, typed, texts, options, name):
    alone = labels(save(tmp_path / "m.parquet", typed), **options)
    save(tmp_path / name, texts)
    assert labels(tmp_path, **options) == alone


@pytest.mark.parametrize(
    ("typed", "texts", "cause"),
    [
        ([True, False], ["maybe"], "true or false"),
        (DAYS, ["45729", "45730"], "--time-format"),
        (HASHES, ["Ann", "Bob"], "hexadecimal"),
    ],
)
def test_text_that_is_not_of_that_type_is_refused(tmp_path, typed, texts, cause):
    save(tmp_path / "a.parquet", typed)
    save(tmp_path / "b.csv", texts)
    with pytest.raises(InputError, match=f"b.csv, line 2, column 'x'.*{cause}"):
        labels(tmp_path)


MIDNIGHTS = [datetime(2025, 3, day) for day in (13, 14)]
UUIDS = [str(uuid.UUID(bytes=each)) for each in HASHES]


@pytest.mark.parametrize(
    ("one", "other"),
    [
        (("a.parquet", MIDNIGHTS, pa.timestamp("ns")), ("b.parquet", MIDNIGHTS, pa.timestamp("us"))),
        (("a.parquet", MIDNIGHTS), ("b.csv", [each.isoformat() for each in MIDNIGHTS])),
        (("a.parquet", list(map(str, DAYS))), ("b.csv", [f"3/{day.day}/25" for day in DAYS])),
        (("a.csv", ["08:00", "09:00"]), ("b.csv", ["8:00:00", "9:00:00"])),
        (("a.csv", ["True", "False"]), ("b.csv", ["TRUE", "FALSE"])),
        (("a.csv", UUIDS), ("b.csv", [each.upper() for each in UUIDS])),
        (("a.csv", UUIDS), ("b.csv", [each.hex() for each in HASHES])),
        (("a.csv", ["007", "008"]), ("b.csv", ["7.0", "8.0"])),
        (("a.csv", ["007", "008"]), ("b.parquet", [7.0, 8.0])),
        (("a.csv", ["007", "008"]), ("b.parquet", [Decimal(7), Decimal(8)])),
    ],
)
def test_two_spellings_in_two_files_are_refused_or_kept_apart_on_request(tmp_path, one, other):
    for name, *cells in (one, other):
        save(tmp_path / name, *cells)
    with pytest.raises(InputError, match="may be the same"):
        labels(tmp_path)
    assert len(labels(tmp_path, exact_labels=True)) == 2 * len(one[1])


def test_lost_zeros_are_noticed_late_in_a_run_of_small_files(tmp_path, monkeypatch):
    cut_finely(monkeypatch)
    for number in range(20):
        save(tmp_path / f"h{number:02}.csv", [f"{n:0{1 if number == 18 else 4}}" for n in range(1, 30)])
    with pytest.raises(InputError, match=r"h18.csv.*--strip-zeros"):
        size(tmp_path)


@pytest.mark.parametrize(
    ("one", "other"), [("4120.1", "4120.10"), ("7", "007"), ("007", "07"), ("1072,0", "1072"), ("7", "7,00")]
)
def test_two_spellings_that_first_meet_deep_in_the_input_are_refused(tmp_path, monkeypatch, one, other):
    cut_finely(monkeypatch)
    save(tmp_path / "a.csv", ["Elm"] * 300 + [one])
    save(tmp_path / "b.csv", ["Elm"] * 300 + [other])
    with pytest.raises(InputError, match=f"'{one}' and '{other}'|'{other}' and '{one}'"):
        size(tmp_path)
    assert size(tmp_path, exact_labels=True) == 3


def test_routes_that_one_writer_keeps_apart_stay_apart(tmp_path):
    assert size(save(tmp_path / "a.csv", ["7", "07", "12"])) == 3


@pytest.mark.parametrize(
    ("name", "cells", "marker"),
    [
        ("a.parquet", [-1, 4, 5], "-1"),
        ("a.parquet", pa.array([-1, 4, 5], pa.int8()).dictionary_encode(), "-1"),
        ("a.parquet", [-1.0, 4.0, 5.0], "-1"),
        ("a.parquet", [Decimal(-1), Decimal(4), Decimal(5)], "-1.0"),
        ("a.parquet", [date(1900, 1, 1), *DAYS[:2]], "1900-01-01"),
        ("a.csv", ["-1.0", "4.0", "5.0"], "-1"),
    ],
)
def test_a_marker_of_missing_cells_applies_to_every_type(tmp_path, name, cells, marker):
    path, options = save(tmp_path / name, cells), {"modes": ["x", "stop"], "missing": [marker, "none"]}
    assert read(path, drop_incomplete=True, **options).dropped == 1
    with pytest.raises(InputError, match="the label is missing"):
        read(path, **options)


def test_a_list_whose_ids_were_rounded_is_refused(tmp_path):
    path, listed = save(tmp_path / "a.csv", ["7", "8", "1234567890123456"]), {"x": ["7", "1.23E+15"]}
    with pytest.raises(InputError, match=r"--leave-out x: '1.23E.15' .*rounded"):
        labels(path, leave_out=listed)
    assert len(labels(path, leave_out=listed, exact_labels=True)) == 2


def test_two_days_of_one_writer_are_not_one_day_in_two_orders(tmp_path):
    save(tmp_path / "a.csv", ["3/4/25"])
    save(tmp_path / "b.csv", ["4/3/25"])
    assert len(labels(tmp_path)) == 2
