"""The rows of a date that counts as no day are not another date's, and the day's absence is no fall."""

import json
import shutil

import numpy as np
import pandas as pd
import pytest

from elastic_cp import InputError, Result, anomalies, assign, expected, fit, score, track
from tests.cli.alike_weeks import MODES, Outage, at, listed_changes, period, week
from tests.client.test_report import what_changed

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

TAPS = pd.concat(map(week, range(6)), ignore_index=True)
CLOSED = period(14, 14) | {"closed": [at(18).date()]}
IS_OPEN = TAPS.time.dt.normalize() != at(18)


@pytest.mark.parametrize(
    ("kind", "times"),
    [
        ("thin", ["time:hour-of-week"]),
        ("night", ["time:hour-of-week"]),
        ("thin", ["time:weekday", "time:hour"]),
        ("thin", ["time:date", "time:hour"]),
    ],
)
def test_a_closed_dates_rows_are_not_its_weekdays(cluster, tmp_path, kind, times):
    if kind == "night":
        whole = TAPS.assign(time=TAPS.time + pd.Timedelta(hours=8))
        taps = Outage(None, at(18, 5), at(19)).taken_from(whole)
    else:
        whole, taps = TAPS, TAPS[IS_OPEN | (TAPS.index % 5 < 2)]
    taps.to_parquet(file := tmp_path / "taps.parquet")
    modes = ["card", "station", *times, "fare"]
    first = fit(file, 3, cluster=cluster, modes=modes, public=modes[1:], **period(1, 14))
    closed = fit(file, cluster=cluster, warm_start=first, **CLOSED)
    after = fit(file, cluster=cluster, warm_start=closed, **period(28, 14))

    assert closed.summary.total == taps.time.between(at(14), at(28), "left").sum()
    assert [listed_changes(closed), listed_changes(after)] == [[], []]
    days = expected(closed, ["weekday"], per_week=True)["expected"].to_numpy()
    assert np.allclose(days, len(whole) / 42, rtol=0.04)
    assert not anomalies(first, file, ["station", "weekday"], **CLOSED)
    assert not anomalies(closed, file, ["station", "weekday"], **period(28, 14))

    fewer = taps[(taps.station != "Stop 04") | (taps.index % 3 == 0)]
    assert "Stop 04 has" in what_changed(fit(fewer, cluster=cluster, warm_start=closed, **period(28, 14)))
    file.unlink()
    assert not anomalies(closed, taps, ["station", "weekday"], **period(28, 14))
    assert anomalies(closed, fewer, ["station"], **period(28, 14))[0].labels == {"station": "Stop 04"}


@pytest.mark.parametrize("time", ["time:hour-of-week", "time:date"])
def test_track_shows_no_fall_for_a_day_that_a_fortnight_lacks(cluster, time):
    said = {"unknown": Outage(None, at(18), at(19)).listed} if time == "time:date" else CLOSED
    first = fit(TAPS, 3, cluster=cluster, modes=["card", "station", time], **period(0, 14))
    short = fit(TAPS[IS_OPEN], cluster=cluster, warm_start=first, **period(14, 14) | said)
    with pytest.warns(UserWarning, match="has 13 days where the first has 14"):
        table = track([first, short]).to_pandas()
    assert table.weight.isna().tolist() == [False, True] * 3


def test_a_closed_weekday_is_left_empty(cluster):
    result = fit(TAPS[IS_OPEN], 1, cluster=cluster, modes=MODES, **CLOSED | period(14))
    days = expected(result, ["weekday"], per_week=True)["expected"].to_pylist()
    assert [day for day, taps in enumerate(days) if taps is None] == [4]


