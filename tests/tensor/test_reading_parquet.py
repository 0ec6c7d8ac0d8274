import subprocess
import sys
from datetime import date, datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.source import RANGES_KEY
from tests.tensor.reading_support import read, write


@pytest.mark.parametrize(
    ("column", "label_type"),
    [
        (pa.array([-(2**63), 2**63 - 1]), "int64"),
        (pa.array([3, -4], pa.int8()), "int8"),
        (pa.array([3, 2**63 - 1], pa.uint64()), "uint64"),
        (pa.array([3, 2**64 - 1], pa.uint64()), "uint64"),
        (pa.array([True, False]), "bool"),
        (pa.array([3.0, -1e15]), "int64"),
        (pa.array([Decimal(3), Decimal(10**17)], pa.decimal128(18, 0)), "int64"),
        (pa.array([date(2024, 2, 29), date(1969, 1, 1)]), "date32"),
        (pa.array(["007", "7"]), "string"),
        (pa.array(["007", "7"], pa.large_string()), "string"),
        (pa.array(["007", "7"], pa.string_view()), "string"),
        (pa.DictionaryArray.from_arrays(pa.array([2, 0], pa.int8()), ["x", "", "z"]), "string"),
        (pa.array([5, 6]).dictionary_encode(), "int64"),
    ],
)
def test_labels_cast_back_to_what_was_written(tmp_path, column, label_type):
    table = {"a": column, "b": [1, 1], "value": [70_000, 2**40]}
    result = read(write(tmp_path / "a.parquet", table))
    labels, _, values = zip(*result.rows, strict=True)
    assert result.schema.modes[0].label_type == label_type
    assert pa.array(labels).cast(pa.type_for_alias(label_type)).to_pylist() == column.to_pylist()
    assert values == (70_000, 2**40)
    with_gap = {
        name: pa.concat_arrays([c := pa.array(cells), pa.nulls(1, c.type)]) for name, cells in table.items()
    }
    dropped = read(write(tmp_path / "a.parquet", with_gap), drop_incomplete=True)
    assert (dropped.rows, dropped.dropped) == (result.rows, 1)


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"a": [1, None]}, "row 2, column 'a': the label is empty; --drop-incomplete"),
        ({"a": ["x", ""]}, "row 2, column 'a': the label is empty"),
        ({"a": [1.0, np.nan]}, "row 2, column 'a': the label is empty"),
        ({"a": [None, None]}, "row 1, column 'a': the label is empty"),
        ({"a": [1.0, 2.5]}, "row 2, column 'a': 2.5 is not a whole number.*--value"),
        ({"a": [1.0, 1e17]}, "row 2, column 'a': .* may have been rounded"),
        ({"a": [b"Koln", b"K\xf6ln Hbf"]}, "row 2, column 'a': the label is not UTF-8"),
        ({"a": [[1], [2]]}, "column 'a': labels must be integers, text or dates"),
        ({"a": [datetime(2024, 1, 1)] * 2}, "raw timestamps.*--modes a:hour-of-week,b"),
        ({"count": [1.0, np.nan]}, "row 2, column 'count': nan is not a finite number"),
        ({"count": [1, -1]}, "row 2, column 'count'"),
        ({"count": [date(2024, 1, 1)] * 2}, "values must be numbers"),
    ],
)
def test_bad_columns_name_the_place_and_cause(tmp_path, columns, message):
    with pytest.raises(InputError, match=message):
        read(write(tmp_path / "a.parquet", {"a": [1, 2], "b": [1, 2], **columns}))


@pytest.mark.parametrize("before", [1, 70_000])
@pytest.mark.parametrize("is_coded", [False, True])
def test_a_string_that_is_not_utf8_is_named(tmp_path, before, is_coded):
    stops = pa.array([b"Bonn"] * before + [b"K\xf6ln"]).view(pa.string())
    path = write(tmp_path / "a.parquet", {"a": stops, "b": range(before + 1)}, use_dictionary=is_coded)
    with pytest.raises(InputError, match=f"row {before + 1:,}, column 'a': the label is not UTF-8"):
        read(path, modes=["a", "b"])


@pytest.mark.parametrize("values", [[True, False], [Decimal("1.0"), Decimal("0.0")], ["true", "FALSE"]])
def test_other_types_of_value(tmp_path, values):
    path = write(tmp_path / "a.parquet", {"a": [1, 2], "b": [1, 2], "seen": values})
    assert read(path, value="seen").rows == [(1, 1, 1), (2, 2, 0)]


