"""Opens a block from a window of a dataset. Plain events take a shorter way, in `native/blocks/events.c`."""

import itertools
from collections.abc import Iterator, Sequence

import numpy as np

from elastic_cp.libraries import address, plain
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.model.paging.pool import Pool, Writer
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.blocks.tile_opener import BlockOpener, Opened
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.stored.file_reader import Cut, up_to
from elastic_cp.tensor.stored.rows import merged_labels
from elastic_cp.tensor.stored.window import LEFT_OUT, Window, fields_for
from elastic_cp.tensor.tiles.tile_buffer import Bucket

_MOST_OTHER_MODES, _MOST_INDEX_BITS, _KEY_BITS = 4, 16, 32
BUCKET_ROWS = 1 << 20
LONGEST_SORTED = 1 << 16
"""The sorting network takes longer for each row than the general way does beyond this."""
MOST_SLICES = 1 << 17
"""Of a bucket. Each takes room for 32 keys more than it has."""


class WindowOpener(BlockOpener):
    def __init__(self, form: RowFormat, window: Window, rows: int, pool: Pool) -> None:
        question = window.question
        self._window, self._fields = window, fields_for(question, form)
        binary = loss_named(question.loss).binary
        super().__init__(form, lambda field: window.lists[self._fields[field] or 0], rows, binary, pool)
        self._dated_column = question.column_of(form.schema.dated_mode) if form.schema.dated_mode else None
        call("events_can_open", has_vectors := np.zeros(1, np.bool_))
        are_events = not (binary or question.schema.value or (self._sums and self._sums.needs_slices))
        self._parts = self._parts_of_keys(form) if are_events and has_vectors[0] else None
        self._parts_by_file: dict[int, dict[int, Array]] = {}
        self._dated_by_file: dict[int, Array] = {}
        self._stamps_by_file: dict[int, Array] = {}

    def open_cuts(self, coming: Iterator[tuple[int, Cut]]) -> None:
        """Those of one bucket, each with the number of its file."""
        cuts, is_giant = up_to(coming, max(self._most_whole, 2 * BUCKET_ROWS))
        if is_giant:
            bucket, writer = Bucket(self._pool), Writer(self._pool)
            for file, cut in itertools.chain(cuts, coming):
                for piece in cut.pieces(BUCKET_ROWS):
                    if tile := self._window.tile(file, piece, self._fields):
                        bucket.write(tile, writer)
            if bucket:
                self.open(bucket)
            return
        if self._parts and cuts:
            labels, slices = merged_labels([cut.labels for _, cut in cuts])
            lengths = np.bincount(slices, np.concatenate([cut.lengths for _, cut in cuts]))
            if len(labels) <= MOST_SLICES and lengths.max() <= LONGEST_SORTED:
                self._open_events(cuts, labels, slices, lengths.astype(np.uint32))
                return
        if tiles := [tile for file, cut in cuts if (tile := self._window.tile(file, cut, self._fields))]:
            self.open(tiles)

    def finish(self) -> Opened:
        for file, rows in self._dated_by_file.items():
            codes = self._window.codes[file][self._dated_column or 0]
            np.add.at(self._dated[0], codes[rows > 0], rows[rows > 0])
        return super().finish()

    def _parts_of_keys(self, form: RowFormat) -> dict[int, Array] | None:
        """By column and code, its bits of a cell's key. None if there are too many cells for such keys."""
        question, parts, shift, last_key = self._window.question, dict[int, Array](), 0, 0
        others = [mode for at, mode in enumerate(form.schema.modes) if at != self._slice_mode]
        for mode, rows in zip(reversed(others), reversed(self._rows_by_code), strict=True):
            column, last = question.column_of(mode), int(rows.max(initial=0))
            last_key |= last << shift
            if column is None or last >> _MOST_INDEX_BITS or last_key >= LEFT_OUT:
                return None
            parts[column] = parts.get(column, np.uint32(0)) | rows << np.uint32(shift % _KEY_BITS)
            shift += last.bit_length()
        return parts if len(others) <= _MOST_OTHER_MODES else None

    def _parts_of_file(self, file: int) -> dict[int, Array]:
        """By the file's own codes, for the columns that make keys or leave rows out. The dated is last."""
        assert self._parts
        by_column = {}
        for column, codes in self._window.codes[file].items():
            is_left_out = codes == LEFT_OUT
            if column in self._parts or is_left_out.any():
                parts = self._parts.get(column, np.zeros(1, np.uint32)).take(codes, mode="clip")
                by_column[column] = np.where(is_left_out, codes, parts)
        if (dated := self._dated_column) is not None:
            by_column[dated] = by_column.pop(dated)
            self._dated_by_file.setdefault(file, np.zeros(len(by_column[dated]), np.int64))
            if self._sums and len(self._sums.stamps):
                self._stamps_by_file[file] = self._sums.stamps.take(
                    self._window.codes[file][dated], mode="clip"
                )
        return by_column

    def _open_events(
        self, cuts: Sequence[tuple[int, Cut]], labels: Labels, slices: Array, lengths: Array
    ) -> None:
        known, files = self._parts_by_file, {file for file, _ in cuts}
        self._parts_by_file = {file: known.get(file) or self._parts_of_file(file) for file in files}
        described, arrays, live = [], [], 0
        for file, cut in cuts:
            parts = self._parts_by_file[file]
            columns = np.array([(*cut.packed[at], address(own)) for at, own in parts.items()], np.int64)
            is_kept, its_live = self._window.marks(file, cut)
            own = plain(cut.lengths), is_kept, self._dated_by_file.get(file), self._stamps_by_file.get(file)
            described.append((address(columns), len(columns), len(cut.lengths), cut.size, *map(address, own)))
            arrays.append((columns, own))
            live += its_live
        before = self._native.total
        with self._bucket(labels, live) as opening:
            call("events_open", opening, np.array(described, np.int64), len(described), slices, lengths)
        self._window.count(live, int(self._native.total - before))