def test_rows_after_an_outage_without_an_end_are_counted_in_a_note(cluster, tmp_path):
    outage, later = Outage("Stop 00", at(6), at(7)), week(1)
    endless = [outage.listed[0] | {"end": None}]
    result = fit(outage.taken_from(week(0)), 3, cluster=cluster, modes=MODES, unknown=endless)
    rows = (later.station == "Stop 00").sum()
    for command in (
        lambda: anomalies(result, later, ["station"]),
        lambda: expected(result, ["station"], beside=later),
        lambda: assign(result, later, out=tmp_path / "riders", cluster=cluster),
    ):
        with pytest.warns(UserWarning, match=f"--unknown: {rows:,} of the input's rows"):
            command()
    assert expected(result, ["station"], beside=later, unknown=outage.listed)["observed"][0].as_py() == rows


@pytest.mark.parametrize("days", [7, 14])
def test_score_does_not_hold_a_closed_date_against_the_patterns(cluster, days):
    result = fit(TAPS, 3, cluster=cluster, modes=MODES[1:], **period(0, days))
    asked = {"cluster": cluster, "mode": "station", **period(14, days)}
    ordinary = score(result, TAPS, **asked).fit
    for taps in (TAPS[IS_OPEN], TAPS):
        assert score(result, taps, **CLOSED | asked).fit == pytest.approx(ordinary, abs=0.01)


def test_track_shows_no_fall_for_a_dark_label_of_an_omitted_mode(cluster, tmp_path):
    outage = Outage("Stop 00", at(7), at(14))
    first = fit(week(0), 3, cluster=cluster, modes=MODES)
    dark = fit(outage.taken_from(week(1)), cluster=cluster, warm_start=first, unknown=outage.listed)
    copies = [own.strip(tmp_path / str(number), omit=["station"]) for number, own in enumerate((first, dark))]
    for series in (copies, [copies[0], dark], [first, copies[1]]):
        with pytest.warns(UserWarning, match="cannot be told: outages leave no day"):
            assert track(series).to_pandas().weight.isna().all()


@pytest.mark.parametrize("strays", [0, 2])
def test_score_allows_for_the_results_own_closed_dates(cluster, strays):
    taps, asked = TAPS[IS_OPEN | (TAPS.index % 5 < strays)], {"cluster": cluster, "mode": "station"}
    result = fit(taps, 3, cluster=cluster, modes=MODES[1:], **CLOSED)
    assert score(result, taps, **CLOSED | asked).fit == pytest.approx(result.fit, abs=0.001)
    ordinary = fit(TAPS, 3, cluster=cluster, modes=MODES[1:], **period(14, 14))
    found, due = (score(each, TAPS, **period(28, 14) | asked).fit for each in (result, ordinary))
    assert found == pytest.approx(due, abs=0.004)


def test_score_allows_for_a_datasets_closed_dates(cluster, tmp_path):
    result = fit(TAPS, 3, cluster=cluster, modes=MODES[1:], **period(0))
    TAPS[IS_OPEN].to_parquet(file := tmp_path / "taps.parquet")
    (dataset := cluster.dataset("closed-for-score")).add(file, modes=MODES, closed=CLOSED["closed"])
    found, due = (
        score(result, own, cluster=cluster, mode="station", **period(14)) for own in (dataset, TAPS)
    )
    assert found.fit == pytest.approx(due.fit, abs=0.01)


def test_score_allows_for_a_closed_date_under_a_log_link(cluster):
    modes = ["station", "time:weekday", "fare"]
    result = fit(TAPS, 4, cluster=cluster, modes=modes, loss="poisson-log", **period(0))
    asked = {"cluster": cluster, "mode": "station", **period(14)}
    assert score(result, TAPS[IS_OPEN], **CLOSED | asked).fit > score(result, TAPS, **asked).fit - 0.05


