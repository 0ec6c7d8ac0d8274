"""Opens tiles, a bucket at a time: settles equal rows, folds the time, and sums each cell's rows."""

import contextlib
import ctypes
import functools
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial

import msgspec
import numpy as np

from elastic_cp.errors import InputError
from elastic_cp.libraries import address
from elastic_cp.model.block import Array, Block
from elastic_cp.model.paging.pool import Claim, Pool
from elastic_cp.model.problem import Totals
from elastic_cp.tensor.audit.findings import Audit
from elastic_cp.tensor.bindings import MOST_FIELDS, call, freed_with
from elastic_cp.tensor.blocks.entries import Entries
from elastic_cp.tensor.blocks.giant_cells import PIECE, ROW, VOID, GiantCell
from elastic_cp.tensor.blocks.row_numbers import index_type, renumbered
from elastic_cp.tensor.blocks.settled import Settled
from elastic_cp.tensor.days.calendar import DayHours, joined_hours
from elastic_cp.tensor.days.counts import added, tallied
from elastic_cp.tensor.days.hours import QUARTER_S, hours_of_quarters
from elastic_cp.tensor.empty_cells import IS_VOID
from elastic_cp.tensor.input.columns.timestamps import time_labels
from elastic_cp.tensor.labelling.labels import Labels, merged_labels
from elastic_cp.tensor.repeats.counts import Equals
from elastic_cp.tensor.repeats.superseded import NONE, Superseded
from elastic_cp.tensor.scatter.row_format import NO_TEXTS, RowFormat, Settling
from elastic_cp.tensor.source import MOST_MODES, Mode
from elastic_cp.tensor.sums.tables import TIME, Sums
from elastic_cp.tensor.sums.tally import HOUR_BITS, NativeSums, SumsTally
from elastic_cp.tensor.tiles import bucket_parts
from elastic_cp.tensor.tiles.bucket_parts import Field
from elastic_cp.tensor.tiles.tile import Tile
from elastic_cp.tensor.tiles.tile_buffer import Bucket, most_opened_rows

GIANT = 2
"""A bucket or a cell is opened in parts only if it makes more than so many."""
_CARRIED, _COMPARED, _ORDERING = 1, 2, 3
_BINARY, _WITH_ZEROS = 1, 2
_KEYED_USES = {"void": _CARRIED, "piece": _CARRIED, "row": _CARRIED, "key": _COMPARED, "order": _ORDERING}
_USES = {
    Settling.ADD_EQUALS: {},
    Settling.COUNT_EQUALS: {"piece": _CARRIED, "quarter": _COMPARED, "second": _COMPARED},
    Settling.KEEP_LAST: _KEYED_USES,
    Settling.LIST_SUPERSEDED: _KEYED_USES,
}


class Tally(msgspec.Struct, frozen=True, eq=False):
    """What became of a block's rows."""

    repeats: int
    """Rows that were not zero, and fell on a cell that another such row had."""
    superseded: int
    void: int
    """Rows that were the last of their key, and were left out."""
    equals: Equals
    hours: DayHours
    """Of the rows that count."""
    incomplete: dict[int, int] = {}
    """The void ones that an empty cell kept out, by their `counts.marks`."""
    cancelled: float = 0.0
    """The rows' sizes exceed the cells' by at most this."""

    @staticmethod
    def total(parts: Sequence["Tally"]) -> "Tally":
        return Tally(
            sum(own.repeats for own in parts),
            sum(own.superseded for own in parts),
            sum(own.void for own in parts),
            Equals.total([own.equals for own in parts] or [Equals.by_piece(0, *np.zeros((2, 0), np.bool_))]),
            joined_hours(day for own in parts for day in own.hours),
            functools.reduce(added, (own.incomplete for own in parts), {}),
            sum(own.cancelled for own in parts),
        )


class Opened(msgspec.Struct, frozen=True, eq=False):
    """The block as it would be if its layers had only the labels of its own rows."""

    block: Block
    totals: Totals
    tally: Tally
    rows: int
    labels: list[Labels]
    margins: list[Array]
    claim: Claim | None = None
    """For the block's memory, so that the node's next block leaves room for it."""
    sums: Sums | None = None
    audit: Audit | None = None
    """Of its own rows, if it was opened from a range of a dataset."""
    is_binary: bool = False


