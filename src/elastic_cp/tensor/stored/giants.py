"""The rows of a label that has too many to be unpacked at once, as a cash card has.

They are partitioned into parts by the columns in which rows are compared, so a row's rivals are all in its
part. A part that is too large is partitioned again, unless copies of a few rows or keys make it so.
"""

import contextlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.paging.pool import Page, Pool, SpillError, Writer
from elastic_cp.tensor.labelling.labels import Labels, offsets_of
from elastic_cp.tensor.stored import long_keys
from elastic_cp.tensor.stored.columns import VALUE, described, pack, unpack, widened
from elastic_cp.tensor.stored.file_format import Heads
from elastic_cp.tensor.stored.rows import Rows, prefixes
from elastic_cp.tensor.tiles import bucket_parts
from elastic_cp.tensor.tiles.tile import Tile
from elastic_cp.tensor.tiles.tile_buffer import KEY_BYTES_A_ROW, Bucket, most_opened_rows

PARTS = 128
UNPACKED_WEIGHT = 4
"""A row that is being changed takes as much memory as so many that are being opened."""
_WIDEST = 8
"""Of the types of values. Equal ones may come in several."""


def most_rows(pool: Pool) -> int:
    return int(min(most_opened_rows(pool) / UNPACKED_WEIGHT, 1 << 62))


def among(heads: Iterable[tuple[Labels, Array]], most: int) -> list[int]:
    """The rising hashes that have more than so many rows. Takes labels with the rows of each."""
    hashes, rows = _by_hash(heads)
    return list(hashes[rows > most].tolist())


