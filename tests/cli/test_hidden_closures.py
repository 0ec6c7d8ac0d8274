"""Closures that the day's level, a holiday or midnight could hide."""

import numpy as np
import pandas as pd
import pytest

from elastic_cp import CellsLeftOut, InputError, anomalies, fit
from tests.cli.test_repeated_closures import HOURLY, exact_model, stations
from tests.cli.travellers import BY_HOUR, later, taps
from tests.client.test_anomalies import HOURS, STATIONS, week

pytestmark = pytest.mark.filterwarnings("ignore::elastic_cp.CellsLeftOut")


def by_day_and_hour(rates, seed):
    rows = week(rates, seed).to_pandas()
    rows["weekday"], rows["hour"] = divmod(rows["hour-of-week"], 24)
    return rows[["station", "weekday", "hour", "count"]]


def test_a_line_that_is_shut_all_week_is_no_holiday_by_station_and_hour(cluster, tmp_path):
    rates = np.outer(np.where(np.arange(40) < 12, 7.0, 3.0), np.ones(168))
    by_day_and_hour(rates, 1).to_parquet(tmp_path / "earlier.parquet")
    result = fit(
        tmp_path / "earlier.parquet",
        1,
        modes=["station", "weekday", "hour"],
        cluster=cluster,
        week_starts="monday",
    )
    rates[:12] = 0
    assert stations(anomalies(result, by_day_and_hour(rates, 0), ["station", "hour"])) == set(STATIONS[:12])


@pytest.fixture(scope="module")
def commuting(cluster, tmp_path_factory):
    """S3 has next to nothing on the mornings of the weekend."""
    rates = np.full((40, 168), 30.0)
    rates[3, (HOURS >= 120) & (HOURS % 24 < 12)] = 0.1
    week(rates, 1).to_pandas().to_parquet(path := tmp_path_factory.mktemp("closures") / "earlier.parquet")
    return fit(path, 2, modes=HOURLY, value="count", cluster=cluster, week_starts="monday"), rates


@pytest.mark.parametrize("is_shut", [False, True])
def test_a_closure_is_found_on_a_holiday_and_a_sundays_quiet_is_none(commuting, is_shut):
    result, rates = commuting[0], commuting[1].copy()
    rates[:, :24] = 0.4 * rates[:, -24:]
    rates[7, 2:12] *= not is_shut
    found = anomalies(result, week(rates, 0), ["station", "weekday"])
    assert stations(found) == {None, "S7" if is_shut else None}


@pytest.mark.parametrize("by", [HOURLY, ["station", "weekday"]])
def test_a_closure_across_midnight_is_scored_as_a_whole(cluster, tmp_path, by):
    """The counts have no noise."""
    rows = pd.MultiIndex.from_product([STATIONS, HOURS], names=HOURLY).to_frame(index=False).assign(count=8)
    rows.to_parquet(tmp_path / "earlier.parquet")
    result = fit(
        tmp_path / "earlier.parquet", 1, modes=HOURLY, value="count", cluster=cluster, week_starts="monday"
    )
    is_shut = (rows["station"] == "S7") & rows["hour-of-week"].between(46, 49)
    found = anomalies(result, rows[~is_shut], by)
    assert stations(found) == {"S7"}
    assert {each.labels[by[1]] // (24 if by == HOURLY else 1) for each in found} == {1, 2}


def test_an_outage_is_found_on_a_day_that_the_earlier_week_lacks(tmp_path):
    rates = np.full((40, 168), 5.0)
    result = exact_model(tmp_path, rates * (HOURS // 24 != 2))
    rates[7, HOURS // 24 == 2] = 0
    with pytest.warns(CellsLeftOut, match="far less on Wednesday"):
        assert stations(anomalies(result, week(rates, 0), ["station", "weekday"])) == {None, "S7"}


def test_an_ordinary_week_in_cents_has_no_anomalies(tmp_path):
    rows = week(rates := np.full((40, 168), 1.0), 0).to_pandas()
    cents = rows.assign(count=250 * rows["count"])
    assert not anomalies(exact_model(tmp_path, 250 * rates), cents, HOURLY, value_is="amount")


def test_outages_in_daily_counts_are_found_beside_a_sunday_that_most_stations_lack(cluster, tmp_path):
    sizes = np.geomspace(150, 30_000, 100)

    def table(first, seed):
        counts = np.random.default_rng(seed).poisson(np.repeat(sizes, 7))
        dates = np.tile(pd.date_range(first, periods=7), 100)
        return pd.DataFrame({"station": np.repeat(np.arange(100), 7), "date": dates, "entries": counts})

    table("2025-03-03", 0).to_csv(path := tmp_path / "earlier.csv", index=False)
    result = fit(path, 1, modes=["station", "date:weekday"], value="entries", cluster=cluster)
    rows = table("2025-03-10", 1)
    day, station = rows["date"].dt.day_of_week, rows["station"]
    is_shut = (station < 10) & (day == 1) | (station % 5 < 3) & (day == 6)
    found = anomalies(result, rows[~is_shut], ["station", "weekday"], value_is="count")
    assert {int(each.labels["station"]) for each in found if each.labels["weekday"] == 1} == set(range(10))


def test_a_baseline_of_cents_is_refused_beside_counts(cluster):
    rows = taps(scale=0.2).assign(cents=275)
    counts = fit(rows, 2, modes=BY_HOUR, cluster=cluster)
    for kind, words in (("amount", "has amounts, and the input has counts"), (None, "--value-is")):
        cents = fit(rows, 2, modes=BY_HOUR, value="cents", value_is=kind, cluster=cluster)
        with pytest.raises(InputError, match=words):
            anomalies(counts, later(rows), ["station", "weekday"], baselines=[cents])
