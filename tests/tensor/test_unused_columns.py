"""A column that is not used stops nothing, whatever its type."""

import pyarrow as pa
import pytest

from elastic_cp import InputError
from elastic_cp.client.tables import as_paths
from tests.tensor import odd_types
from tests.tensor.reading_support import read

SOURCES = odd_types.sources()
READINGS = [
    {"modes": ["card", "station"], "value": "value"},
    {"modes": ["card", "station", "time:hour-of-week"], "count_rows": True},
    {"modes": ["card", "time:date"], "since": "2025-03-03", "count_rows": True},
    {"modes": ["card", "station"], "count_rows": True},
]


@pytest.mark.parametrize("name", SOURCES)
def test_the_other_columns_are_read(name, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    make, cells = SOURCES[name]
    with as_paths(make(cells)) as paths:
        for options in READINGS:
            assert len(read(paths, **options).rows) == odd_types.ROWS


@pytest.mark.parametrize("use", [{}, {"value": "odd"}, {"key": ["odd"]}, {"modes": ["card", "odd"]}])
def test_it_is_refused_by_name_and_type_where_it_is_used(use):
    make, cells = SOURCES["duckdb-interval"]
    options = {"modes": ["card", "station"]} | use if use else {}
    refusal = pytest.raises(InputError, match=r"column 'odd'.*month_day_nano_interval")
    with as_paths(make(cells).project("card, station, odd")) as paths, refusal:
        read(paths, **options)


@pytest.mark.parametrize("name", ["arrow-run_ends", "pandas-sparse", "pandas-swapped", "records->i4"])
def test_plain_cells_in_an_odd_form_can_be_labels(name):
    make, cells = SOURCES[name]
    with as_paths(make(cells)) as paths:
        assert len(read(paths, modes=["card", "odd"], count_rows=True).rows) == odd_types.ROWS


def test_a_column_may_turn_unwritable_within_a_stream():
    times = pa.array([0] * 600 + [2**62] * 600, pa.timestamp("s"))
    with as_paths(pa.table(odd_types.PLAIN | {"odd": times}).to_reader(600)) as paths:
        assert len(read(paths, **READINGS[0]).rows) == odd_types.ROWS
