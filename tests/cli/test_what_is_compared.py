"""Which dates, hours and labels a comparison takes. The random quarters have the plain counts."""

import re

import numpy as np
import pandas as pd
import pytest

from elastic_cp import anomalies, changes, expected, fit, track
from elastic_cp.errors import InputError
from tests.cli.alike_weeks import MODES, STATIONS, Outage, at, period, week
from tests.cli.running import run
from tests.cli.test_changes_table import listed
from tests.client.test_report import what_changed

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def weeks(count, cards=600):
    return pd.concat([week(number, cards=cards) for number in range(count)], ignore_index=True)


def rows_of(table):
    return table.to_pandas().set_index("label")


def districts(*more):
    names = [*STATIONS, *more]
    return {"station": pd.DataFrame({"station": names, "district": [f"D{n % 3}" for n in range(len(names))]})}


def with_holiday(taps, day):
    """Two fares all but vanish, and the other two nearly double."""
    fares = np.array(["pass"] * 11 + ["student"] * 5 + ["single"] * 3 + ["senior"])
    taps = taps.assign(fare=fares[taps.card.str[1:].astype(int) % 20])
    is_then, is_free = (taps.time - at(0)).dt.days == day, taps.fare.isin(["single", "senior"])
    more = taps[is_then & is_free].sample(frac=0.8, random_state=0)
    more = more.assign(time=more.time.dt.floor("D") + pd.Timedelta(hours=12), card="H" + more.card)
    return pd.concat([taps[~is_then | is_free | (taps.index % 12 == 0)], more], ignore_index=True)


def closed_but_for(cards, taps_a_day):
    """Stop 03 in the last of three weeks."""
    taps = weeks(3)
    times = [at(14 + n % 7, 6) + pd.Timedelta(minutes=n) for n in range(7 * cards * taps_a_day)]
    few = pd.DataFrame({"card": [f"S{n // 7 % cards}" for n in range(len(times))], "time": times})
    return pd.concat(
        [taps[(taps.station != "Stop 03") | (taps.time < at(14))], few.assign(station="Stop 03", fare="pass")]
    )


@pytest.mark.parametrize(("cards", "taps_a_day"), [(1, 2), (9, 4), (1, 120), (9, 8), (5, 25)])
@pytest.mark.parametrize("grid", [None, [2, 1, 2, 1]])
def test_a_window_has_no_figure_of_under_ten_riders_in_its_newest_week(cluster, cards, taps_a_day, grid):
    result = fit(closed_but_for(cards, taps_a_day), 1, modes=MODES, cluster=cluster, grid=grid)
    for named in ({}, period(14, 1)):
        rows = rows_of(changes(result, by="station", **named))
        assert "Stop 03" not in rows.index and rows.after["(withheld)"] > 7 * cards * taps_a_day * (not named)
    assert "Stop 03 has" not in what_changed(result)


@pytest.mark.xfail(strict=True, reason="no rider is taken to have over 200 taps a week, unless in all weeks")
def test_nine_riders_with_thirty_taps_a_day_in_the_newest_week_do_not_pass_for_ten(cluster):
    taps = closed_but_for(9, 30)
    times = [at(14 + n % 7, 6) + pd.Timedelta(seconds=9 * n) for n in range(9 * 30 * 7)]
    taps.loc[taps.card.str[0] == "S", "time"] = times  # All within their days.
    result = fit(taps, 1, modes=MODES, cluster=cluster)
    assert "Stop 03" not in rows_of(changes(result, by="station")).index


@pytest.mark.xfail(strict=True, raises=InputError, reason="a copy's sums go with its first mode of time")
def test_a_copy_by_date_and_hour_is_compared(cluster, tmp_path):
    result = fit(weeks(2), 1, modes=["card", "station", "time:date", "time:hour"], cluster=cluster)
    assert len(changes(result.strip(tmp_path / "copy"), by="station")) == len(STATIONS)


def test_a_card_for_cash_fares_withholds_no_station_of_a_window(cluster):
    taps = weeks(8)
    taps = taps.assign(card=taps.card.mask(taps.index % 4 == 0, "cash"))
    assert len(changes(fit(taps, 1, modes=MODES, cluster=cluster), by="station")) == len(STATIONS)


def test_public_shows_a_mode_without_another_fit(cluster):
    result = fit(
        weeks(2).rename(columns={"station": "gate"}), 1, modes=["card", "gate", MODES[2]], cluster=cluster
    )
    assert len(changes(result, by="gate", public=["gate"])) == len(STATIONS)


