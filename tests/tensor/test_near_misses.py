"""One odd column, cell or spelling does not switch a check off."""

import random
from datetime import datetime, timedelta

import pytest

from elastic_cp.errors import InputError

from .reading_support import read, save, write
from .test_counted_once import TWICE, look

COPY = f"{TWICE}|the same entries"


def taps():
    rng = random.Random(0)
    ranges = {"card": (1, 900), "stop": (1, 40), "ticket": (10**17, 10**18)}
    return {name: [rng.randrange(*ends) for _ in range(900)] for name, ends in ranges.items()}


def save_both(folder, table, skipped, first, second):
    save(folder / "a.csv", table | first)
    save(folder / "b.csv", {name: cells[skipped:] for name, cells in (table | second).items()})


def exported(day):
    return {"exported": [f"2025-03-{day} 06:00"] * 900}


@pytest.mark.parametrize("skipped", [0, 300])
def test_hourly_counts_that_were_exported_twice_are_refused(tmp_path, skipped):
    times = [datetime(2025, 3, 3) + timedelta(hours=n // 30) for n in range(900)]
    table = {"station": [n % 30 for n in range(900)], "time": times, "n": taps()["stop"]}
    save_both(tmp_path, table, skipped, exported(10), exported(11))
    with pytest.raises(InputError, match=COPY):
        look(tmp_path, modes=["station", "time:hour-of-week"], value="n")


@pytest.mark.parametrize("skipped", [0, 300])
def test_a_copy_whose_long_numbers_lost_digits_counts_once_by_its_key(tmp_path, skipped):
    table = taps() | {"tap": range(900)}
    save_both(tmp_path, table, skipped, {}, {"ticket": [n // 1000 * 1000 for n in table["ticket"]]})
    assert look(tmp_path, modes=["card", "stop"], key=["tap"]) == 900


def test_a_copy_without_dates_is_refused_whatever_its_other_columns_hold(tmp_path):
    save_both(tmp_path, taps(), 0, exported(10), exported(11))
    with pytest.raises(InputError, match=COPY):
        look(tmp_path, modes=["card", "stop"])


def test_a_later_part_without_dates_is_refused_though_it_was_exported_later(tmp_path):
    save_both(tmp_path, taps(), 300, exported(10), exported(11))
    with pytest.raises(InputError, match=COPY):
        look(tmp_path, modes=["card", "stop"])


@pytest.mark.parametrize("marker", ["1e9", "1E+9"])
@pytest.mark.parametrize("suffix", ["parquet", "csv"])
@pytest.mark.parametrize("kind", [float, int])
def test_a_marker_may_have_an_exponent_of_one_digit(tmp_path, marker, suffix, kind):
    table = {"card": list("abc"), "stop": list("xyx"), "n": [kind(n) for n in (1, 10**9, 2)]}
    save(path := tmp_path / f"a.{suffix}", table)
    assert read(path, value="n", missing=[marker], drop_incomplete=True).dropped == 1


@pytest.mark.parametrize(("doubled", "last"), [(21, 22), (25, 40), (39, 40)])
def test_a_doubled_quote_does_not_vouch_for_the_ditto_marks_around_it(tmp_path, doubled, last):
    notes = {20: '"', doubled: 'gate 36"" wide', last: '"'}
    rows = "".join(f"{n},{n % 7},{notes.get(n, 'ok')}\n" for n in range(50))
    with pytest.raises(InputError, match="quote"):
        read(write(tmp_path / "a.csv", "card,stop,note\n" + rows), modes=["card", "stop"])


def hours(folder, clock):
    cell = clock.replace("%H", "08").replace("%M", "10").replace("%S", "00")
    path = write(folder / "a.csv", f"stop,t\nElm,20250303T{cell}\n")
    found = read(path, modes=["stop", "t:hour"], time_format=f"%Y%m%dT{clock}", timezone="UTC")
    return [row[1] for row in found.rows]


@pytest.mark.parametrize("clock", ["%H%M-05", "%H-0500", "%H-05:00", "%H.%M-05", "%H-%M-%S-05"])
def test_a_western_offset_may_follow_any_clock(tmp_path, clock):
    assert hours(tmp_path, clock) == [13]


@pytest.mark.parametrize("clock", ["%H-05", "%H-%M-05"])
def test_what_may_be_an_offset_or_a_field_of_the_clock_is_refused(tmp_path, clock):
    with pytest.raises(InputError, match="%z"):
        hours(tmp_path, clock)
