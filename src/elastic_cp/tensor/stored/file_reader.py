"""The parts of a file that have been read, and the rows that they hold for any range of hashes."""

import functools
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.paging.pool import Page, Pool
from elastic_cp.tensor.labelling.labels import Labels, offsets_of
from elastic_cp.tensor.scatter.row_format import Coding
from elastic_cp.tensor.stored import long_keys
from elastic_cp.tensor.stored.columns import Column, Numbers, described, unpack
from elastic_cp.tensor.stored.file_format import HEADS, Heads, Index
from elastic_cp.tensor.stored.rows import prefixes
from elastic_cp.tensor.tiles.bucket_parts import runs_of_rows
from elastic_cp.tensor.tiles.tile_buffer import fewer_for_keys

NO_ROWS = np.empty(0, np.int64)


@dataclass(frozen=True)
class OpenFile:
    index: Index
    lists: dict[int, Labels]
    """Of the coded columns that are to be read."""
    cancelled: Array
    """Rising."""
    repacked_keys: Callable[[range], list[Array]] | None = None
    """Of a file in format 1: gives some tiles' parts of long keys, as format 2 has them. It may block."""
    sums: Array | None = None
    """Packed, if it has any and they were asked for."""

    def cancelling(self, rows: Array) -> "OpenFile":
        return replace(self, cancelled=np.union1d(self.cancelled, rows))


@dataclass
class PackedHeads:
    """A tile's, which are unpacked once they are asked for."""

    part: Array
    column: Column
    _unpacked: Heads | None = None

    @property
    def unpacked(self) -> Heads:
        self._unpacked = self._unpacked or unpacked_heads(self.part, self.column)
        return self._unpacked


class Cut(NamedTuple):
    """Neighbouring labels of one tile, with their rows."""

    heads: Heads | PackedHeads
    first_hash: int
    """None of its labels' hashes begins with less."""
    size: int
    first_row: int
    """Within the file."""
    value_type: int
    packed: Mapping[int, tuple[int, int, int, int]]
    """By column."""
    parts: Mapping[int, Array]
    """The memory that those point into."""
    is_live: Array | None
    """For each row, unless none is cancelled."""
    packed_keys: tuple[Array, int] | None = None
    """The tile's part of long keys if that was read, and the cut's first row there."""

    @property
    def labels(self) -> Labels:
        return _unpacked(self.heads).labels

    @property
    def lengths(self) -> Array:
        return _unpacked(self.heads).lengths

    def pieces(self, at_once: int) -> Iterator["Cut"]:
        for first, rows, labels, lengths in runs_of_rows(self.labels, self.lengths, at_once):
            packed = {at: (own[0], own[1] + first, own[2], own[3]) for at, own in self.packed.items()}
            is_live = None if self.is_live is None else self.is_live[first : first + rows]
            keys = self.packed_keys and (self.packed_keys[0], self.packed_keys[1] + first)
            place = Heads(labels, lengths), self.first_hash, rows, self.first_row + first
            yield Cut(*place, self.value_type, packed, self.parts, is_live, keys)

    def long_keys(self, rows: Array | None = None) -> Labels | None:
        keys = long_keys.unpack(*self.packed_keys, self.size) if self.packed_keys else None
        return keys if keys is None or rows is None else keys.take(rows)

    def numbers(self, column: int, rows: Array | None = None) -> Numbers:
        return unpack(self.packed[column], self.size if rows is None else rows)


@dataclass(frozen=True)
class SpilledParts:
    """Each is read when it is asked for, which blocks."""

    pool: Pool
    pages: list[Page]

    def __getitem__(self, tile: int) -> Array:
        return self.pool.fetch([self.pages[tile]])()[0]


Section = Sequence[Array] | SpilledParts


