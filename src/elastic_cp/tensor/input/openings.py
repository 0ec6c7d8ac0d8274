"""A file's first entries, by which a copy or a part of it is known in any format.

Its opening is of the first rows, whatever is left out, and is compared with the other files' openings.
Its landmarks are of the first rows that are kept, and are looked for in all that the others keep.
A flaw in those rows is for the reader to refuse.
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress

import numpy as np
import pyarrow as pa
import xxhash
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import decoded
from elastic_cp.tensor.input import other_columns, overlaps, small_files
from elastic_cp.tensor.input.columns.rows import batches
from elastic_cp.tensor.input.columns.samples import spread_pieces
from elastic_cp.tensor.input.columns.time_spellings import DateOrder
from elastic_cp.tensor.input.columns.timestamps import DAY_S
from elastic_cp.tensor.input.formats.table import BATCH_ROWS, Table
from elastic_cp.tensor.source import Batch, InputFile, InputOptions, Landmark, Schema

_OPENING_ROWS = 2 * overlaps.WINDOW
_FEWEST_OPENING_ROWS = 4
_LIKELY_ORDERS: tuple[DateOrder, ...] = ("dmy", "mdy")


def of_file(table: Table, file: InputFile, schema: Schema, options: InputOptions) -> Schema:
    if table.is_cut_from_memory:
        return schema
    marks: list[Landmark] = []
    also = other_columns.names_in(table, schema)
    opened, unfiltered = schema, replace(options, since=None, until=None, leave_out=())
    for ordered in _in_each_order(schema):
        count = len(marks)
        with suppress(InputError):
            found = batches(table, 0, ordered, unfiltered, _any_value, most=overlaps.FIRST_ROWS, also=also)
            first = next(found, None)
            opened = opened if opened.opening or not first else _with_opening(schema, first)
            if first and not options.may_drop_rows:
                marks += overlaps.landmarks(first, schema, [file], [len(first.values)])
        if options.may_drop_rows:
            with suppress(InputError):
                if first := _first_kept(table, ordered, options):
                    marks += overlaps.landmarks(first, schema, [file], [len(first.values)])
        if ordered is schema and (opened.opening or len(marks) > count):
            break
    return replace(opened, landmarks=tuple(dict.fromkeys(marks)))


def of_run(
    table: Table, files: Sequence[InputFile], lines: list[int], schema: Schema, options: InputOptions
) -> Schema | None:
    """For small files that were joined. None if each must be asked."""
    marks: list[Landmark] = []
    for ordered in _in_each_order(schema):
        with suppress(InputError):
            found = list(
                batches(table, 0, ordered, options, _any_value, also=other_columns.names_in(table, schema))
            )
            if (rows := small_files.rows_by_file(found, lines)) is None:
                return None
            marks += overlaps.landmarks(found[0], schema, files, rows)
            if ordered is schema:
                break
    return replace(schema, landmarks=tuple(dict.fromkeys(marks)))


def _any_value(_: np.ndarray) -> None:
    return None


def _in_each_order(schema: Schema) -> Iterator[Schema]:
    """The schema, and then its readings of dates whose order only the other files may show."""
    yield schema
    for order in _LIKELY_ORDERS if any(m.time_part and not m.date_order for m in schema.modes) else ():
        modes = (replace(mode, date_order=mode.date_order or order) for mode in schema.modes)
        yield replace(schema, modes=tuple(modes))


def _first_kept(table: Table, schema: Schema, options: InputOptions) -> Batch | None:
    """The first batch with enough rows, or else the fullest. A large file is tried in several places."""
    fullest, also = None, other_columns.names_in(table, schema)
    for piece, wanted in spread_pieces(table):
        for batch in batches(table, piece, schema, options, _any_value, most=BATCH_ROWS, also=also):
            if len(batch.values) >= _OPENING_ROWS:
                return batch
            fullest = max(fullest or batch, batch, key=lambda each: len(each.values))
            if (wanted := wanted - batch.dropped - len(batch.values)) <= 0:
                break
    return fullest


def _with_opening(schema: Schema, first: Batch) -> Schema:
    """Times count by date and hour, since one week's timetable has the same hours as the next's."""
    values = first.values[
        : _OPENING_ROWS if first.kept_at is None else first.kept_at.searchsorted(_OPENING_ROWS)
    ]
    if len(values) < _FEWEST_OPENING_ROWS:
        return schema
    columns = sorted(zip(schema.modes, first.labels, strict=True), key=lambda pair: pair[0].name.lower())
    entries = [decoded(column[: len(values)]).cast(pa.string()).to_pylist() for _, column in columns]
    entries += [
        (first.seconds[mode.name][: len(values)] // DAY_S).tolist() for mode, _ in columns if mode.time_part
    ]
    opening = xxhash.xxh3_64_hexdigest(repr((entries, values.astype(float).tolist())).encode())
    is_long = bool(np.count_nonzero(values) >= _OPENING_ROWS // 2)
    return replace(schema, opening=opening, opening_is_long=is_long)
