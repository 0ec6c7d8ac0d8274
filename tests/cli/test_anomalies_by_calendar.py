"""`anomalies` with real fits: what the earlier input had decides, and so do the input's own dates."""

import datetime
import warnings

import numpy as np
import pandas as pd
import pytest

from elastic_cp import CellsLeftOut, DaysLeftOut, InputError, anomalies, fit
from elastic_cp.client.anomalies import question
from tests.cli.travellers import BY_HOUR, MONDAY, later, taps

BY = ["station", "weekday"]
TIMES = [["time:hour-of-week"], ["time:weekday", "time:hour"], ["time:weekday"], ["time:date", "time:hour"]]
DAY = pd.Timedelta(days=1)


@pytest.fixture(params=["kept", "gone"])
def fitted(request, cluster, tmp_path):
    """Fits rows from a file, which is then kept or deleted."""

    def fitted(rows, modes=BY_HOUR, rank=3):
        rows.to_parquet(path := tmp_path / f"{len(list(tmp_path.iterdir()))}.parquet", index=False)
        result = fit(path, rank, path.with_suffix(""), modes=modes, cluster=cluster)
        if request.param == "gone":
            path.unlink()
        return result

    fitted.is_kept = request.param == "kept"
    return fitted


def listed(result, rows, by=BY, **options):
    return {tuple(each.labels.values()) for each in anomalies(result, rows, by, **options)}


def closed(rows, station="Stop 03", weekday=2):
    return rows[(rows["station"] != station) | (rows["time"].dt.day_of_week != weekday)]


def with_fairs(rows, first, days=(0, 2, 4, 5)):
    """Each is at a station and on a day of its own, which a rank of 3 has no room for."""
    fairs = [
        rows[:600].assign(station=f"Stop 1{number}", time=first + day * DAY + pd.Timedelta(hours=12))
        for number, day in enumerate(days)
    ]
    return pd.concat([rows, *fairs])


@pytest.mark.filterwarnings("ignore:.* of the cells differ")
def test_the_models_own_errors_are_not_listed_and_an_outage_beside_them_is(fitted):
    result = fitted(with_fairs(taps(), MONDAY), rank=2)
    rows = with_fairs(taps(MONDAY + 7 * DAY, seed=1), MONDAY + 7 * DAY)
    assert listed(result, rows) == listed(result, rows, ["station", "fare"]) == set()
    assert listed(result, closed(rows)) == {("Stop 03", 2)}


def test_a_fair_that_moves_to_another_day_is_listed_or_else_said_to_be_beyond_judging(fitted):
    result = fitted(with_fairs(taps(), MONDAY, [1]), rank=4)
    rows = with_fairs(taps(MONDAY + 7 * DAY, seed=1), MONDAY + 7 * DAY, [3])
    with warnings.catch_warnings(record=True) as notes:
        warnings.simplefilter("always")
        found = listed(result, rows)
    if fitted.is_kept:
        assert found == {("Stop 10", 1), ("Stop 10", 3)} and not notes
    else:
        assert found or "can be judged only where" in str(notes[0].message)


def test_an_earlier_input_that_has_been_replaced_is_not_taken_for_it(cluster, tmp_path):
    taps().to_parquet(path := tmp_path / "week.parquet")
    result = fit(path, 3, modes=BY_HOUR, cluster=cluster)
    closed(later(taps())).to_parquet(path)
    assert listed(result, path) == {("Stop 03", 2)}


@pytest.mark.parametrize("times", TIMES)
def test_a_partial_last_day_is_named_whichever_day_the_week_begins_on(fitted, times):
    result = fitted(taps(), ["card", "station", *times])
    for first, name in ((6, "Saturday"), (7, "Sunday"), (10, "Wednesday")):
        rows = taps(MONDAY + first * DAY, seed=1)
        assert listed(result, rows) == set()
        with pytest.warns(DaysLeftOut, match=f"nothing on {name} after 12:00;"):
            short = rows[rows["time"] < MONDAY + (first + 6.5) * DAY]
            assert listed(result, closed(short, weekday=1)) == {("Stop 03", 1)}


