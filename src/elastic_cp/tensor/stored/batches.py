"""A stored file's rows as batches, for whatever cannot use its tiles as they lie."""

import functools
from collections.abc import Callable, Iterator
from itertools import pairwise

import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.hours import QUARTER_S
from elastic_cp.tensor.input.columns.timestamps import time_labels
from elastic_cp.tensor.labels import Labels, offsets_of
from elastic_cp.tensor.scatter.row_format import Coding
from elastic_cp.tensor.source import Batch
from elastic_cp.tensor.stored.columns import VALUE, as_values, each
from elastic_cp.tensor.stored.file_format import HEADS, Index, Span
from elastic_cp.tensor.stored.reading import Cut, OpenFile, Portion, unpacked_heads
from elastic_cp.tensor.stored.rows import HASHES
from elastic_cp.tensor.stored.window import Question, Window

PIECE_ROWS = 2_000_000
BATCH_ROWS = 1 << 18
"""Tiles are joined up to this, since each batch pays for the whole lists of the short columns."""


def count_pieces(rows: int) -> int:
    return -(-rows // PIECE_ROWS)


def batches(
    read: Callable[[Span], Array],
    end: Span,
    cancelled: Array,
    question: Question,
    piece: int,
    high: int = HASHES,
) -> Iterator[Batch]:
    """`read` gives bytes of the file that match a span, and `end` is the span of its index.

    Only the long column's labels whose hashes begin below `high` are read.
    """
    index, columns = Index.decode(read(end)), question.read_columns
    first, stop = np.searchsorted(index.first_rows[:-1], (piece * PIECE_ROWS, (piece + 1) * PIECE_ROWS))
    if not (tiles := range(first, min(stop, index.tiles_between(0, high).stop))):
        return
    coded = (at for at in columns if index.columns[at].coding != Coding.PLAIN)
    lists = {at: unpacked_heads(read(index.span_of_list(at)), index.columns[at]).labels for at in coded}
    file = OpenFile(index, lists, cancelled)
    window = Window(question, [file])
    spans = {section: index.span(section, tiles) for section in (HEADS, *columns)}
    portion = Portion(file, tiles, {section: span.split(read(span)) for section, span in spans.items()})
    cuts: list[Cut] = []
    for cut in portion.cuts(0, high):
        is_full = sum(own.size for own in cuts) >= BATCH_ROWS
        if cuts and (is_full or cut.value_type != cuts[0].value_type):
            yield _batch(question, window, cuts)
            cuts = []
        cuts.append(cut)
    if cuts:
        yield _batch(question, window, cuts)


def _batch(question: Question, window: Window, cuts: list[Cut]) -> Batch:
    """Times are to the quarter of an hour, which is all that a mode can tell."""
    schema, before = question.schema, window.dropped
    kept = [(cut, window.rows(0, cut)) for cut in cuts]
    count = sum(len(rows) for _, rows in kept)

    @functools.cache
    def numbers(column: int) -> Array:
        return np.concatenate([each(cut.numbers(column, rows), len(rows)) for cut, rows in kept])

    labels, seconds = [], {}
    for mode in schema.modes:
        if (column := question.column_of(mode)) is None:
            starts = pairwise(offsets_of(np.array([len(cut.labels) for cut in cuts])))
            codes = (
                np.repeat(np.arange(*ends, dtype=np.int32), cut.lengths).take(rows)
                for ends, (cut, rows) in zip(starts, kept, strict=True)
            )
            labels.append(
                _cells(Labels.concatenate([cut.labels for cut in cuts]), np.concatenate(list(codes)))
            )
        elif mode.time_part:
            times = window.lists[column].values * QUARTER_S
            seconds[mode.name] = times.take(numbers(column))
            labels.append(time_labels(times, mode.time_part).take(as_arrow(numbers(column))))
        else:
            labels.append(_cells(window.lists[column], numbers(column)))
    values = as_values(numbers(VALUE), cuts[0].value_type) if schema.value else np.ones(count, np.uint8)
    dropped, dated_by = window.dropped - before, schema.dated_mode.name if schema.dated_mode else None
    kept_at = np.arange(count) if dropped else None
    return Batch(labels, values, dropped, kept_at, window.seen, seconds, dated_by=dated_by if count else None)


def _cells(labels: Labels, codes: Array) -> pa.Array:
    if labels.text is None:
        return as_arrow(labels.values.take(codes))
    return pa.DictionaryArray.from_arrays(as_arrow(codes.astype(np.int32)), labels.to_arrow(), safe=False)
