"""The result is wrong in the same way on every working day, as one of low rank is."""

import numpy as np
import pyarrow as pa
import pytest

from elastic_cp import DaysLeftOut, InputError, anomalies
from tests.client.handmade import write_result

STATIONS = [f"S{number}" for number in range(40)]
BY = ["station", "hour-of-week"]
HOURS = np.arange(168)
PEAKS = np.exp(-0.5 * (HOURS[:, None] % 24 - [8, 17]) ** 2) * np.where(HOURS < 120, 1, 0.2)[:, None] + 0.01
RATES = np.random.default_rng(0).gamma(1, 150, (len(STATIONS), 2)) @ PEAKS.T
BUSIEST = int(RATES.sum(axis=1).argmax())


def fitted(folder, rates):
    """Of rank 1, so it cannot tell a station of the morning from one of the evening."""
    labels = {"card": ["a", "b", "c"], "station": STATIONS, "hour-of-week": HOURS.tolist()}
    margins = [np.full(3, 1 / 3), rates.sum(axis=1) / rates.sum(), rates.sum(axis=0) / rates.sum()]
    return write_result(folder, labels, [each[:, None] for each in margins], [float(rates.sum())])


@pytest.fixture
def result(tmp_path):
    return fitted(tmp_path / "whole", RATES).strip(tmp_path / "stripped", all_components=True)


def listed(result, rates, by=("station", "weekday"), **options):
    found = anomalies(result, week(rates, 0), by, **options)
    return {(each.labels["station"], each.labels.get("weekday")) for each in found}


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


def test_an_outage_comes_before_a_holiday_which_is_listed_once(result):
    rates = RATES * np.where(HOURS < 24, 0.2, 1)
    rates[BUSIEST, 48:72] = 0
    first, *others = anomalies(result, taps := week(rates, 0), BY)
    assert first.observed == 0 and first.labels["hour-of-week"] // 24 == 2
    (holiday,) = (each for each in others if each.labels["station"] != STATIONS[BUSIEST])
    assert holiday.labels == {"station": None, "hour-of-week": None, "weekday": 0}
    assert holiday.observed == taps.to_pandas().query("`hour-of-week` < 24")["count"].sum()
    assert holiday.expected == pytest.approx(RATES[:, :24].sum())


@pytest.mark.parametrize("day", [1, 3])
def test_an_outage_is_found_beside_several_holidays_and_on_one(result, day):
    rates = RATES * np.repeat([1, 1, 0.5, 0.1, 0.25, 1, 1], 24)
    rates[BUSIEST, day == HOURS // 24] = 0
    assert listed(result, rates) == {(None, 2), (None, 3), (None, 4), (STATIONS[BUSIEST], day)}


def test_the_outage_of_a_hub_with_most_of_the_taps_is_no_holiday(tmp_path):
    rates = RATES.copy()
    rates[BUSIEST] *= 30
    result = fitted(tmp_path, rates)
    rates[BUSIEST, 48:72] = 0
    assert listed(result, rates) == {(STATIONS[BUSIEST], 2)}


@pytest.mark.parametrize("by", [BY, ["station", "weekday"], ["station"]])
@pytest.mark.parametrize(
    ("hours", "note"),
    [
        (range(120), "on Saturday, Sunday;"),
        (range(48, 168), "on Monday, Tuesday;"),
        (range(4 * 24 + 13), "on Friday after 13:00, Saturday, Sunday;"),
        (range(12, 168), "on Monday before 12:00;"),
    ],
)
def test_what_the_input_does_not_cover_is_named_and_not_judged(result, by, hours, note):
    rates = RATES * np.isin(HOURS, hours)
    with pytest.warns(DaysLeftOut, match=note):
        assert listed(result, rates, by) == set()
        rates[BUSIEST] = 0
        assert {station for station, _ in listed(result, rates, by)} == {STATIONS[BUSIEST]}


def test_a_quiet_last_day_with_an_empty_night_is_a_holiday_and_no_gap(result):
    rates = RATES * np.where(HOURS < 144, 1, 0.02) * (HOURS < 166)
    assert listed(result, rates) == {(None, 6)}


def test_less_than_a_day_gets_no_all_clear(result):
    with pytest.raises(InputError, match="at least one whole day"):
        listed(result, RATES * (HOURS < 12))


def test_a_short_input_is_listed_once_where_no_mode_tells_the_days(tmp_path):
    labels, totals = {"card": ["a", "b", "c"], "station": STATIONS}, RATES.sum(axis=1)
    factors = [np.full((3, 1), 1 / 3), totals[:, None] / totals.sum()]
    result = write_result(tmp_path, labels, factors, [float(totals.sum())])
    (found,) = anomalies(result, week(RATES * (HOURS < 48), 0).drop("hour-of-week"), "station")
    assert found.labels == {"station": None}


def test_more_weeks_outvote_a_holiday_in_the_baseline_and_a_short_one_abstains(result, tmp_path):
    holiday = fitted(tmp_path / "holiday", RATES * np.where(HOURS < 24, 0.2, 1))
    short = fitted(tmp_path / "short", RATES * (HOURS < 120))
    assert listed(holiday, RATES) == {(None, 0)}
    assert listed(holiday, RATES, baselines=[result, result.path]) == set()
    assert listed(result, RATES, baselines=[short, short]) == set()
    assert listed(short, RATES, ["station"]) == {(None, 5), (None, 6)}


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


def test_a_day_is_listed_once_it_has_moved_by_more_than_the_other_days_do(result):
    steady, wet = np.array([1, 1, 1, 1, 0.8, 1, 1]), np.array([1.1, 0.75, 1.2, 0.9, 0.8, 1.15, 0.85])
    assert listed(result, RATES * np.repeat(steady, 24)) == {(None, 4)}
    assert listed(result, RATES * np.repeat(wet, 24)) == set()


@pytest.mark.parametrize("by", [["station"], ["station", "weekday"], BY])
def test_a_shift_of_the_whole_week_is_listed_once(result, by):
    (found,) = anomalies(result, week(0.8 * RATES, 0), by)
    assert found.labels == dict.fromkeys(by) and found.observed / found.expected == pytest.approx(
        0.8, abs=0.02
    )


def test_the_busiest_station_is_listed_where_it_loses_a_fifth(result):
    rates = RATES.copy()
    rates[BUSIEST] *= 0.8
    assert listed(result, rates, ["station"]) == {(STATIONS[BUSIEST], None)}
