"""Lists, later weeks and predictions mean the labels that a fit would read, as other tools spell them."""

from datetime import time

import numpy as np
import pandas as pd
import pytest

import elastic_cp
from elastic_cp.client.lists import read_lists
from elastic_cp.errors import InputError
from elastic_cp.tensor.factor_files import matched
from elastic_cp.tensor.labelling.labels import Labels

from .reading_support import read, save, write

STATIONS = ["Bank", 'Depot "North"', "King St, North", "Platform # 2", "Oval"]


def kept(tmp_path, labels, listed):
    path = save(tmp_path / "taps.parquet", {"x": labels, "hour": list(range(len(labels)))})
    rows = read(path, modes=["x", "hour"], leave_out=read_lists({"x": listed})).rows
    return [hour for _, hour, _ in rows]


@pytest.mark.parametrize("first", range(4))
def test_a_list_that_was_saved_as_csv_is_unquoted(tmp_path, first):
    listed = pd.Series(STATIONS[first:4] + STATIONS[:first]).to_csv(index=False, header=False)
    assert kept(tmp_path, STATIONS, write(tmp_path / "list.csv", listed)) == [4]


def test_a_list_that_was_typed_needs_no_quotes(tmp_path):
    listed = write(tmp_path / "list.txt", "\n".join(["# closed, for now", *STATIONS[:4]]))
    assert kept(tmp_path, STATIONS, listed) == [4]


@pytest.mark.parametrize(
    "line",
    [
        "1001,lost",
        "1001, lost",
        "1001;lost",
        "1001\tlost",
        "1001  # lost",
        "Bank,closed",
        "Oval #shut",
        "1001 #2",
        '"1001",lost',
    ],
)
def test_a_remark_beside_a_later_label_is_refused(tmp_path, line):
    with pytest.raises(InputError, match="one label a line"):
        read_lists({"x": write(tmp_path / "list.txt", f"1000\n{line}\n1002\n")})


@pytest.mark.parametrize(
    "labels", [[b"\xff\x01" * 8, b"\xfe\x02" * 8], [b"1", b"31"], [True, False], [time(8), time(9, 30)]]
)
def test_a_list_in_memory_may_hold_the_tables_own_cells(tmp_path, labels):
    assert kept(tmp_path, labels, labels[:1]) == [1]


@pytest.mark.parametrize("listed", [pd.DataFrame({"x": [1, 2]}), np.array([[1], [2]]), [(1,), (2,)]])
def test_rows_are_no_list_of_labels(listed):
    with pytest.raises(InputError, match="one column"):
        read_lists({"x": listed})


@pytest.mark.parametrize(
    ("known", "later"),
    [
        (["05:00", "17:00", "08:30"], ["5:00", "17:00", "8:30"]),
        (["05:00:00.000000", "17:00:00.000000", "08:30:10.000000"], ["5:00", "17:00:00", "08:30:10"]),
        ([0, 1], ["False", "True"]),
        (["FALSE", "TRUE"], [0, 1]),
    ],
)
def test_next_weeks_clock_times_and_truths_find_their_rows(known, later):
    known, later = (
        Labels.from_strings(each) if isinstance(each[0], str) else Labels(np.array(each))
        for each in (known, later)
    )
    assert matched(later, known).tolist() == list(range(len(known)))


def test_other_times_stay_other_labels():
    known, later = Labels.from_strings(["10:00", "1:00"]), Labels.from_strings(["0:00", "10:00:01", "01:10"])
    assert matched(later, known).tolist() == [-1, -1, -1]


def test_predict_takes_the_fitted_files_own_dates_and_truths(tmp_path):
    rng = np.random.default_rng(0)
    taps = pd.DataFrame({"day": [f"{day}/03/2025" for day in rng.integers(10, 15, 900)]})
    taps = taps.assign(paid=rng.random(900) < 0.3, peak=(rng.random(900) < 0.6).astype(int))
    taps.to_csv(path := tmp_path / "taps.csv", index=False)
    result = elastic_cp.fit(path, 1, modes=list(taps), nodes=2)
    expected = np.prod([taps[mode].map(taps[mode].value_counts()) for mode in taps], axis=0) / 900**2
    assert result.predict(taps.assign(peak=taps.peak == 1)) == pytest.approx(expected, rel=0.02)
    with pytest.raises(InputError, match=r"'day'.*soon"):
        result.predict(taps.assign(day="soon"))


def hourly(stations):
    hours = pd.date_range("2025-03-10", periods=25, freq="h")
    return pd.MultiIndex.from_product([hours, range(stations)], names=["time", "station"]).to_frame(
        index=False
    )


@pytest.mark.parametrize("joined", [False, True])
@pytest.mark.parametrize("by", ["h", "D"])
def test_a_file_of_midnights_does_not_turn_hours_into_dates(tmp_path, by, joined):
    counts = hourly(150).assign(station=lambda table: "S" + table.station.astype(str))
    for number, (_, part) in enumerate(counts.groupby(counts.time.dt.floor(by))):
        part.to_csv(tmp_path / f"{number:02}.csv", index=False)
    if joined:
        assert elastic_cp.inspect(tmp_path, modes=["time", "station"]).modes[0].size == 25
    else:
        assert len({row[0] for row in read(tmp_path, modes=["time", "station"]).rows}) == 25


@pytest.mark.parametrize("count", [3000, 400_000])
def test_one_time_of_day_below_dates_is_refused(tmp_path, count):
    rows = "".join(f"2025-03-{10 + n % 7},S{n % 50}\n" for n in range(count))
    path = write(tmp_path / "taps.csv", f"time,station\n{rows}2025-03-17 08:00:00,S1\n")
    with pytest.raises(InputError, match=rf"line {count + 2:,}.*time of day.*time:date"):
        read(path, modes=["time", "station"])
    assert len(read(path, modes=["time:date", "station"]).rows) == count + 1
