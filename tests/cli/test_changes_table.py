"""`changes`: the newest week's observed counts against the weeks before, as a table."""

import re

import numpy as np
import pandas as pd
import pytest

from elastic_cp import InputError, changes, fit
from tests.cli.alike_weeks import MODES, STATIONS, Outage, at, period, week
from tests.cli.running import run, run_json
from tests.client.test_report import what_changed

COLUMNS = ["label", "before", "after", "change", "low", "high", "listed"]
BUSIEST = "Stop 00"


def thinned(taps, is_hit, share=0.3):
    return taps[~is_hit | (np.random.default_rng(0).random(len(taps)) >= share)]


def listed(table):
    return {row["label"]: row["change"] for row in table.to_pylist() if row["listed"]}


@pytest.fixture(scope="module")
def earlier(cluster):
    return fit(pd.concat(map(week, range(3))), 3, modes=MODES, cluster=cluster)


def test_a_window_gives_its_newest_week_against_the_rest_without_input(cluster, earlier, tmp_path):
    before, last = pd.concat(map(week, (1, 2))), thinned(taps := week(3), taps.station == BUSIEST)
    result = fit(pd.concat([before, last]), warm_start=earlier, cluster=cluster)
    done = run("changes", result.path, "--by", "station", "--out", tmp_path / "changes.csv")
    assert "2025-03-24 to 2025-03-30" in done.stderr and "2025-03-10 to 2025-03-23" in done.stderr
    assert BUSIEST in done.stdout and "Stop 01" not in done.stdout
    table = pd.read_csv(tmp_path / "changes.csv")
    assert list(table) == COLUMNS and table.label[table.listed].tolist() == [BUSIEST]
    table = table.set_index("label")
    assert table.after.to_dict() == last.station.value_counts().to_dict()
    assert table.before.to_dict() == (before.station.value_counts() / 2).to_dict()
    assert table.low[BUSIEST] < -0.3 < table.high[BUSIEST] < -0.2
    assert run_json("changes", result.path, "--by", "station") == changes(result, by="station").to_pylist()
    assert not listed(changes(result, by="station", **period(14)))


@pytest.mark.parametrize("named", [{}, period(21)])
def test_later_input_is_compared_with_the_results_weeks(cluster, earlier, tmp_path, named):
    taps = week(3)
    rows = pd.concat([*[week(2)] * bool(named), taps[taps.station != BUSIEST]])
    jobs = len(cluster.jobs())
    table = changes(earlier, rows, by="station", cluster=cluster, out=tmp_path / "changes.parquet", **named)
    assert listed(table) == {BUSIEST: -1} and len(cluster.jobs()) == jobs
    assert table["before"][0].as_py() == sum((week(n).station == BUSIEST).sum() for n in range(3)) / 3
    assert pd.read_parquet(tmp_path / "changes.parquet").equals(table.to_pandas())


def test_the_command_reads_input_without_a_cluster_and_from_a_stripped_copy(earlier, tmp_path):
    thinned(taps := week(3), taps.fare == "student").to_parquet(tmp_path / "taps.parquet")
    copy = earlier.strip(tmp_path / "copy")
    rows = run_json("changes", copy.path, tmp_path / "taps.parquet", "--by", "fare")
    assert [(row["label"], round(row["change"], 1)) for row in rows if row["listed"]] == [("student", -0.3)]


def test_a_component_that_loses_riders_is_listed_alone(cluster, earlier):
    taps = thinned(taps := week(3), taps.card.str[1:].astype(int) % 3 == 0)
    own = earlier.matrix("station")[earlier.labels("station").to_pylist().index(BUSIEST)].argmax()
    found = listed(changes(earlier, taps, by="component", cluster=cluster))
    assert found == {f"c{own}": pytest.approx(-0.3, abs=0.03)}


@pytest.mark.parametrize("by", ["station", "component", "hour-of-week"])
def test_rain_is_one_row_without_a_label(cluster, earlier, by):
    found = listed(changes(earlier, week(3).sample(frac=0.8, random_state=0), by=by, cluster=cluster))
    assert found == {None: pytest.approx(-0.2, abs=0.02)}


def test_new_cards_without_habits_are_no_growth_of_any_component(cluster, earlier):
    taps, random = week(3), np.random.default_rng(0)
    thin = pd.DataFrame({name: random.choice(taps[name], 4500) for name in taps})
    thin["card"] = [f"N{number % 3000}" for number in range(len(thin))]
    assert listed(changes(earlier, pd.concat([taps, thin]), by="component", cluster=cluster)).keys() == {None}


@pytest.mark.parametrize("is_window", [False, True])
def test_a_very_busy_card_that_comes_or_goes_is_not_listed_and_a_closure_beside_it_is(
    cluster, tmp_path, is_window
):
    def with_card(number, station):
        taps = week(number)
        return pd.concat([taps, taps.sample(4000, random_state=0).assign(card=f"X{number}", station=station)])

    first = fit(before := with_card(0, "Stop 04"), 3, modes=MODES, cluster=cluster)
    after = with_card(1, "Stop 05").query("station != 'Stop 07'")
    result = fit(pd.concat([before] * is_window + [after]), warm_start=first, cluster=cluster)
    for own in (result, result.strip(tmp_path / "copy")):
        assert listed(changes(own, by="station")) == {"Stop 07": -1}


def test_a_busy_card_is_known_by_its_stations_although_it_has_all_labels_of_a_longer_mode(cluster):
    taps = week(0).assign(slot=lambda own: own.time.dt.minute)
    taps = pd.concat([taps, taps.sample(4000, random_state=0).assign(card="X", station="Stop 04")])
    result = fit(taps, 1, modes=["card", "station", "slot"], cluster=cluster, allow_overlap=True)
    assert result.sums("own").busiest["station"] == {"Stop 04": 4000}