def test_a_hole_within_a_day_is_named_and_a_week_from_noon_to_noon_is_whole(fitted):
    result, rows = fitted(taps()), taps(MONDAY + 7 * DAY, 8, seed=1)
    rows = rows[rows["time"].between(MONDAY + 7.5 * DAY, MONDAY + 14.5 * DAY, "left")]
    assert listed(result, rows) == set()
    with pytest.warns(DaysLeftOut, match="nothing on Thursday from 06:00 to 12:00;"):
        hole = rows["time"].between(MONDAY + 10.25 * DAY, MONDAY + 10.5 * DAY, "left")
        assert listed(result, rows[~hole]) == set()


def test_a_missing_date_among_several_weeks_is_named_and_allowed_for(fitted):
    result, rows = fitted(taps(days=14)), taps(MONDAY + 14 * DAY, 14, seed=1)
    with pytest.warns(DaysLeftOut, match="nothing on Wednesday 2025-03-19;"):
        assert listed(result, rows[rows["time"].dt.day != 19]) == set()


@pytest.mark.parametrize("most_cells", [60 * 168, 60 * 7])
def test_missing_days_are_named_in_a_wide_margin(fitted, monkeypatch, most_cells):
    monkeypatch.setattr(question, "MOST_CELLS", most_cells)
    result, rows = fitted(taps()), taps(MONDAY + 7 * DAY, 5, seed=1)
    with pytest.warns(DaysLeftOut, match="nothing on Saturday, Sunday;"):
        assert listed(result, rows, ["station", "fare"]) == set()
        rows = rows[rows["station"] != "Stop 03"]
        assert {station for station, _ in listed(result, rows, ["station", "fare"])} == {"Stop 03"}


def test_dates_are_compared_by_their_weekdays(fitted):
    result, rows = fitted(taps(), ["card", "station", "time:date"]), taps(MONDAY + 7 * DAY, seed=1)
    assert listed(result, rows, ["station", "date"]) == set()
    assert listed(result, closed(rows), ["station", "date"]) == {("Stop 03", datetime.date(2025, 3, 12))}
    with pytest.raises(InputError, match="say weekday for date"):
        listed(result, taps(days=14), ["station", "date"])


@pytest.mark.parametrize("time", ["time:hour-of-week", "time:weekday"])
def test_a_baseline_abstains_on_a_day_that_it_has_only_a_night_of(fitted, time):
    modes, short = ["card", "station", time], taps(MONDAY - 7 * DAY, seed=2)
    baseline = fitted(short[short["time"] < MONDAY - 3 * DAY + pd.Timedelta(hours=2)], modes)
    rows = taps(MONDAY + 7 * DAY, seed=1)
    found = anomalies(fitted(taps(), modes), closed(rows, weekday=4), BY, baselines=[baseline])
    assert [each.labels for each in found] == [{"station": "Stop 03", "weekday": 4}]
    assert found[0].expected == pytest.approx(len(rows) - len(closed(rows, weekday=4)), rel=0.3)


def test_a_result_with_a_ridge_is_refused_also_as_a_baseline(cluster):
    plain, shrunken = (fit(taps(), 3, modes=BY_HOUR, ridge=ridge, cluster=cluster) for ridge in (0, 0.1))
    for result, baselines in ((shrunken, []), (plain, [shrunken])):
        with pytest.raises(InputError, match="--ridge"):
            anomalies(result, later(taps()), BY, baselines=baselines)


def test_days_that_are_names_are_days(fitted):
    def named(rows):
        return rows.assign(day=np.array(rows["time"].dt.strftime("%a")))

    result, rows = fitted(named(taps()), ["card", "station", "day"]), named(taps(MONDAY + 7 * DAY, 6, seed=1))
    with pytest.warns(DaysLeftOut, match="nothing on Sunday;"):
        assert listed(result, closed(rows), ["station", "day"]) == {("Stop 03", "Wed")}


