"""A dark label takes no more out of a comparison than it must, and keeps no question from its answer."""

import json
import shutil

import numpy as np
import pandas as pd
import pytest
from deltalake import write_deltalake

from elastic_cp import anomalies, fit, track
from elastic_cp.client.anomalies.findings import CellsLeftOut
from elastic_cp.errors import InputError
from tests.cli.alike_weeks import MODES, MONDAY, Outage, at, period, week
from tests.cli.running import run
from tests.client.test_report import what_changed

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
DARK = "Stop 00"


def after_an_outage(cluster, days, path=None, modes=MODES):
    outage = Outage(DARK, at(0), at(days))
    taps = outage.taken_from(week(0))
    if path:
        taps.to_parquet(path)
    return fit(path or taps, 3, cluster=cluster, modes=modes, unknown=outage.listed, **period(0))


@pytest.mark.parametrize("is_kept", [True, False])
def test_a_closure_is_found_on_the_days_that_both_weeks_observed(cluster, tmp_path, is_kept):
    result = after_an_outage(cluster, 4, tmp_path / "0.parquet" if is_kept else None)
    shut, by = Outage(DARK, at(12), at(14)).taken_from(week(1)), ["station", "weekday"]
    found = anomalies(result, shut, by, **period(7))
    assert {each.labels["weekday"] for each in found if each.labels["station"] == DARK} == {5, 6}
    assert not anomalies(result, week(1), by, **period(7))
    with pytest.warns(CellsLeftOut, match="of what was expected lies where"):
        anomalies(result, Outage(DARK, at(7), at(11)).taken_from(week(1)), by, **period(7))


def test_the_report_has_a_closure_after_a_week_that_was_observed_in_part(cluster):
    result, outage = after_an_outage(cluster, 4), Outage(DARK, at(7), at(14))
    shut, dark = (
        what_changed(
            fit(outage.taken_from(week(1)), cluster=cluster, warm_start=result, unknown=own, **period(7))
        )
        for own in (None, outage.listed)
    )
    assert f"{DARK} has no taps" in shut and "Not observed" not in shut
    assert f"{DARK} has" not in dark and "Not observed" in dark


def test_a_dark_label_of_a_long_mode_is_left_out_of_other_sums(cluster, tmp_path):
    def taps(number, count=100_000):
        random = np.random.default_rng(number)
        stations = random.integers(12_000, size=count) * (random.random(count) > 0.2)
        columns = {
            "card": random.integers(20_000, size=count),
            "station": np.char.add("S", stations.astype(str)),
            "time": MONDAY + pd.to_timedelta((number + random.random(count)) * 604_800 // 1, unit="s"),
            "fare": np.char.add("F", (random.integers(9, size=count) * (stations > 0)).astype(str)),
        }
        return pd.DataFrame(columns)

    outage, later = Outage("S0", at(0), at(7)), taps(1)
    outage.taken_from(taps(0)).to_parquet(path := tmp_path / "0.parquet")
    result = fit(
        path, 1, cluster=cluster, modes=MODES, public=["station"], unknown=outage.listed, **period(0)
    )
    for by, nodes in ((["fare"], None), (["fare", "hour-of-week"], cluster)):
        with pytest.warns(CellsLeftOut, match="S0"):
            assert not anomalies(result, later, by, cluster=nodes, **period(7))
    halved = later[(later.fare != "F3") | (later.index % 2 == 0)]
    assert anomalies(result, halved, ["fare"], **period(7))[0].labels == {"fare": "F3"}


def test_a_baseline_needs_only_the_modes_that_are_asked_for(cluster, tmp_path):
    result = after_an_outage(cluster, 7)
    baseline = fit(week(1), 3, cluster=cluster, modes=[mode for mode in MODES if mode != "station"])
    later, outage = week(2), Outage("Stop 01", at(14), at(21))
    asked = {"by": ["fare"], "baselines": [baseline], **period(14)}
    assert not anomalies(result, later, **asked)
    assert not anomalies(result, outage.taken_from(later), unknown=outage.listed, **asked)
    halved = later[(later.fare != "single") | (later.index % 3 == 0)]
    assert {"fare": "single"} in [each.labels for each in anomalies(result, halved, **asked)]


@pytest.mark.parametrize(("time", "is_closed"), [("date", False), ("date", True), ("hour", True)])
def test_track_gives_no_weight_to_a_week_that_lacks_a_day(cluster, time, is_closed):
    first = fit(week(0), 3, cluster=cluster, modes=["card", "station", f"time:{time}", "fare"], **period(0))
    outage = Outage(None, at(9), at(10))
    declared = {"closed": [at(9).date()]} if is_closed else {"unknown": outage.listed}
    second = fit(outage.taken_from(week(1)), cluster=cluster, warm_start=first, **declared, **period(7))
    assert track([first, second])["weight"].is_null().to_pylist() == [False, True] * 3
    said = run("track", first.path, second.path).stderr
    assert "did not observe Wednesday" in said and "UserWarning" not in said


def test_a_result_without_doubts_has_a_report_that_hides_its_dates(cluster, tmp_path):
    first = after_an_outage(cluster, 1, modes=["card", "station", "time:weekday", "fare"])
    second = fit(week(1), cluster=cluster, warm_start=first)
    path = shutil.copytree(second.path, tmp_path / "old") / "result.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"doubts": None}))
    run("report", path.parent, "--hide-mode", "weekday", "--out", tmp_path / "report.html")
    assert "What changed" in (tmp_path / "report.html").read_text()


def test_another_delta_table_of_the_same_version_is_not_the_earlier_input(cluster, tmp_path):
    for number in range(2):
        write_deltalake(tmp_path / str(number), week(number))
    result = fit(tmp_path / "0", 3, cluster=cluster, modes=MODES)
    assert not anomalies(result, tmp_path / "1", ["station"], earlier=tmp_path / "0")
    with pytest.raises(InputError, match="not the very input"):
        anomalies(result, tmp_path / "1", ["station"], earlier=tmp_path / "1")


def test_a_stripped_copy_takes_no_dark_station_for_an_anomaly(cluster, tmp_path):
    copy = after_an_outage(cluster, 7).strip(tmp_path / "copy")
    assert not anomalies(copy, week(1), ["station"], **period(7))
    assert not anomalies(copy, week(1), ["fare"], **period(7))
    closed = Outage("Stop 01", at(8), at(12)).taken_from(week(1))
    assert {each.labels["station"] for each in anomalies(copy, closed, ["station"], **period(7))} == {
        "Stop 01"
    }
