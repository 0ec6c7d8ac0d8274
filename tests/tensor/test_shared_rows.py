"""Equal entries are the same rows only if the other columns agree; shared days are found in any order."""

import itertools
import random
from datetime import date, datetime, timedelta
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.client import tables
from elastic_cp.errors import InputError

from .reading_support import read, save
from .test_counted_once import NAMES, TIMED, TWICE, UNTIMED, look, taps

TIMETABLE = {"modes": ["station", "hour"], "value": "trains"}


def columns(rows):
    return dict(zip(NAMES, map(list, zip(*rows, strict=True)), strict=True))


def once_told(folder, **options):
    """For files that are byte for byte what overlapping exports could be."""
    with pytest.raises(InputError, match=r"share rows.*--allow-overlap"):
        look(folder, **options)
    return look(folder, **options, allow_overlap=True)


def timetable(day, planned):
    """Its first rows ran as planned."""
    cells = range(800)
    table = {"date": [date(2025, 3, 1) + timedelta(day) for _ in cells], "hour": [n % 20 for n in cells]}
    table["station"] = [f"S{n // 20}" for n in cells]
    return table | {"trains": [1 + n % 11 + (day if n >= planned else 0) for n in cells]}


@pytest.mark.parametrize("planned", [140, 250])
@pytest.mark.parametrize(("days", "suffixes"), [(3, ["parquet"]), (20, ["csv"]), (4, ["csv", "parquet"])])
def test_days_of_one_timetable_share_no_rows(tmp_path, planned, days, suffixes):
    for day in range(days):
        save(tmp_path / f"day-{day:02}.{suffixes[day % len(suffixes)]}", timetable(day, planned))
    assert look(tmp_path, **TIMETABLE) == 800 * days
    save(tmp_path / "again.csv", {name: cells[100:] for name, cells in timetable(1, planned).items()})
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, **TIMETABLE)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_days_that_begin_like_copies_are_added_up_only_on_request(tmp_path, suffix):
    for day in range(3):
        save(tmp_path / f"day-{day}.{suffix}", timetable(day, 800))
    with pytest.raises(InputError, match="--allow-overlap"):
        look(tmp_path, **TIMETABLE)
    assert look(tmp_path, **TIMETABLE, allow_overlap=True) == 2400


@pytest.mark.parametrize("spelling", ["%Y-%m-%d 00:00:00", "%d.%m.%Y", "%d-%m-%Y", "%Y-%m-%dT00:00:00.000Z"])
def test_a_date_in_another_spelling_or_a_running_number_sets_no_rows_apart(tmp_path, spelling):
    table = timetable(0, 800)
    save(tmp_path / "a.csv", table | {"n": range(1, 801)})
    part = {name: cells[300:] for name, cells in table.items()}
    save(tmp_path / "b.csv", part | {"date": [f"{day:{spelling}}" for day in part["date"]], "n": range(500)})
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, **TIMETABLE)


@pytest.mark.parametrize("has_column", [True, False])
def test_a_partition_beside_the_other_months_shares_no_rows(tmp_path, has_column):
    history = columns(taps(30_000)) | ({"month": ["2025-02"] * 30_000} if has_column else {})
    save(tmp_path / "history.parquet", history)
    save(tmp_path / "month=2025-03/part.parquet", columns(taps(500, 2)))
    assert look(tmp_path, modes=["card", "fare"]) == 30_500


def test_a_partition_beside_its_table_is_found_by_a_column_that_is_not_fitted(tmp_path):
    rows = taps(3000)
    save(tmp_path / "all.parquet", columns(rows))
    part = columns([row for row in rows if row[3] == "pass"])
    save(tmp_path / "fare=pass/part.parquet", {name: part[name] for name in NAMES[:3]})
    with pytest.raises(InputError, match=TWICE):
        read(tmp_path, modes=UNTIMED)


def exports_by_card(folder, last_of_first, first_of_second):
    rows = sorted(taps(8000), key=lambda row: row[0])
    save(folder / "a.csv", columns([row for row in rows if row[2].day <= last_of_first]))
    save(folder / "b.csv", columns([row for row in rows if row[2].day >= first_of_second]))


def test_exports_that_are_sorted_by_card_are_refused_if_they_share_a_day(tmp_path):
    exports_by_card(tmp_path, 5, 6)
    assert look(tmp_path, modes=TIMED) == 8000
    exports_by_card(tmp_path, 6, 6)
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, modes=TIMED)


def test_exports_that_are_sorted_by_card_are_refused_where_no_time_is_fitted(tmp_path):
    exports_by_card(tmp_path, 6, 6)
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, modes=UNTIMED)


def test_a_shuffled_copy_of_a_large_table_is_refused(tmp_path):
    rows = taps(100_000)
    for seed in range(2):
        save(tmp_path / f"{seed}.csv", columns(random.Random(seed).sample(rows, len(rows))))
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, modes=TIMED)


