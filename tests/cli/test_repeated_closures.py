"""What happens at the same hours of several days is a change, and no habit of the model's."""

import warnings

import numpy as np
import pandas as pd
import pytest

from elastic_cp import CellsLeftOut, anomalies, fit
from tests.cli.travellers import BY_HOUR, later, taps
from tests.client.handmade import write_result
from tests.client.test_anomalies import BUSIEST, HOURS, RATES, STATIONS, week

HOURLY = ["station", "hour-of-week"]
QUESTIONS = [HOURLY, ["station", "weekday"], ["station"]]
ROWS = later(taps(seed=1, scale=8))
HUB, TIME = ROWS["station"].mode()[0], ROWS["time"].dt


def fitted(cluster, folder, modes):
    taps(scale=8).to_parquet(folder / "earlier.parquet")
    return fit(folder / "earlier.parquet", 3, folder / "result", modes=modes, cluster=cluster, seed=0)


@pytest.fixture(scope="module")
def result(cluster, tmp_path_factory):
    return fitted(cluster, tmp_path_factory.mktemp("closures"), BY_HOUR)


def mornings(days):
    return (ROWS["station"] == HUB) & TIME.hour.between(7, 9) & (TIME.day_of_week < days)


def stations(found):
    return {each.labels["station"] for each in found}


@pytest.mark.parametrize("by", QUESTIONS)
@pytest.mark.parametrize("days", [0, 1, 3, 5])
def test_a_station_that_is_shut_every_morning_is_listed(result, days, by):
    assert stations(anomalies(result, ROWS[~mornings(days)], by)) == ({HUB} if days else set())


def test_it_is_listed_where_days_and_hours_are_two_modes(cluster, tmp_path):
    result = fitted(cluster, tmp_path, ["card", "station", "time:weekday", "time:hour"])
    found = anomalies(result, ROWS[~mornings(5)], ["station", "weekday"])
    assert {tuple(each.labels.values()) for each in found} == {(HUB, day) for day in range(5)}
    found = anomalies(result, ROWS[~mornings(5)], ["hour", "station", "weekday"])
    assert {(each.labels["station"], each.labels["weekday"]) for each in found} == {
        (HUB, d) for d in range(5)
    }
    assert {each.labels["hour"] for each in found} <= {7, 8, 9}


def test_a_daily_crowd_and_a_daily_move_are_listed(result):
    crowd = pd.concat([ROWS, *[ROWS[mornings(5)]] * 3])
    moved = ROWS.assign(time=ROWS["time"] + pd.to_timedelta(mornings(5) * 4, "h"))
    for rows in (crowd, moved):
        assert stations(anomalies(result, rows, HOURLY)) == {HUB}


def exact_model(folder, rates):
    """A component for each station, and no earlier input."""
    labels = {"card": ["a", "b", "c"], "station": STATIONS, "hour-of-week": HOURS.tolist()}
    totals = rates.sum(axis=1)
    factors = [np.full((3, len(rates)), 1 / 3), np.eye(len(rates)), rates.T / totals]
    return write_result(folder, labels, factors, totals.tolist())


IS_MORNING = (HOURS < 120) & np.isin(HOURS % 24, [7, 8, 9])


@pytest.mark.filterwarnings("error::elastic_cp.CellsLeftOut")
@pytest.mark.parametrize("by", QUESTIONS)
def test_a_model_alone_shows_it_where_the_stations_total_has_fallen(tmp_path, by):
    result, rates = exact_model(tmp_path, RATES), RATES.copy()
    assert not anomalies(result, week(rates, 0), by)
    rates[BUSIEST, IS_MORNING] = 0
    assert stations(anomalies(result, week(rates, 0), by)) == {STATIONS[BUSIEST]}


def test_a_daily_closure_that_no_hour_and_no_day_tells_is_listed(tmp_path):
    rates = np.tile(np.where(IS_MORNING, 4.0, 0.5), (len(STATIONS), 1))
    result = exact_model(tmp_path, rates)
    rates[7, IS_MORNING] = 0
    assert stations(anomalies(result, week(rates, 0), HOURLY)) == {"S7"}