def _integers(*names: str) -> list[tuple[str, type[ctypes.c_int64]]]:
    return [(name, ctypes.c_int64) for name in names]


class _Native(ctypes.Structure):
    """As in open.h."""

    _fields_ = (
        *_integers(
            "modes", "slice_mode", "entries", "index_bytes", "settling", "dated_field", "summed_modes"
        ),
        ("uses", ctypes.c_int64 * MOST_FIELDS),
        *((name, ctypes.c_int64 * MOST_MODES) for name in ("mode_fields", "sizes")),
        *((name, ctypes.c_void_p * MOST_MODES) for name in ("rows_by_code", "margins", "has_zeros")),
        *(
            (name, ctypes.c_void_p)
            for name in ("slice_ends", "indices", "values", "dated_ones", "dated_rows")
        ),
        *((name, ctypes.c_void_p) for name in ("dated_amounts", "rows_with_equals", "shares_rows")),
        *((name, ctypes.c_void_p) for name in ("superseded_rows", "marks_of_void")),
        *_integers("value_type", "count", "repeats", "equal_rows", "superseded", "void_rows"),
        *((name, ctypes.c_double) for name in ("total", "absolute", "squares", "largest")),
        ("buffers", ctypes.c_int64 * 14),
        ("sums", NativeSums),
        ("negative", ctypes.c_double),
    )


class _Opener:
    """Takes the buckets in their order."""

    def __init__(self, form: RowFormat) -> None:
        uses = {"value": _CARRIED, **_USES[form.settling]}
        self._slice_mode = form.grid.slice_mode
        self._incomplete: dict[int, int] = {}
        self._native = _Native(
            modes=len(form.grid.counts),
            slice_mode=self._slice_mode,
            settling=form.settling,
            dated_field=-1,
            uses=tuple(uses.get(field.role, 0) for field in form.body),
            value_type=1,
        )
        freed_with(self, "open_end", ctypes.byref(self._native))

    def _open(self, tiles: Sequence[Tile], slices: Array, slice_count: int) -> None:
        """`slices` has one for each label of each tile."""
        described, at = [], address(slices)
        for tile in tiles:
            pointers = address(tile.ranges), address(tile.records), at, address(tile.lengths)
            described.append((*pointers, len(tile.labels), tile.rows))
            at += slices.itemsize * len(tile.labels)
        self._native.sizes[self._slice_mode] = slice_count
        ends = {int(end) for tile in tiles for end in tile.ranges[2 + 2 * VOID : 4 + 2 * VOID]}
        has_marks = self._native.settling == Settling.KEEP_LAST and not ends <= {0, IS_VOID}
        marks = np.empty(sum(tile.rows for tile in tiles), np.int64) if has_marks else None
        self._native.marks_of_void = address(marks)
        call("open_bucket", ctypes.byref(self._native), np.array(described, np.int64), len(tiles))
        if marks is not None:
            count = (self._native.marks_of_void - address(marks)) // marks.itemsize
            self._incomplete = added(self._incomplete, tallied(marks[:count]))


class KeyOpener(_Opener):
    def __init__(self, form: RowFormat, pool: Pool) -> None:
        super().__init__(form)
        self._native.settling, self._native.modes = Settling.LIST_SUPERSEDED, 1
        self._native.slice_mode = self._slice_mode = 0
        self._found = Settled(pool)

    def open(self, tiles: Sequence[Tile]) -> None:
        labels, slices = Labels.concatenate([tile.labels for tile in tiles]).encode()
        listed, before = np.empty((sum(tile.rows for tile in tiles), 2), np.int64), self._native.superseded
        self._native.superseded_rows = address(listed)
        self._open(tiles, slices, len(labels))
        self._found.add(Superseded.of(*listed[: self._native.superseded - before].T))

    def finish(self) -> Settled:
        self._found.end_run()
        return self._found


