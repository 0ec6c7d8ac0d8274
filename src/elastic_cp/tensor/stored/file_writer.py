"""Makes one file of tiles, from rows that come in the order of their hashes."""

import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.paging.pool import Page, Pool, Writer
from elastic_cp.tensor.bindings import fresh_bytes
from elastic_cp.tensor.empty_cells import IS_VOID
from elastic_cp.tensor.labelling.labels import Labels, offsets_of
from elastic_cp.tensor.stored import file_sums, long_keys
from elastic_cp.tensor.stored.columns import (
    FILE,
    VOID,
    Column,
    Narrow,
    NarrowColumn,
    Numbers,
    bits_for,
    described,
    each,
    pack,
    pack_narrow,
    range_of,
    unpack,
)
from elastic_cp.tensor.stored.file_format import FORMAT, PART, TILE, Heads, Index, checksum
from elastic_cp.tensor.stored.file_reader import NO_ROWS, OpenFile
from elastic_cp.tensor.stored.rows import PackedRows, Rows, ends_of

TILE_ROWS = 1 << 15
"""So many rows wait for a tile, unless it is its file's last."""
TILE_KEY_BYTES = 1 << 20
"""Rows with more in their keys make several tiles, since an add holds a tile of each stored file at once."""


class _Part(NamedTuple):
    data: Array
    entry: tuple[int, int, int, int]

    @staticmethod
    def of(data: Array, least: int = 0, greatest: int = 0) -> "_Part":
        return _Part(data, (len(data), checksum(data), least, greatest))


class _Section(NamedTuple):
    entries: list[tuple[int, int, int, int]]
    spilled: list[Page]
    held: list[Array]
    """These two have its parts' bytes, in that order."""


class Written(NamedTuple):
    data: Array
    index_bytes: int
    index_checksum: int
    rows: int
    uncounted: int
    """Those that are void or have no date."""
    lists: dict[int, Labels]
    files: list[int]
    """The added files that its rows are from, rising."""
    labels: int
    """Of the long column."""

    @property
    def inputs(self) -> tuple[int, int]:
        return self.files[0], self.files[-1] + 1


