"""Periods that were read alike are compared, and steady ones list no component."""

import numpy as np
import pandas as pd
import pytest

from elastic_cp import fit
from tests.cli.alike_weeks import MODES, at, listed_changes, period, week
from tests.client.test_report import what_changed

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

TAPS = pd.concat(map(week, range(2)), ignore_index=True)
IS_FIRST = TAPS.time < at(7)
LOT, FLAW = np.random.default_rng(0).random((2, len(TAPS)))


def dated_and_undated(result):
    return result.summary.incomplete_rows, result.summary.incomplete.undated


@pytest.mark.parametrize(("source", "column"), [("dataset", "station"), ("file", "time")])
def test_a_filter_does_not_swell_the_share_of_incomplete_rows(cluster, tmp_path, source, column):
    taps = TAPS.assign(**{column: TAPS[column].where(FLAW > 0.02)})
    taps[IS_FIRST | (TAPS.fare != "student") | (LOT < 0.6)].to_parquet(data := tmp_path / "taps.parquet")
    if source == "dataset":
        (dataset := cluster.dataset("flawed-students")).add(data, modes=MODES, drop_incomplete=True)
        data = dataset
    first = fit(
        data, 3, cluster=cluster, modes=MODES, drop_incomplete=True, where="fare=student", **period(0)
    )
    later = fit(data, cluster=cluster, warm_start=first, **period(7))
    lost = taps[column].isna() & (TAPS.fare == "student") & (IS_FIRST | (LOT < 0.6))
    due = [(lost & (own | (column == "time"))).sum() for own in (IS_FIRST, ~IS_FIRST)]
    assert [dated_and_undated(each) for each in (first, later)] == [
        (0, own) if column == "time" else (own, 0) for own in due
    ]
    assert "fewer taps" in what_changed(later) and "read differently" not in what_changed(later)


def test_nor_does_it_hide_that_its_own_rows_are_incomplete(cluster, tmp_path):
    is_whole = IS_FIRST | (TAPS.station != "Stop 06") | (LOT > 0.2)
    TAPS.assign(fare=TAPS.fare.where(is_whole)).to_parquet(file := tmp_path / "taps.parquet")
    asked = {"cluster": cluster, "drop_incomplete": True, "where": "station=Stop 06"}
    first = fit(file, 1, modes=MODES, **asked, **period(0))
    later = fit(file, warm_start=first, **asked, **period(7))
    assert [each.summary.incomplete_rows for each in (first, later)] == [0, (~is_whole).sum()]
    assert "fewer taps" not in (opening := what_changed(later)) and "had an empty cell" in opening


@pytest.mark.parametrize("source", ["dataset", "files"])
def test_incomplete_rows_that_are_sent_again_count_once(cluster, tmp_path, source):
    taps = TAPS.assign(tx=TAPS.index, station=TAPS.station.where(FLAW > 0.02))
    taps = taps[IS_FIRST | (TAPS.station != "Stop 00") | (LOT < 0.5)]
    (data := tmp_path / "feed").mkdir()
    (sent_twice := taps[taps.time < at(7)]).to_parquet(data / "1.parquet")
    taps.to_parquet(data / "2.parquet")
    options = {"modes": MODES, "key": ["card", "tx"], "drop_incomplete": True}
    if source == "dataset":
        dataset = cluster.dataset("sent-again")
        for file in sorted(data.iterdir()):
            dataset.add(file, **options)
        data = dataset
    first = fit(data, 3, cluster=cluster, **options, **period(0))
    assert first.summary.incomplete_rows == sent_twice.station.isna().sum()
    assert "Stop 00 has" in what_changed(fit(data, cluster=cluster, warm_start=first, **period(7)))


def test_saying_that_the_same_column_counts_keeps_the_comparison(cluster):
    taps = TAPS[IS_FIRST | (TAPS.card.str[1:].astype(int) % 3 > 0) | (LOT > 0.3)]
    before, after = (
        own.assign(hour=own.time.dt.hour).groupby(["station", "hour", "fare"]).size().reset_index(name="taps")
        for _, own in taps.groupby(taps.time >= at(7))
    )
    first = fit(before, 3, cluster=cluster, value="taps")
    later = fit(after, cluster=cluster, warm_start=first, value_is="count")
    assert not later.summary.warm_start.read_differently and "Components" in listed_changes(later)
    other = fit(after.rename(columns={"taps": "cents"}), cluster=cluster, warm_start=first, value="cents")
    assert other.summary.warm_start.read_differently == ["--value"]


