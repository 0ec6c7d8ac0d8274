"""A factor's rows without their zeros. A rider has about five of 32 components."""

from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from elastic_cp import libraries
from elastic_cp.model.block import Array

WORD = 32


class SparseRows(msgspec.Struct, frozen=True, eq=False):
    rank: int
    patterns: np.ndarray
    """uint32, (rows, words): a bit for each entry that is not zero, from the lowest."""
    values: np.ndarray
    """float32: those entries, row after row."""

    def __post_init__(self) -> None:
        """Rows come from disks and over the network, and native code reads a value for each bit."""
        patterns, values = self.patterns, self.values
        is_sound = patterns.dtype == np.uint32 and values.dtype == np.float32 and values.ndim == 1
        is_sound = is_sound and self.rank > 0 and patterns.shape[1:] == (-(-self.rank // WORD),)
        is_sound = is_sound and not int(patterns[:, -1].max(initial=0)) >> (self.rank % WORD or WORD)
        if not (is_sound and _count_bits(patterns) == len(values)):
            raise ValueError(f"{len(values)} values do not fit these patterns of rank {self.rank}")

    def __len__(self) -> int:
        return len(self.patterns)

    @classmethod
    def joined(cls, parts: Sequence["SparseRows"]) -> "SparseRows":
        patterns, values = [each.patterns for each in parts], [each.values for each in parts]
        return cls(parts[0].rank, np.concatenate(patterns), np.concatenate(values))

    def dense(self) -> Array:
        return self._into(np.zeros((len(self), self.rank), np.float32), "sparse_unpack")

    def norms(self) -> Array:
        """Each column's sum, and below it that of its squares."""
        return self._into(np.zeros((2, self.rank)), "sparse_norms")

    def scaled_columns(self, order: Array, scales: Array) -> Array:
        """(rank, rows), with the rows in this order."""
        places = np.empty(len(self), np.int64)
        places[order] = np.arange(len(self))
        columns = np.zeros((self.rank, len(self)), np.float32)
        return self._into(columns, "sparse_columns", places, scales.astype(np.float64))

    def continued(self, known: Array, wanted: Array, totals: Array, places: Array) -> Array:
        """Dense rows with these `totals` for the `wanted` keys, from the shares of those that are `known`.

        Keys are rising uint64. Column i goes to `places[i]`, and every entry is positive.
        """
        out, totals = np.empty((len(wanted), self.rank), np.float32), totals.astype(np.float64)
        return self._into(out, "sparse_continue", known, wanted, len(wanted), totals, places)

    def runs(self, length: int) -> Iterator["SparseRows"]:
        end = 0
        for first in range(0, len(self), length):
            patterns = self.patterns[first : first + length]
            start, end = end, end + _count_bits(patterns)
            yield SparseRows(self.rank, patterns, self.values[start:end])

    def _into(self, out: Array, name: str, *arguments: Array | int) -> Array:
        _call(name, self.patterns, self.values, len(self), self.rank, *arguments, out)
        return out


def without_zeros(rows: Array) -> SparseRows | None:
    """None unless the rows are float32, and most entries are zero."""
    if rows.dtype != np.float32 or not rows.size:
        return None
    (count, rank), most, found = rows.shape, rows.size // 2, np.zeros(1, np.int64)
    patterns, values = np.empty((count, -(-rank // WORD)), np.uint32), np.empty(most + rank, np.float32)
    _call("sparse_pack", rows, count, rank, most, patterns, values, found)
    return SparseRows(rank, patterns, values[: found[0]]) if found[0] <= most else None


def _count_bits(patterns: Array) -> int:
    return int(np.bitwise_count(patterns).sum(dtype=np.int64))


def _call(name: str, *arguments: object) -> None:
    libraries.call(libraries.load("model", "poisson"), name, *arguments)
