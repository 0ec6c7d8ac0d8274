"""Where an outage is put when no mode tells the weekday."""

import pandas as pd
import pytest

from elastic_cp import InputError, anomalies, expected, fit, verify
from tests.cli.alike_weeks import Outage, at, period, week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
HOURLY = ["card", "station", "time:hour"]
WEEKEND = Outage("Stop 00", at(5), at(7))


@pytest.fixture(scope="module")
def taps():
    """Weekends are quiet, but at Stop 01, where the other days are."""
    taps = pd.concat([week(0), week(1), week(2)], ignore_index=True)
    is_busy = (taps.time.dt.day_of_week < 5) != (taps.station == "Stop 01")
    return taps[is_busy | (taps.index % 5 == 0)].reset_index(drop=True)


def between(taps, first_day, days):
    return taps[taps.time.between(at(first_day), at(first_day + days), inclusive="left")]


def level(result, station):
    table = expected(result, ["station"]).to_pandas()
    return table[table.station == station].expected.item()


@pytest.mark.parametrize(
    ("outage", "modes", "first_day", "is_named"),
    [
        (WEEKEND, HOURLY, 0, False),
        (WEEKEND, HOURLY, 2, True),
        (Outage("Stop 01", at(5), at(7)), HOURLY, 0, False),
        (Outage("Stop 01", at(5, 11), at(6, 3)), HOURLY, 0, False),
        (Outage(None, at(12), at(14)), HOURLY, 0, True),
        (WEEKEND, ["card", "station", "time:week"], 0, False),
        (WEEKEND, ["card", "station", "fare"], 0, True),
    ],
    ids=["hours", "from Wednesday", "a busy weekend", "some hours", "all stations", "weeks", "no time"],
)
def test_a_dark_weekend_does_not_move_a_stations_level(
    cluster, taps, tmp_path, outage, modes, first_day, is_named
):
    taps, station = between(taps, first_day, 14), outage.station or "Stop 00"
    data = outage.taken_from(taps)
    if modes[-1] == "fare":
        (dataset := cluster.dataset(tmp_path.name)).add(data, modes=list(data))
        data = dataset
    dates = period(first_day, 14) if is_named else {}
    result = fit(data, 3, cluster=cluster, modes=modes, unknown=outage.listed, **dates)
    assert level(result, station) == pytest.approx((taps.station == station).sum(), rel=0.04)
    assert any("every day of its week" in note for note in result.summary.notes_on_unknown_cells)
    assert verify(result, data, cluster=cluster).agrees


def test_a_short_outage_costs_only_its_own_hours_of_the_other_days(cluster, taps):
    outage = Outage("Stop 00", at(5, 7), at(5, 9))
    result = fit(outage.taken_from(taps), 3, cluster=cluster, modes=HOURLY, unknown=outage.listed)
    is_dark = (taps.station == "Stop 00") & taps.time.dt.hour.isin([7, 8]) & (taps.time < at(7))
    assert result.summary.total == len(taps) - is_dark.sum()
    assert any(": 1 of its rows apply" in note for note in result.summary.notes_on_unknown_cells)


def test_a_dark_weekend_is_no_anomaly(cluster, taps):
    result = fit(between(taps, 7, 14), 3, cluster=cluster, modes=HOURLY)
    data = WEEKEND.taken_from(between(taps, 0, 14))
    assert not anomalies(result, data, ["station"], unknown=WEEKEND.listed)


@pytest.mark.parametrize(
    ("station", "days", "cause"),
    [
        ("Stop 00", 7, "nothing of station 'Stop 00'"),
        ("Stop 00", 10, "unlike the period's"),
        (None, 14, "--since and --until"),
    ],
)
def test_days_that_cannot_stand_for_the_period_are_refused(cluster, taps, station, days, cause):
    data = (outage := WEEKEND._replace(station=station)).taken_from(between(taps, 0, days))
    with pytest.raises(InputError, match=f"{cause}.*time:hour-of-week"):
        fit(data, 1, cluster=cluster, modes=HOURLY, unknown=outage.listed)


@pytest.mark.parametrize(("station", "dark_day"), [("Stop 00", 19), ("Stop 01", 19), ("Stop 00", 2)])
def test_a_period_of_broken_weeks_is_refused_with_words_that_give_the_true_level(
    cluster, taps, station, dark_day
):
    """Twenty days end on a Saturday. Levels from the other weeks were up to 7% off."""
    taps, outage = between(taps, 0, 20), Outage(station, at(dark_day), at(dark_day + 1))
    asked = {"data": outage.taken_from(taps), "cluster": cluster, "unknown": outage.listed, **period(0, 20)}
    with pytest.raises(InputError, match=r"unlike the period's.*add time:weekday"):
        fit(rank=3, modes=HOURLY, **asked)
    result = fit(rank=6, modes=[*HOURLY, "time:weekday"], **asked)
    assert level(result, station) == pytest.approx((taps.station == station).sum(), rel=0.02)
