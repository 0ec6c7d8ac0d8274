"""A block's tiles until they are opened: in memory while there is room, and else on the node's disk."""

import itertools
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.paging.pool import Claim, Page, Pool, Writer
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.tiles.lanes import Lanes
from elastic_cp.tensor.tiles.tile import Tile

WRITERS = 8
"""Each takes a range of buckets, so that the disk is freed while the block grows."""
BUDGET_BYTES_A_ROW, LEAST_OPENED_ROWS = 400, 10_000
"""A row takes up to 100 bytes while it is opened, for which there is a quarter of a node's memory."""
KEY_BYTES_A_ROW = 32
"""So many bytes of long keys, with their copies, take as much memory as a row."""
_HEAD_BYTES = 64


def most_opened_rows(pool: Pool) -> float:
    return max(pool.budget / BUDGET_BYTES_A_ROW, LEAST_OPENED_ROWS)


def fewer_for_keys(most: float, rows: int, key_bytes: int) -> int:
    """How many of some rows with long keys take the memory of `most` rows."""
    most = min(most, 1 << 62)
    return int(min(most, max(1, most * KEY_BYTES_A_ROW * rows / key_bytes)) if key_bytes else most)


class Bucket:
    """Its tiles, of which those on the disk are read one by one."""

    def __init__(self, pool: Pool) -> None:
        self._pool, self.rows, self.key_bytes = pool, 0, 0
        self.held: list[Tile] = []
        self.pages: list[Page] = []

    def __len__(self) -> int:
        return len(self.held) + len(self.pages)

    def __iter__(self) -> Iterator[Tile]:
        yield from self.held
        yield from (_unpacked(*self._pool.fetch([page])()) for page in self.pages)

    def whole(self) -> Callable[[], list[Tile]]:
        """Begins to read them all."""
        fetched = self._pool.fetch(self.pages)
        return lambda: [*self.held, *map(_unpacked, fetched())]

    def hold(self, tile: Tile | None) -> None:
        if tile:
            self.held.append(tile)
            self.count(tile.rows, tile.key_bytes)

    def write(self, tile: Tile, writer: Writer) -> None:
        self.pages.append(writer.page(packed(tile)))
        self.count(tile.rows, tile.key_bytes)

    def count(self, rows: int, key_bytes: int) -> None:
        self.rows += rows
        self.key_bytes += key_bytes

    def rows_like(self, most: float) -> int:
        return fewer_for_keys(most, self.rows, self.key_bytes)


class WaitingTiles:
    def __init__(self, buckets: int, pool: Pool) -> None:
        self.claim = Claim(pool)
        self._pool = pool
        self._buckets = [Bucket(pool) for _ in range(buckets)]
        self._writers = [(Writer(pool), each.tolist()) for each in np.array_split(range(buckets), WRITERS)]

    def add(self, lanes: Lanes) -> None:
        """Empties the lanes. Their tiles are about as large as they are."""
        before = self.claim.size
        if self.claim.grow(lanes.held_bytes):
            tiles = lanes.empty()
            self.claim.resize(before + sum(map(_bytes, filter(None, tiles))))
            for own, tile in zip(self._buckets, tiles, strict=True):
                own.hold(tile)
            return
        for writer, buckets in self._writers:
            pages = {
                bucket: (Page(packed(tile)), (tile.rows, tile.key_bytes))
                for bucket in buckets
                if (tile := lanes.tile(bucket))
            }
            writer.spill([page for page, _ in pages.values()])
            for bucket, (page, sizes) in pages.items():
                self._buckets[bucket].pages.append(page)
                self._buckets[bucket].count(*sizes)
        lanes.forget()

    def take(self) -> Iterator[Bucket]:
        """Each is let go when the next is asked for. Only one that is too large still has pages."""

        def begin(bucket: Bucket) -> Callable[[], list[Tile]] | None:
            return bucket.whole() if bucket.rows <= bucket.rows_like(most_opened_rows(self._pool)) else None

        ahead = begin(self._buckets[0])
        for bucket, following in itertools.pairwise([*self._buckets, Bucket(self._pool)]):
            rest = max(0, self.claim.size - sum(map(_bytes, bucket.held)))
            if ahead:
                self.claim.resize(rest)
                bucket.held, bucket.pages = ahead(), []
            ahead = begin(following)
            yield bucket
            bucket.held, bucket.pages = [], []
            self.claim.resize(
                rest
            )  # Any earlier, and the parts that it is partitioned into would take its room.


def _arrays(tile: Tile) -> list[Array | None]:
    """The widest types first, so that each is aligned."""
    offsets, keys = (tile.long_keys.values, tile.long_keys.text) if tile.long_keys else (None, None)
    return [tile.ranges, tile.labels.values, offsets, tile.lengths, tile.records, tile.labels.text, keys]


def _bytes(tile: Tile) -> int:
    return sum(each.nbytes for each in _arrays(tile) if each is not None)


def packed(tile: Tile) -> Array:
    arrays = _arrays(tile)
    head = np.array([tile.rows, *(-1 if each is None else each.nbytes for each in arrays)], np.int64)
    return np.concatenate([each.view(np.uint8) for each in (head, *arrays) if each is not None])


def _unpacked(data: Array) -> Tile:
    rows, *sizes = data[:_HEAD_BYTES].view(np.int64).tolist()
    end = _HEAD_BYTES
    arrays: list[Any] = [None if size < 0 else data[end : (end := end + size)] for size in sizes]
    ranges, values, offsets, lengths, records, text, keys = arrays
    labels = Labels(values.view(np.int64), text)
    long_keys = None if keys is None else Labels(offsets.view(np.int64), keys)
    return Tile(labels, lengths.view(np.uint32), rows, ranges.view(np.int64), records, long_keys)
