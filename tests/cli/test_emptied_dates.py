"""A date that `--where` has left without rows is a day of the period, with a count of zero."""

import numpy as np
import pandas as pd
import pytest

import elastic_cp
from elastic_cp.client.results.folder import ResultFolder

MONDAY = pd.Timestamp("2025-03-03")
BEFORE, AFTER = {"since": "2025-03-03", "until": "2025-03-30"}, {"since": "2025-03-31", "until": "2025-04-27"}


def taps_on(station, days):
    hours = np.add.outer(24 * np.array(days), np.repeat(range(8, 18), 10)).ravel()
    times = MONDAY + pd.to_timedelta(60 * hours + np.arange(len(hours)) % 10, "min")
    cards = np.random.default_rng(0).integers(10, size=len(hours))
    return pd.DataFrame({"card": cards, "station": station, "time": times})


TAPS = pd.concat([taps_on("Busy", range(56)), taps_on("Quiet", [*range(7), *range(21, 56)])])
"""The quiet station has taps in two of the first four weeks, and in all of the next four."""


@pytest.fixture(scope="module", params=["files", "dataset"])
def data(request, cluster, tmp_path_factory):
    TAPS.to_parquet(path := tmp_path_factory.mktemp("emptied") / "taps.parquet", index=False)
    if request.param == "files":
        yield str(path)
        return
    (dataset := cluster.dataset("emptied")).add(str(path), modes=["card", "station", "time"])
    yield dataset
    dataset.delete()


def fit(data, cluster, part="weekday", where=(), **options):
    modes, where = ["card", "station", f"time:{part}"], ["station=Quiet", *where]
    return elastic_cp.fit(data, 1, modes=modes, where=where, cluster=cluster, **options)


def per_week(result):
    return elastic_cp.expected(result, ["station"], per_week=True)["expected"][0].as_py()


@pytest.mark.parametrize("period", [BEFORE, {"until": BEFORE["until"]}])
def test_a_doubling_is_not_put_down_to_the_calendar(data, cluster, period, tmp_path):
    before = fit(data, cluster, **period)
    elastic_cp.fit(data, warm_start=before, cluster=cluster, out=tmp_path / "after", **AFTER)
    after = ResultFolder(str(tmp_path / "after"))
    assert after.summary.warm_start.weekdays == after.summary.weekdays
    assert before.summary.weekdays == [4] * 7 and per_week(before) == pytest.approx(350, rel=1e-4)


@pytest.mark.parametrize("part", ["weekday", "hour"])
@pytest.mark.filterwarnings("error::elastic_cp.DaysLeftOut")
def test_anomalies_see_that_two_weeks_of_three_were_empty(data, cluster, part):
    usual, period = fit(data, cluster, part, **AFTER), {"since": "2025-03-10", "until": "2025-03-30"}
    found = elastic_cp.anomalies(usual, data, by=["station"], cluster=cluster, **period)
    assert found and all(each.expected == pytest.approx(3 * each.observed) for each in found)


def test_a_date_that_was_left_out_by_its_date_does_not_count(data, cluster):
    result = fit(data, cluster, where=["time:date!=2025-03-11"], closed=["2025-03-12"], **BEFORE)
    assert result.summary.weekdays == [4, 3, 3, 4, 4, 4, 4]


def test_a_mode_of_dates_counts_an_emptied_date_but_not_a_dark_one(data, cluster):
    dark = [{"station": "Quiet", "start": "2025-03-10", "end": "2025-03-17"}]
    result = fit(data, cluster, "date", unknown=dark, **BEFORE)
    assert per_week(result) == pytest.approx(1400 / 3, rel=1e-4)
    assert elastic_cp.verify(result, data, cluster=cluster).agrees


@pytest.mark.parametrize("spelling", ["%Y-%m-%d", "%Y%m%d"])
def test_a_column_of_dates_has_emptied_ones_too(cluster, spelling):
    counts = TAPS.assign(time=TAPS.time.dt.strftime(spelling)).value_counts().reset_index()
    result = fit(counts, cluster, where=[f"time!={pd.Timestamp('2025-03-11'):{spelling}}"], **BEFORE)
    assert result.summary.weekdays == [4, 3, 4, 4, 4, 4, 4]


@pytest.mark.parametrize(("flaw", "weeks"), [(None, 8), ("never", 6)])
def test_a_row_that_is_left_out_needs_no_time(cluster, flaw, weeks):
    rows = TAPS.astype({"time": str}).reset_index(drop=True)
    rows.loc[5000, "time"] = flaw
    assert fit(rows, cluster).summary.weekdays == [weeks] * 7


