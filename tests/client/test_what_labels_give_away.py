"""Dates and ids are kept back by what they are, under a name that is harmless or in another language."""

import datetime
import hashlib
import uuid

import numpy as np
import pyarrow as pa
import pytest

from elastic_cp import inspect
from tests.client.handmade import random_matrices, write_result
from tests.client.test_privacy import STOPS, WEIGHTS, result_with, shared
from tests.client.test_report import numbered


def dates(days):
    return [datetime.date(1975, 1, 6) + datetime.timedelta(int(day)) for day in sorted(days)]


SCATTERED = dates(np.random.default_rng(0).choice(360, 60, replace=False))


def dated_by(folder, column, parts, days):
    labels = {part: days if part == "date" else list(range(7)) for part in parts}
    modes = [*(f"{column}:{part}" for part in parts), "station"]
    options = {"rank": 2, "loss": "poisson", "method": "elastic", "modes": modes}
    return result_with(folder, labels | STOPS, options=options, dates=days, dated_by=parts[0])


@pytest.mark.parametrize("part", ["date", "weekday"])
@pytest.mark.parametrize("column", ["Geburtsdatum", "fecha_alta", "生年月日", "expiry_date"])
def test_dates_that_no_name_calls_events_are_kept_back(tmp_path, column, part):
    assert "1975-" not in shared(dated_by(tmp_path, column, [part], dates(range(50))), tmp_path)


@pytest.mark.parametrize("days", [SCATTERED, dates(range(0, 9000, 3))])
@pytest.mark.parametrize("parts", [["date"], ["weekday"], ["hour-of-week"], ["date", "hour"]])
def test_dates_that_are_no_period_are_kept_back_under_any_name(tmp_path, parts, days):
    assert "1975-" not in shared(dated_by(tmp_path, "start_date", parts, days), tmp_path)


@pytest.mark.parametrize("written", [lambda day: day, str, lambda day: int(f"{day:%Y%m%d}")])
def test_so_are_such_labels_that_were_not_read_as_times(tmp_path, written):
    result = result_with(tmp_path, {"date": list(map(written, SCATTERED))} | STOPS)
    assert str(written(SCATTERED[5])) not in shared(result, tmp_path)


@pytest.mark.parametrize(
    ("column", "parts", "days"),
    [
        ("Zeitstempel", ["hour-of-week"], range(7)),
        ("Zeitstempel", ["date", "hour"], range(31)),
        ("started_at", ["date"], [-1800, *range(365)]),
        ("starttime", ["date"], range(365)),
        ("time", ["weekday"], [-1800, 0, 1, 2, 4, 5, 6, 900]),
        ("tpep_pickup_datetime", ["date"], [day for day in range(365) if day % 7 < 5 and day % 50]),
        ("month", ["date"], [round(30.4 * month) for month in range(36)]),
    ],
)
def test_the_dates_of_a_period_are_shown(tmp_path, column, parts, days):
    result = dated_by(tmp_path, column, parts, dates(days))
    assert result.hidden_modes() == {} and result.strip(tmp_path / "stripped").summary.dates == dates(days)


IDS = {
    "hashes": [hashlib.sha256(bytes([number])).hexdigest()[:20] for number in range(30)],
    "uuids": [str(uuid.uuid5(uuid.NAMESPACE_OID, str(number))) for number in range(30)],
    "telephones": [447700900000 + 7 * number for number in range(30)],
    "named": numbered("card-{}x", 30),
}


@pytest.mark.parametrize("form", IDS)
@pytest.mark.parametrize("mode", ["origin", "fare"])
def test_ids_are_kept_back_by_their_form(tmp_path, mode, form):
    text = shared(result_with(tmp_path, {mode: IDS[form]} | STOPS), tmp_path)
    assert not any(str(label) in text for label in IDS[form])


