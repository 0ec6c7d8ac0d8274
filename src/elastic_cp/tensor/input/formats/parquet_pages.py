"""Reads the simple columns of a Parquet file without Arrow's decoders, a few pages at a time.

It has no say in what a file means. At a null, an unusual encoding or any damage it raises `Declined`, and
Arrow then reads those rows or names the damage.
"""

import ctypes
import itertools
import json
import os
import struct
import sys
import zlib
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import is_text
from elastic_cp.tensor.bindings import call

_CODECS = {"UNCOMPRESSED": None, "ZSTD": "zstd", "SNAPPY": "snappy"}
_WIDTHS = {"INT32": 4, "INT64": 8, "FLOAT": 4, "DOUBLE": 8, "BYTE_ARRAY": 0}
_ENCODINGS = {"PLAIN", "PLAIN_DICTIONARY", "RLE_DICTIONARY", "DELTA_BINARY_PACKED", "RLE", "BIT_PACKED"}
_UNITS = {"milliseconds": "ms", "microseconds": "us", "nanoseconds": "ns"}
_DICTIONARY, _PLAIN, _ABSENT = 2, 0, -1
_LONGEST_HEADER_BYTES = 1 << 10
_PAGES_AT_ONCE = 1 << 12
_JOINED_BYTES = 1 << 20
"""So much is decompressed by one call. Each takes the interpreter's lock, and zstd then asks a virtual
machine's host what the processor can do."""
_ASKED_BYTES = 1 << 20
"""Of a longer request, Linux reads only what the disk takes at once."""
_SKIPPED_FRAME, _SKIPPED_MAGIC = struct.Struct("<II"), 0x184D2A50
_SPARE_BYTES = 32


class Declined(Exception):
    pass


class _Page(NamedTuple):
    """As in parquet.c."""

    kind: int
    rows: int
    encoding: int
    checksum: int
    is_compressed: int
    header_at: int
    body_at: int
    content_at: int
    end: int
    size: int


class _Span(NamedTuple):
    """Pages that are decompressed together."""

    pages: list[_Page]
    described: Array
    """The same, for native code."""
    stored: memoryview


