"""Files whose entries come by the clock are told apart by their other columns, and copies are not."""

import random
import uuid
from datetime import datetime, timedelta

import pytest

from elastic_cp.errors import InputError

from .reading_support import save
from .test_counted_once import TWICE, look

START = datetime(2025, 3, 3, 6)
BY_ROUTE = {"modes": ["route", "time:hour-of-week"]}


def log(vehicle, start_s, period_s=60, rows=600, kept=1.0):
    rng = random.Random(start_s)
    times = [START + timedelta(seconds=start_s + n * period_s) for n in range(rows) if rng.random() < kept]
    return {"vehicle": [vehicle] * len(times), "route": ["R1"] * len(times), "time": times}


@pytest.mark.parametrize("period_s", [30, 45, 55, 60, 90, 300, 3600])
@pytest.mark.parametrize(("buses", "suffix"), [(3, "csv"), (4, "parquet"), (17, "csv")])
def test_a_fleet_is_read_but_not_with_a_later_part_of_one_log(tmp_path, period_s, buses, suffix):
    names = ["7", "E12", "AB-12-CD", *(str(uuid.uuid5(uuid.NAMESPACE_OID, str(n))) for n in range(buses))]
    for bus in range(buses):
        save(tmp_path / f"{bus}.{suffix}", log(names[bus], 7 * bus * max(period_s, 60), period_s))
    assert look(tmp_path, **BY_ROUTE) == 600 * buses
    save(tmp_path / f"again.{suffix}", log(names[0], 300 * period_s, period_s))
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, **BY_ROUTE)


@pytest.mark.parametrize("others", [0, 16])
def test_a_patchy_log_is_not_a_part_of_a_whole_one(tmp_path, others):
    tables = [log(1, 0), log(2, 7, kept=0.3), *(log(3 + n, (n + 1) * 86400) for n in range(others))]
    for number, table in enumerate(tables):
        save(tmp_path / f"{number}.csv", table)
    assert look(tmp_path, **BY_ROUTE) == sum(len(table["time"]) for table in tables)


@pytest.mark.parametrize(
    "stamps",
    [
        ("a", ""),
        *(
            (START.strftime(form), (START + timedelta(days=1)).strftime(form))
            for form in (
                *("%Y-%m-%d %H:%M", "%d.%m.%Y", "%Y%m%d", "%Y%m%dT%H%M%SZ", "%Y%m%d%H%M"),
                *("%d-%b-%y", "%d %B %Y", "%d%b%Y", "%b %d %Y", "%s", "%s000"),
            )
        ),
    ],
)
def test_a_logs_exports_are_not_told_apart_by_their_dates_or_an_empty_column(tmp_path, stamps):
    for number, stamp in enumerate(stamps):
        save(tmp_path / f"{number}.csv", log(1, (1 - number) * 18000) | {"export": [stamp] * 600})
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, **BY_ROUTE)


@pytest.mark.parametrize("name", ["10.0.1.{}", "00:11:22:33:44:0{}", "00-11-22-33-44-0{}", "Mary {}"])
def test_a_vehicles_address_is_no_date(tmp_path, name):
    for bus in range(3):
        save(tmp_path / f"{bus}.csv", log(name.format(bus), 420 * bus))
    assert look(tmp_path, **BY_ROUTE) == 1800


@pytest.mark.parametrize("a_minute", [0.2, 0.5, 1, 1.5])
@pytest.mark.parametrize("seed", range(3))
def test_exports_of_random_arrivals_are_not_told_apart_by_their_numbers(tmp_path, a_minute, seed):
    rng = random.Random(seed)
    times = sorted(START + timedelta(seconds=rng.randrange(int(900 * 60 / a_minute))) for _ in range(900))
    for number in range(2):
        own = times[300 * number :][:600]
        save(tmp_path / f"{number}.csv", {"export": [number] * 600, "route": ["R1"] * 600, "time": own})
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, **BY_ROUTE)


@pytest.mark.xfail(strict=True, reason="but for a column's name these are the files of two vehicles")
def test_a_logs_exports_are_not_told_apart_by_their_numbers(tmp_path):
    for number in range(2):
        table = log(number, number * 18000)
        save(tmp_path / f"{number}.csv", {"export": table.pop("vehicle"), **table})
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, **BY_ROUTE)


@pytest.mark.parametrize(
    "slots",
    [
        [START.replace(hour=hour) for hour in range(24)],
        [f"2025-03-03T{hour:02}:00:00" for hour in range(24)],
        [
            f"{day}{part}"
            for day in ("Mo", "Tu", "We", "Th", "Fr", "Sa")
            for part in ("", " peak", " off-peak")
        ],
    ],
)
def test_files_for_slots_are_told_apart_though_one_slot_has_another_form(tmp_path, slots):
    for number, slot in enumerate(slots):
        table = {"slot": [slot] * 200, "stop": [n // 4 for n in range(200)], "line": list("abcd") * 50}
        save(tmp_path / f"{number}.csv", table)
    assert look(tmp_path, modes=["stop", "line"]) == 200 * len(slots)
