"""Parquet files. A piece is a run of row groups."""

from collections.abc import Iterator, Sequence
from functools import partial

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import is_text
from elastic_cp.tensor.input.formats.table import BATCH_ROWS, Chunk, Table, count_pieces
from elastic_cp.tensor.source import RANGES_KEY

_SMALL_BATCH_ROWS = 1 << 16
_READ_BUFFER_BYTES = 1 << 20
_PANDAS_INDEX = "__index_level_"
_CODED_BYTES_A_ROW = 4
"""A text column that takes less than this is stored as codes, and is cheapest to read as codes."""


class ParquetTable(Table):
    def __init__(self, path: str) -> None:
        super().__init__(path)
        try:
            with pq.ParquetFile(pa.OSFile(path)) as file:
                self._footer, self._schema = file.metadata, file.schema_arrow
        except (pa.ArrowException, OSError) as error:
            raise InputError(f"{path}: cut off, damaged or not a Parquet file ({error})") from None
        if len(set(self._schema.names)) < len(self._schema):
            raise InputError(f"{path}: two columns have the same name: {', '.join(self._schema.names)}")
        self.types = {
            field.name: field.type.value_type if pa.types.is_dictionary(field.type) else field.type
            for field in self._schema
            if not field.name.startswith(_PANDAS_INDEX)
        }
        self.rows = self._footer.num_rows
        wanted = count_pieces(self.rows, smallest=1 << 16, largest=2 * BATCH_ROWS)
        self.pieces = max(1, min(wanted, self._footer.num_row_groups))

    def ranges(self) -> dict[str, tuple[int, int]]:
        declared = (self._schema.metadata or {}).get(RANGES_KEY, b"{}")
        try:
            return msgspec.json.decode(declared, type=dict[str, tuple[int, int]])
        except msgspec.DecodeError as error:
            raise InputError(f"{self.path}: bad {RANGES_KEY.decode()} metadata ({error})") from None

    def exceeds_int64(self, name: str) -> bool:
        for group in range(self._footer.num_row_groups):
            statistics = self._stored(group, name).statistics
            if statistics is None or not statistics.has_min_max or statistics.max_raw < 0:
                return True
        return False

    def chunks(self, piece: int, names: Sequence[str], *, small: bool = False) -> Iterator[Chunk]:
        total = self._footer.num_row_groups
        groups = range(piece * total // self.pieces, (piece + 1) * total // self.pieces)
        if not groups:
            return
        start = sum(self._footer.row_group(group).num_rows for group in range(groups.start))
        coded = [name for name in names if self._is_coded_text(groups.start, name)]
        try:
            with pa.OSFile(self.path) as stream:
                file = pq.ParquetFile(
                    stream,
                    metadata=self._footer,
                    read_dictionary=coded,
                    buffer_size=_READ_BUFFER_BYTES,
                    pre_buffer=False,
                    page_checksum_verification=True,
                )
                size = _SMALL_BATCH_ROWS if small else BATCH_ROWS
                for batch in file.iter_batches(size, list(groups), list(names), use_threads=False):
                    yield Chunk({name: _plain(batch.column(name)) for name in names}, partial(_place, start))
                    start += batch.num_rows
        except (pa.ArrowException, OSError) as error:
            raise InputError(f"{self.path}: damaged at or after row {start + 1:,} ({error})") from None

    def _stored(self, group: int, name: str) -> pq.ColumnChunkMetaData:
        stored = self._footer.row_group(group)
        columns = map(stored.column, range(stored.num_columns))
        return next(column for column in columns if column.path_in_schema == name)

    def _is_coded_text(self, group: int, name: str) -> bool:
        if not is_text(self.types[name]):
            return False
        stored = self._stored(group, name)
        return bool(
            stored.has_dictionary_page
            and stored.total_uncompressed_size < _CODED_BYTES_A_ROW * stored.num_values
        )


def _plain(column: pa.Array) -> pa.Array:
    """Arrow has three types of string, and only this one works with all its functions."""
    return column.cast(pa.string()) if is_text(column.type) else column


def _place(start: int, row: int) -> str:
    return f"row {start + row + 1:,}"