@pytest.mark.parametrize("seed", range(3))
def test_pieces_hold_every_row_once_and_errors_find_their_row(tmp_path, seed):
    rng = np.random.default_rng(seed)
    rows, group = 150_000, int(rng.integers(5_000, 50_000))
    words = np.array(["north", "south", "east"])[np.arange(rows) * 3 // rows]
    table = {"a": rng.integers(0, 999, rows), "b": words, "count": np.arange(rows)}
    result = read(write(tmp_path / "a.parquet", table, row_group_size=group))
    assert result.pieces == 3
    assert result.rows == list(zip(*(column.tolist() for column in table.values()), strict=True))
    bad = int(rng.integers(rows // 2, rows))
    table["count"][bad] = -1
    with pytest.raises(InputError, match=f"row {bad + 1:,}, column 'count'"):
        read(write(tmp_path / "a.parquet", table, row_group_size=group))


def test_metadata_declares_ranges(tmp_path):
    table = pa.table({"a": [1, 2], "b": [5, 7]})
    path = write(tmp_path / "a.parquet", table.replace_schema_metadata({RANGES_KEY: '{"a": [0, 9]}'}))
    assert [mode.declared for mode in read(path).schema.modes] == [(0, 9), None]
    with pytest.raises(InputError, match="its size is 9, but --shape gives 8"):
        read(path, shape=(8, 8))


def test_files_of_different_types_and_column_orders_are_merged(tmp_path):
    write(tmp_path / "1.parquet", {"a": pa.array([1], pa.int32()), "b": ["x"], "day": [date(2024, 1, 31)]})
    write(tmp_path / "2.parquet", {"day": [date(2024, 2, 1)], "b": ["y"], "a": [2**40]})
    write(tmp_path / "3.csv", "")
    assert read(tmp_path).rows == [(1, "x", "2024-01-31", 1), (2**40, "y", "2024-02-01", 1)]
    write(tmp_path / "3.csv", "b,day,a\nz,02.02.2024,x1\n")
    result = read(tmp_path)
    assert [(row[0], row[2]) for row in result.rows[::2]] == [("1", "2024-01-31"), ("x1", "2024-02-02")]
    assert [mode.label_type for mode in result.schema.modes] == ["auto", "string", "date32"]


@pytest.mark.parametrize(
    ("one", "two"),
    [
        ({"a": [1], "b": [1]}, {"a": [1], "c": [1]}),
        ({"a": [1], "b": [1]}, {"a": [1], "b": [1], "count": [1]}),
        ({"a": [1], "b": [1]}, {"a": [1], "b": [date(2024, 1, 1)]}),
        ("a,b\n007,x\n", "a,b\n7,x\n"),
        ("a,b\n007,x\n", {"a": [7], "b": ["x"]}),
        ("a,b\n7.10,x\nJ,x\n", "a,b\n7.1,x\nJ,x\n"),
    ],
)
def test_a_mismatch_names_both_files(tmp_path, one, two):
    for name, content in {"one": one, "two": two}.items():
        write(tmp_path / f"{name}.{'csv' if isinstance(content, str) else 'parquet'}", content)
    with pytest.raises(InputError, match=r"one\.\w+ and .*two\.\w+"):
        read(tmp_path)


def write_days(folder, rider, days=3, rows=500):
    for day in range(days):
        write(folder / f"{day}.parquet", {"id": rider(day, rows), "stop": (day + np.arange(rows)) % 7})
    return folder


def test_a_number_for_each_row_is_refused_unless_named(tmp_path):
    write_days(tmp_path, lambda day, rows: day * rows + np.arange(rows))
    with pytest.raises(InputError, match=r"'id' is nearly unique.*--modes stop"):
        read(tmp_path)
    assert len(read(tmp_path, modes=("id", "stop")).rows) == 1500


def test_long_modes_are_not_refused(tmp_path):
    once_a_day = write_days(tmp_path / "daily", lambda day, rows: np.arange(rows))
    far_apart = write_days(tmp_path / "far", lambda day, rows: np.arange(rows) % 70_000, 1, 140_000)
    small = write(tmp_path / "a.parquet", {"id": range(500), "b": [1] * 500, "value": [2] * 500})
    assert [len(read(path).rows) for path in (once_a_day, far_apart, small)] == [1500, 140_000, 500]


def test_reading_does_not_import_pandas(tmp_path):
    times = pa.array([0, 10**9, None], pa.timestamp("s", "UTC"))
    write(tmp_path / "a.parquet", {"a": ["x", "y", None], "t": times, "count": [1.0, 2.0, 3.0]})
    write(tmp_path / "b.csv", 'a;t;count\n"x";1/13/2024 8:15 PM UTC;1,5\n;;\n')
    script = (
        "import sys; from elastic_cp.tensor.input.inspection import inspect, InputOptions;"
        "inspect(sys.argv[1:], InputOptions(modes=('a', 't:hour'), timezone='UTC', drop_incomplete=True));"
        "print('pandas' in sys.modules)"
    )
    assert subprocess.check_output([sys.executable, "-c", script, tmp_path], text=True) == "False\n"
