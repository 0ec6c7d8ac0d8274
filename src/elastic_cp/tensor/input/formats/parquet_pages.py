"""Reads the simple columns of a Parquet file without Arrow's decoders, each page while it is in the cache.

It has no say in what a file means. At a null, an unusual encoding or any damage it raises `Declined`, and
Arrow then reads those rows or names the damage.
"""

import ctypes
import json
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp.tensor.arrays import is_text
from elastic_cp.tensor.bindings import call

_CODECS = {"UNCOMPRESSED": None, "ZSTD": "zstd", "SNAPPY": "snappy"}
_WIDTHS = {"INT32": 4, "INT64": 8, "FLOAT": 4, "DOUBLE": 8, "BYTE_ARRAY": 0}
_ENCODINGS = {"PLAIN", "PLAIN_DICTIONARY", "RLE_DICTIONARY", "DELTA_BINARY_PACKED", "RLE", "BIT_PACKED"}
_UNITS = {"milliseconds": "ms", "microseconds": "us", "nanoseconds": "ns"}
_DATA, _DICTIONARY, _DATA_V2 = 0, 2, 3
_STRUCT_IDS = {_DATA: 5, _DICTIONARY: 7, _DATA_V2: 8}
_PLAIN, _OLD_CODES, _RUNS = 0, 2, 3
_ABSENT, _FALSE, _STRUCT = -1, -3, -13
_LONGEST_HEADER_BYTES = 1 << 10
_SPARE_BYTES = 32


class Declined(Exception):
    pass


class _Page(NamedTuple):
    kind: int
    rows: int
    encoding: int
    stored: pa.Buffer
    size: int | None
    """Once decompressed, if it is compressed."""


class _Column(ctypes.Structure):
    """As in parquet.c."""

    _fields_ = tuple(
        (name, ctypes.c_int64)
        for name in ("width", "keeps_codes", "words", "word_values", "word_text", "values", "text", "rows")
    )


def is_simple(column: pq.ColumnSchema, chunk: pq.ColumnChunkMetaData, kind: pa.DataType) -> bool:
    """Whether the footer shows nothing to decline. `kind` is the type that Arrow gives the values."""
    if column.max_repetition_level or column.max_definition_level > 1 or chunk.file_path:
        return False
    if chunk.compression not in _CODECS or not _ENCODINGS.issuperset(chunk.encodings):
        return False
    if (width := _WIDTHS.get(column.physical_type)) is None:
        return False
    if column.max_definition_level and chunk.is_stats_set and chunk.statistics.null_count:
        return False
    if pa.types.is_timestamp(kind):
        return bool(_UNITS.get(json.loads(column.logical_type.to_json()).get("timeUnit")) == kind.unit)
    if pa.types.is_integer(kind) or pa.types.is_floating(kind) or kind == pa.date32():
        return bool(8 * width == max(32, kind.bit_width))
    return is_text(kind) and not width