def test_a_spare_component_that_a_steady_week_leaves_empty_is_no_change():
    first = fit(week(0, cards=3000), 8, nodes=2, modes=["station", "time:date", "fare"], seed=2)
    assert not listed_changes(fit(week(1, cards=3000), nodes=2, warm_start=first))
    taps = week(2, cards=3000)
    taps = taps[(taps.card.str[1:].astype(int) % 3 > 0) | (taps.index % 10 >= 3)]
    assert listed_changes(fit(taps, nodes=2, warm_start=first))


@pytest.mark.parametrize("modes", [MODES, MODES[:3]])
@pytest.mark.parametrize("where", [["fare=student"], ["fare=student", "station=Stop 05"]])
def test_rows_that_lack_the_filters_own_column_are_incomplete(cluster, tmp_path, where, modes):
    is_in = (TAPS.station == "Stop 05") | (len(where) == 1)
    is_lost = ~IS_FIRST & is_in & (LOT < 0.2)
    TAPS.assign(fare=TAPS.fare.mask(is_lost)).to_parquet(file := tmp_path / "taps.parquet")
    asked = {"cluster": cluster, "drop_incomplete": True, "where": where}
    first = fit(file, 1, modes=modes, **asked, **period(0))
    later = fit(file, warm_start=first, **asked, **period(7))
    assert [sum(each.summary.incomplete.by_day.values()) for each in (first, later)] == [0, is_lost.sum()]
    assert "fewer taps" not in what_changed(later)


def test_a_filters_column_that_is_empty_for_most_riders_hides_no_fall(cluster, tmp_path):
    taps = TAPS[IS_FIRST | (TAPS.fare != "student") | (LOT < 0.6)]
    taps.assign(fare=taps.fare.where(taps.fare == "student")).to_parquet(file := tmp_path / "taps.parquet")
    asked = {"cluster": cluster, "drop_incomplete": True, "where": "fare=student"}
    first = fit(file, 1, modes=MODES[:3], **asked, **period(0))
    later = fit(file, warm_start=first, **asked, **period(7))
    assert later.summary.incomplete_rows == 0 and "fewer taps" in what_changed(later)


@pytest.mark.parametrize("case", ["within a filter", "sent again whole", "without a time"])
def test_incomplete_rows_are_counted_where_they_are_missing(cluster, tmp_path, case):
    is_lost = ~IS_FIRST & (LOT < 0.2) & ((TAPS.station == "Stop 06") | (case != "within a filter"))
    column, taps = "time" if case == "without a time" else "fare", TAPS.assign(tx=TAPS.index)
    taps.assign(**{column: taps[column].mask(is_lost)}).to_parquet(file := tmp_path / "1.parquet")
    dataset = cluster.dataset(tmp_path.name)
    dataset.add(file, modes=MODES, key=["card", "tx"], drop_incomplete=True)
    if case == "sent again whole":
        taps[is_lost].to_parquet(file := tmp_path / "2.parquet")
        dataset.add(file)
    where = ["station=Stop 06"] * (case == "within a filter")
    result = fit(dataset, 1, cluster=cluster, modes=MODES, where=where, **period(7))
    missing = 0 if case == "sent again whole" else is_lost.sum()
    assert dated_and_undated(result) == ((0, missing) if column == "time" else (missing, 0))


@pytest.mark.parametrize("order", [1, -1])
def test_rows_without_a_time_may_be_of_either_week_of_their_file(cluster, tmp_path, order):
    is_lost = (IS_FIRST if order < 0 else ~IS_FIRST) & (LOT < 0.2)
    TAPS.assign(time=TAPS.time.mask(is_lost)).to_parquet(file := tmp_path / "taps.parquet")
    first = fit(file, 3, cluster=cluster, modes=MODES, drop_incomplete=True, **period(0))
    assert not listed_changes(fit(file, cluster=cluster, warm_start=first, **period(7)))
