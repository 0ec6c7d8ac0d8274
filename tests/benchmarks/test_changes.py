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
