"""Damaged copies of a file of tiles mend each other, and never give other bytes than the file's."""

import random
from datetime import timedelta

import numpy as np
import pytest

from elastic_cp.protocol.storage.reconstruction import pieced
from elastic_cp.protocol.windows.parts import span_of_index
from elastic_cp.tensor.scatter import row_format
from elastic_cp.tensor.stored import file_writer
from tests.tensor.feeds import MONDAY
from tests.tensor.reading_support import save
from tests.tensor.stored_support import HeldDataset


@pytest.fixture
def stored(tmp_path, monkeypatch):
    monkeypatch.setattr(file_writer, "TILE_ROWS", 100)
    monkeypatch.setattr(row_format, "BUCKET_ROWS", 100)
    rng, dataset = random.Random(0), HeldDataset(modes=["card", "time"])
    cards = [f"c{rng.randrange(2000)}" for _ in range(6000)]
    times = [MONDAY + timedelta(seconds=rng.randrange(600_000)) for _ in cards]
    dataset.add([save(tmp_path / "a.parquet", {"card": cards, "time": times})], 1)
    (tiles,) = dataset.record.tile_files
    return dataset.files[tiles.file.name], tiles.file.stored.checksum, span_of_index(tiles)


@pytest.mark.parametrize("copies, flips, has_index", [(2, 20, True), (3, 300, False), (2, 5, False)])
def test_copies_that_are_damaged_in_different_places(stored, copies, flips, has_index):
    data, checksum, index = stored
    for seed in range(10):
        damaged, rng = np.tile(data, (copies, 1)), np.random.default_rng(seed)
        for copy, places in zip(
            damaged, rng.choice(index.offset, (copies, flips), replace=False), strict=True
        ):
            copy[places] ^= 1
        found = pieced(list(damaged), len(data), checksum, index if has_index else None)
        assert np.array_equal(found, data)


def test_a_copy_that_is_cut_off_mends_one_whose_start_is_lost(stored):
    data, checksum, index = stored
    zeroed = np.concatenate([np.zeros(4096, np.uint8), data[4096:]])
    for own in (index, None):
        assert np.array_equal(pieced([data[:0], data[:5000], zeroed], len(data), checksum, own), data)
        assert pieced([data[:4000], zeroed], len(data), checksum, own) is None
        assert pieced([data[:-1]], len(data), checksum, own) is None