def test_a_given_lookup_replaces_the_results_own(cluster):
    result = fit(week(0), 1, modes=["card", "district", MODES[2]], lookup=districts(), cluster=cluster)
    later, lookup = week(1).replace({"station": {"Stop 00": "Newtown"}}), districts("Newtown")
    assert not anomalies(result, later, ["district"], lookup=lookup)
    assert sum(expected(result, ["district"], beside=later, lookup=lookup)["observed"].to_pylist()) == len(
        later
    )


@pytest.mark.parametrize("spellings", [(["007", "012"], ["7", "12"]), ([False, True], ["False", "True"])])
def test_labels_that_a_warm_start_matches_are_one_row(cluster, spellings):
    before, after = (
        week(n).assign(kind=lambda own, n=n: np.array(spellings[n])[own.index % 2]) for n in (0, 1)
    )
    earlier = fit(before, 1, modes=["card", "kind", MODES[2]], public=["kind"], cluster=cluster)
    rows = rows_of(changes(fit(after, warm_start=earlier, cluster=cluster), by="kind"))
    assert len(rows) == 2 and (rows.before.sum(), rows.after.sum()) == (len(before), len(after))


def test_what_a_copy_withholds_is_neither_a_rise_nor_lost_from_what_is_expected(cluster, tmp_path):
    before, after = map(week, (0, 1))
    for own in (before, after):
        own.loc[:3999, ["card", "fare"]] = [(f"S{n % 9}", "staff") for n in range(4000)]
    copy = fit(before, 1, modes=MODES, cluster=cluster).strip(tmp_path / "copy")
    assert not anomalies(copy, after, ["weekday"])
    table = expected(copy, ["fare"]).to_pandas().set_index("fare").expected
    assert table["(withheld)"] == pytest.approx(4000, abs=1) and table.sum() == pytest.approx(
        len(before), abs=1
    )


@pytest.mark.parametrize("question", ["district", "its station", "another station"])
def test_an_outage_of_a_column_that_is_no_mode_is_no_fall(cluster, question):
    outage, by = Outage("Stop 00", at(14), at(17)), "district" if question == "district" else "fare"
    where = {"its station": "station=Stop 00", "another station": "station=Stop 01"}.get(question)
    options = {"where": where} if where else {"lookup": districts()}
    taps, modes = outage.taken_from(weeks(3)), ["card", by, MODES[2]]
    table = changes(fit(taps, 1, modes=modes, unknown=outage.listed, cluster=cluster, **options), by=by)
    assert not listed(table)
    if question == "another station":
        assert rows_of(table).after.sum() == ((taps.station == "Stop 01") & (taps.time >= at(14))).sum()
    earlier = fit(taps, 1, modes=modes, cluster=cluster, **options, **period(0, 14))
    assert not anomalies(earlier, taps, [by, "weekday"], unknown=outage.listed, **period(14))


def test_a_closure_through_all_compared_weeks_leaves_the_fares_comparable(cluster):
    outage = Outage("Stop 00", at(-100), at(100))
    taps = outage.taken_from(weeks(3))
    result = fit(
        taps, 1, modes=["card", "fare", MODES[2]], unknown=outage.listed, cluster=cluster, **period(0, 14)
    )
    assert rows_of(changes(result, by="fare")).after.sum() == taps.time.between(at(7), at(14), "left").sum()
    assert not anomalies(result, taps, ["fare"], **period(14))


def test_a_copys_report_names_a_station_that_was_dark_all_week(cluster, tmp_path):
    outage = Outage("Stop 03", at(14), at(21))
    result = fit(outage.taken_from(weeks(3)), 1, modes=MODES, unknown=outage.listed, cluster=cluster)
    assert "so not compared: Stop 03" in what_changed(result.strip(tmp_path / "copy"))


def test_the_night_that_has_not_come_yet_is_left_out_of_both_sides(cluster):
    taps = weeks(3)
    taps = pd.concat(
        [
            taps,
            taps[::5].assign(
                time=lambda own: own.time.dt.floor("D") + (own.time - at(0)) % pd.Timedelta(hours=4)
            ),
        ]
    )
    result = fit(
        taps, 1, modes=MODES, day_starts="04:00", cluster=cluster, allow_overlap=True, **period(0, 21)
    )
    assert not listed(changes(result, by="hour-of-week")) and "fewer" not in what_changed(result)