def calls(days, a_day):
    """A timetable. No two rows are equal, though the fitted entries repeat every day."""
    rows = range(days * a_day)
    table = {"date": [date(2025, 3, 1) + timedelta(n // a_day) for n in rows]}
    table |= {"hour": [n % a_day % 20 for n in rows], "station": [f"S{n % a_day // 20}" for n in rows]}
    return table | {"trains": [1 + n % a_day % 11 for n in rows]}


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize("seed", range(6))
def test_a_timetable_that_is_cut_by_size_shares_no_rows(tmp_path, suffix, seed):
    rng, a_day = random.Random(seed), 900
    table = calls(12, a_day)
    # Some parts begin just before midnight, so that their landmarks have two dates.
    cuts = [0, 3 * a_day - rng.randrange(1, 128), 6 * a_day - rng.randrange(128, 256), 8 * a_day + 400, None]
    for start, stop in itertools.pairwise(cuts):
        save(tmp_path / f"part-{start}.{suffix}", {name: cells[start:stop] for name, cells in table.items()})
    assert look(tmp_path, **TIMETABLE) == 12 * a_day

    start = cuts[rng.randrange(3)] + rng.randrange(1, 1500)
    save(tmp_path / f"again.{suffix}", {name: cells[start : start + 500] for name, cells in table.items()})
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, **TIMETABLE)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_a_late_day_of_a_long_timetable_is_found_again_behind_rows_that_are_left_out(tmp_path, suffix):
    table = calls(700, 900)
    table["trains"][5::1000] = [None] * 630
    part = {name: cells[-2000:] for name, cells in table.items()}
    save(tmp_path / f"a.{suffix}", {name: cells[:-2000] for name, cells in table.items()})
    save(tmp_path / f"b.{suffix}", part)
    assert look(tmp_path, **TIMETABLE, drop_incomplete=True) == 700 * 900 - 630
    save(tmp_path / f"c.{suffix}", {name: cells[-9000:-8000] for name, cells in table.items()})
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, **TIMETABLE, drop_incomplete=True)


@pytest.mark.parametrize("rows_a_file", [1800, 2000])
def test_one_table_in_memory_is_no_copy_of_itself(monkeypatch, rows_a_file):
    monkeypatch.setattr(tables, "_ROWS_A_FILE", rows_a_file)
    table = calls(7, 900)
    del table["date"]
    with tables.as_paths(table) as (folder,):
        assert look(folder, **TIMETABLE) == 6300


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize(("stations", "is_stamped"), [(24, False), (100, False), (100, True)])
def test_a_day_that_ends_one_export_and_begins_the_next_is_refused(tmp_path, suffix, stations, is_stamped):
    rng = random.Random(stations)
    days = [
        [(date(2025, 3, 3) + timedelta(day), f"S{n}", rng.randrange(1, 900)) for n in range(stations)]
        for day in range(15)
    ]

    def export(name, some):
        cells = zip(*itertools.chain(*some), strict=True)
        table = dict(zip(("date", "station", "taps"), cells, strict=True))
        stamps = {"exported": [max(table["date"])] * len(table["date"])} if is_stamped else {}
        save(tmp_path / f"{name}.{suffix}", table | stamps)

    export("a", days[:8])
    export("b", days[8:])
    assert look(tmp_path, modes=["date", "station"], value="taps") == 15 * stations
    export("b", days[7:])
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, modes=["date", "station"], value="taps")


@pytest.mark.parametrize(("kind", "before"), [(Decimal, 0), (float, 0), (int, 20)])
def test_months_are_set_apart_by_any_whole_number_in_any_column(tmp_path, kind, before):
    table = timetable(0, 800)
    del table["date"]
    table |= {f"c{column}": [f"v{n * (column + 1) % 997}" for n in range(800)] for column in range(before)}
    for month in (1, 2, 3):
        part = {name: cells[10 * month :] for name, cells in table.items()}
        save(tmp_path / f"{month}.parquet", part | {"month": [kind(202500 + month)] * len(part["hour"])})
    assert once_told(tmp_path, **TIMETABLE) == 2400 - 60


@pytest.mark.parametrize("kind", [Decimal, float])
def test_a_stored_index_of_any_type_or_a_rounded_fraction_sets_no_rows_apart(tmp_path, kind):
    table = timetable(0, 800)
    for name, start, digits in (("a", 0, 7), ("b", 300, 4)):
        part = {name: cells[start:] for name, cells in table.items()}
        part["index"] = [kind(10 * start + n) for n in range(start, 800)]
        part["latitude"] = [kind(str(round(51 + (n + 0.37) / 7919, digits))) for n in range(start, 800)]
        save(tmp_path / f"{name}.parquet", part)
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, **TIMETABLE)


def test_a_timetable_with_several_trips_an_hour_may_be_cut_by_size(tmp_path):
    cells = itertools.product(range(7), range(4), range(2), range(200))
    rows = [(date(2025, 3, 1 + day), f"T{hour}-{half}", f"S{n}", hour, 1) for day, hour, half, n in cells]
    for start in range(0, len(rows), 3400):
        part = zip(*rows[start : start + 3400], strict=True)
        names = "date", "trip", "station", "hour", "trains"
        save(tmp_path / f"{start}.csv", dict(zip(names, part, strict=True)))
    assert look(tmp_path, **TIMETABLE) == len(rows)


