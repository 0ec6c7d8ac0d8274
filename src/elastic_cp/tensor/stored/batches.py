"""A stored file's rows as batches, for whatever cannot use its tiles as they lie."""

from collections.abc import Callable, Iterator

import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.hours import QUARTER_S
from elastic_cp.tensor.input.columns.timestamps import time_labels
from elastic_cp.tensor.labels import Labels
from elastic_cp.tensor.scatter.row_format import Coding
from elastic_cp.tensor.source import Batch
from elastic_cp.tensor.stored.columns import VALUE, as_values, each
from elastic_cp.tensor.stored.file_format import HEADS, Index, Span
from elastic_cp.tensor.stored.reading import Cut, OpenFile, Portion, unpacked_heads
from elastic_cp.tensor.stored.rows import HASHES
from elastic_cp.tensor.stored.window import Question, Window

PIECE_ROWS = 2_000_000


def count_pieces(rows: int) -> int:
    return -(-rows // PIECE_ROWS)


def batches(
    read: Callable[[Span], Array], end: Span, cancelled: Array, question: Question, piece: int
) -> Iterator[Batch]:
    """`read` gives bytes of the file that match a span, and `end` is the span of its index."""
    index, columns = Index.decode(read(end)), question.read_columns
    coded = (at for at in columns if index.columns[at].coding != Coding.PLAIN)
    lists = {at: unpacked_heads(read(index.span_of_list(at)), index.columns[at]).labels for at in coded}
    file = OpenFile(index, lists, cancelled)
    window = Window(question, [file])
    tiles = range(*np.searchsorted(index.first_rows[:-1], (piece * PIECE_ROWS, (piece + 1) * PIECE_ROWS)))
    spans = {section: index.span(section, tiles) for section in (HEADS, *columns)}
    portion = Portion(file, tiles, {section: span.split(read(span)) for section, span in spans.items()})
    for cut in portion.cuts(0, HASHES):
        yield _batch(question, window, cut)


def _batch(question: Question, window: Window, cut: Cut) -> Batch:
    """Times are to the quarter of an hour, which is all that a mode can tell."""
    schema, before, rows = question.schema, window.dropped, window.rows(0, cut)
    labels, seconds = [], {}
    for mode in schema.modes:
        if (column := question.column_of(mode)) is None:
            labels.append(_cells(cut.labels, np.repeat(np.arange(len(cut.labels)), cut.lengths)[rows]))
            continue
        codes, listed = each(cut.numbers(column, rows), len(rows)), window.lists[column]
        if mode.time_part:
            seconds[mode.name] = (listed.values * QUARTER_S).take(codes)
            labels.append(time_labels(listed.values * QUARTER_S, mode.time_part).take(as_arrow(codes)))
        else:
            labels.append(_cells(listed, codes))
    values: Array = np.ones(len(rows), np.uint8)
    if schema.value:
        values = as_values(each(cut.numbers(VALUE, rows), len(rows)), cut.value_type)
    dropped, dated_by = window.dropped - before, schema.dated_mode.name if schema.dated_mode else None
    kept_at = np.arange(len(rows)) if dropped else None
    return Batch(
        labels, values, dropped, kept_at, window.seen, seconds, dated_by=dated_by if len(rows) else None
    )


def _cells(labels: Labels, codes: Array) -> pa.Array:
    if labels.text is None:
        return as_arrow(labels.values.take(codes))
    return pa.DictionaryArray.from_arrays(as_arrow(codes.astype(np.int32)), labels.to_arrow(), safe=False)
