import tracemalloc

import numpy as np

from elastic_cp.model.block import Block
from elastic_cp.model.search import grouping


def test_grouping_a_long_mode_takes_no_more_than_the_estimate_counts():
    labels, random = 200_000, np.random.default_rng(0)
    indices = np.sort(random.integers(labels, size=(2000, 10), dtype=np.uint32)).reshape(-1, 1)
    sample = Block((2000, labels), 0, np.arange(2001) * 10, indices, np.ones(len(indices), np.float32))
    margins = [np.ones(labels)]
    tracemalloc.start()
    try:
        grouping.Grouping(sample, margins, random)
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert grouping.BYTES_PER_ROW / 1.5 < peak / labels <= grouping.BYTES_PER_ROW