def test_files_of_the_stations_that_each_line_served_share_no_rows(tmp_path):
    rng, total = random.Random(0), 0
    for line in range(4):
        rows = [row for row in itertools.product(range(28), range(30)) if rng.random() < 0.97]
        served = {"date": [date(2025, 3, 1 + day) for day, _ in rows], "station": [f"S{n}" for _, n in rows]}
        save(tmp_path / f"line-{line}.csv", served)
        total += len(rows)
    assert once_told(tmp_path, modes=["date", "station"]) == total


def test_a_timetable_that_is_fitted_by_date_alone_may_be_cut_by_size(tmp_path):
    for trip in range(2):
        stops = [f"S{n}" for n in range(50 * trip, 400)]
        table = {"date": [date(2025, 3, 1)] * len(stops), "station": stops, "trip": [trip] * len(stops)}
        save(tmp_path / f"{trip}.csv", table)
    assert once_told(tmp_path, modes=["date", "station"]) == 750


def test_an_excerpt_in_text_with_rounded_fractions_is_found_in_its_table(tmp_path):
    table = timetable(0, 800) | {"km": [1 + n / 7919 for n in range(800)]}
    save(tmp_path / "a.parquet", table)
    part = {name: cells[300:] for name, cells in table.items()}
    save(tmp_path / "b.csv", part | {"km": [round(km, 2) for km in part["km"]]})
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, **TIMETABLE)


def test_a_band_of_hours_is_no_date_of_an_export(tmp_path):
    rng = random.Random(0)
    trains = [rng.randrange(1, 40) for _ in range(60)]
    for name, band, last in (("am", "07:00-09:00", 50), ("pm", "16:00-18:00", 60)):
        table = {"date": [date(2025, 3, 1)] * last, "station": [f"S{n}" for n in range(last)]}
        save(tmp_path / f"{name}.csv", table | {"trains": trains[:last], "band": [band] * last})
    assert once_told(tmp_path, modes=["date", "station"], value="trains") == 110


@pytest.mark.parametrize("period_s", [30, 60, 3600])
def test_logs_by_the_clock_are_read_once_told_or_if_folders_name_their_vehicles(tmp_path, period_s):
    for bus in range(3):
        times = [datetime(2025, 3, 3) + timedelta(seconds=period_s * (7 * bus + n)) for n in range(600)]
        save(tmp_path / f"flat/{bus}.csv", {"vehicle": [bus] * 600, "route": ["R1"] * 600, "time": times})
        save(tmp_path / f"deep/vehicle={bus}/log.csv", {"route": ["R1"] * 600, "time": times})
    modes = ["route", "time:hour-of-week"]
    assert once_told(tmp_path / "flat", modes=modes) == look(tmp_path / "deep", modes=modes) == 1800
    assert look(tmp_path / "flat", modes=modes, key=["vehicle", "time"]) == 1800


@pytest.mark.parametrize(("cells", "mean"), [(200, 0.3), (200, 40), (30_000, 0.05), (30_000, 2)])
@pytest.mark.parametrize("weeks", [2, 30])
def test_weekly_counts_whose_cells_recur_are_read_but_not_a_part_of_one_again(tmp_path, cells, mean, weeks):
    rng = np.random.default_rng(weeks)
    for week in range(weeks):
        seen = np.flatnonzero(rng.random(cells) < 0.9)
        table = {"card": seen // 20, "hour": seen % 20, "count": 1 + rng.poisson(mean, len(seen))}
        save(tmp_path / f"week-{week:02}.parquet", table)
    assert look(tmp_path) > 0.8 * cells * weeks
    save(tmp_path / "again.parquet", {name: own[::2] for name, own in table.items()})
    with pytest.raises(InputError, match=f"again.parquet and .*week-{weeks - 1:02}"):
        look(tmp_path)


def test_an_unfitted_column_in_another_encoding_hinders_nothing(tmp_path):
    for day in range(2):
        remarks = pa.array(["Z\xfcrich".encode("latin-1")] * 800).view(pa.string())
        pq.write_table(pa.table(timetable(day, 140) | {"remark": remarks}), tmp_path / f"{day}.parquet")
    assert look(tmp_path, **TIMETABLE) == 1600


@pytest.mark.parametrize(
    "stamps", [("a", ""), (0, 1), ("03.03.2025", "04.03.2025"), ("03Mar2025", "04Mar2025")]
)
@pytest.mark.parametrize("is_steady", [True, False])
def test_a_logs_exports_are_not_set_apart_by_their_stamps(tmp_path, stamps, is_steady):
    seconds = range(0, 54_000, 60) if is_steady else sorted(random.Random(0).choices(range(54_000), k=900))
    times = [datetime(2025, 3, 3) + timedelta(seconds=each) for each in seconds]
    for number, stamp in enumerate(stamps):
        table = {"export": [stamp] * 600, "route": ["R1"] * 600, "time": times[300 * number :][:600]}
        save(tmp_path / f"{number}.csv", table)
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, modes=["route", "time:hour-of-week"])