@pytest.mark.parametrize("weeks", [2, 6])
def test_busy_cards_that_the_modes_leave_out_are_not_listed_and_a_closure_beside_them_is(cluster, weeks):
    def with_cards(number):
        """Each stays for one week. A few are at most stations, and one has far more."""
        taps, random = week(number), np.random.default_rng(number)
        sizes = random.integers(400, size=len(STATIONS)) + 2000 * (np.arange(len(STATIONS)) == 8 + number)
        cards = [
            taps.sample(size, random_state=random).assign(card=f"X{number}{station}", station=station)
            for size, station in zip(sizes, STATIONS, strict=True)
        ]
        return pd.concat([taps, *cards]).rename(columns={"card": "cardID"})

    taps = pd.concat(map(with_cards, range(weeks)))
    taps = taps[(taps.station != "Stop 03") | (taps.time < at(7 * weeks - 7))]
    result = fit(taps, 3, modes=MODES[1:], public=["station"], cluster=cluster, allow_overlap=True)
    with pytest.warns(UserWarning, match="cannot tell.*add cardid to --modes"):
        assert listed(changes(result, by="station")) == {"Stop 03": -1}
    assert "add cardid to --modes" in what_changed(result)


def test_a_new_label_has_no_change_and_no_interval(cluster, earlier):
    taps = week(3)
    rows = pd.concat([taps, taps[:500].assign(station="Stop 99")])
    table = changes(earlier, rows, by="station", cluster=cluster, allow_overlap=True)
    assert list(table.to_pylist()[0].values()) == ["Stop 99", 0, 500, None, None, None, True]


def test_the_smallest_change_that_can_be_told_is_given(cluster):
    before, after = week(0), week(1)
    result = fit(pd.concat([before, after]), 3, modes=MODES, cluster=cluster)
    least = int(re.search(r"under about (\d+)%", run("changes", result.path, "--by", "station").stderr)[1])
    assert f"{least}% for stations" in what_changed(result)
    for times, found in ((0.6, set()), (1.4, {BUSIEST})):
        rows = pd.concat([before, thinned(after, after.station == BUSIEST, times * least / 100)])
        assert listed(changes(fit(rows, 3, modes=MODES, cluster=cluster), by="station")).keys() == found


def test_a_card_that_stands_for_many_riders_hides_no_change(cluster):
    before, after = (own.assign(card=own.card.mask(own.index % 4 == 0, "cash")) for own in map(week, (0, 1)))
    result = fit(
        pd.concat([before, thinned(after, after.station == BUSIEST)]), 3, modes=MODES, cluster=cluster
    )
    assert listed(changes(result, by="station")).keys() == {BUSIEST}


def test_days_and_hours_have_the_results_labels(cluster, earlier):
    rows = Outage(None, at(23, 8), at(23, 10)).taken_from(week(3))
    result = fit(rows, warm_start=earlier, cluster=cluster)
    assert listed(changes(result, by="hour-of-week")) == {"56": -1, "57": -1}
    assert listed(changes(result, by="weekday")).keys() == {"2"}
    assert set() < listed(changes(result, by="hour")).keys() <= {"8", "9"}


def test_a_dark_station_has_no_figures_and_moves_no_fare(cluster, earlier):
    outage = Outage(BUSIEST, at(21), at(28))
    asked = {"data": outage.taken_from(week(3)), "unknown": outage.listed, "cluster": cluster, **period(21)}
    with pytest.warns(UserWarning, match="cannot tell for 1 of the labels"):
        table = changes(earlier, by="station", **asked)
    assert not listed(table) and table.to_pandas().set_index("label").loc[BUSIEST, COLUMNS[1:-1]].isna().all()
    assert not listed(changes(earlier, by="fare", **asked))


def test_riders_who_are_erased_from_a_window_are_no_fall_in_its_newest_week(cluster):
    taps, dataset = pd.concat(map(week, range(3)), ignore_index=True), cluster.dataset("erased-changes")
    is_new = (taps.time >= at(14)) & (taps.station == BUSIEST) & (taps.index % 3 == 0)
    taps.loc[is_new, "card"] = [f"N{number % 20}" for number in range(is_new.sum())]
    dataset.add(taps, modes=["card", "station", "time", "fare"], no_key=True)
    dataset.erase({"card": [f"N{number}" for number in range(20)]})
    table = changes(fit(f"dataset:{dataset.name}", 1, modes=MODES, cluster=cluster), by="station")
    assert not listed(table) and table["change"][0].as_py() < -0.25 < 0 < table["high"][0].as_py()


def test_private_labels_stay_private(cluster, earlier):
    with pytest.raises(InputError, match="private"):
        changes(earlier, by="card")
    taps = week(3)
    home = taps[:300].assign(card="C1", station="12 Elm Row")
    with pytest.warns(UserWarning, match="leaves out 1 of the labels of station"):
        table = changes(earlier, pd.concat([taps, home]), by="station", cluster=cluster)
    assert len(table) == 18 and "Elm" not in str(table.to_pylist())


def test_what_cannot_be_told_is_refused_with_what_is_needed(cluster, earlier):
    with pytest.raises(InputError, match="fit two weeks or more"):
        changes(fit(week(0), 1, modes=MODES, cluster=cluster), by="station")
    with pytest.raises(InputError, match="read differently"):
        changes(earlier, week(3), by="station", where="fare=pass", cluster=cluster)
    with pytest.raises(InputError, match="component or one public mode"):
        changes(earlier, by="line")
    with pytest.raises(InputError, match="--closed is for reading INPUT"):
        changes(earlier, by="fare", closed=["sun"])