class _Column(ctypes.Structure):
    """As in parquet.c."""

    _fields_ = (
        *((name, ctypes.c_int64) for name in ("width", "keeps_codes", "is_optional", "words")),
        *((name, ctypes.c_int64) for name in ("word_values", "word_text", "values", "text", "rows")),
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


def ask_ahead(stream: pa.NativeFile, columns: Iterable[Sequence[pq.ColumnChunkMetaData]]) -> None:
    """Has the system read their chunks, by row group, while the first are decoded."""
    for chunk in itertools.chain(*zip(*columns, strict=True)) if sys.platform == "linux" else ():
        with suppress(OSError):
            start = _start_of(chunk)
            end = min(start + chunk.total_compressed_size, stream.size())
            for at in range(max(0, start), end, _ASKED_BYTES):
                os.posix_fadvise(stream.fileno(), at, min(_ASKED_BYTES, end - at), os.POSIX_FADV_WILLNEED)


def _start_of(chunk: pq.ColumnChunkMetaData) -> int:
    return int(min(chunk.dictionary_page_offset or chunk.data_page_offset, chunk.data_page_offset))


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
        self._start = self._at = _start_of(chunk)
        self._end, self._size = self._at + chunk.total_compressed_size, chunk.total_uncompressed_size
        _require(0 < self._at < self._end <= stream.size())
        self._skipped = 0
        """The rows of the page at `_at` that have been taken."""
        self._ready: pa.Array = pa.nulls(0)
        """The end of the last page."""
        self._words: pa.Array | None = None
        self._longest_word = 0

    def take(self, rows: int) -> pa.Array:
        if len(self._ready) < rows:
            try:
                spans = list(self._spans(self._skipped + rows))
                self._ready = self._typed(self._decoded(spans, self._keeps_codes))[self._skipped :]
            except (ValueError, OSError) as error:
                raise Declined from error
            self._skipped = -rows
            if len(self._ready) > rows:  # Decoding a page again costs less than joining two arrays.
                last = spans[-1].pages[-1]
                self._at -= last.end - last.header_at
                self._unread_rows, self._skipped = self._unread_rows + last.rows, last.rows - len(self._ready)
        some, self._ready = self._ready[:rows], self._ready[rows:] if len(self._ready) > rows else pa.nulls(0)
        self._skipped += rows
        return some

    def _spans(self, rows: int) -> Iterator[_Span]:
        """Of the next pages with values, which have at least so many."""
        least = _LONGEST_HEADER_BYTES
        while rows > 0:
            _require(rows <= self._unread_rows)
            left = self._end - self._at
            stored = np.empty(min(left, least + left * (rows + rows // 16) // self._unread_rows), np.uint8)
            self._stream.seek(self._at)
            _require(self._stream.readinto(stored) == len(stored))
            described, found = (
                np.empty((_PAGES_AT_ONCE, len(_Page._fields)), np.int64),
                np.array([_PAGES_AT_ONCE]),
            )
            how = self._is_optional, self._codec is not None
            call("parquet_find_pages", stored, len(stored), *how, rows, described, found)
            pages = list(map(_Page._make, described[: found[0]].tolist()))
            _require(pages[-1].end <= left and max(page.size for page in pages) <= self._size)
            if pages[-1].end > len(stored):
                least = max(least, pages[-1].end - pages[-1].header_at)
                pages.pop()
            for span in self._joined(pages, described, stored.data):
                if span.pages[0].kind == _DICTIONARY:
                    _require(self._at + span.pages[0].header_at == self._start and self._words is None)
                    self._learn(span)
                    continue
                held = sum(page.rows for page in span.pages)
                rows, self._unread_rows = rows - held, self._unread_rows - held
                yield span
            self._at += pages[-1].end if pages else 0
        _require(self._unread_rows >= 0)

    def _joined(self, pages: list[_Page], described: Array, stored: memoryview) -> Iterator[_Span]:
        """Zstd takes several frames at once, so the headers between them become frames to skip."""
        is_zstd, first, room = bool(self._codec and self._codec.name == "zstd"), 0, -1
        for at, page in enumerate(pages):
            if page.checksum != _ABSENT:
                _require(page.checksum == zlib.crc32(stored[page.body_at : page.end]))
            may_join = is_zstd and page.is_compressed and page.kind != _DICTIONARY
            if may_join and page.size <= room:
                skipped = page.content_at - page.header_at - _SKIPPED_FRAME.size
                _SKIPPED_FRAME.pack_into(stored, page.header_at, _SKIPPED_MAGIC, skipped)
                room -= page.size
                continue
            if at:
                yield _Span(pages[first:at], described[first:at], stored)
            first, room = at, _JOINED_BYTES - page.size if may_join else -1
        if pages:
            yield _Span(pages[first:], described[first:], stored)

    def _learn(self, span: _Span) -> None:
        self._words = self._decoded([span], False)
        if not self._width:
            offsets = np.frombuffer(self._words.buffers()[1], np.int32, len(self._words) + 1)
            self._longest_word = int(np.diff(offsets).max())

    def _decoded(self, spans: Sequence[_Span], keeps_codes: bool) -> pa.Array:
        """Strings, or integers of the values' width."""
        pages = [page for span in spans for page in span.pages]
        rows, width = sum(page.rows for page in pages), self._width or 4
        buffers: list[pa.Buffer] = [None, pa.allocate_buffer(width * (rows + 1))]
        column = _Column(self._width, keeps_codes, self._is_optional, values=buffers[1].address)
        if is_string := not (self._width or keeps_codes):
            room = sum(map(self._most_text_bytes, pages))
            _require(room < 2**31)
            buffers.append(pa.allocate_buffer(room + _SPARE_BYTES))
            column.text = buffers[2].address
            ctypes.memset(column.values, 0, 4)
        if self._words is not None:
            words, column.words = self._words.buffers(), len(self._words)
            column.word_values, column.word_text = words[1].address, words[-1].address
        for span in spans:
            contents = self._contents(span)
            call(
                "parquet_read_pages", ctypes.byref(column), contents.address, span.described, len(span.pages)
            )
        kind = pa.string() if is_string else pa.int32() if width == 4 else pa.int64()
        return pa.Array.from_buffers(kind, rows, buffers, 0)

    def _most_text_bytes(self, page: _Page) -> int:
        return page.size if page.encoding == _PLAIN else page.rows * self._longest_word

    def _contents(self, span: _Span) -> pa.Buffer:
        stored = span.stored[span.pages[0].content_at : span.pages[-1].end]
        if not (self._codec and span.pages[0].is_compressed):
            return pa.py_buffer(stored)
        size = sum(page.size for page in span.pages)
        # Arrow lets Snappy fill less than it was told to.
        _require(self._codec.name != "snappy" or _leading_number(stored) == size)
        return self._codec.decompress(stored, size)

    def _typed(self, decoded: pa.Array) -> pa.Array:
        if self._keeps_codes:
            return pa.DictionaryArray.from_arrays(decoded, self._words, safe=False)
        if not self._width:
            return decoded
        return decoded.cast(self._kind, safe=False) if self._kind.bit_width < 32 else decoded.view(self._kind)


def _require(condition: object) -> None:
    if not condition:
        raise Declined


def _leading_number(content: memoryview) -> int:
    number = 0
    for place, byte in enumerate(content[:5]):
        number |= (byte & 127) << 7 * place
        if byte < 128:
            break
    return number
