"""A feed without cards or ids, whose times are whole minutes."""

import contextlib
import random

import pytest

from elastic_cp import InputError
from tests.cli.dataset_support import day, write

USUAL = {"no_key": True, "equal_rows_are_usual": True}


def taps(number, stations=10):
    draw = random.Random(number)
    minutes = sorted(draw.randrange(360, 1320) for _ in range(30_000))
    return [
        {"time": f"{day(number)} {own // 60:02}:{own % 60:02}:00", "station": f"S{draw.randrange(stations)}"}
        for own in minutes
    ]


@pytest.mark.parametrize("repeats", [100, 40, 0])
def test_the_last_rows_of_yesterday_do_not_count_twice(cluster, tmp_path, repeats):
    dataset, old = cluster.dataset(tmp_path.name), taps(0)
    dataset.add(write(tmp_path / "a.csv", old), modes=["station", "time"])
    write(tmp_path / "b.csv", old[len(old) - repeats :] + taps(1))
    with contextlib.suppress(InputError) if repeats else contextlib.nullcontext():
        assert dataset.add(tmp_path).rows == 60_000


@pytest.mark.parametrize("stations", [10, 200])
def test_nor_do_those_of_a_file_that_ends_within_a_quarter_of_an_hour(cluster, tmp_path, stations):
    dataset, rows = cluster.dataset(tmp_path.name), taps(0, stations)
    end = sum(row["time"] < f"{day(0)} 14:07" for row in rows)
    dataset.add(write(tmp_path / "a.csv", rows[:end]), modes=["station", "time"])
    with pytest.raises(InputError, match="would count twice"):
        dataset.add(write(tmp_path / "b.csv", rows[end - 50 :]))
    assert dataset.add(write(tmp_path / "b.csv", rows[end:])).rows == 30_000


def test_late_rows_that_equal_stored_ones_pass_on_the_users_word(cluster, tmp_path):
    dataset, rows = cluster.dataset(tmp_path.name), taps(0, 200)
    random.Random(0).shuffle(rows)
    dataset.add(write(tmp_path / "a.csv", rows[1000:]), modes=["station", "time"])
    write(tmp_path / "b.csv", rows[:1000] + taps(1, 200))
    with pytest.raises(InputError, match="--equal-rows-are-usual"):
        dataset.add(tmp_path)
    assert dataset.add(tmp_path, equal_rows_are_usual=True).rows == 60_000


@pytest.mark.parametrize("stored", [0, 60])
def test_late_rows_of_a_quiet_station_hide_no_repeats(cluster, tmp_path, stored):
    dataset, old = cluster.dataset(tmp_path.name), taps(0)
    quiet = [row | {"station": "quiet"} for row in random.Random(0).sample(old, 150 + stored)]
    dataset.add(write(tmp_path / "a.csv", old + quiet[150:]), modes=["station", "time"])
    with pytest.raises(InputError, match="would count twice"):
        dataset.add(write(tmp_path / "b.csv", old[-100:] + quiet[:150] + taps(1)))


@pytest.mark.parametrize("column", ["fare", "line", "serial", "export"])
def test_columns_that_tell_no_rows_apart_excuse_no_repeats(cluster, tmp_path, column):
    def written(name, rows, start):
        def cell(at, row):
            return {"fare": row["station"] + "f", "line": at, "serial": start + at, "export": name}[column]

        return write(tmp_path / name, [row | {column: cell(at, row)} for at, row in enumerate(rows)])

    dataset = cluster.dataset(tmp_path.name)
    dataset.add(written("a.csv", taps(0), 0), modes=["station", "time"], no_key=True)
    with pytest.raises(InputError, match="would count twice"):
        dataset.add(written("b.csv", taps(0)[-100:] + taps(1), 30_000))


CUTS = pytest.mark.parametrize(("stations", "cut"), [(20, 4650), (20, 2290), (400, 2250)])


def busy_minutes(stations):
    draw = random.Random(0)
    return [
        {
            "time": f"{day(0)} 07:{at // 300:02}:00",
            "station": f"S{draw.randrange(stations)}",
            "card": f"C{card}",
        }
        for at, card in enumerate(draw.sample(range(10**6), 9000))
    ]


@CUTS
def test_a_file_that_is_cut_within_a_busy_minute_passes_where_equal_rows_are_usual(
    cluster, tmp_path, stations, cut
):
    dataset, rows = cluster.dataset(tmp_path.name), busy_minutes(stations)
    dataset.add(write(tmp_path / "a.csv", rows[:cut]), modes=["station", "time"], **USUAL)
    assert dataset.add(write(tmp_path / "b.csv", rows[cut:])).rows == 9000


@CUTS
def test_repeats_at_a_cut_within_a_busy_minute_do_not_count_twice(cluster, tmp_path, stations, cut):
    dataset, rows = cluster.dataset(tmp_path.name), busy_minutes(stations)
    dataset.add(write(tmp_path / "a.csv", rows[:cut]), modes=["station", "time"], no_key=True)
    without_cards = [{"time": row["time"], "station": row["station"]} for row in rows]
    for wrong in (rows[cut - 30 :], without_cards[cut - 30 :]):
        with pytest.raises(InputError, match="would count twice"):
            dataset.add(write(tmp_path / "b.csv", wrong))


@pytest.mark.parametrize(
    ("time", "modes", "again"),
    [
        ("{} {:02}:00", ["card", "station", "time"], 2000),
        ("{} {:02}:{:02}", ["card", "station", "time"], 2000),
        ("{}", ["card", "station", "time"], 2000),
        ("{}", ["station", "time"], None),
    ],
)
def test_taps_with_coarse_times_do_not_count_twice_under_new_ids(cluster, tmp_path, time, modes, again):
    dataset, draw = cluster.dataset(tmp_path.name), random.Random(1)

    def of_day(number):
        rows = []
        for card in range(1500):
            at = time.format(day(number), draw.randrange(6, 22), card % 4 * 15)
            rows += [{"card": f"C{card}", "station": f"S{draw.randrange(6)}", "time": at}] * (
                1 + (card % 3 > 0)
            )
        return rows

    def export(name, rows):
        return write(tmp_path / name, [row | {"id": f"x{draw.getrandbits(128):x}"} for row in rows])

    dataset.add(export("a.csv", first := of_day(0)), modes=modes, no_key=True)
    with pytest.raises(InputError, match="would count twice"):
        dataset.add(export("b.csv", first[:again] + of_day(1)))


def test_cash_taps_with_whole_hours_pass_where_equal_rows_are_usual(cluster, tmp_path):
    dataset, count = cluster.dataset(tmp_path.name), 10_000
    for number in (0, 1):
        draw, rows = random.Random(number), []
        for at in range(count):
            hour, minute, second = map(draw.randrange, (24, 60, 60))
            card, minute, second = (
                (7, 0, 0) if draw.random() < 0.3 else (draw.randrange(100, 20_000), minute, second)
            )
            time, station = f"{day(0)} {hour:02}:{minute:02}:{second:02}", f"S{draw.randrange(5)}"
            rows.append({"card": card, "station": station, "time": time, "tx": 50 + number * count + at})
        words = {} if number else USUAL
        added = dataset.add(
            write(tmp_path / f"{number}.csv", rows), modes=["card", "station", "time"], **words
        )
    assert added.rows == 2 * count