class Portion:
    """Some sections of neighbouring tiles."""

    def __init__(self, file: OpenFile, tiles: range, sections: Mapping[int, Section]) -> None:
        self.file, self._tiles, self._sections = file, tiles, sections
        self._entries = file.index.tiles[tiles.start : tiles.stop].tolist()
        self.rows: int = sum(rows for _, _, rows, _ in self._entries)
        self._parts = {at: file.index.parts(at)[tiles.start : tiles.stop].tolist() for at in sections}
        self._split: tuple[int, Heads, Array, Array] | None = None
        """The latest tile that a range ended in, with its heads, their hashes and their first rows."""

    @functools.cached_property
    def key_bytes(self) -> int:
        """Of the long keys, once they are unpacked."""
        if (column := self.file.index.long_key_column) is None or column not in self._sections:
            return 0
        return sum(long_keys.unpacked_bytes(self._sections[column][at]) for at in range(len(self._tiles)))

    def of(self, file: OpenFile) -> "Portion":
        """Of the same file, with other cancelled rows."""
        return self if file is self.file else Portion(file, self._tiles, self._sections)

    def heads(self, low: int, high: int) -> Iterator[Heads]:
        """Those of the cuts, which need nothing that was spilled."""
        return (_unpacked(heads) for heads, *_ in self._places(low, high))

    def cuts(self, low: int, high: int) -> Iterator[Cut]:
        for heads, tile, start, size in self._places(low, high):
            parts = {column: own[tile] for column, own in self._sections.items() if column != HEADS}
            packed = {at: described(own, start, *self._parts[at][tile][2:]) for at, own in parts.items()}
            keys = None
            if (column := self.file.index.long_key_column) in packed:
                packed[column], keys = described(NO_ROWS, 0, 0, 0), (parts[column], start)
            first_row = int(self.file.index.first_rows[self._tiles[tile]]) + start
            (first_hash, *_, value_type), is_live = self._entries[tile], self._live(first_row, size)
            yield Cut(heads, first_hash, size, first_row, value_type, packed, parts, is_live, keys)

    def _places(self, low: int, high: int) -> Iterator[tuple[Heads | PackedHeads, int, int, int]]:
        """Each cut's heads and tile, its first row there, and its size."""
        for tile, (first_hash, last_hash, rows, _) in enumerate(self._entries):
            if last_hash < low or first_hash >= high:
                continue
            if low <= first_hash and last_hash < high:
                yield self._heads(tile), tile, 0, rows
                continue
            if self._split is None or self._split[0] != tile:
                heads = self._heads(tile).unpacked
                self._split = tile, heads, prefixes(heads.labels), offsets_of(heads.lengths)
            _, heads, hashes, starts = self._split
            first, end = hashes.searchsorted((low, high)).tolist()
            if size := int(starts[end]) - (start := int(starts[first])):
                yield Heads(heads.labels.slice(first, end), heads.lengths[first:end]), tile, start, size

    def _heads(self, tile: int) -> PackedHeads:
        return PackedHeads(self._sections[HEADS][tile], self.file.index.long_column)

    def _live(self, first_row: int, size: int) -> Array | None:
        if not len(self.file.cancelled):
            return None
        first, end = self.file.cancelled.searchsorted((first_row, first_row + size)).tolist()
        if first == end:
            return None
        is_live = np.ones(size, np.bool_)
        is_live[self.file.cancelled[first:end] - first_row] = False
        return is_live


def _unpacked(heads: Heads | PackedHeads) -> Heads:
    return heads.unpacked if isinstance(heads, PackedHeads) else heads


def cuts_of(portions: Iterable[tuple[int, Portion]], low: int, high: int) -> Iterator[tuple[int, Cut]]:
    """Each with the number of its file."""
    return ((file, cut) for file, portion in portions for cut in portion.cuts(low, high))


def up_to(cuts: Iterator[tuple[int, Cut]], most_rows: float) -> tuple[list[tuple[int, Cut]], bool]:
    """Takes cuts until they have more than so many rows, and says whether they have."""
    taken, rows = [], 0
    while rows <= most_rows and (own := next(cuts, None)):
        taken.append(own)
        rows += own[1].size
    return taken, rows > most_rows


def rows_like(most: int, portions: Collection[Portion]) -> int:
    """How many of their rows take the memory of `most` without long keys."""
    return fewer_for_keys(most, sum(own.rows for own in portions), sum(own.key_bytes for own in portions))


def unpacked_heads(part: Array, column: Column) -> Heads:
    return Heads.unpack(part, is_text=column.coding == Coding.TEXTS)


def common_codes(lists: Sequence[Labels]) -> tuple[Labels, list[Array]]:
    """The labels of one or more lists, and for each list the codes of its own among them (uint32).

    If the first has text, the others' integers are from before their column had any, and become text.
    """
    lists = lists if lists[0].text is None else [own.as_text() for own in lists]
    labels, codes = Labels.concatenate(lists).encode()
    return labels, np.split(codes, np.cumsum([len(own) for own in lists[:-1]], dtype=np.int64))


def steps(low: int, high: int, rows: float, most_rows: int) -> list[tuple[int, int]]:
    """Cuts a range of hashes into equal ones. Their number is a power of two, so few tiles are cut."""
    count = min(1 << int(rows / most_rows).bit_length(), high - low)
    return [(low + (high - low) * at // count, low + (high - low) * (at + 1) // count) for at in range(count)]
