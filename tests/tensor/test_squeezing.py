import numpy as np
import pytest

from elastic_cp.model.block import Block
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.epochs.session import HeldBlock
from elastic_cp.protocol.load.block_store import StoredBlock
from elastic_cp.tensor.blocks import block_compression
from elastic_cp.tensor.blocks.builder import content_hash


def column(rng, rows, dtype):
    """Of one of the kinds that get their own encoding, and of any width."""
    numbers = rng.integers(0, 2 ** int(rng.integers(8 * dtype.itemsize + 1)), rows, np.uint64)
    kinds = [
        numbers,
        np.sort(numbers),
        np.repeat(numbers, rng.integers(1, 40, rows))[:rows],
        numbers >> rng.integers(0, 30, rows, np.uint64),
    ]
    return np.where(np.arange(rows) < rng.integers(rows + 1), *rng.choice(kinds, 2)).astype(dtype)


def random_block(rng):
    rows, others = int(rng.choice([0, 1, 63, 256, 257, 9000])), int(rng.integers(1, 8))
    index_type, value_type = (
        np.dtype(rng.choice(codes)) for codes in (["u2", "u4"], ["u1", "u2", "f4", "f8"])
    )
    indices = np.column_stack([column(rng, rows, index_type) for _ in range(others)])
    return Block((1,) * (others + 1), 0, np.array([0, rows]), indices, column(rng, rows, value_type))


@pytest.mark.parametrize("piece_rows", [1000, 1 << 20])
def test_stored_blocks_come_back_the_same_and_so_do_those_of_older_releases(monkeypatch, piece_rows):
    monkeypatch.setattr(block_compression, "_PIECE_ROWS", piece_rows)
    for seed in range(150):
        held = HeldBlock(random_block(np.random.default_rng(seed)), [], [])
        for stored in (StoredBlock.of(held), held):
            block = stored_format.unpack(stored_format.pack(stored), StoredBlock).held().block
            assert content_hash(block) == content_hash(held.block), seed
            assert block.indices.shape == held.block.indices.shape


def test_the_format_of_stored_blocks_does_not_change():
    block = Block((1, 9), 0, np.array([0, 9]), np.empty((0, 1), np.uint16), np.empty(0, np.uint8))
    runs, small_counts = [10, 128, 0b00010001, 0, 0xF4, 0x05, 0], [7, 1, 0b10101011, 1, 0, 1, 50]
    pieces = [np.array([*each, *[0] * 8], np.uint8) for each in (runs, small_counts)]
    block = block_compression.expand_block(block, pieces)
    assert block.indices.ravel().tolist() == [500] * 4 + [501] * 5
    assert block.values.tolist() == [1, 1, 0, 1, 0, 1, 0, 1, 101]


def test_damaged_bytes_are_refused_or_stay_within_the_block():
    rng, refused = np.random.default_rng(0), 0
    for _ in range(300):
        emptied, pieces = block_compression.squeeze_block(block := random_block(rng))
        for piece in pieces:
            piece[rng.integers(len(piece), size=3)] = rng.integers(256)
        cut = [piece[: len(piece) - rng.integers(2)].copy() for piece in pieces]
        try:
            assert block_compression.expand_block(emptied, cut).indices.shape == block.indices.shape
        except ValueError:
            refused += 1
    assert refused > 100


def test_a_rider_who_keeps_to_a_few_stations_takes_under_two_bytes_an_entry():
    rng = np.random.default_rng(0)
    rows = [
        (station, hour, fare)
        for fare in rng.integers(9, size=300)
        for station in np.sort(rng.integers(12_000, size=4))
        for hour in np.sort(rng.choice(168, 19, replace=False))
    ]
    counts = rng.geometric(0.3, len(rows)).astype(np.uint8)
    block = Block((300, 12_000, 168, 9), 0, np.arange(301) * 76, np.array(rows, np.uint16), counts)
    assert sum(map(len, block_compression.squeeze_block(block)[1])) < 1.75 * len(rows)
