"""A cell with more rows than can be opened at once. It gets the sum and the counts of the native code."""

from collections.abc import Callable, Iterable, Iterator, Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.paging.pool import Pool
from elastic_cp.tensor.bindings import PADDING_BYTES
from elastic_cp.tensor.empty_cells import IS_VOID
from elastic_cp.tensor.labelling.labels import offsets_of
from elastic_cp.tensor.tiles import bucket_parts
from elastic_cp.tensor.tiles.bucket_parts import ByRow, Field
from elastic_cp.tensor.tiles.tile import Tile
from elastic_cp.tensor.tiles.tile_buffer import Bucket
from elastic_cp.tensor.values import VALUE_TYPES

VALUE, VOID, PIECE, ROW = range(4)


class GiantCell:
    def __init__(self, tiles: Bucket, has_void: bool, at_once: int, pool: Pool) -> None:
        self.rows, self._parts = tiles.rows, -(-tiles.rows // at_once)
        self._tiles, self._has_void, self._at_once, self._pool = tiles, has_void, at_once, pool

    def summed(self) -> tuple[float, float, int, int]:
        """The sum, the size of its terms below 0, the rows that are not void, and those that are not 0.

        A sum of floats depends on their order, so they are added one by one in the order of their bits.
        """

        def bits_of(tile: Tile) -> Callable[[Array, Field], Array]:
            return lambda _, field: _values(tile, field).view(np.uint64)

        cuts = bucket_parts.cuts(self._tiles, bits_of, self._parts, self._at_once)

        def part_of(tile: Tile) -> Callable[[Array, Field], Array]:
            return lambda places, field: np.where(
                self._are_live(field), cuts.searchsorted(bits_of(tile)(places, field)), self._parts
            )

        total, negative, rows, addends = 0.0, 0.0, 0, 0
        for (bits,), counts in self._distinct(part_of, bits_of):
            values, starts = bits.view(np.float64), offsets_of(counts)
            rows, addends = rows + int(starts[-1]), addends + int(counts[values != 0].sum())
            for first in range(0, starts[-1], self._at_once):
                own = np.repeat(values, np.diff(starts.clip(first, first + self._at_once)))
                with np.errstate(over="ignore"):  # The opener refuses such a sum.
                    total = float(np.cumsum(np.append(total, own))[-1])
                    negative -= float(own.clip(max=0).sum())
        return total, negative, rows, addends

    def count_equals(self, compared: Sequence[int], with_equals: Array, shares: Array) -> int:
        """As in `settle.c`. Both arrays are by piece. Returns how many rows equal an earlier one."""

        def columns_of(_: Tile) -> Callable[[Array, Field], Array]:
            return lambda _, field: np.stack(list(map(field, [PIECE, *compared])))

        equal_rows = self.rows
        for columns, counts in self._distinct(bucket_parts.by_hash(compared, self._parts), columns_of):
            pieces, groups = columns[0], np.cumsum(_are_first(columns[1:]))
            equal_rows -= int(groups[-1])
            np.add.at(with_equals, pieces, counts * (np.bincount(groups, counts) > 1)[groups])
            shares[pieces[(np.bincount(groups) > 1)[groups]]] = True
        return equal_rows

    def tally(self, coded: int, rows: Array, amounts: Array) -> None:
        """Adds the rows and their magnitudes, by their codes in a field."""

        def pairs_of(tile: Tile) -> Callable[[Array, Field], Array]:
            return lambda _, field: np.stack([field(coded), _values(tile, field)])[:, self._are_live(field)]

        for codes, values in self._numbers(self._tiles, pairs_of):
            rows += np.bincount(own := codes.astype(np.intp), minlength=len(rows))
            amounts += np.bincount(own, np.abs(values), len(rows))

    def summed_by(self, coded: int, size: int) -> Array:
        """The sums of the rows by their codes in a field. In the field -1, all have the code 0."""

        def pairs_of(tile: Tile) -> Callable[[Array, Field], Array]:
            return lambda _, field: np.stack([field(max(coded, 0)) * (coded >= 0), _values(tile, field)])[
                :, self._are_live(field)
            ]

        pairs = self._numbers(self._tiles, pairs_of)
        return sum(
            (np.bincount(codes.astype(np.intp), values, size) for codes, values in pairs), np.zeros(size)
        )

    def marks_of_void(self) -> Iterator[Array]:
        """As in `settle.c`."""
        for numbers in self._numbers(self._tiles, lambda _: lambda _, field: field(VOID).astype(np.int64)):
            yield numbers[(numbers != 0) & (numbers != IS_VOID)]

    def as_one_row(self, value: float) -> Tile:
        tile = next(bucket_parts.pieces(next(iter(self._tiles)), self._at_once))
        ranges, fields = tile.ranges.copy(), range(tile.ranges[0])
        (first,) = self._numbers([tile], lambda _: lambda _, field: np.array([field(at)[0] for at in fields]))
        ranges[2 : 2 + 2 * len(fields)] = np.repeat(first, 2)
        ranges[1:4] = max(VALUE_TYPES), np.iinfo(np.int64).min, np.iinfo(np.int64).max
        record = (np.array([value]).view(np.int64) - ranges[2]).view(np.uint8)
        padded = np.append(record, np.zeros(PADDING_BYTES, np.uint8))
        return Tile(tile.labels, np.ones(1, np.uint32), 1, ranges, padded)

    def _are_live(self, field: Field) -> Array:
        return np.asarray(field(VOID) * self._has_void == 0)

    def _numbers(self, tiles: Iterable[Tile], by_row: ByRow) -> Iterator[Array]:
        return (own for tile in tiles for own in bucket_parts.numbers(tile, by_row, self._at_once))

    def _distinct(self, part_of: ByRow, columns_of: ByRow) -> Iterator[tuple[Array, Array]]:
        """For each part, its distinct rows, sorted from the last column on, and how often each comes."""
        for part in bucket_parts.partitioned(self._tiles, part_of, self._parts, self._at_once, self._pool):
            found: list[tuple[Array, Array]] = []
            runs = (
                own for tile in part for own in bucket_parts.numbers(tile, columns_of, 1 + self._at_once // 4)
            )
            for own in map(np.atleast_2d, runs):
                found.append((own, np.ones(own.shape[1], np.int64)))
                if sum(len(counts) for _, counts in found[1:]) >= self._at_once / 2:
                    found = [_merged(found)]
            yield _merged(found)


def _merged(found: Sequence[tuple[Array, Array]]) -> tuple[Array, Array]:
    columns, counts = (np.concatenate(own, axis=-1) for own in zip(*found, strict=True))
    columns = columns[:, (order := np.lexsort(columns))]
    firsts = np.flatnonzero(_are_first(columns))
    return columns[:, firsts], np.add.reduceat(counts[order], firsts)


def _are_first(columns: Array) -> Array:
    return np.append(True, (columns[:, 1:] != columns[:, :-1]).any(axis=0))


def _values(tile: Tile, field: Field) -> Array:
    width = int(tile.ranges[1])
    return field(VALUE).astype(f"u{width}").view(VALUE_TYPES[width]).astype(np.float64)
