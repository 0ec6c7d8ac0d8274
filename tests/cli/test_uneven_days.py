"""Reports and `anomalies` where days are short, cut off, kept back or numbered in another way."""

import json
import re
import shutil

import numpy as np
import pandas as pd
import pytest

from elastic_cp import DaysLeftOut, Result, anomalies, fit
from tests.cli.travellers import BY_HOUR, MONDAY, later, taps, text_of, what_changed

HOUR, WEEK = pd.Timedelta(hours=1), pd.Timedelta(weeks=1)
NOT_COMPARED = "were not compared; name the period"
LEFT_OUT = "is left out on both sides"
SECOND_WEEK = {"since": "2025-03-10", "until": "2025-03-16"}


def period(first, hours, seed=0):
    rows = taps(first.normalize(), hours // 24 + 2, seed=seed)
    return rows[rows["time"].between(first, first + hours * HOUR, inclusive="left")]


def warm(cluster, before, after, modes=BY_HOUR):
    return fit(after, warm_start=fit(before, 3, modes=modes, cluster=cluster), cluster=cluster)


def format_1_fortnight(cluster, folder):
    """Its last night passes midnight."""
    night = taps()[:3].assign(time=MONDAY + 2 * WEEK + HOUR)
    fit(pd.concat([taps(days=14), night]), 3, folder, modes=BY_HOUR, cluster=cluster)
    fields = json.loads((path := folder / "result.json").read_text()) | {"format": 1, "inputs": []}
    del fields["total"], fields["slight_dates"]
    path.write_text(json.dumps(fields))
    shutil.rmtree(folder / "sums")
    return Result(folder)


def test_an_earlier_releases_fortnight_from_dawn_gives_no_figure_for_a_day(cluster, tmp_path):
    old, rows = format_1_fortnight(cluster, tmp_path / "old"), taps(MONDAY + 2 * WEEK, 14, seed=1)
    opening = what_changed(fit(rows, warm_start=old, cluster=cluster))
    assert (
        not re.search("Monday|(fewer|more) taps", opening)
        and "Mon 2025-03-24 to Sun 2025-03-30, against" in opening
    )


def test_an_earlier_releases_fortnight_from_dawn_gives_no_anomaly(cluster, tmp_path):
    old, rows = format_1_fortnight(cluster, tmp_path / "old"), taps(MONDAY + 2 * WEEK, 14, seed=1)
    assert not list(anomalies(old, rows, ["station", "weekday"]))


def test_a_cut_in_the_only_date_of_a_weekday_is_known(cluster):
    assert NOT_COMPARED in what_changed(warm(cluster, period(MONDAY, 336), period(MONDAY + 2 * WEEK, 108, 1)))


@pytest.mark.parametrize(("start", "hours"), [(0, 156), (12, 156)])
@pytest.mark.parametrize("order", [1, -1])
def test_so_is_one_at_either_end_of_either_week(cluster, start, hours, order):
    periods = [period(MONDAY, 168), period(MONDAY + WEEK + start * HOUR, hours, 1)][::order]
    assert (NOT_COMPARED if order > 0 else LEFT_OUT) in what_changed(warm(cluster, *periods))


def test_a_last_day_that_always_ends_early_is_no_cut(cluster):
    opening = what_changed(warm(cluster, period(MONDAY, 160), period(MONDAY + WEEK, 160, 1)))
    assert "None of these changed" in opening and "Sunday" not in opening


def with_late_taps(count):
    """A validator has sent these of the Sunday before, one for each hour in turn from 09:00."""
    times = MONDAY + WEEK - 15 * HOUR + pd.to_timedelta([number % 15 for number in range(count)], "h")
    return pd.concat([taps()[:count].assign(time=times), by_day(taps(MONDAY + WEEK, seed=1))])


def by_day(rows):
    return rows[rows["time"].dt.hour >= 9]


@pytest.mark.parametrize(("count", "order"), [(10, 1), (150, -1)])
def test_late_taps_leave_the_days_uncompared_until_the_period_is_named(cluster, count, order):
    def opening(named):
        (before, first), (after, second) = [(by_day(taps()), {}), (with_late_taps(count), named)][::order]
        earlier = fit(before, 3, modes=BY_HOUR, cluster=cluster, **first)
        return what_changed(fit(after, warm_start=earlier, cluster=cluster, **second))

    unnamed, named = opening({}), opening(SECOND_WEEK)
    assert NOT_COMPARED in unnamed and not re.search(r"(?<!input) has [\d,]+ (more|fewer)", unnamed)
    assert "calendars differ" not in named and NOT_COMPARED not in named and "None of these" in named


def test_late_taps_are_no_anomaly_in_either_period(cluster):
    result = fit(by_day(taps()), 3, modes=BY_HOUR, cluster=cluster)
    with pytest.warns(DaysLeftOut, match="input has nothing on Sunday 2025-03-09 .* name the period"):
        assert not anomalies(result, with_late_taps(30), ["station", "weekday"])
    assert not anomalies(result, with_late_taps(30), ["station", "weekday"], **SECOND_WEEK)
    result = fit(with_late_taps(30), 3, modes=BY_HOUR, cluster=cluster)
    with pytest.warns(DaysLeftOut, match="earlier period has nothing on a Sunday .* name the period"):
        assert not anomalies(result, by_day(taps()), ["station", "weekday"])


def test_a_period_in_many_small_files_has_its_days_beside_a_large_file(cluster, tmp_path):
    """The files of a run are read together, and their rows must not count once for each."""
    rows = taps(days=14, scale=0.2)
    is_late = rows["time"] >= MONDAY + WEEK
    rows[~is_late].to_csv(tmp_path / "first.csv", index=False)
    for number, own in rows[is_late].groupby(rows.index[is_late] % 150):
        own.to_csv(tmp_path / f"second-{number}.csv", index=False)
    assert fit(tmp_path, 3, modes=BY_HOUR, cluster=cluster).summary.weekdays == [2] * 7


def test_a_stray_row_hides_no_cut(cluster):
    rows = pd.concat([period(MONDAY, 182), taps()[:1].assign(time=MONDAY + 500 * WEEK)])
    assert fit(rows, 3, modes=BY_HOUR, cluster=cluster).summary.has_partial_days


def test_months_of_nights_are_cut_within_their_first_and_last_dates(cluster):
    def nights(first, days):
        rows = taps(first, days)
        return rows.assign(time=rows["time"].dt.normalize() + (21 + rows.index % 8) * HOUR)

    opening = what_changed(warm(cluster, nights("2025-03-01", 31), nights("2025-04-01", 30)))
    assert NOT_COMPARED in opening and not re.search(r"(?<!input) has [\d,]+ (more|fewer)|fit none", opening)


def test_a_change_that_the_lengths_do_not_explain_is_listed_beside_a_cut(cluster):
    rows = period(MONDAY + WEEK, 182, 1)
    opening = what_changed(warm(cluster, period(MONDAY, 168), rows[rows["station"] != "Stop 03"]))
    assert NOT_COMPARED in opening and "Stop 03 has no" in opening


def test_a_weekday_that_is_new_is_not_given_for_one_date(cluster):
    opening = what_changed(warm(cluster, taps(days=5), taps(MONDAY + WEEK, 14, seed=1)))
    assert (
        "not compared: Sat 2025-03-15, Sun 2025-03-16, Sat 2025-03-22" in opening
        and "Saturday" not in opening
    )


@pytest.mark.parametrize("hours", [(168, 177), (177, 168), (168, 182)])
def test_a_part_of_a_day_is_not_scaled_as_a_whole_one(cluster, hours):
    opening = what_changed(warm(cluster, period(MONDAY, hours[0]), period(MONDAY + 2 * WEEK, hours[1], 1)))
    assert not re.search("Monday|than the calendar", opening) and NOT_COMPARED in opening


@pytest.mark.filterwarnings("error::elastic_cp.DaysLeftOut")
def test_sundays_of_short_service_are_days(cluster):
    def served(*period, seed):
        rows = taps(*period, seed=seed)
        return rows[(rows["time"].dt.day_of_week < 6) | rows["time"].dt.hour.between(11, 13)]

    february = fit(served("2025-02-01", 28, seed=0), 3, modes=BY_HOUR, cluster=cluster)
    march = served("2025-03-01", 31, seed=1)
    opening = what_changed(fit(march, warm_start=february, cluster=cluster))
    assert "None of these changed" in opening and "Sunday has" not in opening
    for rows in (march, served("2025-03-03", 7, seed=2)):
        assert not list(anomalies(february, rows, ["station", "weekday"]))


def test_dates_that_are_kept_back_leave_the_calendar_and_a_gap_known(cluster, tmp_path):
    march = taps("2025-03-01", 31, seed=1)
    months = taps("2025-02-01", 28), march[march["time"].dt.day != 12]
    result = warm(cluster, *months, ["card", "station", "time:weekday"])
    stripped = result.strip(tmp_path / "stripped")
    opening = what_changed(stripped)
    assert "not compared: Wednesday" in opening and "None of these changed" in opening
    assert "2025-0" not in (stripped.path / "result.json").read_text()
    assert "nothing on a Wednesday" in text_of(result) and "2025-0" not in text_of(result)


def test_weekdays_without_a_0_keep_their_numbers(cluster):
    rows = taps(days=5).assign(weekday=lambda rows: rows["time"].dt.day_of_week + 1)
    halved = rows[(rows["weekday"] > 1) | (rows.index % 2 == 0)]
    text = text_of(warm(cluster, rows, halved, ["card", "station", "weekday"]))
    assert re.search(r"weekday 1 has [\d,]+ fewer", text) and not re.search("Monday|Tuesday", text)


@pytest.mark.parametrize("hours", [(168, 156), (156, 168), (168, 176), (176, 168), (336, 324)])
def test_no_change_that_a_cut_has_made_is_listed(cluster, tmp_path, hours):
    result = warm(cluster, period(MONDAY, hours[0]), period(MONDAY + 2 * WEEK, hours[1], 1))
    for opening in map(what_changed, (result, result.strip(tmp_path / "stripped"))):
        assert NOT_COMPARED in opening or LEFT_OUT in opening
        assert not re.search(r"has [\d,]+ (more|fewer)", opening)


def test_files_with_the_same_hours_each_count(tmp_path):
    hours = pd.date_range(MONDAY, periods=180, freq="h")
    for station in range(12):
        pd.DataFrame({"station": f"S{station}", "time": hours}).to_parquet(tmp_path / f"{station}.parquet")
    assert fit(tmp_path, 1, modes=["station", "time:hour-of-week"], nodes=1).summary.has_partial_days


def test_late_taps_are_no_whole_day_of_a_table_of_counts(cluster):
    rows = with_late_taps(60)
    counts = rows.groupby(["station", rows["time"].dt.floor("h")]).size().reset_index(name="taps")
    result = fit(counts, 1, modes=["station", "time:hour-of-week"], value="taps", cluster=cluster)
    assert result.summary.weekday_bounds == (*[(1, 1)] * 6, (1, 2))


@pytest.mark.filterwarnings("error::elastic_cp.DaysLeftOut")
@pytest.mark.parametrize("shares", [[0.07], [0.15, 0.06], [0.4], [0.3, 0.25]])
def test_thin_days_before_the_week_are_in_doubt_until_since_leaves_them_out(cluster, shares):
    late = [taps(f"2025-03-{11 - n}", days=1, seed=n + 1, scale=share) for n, share in enumerate(shares)]
    earlier = fit(taps("2025-03-05"), 3, modes=BY_HOUR, cluster=cluster)
    rows = pd.concat([*late, later(taps("2025-03-05"))])
    opening = what_changed(fit(rows, warm_start=earlier, cluster=cluster))
    assert NOT_COMPARED in opening and "fewer" not in opening
    with pytest.warns(DaysLeftOut, match="Tuesday 2025-03-11 but what may be stray"):
        assert not anomalies(earlier, rows, ["station", "weekday"])
    assert not anomalies(earlier, rows, ["station", "weekday"], since="2025-03-12")


@pytest.mark.filterwarnings("error::elastic_cp.DaysLeftOut")
@pytest.mark.parametrize(("first", "days"), [("2025-04-03", 14), ("2025-05-01", 31)])
def test_a_period_that_begins_with_a_holiday_keeps_it_once_since_names_it(cluster, first, days):
    rows = pd.concat([taps(first, 1, scale=0.1), taps(pd.Timestamp(first) + 24 * HOUR, days - 1, seed=1)])
    earlier = fit(taps(days=14), 3, modes=BY_HOUR, cluster=cluster)
    assert NOT_COMPARED in what_changed(fit(rows, warm_start=earlier, cluster=cluster))
    opening = what_changed(fit(rows, warm_start=earlier, cluster=cluster, since=first))
    assert re.search(r"Thursday has [\d,]+ fewer", opening)
    found = anomalies(earlier, rows, ["station", "weekday"], since=first)
    assert [each.labels for each in found] == [{"station": None, "weekday": 3}]


def test_months_of_service_days_have_the_nights_of_other_weekdays_than_their_days(cluster):
    """The nights are a twelfth of a day, and twice that at the weekend."""

    def month(first, days):
        rows = taps(first, days + 1, scale=2)
        nights = rows[rows.index % np.where(rows["time"].dt.day_of_week > 4, 6, 12) == 0]
        rows = pd.concat([rows, nights.assign(time=nights["time"].dt.normalize() + HOUR)])
        return rows[(rows["time"] - 4 * HOUR - pd.Timestamp(first)).dt.days.between(0, days - 1)]

    opening = what_changed(warm(cluster, month("2025-05-01", 31), month("2025-06-01", 30)))
    assert NOT_COMPARED in opening and "fit none" not in opening
    assert not re.search("(more|fewer) taps", opening.split("Counts were not compared")[1])


@pytest.mark.filterwarnings("error::elastic_cp.DaysLeftOut")
def test_a_holiday_that_since_names_is_no_late_rows(cluster):
    rows = pd.concat([taps("2025-04-03", 1, scale=0.1), taps("2025-04-04", seed=1)])
    earlier = fit(taps(), 3, modes=BY_HOUR, cluster=cluster)
    result = fit(rows, warm_start=earlier, cluster=cluster, since="2025-04-03")
    assert re.search(r"Thursday has [\d,]+ fewer", what_changed(result))
    found = anomalies(earlier, rows, ["station", "weekday"], since="2025-04-03")
    assert [each.labels for each in found] == [{"station": None, "weekday": 3}]


def test_a_week_that_is_cut_in_utc_has_its_days_and_beside_late_rows_needs_a_period(cluster):
    """From Sunday at 16:00 to the next, with three rows from earlier on its first date."""
    first = MONDAY + WEEK - 8 * HOUR
    late = taps()[:3].assign(time=[first - hours * HOUR for hours in (2, 5, 7)])
    rows = pd.concat([late, period(first, 168, 1)])
    earlier = fit(period(first - WEEK, 168), 3, modes=BY_HOUR, cluster=cluster)
    assert NOT_COMPARED not in what_changed(fit(rows[3:], warm_start=earlier, cluster=cluster))
    assert NOT_COMPARED in what_changed(fit(rows, warm_start=earlier, cluster=cluster))
    rows = pd.concat([rows, period(first + WEEK, 168, 2)])
    opening = what_changed(fit(rows, warm_start=earlier, cluster=cluster, **SECOND_WEEK))
    assert NOT_COMPARED not in opening and "None of these" in opening


@pytest.mark.filterwarnings("error::elastic_cp.DaysLeftOut")
def test_the_quietest_holiday_is_a_day_if_until_names_it(cluster):
    rows = pd.concat([taps("2025-03-21", 13, seed=1), taps("2025-04-03", 1, scale=0.03)])
    earlier = fit(taps(days=14), 3, modes=BY_HOUR, cluster=cluster)
    opening = what_changed(fit(rows, warm_start=earlier, cluster=cluster, until="2025-04-03"))
    assert re.search(r"Thursday has [\d,]+ fewer", opening) and "calendars differ" not in opening
    found = anomalies(earlier, rows, ["station", "weekday"], until="2025-04-03")
    assert [each.labels for each in found] == [{"station": None, "weekday": 3}]
