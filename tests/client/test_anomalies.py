"""The result is wrong in the same way on every working day, as one of low rank is."""

import numpy as np
import pyarrow as pa
import pytest

from elastic_cp import InputError, anomalies
from tests.client.handmade import write_result

STATIONS = [f"S{number}" for number in range(40)]
BY = ["station", "hour-of-week"]
HOURS = np.arange(168)
PEAKS = np.exp(-0.5 * (HOURS[:, None] % 24 - [8, 17]) ** 2) * np.where(HOURS < 120, 1, 0.2)[:, None] + 0.01
RATES = np.random.default_rng(0).gamma(1, 150, (len(STATIONS), 2)) @ PEAKS.T
BUSIEST = int(RATES.sum(axis=1).argmax())


@pytest.fixture
def result(tmp_path):
    """Of rank 1, so it cannot tell a station of the morning from one of the evening. It has no cards."""
    labels = {"card": ["a", "b", "c"], "station": STATIONS, "hour-of-week": HOURS.tolist()}
    margins = [np.full(3, 1 / 3), RATES.sum(axis=1) / RATES.sum(), RATES.sum(axis=0) / RATES.sum()]
    whole = write_result(
        tmp_path / "whole", labels, [each[:, None] for each in margins], [float(RATES.sum())]
    )
    return whole.strip(tmp_path / "stripped")


def week(rates, seed, stations=STATIONS):
    random = np.random.default_rng(seed)
    counts = random.poisson(rates * random.gamma(100, 0.01, rates.shape))
    station, hour = np.nonzero(counts)
    columns = {"station": np.array(stations)[station], "hour-of-week": hour, "count": counts[station, hour]}
    return pa.table({"card": ["new"] * len(hour), **columns})


@pytest.mark.parametrize("seed", range(5))
def test_an_ordinary_week_lists_almost_nothing(result, seed):
    expected = np.outer(RATES.sum(axis=1), RATES.sum(axis=0)) / RATES.sum()
    assert np.count_nonzero(np.abs(RATES - expected) > 5 * np.sqrt(expected)) > 300
    assert len(anomalies(result, week(RATES, seed), BY)) <= 2


@pytest.mark.parametrize("days", [[2], [1, 2], [6], [5, 6], range(7)])
def test_an_outage_comes_first_however_many_days_it_lasts(result, days):
    rates = RATES.copy()
    rates[BUSIEST, np.isin(HOURS // 24, days)] = 0
    first, *_ = found = anomalies(result, week(rates, 0), BY)
    assert first.labels["station"] == STATIONS[BUSIEST] and first.labels["hour-of-week"] // 24 in days
    share = RATES[:, first.labels["hour-of-week"]].sum() / RATES.sum()
    assert (first.observed, first.expected) == (0, pytest.approx(RATES[BUSIEST].sum() * share))
    assert [each.score for each in found] == sorted((each.score for each in found), reverse=True)
    by_day = anomalies(result, week(rates, 0), ["weekday", "station"])
    assert {tuple(each.labels.values()) for each in by_day} == {(day, STATIONS[BUSIEST]) for day in days}


def test_an_outage_comes_before_a_holiday_of_the_whole_network(result):
    rates = RATES * np.where(HOURS < 24, 0.2, 1)
    rates[BUSIEST, 48:72] = 0
    first, *others = anomalies(result, week(rates, 0), BY)
    assert first.observed == 0 and first.labels["hour-of-week"] // 24 == 2
    assert any(each.labels["hour-of-week"] < 24 for each in others)


def test_an_outage_at_a_station_too_quiet_for_any_hour_to_tell_is_found(tmp_path):
    rates = np.full((len(STATIONS), 168), 3.0)
    labels = {"card": ["a", "b", "c"], "station": STATIONS, "hour-of-week": HOURS.tolist()}
    even = [np.full((len(each), 1), 1 / len(each)) for each in labels.values()]
    result = write_result(tmp_path, labels, even, [float(rates.sum())])
    rates[7, 48:72] = 0
    (found,) = anomalies(result, week(rates, 0), BY)
    assert (found.labels["station"], found.labels["hour-of-week"] // 24) == ("S7", 2)


def test_a_new_label_is_unexpected_and_a_new_spelling_is_not(result):
    renamed = [name.lower() for name in STATIONS] + ["New"]
    (found,) = anomalies(result, week(np.vstack([RATES, RATES[0]]), 0, renamed), "station")
    assert (found.labels, found.expected) == ({"station": "New"}, 0)


@pytest.mark.parametrize(
    ("by", "cause"),
    [
        (["line"], "no mode"),
        (["card"], "without the mode"),
        ([], "one or more"),
        (["weekday", BY[1]], "different"),
    ],
)
def test_modes_that_cannot_be_compared_are_refused(result, by, cause):
    with pytest.raises(InputError, match=cause):
        anomalies(result, week(RATES, 0), by)
