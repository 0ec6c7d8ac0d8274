"""The opening of a warm report, under any name for the time and on any calendar."""

import json
import re

import numpy as np
import pandas as pd
import pytest

from elastic_cp import InputError, anomalies, assign, fit
from tests.cli.travellers import BY_HOUR, MONDAY, later, taps, text_of, what_changed

DATES = {
    "typed": lambda time: time.dt.date,
    "text": lambda time: time.dt.strftime("%Y-%m-%d"),
    "number": lambda time: time.dt.strftime("%Y%m%d").astype(int),
}


def warm(cluster, before, after, modes=BY_HOUR, rank=3):
    public = [mode.rpartition(":")[2] for mode in modes if mode != "card"]
    return fit(
        after, warm_start=fit(before, rank, modes=modes, public=public, cluster=cluster), cluster=cluster
    )


def assert_no_change(result):
    opening = what_changed(result)
    assert result.summary.changed_components == [] and min(result.summary.similarities) > 0.98
    assert "None of these changed" in opening and "days" in opening.split("not compared")[0]
    assert not re.search(r"more taps|fewer taps|has no|is new|New |Vanished", opening), opening


@pytest.mark.parametrize("form", DATES)
def test_dates_under_any_name_and_in_any_form_are_no_change(cluster, form):
    weeks = [rows.assign(service_day=DATES[form](rows["time"])) for rows in (taps(), later(taps()))]
    assert_no_change(warm(cluster, *weeks, ["card", "station", "service_day", "fare"]))