@pytest.mark.parametrize("first", [14, 224])
def test_the_hour_that_the_clocks_skip_or_repeat_is_no_anomaly(cluster, first):
    random = np.random.default_rng(0)
    seconds = random.integers(16 * 86400, size=200_000)
    times = at(first - 1).tz_localize("UTC") + pd.to_timedelta(seconds, "s")
    taps = pd.DataFrame({"station": random.choice(STATIONS[:4], len(times)), "time": times})
    result = fit(taps, 1, modes=MODES[1:3], timezone="Europe/London", cluster=cluster, **period(first))
    for by in (["hour-of-week"], ["station", "hour-of-week"], ["weekday"], ["station"]):
        assert not anomalies(result, taps, by, **period(first + 7))


@pytest.mark.parametrize("dark_week", [1, 0])
def test_the_routes_of_a_station_that_was_dark_all_week_are_not_listed(cluster, dark_week):
    outage, route = Outage("Stop 03", at(7 * dark_week), at(7 * dark_week + 7)), "station+fare"
    taps, options = outage.taken_from(weeks(2)), {"unknown": outage.listed, "cluster": cluster}
    earlier = fit(taps, 1, modes=["card", route, MODES[2]], public=[route], **options, **period(0))
    assert not listed(changes(fit(taps, warm_start=earlier, **options, **period(7)), by=route))


def test_erased_riders_of_the_earlier_weeks_hide_no_rise_and_are_no_empty_cells(cluster):
    dataset, last = cluster.dataset("erased-before"), week(2, cards=600)
    dataset.add(weeks(2), modes=["card", "station", "time", "fare"], no_key=True)
    dataset.erase({"card": [f"C{number}" for number in range(40)]})
    dataset.add(last.assign(station=last.station.mask(last.index % 30 == 0, "Newtown")))
    result = fit(f"dataset:{dataset.name}", 1, modes=MODES, cluster=cluster)
    assert "Newtown" in listed(changes(result, by="station")) and "empty cell" not in what_changed(result)


def test_incomplete_rows_do_not_end_the_history(cluster):
    taps = weeks(4).assign(fare=lambda own: own.fare.mask(own.index % 100 == 0))
    result = fit(taps, 1, modes=MODES, drop_incomplete=True, cluster=cluster, **period(0))
    for number in (1, 2, 3):
        result = fit(taps, warm_start=result, cluster=cluster, **period(7 * number))
    assert "(21 whole days)" in run("changes", result.path, "--by", "station").stderr


def test_named_periods_are_scaled_without_a_mode_of_time(cluster):
    dataset = cluster.dataset("no-mode-of-time")
    dataset.add(weeks(3), modes=["card", "station", "time", "fare"], no_key=True)
    source = f"dataset:{dataset.name}"
    result = fit(source, 1, modes=["card", "station", "fare"], cluster=cluster, **period(0, 14))
    assert not anomalies(result, source, ["station"], cluster=cluster, **period(14))


def test_track_compares_whole_windows_and_weighs_all_that_they_observed(cluster):
    taps, outage = weeks(5), Outage("Stop 00", at(30, 7), at(30, 10))
    taps = outage.taken_from(taps[(taps.time >= at(7)) | (taps.index % 3 > 0)])
    first = fit(taps, 3, modes=MODES, cluster=cluster, **period(0, 28))
    second = fit(taps, warm_start=first, unknown=outage.listed, cluster=cluster, **period(7, 28))
    before, after = (
        own.set_index("component")
        for _, own in track([first, second]).to_pandas().groupby("result", sort=False)
    )
    assert after.weight.sum() == pytest.approx((taps.time >= at(7)).sum())
    assert after.change.to_numpy() == pytest.approx((after.weight / before.weight - 1).to_numpy(), abs=0.015)


def test_a_long_period_is_held_against_all_of_one_as_long_in_the_report_and_the_table(cluster):
    taps = weeks(30, cards=60)
    taps = taps[(taps.time >= at(21)) | (taps.index % 2 == 0)]
    earlier = fit(taps, 1, modes=MODES, public=["station"], cluster=cluster, **period(0, 105))
    result = fit(taps, warm_start=earlier, cluster=cluster, **period(105, 105))
    sides = (taps.time < at(105)).sum(), (taps.time >= at(105)).sum()
    assert tuple(
        rows_of(changes(result, by="station").drop_null()).query("label.notna()")[["before", "after"]].sum()
    ) == pytest.approx(sides)
    assert all(f"{own:,}" in what_changed(result) for own in sides)