@pytest.mark.parametrize("days", [[0, 1, 2, 3, 4], [0, 1, 2, 3], [0, 2, 4]])
def test_so_is_one_that_spares_a_working_day(tmp_path, days):
    """The counts have no noise."""
    counts = np.tile(np.where(IS_MORNING, 4, 1), (len(STATIONS), 1))
    result = exact_model(tmp_path, counts)
    counts[7, IS_MORNING & np.isin(HOURS // 24, days)] = 0
    rows = pd.MultiIndex.from_product([STATIONS, HOURS], names=HOURLY).to_frame(index=False)
    found = anomalies(result, rows.assign(card="a", count=counts.ravel()), HOURLY)
    assert stations(found) == {"S7"} and sorted(each.labels["hour-of-week"] // 24 for each in found) == days


def test_so_are_all_of_a_line_that_has_most_of_those_hours(cluster, tmp_path):
    rates = np.tile(np.where(IS_MORNING, 0.6, 3.0), (len(STATIONS), 1))
    rates[:12, IS_MORNING] = 5
    week(rates, 1).to_pandas().to_parquet(tmp_path / "earlier.parquet")
    result = fit(
        tmp_path / "earlier.parquet", 1, modes=HOURLY, value="count", cluster=cluster, week_starts="monday"
    )
    rates[:12, IS_MORNING] = 0
    assert stations(anomalies(result, week(rates, 0), HOURLY)) == set(STATIONS[:12])


def test_so_it_is_by_weekday_and_hour(tmp_path):
    rates = np.where(np.isin(np.arange(24), [7, 8, 9]), 4.0, 0.5)
    labels = {"station": STATIONS, "weekday": list(range(7)), "hour": list(range(24))}
    factors = [np.full((40, 1), 1 / 40), np.full((7, 1), 1 / 7), rates[:, None] / rates.sum()]
    result = write_result(tmp_path, labels, factors, [280 * float(rates.sum())])
    rates = np.tile(rates, (40, 7))
    rates[7, IS_MORNING] = 0
    rows = week(rates, 0).to_pandas()
    rows["weekday"], rows["hour"] = divmod(rows["hour-of-week"], 24)
    found = anomalies(result, rows[[*labels, "count"]], list(labels))
    assert stations(found) == {"S7"} and {each.labels["hour"] for each in found} <= {7, 8, 9}


def parties(seed):
    """Of mean size 3, at stops that are quiet."""
    random = np.random.default_rng(seed)
    hours = random.choice(168, 7000, p=RATES.sum(axis=0) / RATES.sum())
    columns = {"station": random.choice(STATIONS, 7000), "hour-of-week": hours}
    return pd.DataFrame(columns | {"count": random.geometric(1 / 3, 7000)})


@pytest.mark.parametrize("is_shut", [False, True])
def test_parties_that_stay_at_home_are_no_closure(cluster, tmp_path, is_shut):
    parties(0).to_parquet(tmp_path / "earlier.parquet")
    result = fit(
        tmp_path / "earlier.parquet", 1, modes=HOURLY, value="count", cluster=cluster, week_starts="monday"
    )
    for rows in map(parties, range(1, 5)):
        is_lost = is_shut & (rows["station"] == "S7") & (rows["hour-of-week"] % 24 < 12)
        with warnings.catch_warnings(action="ignore"):
            assert stations(anomalies(result, rows[~is_lost], ["station"])) == ({"S7"} if is_shut else set())


def test_a_daily_move_that_a_model_alone_cannot_judge_is_not_passed_in_silence(tmp_path):
    result, rates = exact_model(tmp_path, RATES), RATES.copy()
    moved = rates[BUSIEST] * IS_MORNING
    rates[BUSIEST] += np.roll(moved, 4) - moved
    with pytest.warns(CellsLeftOut, match="can be judged only where"):
        assert not anomalies(result, week(rates, 0), HOURLY)


def test_an_hour_that_the_whole_network_lacks_is_no_stations_closure(tmp_path):
    rows = week(RATES * (HOURS != 2 * 24 + 16), 0)
    with warnings.catch_warnings(action="ignore"):
        found = anomalies(exact_model(tmp_path, RATES), rows, ["station", "weekday"])
    assert [each.labels for each in found] == [{"station": None, "weekday": 2}]


@pytest.mark.parametrize("by", QUESTIONS)
def test_the_median_of_quiet_weeks_loses_none_of_a_days_counts(tmp_path, by):
    """Each of three weeks has a station's taps in another third of the hours."""
    weeks = [exact_model(tmp_path / str(n), np.tile(3.0 * (n == HOURS % 3), (40, 1))) for n in range(3)]
    with warnings.catch_warnings(action="ignore"):
        assert not anomalies(weeks[0], week(np.ones((40, 168)), 0), by, baselines=weeks[1:])
