"""Reading input files as batches of checked entries. A call uses one thread, mostly without the GIL."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor
from contextlib import contextmanager

import numpy as np
import pyarrow as pa

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.input.columns import cells
from elastic_cp.tensor.input.columns.agreement import merge_schemas
from elastic_cp.tensor.input.columns.choice import choose_schema
from elastic_cp.tensor.input.columns.timestamps import time_labels
from elastic_cp.tensor.input.files import unchanged
from elastic_cp.tensor.input.formats import open_table
from elastic_cp.tensor.input.formats.table import BATCH_ROWS, Chunk, Table
from elastic_cp.tensor.source import Batch, InputFile, InputOptions, Mode, Schema

__all__ = ["FirstBad", "merge_schemas", "read_piece", "read_schema", "read_schemas"]

FirstBad = Callable[[np.ndarray], tuple[int, str] | None]
"""A loss's data check: the position of the first value that it does not allow, and why."""


def read_schema(file: InputFile, options: InputOptions) -> Schema | None:
    """What one file says of the tensor, or None if it has no rows. Pass the results to `merge_schemas`."""
    with unchanged(file):
        return choose_schema(open_table(file.path), options)


def read_schemas(files: Sequence[InputFile], options: InputOptions, pool: Executor) -> Schema:
    """The one schema of files that are all on this machine."""
    schemas = pool.map(lambda file: read_schema(file, options), files)
    return merge_schemas([(file, schema) for file, schema in zip(files, schemas, strict=True) if schema])


def read_piece(
    file: InputFile, piece: int, schema: Schema, options: InputOptions, first_bad: FirstBad
) -> Iterator[Batch]:
    """The piece's rows in order. They can be trusted only once the iterator ends without an error."""
    if not 0 <= piece < file.pieces:
        raise ValueError(f"{file.path} has no piece {piece}")
    names = list(
        dict.fromkeys([mode.source for mode in schema.modes] + ([schema.value] if schema.value else []))
    )
    with unchanged(file):
        table = open_table(file.path)
        if not table.rows:
            return
        own = {name: table.find(name) for name in names}
        for chunk in table.chunks(piece, list(dict.fromkeys(own.values()))):
            named = Chunk({name: chunk.columns[own[name]] for name in names}, chunk.place)
            for start in range(0, len(named.columns[names[0]]), BATCH_ROWS):
                yield _Rows(table, named, start).batch(schema, options, first_bad)


class _Rows:
    """One batch's rows on their way from a chunk, and the way back to their places in the file."""

    def __init__(self, table: Table, chunk: Chunk, start: int) -> None:
        self._table, self._chunk, self._start = table, chunk, start
        self._columns = {name: column[start : start + BATCH_ROWS] for name, column in chunk.columns.items()}
        self._count = len(next(iter(self._columns.values())))
        self._kept: np.ndarray | None = None

    def batch(self, schema: Schema, options: InputOptions, first_bad: FirstBad) -> Batch:
        dropped = self._drop_incomplete(schema.value, options.drop_incomplete)
        if not self._count:
            nothing = [pa.nulls(0, pa.int64() if m.kind == "integer" else pa.string()) for m in schema.modes]
            return Batch(nothing, np.empty(0), dropped)
        labels = [self._labels(mode, options) for mode in schema.modes]
        return Batch(labels, self._values(schema.value, first_bad), dropped)

    def _drop_incomplete(self, value: str | None, allowed: bool) -> int:
        gaps = {
            name: empty
            for name, column in self._columns.items()
            if (empty := cells.empty_cells(column, nan_is_empty=name != value)) is not None
        }
        if not gaps:
            return 0
        if not allowed:
            name = min(gaps, key=lambda name: int(gaps[name].argmax()))
            what = "value" if name == value else "label"
            cause = f"the {what} is empty; --drop-incomplete leaves such rows out and counts them"
            raise self._error(int(gaps[name].argmax()), name, cause)
        self._kept = np.flatnonzero(~np.logical_or.reduce(list(gaps.values())))
        self._columns = {name: column.take(as_arrow(self._kept)) for name, column in self._columns.items()}
        dropped, self._count = self._count - len(self._kept), len(self._kept)
        return dropped

    def _labels(self, mode: Mode, options: InputOptions) -> pa.Array:
        with self._column(mode.source) as column:
            if mode.time_part is not None:
                return time_labels(column, mode.time_part, options.timezone, mode.date_order)
            first_index = self._table.first_index
            if mode.kind == "integer" or first_index is not None:
                column = cells.integer_labels(column)
            if mode.declared is not None:
                cells.check_range(column, *mode.declared)
            elif first_index is not None:
                cells.check_range(column, first_index, None)
            return column if mode.kind == "integer" else cells.text_labels(column)

    def _values(self, name: str | None, first_bad: FirstBad) -> np.ndarray:
        if name is None:
            return np.ones(self._count, np.uint8)
        with self._column(name) as column:
            values = cells.values(column, decimal_comma_likely=self._table.decimal_comma_likely)
            if (bad := first_bad(values)) is not None:
                raise cells.BadCell(*bad)
            return values

    @contextmanager
    def _column(self, name: str) -> Iterator[pa.Array]:
        try:
            yield self._columns[name]
        except cells.BadCell as bad:
            raise self._error(bad.row, name, str(bad)) from None

    def _error(self, row: int, name: str, cause: str) -> InputError:
        row = self._start + (row if self._kept is None else int(self._kept[row]))
        return InputError(f"{self._table.path}, {self._chunk.place(row)}, column {name!r}: {cause}")