def in_ranges(bucket: Bucket, pool: Pool) -> Iterable[Bucket]:
    """Buckets are sized by their rows. This cuts one whose long keys are too many bytes to unpack at once."""
    if bucket.key_bytes <= (most := KEY_BYTES_A_ROW * most_rows(pool)):
        return [bucket]
    hashes, sizes = _by_hash(
        (tile.labels, np.diff(long_keys.or_blank(tile.long_keys, tile.rows).values[offsets_of(tile.lengths)]))
        for tile in bucket
    )
    # By the middle of its bytes, a label with many gets a range to itself.
    found, parts = np.unique((2 * np.cumsum(sizes) - sizes) // most, return_inverse=True)

    def part_of(tile: Tile) -> Callable[[Array, bucket_parts.Field], Array]:
        own = parts[hashes.searchsorted(prefixes(tile.labels))]
        return lambda places, _: own.take(places)

    return bucket_parts.partitioned(bucket, part_of, len(found), most_rows(pool), pool)


def _by_hash(sized: Iterable[tuple[Labels, Array]]) -> tuple[Array, Array]:
    """The labels' rising hashes, and the sum of the sizes of each."""
    hashes, sizes = zip(*((prefixes(labels), own.copy()) for labels, own in sized), strict=True)
    found, places = np.unique(np.concatenate(hashes), return_inverse=True)
    return found, np.bincount(places, np.concatenate(sizes))


class _Packed(msgspec.Struct, array_like=True):
    heads: bytes
    has_texts: bool
    columns: list[tuple[bytes, int, int]]
    value_type: int
    keys: bytes

    @staticmethod
    def of(rows: Rows) -> "_Packed":
        columns = [(data.tobytes(), least, greatest) for data, least, greatest in map(pack, rows.columns)]
        heads, keys = Heads(rows.labels, rows.lengths).pack(), long_keys.pack(rows.long_keys)
        return _Packed(
            heads.tobytes(), rows.labels.text is not None, columns, rows.value_type, keys.tobytes()
        )

    def rows(self) -> Rows:
        labels, lengths = Heads.unpack(np.frombuffer(self.heads, np.uint8), is_text=self.has_texts)
        size = int(lengths.sum())
        columns = [
            unpack(described(np.frombuffer(data, np.uint8), 0, *ends), size) for data, *ends in self.columns
        ]
        keys = long_keys.unpack(np.frombuffer(self.keys, np.uint8), 0, size)
        return Rows(labels, lengths, size, columns, self.value_type, keys)


class Partitioned:
    """Rows that wait on the disk, by part."""

    def __init__(self, columns: Sequence[int], pool: Pool, depth: int = 0) -> None:
        """Rows that are equal in `columns` and in their long keys get the same part."""
        self.sizes = np.zeros(PARTS, np.int64)
        """In rows, of which one with a very long key counts as several."""
        self._columns, self._pool, self._writer = columns, pool, Writer(pool)
        self._pages: list[list[Page]] = [[] for _ in range(PARTS)]
        self._depth = depth

    def add(self, rows: Rows) -> None:
        if not rows.size:
            return
        hashes, pages = long_keys.or_blank(rows.long_keys, rows.size).hashes(), []
        columns = (
            widened(rows.columns[at], rows.value_type, _WIDEST) if at == VALUE else rows.columns[at]
            for at in self._columns
        )
        for numbers in (*columns, *range(self._depth)):
            hashes = Labels(hashes.view(np.int64) ^ numbers).hashes()
        for part, own in rows.split((hashes % PARTS).astype(np.uint8)):
            pages.append(Page(np.frombuffer(msgspec.msgpack.encode(_Packed.of(own)), np.uint8)))
            self._pages[part].append(pages[-1])
            self.sizes[part] += _size(own)
        with contextlib.suppress(SpillError):  # Then they wait in memory.
            self._writer.spill(pages)

    def rows(self, parts: range) -> list[Rows]:
        return self._unpacked([page for part in parts for page in self._pages[part]])

    def runs(self, parts: range, most: int) -> Iterator[Rows]:
        """The same rows in their order, about so many at a time."""
        waiting, size = list[Rows](), 0
        for page in (page for part in parts for page in self._pages[part]):
            waiting += self._unpacked([page])
            if (size := size + _size(waiting[-1])) >= most:
                run, waiting, size = Rows.union(waiting), [], 0
                yield run
        if waiting:
            yield Rows.union(waiting)

    def again(self, parts: range, most: int) -> "Partitioned":
        partitioned = Partitioned(self._columns, self._pool, self._depth + 1)
        for run in self.runs(parts, most):
            partitioned.add(run)
        return partitioned

    def _unpacked(self, pages: list[Page]) -> list[Rows]:
        return [msgspec.msgpack.decode(own.data, type=_Packed).rows() for own in self._pool.fetch(pages)()]


def _size(rows: Rows) -> int:
    return max(rows.size, long_keys.text_bytes(rows.long_keys) // KEY_BYTES_A_ROW)


class Group(NamedTuple):
    partitioned: tuple[Partitioned, Partitioned, Partitioned]
    """The new rows, their stored rivals, and the rows of the files that are replaced."""
    parts: range
    is_crowded: bool
    """Then it has too many rows to unpack at once, but few that differ."""


def groups(partitioned: tuple[Partitioned, Partitioned, Partitioned], most: int) -> Iterator[Group]:
    """Each has the same parts of all. The other parts' sizes tell how many rows of a large one differ."""
    sizes = np.sum([own.sizes for own in partitioned], axis=0)
    for parts in _neighbours(sizes.tolist(), most):
        size = int(sizes[parts].sum())
        if size > most and sizes.sum() - size > most * (PARTS - 1):
            new, stored, replaced = (own.again(parts, most) for own in partitioned)
            yield from groups((new, stored, replaced), most)
        else:
            yield Group(partitioned, parts, size > most)


def _neighbours(sizes: Sequence[int], most: int) -> Iterator[range]:
    """Parts that together have at most so many rows, or else single ones."""
    first = rows = 0
    for part, size in enumerate(sizes):
        if rows and rows + size > most:
            yield range(first, part)
            first, rows = part, 0
        rows += size
    yield range(first, PARTS)
