"""The dates of a column that speaks of people are kept back, whichever common word it uses for them."""

import datetime

import pytest

from tests.client.test_privacy import STOPS, result_with, shared

DATES = [datetime.date(1975, 1, 1) + datetime.timedelta(17 * number) for number in range(30)]


def dated_by(folder, column):
    return result_with(
        folder,
        {"date": DATES} | STOPS,
        options={"rank": 2, "loss": "poisson", "method": "elastic", "modes": [f"{column}:date", "station"]},
        dates=DATES,
        dated_by="date",
    )


@pytest.mark.parametrize(
    "column",
    [
        *("subscriber_since", "SubscriptionStart", "student_from", "patient_admitted", "resident_from"),
        *("visitor_first_seen", "commuter_since", "activeSince", "signup_date", "registration_date"),
    ],
)
def test_peoples_dates_are_not_shared(tmp_path, column):
    assert "1975-" not in shared(dated_by(tmp_path, column), tmp_path)


@pytest.mark.parametrize("column", ["tap_time", "service_date", "hire_start", "register_time"])
def test_the_dates_of_events_are_shown(tmp_path, column):
    assert dated_by(tmp_path, column).hidden_modes() == {}


@pytest.mark.parametrize("mode", ["subscriber_type", "residential_zone", "commuter_line"])
def test_kinds_and_places_with_such_words_are_shown(tmp_path, mode):
    assert result_with(tmp_path, {mode: ["x", "y"]} | STOPS).hidden_modes() == {}
