"""Python objects in a table are read as the same cells in a file would be."""

import uuid
from collections import deque
from datetime import date, datetime

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from elastic_cp import Coordinates, InputError, fit, inspect

ZONE = "America/New_York"
LOCAL, ZONED = datetime(2025, 3, 3, 8, 15), pd.Timestamp("2025-03-03 08:15", tz=ZONE)


def test_polars_objects_are_not_read_as_their_addresses(cluster):
    ids = [uuid.UUID(int=2**100 + n % 3) for n in range(12)]
    frame = pl.DataFrame({"card": ids, "stop": [1, 2] * 6})
    assert set(fit(frame, 1, cluster=cluster).labels("card").to_pylist()) == set(map(str, ids))


@pytest.mark.parametrize("table", [pd.DataFrame, dict])
@pytest.mark.parametrize("times", [[LOCAL, ZONED], [ZONED, LOCAL], [None, LOCAL, ZONED]])
def test_zoned_beside_local_times_are_refused(table, times):
    data = table({"card": ["A"] * len(times), "t": np.array(times, object)})
    with pytest.raises(InputError, match="with and without a zone"):
        inspect(data, modes=["card", "t:hour"], timezone=ZONE, drop_incomplete=True)


@pytest.mark.parametrize("table", [pd.DataFrame, dict])
def test_a_date_does_not_cost_the_times_after_it_their_hours(cluster, table):
    data = table({"card": ["A", "B", "B"], "t": np.array([date(2025, 3, 3), LOCAL, LOCAL], object)})
    try:
        result = fit(data, 1, cluster=cluster, modes=["card", "t:hour"])
    except InputError as error:
        assert "row 1" in str(error)
    else:
        assert result.matrix("hour")[result.labels("hour").to_pylist().index(8)] > 0.6


@pytest.mark.parametrize(("kind", "size"), [(np.uint8, 300), (np.int8, 129), (np.int16, 40_000)])
def test_a_shape_beyond_the_indices_type(cluster, kind, size):
    indices = np.array([[0, 0], [1, 1], [127, 1]], kind)
    result = fit(Coordinates(indices, np.ones(3), shape=(size, 2)), 1, cluster=cluster)
    assert sorted(result.labels("mode1").to_pylist()) == list(range(size))


@pytest.mark.parametrize("table", [pd.DataFrame, dict])
@pytest.mark.parametrize("times", [[LOCAL, 45719.5], [LOCAL.date(), 0]])
def test_a_number_among_times_is_no_time_in_1970(table, times):
    with pytest.raises(InputError, match="row 2"):
        inspect(table({"card": ["A", "B"], "t": np.array(times, object)}), modes=["card", "t:weekday"])


def test_a_frames_default_dict_is_not_fitted_as_its_row_numbers():
    with pytest.raises(InputError, match="'card' is a dict"):
        inspect(pd.DataFrame({"card": ["A", "B"], "stop": [1, 2]}).to_dict(), modes=["card", "stop"])
    with pytest.raises(InputError, match="'card' is a str"):
        inspect({"card": "AB", "stop": [1, 2]})


def test_a_dicts_missing_cells_are_no_labels():
    data = {"fare": ["None", "pass", float("nan"), pd.NA], "stop": [1, 2, 1, 2]}
    assert inspect(data, missing=[], drop_incomplete=True).dropped == 2


@pytest.mark.parametrize("unit", ["900s", "15m", "h"])
@pytest.mark.parametrize(
    "holder", [np.array, list, deque, lambda cells: pd.Series(list(cells), dtype=object)]
)
def test_a_unit_of_time_keeps_its_multiplier(unit, holder):
    times = holder(np.array(["2025-03-03T08:00", "2025-03-04T09:00"], f"M8[{unit}]"))
    table = {"t": times, "stop": [1, 2]}
    seen = inspect(pd.DataFrame(table) if isinstance(times, pd.Series) else table, modes=["t:hour", "stop"])
    assert list(seen.rows_by_day) == ["2025-03-03", "2025-03-04"]


def test_chunks_with_categories_of_their_own():
    def coded(first):
        return pa.DictionaryArray.from_arrays(
            np.arange(100, dtype=np.int8), [f"s{first + n}" for n in range(100)]
        )

    table = pa.table({"stop": pa.chunked_array([coded(0), coded(60)]), "card": [1, 2] * 100})
    assert inspect(table, modes=["stop", "card"]).modes[0].size == 160


def test_a_null_among_the_categories_is_a_missing_cell():
    stops = pa.array(["a", None, "b", "c"]).dictionary_encode(null_encoding="encode")
    assert inspect(pa.table({"card": [1, 2, 1, 2], "stop": stops}), drop_incomplete=True).dropped == 1


def test_odd_columns_that_are_no_modes():
    frame = pd.DataFrame({"card": [1, 2], "stop": [1, 2]})
    assert inspect(frame.assign(note=[{}, {}]), modes=["card", "stop"]).rows == 2
    with pytest.raises(InputError, match="note"):
        inspect(pd.concat([frame, *[pd.Series("x", frame.index, object, "note")] * 2], axis=1))


@pytest.mark.parametrize("table", [pd.DataFrame, dict])
def test_objects_whose_text_is_their_address_are_no_labels(table):
    data = table({"card": [object(), object()], "stop": [1, 2], "fare": [1, 2]})
    with pytest.raises(InputError, match="'card'"):
        inspect(data, modes=["card", "stop"])
    assert inspect(data, modes=["fare", "stop"]).rows == 2


@pytest.mark.parametrize("name", ["count", "trips", None])
def test_a_series_is_the_value_of_a_later_week_whatever_its_name(tmp_path, name):
    rng = np.random.default_rng(0)
    counts = pd.DataFrame({"card": rng.integers(0, 40, 900), "stop": rng.integers(0, 9, 900)}).value_counts()
    counts.rename("trips").to_csv(path := tmp_path / "week.csv")
    of_file = fit(path, 1, value="trips", nodes=2)
    of_series = fit(counts.rename(name), warm_start=of_file, nodes=2)
    counts.rename("count" if name == "count" else "value").to_csv(path)
    of_its_file = fit(path, warm_start=of_series, nodes=2)
    assert [of_series.weights.sum(), of_its_file.weights.sum()] == pytest.approx([900, 900], rel=1e-3)


def test_a_series_that_counts_cards_does_not_make_next_weeks_cards_the_value():
    rng = np.random.default_rng(0)
    taps = pd.DataFrame({name: rng.integers(1, 9, 900) for name in ("card", "stop", "hour")})
    first = fit(taps.groupby(["stop", "hour"])["card"].count(), 1, nodes=2)
    with pytest.raises(InputError, match="no column is named 'value'"):
        fit(taps, modes=["stop", "hour"], warm_start=first, nodes=2)


@pytest.mark.parametrize("name", ["trips", "stop", 0])
def test_a_series_never_becomes_a_mode(name):
    counts = pd.DataFrame({"card": [1, 2, 2, 3], "stop": [1, 1, 1, 2]}).value_counts().rename(name)
    for options in ({}, {"count_rows": True}, {"value": "value"}):
        assert [mode.name for mode in inspect(counts, **options).modes] == ["card", "stop"]


@pytest.mark.parametrize("seed", range(3))
def test_one_days_counts_are_fitted_though_the_null_model_is_exact(seed):
    counts = np.random.default_rng(seed).poisson(600, 30)
    result = fit({"day": [1] * 30, "stop": range(30), "count": counts}, 1, modes=["day", "stop"], nodes=2)
    assert result.weights.sum() == pytest.approx(counts.sum(), rel=1e-3)
