"""With `--modes`, no column of counts is passed over, and single events need nothing said."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from elastic_cp.errors import InputError

from .reading_support import read, save


def taps(seed, rows=6000, cards=300):
    rng = np.random.default_rng(seed)
    stops, seconds = rng.integers(8, size=rows), rng.integers(7 * 86400, size=rows)
    return pd.DataFrame(
        {
            "transaction": rng.permutation(rows) + 5000,
            "card": rng.integers(cards, size=rows),
            "stop": [f"S{stop}" for stop in stops],
            "zone": stops // 3,
            "time": pd.Timestamp("2025-03-03") + pd.to_timedelta(seconds, "s"),
            "tag": seconds // 86400,
            "stunde": seconds // 3600 % 24,
            "fare": rng.geometric(0.7, size=rows),
            "total_price": rng.choice([0, 2.4, 1.75], size=rows),
        }
    )


@pytest.fixture(params=["a.csv", "a.parquet"])
def saved(request, tmp_path):
    return lambda frame: save(tmp_path / request.param, frame.to_dict("list"))


@pytest.mark.parametrize("name", ["Ridership", "Einsteiger"])
@pytest.mark.parametrize("modes", [["stop", "tag", "stunde"], ["stop", "stunde"], ["stop", "tag"]])
def test_the_counts_of_a_grouped_table_are_asked_about_under_any_name(saved, name, modes):
    table = taps(0).groupby(["tag", "stunde", "stop", "zone"]).size().reset_index(name=name)
    path = saved(table.assign(source="gates"))
    with pytest.raises(InputError, match=f"--value {name} .*--count-rows"):
        read(path, modes=modes)
    assert sum(row[-1] for row in read(path, modes=modes, value=name).rows) == 6000
    assert sum(row[-1] for row in read(path, modes=modes, count_rows=True).rows) == len(table)


def test_so_are_those_of_a_table_of_slots(saved):
    table = taps(0).assign(time=lambda rows: rows.time.dt.floor("15min")).groupby(["time", "stop"]).size()
    with pytest.raises(InputError, match="--value pax"):
        read(saved(table.reset_index(name="pax")), modes=["stop", "time:hour"])


def test_so_are_those_of_a_sparse_table(saved):
    table = taps(1, 500, 10**6)[["card", "stop", "stunde", "fare"]].rename(columns={"fare": "anzahl"})
    with pytest.raises(InputError, match="--value anzahl"):
        read(saved(table), modes=["card", "stop", "stunde"])


@pytest.mark.parametrize("name", ["anzahl", "y", "per_day", "Voyageurs"])
@pytest.mark.parametrize(
    ("rows", "least", "most"), [(5, 2, 900), (30, 0, 9), (500, 1, 40), (500, 100, 10**6)]
)
def test_so_are_those_of_a_small_or_sparse_table_whatever_their_sizes(saved, name, rows, least, most):
    table, modes = taps(1, rows, 10**6), ["card", "stop", "stunde"]
    path = saved(table[modes].assign(**{name: np.random.default_rng(0).integers(least, most, rows)}))
    with pytest.raises(InputError, match=f"--value {name}"):
        read(path, modes=modes)
    assert len(read(path, modes=modes, count_rows=True).rows) == rows
    assert len(read(saved(table[[*modes, "zone", "fare", "transaction"]]), modes=modes).rows) == rows


@pytest.mark.parametrize("name", ["boardings", "TapCount", "numTaps"])
def test_so_are_counts_at_single_events_if_they_are_named_so(saved, name):
    table, modes = taps(2), ["stop", "time:hour"]
    assert len(read(saved(table.assign(**{name: 1}, TripsId=table.card % 9)), modes=modes).rows) == 6000
    with pytest.raises(InputError, match=f"--value {name}"):
        read(saved(table.assign(**{name: table.card % 9})), modes=modes)


@pytest.mark.parametrize("rows", [3, 40, 400, 6000])
@pytest.mark.parametrize("modes", [["card", "stop", "time:hour-of-week"], ["stop", "tag"], ["card", "stop"]])
def test_single_events_are_counted_whatever_numbers_they_carry(saved, rows, modes):
    assert len(read(saved(taps(rows, rows)), modes=modes).rows) == rows


@pytest.mark.parametrize("name", ["is_transfer", "hasPass", "night_flag", "dow", "epoch"])
def test_a_flag_or_a_time_in_a_sparse_table_is_no_count(saved, name):
    table, modes = taps(1, 300, 10**6), ["card", "stop", "stunde"]
    assert len(read(saved(table[modes].assign(**{name: table.tag % 2})), modes=modes).rows) == 300


ODD = [
    pa.nulls(240),
    pa.array([None] * 240, pa.int64()),
    pa.array([float("nan"), 1.5] * 120).cast(pa.float16()),
    pa.array([b"\xff\xfe", b"a"] * 120),
    pa.array([b"K\xf6ln", b"a"] * 120).view(pa.string()),
    pa.array([bytes(16)] * 240, pa.uuid()),
    pa.array([[1], []] * 120),
    pa.array([True, None] * 120),
    pa.array(range(240), pa.duration("s")),
    pa.array([2**62, None] * 120, pa.timestamp("us", "Nowhere/Land")),
]


@pytest.mark.parametrize("column", ODD, ids=lambda column: str(column.type))
def test_an_unfitted_column_of_any_type_stops_nobody(tmp_path, column):
    table = taps(3, 240, 10**6)[["card", "stop", "fare"]].to_dict("list") | {"odd": column, "total": column}
    save(tmp_path / "line=7/a.parquet", table)
    assert len(read(tmp_path, modes=["card", "stop"]).rows) == 240
