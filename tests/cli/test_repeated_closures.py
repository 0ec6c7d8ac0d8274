"""A closure of the same hours on several days, judged with the earlier input at hand."""

import pytest

from elastic_cp import anomalies, fit
from tests.cli.travellers import BY_HOUR, later, taps

OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="what repeats passes for a model's habit")


@pytest.fixture(scope="module")
def result(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("closures")
    taps(scale=8).to_parquet(folder / "earlier.parquet")
    return fit(folder / "earlier.parquet", 3, folder / "result", modes=BY_HOUR, cluster=cluster, seed=0)


@pytest.mark.parametrize("days", [1, pytest.param(5, marks=OPEN)])
def test_a_station_that_is_shut_every_morning_is_listed(result, days):
    rows = later(taps(seed=1, scale=8))
    busiest, time = rows["station"].mode()[0], rows["time"].dt
    is_shut = (rows["station"] == busiest) & time.hour.between(7, 9) & (time.day_of_week < days)
    found = anomalies(result, rows[~is_shut], ["station", "hour-of-week"])
    assert busiest in {each.labels["station"] for each in found}
