"""A result's figures follow what its input had, and later input is read as that was."""

import numpy as np
import pandas as pd
import pytest

from elastic_cp import (
    InputError,
    Result,
    erase,
    expected,
    fit,
    generate_raw,
    inspect,
    track,
    verify,
)
from tests.cli.alike_weeks import MODES, Outage, at, listed_changes, period, week
from tests.cli.on_nodes import verify_on_nodes
from tests.client.test_report import what_changed

HOURS = ["card", "station", "time:hour-of-week"]


@pytest.fixture(scope="module")
def first(cluster):
    return fit(week(0), 3, cluster=cluster, modes=MODES)


def sums(result, by, **options):
    return expected(result, by, **options).to_pandas().set_index(by)


def fortnight(later=1):
    return pd.concat([week(0), week(later)], ignore_index=True)


@pytest.mark.parametrize("how", ["closed", "declared", "unnamed"])
def test_a_date_with_only_the_end_of_a_night_does_not_halve_its_weekday(cluster, how):
    lost = Outage(None, at(9, 1), at(10))
    said = {"closed": {"closed": [at(9).date()]}, "declared": {"unknown": lost.listed}}.get(how)
    result = fit(
        lost.taken_from(fortnight()),
        3,
        cluster=cluster,
        modes=HOURS,
        **(said | period(0, 14) if said else {}),
    )
    assert sums(result, ["weekday"], per_week=True).expected[2] == pytest.approx(len(week(0)) / 7, rel=0.05)


def test_a_week_between_those_of_the_input_was_not_observed(cluster):
    lost, taps = Outage("Stop 00", at(14), at(21)), fortnight(2)
    result = fit(lost.taken_from(taps), 3, cluster=cluster, modes=HOURS, unknown=lost.listed)
    assert sums(result, ["station"]).expected["Stop 00"] == pytest.approx(
        sum(taps.station == "Stop 00"), rel=0.05
    )
    assert verify(result, lost.taken_from(taps)).agrees


def test_what_was_never_observed_is_not_expected_to_be_zero(cluster):
    lost = Outage(None, at(2, 6), at(2, 11))
    result = fit(lost.taken_from(week(0)), 3, cluster=cluster, modes=HOURS, unknown=lost.listed)
    with pytest.warns(UserWarning, match="Wednesday from 06:00 to 11:00"):
        hours = sums(result, ["hour-of-week"]).expected
    assert hours.index[hours.isna()].tolist() == list(range(54, 59))
    assert "Taps observed" in result.report().read_text()
    later = fit(week(1), cluster=cluster, warm_start=result)
    assert "count as unknown" not in later.report().read_text()


@pytest.mark.parametrize(
    "option",
    [{"leave_out": {"card": [f"C{n}" for n in range(300)]}}, {"where": "fare!=student"}, {"value": "cents"}],
)
def test_other_options_are_no_change_in_ridership(cluster, first, option):
    later = fit(week(1).assign(cents=250), cluster=cluster, warm_start=first, **option)
    assert "read differently" in what_changed(later) and "whole input" not in what_changed(later)
    assert {each.after for each in later.summary.changes} <= {None}
    with pytest.warns(UserWarning, match="read differently"):
        track([first, later])


def test_one_more_rider_on_the_list_hides_no_change(cluster, first):
    taps = week(1).query("station != 'Stop 09'")
    later = fit(taps, cluster=cluster, warm_start=first, leave_out={"card": ["C7"]})
    assert "Vanished stations" in listed_changes(later) and "Stop 09 has no taps" in what_changed(later)


def test_dates_are_laid_beside_later_ones_by_weekday_and_kept_as_dates(cluster):
    result = fit(week(0), 3, cluster=cluster, modes=["card", "station", "time:date"])
    assert sums(result, ["station", "weekday"], beside=week(1)).observed.sum() == len(week(1))
    with pytest.raises(InputError, match="say weekday"):
        expected(result, ["date"], beside=week(1))
    later = fit(week(1), cluster=cluster, warm_start=result)
    for mode in ("station", "date"):
        assert later.previous_factor(mode)["label"].to_pylist() == result.labels(mode).to_pylist()


@pytest.mark.parametrize("rider", [0, 2, 29])
def test_an_erased_index_keeps_its_place(cluster, tmp_path, rider):
    trips = np.arange(1, 31)[:, None, None] * np.ones((5, 4))
    fit(trips, 1, tmp_path / "result", cluster=cluster)
    erase(tmp_path / "result", {"mode1": [rider]})
    trips[rider] = 0
    assert Result(tmp_path / "result").to_ktensor().double() == pytest.approx(trips, rel=0.01)


