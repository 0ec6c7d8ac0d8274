"""Defaults that would fit the wrong tensor are refused, and the advice gives the right one."""

import re

import numpy as np
import pandas as pd
import pytest

from elastic_cp.errors import InputError
from tests.tensor.reading_support import read, write

FARES = "card,stop,time,value\nA,Mill,2025-03-10 08:14,2.5\nB,Quay,2025-03-10 17:05,0\n"


def test_a_fare_named_value_is_asked_about(tmp_path):
    path, modes = write(tmp_path / "a.csv", FARES), ("card", "stop")
    with pytest.raises(InputError, match=r"--count-rows .* or --value value"):
        read(path, modes=modes)
    assert read(path, modes=modes, count_rows=True).rows == [("A", "Mill", 1), ("B", "Quay", 1)]
    assert read(path, modes=modes, value="value").rows == [("A", "Mill", 2.5), ("B", "Quay", 0)]
    untimed = write(tmp_path / "a.parquet", {"a": [1, 1, 2], "b": [8, 8, 9], "value": [2.5, 2.5, 0]})
    with pytest.raises(InputError, match="--count-rows"):
        read(untimed)
    assert read(untimed, count_rows=True).rows == [(1, 8, 1), (1, 8, 1), (2, 9, 1)]
    assert read(write(path, "a,day,value\nx,2025-03-10,2.5\ny,2025-03-10,0\n")).schema.value == "value"


@pytest.mark.parametrize("name", ["ridership", "size", "len", "0", "n_taps", "('n', 'sum')", "count(*)"])
def test_a_count_is_known_by_its_name(tmp_path, name):
    path = write(tmp_path / "a.parquet", {"stop": ["x", "y"], name: [120, 45], "hour": [8, 8]})
    with pytest.raises(InputError, match=re.escape(f"--value {name}")):
        read(path)
    assert read(path, value=name).rows == [("x", 8, 120), ("y", 8, 45)]
    assert read(path, count_rows=True).rows == [("x", 120, 8, 1), ("y", 45, 8, 1)]


@pytest.mark.parametrize("seed", range(3))
def test_a_count_is_known_by_the_grouping_of_the_other_columns(tmp_path, seed):
    rng = np.random.default_rng(seed)
    taps = pd.DataFrame({name: rng.integers(size, size=3000) for name, size in dict(a=90, b=20, c=7).items()})
    assert len(read(write(tmp_path / "a.parquet", taps)).rows) == 3000
    with pytest.raises(InputError, match="--value fahrten"):
        read(write(tmp_path / "a.parquet", taps.groupby(["a", "b"]).size().reset_index(name="fahrten")))


def test_what_pandas_stores_beside_the_columns(tmp_path):
    path, taps = tmp_path / "a.parquet", pd.DataFrame({"card": list("AAB"), "stop": list("xyx")})
    taps.iloc[[2, 0, 1]].to_parquet(path)
    assert read(path).rows == [("B", "x", 1), ("A", "x", 1), ("A", "y", 1)]
    taps.reset_index().to_parquet(path)
    with pytest.raises(InputError, match=r"'index' looks like a stored index.*--modes card,stop;"):
        read(path)
    pd.crosstab(taps.card, taps.stop).to_parquet(path)
    with pytest.raises(InputError, match=r"a column for each 'stop'.*\.stack\(\)"):
        read(path)
    taps.groupby(["card", np.array([8, 9, 8])]).size().to_frame("count").to_parquet(path)
    with pytest.raises(InputError, match="'level_1'"):
        read(path)
    assert read(path, modes=("card", "level_1")).rows == [("A", 8, 1), ("A", 9, 1), ("B", 8, 1)]


@pytest.mark.parametrize(
    "rows",
    [
        [("C0412", "Mill", "2025-03-10"), ("C0077", "Quay", "2025-03-11")],
        [("C0412", "Mill", "pass"), ("C0077", "Mill", "pass")],
        [("3", "3", "3"), ("4", "5", "6")],
    ],
)
@pytest.mark.parametrize("start", ["", "\ufeff", "Taps\n"])
def test_a_file_without_a_header_loses_no_row(tmp_path, rows, start):
    text = "\n".join(map(",".join, rows))
    path = write(tmp_path / "a.csv", start + text)
    for modes in (None, rows[0][:2]):
        with pytest.raises(InputError, match="--columns"):
            read(path, modes=modes)
    assert read(path, columns=("a", "b", "c")).rows == [(*row, 1) for row in rows]
    assert read(write(path, "A,B,C\n" + text), columns=("a", "b", "c")).rows == [(*row, 1) for row in rows]


def test_given_names_do_not_make_a_row_of_a_header(tmp_path):
    path = write(tmp_path / "a.csv", "card,stop\n1,x\n2,y\n")
    with pytest.raises(InputError, match="looks like a header"):
        read(path, columns=("a", "b"))
    with pytest.raises(InputError, match="line 1: 2 fields, but --columns has 3"):
        read(path, columns=("a", "b", "c"))


def test_advice_can_be_followed(tmp_path):
    path = write(tmp_path / "a.csv", "a,b,c,d,e,f,g,h,i,time\n" + "x," * 9 + "2025-03-10 08:14\n")
    with pytest.raises(InputError) as refusal:
        read(path)
    modes = re.search("--modes ([^;]+)", str(refusal.value))[1].split(",")
    assert read(path, modes=modes).rows == [(*"x" * 7, 8, 1)]
