"""Opens a block from a window of a dataset. Plain events take a shorter way, in `native/blocks/events.c`."""

import ctypes
import itertools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from elastic_cp.libraries import address, plain
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.model.paging.pool import Pool, Writer
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.blocks.tile_opener import BlockOpener, Opened
from elastic_cp.tensor.labelling.labels import Labels, MergedLabels
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.stored import file_sums
from elastic_cp.tensor.stored.file_format import Heads
from elastic_cp.tensor.stored.file_reader import Cut, OpenFile, PackedHeads, Portion, cuts_of, up_to
from elastic_cp.tensor.stored.window import LEFT_OUT, Window, fields_for
from elastic_cp.tensor.sums.tables import DAY, HOUR
from elastic_cp.tensor.sums.tally import HOUR_BITS
from elastic_cp.tensor.tiles.tile_buffer import Bucket, most_opened_rows

_MOST_OTHER_MODES, _MOST_INDEX_BITS, _KEY_BITS = 4, 16, 32
BUCKET_ROWS = 1 << 20
MOST_BUCKETS_OF_EVENTS = 8
"""Events are opened so many buckets at a time if memory allows, so that few tiles are cut."""


class _KeyTables(NamedTuple):
    """What turns one file's codes into keys."""

    parts: dict[int, Array]
    """By column and code, its bits of a key, or LEFT_OUT. The columns that leave rows out come first."""
    sifting: int
    dated: int
    """Its place among them, or -1."""
    stamps: Array | None


class _NativeHeads(NamedTuple):
    """A cut's, which native code unpacks itself if it can."""

    labels: int
    most_text_bytes: int
    packed: Array | None = None
    unpacked: tuple[Array | None, Array | None, Array | None] = (None, None, None)
    """The labels' values, their text, and their lengths."""

    @staticmethod
    def of(cut: Cut) -> "_NativeHeads":
        if isinstance(heads := cut.heads, PackedHeads) and (count := Heads.count_in_bits(heads.part)):
            return _NativeHeads(count, Heads.unpacked_bytes(heads.part), heads.part)
        values, text = cut.labels.plain_arrays()
        text_bytes = 0 if text is None else len(text)
        return _NativeHeads(len(cut.lengths), text_bytes, None, (values, text, plain(cut.lengths)))