def _tile_ends(rows: Rows | PackedRows, key_bytes: int) -> Iterable[tuple[int, int]]:
    """Among their labels."""
    if (count := 1 + key_bytes // TILE_KEY_BYTES) == 1:
        return [(0, len(rows.labels))]
    ends = offsets_of(rows.lengths).searchsorted(np.arange(count + 1) * rows.size // count)
    return itertools.pairwise(np.unique(ends).tolist())


class FileWriter:
    def __init__(
        self,
        long_column: Column,
        columns: Sequence[Column],
        lists: Mapping[int, Labels],
        most_rows: int,
        undated_bit: int = 0,
    ) -> None:
        """`lists` has the labels by code of each coded column. The file keeps only those that it uses."""
        self.size_bytes = self.held_bytes = 0
        """So far, and in memory."""
        self.rows = self._uncounted = self._labels = 0
        self._uncounted_bits = IS_VOID | undated_bit
        self._long_column, self._columns, self._lists = long_column, tuple(columns), lists
        self._numbers = {at: np.full(len(own), -1, np.int32) for at, own in lists.items()}
        self._used = np.zeros((len(columns), 1), np.int64)
        self._files: set[int] = set()
        self._waiting: list[Rows] = []
        self.tile_rows = min(TILE_ROWS, most_rows)
        self._key_columns = [at for at, own in enumerate(columns) if own.role == "key"]
        self._tiles: list[tuple[int, int, int, int]] = []
        self._sections = [_Section([], [], []) for _ in range(1 + len(columns))]
        self._pool, self._packs_bits = Pool(), True

    def add(self, rows: Rows) -> None:
        self._waiting.append(rows)
        key_bytes = sum(long_keys.text_bytes(own.long_keys) for own in self._waiting)
        if sum(own.size for own in self._waiting) >= self.tile_rows or key_bytes >= TILE_KEY_BYTES:
            self._make_tiles()

    def add_packed(self, rows: PackedRows, file_of_piece: Array, tallies: Mapping[int, Array]) -> None:
        """Takes rows as they travel, and makes tiles of them alone.

        `tallies` gain the rows of each code, for some coded columns or for the pieces.
        """
        if self._waiting:
            self._make_tiles()
        ends = rows.ranges[2:].reshape(-1, 2).tolist()
        key_bits = sum(bits_for(*ends[rows.fields[at] or 0]) for at in self._key_columns if rows.fields[at])
        if FILE not in tallies and not self._files.issuperset(file_of_piece.tolist()):
            tallies = {**tallies, FILE: np.zeros(len(file_of_piece), np.int64)}
        for own in itertools.starmap(rows.of_labels, _tile_ends(rows, rows.size * key_bits // 8)):
            columns = [own.narrow(at) or own.column(at) for at in range(len(self._columns))]
            self._make_tile(own, columns, {FILE: file_of_piece.astype(np.int32)}, tallies)
        if FILE in tallies:
            self._files.update(file_of_piece[tallies[FILE] > 0].tolist())

    def spill(self, pool: Pool, pages: Writer) -> None:
        """Nothing is lost if the disk refuses."""
        self._pool = pool
        for section in self._sections:
            if section.held:
                pages.spill([page := Page(np.concatenate(section.held))])
                section.spilled.append(page)
                section.held.clear()
                self.held_bytes -= page.size

    def finish(self, dated: int | None = None) -> Written:
        """`dated` is the column by whose days and hours its rows are summed."""
        if self._waiting:
            self._make_tiles()
        lists = {at: self._used_labels(at) for at in self._lists}
        none = np.empty(0, np.uint8)
        packed = (Heads(lists[at], none).pack() if at in lists else none for at in range(len(self._columns)))
        parts = list(map(_Part.of, packed))
        sections = [*self._sections, _Section([own.entry for own in parts], [], [own.data for own in parts])]
        entries = np.array([entry for own in sections for entry in own.entries], PART)
        tiles = np.array(self._tiles, TILE)
        index = Index(FORMAT, self._long_column, self._columns, tiles.tobytes(), entries.tobytes())
        size = len(index.header) + int(entries["size"].sum())
        room = 2 * len(msgspec.msgpack.encode(index)) + int(file_sums.MOST_SHARE * size)
        data, filled = fresh_bytes(size + room, huge=size > 4 << 20), 0

        def append(pieces: Iterable[Array]) -> None:
            nonlocal filled
            for piece in pieces:
                data[filled : (filled := filled + len(piece))] = piece

        append(itertools.chain([index.header], *map(self._pieces, sections)))
        sums = (
            None if dated is None else file_sums.counted(OpenFile(index, lists, NO_ROWS), data[:size], dated)
        )
        if sums is not None:
            entry = np.array([_Part.of(sums).entry], PART).tobytes()
            index = msgspec.structs.replace(index, part_table=index.part_table + entry)
            append([sums])
        append([end := np.frombuffer(msgspec.msgpack.encode(index), np.uint8)])
        rows = self.rows, self._uncounted
        return Written(
            data[:filled], len(end), checksum(end), *rows, lists, sorted(self._files), self._labels
        )

    def _pieces(self, section: _Section) -> Iterator[Array]:
        for page in section.spilled:
            yield from self._pool.fetch([page])()
        yield from section.held

    def _make_tiles(self) -> None:
        share_a_label = len({own.end for own in self._waiting}) < len(self._waiting)  # As a giant's parts do
        rows, self._waiting = (Rows.union if share_a_label else Rows.concatenate)(self._waiting), []
        first, last = range_of(files := rows.columns[FILE])
        self._files.update(
            [first] if first == last else (first + np.flatnonzero(np.bincount(files - first))).tolist()
        )
        key_bits = sum(bits_for(*range_of(rows.columns[at])) for at in self._key_columns)
        for ends in _tile_ends(rows, rows.size * key_bits // 8 + long_keys.text_bytes(rows.long_keys)):
            own = rows.of_labels(*ends)
            self._make_tile(own, own.columns[: len(self._columns)], {}, {})

    def _make_tile(
        self,
        rows: Rows | PackedRows,
        columns: Sequence[Numbers | Narrow],
        tables: Mapping[int, Array],
        tallies: Mapping[int, Array],
    ) -> None:
        """A column with one of the `tables` is stored as its entries there."""
        self._tiles.append((*ends_of(rows.labels), rows.size, rows.value_type))
        self.rows += rows.size
        if self.rows >> 32:  # Its sums, and the places of its cancelled rows, have 32 bits.
            raise InputError("a few labels have over 4 billion rows in one week; sum them, and use --value")
        self._labels += len(rows.labels)
        tables, narrow, packed = {**self._numbers, **tables}, {}, dict[int, tuple[Array, int, int]]()
        for at, own in enumerate(columns):
            if self._columns[at].has_long_keys:
                packed[at] = long_keys.pack(rows.long_keys), 0, 0
            elif isinstance(own, Narrow) or at in tables:
                field = own if isinstance(own, Narrow) else Narrow(each(own, rows.size))
                narrow[at] = NarrowColumn(field, tables.get(at), self._used[at], tallies.get(at))
            else:
                packed[at] = pack(own)
        packed.update(zip(narrow, pack_narrow(list(narrow.values())), strict=True))
        if packed[VOID][2]:
            voids = each(unpack(described(packed[VOID][0], 0, *packed[VOID][1:]), rows.size), rows.size)
            self._uncounted += int(np.count_nonzero(voids & self._uncounted_bits))
        parts = [
            _Part.of(self._packed(Heads(rows.labels, rows.lengths))),
            *(_Part.of(*packed[at]) for at in sorted(packed)),
        ]
        for section, part in zip(self._sections, parts, strict=True):
            section.entries.append(part.entry)
            section.held.append(part.data)
            self.size_bytes += len(part.data)
            self.held_bytes += len(part.data)

    def _packed(self, heads: Heads) -> Array:
        """In bits, unless that took more room than compression in the file's first tile."""
        in_bits = heads.pack_bits() if self._packs_bits else None
        if len(self._tiles) == 1:
            self._packs_bits = in_bits is not None and len(in_bits) <= len(heads.pack())
        return in_bits if in_bits is not None and self._packs_bits else heads.pack()

    def _used_labels(self, column: int) -> Labels:
        used = np.flatnonzero(self._numbers[column] >= 0)
        return self._lists[column].take(used[np.argsort(self._numbers[column][used])])
