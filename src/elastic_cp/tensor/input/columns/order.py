"""The column of `--order`. Of the rows with one key, the one with its greatest cell counts.

It has whole numbers, or else dates or timestamps. An empty cell is less than any other, since feeds often
fill such a column only in their corrections. Ties go by the files' names, and then by line.
"""

from collections.abc import Sequence
from contextlib import suppress
from itertools import chain

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor import arrow_compute as pc
from elastic_cp.tensor.arrays import as_arrow, as_numpy, decoded, is_text
from elastic_cp.tensor.input.columns import cells, samples, timestamps
from elastic_cp.tensor.input.columns.time_spellings import NUMBER_FORMATS
from elastic_cp.tensor.input.formats.table import Table
from elastic_cp.tensor.source import BY_ADD, INSTANT, InputOptions, Mode

LEAST = np.iinfo(np.int64).min
_NUMBER = r"\s*[-+]?[0-9]+(\.[0-9]*)?\s*"
_DIGITS_IN_ORDER = ("%Y%m%d%H%M%S%f", "%y%m%d%H%M%S%f", "%Y%j%H%M%S%f")
"""Times in these formats, or in their beginnings, sort as their numbers do."""
_NEITHER = "is neither a whole number nor a time, so it cannot be an --order"


def described(table: Table, options: InputOptions) -> Mode | None:
    """The column as one file shows it. Its type is `auto` if the sampled cells are all empty."""
    if options.order and not options.key:
        raise InputError("--order says which row of a key counts, so it needs --key")
    if options.order == BY_ADD and not options.keeps_times:
        raise InputError("--order added is for datasets; for files say --order name, or name a column")
    if not (name := options.order_column):
        return None
    try:
        own = table.find(name)
    except InputError as error:
        raise InputError(f"--order takes name, added or a column: {error}") from None
    runs = chain((samples.first_rows(table, [own]) or {}).values(), samples.spread_rows(table, own))
    mode = Mode(name=name, kind="integer", label_type="auto")
    if (sample := next(filter(len, (samples.filled(run, options) for run in runs)), None)) is None:
        return mode
    if not _has_times(_ungrouped(sample, options), options):
        return replace(mode, label_type="int64")
    shown = options.date_order or timestamps.shown_date_order(
        sample, samples.spread_rows(table, own), options
    )
    return replace(mode, label_type="int64", time_part=INSTANT, date_order=shown)


def merged(views: Sequence[tuple[str, Mode | None]]) -> Mode | None:
    """The one description of the column. Each view comes with the path of its file."""
    known = [(path, own) for path, own in views if own and own.label_type != "auto"]
    if not known:
        return next((own for _, own in views if own), None)
    first_path, first = max(known, key=lambda view: view[1].date_order is not None)
    for path, own in known:
        if own.time_part != first.time_part or own.date_order not in (None, first.date_order):
            fact = "type" if own.time_part != first.time_part else "order of day and month"
            is_stored = first_path.startswith("dataset ")
            advice = "; unless its writer has changed, begin a new dataset" * is_stored
            raise InputError(
                f"--order {own.name}: {first_path} and {path} disagree on that column's {fact}{advice}"
            )
    return first


def numbers(column: pa.Array, mode: Mode, options: InputOptions) -> Array:
    """An int64 for each cell, in their order."""
    empty = cells.missing_cells(column, options, nan_is_empty=True)
    found, rows = (
        np.full(len(column), LEAST),
        np.arange(len(column)) if empty is None else np.flatnonzero(~empty),
    )
    if not len(rows):
        return found
    filled = decoded(column if empty is None else column.take(as_arrow(rows)))
    filled = filled if mode.time_part else _ungrouped(filled, options)
    has_times = _has_times(filled, options) if mode.label_type == "auto" else mode.time_part
    try:
        found[rows] = (
            timestamps.in_order(filled, mode.date_order, options) if has_times else _whole_numbers(filled)
        )
    except cells.BadCell as bad:
        raise cells.BadCell(int(rows[bad.row]), str(bad)) from None
    return found


def _ungrouped(filled: pa.Array, options: InputOptions) -> pa.Array:
    """An earlier release's dataset goes on as it began, or its stored numbers would compare wrongly."""
    if not (options.thousands and is_text(filled.type)) or options.spelling_edition < 9:
        return filled
    are_grouped, plain = cells.without_thousands(filled, options.thousands)
    return pc.if_else(as_arrow(are_grouped), plain, filled)


def _has_times(filled: pa.Array, options: InputOptions) -> bool:
    if pa.types.is_temporal(filled.type) or (is_text(filled.type) and not samples.all_match(filled, _NUMBER)):
        return True
    given = options.time_format or ""
    if given in NUMBER_FORMATS or any(own.startswith(given) for own in _DIGITS_IN_ORDER):
        return False
    if not _fit(sample := filled[: samples.CELLS_MATCHED], options):
        return False
    year_first = (own[:length] for own in _DIGITS_IN_ORDER[:2] for length in range(6, len(own), 2))
    alike = (own for own in year_first if len(own) + 2 * ("Y" in own) == len(str(sample[0])))
    if not any(_fit(sample, replace(options, time_format=own)) for own in alike):
        return True
    if options.spelling_edition < 9:  # A dataset that has them as numbers goes on.
        return False
    raise InputError(
        f"--order {options.order}: {sample[0]} could be a time in --time-format {given!r}, or begin with its "
        "year; write that column like 2025-03-31 23:00:00"
    )


def _fit(sample: pa.Array, options: InputOptions) -> bool:
    with suppress(cells.BadCell):
        timestamps.written_seconds(sample, None, options)
        return timestamps.follows_format(sample, options)
    return False


def _whole_numbers(filled: pa.Array) -> Array:
    try:
        return as_numpy(cells.integer_labels(filled))
    except cells.BadCell as bad:
        raise cells.bad_cell(filled, bad.row, _NEITHER) from None
