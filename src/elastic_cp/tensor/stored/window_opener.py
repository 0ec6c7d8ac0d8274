"""Opens a block from a window of a dataset. Plain events take a shorter way, in `native/blocks/events.c`."""

import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from elastic_cp.libraries import address, plain
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.model.paging.pool import Pool, Writer
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.blocks.tile_opener import BlockOpener, Opened
from elastic_cp.tensor.labelling.labels import merged_labels
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.stored import file_sums
from elastic_cp.tensor.stored.file_reader import Cut, OpenFile, up_to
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


class WindowOpener(BlockOpener):
    def __init__(
        self, form: RowFormat, window: Window, files: Sequence[OpenFile], rows: int, pool: Pool
    ) -> None:
        """Only files that lie wholly within the block may come with their sums."""
        question, self._keeps_sums = window.question, form.summed is not None
        self._window, self._fields = window, fields_for(question, form)
        binary = loss_named(question.loss).binary
        form = replace(form, summed=form.summed or ())  # Events tally their hours only in the sums.
        super().__init__(form, lambda field: window.kept_labels(self._fields[field] or 0), rows, binary, pool)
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

    def open_cuts(self, coming: Iterator[tuple[int, Cut]]) -> None:
        """Those of one range of hashes, each with the number of its file."""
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
            self._open_events(cuts)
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

    def _open_events(self, cuts: Sequence[tuple[int, Cut]]) -> None:
        known, files = self._tables, {file for file, _ in cuts}
        self._tables = {file: known.get(file) or self._tables_of(file) for file in files}
        places = {
            file: [(column, (address(own), len(own))) for column, own in tables.parts.items()]
            for file, tables in self._tables.items()
        }
        columns = np.array([cut.packed[at] + own for file, cut in cuts for at, own in places[file]], np.int64)
        described, arrays, live, first = [], [], 0, address(columns)
        for file, cut in cuts:
            parts, sifting, dated, stamps = self._tables[file]
            is_kept, its_live = self._window.marks(file, cut)
            if (is_summed := file in self._summed) and is_kept is not None:
                self._subtract(file, cut, np.flatnonzero(~is_kept))
            arrays.append(own := (plain(cut.lengths), is_kept, stamps))
            counts = len(parts), sifting, dated, is_summed, len(cut.lengths), cut.size
            described.append((first, *counts, *map(address, own)))
            first, live = first + len(parts) * columns.strides[0], live + its_live
        (labels, slices), before = merged_labels([cut.labels for _, cut in cuts]), self._native.total
        with self._bucket(labels, live) as opening:
            call("events_open", opening, np.array(described, np.int64), len(cuts), slices)
        self._window.count(live, int(self._native.total - before))

    def _subtract(self, file: int, cut: Cut, rows: Array) -> None:
        if self._sums and len(rows):
            file_sums.subtract_rows(cut, rows, self._summed[file], self._sums.cells)
