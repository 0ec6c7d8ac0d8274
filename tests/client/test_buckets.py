from collections import Counter

import numpy as np
import pytest

from elastic_cp.tensor.verify import buckets


@pytest.mark.parametrize("narrow", [False, True])
@pytest.mark.parametrize("seed", range(40))
def test_buckets_give_each_cell_once_with_its_sum(seed, narrow, monkeypatch):
    monkeypatch.setattr(buckets, "CELLS_AT_ONCE", 3)
    monkeypatch.setattr(buckets, "_NARROW_CELLS", 3)
    monkeypatch.setattr(buckets, "_NARROW_ROWS", 60)
    if narrow:  # Some are then spread, and some are not.
        monkeypatch.setattr(buckets, "_ROWS_A_BUCKET", 40)
    random = np.random.default_rng(seed)
    shape = [int(size) for size in random.choice([1, 2, 9, 1000, 2**31, 2**32], random.integers(2, 9))]
    known = np.stack([np.append(random.integers(size, size=199), size - 1) for size in shape])
    kinds = [
        random.integers(0, 3, 300).astype(np.uint8),
        random.integers(0, 10**6, 300),
        random.integers(-2, 3, 300),
        random.integers(0, 9, 300).astype(np.float32) / 4,
        random.integers(0, 9, 300) * (2.0**30 + 1),
    ]
    rows = [(known[:, random.integers(200, size=300)], kinds[i]) for i in random.choice(5, seed % 3 + 1)]
    expected = Counter()
    for cells, values in rows:
        for cell, value in zip(cells.T.tolist(), values.tolist(), strict=True):
            expected[tuple(cell)] += value

    layout = buckets.CellBuckets(shape, 900, least_buckets=7, narrow=narrow)
    found = []
    for wanted in (range(9), range(9, layout.count)):
        batches = buckets.Batches([layout.pack(cells, values, wanted) for cells, values in rows])
        for bucket in wanted:
            for indices, sums in layout.cells(batches, bucket):
                found += zip(map(tuple, np.stack(indices).T.tolist()), sums.tolist(), strict=True)
    assert sorted(found) == sorted(expected.items())


def test_a_giant_label_in_a_narrow_bucket_is_summed_a_part_at_a_time(monkeypatch):
    monkeypatch.setattr(buckets, "_ROWS_A_BUCKET", 100)
    layout, stations = buckets.CellBuckets([1000, 320], 640, 2, narrow=True), np.arange(640) // 2
    packed = layout.pack([np.zeros(640, np.int64), stations], np.ones(640), range(layout.count))
    parts = [sums.tolist() for _, sums in layout.cells(buckets.Batches([packed]), 0)]
    assert parts == [[2.0] * 20] * 16
