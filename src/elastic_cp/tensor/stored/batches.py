"""A stored file's rows as batches, for whatever cannot use its tiles as they lie."""

from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise

import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.days.hours import QUARTER_S
from elastic_cp.tensor.input.columns.timestamps import time_labels
from elastic_cp.tensor.labelling.labels import Labels, offsets_of
from elastic_cp.tensor.scatter.row_format import Coding
from elastic_cp.tensor.source import Batch, Mode
from elastic_cp.tensor.stored.columns import VALUE, as_values, each
from elastic_cp.tensor.stored.file_format import HEADS, Index, Span
from elastic_cp.tensor.stored.file_reader import Cut, OpenFile, Portion, unpacked_heads
from elastic_cp.tensor.stored.rows import HASHES, prefixes
from elastic_cp.tensor.stored.window import Question, Window

ALL_HASHES = range(1 << 64)
PIECE_ROWS = 2_000_000
BATCH_ROWS = 1 << 19
"""Tiles are joined up to this, since each batch pays for the whole lists of the short columns."""


def count_pieces(rows: int) -> int:
    return -(-rows // PIECE_ROWS)


def prefixes_of(hashes: range) -> tuple[int, int]:
    return hashes.start // HASHES, -(-hashes.stop // HASHES)


def batches(
    read: Callable[[Span], Array], end: Span, cancelled: Array, question: Question, piece: int
) -> Iterator[Batch]:
    """`read` gives bytes of the file that match a span, and `end` is the span of its index."""
    index, columns = Index.decode(read(end)), question.read_columns
    if not (
        tiles := range(
            *np.searchsorted(index.first_rows[:-1], (piece * PIECE_ROWS, (piece + 1) * PIECE_ROWS))
        )
    ):
        return
    listed = (at for at in columns if index.columns[at].coding != Coding.PLAIN)
    lists = {at: unpacked_heads(read(index.span_of_list(at)), index.columns[at]).labels for at in listed}
    file = OpenFile(index, lists, cancelled)
    window = Window(question, [file])
    spans = {section: index.span(section, tiles) for section in (HEADS, *columns)}
    portion = Portion(file, tiles, {section: span.split(read(span)) for section, span in spans.items()})
    yield from (own.batch() for own in coded(window, portion.cuts(0, HASHES), ALL_HASHES))


def coded(window: Window, coming: Iterable[Cut], hashes: range) -> Iterator["Coded"]:
    """Of a window with one file: the rows of the long column's labels that have these hashes."""
    cuts: list[Cut] = []
    for cut in coming:
        is_full = sum(own.size for own in cuts) >= BATCH_ROWS
        if cuts and (is_full or cut.value_type != cuts[0].value_type or _goes_on(cuts[-1], cut)):
            yield Coded(window.question, window, cuts)
            cuts = []
        cuts.append(cut if hashes == ALL_HASHES else _within(cut, hashes))
    if cuts:
        yield Coded(window.question, window, cuts)


def _goes_on(cut: Cut, following: Cut) -> bool:
    """A giant label has several tiles."""
    last = cut.labels.slice(len(cut.labels) - 1, len(cut.labels))
    return bool(prefixes(last) == prefixes(following.labels.slice(0, 1)))


def _within(cut: Cut, hashes: range) -> Cut:
    own = cut.labels.hashes()
    if (is_inside := (hashes.start <= own) & (own <= hashes.stop - 1)).all():
        return cut
    return cut._replace(is_live=np.repeat(is_inside, cut.lengths) & (cut.is_live is None or cut.is_live))


class Coded:
    """The wanted rows of some cuts. No mode tells more of a time than its quarter of an hour."""

    def __init__(self, question: Question, window: Window, cuts: list[Cut]) -> None:
        self.question, self._lists = question, window.lists
        self._kept = [(cut, window.rows(0, cut)) for cut in cuts]
        self._numbers: dict[int, Array] = {}
        self._pairs: dict[Mode, tuple[Array, Labels]] = {}
        unsent = window.take_unsent()
        self.seen, self._dropped = unsent.seen, unsent.dropped
        self.values = (
            as_values(self._column(VALUE), cuts[0].value_type)
            if question.schema.value
            else np.ones(sum(len(rows) for _, rows in self._kept), np.uint8)
        )

    def codes(self, mode: Mode) -> Array:
        """Each row's place in `labels` and `times`."""
        columns = self.question.columns_of(mode)
        return self._pair(mode)[0] if len(columns) > 1 else self._codes(columns[0])

    def _codes(self, column: int | None) -> Array:
        if column is not None:
            return self._column(column)
        starts = pairwise(offsets_of(np.array([len(cut.labels) for cut, _ in self._kept])))
        parts = []
        for ends, (cut, rows) in zip(starts, self._kept, strict=True):
            own = np.repeat(np.arange(*ends, dtype=np.int32), cut.lengths)
            parts.append(own if len(rows) == cut.size else own.take(rows))
        return np.concatenate(parts)

    def labels(self, mode: Mode) -> Labels:
        """Some may have no row, and a part of the time may repeat."""
        if len(columns := self.question.columns_of(mode)) > 1:
            return self._pair(mode)[1]
        if mode.time_part and columns[0] is not None:
            return Labels.from_arrow(time_labels(self.times(mode), mode.time_part))
        return self.question.labels_of(mode, self._labels(columns[0]))

    def _labels(self, column: int | None) -> Labels:
        return (
            Labels.concatenate([cut.labels for cut, _ in self._kept])
            if column is None
            else self._lists[column]
        )

    def _pair(self, mode: Mode) -> tuple[Array, Labels]:
        if mode not in self._pairs:
            halves = ((self._codes(at), self._labels(at)) for at in self.question.columns_of(mode))
            codes, labels = self.question.paired(mode, halves)
            self._pairs[mode] = codes, Labels.from_arrow(labels)
        return self._pairs[mode]

    def times(self, mode: Mode) -> Array:
        return np.asarray(self._lists[self.question.column_of(mode) or 0].values * QUARTER_S)

    def batch(self) -> Batch:
        schema, count, labels, seconds = self.question.schema, len(self.values), [], {}
        for mode in schema.modes:
            codes = self.codes(mode)
            if mode.time_part:
                seconds[mode.name] = self.times(mode).take(codes)
                labels.append(time_labels(self.times(mode), mode.time_part).take(as_arrow(codes)))
            else:
                labels.append(_cells(self.labels(mode), codes))
        dated_by = schema.dated_mode.name if schema.dated_mode and count else None
        kept_at = np.arange(count) if self._dropped else None
        return Batch(labels, self.values, self._dropped, kept_at, self.seen, seconds, dated_by=dated_by)

    def _column(self, column: int) -> Array:
        if column not in self._numbers:
            self._numbers[column] = np.concatenate(
                [
                    each(cut.numbers(column, None if len(rows) == cut.size else rows), len(rows))
                    for cut, rows in self._kept
                ]
            )
        return self._numbers[column]


def _cells(labels: Labels, codes: Array) -> pa.Array:
    if labels.text is None:
        return as_arrow(labels.values.take(codes))
    return pa.DictionaryArray.from_arrays(as_arrow(codes.astype(np.int32)), labels.to_arrow(), safe=False)
