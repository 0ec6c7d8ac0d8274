import tracemalloc

import numpy as np

from elastic_cp.model.block import Block
from elastic_cp.model.search import row_groups
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.tensor.layout import needs


def test_grouping_a_long_mode_takes_no_more_than_the_estimate_counts():
    labels, random = 200_000, np.random.default_rng(0)
    indices = np.sort(random.integers(labels, size=(2000, 10), dtype=np.uint32)).reshape(-1, 1)
    sample = Block((2000, labels), 0, np.arange(2001) * 10, indices, np.ones(len(indices), np.float32))
    margins = [np.ones(labels)]
    tracemalloc.start()
    try:
        row_groups.alike_rows_tied(sample, margins, random)
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert row_groups.BYTES_PER_ROW / 1.5 < peak / labels <= row_groups.BYTES_PER_ROW


def short_slices(slices):
    indices = np.random.default_rng(0).integers(1000, size=(3 * slices, 3), dtype=np.uint32)
    starts, values = 3 * np.arange(slices + 1), np.ones(3 * slices, np.float32)
    return Block((slices, 1000, 1000, 1000), 0, starts, indices, values), [np.ones(1000)] * 3


def test_grouping_many_short_slices_takes_no_more_than_the_estimate_counts():
    sample, margins = short_slices(200_000)
    tracemalloc.start()
    try:
        row_groups.alike_rows_tied(sample, margins, np.random.default_rng(0))
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak <= needs.SEARCH_WORK[0] * len(sample.values)


def test_the_walk_through_the_slices_is_the_product_with_their_counts_and_its_transpose():
    sample, random = short_slices(500)[0], np.random.default_rng(0)
    counts, rows = np.zeros((500, 1000)), random.random((1000, 16), np.float32)
    sample.indices[1::3] = sample.indices[::3]
    np.add.at(counts, (np.arange(500).repeat(3), sample.indices[:, 1]), 1)
    cells, weights = Cells.of_one_mode(sample, 1)
    assert len(weights) == np.count_nonzero(counts)
    np.testing.assert_allclose(cells.through_slices(weights, rows), counts.T @ counts @ rows, rtol=1e-5)