def test_a_windows_newest_week_is_not_called_the_whole_input_nor_a_mean_observed(cluster):
    text = what_changed(fit(weeks(3), 1, modes=MODES, cluster=cluster))
    assert not re.search("whole input|Both sides are observed", text)


def test_a_holiday_is_listed_once_and_expects_only_what_a_week_had(cluster):
    taps = with_holiday(weeks(2, cards=1500), 11)
    found = anomalies(fit(taps, 1, modes=MODES, cluster=cluster, **period(0)), taps, ["fare"], **period(7))
    before = taps.fare[taps.time < at(7)].value_counts()
    assert [own.labels["weekday"] for own in found if own.labels["fare"] is None] == [4]
    assert all(own.expected == before[own.labels["fare"]] for own in found if own.labels["fare"])


def test_a_listed_total_is_a_row_where_no_label_is(cluster):
    result = fit(with_holiday(weeks(6), 39), 1, modes=MODES, cluster=cluster)
    assert listed(changes(result, by="station")) and listed(changes(result, by="fare"))


def test_an_earlier_holiday_hides_no_change_of_fares(cluster):
    taps = with_holiday(weeks(6, cards=1500), 15)
    taps.loc[(taps.time >= at(35)) & (taps.fare == "single") & (taps.index % 6 == 0), "fare"] = "pass"
    result = fit(taps, 1, modes=MODES, cluster=cluster)
    assert "single" in listed(changes(result, by="fare")) and "left out: Tue 2025-03-18" in what_changed(
        result
    )


def test_a_station_that_reopens_is_listed(cluster):
    taps = weeks(8)
    taps = taps[(taps.station != "Stop 03") | ~taps.time.between(at(21), at(49))]
    assert "Stop 03" in listed(changes(fit(taps, 1, modes=MODES, cluster=cluster), by="station"))


@pytest.mark.parametrize("first", [0, 14])
def test_a_last_night_that_is_shorter_than_the_weekends_is_counted(cluster, first):
    taps = weeks(3)
    taps = taps[taps.time.dt.hour >= np.where(taps.time.dt.day_of_week >= 5, 0, 4)]
    late = [taps[:200].assign(time=at(day, 0.5)) for day in (7, 14, 21)]
    taps = pd.concat([taps, *late])
    options = {"modes": MODES, "day_starts": "04:00", "allow_overlap": True}
    if first:
        options = {"warm_start": fit(taps, 1, cluster=cluster, **options, **period(7))}
    result = fit(taps, 1, cluster=cluster, **options, **period(first, 21 - first))
    assert rows_of(changes(result, by="station")).after.sum() == (taps.time >= at(14, 4)).sum()


def test_two_holidays_do_not_make_the_ordinary_day_unusual(cluster):
    taps = weeks(4)
    taps = taps[~(taps.time - at(0)).dt.days.isin([10, 17]) | (taps.index % 3 == 0)]
    result = fit(taps, 1, modes=MODES, cluster=cluster)
    assert "left out: Thu 2025-03-06" not in what_changed(result)
    assert not listed(changes(result, by="weekday"))


def with_half_the_singles(taps):
    return taps[(taps.fare != "single") | (taps.index % 2 == 0)]


@pytest.mark.parametrize("time", [["time:hour"], []])
def test_an_hours_outage_at_one_station_hides_no_fall_of_a_fare(cluster, time):
    outage = Outage("Stop 01", at(8, 7), at(8, 8))
    earlier = fit(week(0), 1, modes=["card", "fare", *time], unknown=outage.listed, cluster=cluster)
    later = with_half_the_singles(outage.taken_from(week(1)))
    assert "single" in [own.labels["fare"] for own in anomalies(earlier, later, ["fare"])]
    assert "single" in listed(changes(fit(later, warm_start=earlier, cluster=cluster), by="fare"))


def test_anomalies_says_what_a_long_outage_keeps_it_from_judging(cluster):
    outage, options = Outage("Stop 00", at(8), at(11)), {"lookup": districts(), "cluster": cluster}
    earlier = fit(week(0), 1, modes=["card", "district", "fare", "time:hour"], **options)
    with pytest.warns(UserWarning, match="% of the input .* not judged"):
        assert not anomalies(earlier, outage.taken_from(week(1)), ["district"], unknown=outage.listed)
    with pytest.raises(InputError, match=r"100\.0% of the input"):
        anomalies(earlier, outage.taken_from(week(1)), ["fare"], unknown=outage.listed)


