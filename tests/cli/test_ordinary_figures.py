"""Ordinary input that lies near the rules for numbered days, units, late rows and missing dates."""

import pandas as pd
import pytest

from elastic_cp import InputError, anomalies, fit, inspect, track
from tests.cli.alike_weeks import MODES, Outage, at, period, week
from tests.client.handmade import add_sums, even_matrices, write_result

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.mark.parametrize("mode", ["fare", "day_type"])
@pytest.mark.parametrize("taps", [99.0, 9000.0])
def test_a_lowest_code_that_gives_way_to_a_highest_is_drift(tmp_path, mode, taps):
    results = []
    for start in (1, 2):
        labels = {"card": list(range(50)), "station": ["a", "b", "c"], mode: list(range(start, start + 3))}
        results.append(write_result(tmp_path / f"{start}", labels, even_matrices(labels, 1), [taps]))
        add_sums(results[-1].path, "own", labels, even_matrices(labels, 1), [taps])
    assert any(track(results)["drifted"].to_pylist())


@pytest.mark.parametrize("is_declared", [True, False])
def test_a_week_with_a_long_outage_is_in_the_same_unit(cluster, is_declared):
    outage, options = Outage(None, at(7, 5), at(13, 23)), {"value": "cents", "value_is": "amount"}
    before, taps, after = (week(number).assign(cents=250) for number in range(3))
    baseline = fit(before, 3, cluster=cluster, modes=MODES, **options)
    if is_declared:
        taps, options = outage.taken_from(taps), options | {"unknown": outage.listed}
    result = fit(taps if is_declared else taps[::20], 3, cluster=cluster, modes=MODES, **options, **period(7))
    assert not anomalies(result, after, ["station"], baselines=[baseline], **period(14))


def test_under_a_filter_only_the_missing_date_is_to_be_closed(cluster):
    taps, options = Outage(None, at(9), at(10)).taken_from(week(1)), {"modes": MODES, "where": "fare=pass"}
    earlier = fit(week(0), 1, cluster=cluster, **options)
    for ask in (
        lambda: fit(taps, 1, cluster=cluster, **options, **period(7)),
        lambda: inspect(taps, **options, **period(7)),
        lambda: anomalies(earlier, taps, ["station"], **period(7)),
    ):
        with pytest.raises(InputError, match=r"--closed 2025-03-12$"):
            ask()


def test_a_quiet_monday_of_a_working_week_is_judged(cluster):
    earlier = fit(week(0).query("time < '2025-03-08'"), 3, cluster=cluster, modes=MODES)
    taps = week(1).query("time < '2025-03-15' and (time >= '2025-03-11' or index % 5 < 2)")
    assert {each.labels["weekday"] for each in anomalies(earlier, taps, ["station", "weekday"])} == {0}


def test_two_dates_of_late_rows_are_no_whole_days(cluster):
    late = week(0).query("time >= '2025-03-08'")[::20]
    taps = pd.concat([late, week(1).query("time < '2025-03-14'")], ignore_index=True)
    bounds = fit(taps, 1, cluster=cluster, modes=MODES).summary.weekday_bounds
    assert list(map(tuple, bounds[5:])) == [(0, 1), (0, 1)]
