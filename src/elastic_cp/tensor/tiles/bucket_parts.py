"""Assigns the rows of a bucket that is too large for memory into parts. A cash card makes such a bucket."""

import itertools
from collections.abc import Callable, Iterable, Iterator

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.paging.pool import Pool, Writer
from elastic_cp.tensor.bindings import PADDING_BYTES, call
from elastic_cp.tensor.labelling.labels import Labels, offsets_of
from elastic_cp.tensor.tiles.tile import Tile
from elastic_cp.tensor.tiles.tile_buffer import Bucket

SAMPLED_A_PART = 100
"""So many rows choose where each begins."""
PARTITIONED_A_PASS = 16
"""So many rows that are being partitioned take the memory of one that is being opened."""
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


def partitioned(
    tiles: Iterable[Tile], part_of: ByRow, count: int, at_once: int, pool: Pool
) -> Iterator[Bucket]:
    """The parts that have rows, in order. A row whose part is `count` is left out."""
    parts, writer = [Bucket(pool) for _ in range(count)], Writer(pool)
    for tile in (piece for whole in tiles for piece in pieces(whole, PARTITIONED_A_PASS * at_once)):
        starts, stride = offsets_of(tile.lengths), _stride(tile)
        records = tile.records[: tile.rows * stride].reshape(tile.rows, stride)
        own = np.concatenate(
            [each.astype(np.min_scalar_type(count)) for each in numbers(tile, part_of, at_once)]
        )
        for number, part in enumerate(parts):
            if len(rows := np.flatnonzero(own == number)):
                used = np.flatnonzero(lengths := np.diff(np.searchsorted(rows, starts)).astype(np.uint32))
                taken = np.append(records.take(rows, axis=0), np.zeros(PADDING_BYTES, np.uint8))
                keys = tile.long_keys and tile.long_keys.take(rows)
                its = Tile(tile.labels.take(used), lengths[used], len(rows), tile.ranges, taken, keys)
                part.write(its, writer)
    for part in filter(None, parts):
        yield part
        part.pages.clear()


def cuts(tiles: Iterable[Tile], by_row: ByRow, count: int, at_once: int) -> Array:
    """Numbers that part the rows' own into so many ranges, of about `at_once` rows. A common one recurs."""
    step = max(1, at_once // SAMPLED_A_PART)
    sample = [own[::step].copy() for tile in tiles for own in numbers(tile, by_row, at_once)]
    return np.sort(found := np.concatenate(sample))[np.arange(1, count) * len(found) // count]


def varying(tiles: Iterable[Tile], by_row: ByRow, at_once: int) -> list[int]:
    """Of the columns that `by_row` gives, those in which the rows differ."""
    columns = (own for tile in tiles for own in numbers(tile, by_row, at_once))
    ends = np.array([end for own in columns for end in (own.min(axis=1), own.max(axis=1))])
    return list(np.flatnonzero(np.ptp(ends, axis=0)).tolist())


def by_hash(fields: Iterable[int], count: int) -> ByRow:
    """Gives one part to a label's rows that are equal in these fields."""
    fields = list(fields)

    def part_of(tile: Tile) -> Callable[[Array, Field], Array]:
        def parts(places: Array, field: Field) -> Array:
            hashes = tile.labels.hashes().take(places)
            for number in fields:
                hashes = Labels(hashes.view(np.int64) ^ field(number)).hashes()
            return np.asarray(hashes % np.uint64(count))

        return parts

    return part_of


def _stride(tile: Tile) -> int:
    call("open_stride", tile.ranges, found := np.zeros(1, np.int64))
    return int(found[0])