@pytest.mark.parametrize("is_twin", [True, False])
def test_a_mode_with_one_label_for_each_person_is_kept_back(tmp_path, is_twin):
    labels = {"card": numbered("A{}", 40), "gate": numbered("B{}", 40)} | STOPS
    cards, gates, stops = random_matrices(labels, 2)
    result = write_result(tmp_path, labels, [cards, cards[::-1] if is_twin else gates, stops], WEIGHTS)
    assert ("gate" in result.hidden_modes()) == is_twin


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a result does not say who has which label")
def test_cards_that_are_numbered_and_named_as_stations_are(tmp_path):
    assert "origin" in result_with(tmp_path, {"origin": list(range(5000, 5050))} | STOPS).hidden_modes()


def test_inspect_shows_no_card_where_there_are_more_stops_than_cards():
    rows = pa.table({"card": numbered("P{}", 5) * 8, "station": numbered("S{}", 40)})
    assert [mode.busiest for mode in inspect(rows, 2, modes=["card", "station"]).modes] == [(), ()]


SPELLINGS = {
    "slashes": lambda days: [f"{day:%d/%m/%Y}" for day in days],
    "american": lambda days: [f"{day.month}/{day.day}/{day.year} 12:00:00 AM" for day in days],
    "words": lambda days: [f"{day:%d %B %Y}" for day in days],
    "one unknown": lambda days: ["unknown", *map(str, days)],
    "with a zone": lambda days: [
        datetime.datetime(*day.timetuple()[:3], tzinfo=datetime.UTC) for day in days
    ],
    "with a clock": lambda days: [f"{day} 09:30" for day in days],
}


@pytest.mark.parametrize("spelling", SPELLINGS)
@pytest.mark.parametrize("are_peoples", [True, False])
def test_dates_are_judged_alike_however_they_are_spelled(tmp_path, spelling, are_peoples):
    labels = SPELLINGS[spelling](SCATTERED if are_peoples else dates(range(60)))
    assert ("1975" in shared(result_with(tmp_path, {"hire_date": labels} | STOPS), tmp_path)) != are_peoples


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a result does not say who has which date")
def test_peoples_dates_that_fill_a_calendar_under_a_plain_name_are_kept_back(tmp_path):
    """Each of 3,000 cards began on one of these days."""
    labels = {"card": numbered("A{}", 3000), "start_date": dates(range(300))} | STOPS
    assert "start_date" in result_with(tmp_path, labels).hidden_modes()


@pytest.mark.parametrize("mode", ["hour", "time", "peak_period"])
def test_a_periods_hours_are_shown_as_timestamps_too(tmp_path, mode):
    hours = [datetime.datetime(2025, 3, 3) + datetime.timedelta(hours=hour) for hour in range(336)]
    assert result_with(tmp_path, {mode: hours} | STOPS).hidden_modes() == {}


def test_so_are_scattered_dates_in_a_spelling_that_needs_a_format(tmp_path):
    labels = [f"{day.year}年{day.month}月{day.day}日" for day in SCATTERED]
    assert "hire_date" in result_with(tmp_path, {"hire_date": labels} | STOPS).hidden_modes()


def with_format(folder, labels, time_format):
    options = {"rank": 2, "loss": "poisson", "method": "elastic", "time_format": time_format}
    return result_with(folder, labels | STOPS, options=options)


EPOCH = datetime.date(1970, 1, 1)
FORMATS = [
    (None, lambda day: f"{day.year}年{day.month}月{day.day}日"),
    (None, lambda day: f"{day.day}. {day.month}. {day.year}"),
    (None, lambda day: f"{day:%d%b%Y}:00:00:00".upper()),
    ("%d%m%Y", lambda day: f"{day:%d%m%Y}"),
    ("%d%m%Y", lambda day: int(f"{day:%d%m%Y}")),
    ("%y%m%d%H%M", lambda day: f"{day:%y%m%d}0000"),
    ("%Y-%j", lambda day: f"{day:%Y-%j}"),
    ("%Y-%j", lambda day: f"{day:%d/%m/%Y}"),
    ("excel", lambda day: (day - EPOCH).days + 25569),
    ("excel", lambda day: (day - EPOCH).days + 25569.0),
    ("unix-ms", lambda day: (day - EPOCH).days * 86_400_000),
]


