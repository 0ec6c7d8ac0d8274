"""A small seeded part of the calibration of the comparison."""

import numpy as np
import pytest

from benchmarks import changes


@pytest.mark.parametrize("name", ["counting noise", "parties of three", "amounts", "stations vary 1% a week"])
def test_seven_earlier_weeks_meet_the_targets(name):
    tally = changes.generated(changes.FEEDS[name], 7, seed=7, trials=20)
    assert sum(tally.reports) <= 1 and 0.9 <= np.mean(tally.held) <= 0.99
    assert sum(tally.found) >= 19 and sum(tally.sized) >= 19


@pytest.mark.parametrize("name", ["counting noise", "parties of three", "amounts", "weather of 3% a day"])
def test_one_earlier_week_lists_nothing_that_has_not_changed(name):
    tally = changes.generated(changes.FEEDS[name], 1, seed=7, trials=20)
    assert sum(tally.reports) <= 1 and 0.9 <= np.mean(tally.held) <= 0.99


def test_random_halves_of_uneven_days_list_nothing():
    random = np.random.default_rng(7)
    cells = random.poisson(random.lognormal(2, 1.5, (60, 2, 1)) * random.lognormal(0, 0.4, (60, 2, 28)))
    tally = changes.halves(cells, 1, seed=7, trials=20)
    assert sum(tally.reports) <= 1 and 0.9 <= np.mean(tally.held) <= 0.99


@pytest.mark.parametrize("event", ["an earlier holiday", "an outage", "a clock change"])
def test_one_disturbed_day_lists_nothing_and_hides_nothing(event):
    tally = changes.disturbed(event, 7, seed=7, trials=20)
    assert sum(tally.reports) <= 1 and 0.9 <= np.mean(tally.held) <= 0.99 and sum(tally.found) >= 18


def test_the_hour_of_a_clock_change_is_no_change_of_its_weekday():
    assert sum(changes.disturbed("a clock change", 1, seed=7, trials=100).reports) <= 2


def test_intervals_hold_with_one_earlier_week_where_fares_vary():
    assert np.mean(changes.generated(changes.FEEDS["fares vary 3% a week"], 1, seed=7, trials=40).held) >= 0.9


@pytest.mark.parametrize("name", ["counting noise", "fares vary 3% a week", "weather of 3% a day"])
@pytest.mark.parametrize("earlier", [7, 1])
def test_a_change_of_the_stated_size_is_found_nine_times_in_ten(name, earlier):
    assert sum(changes.stated(changes.FEEDS[name], earlier, seed=7, trials=20).sure) >= 18


@pytest.mark.xfail(strict=True, reason="a change of 15% is too near what such fares ordinarily do")
def test_planted_changes_are_found_where_fares_vary():
    assert (
        np.mean(changes.generated(changes.FEEDS["fares vary 3% a week"], 7, seed=7, trials=20).found) >= 0.95
    )
