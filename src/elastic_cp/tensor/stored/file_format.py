"""A file of tiles. docs/formats.md describes the format.

It begins with `ECPT` and the format's number. Then come sections, and last the index. The first section has
each tile's heads: its labels in the order of their hashes, and the number of rows of each. Each column then
has a section, with a packed part for each tile, so that a reader takes only the columns that it needs. The
last section has a part for each column, with its list of labels. The file's sums may follow it.
Every part has a checksum.
"""

import functools
import itertools
import struct
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import xxhash

from elastic_cp.errors import ElasticError
from elastic_cp.model.block import Array
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.labelling.labels import Labels, offsets_of
from elastic_cp.tensor.stored.columns import Column, bits_for, pack

FORMAT = 3
"""Format 2 has no incomplete rows. Format 1 also has the long keys in a list, as if they were labels."""
HEADS = -1
"""The sections of the columns have their numbers."""

TILE = np.dtype([(name, "<i8") for name in ("first_hash", "last_hash", "rows", "value_type")])
PART = np.dtype([("size", "<i8"), ("checksum", "<u8"), ("least", "<i8"), ("greatest", "<i8")])
_HEADER = struct.Struct("<4sI")
_LABELS = struct.Struct("<QQ")
"""Their number, and the size before compression."""
_IN_BITS = 1 << 63
"""Marks the number of heads that are packed in bits."""
_BITS_START = struct.Struct("<QQqQQQ16s")
"""As in `native/blocks/heads.c`."""


class Span(msgspec.Struct, frozen=True, array_like=True):
    """Neighbouring parts."""

    offset: int
    sizes: tuple[int, ...]
    checksums: tuple[int, ...]

    @staticmethod
    def joined(spans: Iterable["Span"]) -> "Span":
        """That of their bytes, once those have been put one after another."""
        parts = [part for own in spans for part in zip(own.sizes, own.checksums, strict=True)]
        return Span(0, tuple(size for size, _ in parts), tuple(checksum for _, checksum in parts))

    @property
    def extent(self) -> tuple[int, int]:
        return self.offset, sum(self.sizes)

    def split(self, data: Array) -> list[Array]:
        ends = itertools.pairwise(itertools.accumulate(self.sizes, initial=0))
        return [data[start:end] for start, end in ends]

    def matches(self, data: Array) -> bool:
        return len(data) == sum(self.sizes) and tuple(map(checksum, self.split(data))) == self.checksums


class Index(msgspec.Struct, frozen=True, dict=True):
    format: int
    long_column: Column
    columns: tuple[Column, ...]
    tile_table: bytes
    part_table: bytes
    """In the order of the file."""

    @staticmethod
    def decode(data: Array) -> "Index":
        if not 1 <= (number := msgspec.msgpack.decode(data.data, type=_Numbered).format) <= FORMAT:
            raise ElasticError(f"a dataset's file has format {number}; this release reads 1 to {FORMAT}")
        return msgspec.msgpack.decode(data.data, type=Index)

    @property
    def header(self) -> Array:
        return np.frombuffer(_HEADER.pack(b"ECPT", self.format), np.uint8)

    @functools.cached_property
    def long_key_column(self) -> int | None:
        return next((at for at, column in enumerate(self.columns) if column.has_long_keys), None)

    @functools.cached_property
    def tiles(self) -> Array:
        return np.frombuffer(self.tile_table, TILE)

    @functools.cached_property
    def first_rows(self) -> Array:
        return offsets_of(self.tiles["rows"])

    def parts(self, section: int) -> Array:
        return self._parts[(section + 1) * len(self.tiles) :][: len(self.tiles)]

    @functools.cached_property
    def ranges(self) -> list[tuple[int, int]]:
        """Each column's least and greatest number."""
        sections = map(self.parts, range(len(self.columns)))
        return [(int(parts["least"].min()), int(parts["greatest"].max())) for parts in sections]

    def tiles_between(self, low: int, high: int) -> range:
        first = int(np.searchsorted(self.tiles["last_hash"], low))
        return range(first, int(np.searchsorted(self.tiles["first_hash"], high)))

    def rows_between(self, low: int, high: int) -> int:
        """At most."""
        tiles = self.tiles_between(low, high)
        return int(self.tiles["rows"][tiles.start : tiles.stop].sum())

    def bytes_between(self, columns: Iterable[int], low: int, high: int) -> int:
        """At most."""
        tiles = self.tiles_between(low, high)
        return sum(int(self.parts(column)["size"][tiles.start : tiles.stop].sum()) for column in columns)

    def span(self, section: int, tiles: range) -> Span:
        first = (section + 1) * len(self.tiles) + tiles.start
        own, offset = self._parts[first : first + len(tiles)], int(self._offsets[first])
        return Span(_HEADER.size + offset, tuple(own["size"].tolist()), tuple(own["checksum"].tolist()))

    def span_of_list(self, column: int) -> Span:
        return self.span(len(self.columns), range(column, column + 1))

    @property
    def sums(self) -> Span | None:
        """The part after the lists, if there is one. `file_sums.py` packs it."""
        return span if (span := self.span_of_list(len(self.columns))).sizes else None

    @functools.cached_property
    def _parts(self) -> Array:
        return np.frombuffer(self.part_table, PART)

    @functools.cached_property
    def _offsets(self) -> Array:
        return offsets_of(self._parts["size"])


