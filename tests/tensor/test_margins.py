from collections import Counter

import numpy as np
import pyarrow as pa
import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor import margins
from elastic_cp.tensor.margins import Margin
from elastic_cp.tensor.source import Batch


@pytest.mark.parametrize("seed", range(20))
def test_a_margin_has_every_row_once_however_they_are_split(seed):
    random, wanted = np.random.default_rng(seed), Counter()
    parts = [Margin.empty(2) for _ in range(random.integers(1, 5))]
    for _ in range(random.integers(1, 9)):
        rows = random.integers(0, 40)
        stations = pa.array([f"s{n}" for n in random.integers(0, 30, rows)], pa.string())
        hours, values = pa.array(random.integers(-3, 9, rows)), random.integers(0, 255, rows, np.uint8)
        for station, hour, value in zip(
            stations.to_pylist(), hours.to_pylist(), values.tolist(), strict=True
        ):
            wanted[station, hour] += value
        coded = stations.dictionary_encode() if random.random() < 0.5 else stations
        parts[random.integers(len(parts))].add_batches([Batch([coded, hours, hours], values)])
    total = Margin.total(parts)
    stations, hours = (labels.to_list() for labels in total.labels)
    assert {(stations[s], hours[h]): total.sums[s, h] for s, h in np.argwhere(total.sums)} == +wanted


def test_a_margin_does_not_grow_without_limit(monkeypatch):
    monkeypatch.setattr(margins, "MOST_CELLS", 99)
    with pytest.raises(InputError, match="10 x 10 cells"):
        Margin.empty(2).add_batches([Batch([pa.array(range(10))] * 2, np.ones(10))])
