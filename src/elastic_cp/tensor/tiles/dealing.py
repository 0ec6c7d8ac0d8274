"""Deals the rows of a bucket that is too large for memory into parts. A cash card makes such a bucket."""

import itertools
from collections.abc import Callable, Iterable, Iterator

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.paging.pool import Pool, Writer
from elastic_cp.tensor.bindings import PADDING_BYTES, call
from elastic_cp.tensor.labelling.labels import Labels, offsets_of
from elastic_cp.tensor.tiles.tile import Tile
from elastic_cp.tensor.tiles.waiting import Bucket, packed

Field = Callable[[int], Array]
"""Gives a field of the body, for some of a tile's rows."""
ByRow = Callable[[Tile], Callable[[Array, Field], Array]]
"""For a tile: what gives a number for each of some rows, from its label's place and its fields."""


def numbers(tile: Tile, by_row: ByRow, at_once: int) -> Iterator[Array]:
    starts, stride, of_rows = offsets_of(tile.lengths), _stride(tile), by_row(tile)
    for first, end in itertools.pairwise([*range(0, tile.rows, at_once), tile.rows]):

        def field(number: int, first: int = first, count: int = end - first) -> Array:
            found = np.empty(count, np.int64)
            call("open_field", tile.ranges, tile.records[first * stride :], count, number, found)
            return found

        yield of_rows(np.repeat(np.arange(len(tile.lengths)), np.diff(starts.clip(first, end))), field)


def pieces(tile: Tile, at_once: int) -> Iterator[Tile]:
    stride = _stride(tile)
    for first, rows, labels, lengths in runs_of_rows(tile.labels, tile.lengths, at_once):
        keys = tile.long_keys and tile.long_keys.slice(first, first + rows)
        yield Tile(labels, lengths, rows, tile.ranges, tile.records[first * stride :], keys)


def runs_of_rows(labels: Labels, lengths: Array, at_once: int) -> Iterator[tuple[int, int, Labels, Array]]:
    """For each run of so many rows: its first, their number, their labels, and the rows of each."""
    starts = offsets_of(lengths)
    for first, end in itertools.pairwise([*range(0, starts[-1], at_once), int(starts[-1])]):
        used = np.flatnonzero(own := np.diff(starts.clip(first, end)).astype(np.uint32))
        yield first, end - first, labels.take(used), own[used]


def dealt(
    tiles: Iterable[Tile], part_of: ByRow, count: int, at_once: int, pool: Pool
) -> Iterator[list[Tile]]:
    """The parts that have rows, in order. A row whose part is `count` is left out."""
    parts, writer = [Bucket(pool) for _ in range(count)], Writer(pool)
    for tile in tiles:
        starts, stride = offsets_of(tile.lengths), _stride(tile)
        records = tile.records[: tile.rows * stride].reshape(tile.rows, stride)
        own = np.concatenate(
            [each.astype(np.min_scalar_type(count)) for each in numbers(tile, part_of, at_once)]
        )
        for number, part in enumerate(parts):
            if len(rows := np.flatnonzero(own == number)):
                used = np.flatnonzero(lengths := np.diff(np.searchsorted(rows, starts)).astype(np.uint32))
                taken = np.append(records.take(rows, axis=0), np.zeros(PADDING_BYTES, np.uint8))
                its = Tile(tile.labels.take(used), lengths[used], len(rows), tile.ranges, taken)
                part.pages.append(writer.page(packed(its)))
    for part in filter(None, parts):
        yield part.whole()()
        part.pages.clear()


def _stride(tile: Tile) -> int:
    call("open_stride", tile.ranges, found := np.zeros(1, np.int64))
    return int(found[0])
