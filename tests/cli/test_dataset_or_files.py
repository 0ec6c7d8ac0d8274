"""Seeded questions give the same result of a dataset and of its files, whichever loader they take."""

import random

import numpy as np
import pandas as pd
import pytest

from elastic_cp import InputError, fit, verify
from elastic_cp.client.results.layout import OWN
from tests.cli.alike_weeks import Outage, at, period, week

FIELDS = (
    *("shape", "nnz", "total", "squares", "repeats", "incomplete_rows"),
    *("dates", "partial_dates", "weekday_counts", "weekday_hours"),
)
READING = {"key": ["card", "tap"], "drop_incomplete": True, "dated_by": "time"}
PLACES = [["station"], ["station", "district"], ["district"], ["station+exit"]]
TIMES = [["time:hour-of-week"], ["time:date", "time:hour"], ["left:hour-of-week"], ["fare"]]
FILTERS = [None, None, "district!=D0", "fare=pass", "station+exit!=Stop 01 → Stop 02", "time:weekday=sat,sun"]
LOSSES = [{"count_rows": True}, {"value": "cents"}, {"count_rows": True, "loss": "bernoulli-odds"}]


@pytest.fixture(scope="module")
def taps(cluster, tmp_path_factory):
    """The second file corrects some rows of the first."""
    rng, folder = np.random.default_rng(0), tmp_path_factory.mktemp("taps")
    rows = pd.concat([week(0, cards=300), week(1, cards=300)], ignore_index=True)
    stations = sorted(rows.station.unique())
    rows = rows.assign(
        tap=rows.index, exit=rng.choice(stations, len(rows)), cents=rng.integers(1, 400, len(rows))
    )
    rows["left"] = rows.time + pd.Timedelta(minutes=40)
    rows.loc[rng.random(len(rows)) < 0.01, "station"] = None
    first, second = rows[: len(rows) // 2], rows[len(rows) // 2 :]
    dataset, columns = cluster.dataset("twin"), ["card", "station", "exit", "time", "left", "fare"]
    for name, own in ("a", first), ("b", pd.concat([second, first[::50].assign(cents=7)])):
        own.to_parquet(path := folder / f"{name}.parquet", index=False)
        dataset.add(path, modes=columns, value="cents", **READING)
    return folder, dataset, {"station": stations, "district": [f"D{at % 3}" for at in range(len(stations))]}


def question(seed):
    """The first seeds take each kind of time with cards and without."""
    rng = random.Random(seed)
    modes = [*["card"] * (seed % 2), *rng.choice(PLACES), *TIMES[seed // 2 % len(TIMES)]]
    asked = {"modes": modes, "where": rng.choice(FILTERS), "time_limit": 1, **rng.choice(LOSSES)}
    asked |= period(3, 9) if rng.random() < 0.5 else {}
    if "station" in modes and "fare" not in modes and rng.random() < 0.3:
        asked["unknown"] = Outage("Stop 02", at(4), at(5)).listed
    return asked | ({"partition": "ranges"} if rng.random() < 0.25 else {})


@pytest.mark.parametrize("seed", range(12))
def test_both_results_have_the_same_tensor_and_sums(cluster, taps, seed):
    (folder, dataset, districts), asked = taps, question(seed)
    if "district" in str(asked):
        asked["lookup"] = {"station": pd.DataFrame(districts)}
    stored = fit(dataset, 1, cluster=cluster, **asked)
    files = fit(folder, 1, cluster=cluster, **READING, **asked)
    for name in FIELDS:
        assert getattr(stored.summary, name) == getattr(files.summary, name), (name, asked)
    for one, other in zip(stored.sums(OWN).tables, files.sums(OWN).tables, strict=True):
        assert one.axes == other.axes and np.array_equal(
            np.sort(one.values, None), np.sort(other.values, None)
        )
    assert verify(stored, folder).agrees


def test_a_dataset_is_not_filtered_by_a_pair_with_its_riders(cluster, taps):
    with pytest.raises(InputError, match="no erasure finds a rider within a pair"):
        fit(taps[1], 1, cluster=cluster, modes=["station", "fare"], where="card+station=C1 → Stop 01")
