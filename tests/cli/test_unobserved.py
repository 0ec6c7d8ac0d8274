"""What was not observed is never a change, and a real change is still found beside it."""

import warnings

import numpy as np
import pandas as pd
import pytest

from elastic_cp import anomalies, expected, fit, track, verify
from tests.cli.alike_weeks import STATIONS, Outage, at, listed_changes, period, week
from tests.client.test_report import what_changed

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

KINDS = (
    "hours",
    "day",
    "service day",
    "station",
    "most of a station",
    "a station's hours",
    "closed",
    "late rows",
)
TIMES = ["time:hour-of-week"], ["time:weekday", "time:hour"], ["time:weekday"], ["time:date", "time:hour"]


def disturbed(kind, seed):
    """The second week's taps, its list, and the options of its fit."""
    random = np.random.default_rng(seed)
    day, station, hour = (
        int(random.integers(8, 13)),
        str(random.choice(STATIONS[:3])),
        int(random.integers(6, 14)),
    )
    outage = {
        "hours": Outage(None, at(day, hour), at(day, hour + 5)),
        "day": Outage(None, at(day), at(day + 1)),
        "service day": Outage(None, at(day, 4), at(day + 1, 4)),
        "station": Outage(station, at(7), at(14)),
        "most of a station": Outage(station, at(7), at(12)),
        "a station's hours": Outage(station, at(day, hour), at(day, hour + 8)),
        "closed": Outage(None, at(day, 1), at(day + 1)),
        "late rows": Outage(station, at(13), at(14)),
    }[kind]
    taps = outage.taken_from(week(1, seed))
    if kind == "closed":
        return taps, None, period(7) | {"closed": [at(day).date()]}
    if kind == "late rows":
        late = week(0, seed + 1000).query("time >= '2025-03-09'")[:20]
        return pd.concat([late, taps], ignore_index=True), outage.listed, {}
    return taps, outage.listed, period(7)


@pytest.mark.parametrize("seed", [*range(8), 12, 16, 23, 25])
def test_weeks_that_are_alike_show_no_change(cluster, tmp_path, seed):
    kind, modes = (
        KINDS[seed % len(KINDS)],
        ["card", "station", *TIMES[seed // len(KINDS) % len(TIMES)], "fare"],
    )
    dark, listed, options = disturbed(kind, seed)
    weeks, lists, periods = (
        [week(0, seed), dark, week(2, seed)],
        [None, listed, None],
        [period(0), options, period(14)],
    )
    inputs, results = [tmp_path / f"{number}.parquet" for number in range(3)], []
    for taps, path in zip(weeks, inputs, strict=True):
        taps.to_parquet(path)
    if seed % 3 == 0 and options:
        for path, own in zip(inputs, lists, strict=True):
            cluster.dataset(f"d{seed}").add(path, modes=["card", "station", "time", "fare"], unknown=own)
        inputs, lists = [f"dataset:d{seed}"] * 3, [None] * 3
    for data, own, days in zip(inputs, lists, periods, strict=True):
        start = {"warm_start": results[-1]} if results else {"rank": 3, "modes": modes, "public": modes[1:]}
        results.append(fit(data, cluster=cluster, unknown=own, **start, **days))
        assert verify(results[-1], data, cluster=cluster).agrees
    cold = fit(inputs[1], 3, cluster=cluster, modes=modes, public=modes[1:], unknown=lists[1], **options)
    after_cold = fit(inputs[2], cluster=cluster, warm_start=cold, **period(14))

    assert [listed_changes(each) for each in (*results[1:], after_cold)] == [[], [], []]
    assert not any(track(results)["drifted"].to_pylist() + track([cold, after_cold])["drifted"].to_pylist())
    for by in (["station", "weekday"], ["fare"]):
        assert not anomalies(results[0], inputs[1], by, cluster=cluster, unknown=lists[1], **options)
        for others in ([], results[:1]):
            assert not anomalies(cold, inputs[2], by, baselines=others, cluster=cluster, **period(14))
    check_expected(cold, weeks[0], per_week=bool(options))

    halved = weeks[2][(weeks[2].station != "Stop 04") | (weeks[2].index % 3 == 0)]
    assert "Stop 04 has" in what_changed(fit(halved, cluster=cluster, warm_start=cold, **period(14)))
    found = anomalies(cold, halved, ["station"], cluster=cluster, **period(14))
    assert found[0].labels == {"station": "Stop 04"}


def check_expected(result, ordinary, per_week):
    with warnings.catch_warnings(record=True) as said:
        warnings.simplefilter("always")
        table = (
            expected(result, ["station", "weekday"], per_week=per_week)
            .to_pandas()
            .set_index(["station", "weekday"])
        )
    true = ordinary.groupby("station").size() / 7
    for (station, weekday), got in table.expected.items():
        is_named = any(
            name in str(each.message) for each in said for name in (station, at(weekday).day_name())
        )
        assert is_named or abs(got - true[station]) < 0.15 * true[station] + 4 * true[station] ** 0.5
