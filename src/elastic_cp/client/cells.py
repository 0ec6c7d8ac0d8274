"""Gathers rows of input into distinct cells, compactly, a bucket at a time."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from elastic_cp.model.block import Array

_ROWS_A_BUCKET = 2_000_000
_MOST_BUCKETS = 2**15
_SPREAD = 16
"""A label of the long mode goes to this many neighbouring buckets, in case it holds much of the tensor."""


@dataclass(frozen=True)
class Packed:
    """Rows sorted by bucket. Bucket b is `starts[b]:starts[b + 1]`."""

    words: list[Array]
    values: Array
    starts: Array


class CellBuckets:
    """Every row of one cell lands in the same bucket. A cell's indices are packed into 64-bit words."""

    def __init__(self, shape: Sequence[int], rows: int, least_buckets: int) -> None:
        self.count = min(max(math.ceil(rows / _ROWS_A_BUCKET), least_buckets), _MOST_BUCKETS)
        self._shape = shape
        self._by_size = sorted(range(len(shape)), key=lambda mode: -shape[mode])
        self._bits = [(size - 1).bit_length() for size in shape]
        self._words: list[list[int]] = [[]]
        for mode in self._by_size:
            if sum(self._bits[packed] for packed in self._words[-1]) + self._bits[mode] > 63:
                self._words.append([])
            self._words[-1].append(mode)

    @property
    def index_bytes(self) -> int:
        return 8 * len(self._words)

    def pack(self, indices: Sequence[Array], values: Array, wanted: range) -> Packed:
        """Keeps only the rows of the wanted buckets."""
        longest, second = self._by_size[:2]
        buckets = indices[longest] * self.count // self._shape[longest] + indices[second] % _SPREAD
        buckets = (buckets % self.count).astype(np.uint16)
        starts = np.concatenate([[0], np.cumsum(np.bincount(buckets, minlength=self.count))])
        order = np.argsort(buckets, kind="stable")[starts[wanted.start] : starts[wanted.stop]]
        words = []
        for modes in self._words:
            word = np.zeros(len(values), np.int64)
            for mode in modes:
                word <<= self._bits[mode]
                word |= indices[mode]
            words.append(word.take(order))
        return Packed(words, _narrow(values).take(order), starts - starts[wanted.start])

    def distinct(self, batches: Sequence[Packed], bucket: int) -> tuple[list[Array], Array]:
        """The bucket's cells, as one array of indices a mode, and the sum of each cell's values."""
        parts = [(batch, slice(batch.starts[bucket], batch.starts[bucket + 1])) for batch in batches]
        values = _join([batch.values[part] for batch, part in parts]).astype(np.float64)
        words = [
            _join([batch.words[word][part] for batch, part in parts]) for word in range(len(self._words))
        ]
        order = np.argsort(words[0]) if len(words) == 1 else np.lexsort(words[::-1])
        words, values = [word.take(order) for word in words], values.take(order)
        first = np.ones(len(values), bool)
        first[1:] = np.any([word[1:] != word[:-1] for word in words], axis=0)
        if not first.all():
            words, values = [word[first] for word in words], np.add.reduceat(values, np.flatnonzero(first))

        indices = {}
        for word, modes in zip(words, self._words, strict=True):
            for mode in reversed(modes):
                indices[mode] = word & (1 << self._bits[mode]) - 1
                word >>= self._bits[mode]
        return [indices[mode] for mode in range(len(self._shape))], values


def _join(parts: list[Array]) -> Array:
    """`np.concatenate` hands over the interpreter lock for each part, and there are millions of parts."""
    if len({part.dtype for part in parts}) > 1:
        return np.concatenate(parts, dtype=np.float64)
    return np.frombuffer(b"".join(part.data for part in parts), parts[0].dtype)


def _narrow(values: Array) -> Array:
    small = np.clip(values, 0, 127).astype(np.uint8)
    return small if np.array_equal(small, values) else values