class ChunkReader:
    """Of one simple column in one row group."""

    def __init__(
        self,
        stream: pa.NativeFile,
        column: pq.ColumnSchema,
        chunk: pq.ColumnChunkMetaData,
        kind: pa.DataType,
        *,
        keeps_codes: bool,
    ) -> None:
        self._kind, self._width, self._keeps_codes = kind, _WIDTHS[column.physical_type], keeps_codes
        self._is_optional = bool(column.max_definition_level)
        self._codec = pa.Codec(name) if (name := _CODECS[chunk.compression]) else None
        self._stream, self._unread_rows = stream, chunk.num_values
        self._at = min(chunk.dictionary_page_offset or chunk.data_page_offset, chunk.data_page_offset)
        self._end, self._size = self._at + chunk.total_compressed_size, chunk.total_uncompressed_size
        _require(0 < self._at < self._end <= stream.size())
        self._header, self._fields = stream.read_at(_LONGEST_HEADER_BYTES, self._at), (ctypes.c_int64 * 18)()
        self._last: list[_Page] = []
        self._ready: pa.Array = pa.nulls(0)
        """The end of the last page."""
        self._words: pa.Array | None = None
        self._longest_word = 0

    def take(self, rows: int) -> pa.Array:
        if len(self._ready) < rows:
            # Decoding a page again costs less than joining two arrays.
            pages = self._last if len(self._ready) else []
            held = sum(page.rows for page in pages)
            taken = held - len(self._ready)
            try:
                while held - taken < rows:
                    if (page := self._next_page()).kind == _DICTIONARY:
                        _require(self._words is None and not (pages or self._last))
                        self._learn(page)
                    else:
                        pages.append(page)
                        held, self._unread_rows = held + page.rows, self._unread_rows - page.rows
                self._ready, self._last = (
                    self._typed(self._decoded(pages, self._keeps_codes))[taken:],
                    pages[-1:],
                )
            except (ValueError, OSError) as error:
                raise Declined from error
        some, self._ready = self._ready[:rows], self._ready[rows:]
        return some

    def _next_page(self) -> _Page:
        """Each is read together with the header of the next."""
        call("parquet_read_header", self._header, len(self._header), fields := self._fields)
        length, kind, size, stored_size, checksum = fields[:5]
        _require(kind in _STRUCT_IDS and fields[_STRUCT_IDS[kind]] == _STRUCT and 0 <= size <= self._size)
        _require(0 <= stored_size <= self._end - self._at - length)
        _require(0 < fields[10] <= (size if kind == _DICTIONARY else self._unread_rows))
        self._stream.seek(self._at + length)
        self._at += length + stored_size
        read = self._stream.read_buffer(stored_size + _LONGEST_HEADER_BYTES)
        stored, self._header = read[:stored_size], read[stored_size:].to_pybytes()
        _require(len(stored) == stored_size and (checksum == _ABSENT or checksum == zlib.crc32(stored)))
        return self._page(kind, fields[10:], stored, size)

    def _page(self, kind: int, own: Sequence[int], stored: pa.Buffer, size: int) -> _Page:
        """`own` has the fields of the header for that kind."""
        rows, encoding, compression = own[0], own[1], _ABSENT
        if kind == _DATA_V2:
            _, nulls, records, encoding, level_bytes, repetition_bytes, compression, _ = own
            _require(records == rows and not nulls and not repetition_bytes)
            _require(0 <= level_bytes <= min(size, len(stored)))
            if self._is_optional:
                call("parquet_require_no_nulls", stored.address, level_bytes, rows)
            stored, size = stored[level_bytes:], size - level_bytes
        elif kind == _DATA:
            _require(min(own[2:4]) >= 0 and (own[2] == _RUNS or not self._is_optional))
        return _Page(kind, rows, encoding, stored, size if self._codec and compression != _FALSE else None)

    def _learn(self, page: _Page) -> None:
        _require(page.encoding in (_PLAIN, _OLD_CODES))
        self._words = self._decoded([page._replace(encoding=_PLAIN)], False)
        if not self._width:
            offsets = np.frombuffer(self._words.buffers()[1], np.int32, page.rows + 1)
            self._longest_word = int(np.diff(offsets).max())

    def _decoded(self, pages: Sequence[_Page], keeps_codes: bool) -> pa.Array:
        """Strings, or integers of the values' width."""
        rows, width = sum(page.rows for page in pages), self._width or 4
        buffers: list[pa.Buffer] = [None, pa.allocate_buffer(width * (rows + 1))]
        column = _Column(self._width, keeps_codes, values=buffers[1].address)
        if is_string := not (self._width or keeps_codes):
            room = sum(map(self._most_text_bytes, pages))
            _require(room < 2**31)
            buffers.append(pa.allocate_buffer(room + _SPARE_BYTES))
            column.text = buffers[2].address
            ctypes.memset(column.values, 0, 4)
        if self._words is not None:
            words, column.words = self._words.buffers(), len(self._words)
            column.word_values, column.word_text = words[1].address, words[-1].address
        for page in pages:
            values = self._values_of(page)
            call(
                "parquet_read_values",
                ctypes.byref(column),
                values.address,
                len(values),
                page.rows,
                page.encoding,
            )
        kind = pa.string() if is_string else pa.int32() if width == 4 else pa.int64()
        return pa.Array.from_buffers(kind, rows, buffers, 0)

    def _most_text_bytes(self, page: _Page) -> int:
        return (page.size or len(page.stored)) if page.encoding == _PLAIN else page.rows * self._longest_word

    def _values_of(self, page: _Page) -> pa.Buffer:
        content = page.stored
        if self._codec and page.size is not None:
            # Arrow lets Snappy fill less than it was told to.
            _require(self._codec.name != "snappy" or _leading_number(content) == page.size)
            content = self._codec.decompress(content, page.size)
        if page.kind != _DATA or not self._is_optional:
            return content
        level_bytes = int.from_bytes(content[:4], "little")
        _require(4 + level_bytes <= len(content))
        call("parquet_require_no_nulls", content.address + 4, level_bytes, page.rows)
        return content[4 + level_bytes :]

    def _typed(self, decoded: pa.Array) -> pa.Array:
        if self._keeps_codes:
            return pa.DictionaryArray.from_arrays(decoded, self._words, safe=False)
        if not self._width:
            return decoded
        return decoded.cast(self._kind, safe=False) if self._kind.bit_width < 32 else decoded.view(self._kind)


def _require(condition: object) -> None:
    if not condition:
        raise Declined


def _leading_number(content: pa.Buffer) -> int:
    number = 0
    for place, byte in enumerate(content[:5].to_pybytes()):
        number |= (byte & 127) << 7 * place
        if byte < 128:
            break
    return number
