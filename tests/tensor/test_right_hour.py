"""A time is read right or refused."""

from datetime import date, timedelta

import pytest

from elastic_cp.errors import InputError

from .reading_support import read, write

JOINED = ["card", "day+clock:hour-of-week"]
MONDAY = date(2025, 3, 17)


def hours(path, modes=("card", "time:hour-of-week"), **options):
    return [row[1] for row in read(path, modes=modes, **options).rows]


def times(folder, *cells):
    return write(folder / "a.csv", "card,time\n" + "".join(f"1,{cell}\n" for cell in cells))


@pytest.mark.parametrize(("directives", "scale"), [("%H%M", 1), ("%H%M%S", 100)])
def test_clocks_that_are_kept_as_integers_lack_only_leading_zeros(tmp_path, directives, scale):
    minutes = range(0, 26 * 60)
    clock = [(minute // 60 * 100 + minute % 60) * scale for minute in minutes]
    path = write(tmp_path / "a.parquet", {"card": clock, "day": [MONDAY] * len(clock), "clock": clock})
    expected = [minute // 60 for minute in minutes]
    assert hours(path, JOINED, time_format=f"%Y-%m-%d {directives}") == expected
    assert hours(path, ["card", "clock:hour"], time_format=directives) == [hour % 24 for hour in expected]


@pytest.mark.parametrize(
    ("cell", "spelling"),
    [("20250317345", "%Y%m%d%H%M"), ("2025111 08", "%Y%m%d %H"), ("20250317 375", "%Y%m%d %H%M")],
)
def test_fields_that_touch_must_have_all_their_digits(tmp_path, cell, spelling):
    with pytest.raises(InputError, match="does not fit --time-format"):
        hours(times(tmp_path, cell), time_format=spelling)


def test_a_date_that_is_kept_as_an_integer_lacks_only_its_leading_zero(tmp_path):
    path = times(tmp_path, "1112025", "11012025")
    assert hours(path, ["card", "time:date"], time_format="%m%d%Y") == ["2025-01-11", "2025-11-01"]


@pytest.mark.parametrize(
    ("order", "day"), [("mdy", "2025-03-04"), ("dmy", "2025-04-03"), (None, "2025-04-03")]
)
def test_a_stated_order_holds_for_dates_with_points(tmp_path, order, day):
    assert hours(times(tmp_path, "03.04.2025 08:00"), ["card", "time:date"], date_order=order) == [day]


@pytest.mark.parametrize(("end", "hour"), [("Z", 9), (" UTC", 9), ("+0100", 8)])
def test_a_zone_that_is_written_out_in_the_format_is_a_zone(tmp_path, end, hour):
    path, spelling = times(tmp_path, f"20250317T131500{end}"), f"%Y%m%dT%H%M%S{end}"
    assert hours(path, time_format=spelling, timezone="America/New_York") == [hour]
    with pytest.raises(InputError, match="--timezone"):
        hours(path, time_format=spelling)


@pytest.mark.parametrize(
    ("day", "clock", "hour"),
    [
        (MONDAY, timedelta(hours=25, minutes=10), 25),
        ("3/17/2025 0:00", "08:15", 8),
        ("3/17/2025 0:00:00", timedelta(minutes=5), 0),
    ],
)
def test_dates_are_joined_to_clocks_as_tools_write_them(tmp_path, day, clock, hour):
    assert hours(write(tmp_path / "a.parquet", {"card": [1], "day": [day], "clock": [clock]}), JOINED) == [
        hour
    ]