@pytest.mark.parametrize("by", [BY, ["station", "hour-of-week"]])
def test_an_outage_is_found_on_a_day_that_was_a_holiday_the_week_before(fitted, by):
    rows = taps()
    result = fitted(rows[(rows["time"].dt.day_of_week != 2) | (rows.index % 60 == 0)])
    with pytest.warns(CellsLeftOut, match="far less on Wednesday, so a fall then cannot be judged"):
        assert [each.labels["station"] for each in anomalies(result, later(rows), by)] == [None]
        (found,) = (each for each in anomalies(result, closed(later(rows)), by) if each.labels["station"])
    station, time = found.labels.values()
    assert (station, time if by == BY else time // 24, found.observed) == ("Stop 03", 2, 0)
    assert by != BY or found.expected == pytest.approx(len(rows) - len(closed(rows)), rel=0.2)


def test_the_dates_of_another_column_are_not_the_inputs_calendar(fitted):
    first, second = (
        rows.assign(expiry=(MONDAY + pd.to_timedelta(rows["card"] % 70, "D")).dt.date)
        for rows in (taps(), taps(MONDAY + 7 * DAY, seed=1))
    )
    result = fitted(first, ["card", "expiry", "station", "time:hour-of-week"])
    assert listed(result, closed(second)) == {("Stop 03", 2)}


def test_a_result_of_a_table_is_judged_by_its_sums_and_can_be_given_that_table(cluster):
    """Stop 03 is always quiet on Sundays, by too little to move its week's total."""

    def quiet(rows, weekday):
        return pd.concat([closed(rows, weekday=weekday), rows.drop(closed(rows, weekday=weekday).index)[::3]])

    before, now = quiet(taps(), 6), quiet(later(taps(seed=1)), 6)
    result = fit(before, 1, modes=BY_HOUR, cluster=cluster)
    assert listed(result, before) == listed(result, now, earlier=before) == set()
    assert listed(result, now) == set()
    (found,) = anomalies(result, quiet(now, 2), BY)
    assert found.expected == len(before) - len(closed(before))
    assert listed(result, quiet(now, 2), earlier=before) == {tuple(found.labels.values())} == {("Stop 03", 2)}
    with pytest.raises(InputError, match="not the very input"):
        listed(result, now, earlier=now)


def test_a_copy_without_hours_in_its_sums_has_its_days_counted(cluster, tmp_path):
    copy = fit(rows := taps(), 1, modes=BY_HOUR, cluster=cluster).strip(tmp_path / "copy")
    (found,) = anomalies(copy, closed(later(taps(seed=1))), BY)
    assert found.expected == pytest.approx(len(rows) - len(closed(rows)))


def test_erased_riders_are_no_fall(cluster):
    """So many that the dataset's earlier week is no longer the result's input."""
    rows, dataset = pd.concat([taps(), later(taps(seed=1))]), cluster.dataset("erased-anomalies")
    rows.loc[rows["card"] < 60, "station"] = "Stop 03"
    dataset.add(rows, modes=["card", "station", "time", "fare"], no_key=True)
    result = fit(f"dataset:{dataset.name}", 2, modes=BY_HOUR, until="2025-03-09", cluster=cluster)
    dataset.erase({"card": list(range(60))})
    for by in (BY, ["station"]):
        assert listed(result, f"dataset:{dataset.name}", by, since="2025-03-10", cluster=cluster) == set()


def test_rows_that_lack_their_fare_are_no_fall(cluster):
    result, rows = fit(taps(), 2, modes=BY_HOUR, drop_incomplete=True, cluster=cluster), later(taps(seed=1))
    lacking = rows.assign(fare=rows["fare"].astype("Int64").where(rows.index.isin(closed(rows).index)))
    assert listed(result, lacking) == listed(result, lacking, ["station"]) == set()
    assert listed(result, closed(rows)) == {("Stop 03", 2)}
