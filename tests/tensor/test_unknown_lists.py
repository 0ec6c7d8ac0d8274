"""Lists of unknown cells: how they are read and joined, and the weights and dark rows that come of them."""

import datetime
import itertools
from collections import Counter

import numpy as np
import pyarrow as pa
import pytest

from elastic_cp.client.options import checked
from elastic_cp.errors import InputError
from elastic_cp.tensor.input.columns.timestamps import on_service_days
from elastic_cp.tensor.input.unknown import list_union
from elastic_cp.tensor.input.unknown.cell_weights import Folding
from elastic_cp.tensor.input.unknown.darkness import Darkness
from elastic_cp.tensor.input.unknown.declared import FOREVER
from elastic_cp.tensor.input.unknown.mode_match import matched
from elastic_cp.tensor.source import InputOptions, Mode, Schema

MONDAY, DAYS, STEP = datetime.datetime(2025, 3, 3), 9, datetime.timedelta(minutes=10)
EPOCH = datetime.datetime(1970, 1, 1)
STATIONS, FARES = ["A", "B", "C"], [1, 2]
PARTS = {
    "hour-of-week": lambda day, time: 24 * day.weekday() + time.hour,
    "hour": lambda day, time: time.hour,
    "15min": lambda day, time: 4 * time.hour + time.minute // 15,
    "weekday": lambda day, time: day.weekday(),
    "date": lambda day, time: str(day),
    "week": lambda day, time: str(day - datetime.timedelta(day.weekday())),
}


def options_of(unknown, **others):
    return InputOptions.for_new_job(checked(1, {"unknown": unknown, **others}))


def schema_of(parts=("hour-of-week",), service_days=False, others=()):
    plain = [
        Mode(name="station", kind="text", label_type="string"),
        Mode(name="fare", kind="integer", label_type="int64"),
    ]
    how = {"kind": "integer", "label_type": "auto", "column": "time", "has_service_days": service_days}
    return Schema(
        modes=(*plain, *(Mode(name=p, time_part=p, **how) for p in parts)), value=None, others=others
    )


def random_rows(random):
    def row():
        start = MONDAY + int(random.integers(-100, 144 * DAYS + 50)) * STEP
        return {
            "station": [*STATIONS, "nowhere", None][random.integers(5)],
            "fare": [*FARES, None, None][random.integers(4)],
            "start": None if random.random() < 0.04 else start,
            "end": start + int(random.choice([1, 4, 6, 30, 300])) * STEP,
            "weight": random.choice([0, 0, 0, 0.25, 0.5, 1]),
        }

    rows = [row() for _ in range(14)]
    return [*rows, rows[0]]


def weight_at(rows, station, fare, time):
    own = [row for row in rows if row["station"] in (station, None) and row["fare"] in (fare, None)]
    return min([1, *(row["weight"] for row in own if (row["start"] or time) <= time < row["end"])])


def with_dark_days(rows, late):
    """Without a mode of hours, a day within which an outage begins or ends was not observed at all."""
    days = []
    for row in (row for row in rows if row["weight"] < 1):
        for time in filter(None, (row["start"], row["end"])):
            if (start := datetime.datetime.combine((time - late).date(), datetime.time()) + late) != time:
                days.append(row | {"start": start, "end": start + datetime.timedelta(days=1), "weight": 0})
    return rows + days


def with_dark_weekdays(rows, late):
    """Without a mode of weekdays, an outage's part of a week is dark on each day of that week."""
    day, copies = datetime.timedelta(days=1), []
    for row, monday in itertools.product(rows, [MONDAY + late + 7 * day * week for week in range(3)]):
        start, end = max(row["start"] or monday, monday), min(row["end"], monday + 7 * day)
        if row["weight"] < 1 and start < end < start + 7 * day:
            for shift in range(-7, 8):
                times = {"start": max(start + shift * day, monday)}
                copies.append(row | times | {"end": min(end + shift * day, monday + 7 * day), "weight": 0})
    return rows + copies


