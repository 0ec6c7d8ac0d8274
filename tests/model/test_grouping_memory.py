import tracemalloc

import numpy as np

from elastic_cp.model.block import Block
from elastic_cp.model.search import row_groups
from elastic_cp.tensor.layout import needs


def test_grouping_a_long_mode_takes_no_more_than_the_estimate_counts():
    labels, random = 200_000, np.random.default_rng(0)
    indices = np.sort(random.integers(labels, size=(2000, 10), dtype=np.uint32)).reshape(-1, 1)
    sample = Block((2000, labels), 0, np.arange(2001) * 10, indices, np.ones(len(indices), np.float32))
    margins = [np.ones(labels)]
    tracemalloc.start()
    try:
        row_groups.Grouping(sample, margins, random)
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert row_groups.BYTES_PER_ROW / 1.5 < peak / labels <= row_groups.BYTES_PER_ROW


def short_slices(slices):
    indices = np.random.default_rng(0).integers(1000, size=(3 * slices, 3), dtype=np.uint32)
    starts, values = 3 * np.arange(slices + 1), np.ones(3 * slices, np.float32)
    return Block((slices, 1000, 1000, 1000), 0, starts, indices, values), [np.ones(1000)] * 3


def test_grouping_many_short_slices_takes_no_more_than_the_estimate_counts(monkeypatch):
    monkeypatch.setattr(row_groups, "SLICES_AT_ONCE", 10_000, raising=False)
    sample, margins = short_slices(200_000)
    tracemalloc.start()
    try:
        row_groups.Grouping(sample, margins, np.random.default_rng(0))
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak <= needs.SEARCH_WORK[0] * len(sample.values)


def test_runs_of_slices_give_the_same_directions(monkeypatch):
    sample, _ = short_slices(5000)
    whole = row_groups._embedded(sample, 0, 1000, np.random.default_rng(0))
    monkeypatch.setattr(row_groups, "SLICES_AT_ONCE", 700)
    in_runs = row_groups._embedded(sample, 0, 1000, np.random.default_rng(0))
    np.testing.assert_allclose(in_runs @ in_runs.T, whole @ whole.T, atol=1e-3)
