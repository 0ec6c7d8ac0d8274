"""Outages that the command itself is not told of."""

import json

import pandas as pd
import pytest

from elastic_cp import anomalies, expected, fit
from tests.cli.alike_weeks import MODES, Outage, at, period, week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def test_an_earlier_releases_dark_station_hides_no_weekday(cluster):
    """That release wrote the list, and no doubts."""
    long, short = Outage("Stop 00", at(2, 6), at(14)), Outage("Stop 01", at(1), at(3))
    taps = short.taken_from(long.taken_from(pd.concat([week(0), week(1)], ignore_index=True)))
    result = fit(
        taps, 3, cluster=cluster, modes=MODES, unknown=[*long.listed, *short.listed], **period(0, 14)
    )
    summary = json.loads((file := result.path / "result.json").read_text())
    file.write_text(json.dumps(summary | {"format": 3, "doubts": None}))
    later = Outage("Stop 02", at(16), at(17)).taken_from(week(2))
    found = anomalies(result.path, later, ["station", "weekday"], **period(14))
    assert found[0].labels["station"] == "Stop 02" and found[0].expected == pytest.approx(857, rel=0.1)


def test_a_day_that_the_dataset_has_as_dark_is_not_missing(cluster, tmp_path):
    result, outage = fit(week(0), 3, cluster=cluster, modes=MODES), Outage(None, at(9), at(10))
    outage.taken_from(week(1)).to_parquet(file := tmp_path / "taps.parquet")
    (dataset := cluster.dataset("dark-wednesday")).add(file, modes=MODES, unknown=outage.listed)
    assert not anomalies(result, dataset, ["station", "weekday"], cluster=cluster, **period(7))
    assert (
        expected(result, ["weekday"], beside=dataset, cluster=cluster, **period(7))["observed"][2].as_py()
        == 0
    )