class WindowOpener(BlockOpener):
    def __init__(
        self, form: RowFormat, window: Window, files: Sequence[OpenFile], rows: int, pool: Pool
    ) -> None:
        """Only files that lie wholly within the block may come with their sums."""
        question, self._keeps_sums = window.question, form.summed is not None
        self._window, self._fields = window, fields_for(question, form)
        binary = loss_named(question.loss).binary
        form = replace(form, summed=form.summed or ())  # Events tally their hours only in the sums.

        def labels_of(field: int) -> Labels:
            mode = form.schema.modes[form.body[field].mode or 0]
            return question.labels_of(mode, window.kept_labels(self._fields[field] or 0))

        super().__init__(form, labels_of, rows, binary, pool)
        self._dated_column = question.column_of(form.schema.dated_mode) if form.schema.dated_mode else None
        call("events_can_open", has_vectors := np.zeros(1, np.bool_))
        self._parts = self._parts_of_keys(form) if self._reads_sums and has_vectors[0] else None
        self._tables: dict[int, _KeyTables] = {}
        self._summed: dict[int, file_sums.Places] = {}
        """The files whose rows are in the sums already."""
        for at, file in enumerate(files):
            if file.sums is not None:
                self._take_sums(at, file)

    def _take_sums(self, file: int, its: OpenFile) -> None:
        """Any rows that do not count are subtracted when they come."""
        window, tally, codes = self._window, self._sums, self._window.codes[file]
        if not (self._parts and tally) or window.may_leave_out(file):
            return
        places, modes = file_sums.Places(), self._form.schema.modes
        if (dated := self._dated_column) is not None:
            days, hours = np.divmod(tally.stamps[codes[dated]], 1 << HOUR_BITS)
            places = {DAY: (dated, days), HOUR: (dated, hours)}
        for mode, rows in self._other_modes().items():
            if tally.has(name := modes[mode].name) and (column := window.question.column_of(modes[mode])):
                places[name] = column, rows[codes[column]]
        if file_sums.add_file(its, places, tally.cells):
            self._summed[file] = places

    @property
    def buckets_at_once(self) -> int:
        most = min(most_opened_rows(self._pool) / BUCKET_ROWS, MOST_BUCKETS_OF_EVENTS)
        return max(1, int(most)) if self._parts else 1

    def open_range(self, portions: Sequence[Portion], low: int, high: int) -> None:
        """Takes a portion of each file, and opens one range of their hashes."""
        coming = cuts_of(enumerate(portions), low, high)
        cuts, is_giant = up_to(coming, max(self._most_whole, 2 * BUCKET_ROWS))
        if is_giant:
            bucket, writer = Bucket(self._pool), Writer(self._pool)
            for file, cut in itertools.chain(cuts, coming):
                for piece in cut.pieces(BUCKET_ROWS):
                    if file in self._summed:  # The general way sums its rows itself.
                        self._subtract(file, piece, np.arange(piece.size))
                    if tile := self._window.tile(file, piece, self._fields):
                        bucket.write(tile, writer)
            if bucket:
                self.open(bucket)
        elif self._parts and cuts:
            self._open_events(cuts, low, high)
        elif tiles := [tile for file, cut in cuts if (tile := self._window.tile(file, cut, self._fields))]:
            self.open(tiles)

    def finish(self) -> Opened:
        opened = super().finish()
        return opened if self._keeps_sums else replace(opened, sums=None)

    def _parts_of_keys(self, form: RowFormat) -> dict[int, Array] | None:
        """By column and code, its bits of a cell's key. None if there are too many cells for such keys."""
        question, parts, shift, last_key = self._window.question, dict[int, Array](), 0, 0
        for mode, rows in reversed(self._other_modes().items()):
            column, last = question.column_of(form.schema.modes[mode]), int(rows.max(initial=0))
            last_key |= last << shift
            if column is None or last >> _MOST_INDEX_BITS or last_key >= LEFT_OUT:
                return None
            parts[column] = parts.get(column, np.uint32(0)) | rows << np.uint32(shift % _KEY_BITS)
            shift += last.bit_length()
        return parts if len(self._rows_by_code) <= _MOST_OTHER_MODES else None

    def _tables_of(self, file: int) -> _KeyTables:
        assert self._parts
        sifting, others, codes_by_column = {}, {}, self._window.codes[file]
        for column, codes in codes_by_column.items():
            parts = self._parts.get(column, np.zeros(1, np.uint32)).take(codes, mode="clip")
            if (is_left_out := codes == LEFT_OUT).any():
                sifting[column] = np.where(is_left_out, codes, parts)
            elif column in self._parts:
                others[column] = parts
        by_column, dated = sifting | others, self._dated_column
        if dated is None or not self._sums or file in self._summed:
            return _KeyTables(by_column, len(sifting), -1, None)
        stamps = self._sums.stamps.take(codes_by_column[dated], mode="clip")
        return _KeyTables(by_column, len(sifting), list(by_column).index(dated), stamps)

    def _open_events(self, cuts: Sequence[tuple[int, Cut]], low: int, high: int) -> None:
        known, files = self._tables, {file for file, _ in cuts}
        self._tables = {file: known.get(file) or self._tables_of(file) for file in files}
        places = {
            file: [(column, (address(own), len(own))) for column, own in tables.parts.items()]
            for file, tables in self._tables.items()
        }
        columns = np.array([cut.packed[at] + own for file, cut in cuts for at, own in places[file]], np.int64)
        described, arrays, live, first, label_count, text_bytes = [], [], 0, address(columns), 0, 0
        for file, cut in cuts:
            parts, sifting, dated, stamps = self._tables[file]
            is_kept, its_live = self._window.marks(file, cut)
            if (is_summed := file in self._summed) and is_kept is not None:
                self._subtract(file, cut, np.flatnonzero(~is_kept))
            heads = _NativeHeads.of(cut)
            arrays.append(own := (is_kept, stamps, heads.packed, *heads.unpacked))
            counts, at = (
                (len(parts), sifting, dated, is_summed, cut.size, cut.first_hash),
                [*map(address, own)],
            )
            described.append((first, *counts, *at[:3], heads.labels, *at[3:]))
            first, live = first + len(parts) * columns.strides[0], live + its_live
            label_count, text_bytes = label_count + heads.labels, text_bytes + heads.most_text_bytes
        merged, before = (
            MergedLabels(label_count, text_bytes if self._form.has_text_ids else None),
            self._native.total,
        )
        ends, margins = np.empty(label_count, np.int64), np.empty(label_count)
        slices = np.array([ctypes.addressof(merged), address(ends), address(margins)], np.int64)
        with self._room_for(live) as opening:
            call("events_open", opening, np.array(described, np.int64), len(cuts), low, high, slices)
            self._begin(merged.labels())
            self._ends[-1][:] = ends[: merged.count] + self.entries.moved
            self._margins[self._slice_mode][-1][:] = margins[: merged.count]
        self._window.count(live, int(self._native.total - before))

    def _subtract(self, file: int, cut: Cut, rows: Array) -> None:
        if self._sums and len(rows):
            file_sums.subtract_rows(cut, rows, self._summed[file], self._sums.cells)
