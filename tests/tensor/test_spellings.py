"""One id is one label, however it is stored or spelled."""

import hashlib
import random
import unicodedata
import uuid
from datetime import date
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from elastic_cp import inspect
from elastic_cp.errors import InputError
from elastic_cp.tensor.factor_files import EarlierRows, earlier_rows
from elastic_cp.tensor.labelling.labels import Labels
from tests.tensor.reading_support import read, save, write


def labels(path, **options):
    return [row[0] for row in read(path, modes=("a", "b"), **options).rows]


def in_any_format(folder, cells):
    yield write(folder / "text/a.csv", "a,b\n" + "".join(f'"{cell}",x\n' for cell in cells))
    for coded in (False, True):
        columns = {"a": cells, "b": ["x"] * len(cells)}
        yield write(folder / f"{coded}/a.parquet", columns, use_dictionary=coded)


@pytest.mark.parametrize("seed", range(5))
def test_every_spelling_of_an_id_gives_its_one_label(tmp_path, seed):
    rng = random.Random(seed)
    ids = rng.choices(
        ["Café Nord", "Old Town", "JC013", "72", "-3", "100000", "007", "4120.10", "1E5"], k=900
    )

    def respell(label):
        if label in ("72", "-3", "100000"):
            label = rng.choice(
                [label, f"{label}.0", f"{label}.00", f"{int(label):.18e}", f"{int(label):.1e}"]
            )
        label = unicodedata.normalize(rng.choice(["NFC", "NFD"]), label).replace(" ", rng.choice(" \xa0"))
        return rng.choice(["", " ", "\u200b"]) + label + rng.choice(["", "  ", "\xa0"])

    for path in in_any_format(tmp_path, list(map(respell, ids))):
        assert labels(path) == ids


def test_labels_can_be_kept_as_written(tmp_path):
    cells = ["7", "7.0", "1.1", "1.10", "6.03712E+15", "a\xa0b", "NA"]
    for path in in_any_format(tmp_path, cells):
        assert labels(path, exact_labels=True, missing=()) == cells


@pytest.mark.parametrize(
    ("cells", "message"),
    [
        (["1", "6.03712E+15"], "(line 3|row 2), column 'a': '6.03712E.15' .* rounded"),
        (["6,03712E+15"], "rounded"),
        (["4120.10", "J", "4120.1"], "'4120.10' and '4120.1' may be the same ids"),
        (["K1", "NULL"], r"(line 3|row 2), column 'a': the label is missing \(NULL\).*--missing"),
        (["K1", "#REF!"], r"(line 3|row 2), column 'a': the label is missing \(#REF!\)"),
    ],
)
def test_spoilt_ids_are_refused(tmp_path, cells, message):
    for path in in_any_format(tmp_path, cells):
        with pytest.raises(InputError, match=message):
            labels(path)


def test_markers_are_missing_in_labels_times_and_values(tmp_path):
    rows = ["K1,2025-03-10,1", "NA,2025-03-10,1", "\\N,2025-03-10,1", "K1,NULL,1", "K1,2025-03-10,NaN"]
    path = write(tmp_path / "a.csv", "\n".join(["a,day,count", *rows, "NAN1,2025-03-11,2"]))
    result = read(path, drop_incomplete=True)
    assert (result.rows, result.dropped) == ([("K1", "2025-03-10", 1), ("NAN1", "2025-03-11", 2)], 4)
    assert result.schema.modes[1].label_type == "date32"
    assert labels(write(path, "a,b\nNA,x\n-,x\n"), missing=("-",), drop_incomplete=True) == ["NA"]


def test_an_id_is_the_same_under_any_type(tmp_path):
    kinds = [[72], [72.0], ["72.0"], [b"72"], pa.array([72], pa.decimal128(38, 0)), [Decimal("72.00")]]
    for number, column in enumerate(kinds):
        write(tmp_path / f"{number}.parquet", {"a": column, "b": [number]})
    write(tmp_path / "last.csv", "A,B\n72.0,9\n")
    assert [row[0] for row in read(tmp_path).rows] == ["72"] * 7


ID, HASH = uuid.UUID(int=0xFF << 120 | 65), hashlib.md5(b"card").digest()


@pytest.mark.parametrize(
    ("column", "label"),
    [
        (pa.array([ID.bytes, None], pa.uuid()), str(ID)),
        (pa.array([HASH, None], pa.binary(16)), HASH.hex()),
        (pa.array([HASH, None], pa.binary()), HASH.hex()),
        (pa.array([b"Mill", None], pa.large_binary()), "Mill"),
        (pa.array([b"Mill  ", None], pa.binary(6)), "Mill"),
        (pa.array([10**30, None], pa.decimal128(38, 0)), str(10**30)),
    ],
)
def test_ids_that_are_neither_integers_nor_text(tmp_path, column, label):
    assert labels(write(tmp_path / "a.parquet", {"a": column, "b": [1, 1]}), drop_incomplete=True) == [label]


@pytest.mark.parametrize("frequency", ["Y", "Q", "M", "W", "D", "h", "min"])
def test_periods_are_spelled_as_pandas_prints_them(tmp_path, frequency):
    periods = pd.period_range("1969-12-30", periods=70, freq=frequency)
    pd.DataFrame({"a": periods, "b": 1}).to_parquet(tmp_path / "a.parquet")
    assert labels(tmp_path) == list(map(str, periods))


@pytest.mark.parametrize("cell", [7, "x", date(2025, 3, 10)])
@pytest.mark.parametrize("empty", [pa.nulls(1), [np.nan], pa.nulls(1, pa.string())])
def test_an_all_empty_column_takes_the_type_of_the_other_files(tmp_path, cell, empty):
    write(tmp_path / "1.parquet", {"a": empty, "b": [1]})
    alone = read(write(tmp_path / "2.parquet", {"a": [cell], "b": [2]}))
    both = read(tmp_path, drop_incomplete=True)
    assert (both.rows, both.schema, both.dropped) == (alone.rows, alone.schema, 1)


@pytest.mark.parametrize(
    ("earlier", "now"),
    [
        (["7.0", "8.0"], [8, 9, 7]),
        ([7, 8], ["008", "009", "007"]),
        (["Cafe\u0301 ", "4120.10"], ["4120.1", "4120.11", "Café"]),
        ([ID.hex, "b"], ["B", "c", str(ID).upper()]),
        (["7", "07"], ["07", "70", "7"]),
    ],
)
def test_a_warm_start_finds_an_id_under_another_spelling(earlier, now):
    known = EarlierRows(Labels.from_arrow(pa.array(earlier)), np.array([[1.0], [2.0]]))
    rows = earlier_rows({"a": known}, "a", Labels.from_arrow(pa.array(now)), 1)
    np.testing.assert_array_equal(rows.ravel(), [2, np.nan, 1])


@pytest.mark.parametrize(("suffix", "start"), [("csv", ""), ("parquet", ""), ("csv", "C")])
def test_ids_that_are_wrapped_for_a_spreadsheet_are_refused_beside_plain_ones(tmp_path, suffix, start):
    wrapped = [f'="{start}0107"', f'="{start}1008"', '="7"', '="007"', '="xQ"', '="Xq"']
    save(tmp_path / f"a.{suffix}", {"a": wrapped, "b": ["x", "y"] * 3})
    assert sorted(labels(tmp_path)) == sorted(wrapped)
    save(tmp_path / "b.csv", {"a": [f"{start}1008", f"{start}1009"], "b": ["z", "z"]})
    with pytest.raises(InputError, match=r"1008.* and .*1008.* may be the same ids"):
        inspect(tmp_path, modes=["a", "b"])
