"""Gathers rows of input into distinct cells, compactly, a bucket at a time."""

import itertools
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from elastic_cp import libraries
from elastic_cp.libraries import address
from elastic_cp.model.block import Array
from elastic_cp.tensor.labelling.labels import offsets_of

_ROWS_A_BUCKET = 2_000_000
_MOST_RANGES = 2**15
_SPREAD = 16
"""A label of the long mode goes to this many neighbouring buckets, in case it holds much of the tensor."""
_KEY_BITS = 63
_GROUP_BITS = 10
"""Repeats are found within a group of a bucket, whose hash table then stays in the cache."""
_SLOTS_A_ROW = 4
CELLS_AT_ONCE = 1 << 18
"""Fewer, and threads queue for the interpreter lock; more, and the arrays leave the cache."""
_NARROW_ROWS, _NARROW_CELLS = 1 << 16, 1 << 14
"""The same two for a single thread, whose bucket then stays in its core's cache with the factor's rows."""


@dataclass(frozen=True)
class Packed:
    """Rows sorted by bucket. Bucket b is `starts[b]:starts[b + 1]`."""

    starts: Array
    keys: Array
    values: Array | None
    """None if they are counts that fit into the keys."""


class CellBuckets:
    """Every row of one cell lands in the same bucket.

    A row's key is one or more 64-bit words: its indices, from the longest mode to the shortest, and then
    its value if that is a count that fits into the bits left over.
    """

    def __init__(self, shape: Sequence[int], rows: int, least_buckets: int, *, narrow: bool = False) -> None:
        """`narrow` buckets are for one thread that holds all the rows. They spread no label."""
        rows_a_bucket, self._spread, self._cells_at_once = (
            (_NARROW_ROWS, 1, _NARROW_CELLS) if narrow else (_ROWS_A_BUCKET, _SPREAD, CELLS_AT_ONCE)
        )
        self._ranges = min(max(math.ceil(rows / rows_a_bucket), least_buckets), _MOST_RANGES)
        self.count = self._ranges + self._spread - 1
        self._long_size = max(shape)
        self._by_size = sorted(range(len(shape)), key=lambda mode: -shape[mode])
        places, word, free_bits = [], 0, _KEY_BITS
        for mode in self._by_size:
            bits = (shape[mode] - 1).bit_length()
            if bits > free_bits:
                word, free_bits = word + 1, _KEY_BITS
            free_bits -= bits
            places.append((word, free_bits, bits))
        self._words, self._value_bits = word + 1, free_bits
        self._layout = np.array(places, np.int64), len(shape), self._words

        # A bucket holds a narrow range of the long mode, so the top bits that differ make its groups.
        long_rows = min(math.ceil(self._long_size * self._spread / self._ranges), self._long_size)
        shift = max(places[0][1] + (long_rows - 1).bit_length() - _GROUP_BITS, 0 if word else free_bits)
        self._grouping = np.array([self._words, free_bits, shift, 2**_GROUP_BITS], np.int64)

    def row_bytes(self, batches: Sequence[Packed]) -> int:
        """What a row takes, if the values are like those of these batches."""
        return 8 * self._words + max(map(_value_bytes, batches), default=0)

    def pack(self, indices: Sequence[Array], values: Array, wanted: range) -> Packed:
        """Keeps only the rows of the wanted buckets. The indices must lie within the shape."""
        columns = [np.ascontiguousarray(indices[mode], np.int64) for mode in self._by_size]
        buckets, rows = np.empty(len(values), np.uint16), np.zeros(self.count, np.int64)
        spreading = self._long_size, self._ranges, columns[1], self._spread
        _call("choose_buckets", columns[0], *spreading, len(values), buckets, rows)
        rows[: wanted.start] = rows[wanted.stop :] = 0
        starts = offsets_of(rows)

        keys = np.empty((starts[-1], self._words), np.int64)
        apart = None if self._fit_into_keys(values) else np.empty(len(keys))
        sources = np.array([address(column) for column in columns], np.uintp), values.astype(np.float64)
        chosen = buckets, len(values), wanted.start, wanted.stop
        _call("pack", *self._layout, *sources, *chosen, starts.copy(), keys, apart)
        return Packed(starts, keys, None if apart is None else _narrow(apart))

    def _fit_into_keys(self, values: Array) -> bool:
        if values.min(initial=0) < 0 or float(values.max(initial=0)) >= 2**self._value_bits:
            return False
        return values.dtype.kind != "f" or np.array_equal(values, np.floor(values))

    def cells(self, batches: "Batches", bucket: int) -> Iterator[tuple[list[Array], Array]]:
        """The bucket's cells, some at a time: one array of indices a mode, and their sums, which may be 0."""
        for records in itertools.starmap(self._summed_records, self._parts(batches, bucket)):
            for start in range(0, len(records), self._cells_at_once):
                some = records[start : start + self._cells_at_once]
                indices, values = np.empty((len(self._by_size), len(some)), np.int64), np.empty(len(some))
                count = _call("unpack", *self._layout, some, len(some), indices, values)
                by_mode = dict(zip(self._by_size, indices[:, :count], strict=True))
                yield [by_mode[mode] for mode in sorted(by_mode)], values[:count]

    def _parts(self, batches: "Batches", bucket: int) -> Iterator[tuple["Batches", int]]:
        """A narrow bucket that holds much of the tensor is spread only now, to bound its records."""
        spans = [
            (own, slice(*own.starts[bucket : bucket + 2])) for own in batches.packed if self._spread == 1
        ]
        if sum(span.stop - span.start for _, span in spans) <= _ROWS_A_BUCKET:
            yield batches, bucket
            return
        word, shift, bits = self._layout[0][1].tolist()
        parts = min(_SPREAD, 2**bits)

        def part_of(own: Packed, span: slice, part: int) -> Packed:
            rows = span.start + np.flatnonzero(own.keys[span, word] >> shift & (parts - 1) == part)
            values = None if own.values is None else own.values[rows]
            return Packed(np.array([0, len(rows)], np.int64), own.keys[rows], values)

        for part in range(parts):
            yield Batches([part_of(own, span, part) for own, span in spans]), 0

    def _summed_records(self, batches: "Batches", bucket: int) -> Array:
        source = self._grouping, batches.structs, len(batches.structs), bucket
        rows = np.zeros(2**_GROUP_BITS, np.int64)
        _call("count_groups", *source, rows)
        starts = offsets_of(rows)
        records = np.empty((starts[-1], self._words + 1), np.int64)
        _call("gather", *source, starts.copy(), records)
        if (records[:, -1] < 0).any():
            # Whether values cancel depends on the order of adding them. A fit's is that of their bits.
            groups = np.repeat(np.arange(len(rows)), rows)
            records = records[np.lexsort((records[:, -1].view(np.uint64), groups))]
        slots = np.empty(_SLOTS_A_ROW * rows.max(), np.uintp)
        _call("sum_repeats", self._grouping, starts, records, _SLOTS_A_ROW, slots)
        return records


class Batches:
    """One or more packed batches, as the native loops read them."""

    def __init__(self, batches: Sequence[Packed]) -> None:
        self.packed = batches
        self.structs = np.array(
            [(*map(address, (b.starts, b.keys, b.values)), _value_bytes(b)) for b in batches], np.uint64
        )


def _value_bytes(batch: Packed) -> int:
    return 0 if batch.values is None else batch.values.itemsize


def _narrow(values: Array) -> Array:
    with np.errstate(over="ignore"):
        narrow = values.astype(np.float32)
    return narrow if np.array_equal(narrow, values) else values


def _call(name: str, *arguments: object) -> int:
    return libraries.call(libraries.load("tensor", "matching"), name, *arguments)