@pytest.mark.parametrize(("loss", "days"), [("poisson-log", 7), ("poisson-log", 14), ("poisson", 14)])
def test_score_allows_for_a_closed_date_under_a_log_link_or_with_private_dates(cluster, loss, days):
    modes, outage = ["station", "time:weekday", "fare"], Outage("Stop 00", at(15), at(16))
    result = fit(TAPS, 4, cluster=cluster, modes=modes, loss=loss, **period(0, days))
    asked = {"cluster": cluster, "mode": "station", "unknown": outage.listed, **CLOSED | period(14, days)}
    taps = outage.taken_from(TAPS[IS_OPEN | (TAPS.index % 5 < 1)])
    assert score(result, taps, **asked).fit == pytest.approx(result.fit, abs=0.01)


def test_score_under_a_log_link_takes_a_weekday_that_was_closed_for_new(cluster):
    modes = ["station", "time:weekday", "fare"]
    result = fit(TAPS[IS_OPEN], 4, cluster=cluster, modes=modes, loss="poisson-log", **CLOSED | period(14))
    assert score(result, TAPS, cluster=cluster, mode="station", **period(28)).fit > 0.95


def test_score_counts_the_rows_after_an_outage_without_an_end_in_a_note(cluster):
    outage, later = Outage("Stop 00", at(6), at(7)), week(1)
    endless = [outage.listed[0] | {"end": None}]
    result = fit(outage.taken_from(week(0)), 3, cluster=cluster, modes=MODES, unknown=endless)
    with pytest.warns(UserWarning, match=f"--unknown: {(later.station == 'Stop 00').sum():,} of the input's"):
        score(result, later, cluster=cluster)


def test_track_keeps_its_weights_beside_a_tiny_dark_label(cluster, tmp_path):
    first = fit(pd.concat([week(0), week(0, 1)[:30].assign(station="Halt")]), 3, cluster=cluster, modes=MODES)
    dark = fit(week(1), cluster=cluster, warm_start=first, unknown=Outage("Halt", at(7), at(14)).listed)
    copies = [own.strip(tmp_path / str(number)) for number, own in enumerate((first, dark))]
    for series in ([first, dark], copies, [copies[0], dark], [first, copies[1]]):
        assert track(series).to_pandas().weight.notna().all()


@pytest.mark.parametrize("days", [7, 14])
def test_an_earlier_releases_closed_date_with_rows_is_no_whole_day(cluster, tmp_path, days):
    """That release wrote what a fit without the option writes, the option, and its own format."""
    result = fit(TAPS[IS_OPEN | (TAPS.index % 5 < 2)], 3, cluster=cluster, modes=MODES, **period(14, days))
    summary = json.loads((file := result.path / "result.json").read_text()) | {"format": 3, "doubts": None}
    summary["options"]["closed"] = [str(at(18).date())]
    file.write_text(json.dumps(summary))
    shutil.rmtree(result.path / "sums")
    for old in (result.path, Result(result.path).strip(tmp_path / "copy")):
        figures = expected(old, ["weekday"], per_week=True)["expected"].to_pylist()
        assert figures.pop(4) is None and figures == pytest.approx([len(TAPS) / 42] * 6, rel=0.04)
        if days == 14:
            with pytest.raises(InputError, match=r"closed date 2025-03-21.*fit that period again"):
                expected(old, ["station"], per_week=True)
        assert not anomalies(old, TAPS, ["station", "weekday"], **period(28, days))
    later = fit(TAPS, cluster=cluster, warm_start=result.path, **period(28, days))
    assert not listed_changes(later) and ("Cannot tell" if days == 7 else "None of these") in what_changed(
        later
    )


def test_score_allows_for_the_closed_dates_of_a_copy_whose_dates_are_private(cluster, tmp_path):
    modes, asked = ["card", "station", "time:weekday", "fare"], {"cluster": cluster, **period(28, 14)}
    result = fit(TAPS[IS_OPEN], 3, cluster=cluster, modes=modes, **CLOSED)
    copy = result.strip(tmp_path / "copy")
    assert not copy.summary.dates and str(CLOSED["closed"][0]) not in (copy.path / "result.json").read_text()
    assert score(copy, TAPS, **asked).fit == pytest.approx(score(result, TAPS, **asked).fit, abs=0.001)