@pytest.mark.parametrize(
    ("period", "weekdays"),
    [({}, [0, 1, 1, 1, 1, 0, 0]), ({"since": "2025-03-03", "until": "2025-03-09"}, [1] * 7)],
    ids=["unnamed", "named"],
)
def test_a_dataset_counts_the_emptied_dates_that_its_files_do(cluster, tmp_path, period, weekdays):
    taps = pd.concat([taps_on("Busy", range(7)), taps_on("Quiet", [1, 2, 4])], ignore_index=True)
    taps.to_csv(path := tmp_path / "taps.csv", index=False)
    whole, chosen = (cluster.dataset(tmp_path.name + name) for name in "ab")
    whole.add(path, modes=["card", "station", "time"])
    chosen.add(path, modes=["card", "station", "time"], where="station=Quiet")
    for source in (path, whole, chosen):
        assert fit(source, cluster, "hour", **period).summary.weekdays == weekdays


def test_an_outage_of_an_emptied_end_is_no_day_of_zeros(cluster):
    taps = pd.concat([taps_on("Busy", range(14)), taps_on("Quiet", range(13))])
    dark = [{"station": "Quiet", "start": "2025-03-16", "end": "2025-03-17"}]
    result = fit(taps, cluster, "hour", unknown=dark, until="2025-03-16")
    assert len(result.summary.dates) == 14 and per_week(result) == pytest.approx(700, rel=1e-3)
    assert elastic_cp.verify(result, taps).agrees


PICKED = {
    "week=11": 7,
    "week=11 station=Quiet": 6,
    "week!=10 week!=12 station=Busy": 7,
    "day=2025-03-10,2025-03-11": 2,
    "day:date=2025-03-10..2025-03-16": 7,
    "card!=3 station=Quiet": 20,
}


@pytest.fixture(scope="module")
def three_weeks(cluster, tmp_path_factory):
    """The quiet station is shut on Sundays."""
    taps = pd.concat(
        [taps_on("Busy", range(21)), taps_on("Quiet", [day for day in range(21) if day % 7 < 6])],
        ignore_index=True,
    )
    taps = taps.assign(week=taps.time.dt.isocalendar().week, day=taps.time.dt.strftime("%F"))
    taps.to_csv(path := tmp_path_factory.mktemp("picked") / "taps.csv", index=False)
    stored = {"modes": ["card", "station", "time", "week", "day"], "dated_by": "time"}
    (whole := cluster.dataset("picked")).add(path, **stored)
    return path, whole, stored


@pytest.mark.parametrize("where", PICKED)
def test_dates_that_another_column_leaves_out_are_no_emptied_ends(cluster, three_weeks, tmp_path, where):
    path, whole, stored = three_weeks
    (chosen := cluster.dataset(tmp_path.name)).add(path, where=where.split(), **stored)
    for source in (path, whole, chosen):
        result = elastic_cp.fit(source, 1, modes=["card", "time:hour"], where=where.split(), cluster=cluster)
        assert len(result.summary.dates) == PICKED[where]


def test_a_week_is_picked_among_the_days_that_an_add_has_emptied(cluster, three_weeks):
    path, _, stored = three_weeks
    (quiet := cluster.dataset("picked-quiet")).add(path, where="station=Quiet", **stored)
    result = elastic_cp.fit(quiet, 1, modes=["card", "time:hour"], where="week=11", cluster=cluster)
    assert result.summary.weekdays[:6] == [1] * 6


THREE_WEEKS = taps_on("Busy", range(21))
ROW, DAY = THREE_WEEKS.index, (THREE_WEEKS.time - MONDAY).dt.days
PARTITIONS = {
    "a tenth is a day late": ((DAY + (ROW % 10 == 0)) // 7, 8),
    "a quarter is a week late": (1 + DAY // 7 + (ROW % 4 == 0), 7),
    "days of another zone": (DAY + (THREE_WEEKS.time.dt.hour >= 14) - 9, 2),
}


@pytest.mark.parametrize("filing", PARTITIONS)
def test_a_partition_has_only_the_dates_of_its_rows(cluster, filing):
    parts, dates = PARTITIONS[filing]
    taps = THREE_WEEKS.assign(part=parts)
    result = elastic_cp.fit(taps, 1, modes=["card", "time:hour"], where="part=1", cluster=cluster)
    assert len(result.summary.dates) == dates
