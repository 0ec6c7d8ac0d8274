"""The rows of a Delta table, whose files may spell a column's name in another case than its schema does.

Spark matches such names. `deltalake` reads nulls for them, so the files of such a table are read here.
"""

import re
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import copy_context
from functools import partial
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp.client.interrupts import interruptibly
from elastic_cp.tensor.input.formats.lines import open_stored
from elastic_cp.tensor.input.formats.parquet import read_footer

_FOOTERS_AT_ONCE = 32


def current_rows(table: Any, place: str | None) -> Iterator[pa.RecordBatch]:
    """`place` is its folder, unless the user has opened it with settings of their own."""
    context, ended = copy_context(), Future[None]()

    def ask(request: Callable[[], Any]) -> Any:
        """With the caller's patience, in a thread that neither a signal nor the process's exit waits for."""
        return interruptibly(lambda: context.copy().run(request), ended)

    try:
        is_by_name = table.metadata().configuration.get("delta.columnMapping.mode", "none") == "none"
        files = _Files(table, place) if is_by_name else None
        batches = files.batches() if files and files.has_other_case(ask) else _scanned(table)
        while (batch := ask(lambda: next(batches, None))) is not None:
            yield batch
    finally:
        ended.set_result(None)


def _scanned(table: Any) -> Iterator[pa.RecordBatch]:
    schema = _importable((scan := table.scan()).schema)
    if schema == scan.schema:  # Unlike Arrow, the scan itself holds the interpreter lock while it waits.
        yield from pa.RecordBatchReader.from_stream(scan)
    else:
        yield from (pa.record_batch(batch.with_schema(schema)) for batch in scan)


def _importable(schema: Any) -> Any:
    """deltalake keeps the mark of an extension whose storage it has changed, which Arrow refuses."""
    for number, field in enumerate(map(schema.field, range(len(schema)))):
        try:
            pa.field(field)
        except pa.ArrowInvalid:
            schema = schema.set(number, field.with_metadata({}))
    return schema


def _located(path: str, folder: str | None) -> str:
    """The log of a shallow clone has whole addresses."""
    path = re.sub("^file:(//)?", "", path)
    return path if path.startswith("/") or "://" in path else f"{folder}/{path}"


class _Files:
    def __init__(self, table: Any, place: str | None) -> None:
        from deltalake.fs import DeltaStorageHandler

        self._table, self._schema = table, pa.schema(_importable(table.schema().to_arrow()))
        self._actions = pa.table(table.get_add_actions(flatten=True))
        self._paths = [unquote(path) for path in self._actions["path"].to_pylist()]
        sizes = dict(zip(self._paths, self._actions["size_bytes"].to_pylist(), strict=True))
        self._open: Callable[[str], pa.NativeFile] = lambda path: open_stored(_located(path, place))
        if place is None:
            self._open = DeltaStorageHandler.from_table(
                table._table, table._storage_options, sizes
            ).open_input_file

    def has_other_case(self, ask: Callable[[Callable[[], Any]], Any]) -> bool:
        def names_in(path: str) -> list[str]:
            with self._open(path) as stream:
                return list(read_footer(stream)[1].names)

        pool = ThreadPoolExecutor(_FOOTERS_AT_ONCE)
        try:
            found = [pool.submit(ask, partial(names_in, path)) for path in self._paths]
            others = {name for own in found for name in own.result()}.difference(self._schema.names)
        finally:
            pool.shutdown(wait=False, cancel_futures=True)
        return not set(map(str.lower, others)).isdisjoint(map(str.lower, self._schema.names))

    def batches(self) -> Iterator[pa.RecordBatch]:
        vectors, root = pa.table(self._table.deletion_vectors()), unquote(self._table.table_uri).rstrip("/")
        uris = map(unquote, vectors["filepath"].to_pylist())
        masks = dict(zip(uris, (own.values for own in vectors["selection_vector"]), strict=True))
        if strays := masks.keys() - {f"{root}/{path}" for path in self._paths}:
            raise ValueError(f"it has deleted rows of {min(strays)}, which is none of its files")
        for number, path in enumerate(self._paths):
            with self._open(path) as stream:
                start, mask = 0, masks.get(f"{root}/{path}")
                for batch in pq.ParquetFile(stream, coerce_int96_timestamp_unit="us").iter_batches(
                    use_threads=False
                ):
                    columns = [self._column(batch, field, number) for field in self._schema]
                    rows = pa.record_batch(columns, self._schema.names)
                    if mask is not None:  # It may end after the last deleted row.
                        own = mask[start : start + len(batch)]
                        rows = rows.filter(pa.concat_arrays([own, pa.repeat(True, len(batch) - len(own))]))
                    start += len(batch)
                    yield rows

    def _column(self, batch: pa.RecordBatch, field: pa.Field, file: int) -> pa.Array:
        if field.name in self._table.metadata().partition_columns:
            return pa.repeat(self._actions[f"partition.{field.name}"][file], len(batch)).cast(field.type)
        names = [name for name in batch.schema.names if name.lower() == field.name.lower()]
        if len(names) > 1 and field.name not in names:
            raise ValueError(f"{self._paths[file]} has both of the columns {names[0]} and {names[1]}")
        if not names:
            return pa.nulls(len(batch), field.type)
        column = batch[field.name if field.name in names else names[0]]
        if pa.types.is_timestamp(field.type):
            return column.cast(field.type, safe=False)
        return column if pa.types.is_nested(field.type) else column.cast(field.type)
