"""What a Parquet footer says of its column chunks.

PyArrow aborts the process when asked about a chunk whose description is damaged. Its reader makes the same
checks and raises an error, so that looks first.
"""

import io
import re
from typing import TypeAlias

import pyarrow as pa
import pyarrow.parquet as pq

Described: TypeAlias = list[pq.ColumnChunkMetaData]
"""One column's chunks, in some row groups."""

_PEEKED_BYTES = 16 << 10
"""Arrow looks so far for a page's header. With smaller pages its buffer never runs empty."""
_DATA_PAGE = re.compile(rb"\x15[\0\6](?:\x15[\x80-\xff]{0,4}[\0-\x7f]){2,3}[\x1c\x2c\x4c\x5c]\x15")
"""Its header in Thrift's compact protocol: its kind, two sizes, any checksum, and its details."""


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


def has_small_pages(stream: pa.NativeFile, chunk: pq.ColumnChunkMetaData) -> bool:
    """By the pages in the middle of a long chunk. The first ones may hold codes, and the rest values."""
    middle = chunk.data_page_offset + chunk.total_compressed_size // 2
    if chunk.total_compressed_size < 16 * _PEEKED_BYTES or not 0 < middle < stream.size():
        return False
    starts = [found.start() for found in _DATA_PAGE.finditer(stream.read_at(2 * _PEEKED_BYTES + 32, middle))]
    return len(starts) > 1 and starts[-1] - starts[0] < _PEEKED_BYTES * (len(starts) - 1)
