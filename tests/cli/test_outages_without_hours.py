"""Where an outage is put when no mode has the hours, and which outages a result hands on."""

import pandas as pd
import pytest

from elastic_cp import InputError, anomalies, expected, fit, verify
from tests.cli.alike_weeks import MODES, Outage, at, period, week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
DAILY = ["card", "station", "time:weekday"]
MORNINGS = [Outage("Stop 00", at(day, 7), at(day, 11)) for day in range(5)]


@pytest.fixture(scope="module")
def taps():
    return pd.concat([week(0), week(1)], ignore_index=True)


def observed(taps, outages, weight=0.0):
    for outage in outages:
        is_kept = taps.index.isin(taps.index[:: round(1 / weight)] if weight else [])
        is_within = (taps.station == outage.station) & taps.time.between(*outage[1:], inclusive="left")
        taps = taps[is_kept | ~is_within].reset_index(drop=True)
    return taps, [outage.listed[0] | {"weight": weight} for outage in outages]


@pytest.mark.parametrize("weight", [0.0, 0.25])
@pytest.mark.parametrize("is_stored", [False, True], ids=["files", "dataset"])
def test_dark_rush_hours_do_not_lower_a_stations_level(cluster, taps, tmp_path, weight, is_stored):
    data, listed = observed(taps, MORNINGS, weight)
    if is_stored:
        (dataset := cluster.dataset(tmp_path.name)).add(data, modes=list(data), unknown=listed)
        data, listed = dataset, None
    result = fit(data, 3, cluster=cluster, modes=DAILY, unknown=listed, **period(0, 14))
    level = expected(result, ["station"])["expected"][0].as_py()
    assert level == pytest.approx((taps.station == "Stop 00").sum(), rel=0.04)
    assert any("whole of each day" in note for note in result.summary.notes_on_unknown_cells)
    assert verify(result, data, cluster=cluster).agrees


def test_nor_are_they_an_anomaly(cluster):
    result = fit(week(1), 3, cluster=cluster, modes=DAILY)
    data, listed = observed(week(0), MORNINGS)
    assert not anomalies(result, data, ["station", "weekday"], unknown=listed)


def test_a_sum_beside_a_result_with_hours_keeps_the_rest_of_those_days(cluster):
    data, listed = observed(week(0), MORNINGS)
    result = fit(data, 3, cluster=cluster, modes=MODES, unknown=listed)
    assert expected(result, ["station"], beside=data)["observed"].to_numpy().sum() == len(data)


def test_outages_that_touch_every_day_of_all_stations_ask_for_hours(cluster):
    nights = [Outage(None, at(day, 2), at(day, 3)).listed[0] for day in range(7)]
    with pytest.raises(InputError, match="time:hour-of-week"):
        fit(week(0), 1, cluster=cluster, modes=DAILY, unknown=nights)


@pytest.mark.parametrize("days_later", [[1], [1, 1, 1, 1, 3, 2, 1]], ids=["next day", "next business day"])
@pytest.mark.parametrize("part", ["date", "weekday"])
def test_an_outage_is_not_spread_over_the_days_of_settlement(cluster, days_later, part):
    taps = (outage := Outage("Stop 00", at(1), at(2))).taken_from(week(0))
    lags = pd.to_timedelta([days_later[day % len(days_later)] for day in taps.time.dt.dayofweek], "D")
    taps, modes = taps.assign(settled=(taps.time + lags).dt.date), ["station", "time:hour", f"settled:{part}"]
    with pytest.raises(InputError, match=f"cannot be put on its days. Fit time:{part}"):
        fit(taps, 1, cluster=cluster, modes=modes, dated_by="time", unknown=outage.listed)


@pytest.mark.parametrize("later", ["files", "a new dataset", "another dataset"])
def test_a_datasets_open_outage_is_not_handed_on_by_its_result(cluster, tmp_path, later):
    dataset, seen = cluster.dataset(tmp_path.name), Outage("Stop 00", at(3), at(7)).taken_from(week(0))
    dataset.add(seen, modes=list(seen), unknown=[{"station": "Stop 00", "start": str(at(3)), "end": None}])
    own = Outage("Stop 01", at(8), at(9))
    earlier = fit(dataset, 3, cluster=cluster, modes=MODES, unknown=own.listed, **period(0))
    data = taps = week(1)
    if later != "files":
        dataset.delete()
        data = cluster.dataset(tmp_path.name + "-other" * (later == "another dataset"))
        data.add(taps, modes=list(taps))
    result = fit(data, cluster=cluster, warm_start=earlier, **period(7))
    assert result.summary.total == len(own.taken_from(taps))