@pytest.mark.parametrize("seed", range(10))
def test_a_weight_is_the_share_of_the_cells_time_that_was_observed(seed):
    random = np.random.default_rng(seed)
    parts = [["hour-of-week"], ["hour"], ["date", "15min"], ["week", "weekday"], ["date"]][seed % 5]
    rows, late, closed = random_rows(random), 4 * (seed % 2), [datetime.date(2025, 3, 4)] * (seed % 3 == 0)
    observed, steps, seen = Counter(), Counter(), rows
    if parts[-1] in ("weekday", "date"):
        seen = with_dark_days(rows, datetime.timedelta(hours=late))
    if parts == ["hour"]:
        seen = with_dark_weekdays(rows, datetime.timedelta(hours=late))
    for step in range(288 * DAYS):
        time, day = (
            MONDAY + datetime.timedelta(hours=late) + step * STEP / 2,
            (MONDAY + step * STEP / 2).date(),
        )
        for station, fare in itertools.product(STATIONS, FARES * (day not in closed)):
            cell = station, fare, *(PARTS[part](day, time) for part in parts)
            observed[cell] += weight_at(seen, station, fare, time)
            steps[cell] += 1

    options = options_of(rows, day_starts=f"0{late}:00", closed=closed)
    first = (MONDAY - EPOCH).days
    folding = Folding(schema_of(parts, late > 0), options, range(first, first + DAYS))
    labels = [random.permutation(sorted(set(own))).tolist() for own in zip(*steps, strict=True)]
    found = folding.folded({mode: pa.array(labels[mode]) for mode in folding.modes})
    weights = dict(zip(map(tuple, found.cells.tolist()), found.weights, strict=True))
    assert list(weights) == sorted(weights) and len(weights) == len(found.cells) > 0
    for cell, count in steps.items():
        own = weights.get(tuple(labels[mode].index(cell[mode]) for mode in found.modes), 1)
        assert own == pytest.approx(observed[cell] / count), cell


@pytest.mark.parametrize("seed", range(6))
def test_a_row_is_dark_if_all_the_time_that_it_may_stand_for_is(seed):
    random = np.random.default_rng(seed)
    rows, count = random_rows(random), 1500
    stations, fares = random.choice([*STATIONS, "D"], count), random.choice(FARES, count)
    seconds = random.integers(0, 86400 * DAYS, count)
    seconds -= seconds % random.choice([1, 60, 900, 3600], count)

    def is_dark(station, fare, second):
        span = max(span for span in (1, 600, 900, 1800, 3600) if second % span == 0)
        times = (MONDAY + datetime.timedelta(seconds=each) for each in range(second, second + span, 300))
        return all(weight_at(rows, station, fare, time) == 0 for time in times)

    darkness, labels = Darkness(schema_of(), options_of(rows)), [pa.array(stations), pa.array(fares)]
    codes = {mode: darkness.codes(mode, labels[mode]) for mode in darkness.modes}
    found = darkness.covers(count, codes, seconds + 86400 * (MONDAY - EPOCH).days)
    assert found.tolist() == np.flatnonzero(list(map(is_dark, stations, fares, seconds))).tolist() != []


@pytest.mark.parametrize(
    ("part", "late", "ranges", "dark", "kept"),
    [
        ("hour", 0, [("A", 8.1, 8.9)], [8.1, 8.11, 8.89], [8, 8.09, 8.5, 8.9]),
        ("hour", 0, [("A", 8, 8.2), ("A", 8.2, 8.6), (None, 8.6, 9)], [8, 8.5], [9]),
        ("weekday", 0, [("A", 7, 8.6)], [0, 7, 8, 8.1, 23.9], [-0.1, 24]),
        ("date", 0, [("A", 0, 30)], [0, 24, 24.1, 47.9], [48]),
        ("date", 4, [("A", 25, 26)], [4, 24, 27.9], [3.9, 28]),
        ("date", 4, [("A", 4, 28)], [4, 24, 24.1], [3.9, 28]),
    ],
)
def test_rows_at_the_edges_of_ranges(part, late, ranges, dark, kept):
    hour = datetime.timedelta(hours=1)
    rows = [{"station": own, "start": MONDAY + a * hour, "end": MONDAY + b * hour} for own, a, b in ranges]
    options = options_of(rows, day_starts=f"0{late}:00")
    darkness, count = Darkness(schema_of([part], late > 0), options), len(dark + kept)
    seconds = np.round(3600 * np.array(dark + kept)).astype(int) + 86400 * (MONDAY - EPOCH).days
    codes = {0: darkness.codes(0, pa.array(["A"] * count))}
    assert darkness.covers(count, codes, on_service_days(seconds, options)).tolist() == [*range(len(dark))]


def ranges_in(options, schema=None):
    rows = matched(schema or schema_of(), options)
    times = [
        [str(EPOCH + datetime.timedelta(seconds=t))[5:16] if t < FOREVER else "" for t in own]
        for own in rows.times.tolist()
    ]
    return sorted(zip(rows.labels[0].take(rows.codes[0]).to_pylist(), *times, rows.weights, strict=True))