def test_a_new_label_among_given_cells_gets_the_level_of_the_others(cluster):
    def minutes(stations):
        cells = np.argwhere(np.random.default_rng(0).random((200, len(stations), 6)) < np.c_[stations] / 2)
        return pd.DataFrame(cells, columns=["card", "station", "hour"]).assign(value=20)

    result = fit(minutes([1] * 10), 1, cluster=cluster, absent="unknown", value="value")
    later = fit(minutes([1] * 10 + [0.1]), cluster=cluster, warm_start=result, fix=["station", "hour"])
    assert later.predict({"card": [3], "station": [10], "hour": [2]}) == pytest.approx(20, rel=0.05)


@pytest.mark.parametrize(("time", "loss"), [("weekday", "bernoulli-odds"), ("week", "poisson")])
def test_what_does_not_add_up_over_weeks_is_not_divided(cluster, time, loss):
    result = fit(fortnight(), 1, cluster=cluster, modes=["card", "station", f"time:{time}"], loss=loss)
    with pytest.raises(InputError, match=r"one week|an average week"):
        expected(result, [time], per_week=True)


@pytest.mark.parametrize(
    ("times", "where"),
    [
        ("date:weekday time:hour", None),
        ("date:weekday date+time:hour", None),
        ("date+time:hour", "date:weekday=mon..fri"),
    ],
)
def test_outages_are_not_spread_over_times_that_are_made_in_two_ways(cluster, times, where):
    lost, taps = Outage("Stop 00", at(1, 6), at(1, 12)), week(0)
    taps = taps.assign(date=taps.time.dt.strftime("%Y-%m-%d"), time=taps.time.dt.strftime("%H:%M:%S"))
    with pytest.raises(InputError, match=r"write them in the fit as date\+time:\w+ and date\+time:"):
        fit(
            taps,
            1,
            cluster=cluster,
            modes=["card", "station", *times.split()],
            where=where,
            unknown=lost.listed,
        )


def test_midnight_alone_is_still_of_the_day_before(cluster, tmp_path):
    taps = week(0).assign(time=lambda own: (own.time + pd.Timedelta(hours=4)).dt.floor("h"))
    files = [tmp_path / "a.parquet", tmp_path / "b.parquet"]
    for path, (_, own) in zip(files, taps.groupby(taps.time.dt.hour == 0), strict=True):
        own.to_parquet(path, index=False)
    result = fit(files, 3, cluster=cluster, modes=["card", "station", "time:weekday"], day_starts="04:00")
    midnight, evening = (
        result.predict({"card": ["C1"], "station": ["Stop 01"], "time": [own]}) for own in (at(5), at(4, 20))
    )
    assert midnight == evening
    assert verify_on_nodes(result, files, cluster).agrees


@pytest.mark.parametrize("unit", ["s", "us", "ns"])
def test_a_raw_timestamp_is_one_label_in_every_unit(cluster, unit):
    taps = week(0, cards=200).assign(time=lambda own: own.time.dt.floor("h").astype(f"M8[{unit}]"))
    result = fit(taps, 1, cluster=cluster, modes=["card", "station", "time"])
    for asked in ("s", "ms", "ns"):
        assert not np.isnan(result.predict(taps[:20].astype({"time": f"M8[{asked}]"}))).any()


def test_a_results_own_input_can_be_laid_beside_it(cluster):
    values = np.random.default_rng(0).normal(size=(30, 5, 4))
    values = np.ma.masked_array(values, values > 1)
    result = fit(values, 1, cluster=cluster, loss="gaussian", absent="unknown")
    assert sums(result, ["mode2"], beside=values).observed.sum() == pytest.approx(values.sum())
    assert inspect(values, 1, loss="gaussian", absent="unknown").rows == values.count()


def test_sums_are_not_counted_as_ones(first):
    taps = week(1, cards=100).assign(card="C1")
    hourly = (
        taps.groupby(["card", "station", taps.time.dt.floor("h"), "fare"]).size().reset_index(name="n_taps")
    )
    with pytest.raises(InputError, match="n_taps"):
        expected(first, ["station"], beside=hourly)


def test_a_quiet_dark_hour_is_not_filled_with_many_times_its_taps(tmp_path):
    for name, outages in (("whole", 0), ("dark", 0.03)):
        generate_raw(tmp_path / name, 5000, 60, weeks=2, outages=outages, seed=2)
    taps = pd.concat(map(pd.read_parquet, (tmp_path / "whole").glob("*.parquet")))
    counts = taps.groupby([taps.station.astype(str), (taps.time - at(0)) // pd.Timedelta(hours=1)]).size()
    result = fit(tmp_path / "dark", 10, modes=MODES, unknown=tmp_path / "dark/_outages.csv", **period(0))
    filled = sums(result, ["station", "hour-of-week"]).expected
    assert (filled <= 5 * counts.reindex(filled.index, fill_value=0) + 50).all()