@pytest.mark.parametrize(("time_format", "written"), FORMATS)
@pytest.mark.parametrize("are_peoples", [True, False])
def test_dates_are_read_with_any_marks_and_by_the_jobs_format(tmp_path, time_format, written, are_peoples):
    labels = list(map(written, SCATTERED if are_peoples else dates(range(60))))
    assert bool(with_format(tmp_path, {"hire_date": labels}, time_format).hidden_modes()) == are_peoples


@pytest.mark.parametrize("time_format", ["unix", "unix-ms", "excel"])
def test_peoples_dates_as_numbers_are_kept_back_beside_times_that_are_counted(tmp_path, time_format):
    labels = [0, *(int(f"{day:%Y%m%d}") for day in SCATTERED)]
    assert "hire_date" in with_format(tmp_path, {"hire_date": labels}, time_format).hidden_modes()


@pytest.mark.parametrize(
    "written",
    [
        "w/c {0.day} {0:%b %Y}".format,
        "Week commencing {0.day} {0:%B %Y}".format,
        "{0:%A} {0.day} {0:%B %Y}".format,
        "{0.day}th {0:%B %Y}".format,
        "{0:%B} {0.day}th, {0.year}".format,
        "{0:%d%b%y}".format,
        "{0:%B} {0.day}th {0.year}".format,
        "{0:%b}. {0.day}, {0.year}".format,
        "{0:%a %b %d %H:%M:%S %Y}".format,
        "{0:%b-%d-%y}".format,
        "{0.day} {0:%b %y}".format,
        "{0:%d/%B/%y}".format,
        "{0:%Y-%b-%d}".format,
        "D{0:%d %b %Y}".format,
        lambda day: f"{day - datetime.timedelta(6):%d %b} - {day:%d %b %Y}",
    ],
)
@pytest.mark.parametrize("are_peoples", [True, False])
def test_dates_among_words_are_judged_as_plain_ones(tmp_path, written, are_peoples):
    labels = list(map(written, SCATTERED if are_peoples else dates(range(0, 364, 7))))
    assert bool(with_format(tmp_path, {"week": labels}, None).hidden_modes()) == are_peoples


def test_dates_that_cannot_be_read_are_kept_back(tmp_path):
    labels = [f"{day} de {month} de 1984" for day, month in ((3, "enero"), (9, "mayo"), (30, "julio"))]
    assert "hire_date" in result_with(tmp_path, {"hire_date": labels} | STOPS).hidden_modes()


@pytest.mark.parametrize("time_format", [None, "excel", "unix", "%d%m%Y", "%H%M"])
def test_times_that_are_no_dates_are_shown_under_any_format(tmp_path, time_format):
    labels = {
        "peak_period": [1, 2, 5, 9],
        "week": [f"Week {number} 2024" for number in range(1, 53)],
        "month": ["Jan 2024", "2024-02", "März 2024"],
        "quarter": ["1st quarter 2024", "2nd quarter 2024", "3rd quarter 2024"],
        "season": ["1. Quartal 2024", "2. Quartal 2024", "3. Quartal 2024"],
        "fiscal_week": [f"{day} to {day + datetime.timedelta(6)}" for day in dates(range(0, 70, 7))],
        "trip_week": [f"W{n + 1:02d} {day:%b %Y}" for n, day in enumerate(dates(range(0, 364, 7)))],
        "trip_month": ["Q1 Feb 2024", "Q1 Mar 2024", "Q2 Apr 2024"],
        "band_time": [f"{hour:02d}:10-{hour + 1:02d}:10" for hour in range(24)],
        "tap_time": [f"{hour:02d}:{hour:02d}:05" for hour in range(24)],
        "minute": list(range(0, 10080, 15)),
    }
    for mode, own in labels.items():
        assert with_format(tmp_path / mode, {mode: own}, time_format).hidden_modes() == {}


@pytest.mark.parametrize(
    ("form", "is_shown"),
    [
        *((form, True) for form in ("Cardiff Bay stand {}", "Holborn platform B{}", "Ticket gate {}")),
        *((form, False) for form in ("card {} gate 3", "stop 3 rider {}", "smartcard {}")),
    ],
)
def test_a_places_number_is_no_persons(tmp_path, form, is_shown):
    assert (result_with(tmp_path, {"stop": numbered(form, 30)} | STOPS).hidden_modes() == {}) == is_shown