class _Numbered(msgspec.Struct):
    format: int


class Heads(NamedTuple):
    labels: Labels
    lengths: Array
    """uint32. Empty in a column's list."""

    def pack(self) -> Array:
        labels = self.labels
        own = (
            [labels.values]
            if labels.text is None
            else [np.diff(labels.values).astype(np.uint32), labels.text]
        )
        plain = b"".join(each.tobytes() for each in (*own, self.lengths))
        packed = _LABELS.pack(len(labels), len(plain)) + pa.Codec("zstd", 1).compress(plain, asbytes=True)
        return np.frombuffer(packed, np.uint8)

    def pack_bits(self) -> Array | None:
        """The form that is quick to read, unless the labels have over 16 different bytes.

        It has a packed column of the integers or of the texts' lengths, one of the rows, and 4 bits a letter.
        """
        labels, letters, count = self.labels, np.zeros(16, np.uint8), len(self.labels)
        text = np.empty(0 if labels.text is None else -(-len(labels.text) // 2), np.uint8)
        if labels.text is not None:
            call(
                "heads_pack_text",
                labels.text,
                len(labels.text),
                letters,
                found := np.zeros(1, np.int64),
                text,
            )
            if found[0] > len(letters):
                return None
        numbers = labels.values if labels.text is None else np.diff(labels.values)
        columns = [pack(own.astype(np.int64, copy=False)) for own in (numbers, self.lengths)]
        size = labels.values.nbytes + self.lengths.nbytes + (0 if labels.text is None else len(labels.text))
        ranges = (each for _, least, greatest in columns for each in (least, bits_for(least, greatest)))
        start = np.frombuffer(_BITS_START.pack(count | _IN_BITS, size, *ranges, letters.tobytes()), np.uint8)
        return np.concatenate([start, *(packed for packed, _, _ in columns), text])

    @staticmethod
    def unpacked_bytes(part: Array) -> int:
        return int(_LABELS.unpack_from(part.data)[1])

    @staticmethod
    def count_in_bits(part: Array) -> int:
        """Its labels, or 0 unless it is packed in bits."""
        return max(0, int(_LABELS.unpack_from(part.data)[0]) - _IN_BITS)

    @staticmethod
    def unpack(part: Array, *, is_text: bool) -> "Heads":
        count, size = _LABELS.unpack_from(part.data)
        if count & _IN_BITS:
            count -= _IN_BITS
            call("heads_unpack", part, count, int(is_text), plain := np.empty(size, np.uint8))
            end = (first := 8 * (count + is_text)) + 4 * count
            labels = Labels(plain[:first].view(np.int64), plain[end:] if is_text else None)
            return Heads(labels, plain[first:end].view(np.uint32))
        plain = np.frombuffer(
            pa.Codec("zstd").decompress(part.data[_LABELS.size :], size, asbytes=True), np.uint8
        )
        if not is_text:
            return Heads(Labels(plain[: 8 * count].view(np.int64)), plain[8 * count :].view(np.uint32))
        offsets = offsets_of(plain[: 4 * count].view(np.uint32))
        end = 4 * count + int(offsets[-1])
        return Heads(Labels(offsets, plain[4 * count : end]), plain[end:].copy().view(np.uint32))


def texts_in_runs(listed: Array, ends: Iterable[int]) -> Iterator[Labels]:
    """Unpacks a list of texts from each of these rising places to the next. The first is 0."""
    count, _ = _LABELS.unpack_from(listed.data)
    with pa.CompressedInputStream(pa.BufferReader(listed.data[_LABELS.size :]), "zstd") as stream:
        lengths = np.frombuffer(stream.read(4 * count), np.uint32)
        for first, end in itertools.pairwise(ends):
            offsets = offsets_of(lengths[first:end])
            yield Labels(offsets, np.frombuffer(stream.read(int(offsets[-1])), np.uint8))


def checksum(part: Array) -> int:
    return xxhash.xxh3_64_intdigest(part.data)