def test_the_skipped_hour_is_no_anomaly_in_a_mode_of_hours(cluster):
    seconds = np.random.default_rng(0).integers(16 * 86400, size=200_000)
    times = at(13).tz_localize("UTC") + pd.to_timedelta(seconds, "s")
    taps = pd.DataFrame({"station": STATIONS[seconds % 4], "time": times})
    modes = ["station", "time:hour", "time:weekday"]
    result = fit(taps, 1, modes=modes, timezone="Europe/London", cluster=cluster, **period(14))
    for by in (["hour"], ["hour", "weekday"]):
        assert not anomalies(result, taps, by, **period(21))


def test_a_respelled_station_is_no_drift(cluster):
    before, after = (week(n).assign(station=lambda own: own.station.str[-2:]) for n in (0, 1))
    first = fit(before, 3, modes=MODES, cluster=cluster)
    second = fit(after.astype({"station": int}), warm_start=first, cluster=cluster)
    rows = track([first, second]).to_pandas()
    assert not rows.drifted.any() and rows.similarity_station.min() > 0.95


def with_a_busy_card(taps):
    return pd.concat([taps, taps[-3000:].assign(card="X", station="Stop 04")])


@pytest.mark.xfail(strict=True, reason="a fit without a mode of cards does not count the busiest")
def test_one_busy_card_is_not_listed_without_a_mode_of_cards(cluster):
    result = fit(with_a_busy_card(weeks(2)), 1, modes=MODES[1:], public=["station"], cluster=cluster)
    assert not listed(changes(result, by="station"))


@pytest.mark.parametrize("by", [["station"], ["station", "weekday"], ["district"], ["weekday"]])
@pytest.mark.parametrize("busy_week", [0, 1])
def test_one_busy_card_is_no_anomaly(cluster, by, busy_week):
    taps = [with_a_busy_card(week(number)) if number == busy_week else week(number) for number in (0, 1)]
    earlier = fit(taps[0], 1, modes=MODES, cluster=cluster)
    assert not anomalies(earlier, taps[1], by, lookup=districts() if "district" in by else None)


@pytest.mark.parametrize("times", [0.5, 1.5])
def test_a_steady_busy_card_hides_no_move_of_the_other_riders(cluster, times):
    before, after = (with_a_busy_card(week(number)) for number in (0, 1))
    is_there = (after.station == "Stop 04") & (after.card != "X")
    more = week(1, seed=1).query("station == 'Stop 04'")[::2]
    after = pd.concat([after, more]) if times > 1 else after[~is_there | (after.index % 2 == 0)]
    found = anomalies(fit(before, 1, modes=MODES, cluster=cluster), after, ["station"])
    assert [own.labels["station"] for own in found] == ["Stop 04"]


def test_a_card_that_is_always_busy_hides_no_concert_and_no_holiday(cluster):
    before, after = (
        pd.concat([own, own[:3000].assign(card="X", station="Stop 04")]) for own in map(week, (0, 1))
    )
    concert = week(1, seed=1).assign(station="Stop 04").loc[lambda own: own.time < at(8)][:1500]
    after = pd.concat([after, concert], ignore_index=True)
    after = after[(after.time.dt.day_of_week != 4) | (after.index % 3 > 0)]
    found = anomalies(fit(before, 1, modes=MODES, cluster=cluster), after, ["station", "weekday"])
    assert {tuple(own.labels.values()) for own in found} == {("Stop 04", 0), (None, 4)}


@pytest.mark.parametrize(("is_steady", "day"), [(True, 2), (True, 5), (False, 2)])
def test_a_card_that_is_busy_at_weekends_hides_no_concert(cluster, is_steady, day):
    before, after = (
        pd.concat([own, own[own.time.dt.day_of_week > 4][:3000].assign(card="X", station="Stop 04")])
        for own in map(week, (0, 1))
    )
    concert = week(1, seed=1).assign(station="Stop 04").loc[lambda own: own.time.dt.day_of_week == day][:900]
    earlier = fit(before if is_steady else week(0), 1, modes=MODES, cluster=cluster)
    found = anomalies(earlier, pd.concat([after, concert]), ["station", "weekday"])
    assert [tuple(own.labels.values()) for own in found] == [("Stop 04", day)]


