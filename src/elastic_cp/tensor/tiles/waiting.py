"""A block's tiles until they are opened: in memory while there is room, and else on the node's disk."""

from collections.abc import Iterator

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.paging.pool import Claim, Page, Pool, Writer
from elastic_cp.tensor.labels import Labels
from elastic_cp.tensor.tiles.lanes import Lanes
from elastic_cp.tensor.tiles.tile import Tile

WRITERS = 8
"""Each takes a range of buckets, so that the disk is freed while the block grows."""
_HEAD_BYTES = 64


class WaitingTiles:
    def __init__(self, buckets: int, pool: Pool) -> None:
        self.claim = Claim(pool)
        self._pool = pool
        self._held: list[list[Tile]] = [[] for _ in range(buckets)]
        self._spilled: list[list[Page]] = [[] for _ in range(buckets)]
        self._writers = [(Writer(pool), each.tolist()) for each in np.array_split(range(buckets), WRITERS)]

    def add(self, lanes: Lanes) -> None:
        """Empties the lanes. Their tiles are about as large as they are."""
        before = self.claim.size
        if self.claim.grow(lanes.held_bytes):
            tiles = lanes.empty()
            self.claim.resize(before + sum(map(_bytes, filter(None, tiles))))
            for held, tile in zip(self._held, tiles, strict=True):
                held += filter(None, [tile])
            return
        for writer, buckets in self._writers:
            pages = {bucket: Page(_packed(tile)) for bucket in buckets if (tile := lanes.tile(bucket))}
            writer.spill(list(pages.values()))
            for bucket, page in pages.items():
                self._spilled[bucket].append(page)
        lanes.forget()

    def take(self) -> Iterator[list[Tile]]:
        """Each bucket's, which are let go when the next are asked for."""
        ahead = self._pool.fetch(self._spilled[0])
        for tiles, spilled, following in zip(
            self._held, self._spilled, [*self._spilled[1:], []], strict=True
        ):
            packed, ahead = ahead(), self._pool.fetch(following)
            self.claim.resize(max(0, self.claim.size - sum(map(_bytes, tiles))))
            tiles += map(_unpacked, packed)
            yield tiles
            tiles.clear()
            spilled.clear()


def _arrays(tile: Tile) -> list[Array]:
    """The widest types first, so that each is aligned."""
    text = tile.labels.text
    return [tile.ranges, tile.labels.values, tile.lengths, tile.records, *([] if text is None else [text])]


def _bytes(tile: Tile) -> int:
    return sum(each.nbytes for each in _arrays(tile))


def _packed(tile: Tile) -> Array:
    arrays, head = _arrays(tile), np.zeros(_HEAD_BYTES // 8, np.int64)
    head[: 2 + len(arrays)] = tile.rows, len(arrays), *(each.nbytes for each in arrays)
    return np.concatenate([each.view(np.uint8) for each in (head, *arrays)])


def _unpacked(data: Array) -> Tile:
    rows, count, *sizes = data[:_HEAD_BYTES].view(np.int64).tolist()
    end = _HEAD_BYTES
    ranges, values, lengths, records, *text = (data[end : (end := end + size)] for size in sizes[:count])
    labels = Labels(values.view(np.int64), *text)
    return Tile(labels, lengths.view(np.uint32), rows, ranges.view(np.int64), records)
