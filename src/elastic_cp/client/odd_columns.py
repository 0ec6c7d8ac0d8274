"""Columns in memory that cannot be written as Parquet.

Such a column may not be used at all. So it becomes an empty one whose type names the cause, and the readers
refuse it only as a mode, a value, a key or a filter.
"""

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from elastic_cp.tensor.arrays import is_text, plain_text

_LONGEST_CAUSE = 200


def stand_in(rows: int, cause: object) -> pa.Array:
    words = ascii(str(cause)[:_LONGEST_CAUSE])[1:-1]
    return pa.nulls(rows, pa.struct([(f"unreadable ({words})", pa.int8())]))


def writable(table: pa.Table) -> pa.Table:
    for position, field in enumerate(table.schema if table.num_rows else ()):
        if _is_plain(field.type):
            continue
        try:
            column = _recoded(table.column(position))
            if not _is_plain(column.type.value_type if pa.types.is_dictionary(column.type) else column.type):
                _try_writing(pa.table([column], [field.name]))
        except MemoryError:
            raise
        except (pa.ArrowException, OSError) as error:
            column = stand_in(table.num_rows, error)
        if column.type != field.type or pa.types.is_dictionary(field.type):
            table = table.set_column(position, field.name, column)
    return table


def _is_plain(kind: pa.DataType) -> bool:
    """Parquet has no seconds, so those may overflow."""
    if pa.types.is_timestamp(kind):
        return bool(kind.unit != "s")
    return is_text(kind) or pa.types.is_integer(kind) or kind in (pa.float64(), pa.bool_(), pa.date32())


def _recoded(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Parquet joins the chunks' categories, which may outgrow their codes, and takes no null or view."""
    if pa.types.is_run_end_encoded(column.type):
        return pc.run_end_decode(column)
    if not pa.types.is_dictionary(column.type):
        return column
    chunks = [plain_text(chunk) for chunk in column.chunks]
    kind = pa.dictionary(pa.int32(), chunks[0].type.value_type)
    has_null = any(chunk.dictionary.null_count for chunk in chunks)
    return pa.chunked_array(chunks).cast(kind.value_type if has_null else kind)


def _try_writing(table: pa.Table) -> None:
    pq.write_table(table, pa.MockOutputStream(), compression="none", use_dictionary=False)
    pq.write_table(table[:1], first := pa.BufferOutputStream())
    pq.ParquetFile(pa.BufferReader(first.getvalue()))