@pytest.mark.parametrize(("days", "weeks"), [(7, 1), (14, 1), (14, 5)])
def test_patterns_that_only_the_dates_tell_apart_keep_their_counts(cluster, days, weeks):
    random, count = np.random.default_rng(0), 60_000
    card = random.integers(3000, size=count)
    is_resting = random.random(count) < random.beta(1, 3, 3000)[card]
    usual, other = random.dirichlet(np.full(30, 2.0), 2)
    stations = [random.choice(30, count, p=each) for each in (0.7 * usual + 0.3 * other, usual)]
    day = np.where(is_resting, random.integers(5, 7, count), random.integers(5, size=count))
    time = MONDAY + pd.to_timedelta(day + 7 * random.integers(days // 7, size=count), "D")
    rows = pd.DataFrame({"card": card, "station": np.where(is_resting, *stations), "time": time})
    result = warm(cluster, rows, later(rows, weeks), ["card", "station", "time:date"], 2)
    for each in result.summary.changes:
        assert each.low < 0 < each.high or abs(each.change) < 0.06
    assert_no_change(result)


def test_a_quiet_day_is_named_from_a_mode_of_dates(cluster):
    rows = later(taps())
    rows = rows[(rows["time"].dt.day_of_week != 2) | (rows.index % 2 == 0)]
    opening = what_changed(warm(cluster, taps(), rows, ["card", "station", "time:date"]))
    assert re.search(r"Wednesday has [\d,]+ fewer taps \(-50%\)", opening) and "Thursday" not in opening


def test_a_start_and_an_end_station_are_named_apart(cluster):
    rows = taps().rename(columns={"station": "start_station"})
    rows["end_station"] = np.random.default_rng(0).integers(900, size=len(rows))
    modes = ["start_station", "end_station", "time:hour-of-week"]
    earlier = fit(rows, 2, modes=modes, public=["start_station"], cluster=cluster)
    clear, rest = what_changed(fit(later(rows), warm_start=earlier, cluster=cluster)).split("not compared")
    assert "start stations" in clear and "for end stations." in rest


def test_a_closed_station_is_named_where_stations_are_the_longest_mode(cluster, tmp_path):
    before, now = (rows.assign(station=rows["card"]) for rows in (taps(), later(taps(seed=1))))
    hub = before["station"].mode()[0]
    result = warm(cluster, before, now[now["station"] != hub], BY_HOUR[1:])
    assert result.summary.slice_mode == 0
    for opening in map(what_changed, (result, result.strip(tmp_path / "stripped"))):
        assert f"station {hub} has no taps" in opening and "not compared" not in opening


def test_a_missing_day_is_named_by_its_weekday_where_the_dates_are_hidden(cluster):
    rows = taps(scale=0.2)
    text = text_of(fit(rows[rows["time"].dt.day != 5], 2, modes=["station", "time:date"], cluster=cluster))
    assert "nothing on a Wednesday." in text and "2025-0" not in text


@pytest.mark.parametrize("time", ["time:hour-of-week", "time:weekday", "time:date"])
def test_two_months_are_compared_day_for_day(cluster, time):
    """September has five Mondays and Tuesdays, and October four. Only its Mondays are busier."""
    september, october = taps("2014-09-01", 30), taps("2014-10-01", 31, seed=1)
    more = taps("2014-10-01", 31, seed=2, scale=0.25)
    october = pd.concat([october, more[more["time"].dt.day_of_week == 0]])
    opening = what_changed(warm(cluster, september, october, ["card", "station", time, "fare"]))
    assert "against the mean of the same weekdays" in opening or "against 30 earlier" in opening
    ((day, before, now),) = re.findall(r"(\w+day) has .*?from ([\d,]+) to ([\d,]+)", opening)
    truth = [(rows["time"].dt.day_of_week == 0).sum() * n for rows, n in ((september, 0.8), (october, 1))]
    assert day == "Monday" and [int(each.replace(",", "")) for each in (before, now)] == pytest.approx(
        truth, rel=0.005
    )
    assert "fewer" not in opening


@pytest.mark.parametrize("extra", ["2025-03-17 00:30", "2024-12-30 09:00"])
def test_a_few_taps_on_another_date_are_no_further_day(cluster, extra):
    rows = pd.concat([later(taps()), taps()[:3].assign(time=pd.Timestamp(extra))])
    opening = what_changed(warm(cluster, taps(), rows))
    assert "None of these changed" in opening and "calendars differ" not in opening


def test_a_components_change_is_said_to_be_in_fixed_patterns(cluster):
    rows = later(taps(seed=1), 5)
    opening = what_changed(warm(cluster, taps(days=35), pd.concat([rows, rows[rows["time"].dt.hour > 15]])))
    assert re.search(r"c\d [^.]*? has [\d,]+ more", opening) and "the same patterns, held fixed" in opening


def test_the_whole_is_the_inputs_own_total(cluster):
    rows = taps()
    opening = what_changed(warm(cluster, rows, later(rows)[1:]))
    assert f"The whole input has {len(rows) - 1:,} taps, after {len(rows):,}." in opening


def test_shrunken_weights_are_not_called_taps(cluster):
    assert "taps" not in text_of(fit(taps(), 3, modes=BY_HOUR, ridge=0.1, cluster=cluster)).lower()


@pytest.mark.parametrize(
    ("time", "loss"),
    [("time:weekday", "poisson"), ("time:hour-of-week", "gaussian"), ("day_name", "negative-binomial")],
)
def test_missing_days_are_named_with_any_mode_of_days_and_any_loss(cluster, time, loss):
    rows = taps(days=4, scale=0.2).assign(day_name=lambda rows: rows["time"].dt.day_name())
    result = fit(rows, 2, modes=["card", "station", time], loss=loss, time_limit=3, cluster=cluster)
    assert "nothing on Friday, Saturday, Sunday." in text_of(result)


@pytest.mark.parametrize("days", [["time:weekday"], []])
@pytest.mark.parametrize("name", ["hour", "quarter_hour"])
def test_service_hours_and_quarter_hours_are_not_the_hours_of_a_week(cluster, name, days):
    rows = taps()
    hour, minute = rows["time"].dt.hour, rows["time"].dt.minute
    rows[name] = hour + 24 * (hour < 4) if name == "hour" else 4 * hour + minute // 15
    text = text_of(fit(rows, 3, modes=["card", "station", name, *days], cluster=cluster))
    assert "Missing day" not in text and "Weekday " not in text


def test_cards_are_assigned_by_the_weekdays_of_new_dates_and_lose_no_count(cluster, tmp_path):
    def on(days, cards):
        time = MONDAY + pd.to_timedelta(np.resize(days, 42 * len(cards)), "D")
        return pd.DataFrame({"card": np.repeat(cards, 42), "time": time})

    rows = pd.concat([on(range(5), range(50)), on([5, 6], range(50, 70))])
    result = fit(rows, 2, modes=["card", "time:date"], cluster=cluster)
    rows = pd.concat([on([7, 8, 9, 10, 11, 14, 15], [100]), on([12, 13, 19], [101])])
    cards = pd.read_parquet(assign(result, rows, out=tmp_path / "cards", cluster=cluster)).sort_values(
        "label"
    )
    assert cards[["c0", "c1"]].to_numpy() == pytest.approx(42 * np.eye(2), abs=0.1)


def test_a_new_patterns_taps_are_not_credited_to_an_earlier_one(cluster):
    rows = later(taps())
    nights = rows["time"].min().normalize() + pd.to_timedelta(np.arange(6000) % 7 * 24 + 2, "h")
    new = rows[:6000].assign(card=1000 + np.arange(6000) % 100, station="Stop 00", time=nights)
    earlier = fit(taps(), 3, modes=BY_HOUR, cluster=cluster)

    def written(*parts):
        result = fit(pd.concat(parts), warm_start=earlier, cluster=cluster)
        return json.loads((result.path / "result.json").read_text())

    found = written(rows, new)
    assert found["unexplained"] == pytest.approx(6000, rel=0.05)
    assert [each["change"] for each in found["changes"]] == pytest.approx([0] * 3, abs=0.02)
    for parts, times in (([rows], 1), ([rows, rows, new[:700]], 2)):
        growth = [1 + each["change"] for each in written(*parts)["changes"]]
        assert growth == pytest.approx([times] * 3, rel=0.05)


def test_another_calendar_moves_no_taps_between_the_earlier_patterns(cluster):
    """One pattern has Mondays and Tuesdays alike, and the other only Tuesdays. Then Monday comes twice."""

    def table(days):
        rows = [
            (f"C{card}", f"S{card % 2}", MONDAY + pd.Timedelta(days=day), 100)
            for card in range(40)
            for day in days
            if card % 2 or day % 7
        ]
        return pd.DataFrame(rows, columns=["card", "station", "time", "count"])

    earlier = fit(table([0, 1]), 2, modes=["card", "station", "time:weekday"], cluster=cluster)
    result = fit(table([7, 8, 14]), warm_start=earlier, cluster=cluster)
    figures = [own for each in result.summary.changes for own in (each.before, each.after)]
    assert figures == pytest.approx([6000, 6000, 2000, 2000], rel=0.01)


def test_the_calendar_is_allowed_for_where_the_dates_are_kept_back(cluster):
    months = taps("2014-09-01", 30), taps("2014-10-01", 31)
    earlier = fit(months[0], 3, modes=["card", "station", "time:weekday"], cluster=cluster)
    opening = what_changed(fit(months[1], warm_start=earlier, cluster=cluster))
    assert "None of these changed" in opening and "2014" not in opening


@pytest.mark.parametrize("loss", ["poisson-log", "bernoulli-logit"])
def test_missing_days_are_named_where_their_rows_are_far_from_zero(cluster, tmp_path, loss):
    rows = taps(days=4, scale=0.2)
    rows["hour"] = 24 * rows["time"].dt.day_of_week + rows["time"].dt.hour
    options = {"modes": ["card", "station", "hour"], "shape": [0, 0, 168], "loss": loss, "time_limit": 3}
    result = fit(rows, 2, cluster=cluster, week_starts="monday", **options)
    assert "nothing on Friday, Saturday, Sunday." in text_of(result)
    assert result.strip(tmp_path / "stripped", omit=["hour"], all_components=True).summary.unused_labels == {}


@pytest.mark.parametrize("mode", ["month", "month:date"])
def test_the_starts_of_months_are_not_compared_by_weekday(cluster, mode):
    """Each month has the same taps."""
    rows = taps(scale=0.2).drop(columns="time")
    halves = [
        pd.concat([rows.assign(month=month.date()) for month in pd.date_range(first, periods=6, freq="MS")])
        for first in ("2014-01-01", "2014-07-01")
    ]
    result = warm(cluster, *halves, ["card", "station", mode], 2)
    assert all(each.after == pytest.approx(each.before, rel=0.02) for each in result.summary.changes)
    assert "None of these changed" in (text := text_of(result)) and "Missing day" not in text
    assert not re.search("calendar|Monday|fit none", what_changed(result))
    assert not anomalies(result, halves[0], ["station"])
    with pytest.raises(InputError, match="are new"):
        anomalies(result, halves[0], ["station", mode.rpartition(":")[2]])


@pytest.mark.parametrize("grid", [None, [3, 1, 1, 1]])
def test_a_new_pattern_that_is_spread_thinly_is_not_credited_either(cluster, grid):
    """New cards add 15% to every label, which is listed once, for the whole."""
    rows = later(taps())
    shuffled = {name: rows[name].sample(frac=1, random_state=n).to_numpy() for n, name in enumerate(rows)}
    new = pd.DataFrame(shuffled)[: int(0.15 * len(rows))].assign(card=lambda own: 1000 + own["card"])
    earlier = fit(taps(), 3, modes=BY_HOUR, cluster=cluster)
    changes = fit(pd.concat([rows, new]), warm_start=earlier, cluster=cluster, grid=grid).summary.changes
    assert len(changes) == 3 and not any(each.listed for each in changes)


def test_two_new_patterns_are_set_apart_beside_a_holiday_and_a_real_fall(cluster):
    rows, earlier = later(taps(seed=1)), fit(taps(), 3, modes=BY_HOUR, cluster=cluster)
    rows = rows[(rows["time"].dt.day_of_week > 0) | (rows.index % 3 == 0)]
    new = [
        rows[:1500].assign(
            card=1000 * hour + np.arange(1500) % 50,
            station=station,
            time=MONDAY + pd.to_timedelta(168 + np.arange(1500) % 7 * 24 + hour, "h"),
        )
        for station, hour in (("Stop 00", 2), ("New stop", 8))
    ]
    plain, result = (
        fit(each, warm_start=earlier, cluster=cluster) for each in (rows, pd.concat([rows, *new]))
    )
    truth = [each.change for each in plain.summary.changes]
    assert plain.summary.unexplained == 0 and min(truth) < -0.1
    assert [each.change for each in result.summary.changes] == pytest.approx(truth, abs=0.02)
    assert re.search(r"About (2,9|3,0)\d\d taps fit none", what_changed(result))


@pytest.mark.parametrize("weeks", [[1, 2], [0, 1, 2], [2, 3]])
def test_a_new_week_in_a_mode_of_weeks_is_no_new_pattern(cluster, weeks):
    def window(numbers):
        return pd.concat([later(taps(seed=n, scale=0.5), n).assign(week=n % 3) for n in numbers])

    summary = warm(cluster, window([0, 1]), window(weeks), [*BY_HOUR, "week"]).summary
    assert summary.unexplained == 0
    assert all(abs(each.change) < 0.06 and not each.listed for each in summary.changes)


def test_a_result_of_hours_alone_allows_for_whole_weeks(cluster):
    modes = ["card", "station", "time:hour"]
    opening = what_changed(warm(cluster, taps(days=21), later(taps(seed=1), 3), modes))
    assert "the mean of the same weekdays" in opening and "Stop" not in opening


def test_a_window_has_its_newest_week_compared_with_those_before(cluster):
    rows = taps(days=35)
    rows = rows[(rows["time"] < MONDAY + pd.Timedelta(weeks=4)) | (rows["fare"] > 0) | (rows.index % 10 > 2)]
    first = fit(rows, 3, modes=BY_HOUR, cluster=cluster, since="2025-03-03", until="2025-03-30")
    second = fit(rows, warm_start=first, cluster=cluster, since="2025-03-10", until="2025-04-06")
    assert "None of these changed" in what_changed(first)
    opening = what_changed(second)
    assert (
        "2025-03-31 to Sun 2025-04-06, against the mean of the same weekdays from Mon 2025-03-10" in opening
    )
    assert re.search(r"fare 0 has [\d,]+ fewer taps \(-(2[89]|3[012])%\)", opening)


def test_windows_that_no_mode_tells_the_days_of_are_not_compared(cluster):
    (dataset := cluster.dataset("no-days")).add(taps(days=21), modes=["card", "station", "time"], no_key=True)
    first = fit(
        dataset, 2, modes=["card", "station"], cluster=cluster, since="2025-03-03", until="2025-03-16"
    )
    second = fit(dataset, warm_start=first, cluster=cluster, since="2025-03-10", until="2025-03-23")
    assert "Cannot tell: the periods overlap" in what_changed(second)


def test_an_erasure_between_two_fits_is_no_fall(cluster):
    (dataset := cluster.dataset("erased")).add(taps(days=14), modes=["card", "station", "time"], no_key=True)
    first = fit(dataset, 3, modes=BY_HOUR[:3], cluster=cluster, since="2025-03-03", until="2025-03-09")
    dataset.erase({"card": [str(card) for card in range(0, 400, 5)]})
    second = fit(dataset, warm_start=first, cluster=cluster, since="2025-03-10", until="2025-03-16")
    assert "Riders were erased" in (opening := what_changed(second)) and "fewer" not in opening


@pytest.mark.parametrize("rank", [3, 8, 16])
def test_the_fall_of_one_pattern_is_found_without_cards(cluster, rank):
    rows = taps(MONDAY + pd.Timedelta(weeks=5), seed=1, scale=3)
    rows = rows[(rows.index > len(rows) * 0.37) | (rows.index % 10 > 2)]  # The mornings come first.
    changes = warm(cluster, taps(days=35, scale=3), rows, BY_HOUR[1:], rank).summary.changes
    assert any(each.listed and each.change < -0.2 for each in changes)
