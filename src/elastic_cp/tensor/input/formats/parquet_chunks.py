"""What a Parquet footer says of its column chunks.

PyArrow aborts the process when asked about a chunk whose description is damaged. Its reader makes the same
checks and raises an error, so that looks first.
"""

import io
from typing import TypeAlias

import pyarrow as pa
import pyarrow.parquet as pq

Described: TypeAlias = list[pq.ColumnChunkMetaData]
"""One column's chunks, in some row groups."""


class _Hollow(io.BytesIO):
    """A file that is long enough for any footer, and has no page to read."""

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        return super().seek(1 << 62) if whence == io.SEEK_END else super().seek(offset, whence)


def described(footer: pq.FileMetaData, groups: range, leaves: list[int]) -> list[Described]:
    """For each of those columns. Empty if any is damaged, which reading it through Arrow then reports."""
    if not leaves:
        return []
    try:
        file = pq.ParquetFile(_Hollow(), metadata=footer, buffer_size=1, pre_buffer=False)
        file.reader.read_row_groups(groups, leaves, use_threads=False)
    except (pa.ArrowException, OSError):
        return []
    stored = list(map(footer.row_group, groups))
    columns = [[group.column(leaf) for group in stored] for leaf in leaves]
    kinds = [footer.schema.column(leaf).physical_type for leaf in leaves]
    # The reader passes over a chunk's own type, but its statistics would abort.
    agree = all(
        chunk.physical_type == kind for own, kind in zip(columns, kinds, strict=True) for chunk in own
    )
    return columns if agree else []
