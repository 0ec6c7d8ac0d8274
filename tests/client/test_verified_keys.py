"""`verify` finds superseded rows as a dictionary would, in any memory."""

import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

from elastic_cp.tensor.verify import keys


@pytest.mark.parametrize("seed", range(8))
def test_all_but_the_last_row_of_each_key_are_superseded(monkeypatch, seed):
    monkeypatch.setattr(keys, "_RECORDS_A_SORT", 300)
    rng = random.Random(seed)
    texts = [
        start * length + end for start in "a\0é" for length in (0, 1, 7, 8, 9, 40) for end in ("", "a", "1")
    ]
    rows = [(rng.choice(texts), rng.choice(texts), rng.choice([1, 11, -(2**63)])) for _ in range(4000)]

    def source(first):
        a, b, number = map(pa.array, zip(*rows, strict=True))
        columns = [a.dictionary_encode(), b, number.cast(pa.string()) if first % 1000 else number]
        digests = keys.digests([column[first : first + 500] for column in columns])
        return lambda: [(digests, np.arange(first, first + 500))]

    last = {row: position for position, row in enumerate(rows)}
    sources = rng.sample(list(map(source, range(0, 4000, 500))), 8)
    with ThreadPoolExecutor(2) as pool:
        found = keys.superseded(sources, len(rows), rng.choice([20_000, 10**9]), pool)
    assert found.tolist() == sorted(set(range(4000)) - set(last.values()))


def test_each_half_of_a_digest_tells_serial_numbers_apart():
    numbers = [pa.array(range(10**10, 10**10 + 300_000))]
    halves = keys.digests(numbers).ravel()
    assert len(np.unique(halves)) == len(halves)