@pytest.mark.parametrize(
    "text",
    [
        "station,start,end,weight\n7,2025-03-03 08:00,2025-03-14,\nB,2025-03-04,2025-03-04 09:30:00,0.5\n",
        "\ufeffOutages\r\n\r\nStation;Start;End;Weight;Why\r\n"
        " 7 ;03.03.2025 08:00;14.03.2025 00:00;0;power\r\n"
        ';;;;\r\nB;04.03.2025 00:00;04.03.2025 09:30;0,5;"two gates;\r\nboth north"\r\n',
        ",station,start,end,weight\n0,7.0,3/3/2025 8:00 AM,3/14/2025,NA\n1,B,3/4/2025,3/4/2025 9:30 AM,.5",
        "end\tstart\tstation\tweight\n2025-03-13T23:00Z\t2025-03-03T07:00Z\t7\t0\n"
        "2025-03-04T09:30+01:00\t2025-03-04T00:00+01:00\tB\t0.5\n",
    ],
)
def test_a_list_is_read_as_people_save_it(tmp_path, text):
    (path := tmp_path / "outages.csv").write_bytes(text.encode())
    assert ranges_in(options_of(path, timezone="Europe/Paris")) == [
        ("7", "03-03 08:00", "03-14 00:00", 0),
        ("B", "03-04 00:00", "03-04 09:30", 0.5),
    ]


def test_a_list_may_have_one_column_or_no_rows(tmp_path):
    (path := tmp_path / "outages.csv").write_text(
        "date\n" + "".join(f"{2000 + n}-03-04\n" for n in range(7000))
    )
    assert len(matched(schema_of(["date"]), options_of(path)).labels[2]) == 7000
    path.write_text("station,start,end\n")
    assert Folding(schema_of(), options_of(path), [20150]).modes == ()


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("station,start\nA,2025-03-03", "both of the columns"),
        (
            "station,start,end\nA,2025-03-03,2025-03-04\nA,2025-03-03,2025-03-03",
            "line 3.*the end is excluded",
        ),
        ("station,start,end\nA,03/04/2025,03/05/2025", "line 2.*--date-order"),
        ("station,start,end\nA,2025-03-03,soon", "line 2, column 'end'"),
        ("station,weight\nA,50", "line 2.*from 0 to 1"),
        ("station,start,end\n#N/A,2025-03-03,2025-03-04", "line 2.*formula"),
        ("stop,start,end\nA,2025-03-03,2025-03-04", "'stop', which is none of the modes"),
        ("station,from,to\nA,2025-03-03,2025-03-04", "'from', which is none of the modes"),
        ("station,start,end\nA,2025-03-03T00:00Z,2025-03-04T00:00Z", "--timezone"),
    ],
)
def test_a_list_that_could_mean_something_else_is_refused(tmp_path, text, cause):
    (path := tmp_path / "outages.csv").write_text(text)
    with pytest.raises(InputError, match=cause):
        matched(schema_of(), options_of(path))


def test_a_row_that_names_a_column_which_is_no_mode_darkens_nothing():
    rows = [{"station": "A", "gate": 3}, {"station": "B", "gate": None}]
    found = matched(schema_of(others=("gate",)), options_of(rows))
    assert found.labels[0].take(found.codes[0]).to_pylist() == ["B"]
    assert found.notes == ["1 of its rows had no effect, since gate is not a mode"]


def test_a_later_list_adds_ranges_ends_them_and_takes_them_back():
    def listed(*rows):
        return options_of(
            [dict(zip(("station", "start", "end", "weight", "why"), row, strict=False)) for row in rows]
        ).unknown

    first = listed(
        ("A", "2025-03-03", None), ("B", "2025-03-03", "2025-03-04"), ("C", "2025-03-03", "2025-03-04")
    )
    second = listed(
        ("A", "2025-03-03", "2025-03-06", 0, "mended"),
        ("C", "2025-03-03", "2025-03-04", 1),
        ("B", "2025-03-08", None),
    )
    both = list_union.of_add(first, second, schema_of(), options_of(None))
    assert ranges_in(options_of(both)) == [
        ("A", "03-03 00:00", "03-06 00:00", 0),
        ("B", "03-03 00:00", "03-04 00:00", 0),
        ("B", "03-08 00:00", "", 0),
    ]
    assert list_union.of_add(both, second, schema_of(), options_of(None)) == both
