"""DuckDB's differences between 32-bit integers, which it takes in 64 bits.

Arrow refuses one of 33 bits in such a column. The pages are those of a sound 64-bit column with the same low
bits, so Arrow is given a footer that calls them that.
"""

import pyarrow as pa
import pyarrow.parquet as pq

_CODECS = {"UNCOMPRESSED": 0, "SNAPPY": 1, "GZIP": 2, "BROTLI": 4, "ZSTD": 6, "LZ4": 7}
_INT64, _DELTA_BINARY_PACKED = 2, 5
_I32, _I64, _BINARY, _LIST, _STRUCT = 5, 6, 8, 9, 12
"""The types of Thrift's compact protocol."""


def may_be_wide(footer: pq.FileMetaData) -> bool:
    return (footer.created_by or "").startswith("DuckDB")


def are_deltas(chunk: pq.ColumnChunkMetaData) -> bool:
    is_known = chunk.physical_type == "INT32" and chunk.compression in _CODECS
    return is_known and set(chunk.encodings) - {"RLE"} == {"DELTA_BINARY_PACKED"}


def read_wide(stream: pa.NativeFile, column: pq.ColumnSchema, chunk: pq.ColumnChunkMetaData) -> pa.Array:
    """The chunk's values as int32. The column is not nested."""
    footer = _footer(column, chunk)
    metadata = pq.read_metadata(pa.BufferReader(footer + len(footer).to_bytes(4, "little") + b"PAR1"))
    file = pq.ParquetFile(stream, metadata=metadata, page_checksum_verification=True)
    return file.read(use_threads=False).column(0).combine_chunks().cast(pa.int32(), safe=False)


def _footer(column: pq.ColumnSchema, chunk: pq.ColumnChunkMetaData) -> bytes:
    """Of a file with that chunk alone. The fields have their numbers in parquet.thrift."""
    name, rows = (_BINARY, b"\x01x"), _number(_I64, chunk.num_values)
    size, start = _number(_I64, chunk.total_compressed_size), _number(_I64, chunk.data_page_offset)
    kind, codec = _number(_I32, _INT64), _number(_I32, _CODECS[chunk.compression])
    encodings = _list(_number(_I32, _DELTA_BINARY_PACKED))
    pages = _struct({1: kind, 2: encodings, 3: _list(name), 4: codec, 5: rows, 6: size, 7: size, 9: start})
    group = _struct({1: _list(_struct({2: start, 3: pages})), 2: size, 3: rows})
    root = _struct({4: name, 5: _number(_I32, 1)})
    leaf = _struct({1: kind, 3: _number(_I32, column.max_definition_level), 4: name})
    return _struct({1: _number(_I32, 2), 2: _list(root, leaf), 3: rows, 4: _list(group)})[1]


def _number(kind: int, number: int) -> tuple[int, bytes]:
    left, written = 2 * max(number, 0), bytearray()
    while left > 127:
        written.append(left & 127 | 128)
        left >>= 7
    return kind, bytes([*written, left])


def _list(*items: tuple[int, bytes]) -> tuple[int, bytes]:
    return _LIST, bytes([len(items) << 4 | items[0][0]]) + b"".join(content for _, content in items)


def _struct(fields: dict[int, tuple[int, bytes]]) -> tuple[int, bytes]:
    steps = zip([0, *fields], fields.items(), strict=False)
    return _STRUCT, b"".join(
        bytes([at - last << 4 | kind]) + own for last, (at, (kind, own)) in steps
    ) + b"\0"