class BlockOpener(_Opener):
    def __init__(
        self,
        form: RowFormat,
        labels_of: Callable[[int], Labels],
        rows: int,
        binary: bool,
        pool: Pool | None = None,
    ) -> None:
        """`labels_of` gives a field's labels by code, and `rows` are those of all the tiles."""
        super().__init__(form)
        native, self._rows, self._form, self._pool = self._native, rows, form, pool or Pool()
        self._most_whole = GIANT * most_opened_rows(self._pool)
        self._labels: list[list[Labels]] = []
        self._margins: list[list[Array]] = [[] for _ in form.schema.modes]
        self._has_zeros: list[list[Array]] = [[] for _ in form.schema.modes]
        self._rows_by_code: list[Array] = []
        self._ends: list[Array] = [np.zeros(1, np.int64)]
        for at, mode in enumerate(form.schema.modes):
            self._labels.append([])
            if at == self._slice_mode:
                self._extend(at, NO_TEXTS if form.has_text_ids else Labels(np.empty(0, np.int64)))
                continue
            native.mode_fields[at] = field = form.field_of(mode)
            labels, rows_by_code = _folded(labels_of(field), mode).in_hash_order()
            self._rows_by_code.append(rows_by_code)
            native.rows_by_code[at], native.sizes[at] = address(rows_by_code), len(labels)
            self._extend(at, labels)

        others, kind = len(self._labels) - 1, np.dtype(index_type(native.sizes, self._slice_mode))
        self.entries = Entries(self._pool, rows, others, kind)
        native.entries = _BINARY * binary + _WITH_ZEROS * form.schema.keeps_zeros
        native.index_bytes = kind.itemsize
        self._with_equals, self._shares = np.zeros(form.pieces, np.int64), np.zeros(form.pieces, np.bool_)
        native.rows_with_equals, native.shares_rows = address(self._with_equals), address(self._shares)
        self._quarters: Array = np.empty(0, np.int64)
        if dated := form.schema.dated_mode:
            native.dated_field = field = form.field_of(dated)
            native.uses[field] = native.uses[field] or _CARRIED
            self._quarters = labels_of(field).values
        self._dated = [np.zeros(len(self._quarters), kind) for kind in (np.int64, np.int64, np.float64)]
        native.dated_ones, native.dated_rows, native.dated_amounts = map(address, self._dated)
        self._sums: SumsTally | None = None
        if form.summed is not None:
            firsts = [own[0] for own in self._labels]
            self._sums = SumsTally(form, firsts, self._quarters, rows, native.sums)
        self._reads_sums = bool(
            self._sums
            and not (binary or form.schema.value or self._sums.needs_slices)
            and (not dated or self._sums.has(*TIME))
        )
        """Where each row counts 1, the sums give the hours and most margins, which are then not tallied."""
        if self._reads_sums:
            native.summed_modes = sum(1 << mode for mode in self._other_modes() if self._is_summed(mode))
            native.dated_ones = None

    def open(self, bucket: Sequence[Tile] | Bucket) -> None:
        rows = bucket.rows if isinstance(bucket, Bucket) else sum(tile.rows for tile in bucket)
        if rows > self._most_whole:
            return self._open_in_parts(bucket, rows, int(most_opened_rows(self._pool)))
        tiles = list(bucket)
        labels, slices = merged_labels([tile.labels for tile in tiles])
        self._begin(labels)
        return self._open_slices(tiles, slices, len(labels))

    def _open_in_parts(self, tiles: Iterable[Tile], rows: int, at_once: int) -> None:
        """Rows of one key may be of any cells, so keys are settled first."""
        names = (tile.labels.take(np.arange(len(tile.labels))) for tile in tiles)  # Copies, so the tiles go.
        labels, _ = Labels.concatenate(list(names)).in_hash_order()
        losers = self._losers(tiles, -(-rows // at_once), at_once)
        self._native.superseded += len(losers)
        self._begin(labels)
        self._open_ranges(tiles, rows, at_once, labels, losers)

    def _open_ranges(
        self, tiles: Iterable[Tile], rows: int, at_once: int, labels: Labels, losers: Array, agreed: int = 0
    ) -> None:
        """Assigns the rows into ranges of the cells. They all agree in their first so many indices."""
        count, sizes = -(-rows // at_once), [len(labels), *map(len, self._rows_by_code)]

        def cell_of(tile: Tile) -> Callable[[Array, Field], Array]:
            indices = self._indices_of(labels, tile)

            def cells(places: Array, field: Field) -> Array:
                found, cells = np.zeros(len(places), np.int64), 1
                for own, size in zip(indices(places, field)[agreed:], sizes[agreed:], strict=True):
                    if (cells := cells * size) < 1 << 63:
                        found = found * size + own
                return found

            return cells

        cuts, times = np.unique(bucket_parts.cuts(tiles, cell_of, count, at_once), return_counts=True)
        cuts = np.union1d(cuts, cuts[times > 1] - 1)  # A common cell gets a part to itself.

        def part_of(tile: Tile) -> Callable[[Array, Field], Array]:
            cells = cell_of(tile)

            def parts(places: Array, field: Field) -> Array:
                found = np.asarray(np.searchsorted(cuts, cells(places, field)))
                if len(losers):
                    own = Superseded.of(field(PIECE), field(ROW)).positions
                    found[losers.take(np.searchsorted(losers, own), mode="clip") == own] = count
                return found

            return parts

        for part in bucket_parts.partitioned(tiles, part_of, count, at_once, self._pool):
            if part.rows <= self._most_whole:
                self._open_part(part.whole()(), labels)
            elif varying := bucket_parts.varying(part, partial(self._indices_of, labels), at_once):
                self._open_ranges(part, part.rows, at_once, labels, NONE.positions, varying[0])
            else:
                self._open_cell(GiantCell(part, self._form.has_keys, at_once, self._pool), labels)

    def _indices_of(self, labels: Labels, tile: Tile) -> Callable[[Array, Field], Array]:
        """The slices come first, and then the other modes."""
        slices = tile.labels.positions_in(labels).astype(np.uint32)
        fields = [field for mode, field in enumerate(self._native.mode_fields) if mode != self._slice_mode]
        pairs = list(zip(fields, self._rows_by_code, strict=False))
        return lambda places, field: np.stack(
            [slices.take(places), *(own.take(field(at)) for at, own in pairs)]
        )

    def _open_cell(self, cell: GiantCell, labels: Labels) -> None:
        """Its rows are tallied here, and the native code gets one row with their sum."""
        native, settling, dated = self._native, self._native.settling, self._native.dated_field
        if settling == Settling.COUNT_EQUALS:
            native.equal_rows += cell.count_equals(self._compared(), self._with_equals, self._shares)
        if dated >= 0:
            cell.tally(dated, *self._dated[1:])
        total, negative, rows, addends = cell.summed()
        native.negative += negative
        native.void_rows += cell.rows - rows
        for marks in cell.marks_of_void() if rows < cell.rows else ():
            self._incomplete = added(self._incomplete, tallied(marks))
        native.repeats += max(0, addends - 1)
        if rows:
            tile, tables = cell.as_one_row(total), native.sums.count
            if self._sums:
                (indices,) = bucket_parts.numbers(tile, partial(self._indices_of, labels), 1)
                by_mode = np.insert(indices[1:, 0], self._slice_mode, indices[0, 0]).tolist()
                self._sums.add_cell(by_mode, cell.summed_by(dated, len(self._sums.stamps)))
            native.settling, native.dated_field, native.sums.count = Settling.ADD_EQUALS, -1, 0
            self._open_part([tile], labels)
            native.settling, native.dated_field, native.sums.count = settling, dated, tables

    def _open_part(self, tiles: Sequence[Tile], labels: Labels) -> None:
        slices = Labels.concatenate([tile.labels for tile in tiles]).positions_in(labels).astype(np.uint32)
        self._open_slices(tiles, slices, len(labels))

    def _open_slices(self, tiles: Sequence[Tile], slices: Array, slice_count: int) -> None:
        with self._room_for(sum(tile.rows for tile in tiles)):
            self._native.slice_ends = address(ends := np.zeros(slice_count, np.int64))
            self._open(tiles, slices, slice_count)
            np.add(ends, self.entries.moved, out=self._ends[-1], where=ends > 0)

    def _losers(self, tiles: Iterable[Tile], count: int, at_once: int) -> Array:
        if self._form.settling != Settling.KEEP_LAST:
            return NONE.positions
        part_of = bucket_parts.by_hash(self._compared(), count)
        opener = KeyOpener(self._form, self._pool)
        for part in bucket_parts.partitioned(tiles, part_of, count, at_once, self._pool):
            opener.open(part.whole()())
        return opener.finish().of_pieces(range(self._form.pieces)).positions

    def _compared(self) -> list[int]:
        return [field for field, use in enumerate(self._native.uses) if use == _COMPARED]

    def _begin(self, labels: Labels) -> None:
        self._extend(self._slice_mode, labels)
        self._ends.append(np.zeros(len(labels), np.int64))
        if self._sums:
            self._sums.begin(labels)

    @contextlib.contextmanager
    def _room_for(self, rows: int) -> Iterator[object]:
        """Gives the native opening, with room for the entries of so many rows."""
        native, entries = self._native, self.entries
        entries.expect(rows)
        native.indices, native.values = address(entries.indices), address(entries.values)
        yield ctypes.byref(native)
        native.count = entries.move_on(native.count, native.value_type)

    def finish(self) -> Opened:
        native = self._native
        if not math.isfinite(native.absolute):
            raise InputError("the values are too large: their sum is beyond a 64-bit float")
        if self._reads_sums:
            self._read_the_sums()
        labels = list(map(Labels.concatenate, self._labels))
        margins = list(map(np.concatenate, self._margins))
        self._labels, self._margins = [], []
        indices, values = self.entries.finish(native.count, native.value_type)
        starts = np.maximum.accumulate(np.concatenate(self._ends))
        block = Block(tuple(map(len, labels)), self._slice_mode, starts, indices, values)

        # A label may have only superseded or void rows, or be one of the vocabulary that never came.
        rows: list[Array | None] = [None] * len(labels)
        for mode, zeros in enumerate(self._has_zeros):
            if not (is_used := (margins[mode] > 0) | np.concatenate(zeros)).all():
                rows[mode] = np.where(is_used, np.cumsum(is_used) - 1, -1)
                labels[mode], margins[mode] = (
                    labels[mode].take(np.flatnonzero(is_used)),
                    margins[mode][is_used],
                )
        block = renumbered(block, rows, tuple(map(len, labels)))

        totals = Totals(len(values), native.total, native.absolute, native.squares, native.largest)
        equals = Equals.by_piece(native.equal_rows, self._with_equals, self._shares)
        ones, others, amounts = self._dated
        hours = hours_of_quarters(self._quarters, ones + others, ones + amounts)
        counts = native.repeats, native.superseded, native.void_rows
        tally = Tally(*counts, equals, hours, self._incomplete, 2 * native.negative)
        sums = self._sums.finish(block, labels, margins) if self._sums else None
        binary = bool(native.entries & _BINARY)
        return Opened(
            block, totals, tally, self._rows, labels, margins, self.entries.claim, sums, None, binary
        )

    def _other_modes(self) -> dict[int, Array]:
        """Each with the row of each of its field's codes."""
        modes = (mode for mode in range(len(self._labels)) if mode != self._slice_mode)
        return dict(zip(modes, self._rows_by_code, strict=True))

    def _is_summed(self, mode: int) -> bool:
        """Whether its margins follow from the sums."""
        assert self._sums
        if self._native.mode_fields[mode] != self._native.dated_field:
            return self._sums.has(self._form.schema.modes[mode].name)
        rows, stamps = self._other_modes()[mode], self._sums.stamps
        (by_stamp := np.zeros(stamps.max(initial=0) + 1, np.uint32))[stamps] = rows
        return bool((by_stamp[stamps] == rows).all())

    def _read_the_sums(self) -> None:
        assert self._sums
        by_code, native = np.zeros(len(self._quarters), np.int64), self._native
        if native.dated_field >= 0:
            stamps, codes = np.unique(self._sums.stamps, return_index=True)
            by_code[codes] = self._sums.over(*TIME)[stamps >> HOUR_BITS, stamps % (1 << HOUR_BITS)]
            self._dated = [by_code, np.zeros_like(by_code), np.zeros(len(by_code))]
        for mode, rows in self._other_modes().items():
            if native.summed_modes >> mode & 1:
                name, (margins,) = self._form.schema.modes[mode].name, self._margins[mode]
                is_dated = native.mode_fields[mode] == native.dated_field
                margins[:] = np.bincount(rows, by_code, len(margins)) if is_dated else self._sums.over(name)

    def _extend(self, mode: int, labels: Labels) -> None:
        margins, has_zeros = np.zeros(len(labels)), np.zeros(len(labels), np.bool_)
        self._labels[mode].append(labels)
        self._margins[mode].append(margins)
        self._has_zeros[mode].append(has_zeros)
        self._native.margins[mode], self._native.has_zeros[mode] = address(margins), address(has_zeros)


def _folded(by_code: Labels, mode: Mode) -> Labels:
    if mode.time_part is None:
        return by_code
    return Labels.from_arrow(time_labels(by_code.values * QUARTER_S, mode.time_part))
