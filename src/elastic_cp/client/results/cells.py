"""The cells that a table's rows fall in, whether it has a column for each mode or is like the fit's input."""

from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.client.results.summary import Summary
from elastic_cp.client.tables import as_table
from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import decoded, plain_text
from elastic_cp.tensor.days.calendar import CLOCK_PARTS
from elastic_cp.tensor.input.columns import timestamps
from elastic_cp.tensor.input.columns.cells import BadCell


def as_cells(summary: Summary, data: Any) -> pa.Table:
    """A column of labels for each mode. An empty one is allowed only if the fit left such rows out."""
    try:
        table = as_table(data)
    except InputError as error:
        raise InputError(f"the cells must be a table, or a dict of equally long lists ({error})") from None
    fields, columns = zip(*(_labels(summary, table, mode) for mode in summary.modes), strict=True)
    for mode, column in zip(summary.modes, columns, strict=True):
        if column.null_count and not summary.options.get("drop_incomplete"):
            raise InputError(f"the column {mode!r} has an empty label")
    return pa.table(list(columns), schema=pa.schema(fields))


def _labels(summary: Summary, table: pa.Table, mode: str) -> tuple[pa.Field, pa.ChunkedArray]:
    (source, part), own = summary.made_from(mode), _find(table, mode)
    sources = [_find(table, name) for name in ([source] if _find(table, source) else source.split("+", 1))]
    are_labels = sources == [own] and own is not None and pa.types.is_integer(table[own].type)
    if part is None or None in sources or (are_labels and not summary.options.get("time_format")):
        if own is None:
            nor = f", nor {source!r} to make it from" * (part is not None)
            raise InputError(f"the cells have no column {mode!r}{nor}; they need {', '.join(summary.modes)}")
        return table.field(own).with_name(mode), table[own]
    try:
        made = _of_times(summary, mode, part, table.select(sources))
    except (BadCell, pa.ArrowInvalid, pa.ArrowNotImplementedError) as error:
        raise InputError(f"the column {source!r}: {error}") from None
    if own and own not in sources and not table[own].cast(pa.string()).equals(made.cast(pa.string())):
        raise InputError(
            f"the column {own!r} differs from {source}:{part}, which was fitted; leave out one of the two"
        )
    return pa.field(mode, made.type), made


def _of_times(summary: Summary, mode: str, part: str, times: pa.Table) -> pa.ChunkedArray:
    """From timestamps, or from dates and a clock."""
    options, order = summary.reading(), summary.date_orders.get(mode)
    whole = [decoded(plain_text(column.combine_chunks())) for column in times.columns]
    is_filled = pc.and_(whole[0].is_valid(), whole[-1].is_valid())
    column, *clock = (each.filter(is_filled) for each in whole)
    if not len(column):
        return pa.chunked_array([pa.nulls(len(times), pa.string())])
    column = timestamps.with_clock(column, clock[0]) if clock else column
    seconds = timestamps.local_seconds(column, part, order, options)
    if options.day_starts_s and (
        clock
        or mode in summary.on_service_days
        or part in CLOCK_PARTS
        or timestamps.has_times_of_day(column, order, options)
    ):
        seconds = timestamps.on_service_days(seconds, options)
    labels = decoded(timestamps.time_labels(seconds, part))
    return pa.chunked_array([pc.replace_with_mask(pa.nulls(len(times), labels.type), is_filled, labels)])


def _find(table: pa.Table, name: str) -> str | None:
    """As in the input, a column's name may differ in case."""
    alike = [own for own in table.column_names if own.lower() == name.lower()]
    return name if name in alike else alike[0] if len(alike) == 1 else None
