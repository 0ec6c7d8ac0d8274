"""Labels are in no report and no stripped result until their mode is named."""

import datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError
from elastic_cp.client.results.privacy import has_long_number
from elastic_cp.client.results.summary import Origin
from tests.client.handmade import even_matrices, labels_in, write_result
from tests.client.test_report import Page, numbered

WEIGHTS = [3000.0, 1000.0]
STOPS = {"station": ["a", "b", "c"]}


def result_with(folder, labels, **changes):
    return write_result(folder / "whole", labels, even_matrices(labels, 2), WEIGHTS, **changes)


def shared(result, folder, **options):
    """All text of the report, of the stripped result, and of its report."""
    stripped = result.strip(folder / "stripped", overwrite=True, **options)
    tables = [str(labels_in(path)) for path in stripped.path.rglob("*.parquet")]
    files = [result.report(**options), stripped.report(), stripped.path / "result.json"]
    return "\n".join([*tables, *(path.read_text() for path in files)])


@pytest.mark.parametrize(
    "mode",
    [
        *("pass_day_id", "uid_day", "oyster_day", "pan_date", "id_week", "card_type", "fare_id", "gate"),
        *("start_station", "stations", "Fahrgast", "hour", "weekday", "uid_hour", "15min", "date"),
    ],
)
def test_ids_under_any_other_name_are_hidden_until_it_is_named(tmp_path, mode):
    result = result_with(tmp_path, {mode: numbered("551234701{}-0315", 60)} | STOPS)
    assert "551234701" not in shared(result, tmp_path)
    assert f"--public {mode}" in Page(result.report()).text
    assert "551234701" in shared(result, tmp_path, public=mode)
    assert "551234701" in Page(tmp_path / "stripped/report.html").text


@pytest.mark.parametrize(
    ("mode", "labels", "is_shown"),
    [
        *((mode, numbered("4900000001{}", 30), True) for mode in ("stop", "Route", "line", "FARE", "origin")),
        ("hour", list(range(168)), True),
        ("hour_of_week", list(range(168)), True),
        ("Hour of day", numbered("{:02d}", 24), True),
        ("quarter_hour", list(range(96)), True),
        ("day_of_week", list(range(1, 8)), True),
        ("day_name", ["Mon", "Tue", "Sunday"], True),
        ("weekday", ["Mon", "Tue", "Ann"], False),
        ("hour", list(range(5000, 5050)), False),
        ("badge_hour", list(range(50)), False),
        ("gate", list(range(5000, 5050)), False),
    ],
)
def test_what_is_shown_unnamed(tmp_path, mode, labels, is_shown):
    assert (result_with(tmp_path, {mode: labels} | STOPS).hidden_modes() == {}) == is_shown


def test_hiding_comes_before_naming_and_a_wrong_name_is_refused(tmp_path):
    result = result_with(tmp_path, {"origin": ["x", "y", "z"]} | STOPS, public=["origin"])
    assert list(result.hidden_modes(show="origin", hide=["origin", "station"])) == ["origin", "station"]
    with pytest.raises(InputError, match="no mode 'orign'"):
        result.report(public="orign")


def test_last_weeks_labels_go_with_their_mode(tmp_path):
    origin = Origin("", "a", 1, WEIGHTS)
    result = result_with(tmp_path, STOPS | {"origin": list("nopqrstuvwxyz")}, warm_start=origin)
    (result.path / "previous").mkdir()
    earlier = pa.table({"label": ["x", "ann@example.org"], "c0": [0.5, 0.5], "c1": [0.5, 0.5]})
    pq.write_table(earlier, result.path / "previous/origin.parquet")
    assert "ann@example.org" not in shared(result, tmp_path)


@pytest.mark.parametrize("dated_by", [None, "start_date"])
def test_the_dates_of_a_hidden_mode_are_not_given_as_the_period(tmp_path, dated_by):
    dates = [datetime.date(1961, 1, 1) + datetime.timedelta(n) for n in range(40)]
    origin = Origin("", "a", 1, WEIGHTS, [dates[0], dates[-1]])
    options = {"method": "elastic", "since": "1961-01-01"}
    result = result_with(
        tmp_path,
        {"start_date": dates} | STOPS,
        dates=dates,
        dated_by=dated_by,
        warm_start=origin,
        options=options,
    )
    assert "1961" not in shared(result, tmp_path)
    assert "1961-01-20" in shared(result, tmp_path, public="start_date")


def test_an_address_is_a_long_number():
    assert all(
        map(
            has_long_number,
            ["2001:db8::1:a", "[fe80::1]", "10.0.0.5", "ab:cd:ef:1a:2b:3c", "AB-CD-EF-1A-2B-3C"],
        )
    )
    assert not any(
        map(has_long_number, ["de:081:61", "Bank::East", "08:15", "Cafe: Bede", "A-B-C", "1001 → 1002"])
    )
