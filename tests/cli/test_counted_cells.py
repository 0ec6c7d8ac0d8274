"""A fit of a dataset without its long mode counts cells where the rows lie. Its tensor is the files'."""

import numpy as np
import pandas as pd
import pytest

from elastic_cp import fit, verify
from elastic_cp.client.results.layout import OWN
from tests.cli.alike_weeks import Outage, at, period, week

COLUMNS = ["card", "station", "time", "fare"]
ASKED = [
    {"modes": ["station", "time:hour", "time:date"]},
    {"modes": ["time:15min", "fare", "station"], "grid": [2, 1, 2], **period(3, 9)},
    {"modes": ["station", "fare"], "where": "time:weekday=sat,sun", "loss": "bernoulli-odds"},
    {
        "modes": ["fare", "time:hour-of-week"],
        "where": ["station!=Stop 01", "card!=C1,C2"],
        "leave_out": {"fare": ["pass"]},
    },
    {"modes": ["station", "time:hour-of-week"], "unknown": Outage("Stop 02", at(1, 7.5), at(2)).listed},
    {"modes": ["station", "time:date"], "partition": "ranges", "day_starts": "03:00"},
]


@pytest.fixture(scope="module")
def taps(cluster, tmp_path_factory):
    """Two cells have counts of over one byte and over two, and a station is in only one week."""
    crowds = [
        pd.DataFrame(
            {"card": np.char.add("C", np.arange(rows).astype(str)), "station": station, "time": time}
        )
        for rows, station, time in ((700, "Stop 03", at(2, 9)), (70_000, "Arena", at(12, 20)))
    ]
    rows = pd.concat([week(0, cards=300), week(1, cards=300), *(own.assign(fare="pass") for own in crowds)])
    rows.to_parquet(path := tmp_path_factory.mktemp("cells") / "taps.parquet", index=False)
    (dataset := cluster.dataset("cells")).add(path, modes=COLUMNS, no_key=True)
    return path, dataset


@pytest.mark.parametrize("asked", ASKED)
def test_the_tensor_and_its_sums_are_those_of_the_files(cluster, taps, asked):
    stored, files = (fit(own, 2, cluster=cluster, allow_overlap=True, **asked) for own in taps[::-1])
    assert cluster.job(cluster.jobs()[-2].job)._record().layout.grid.is_counted
    for name in ("shape", "nnz", "total", "repeats", "dropped_rows", "dates", "weekdays", "partial_dates"):
        assert getattr(stored.summary, name) == getattr(files.summary, name), name
    assert stored.summary.null_loss == pytest.approx(files.summary.null_loss)
    for one, other in zip(stored.sums(OWN).tables, files.sums(OWN).tables, strict=True):
        assert (one.axes, one.values.dtype) == (other.axes, other.values.dtype)
        assert np.array_equal(np.sort(one.values, None), np.sort(other.values, None))
    assert verify(stored, taps[0]).agrees


def test_more_cells_than_64_bits_can_number_are_fitted(cluster, tmp_path):
    rng, modes = np.random.default_rng(0), ["origin", *"abcdef"]
    rows = pd.DataFrame({name: rng.integers(3000, size=9000) for name in ["card", *modes]})
    rows["card"] = np.arange(len(rows))
    rows.to_parquet(path := tmp_path / "wide.parquet", index=False)
    (dataset := cluster.dataset("wide")).add(path, modes=["card", *modes], no_key=True)
    for own in (dataset, path):
        assert fit(own, 1, cluster=cluster, modes=modes, count_rows=True).summary.total == len(rows)