def test_a_move_that_is_put_down_to_one_card_is_named(cluster):
    earlier = fit(week(0), 1, modes=MODES, cluster=cluster)
    with pytest.warns(UserWarning, match="one very busy card.*Stop 04"):
        assert not anomalies(earlier, with_a_busy_card(week(1)), ["station"])


@pytest.mark.xfail(strict=True, reason="a fit keeps only the busiest card's count at each label")
def test_a_second_busy_card_is_no_anomaly(cluster):
    earlier = fit(with_a_busy_card(week(0)), 1, modes=MODES, cluster=cluster)
    second = week(1)[:3000].assign(card="Y", station="Stop 04")
    assert not anomalies(earlier, pd.concat([with_a_busy_card(week(1)), second]), ["station"])


@pytest.mark.parametrize("is_stored", [False, True])
def test_a_crowd_is_an_anomaly_beside_a_busy_card_and_one_for_cash_fares(cluster, is_stored):
    crowd = week(1, seed=1)[:3000].assign(station="Stop 05")
    taps = pd.concat([week(0), with_a_busy_card(week(1)), crowd], ignore_index=True)
    source = taps = taps.assign(card=taps.card.mask((taps.index % 2 == 0) & (taps.card != "X"), "cash"))
    if is_stored:
        cluster.dataset("busy").add(
            taps, modes=["card", "station", "time", "fare"], no_key=True, allow_overlap=True
        )
        source = "dataset:busy"
    earlier = fit(source, 1, modes=MODES, cluster=cluster, **period(0))
    found = anomalies(earlier, source, ["station"], cluster=cluster, **period(7))
    assert [own.labels["station"] for own in found] == ["Stop 05"]


@pytest.mark.parametrize(("first_day", "is_a_window"), [(7, False), (10, False), (14, True), (7, True)])
def test_a_renamed_station_is_no_new_pattern(cluster, first_day, is_a_window):
    taps = weeks(3 if is_a_window else 2, cards=1500)
    taps.loc[(taps.station == "Stop 00") & (taps.time >= at(first_day)), "station"] = "Quay"
    result = fit(taps, 3, modes=MODES, cluster=cluster, **{} if is_a_window else period(0))
    summary = (result if is_a_window else fit(taps, warm_start=result, cluster=cluster, **period(7))).summary
    assert not (summary.unexplained or summary.changed_components)
    assert [own.change for own in summary.changes] == pytest.approx([0] * 3, abs=0.04)


def test_an_outage_of_all_stations_undoes_no_new_name(cluster):
    taps, outage = weeks(2, cards=1500), {"start": at(2, 10), "end": at(2, 12)}
    taps.loc[(taps.station == "Stop 00") & (taps.time >= at(7)), "station"] = "Quay"
    summary = fit(taps, 3, modes=MODES, unknown=[outage], cluster=cluster).summary
    assert summary.changes and not (summary.unexplained or summary.changed_components)


@pytest.mark.parametrize("periods", [[(0, 14)], [(0, 7), (7, 7)]])
def test_an_outage_through_all_earlier_weeks_is_no_rise_when_it_ends(cluster, periods):
    outage = Outage("Stop 00", at(0), at(14))
    taps, modes = outage.taken_from(weeks(3)), ["card", "district", MODES[2]]
    options = {"modes": modes, "lookup": districts(), "unknown": outage.listed}
    for own in [*periods, (14, 7)]:
        options = {"warm_start": fit(taps, 1, cluster=cluster, **options, **period(*own))}
    rows = rows_of(changes(options["warm_start"], by="district"))
    assert not rows.listed.any() and np.isnan(rows.change["D0"])


def test_a_datasets_closed_dates_are_no_days_of_the_later_input(cluster):
    dataset, taps = cluster.dataset("closed-on-sundays"), weeks(2)
    closed, modes = [at(6).date(), at(13).date()], ["card", "station", "time", "fare"]
    dataset.add(taps[taps.time.dt.day_of_week < 6], modes=modes, no_key=True, closed=closed)
    source = f"dataset:{dataset.name}"
    result = fit(source, 1, modes=["card", "station", "fare"], cluster=cluster, **period(0))
    assert not anomalies(result, source, ["station"], cluster=cluster, **period(7))
