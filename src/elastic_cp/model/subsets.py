"""Some of the rows of a layer or a shard, named by one bit a row.

A matrix that is cut down to a subset has one row more, the *rest*: the sum of all the rows that are left out.
So its columns keep their sums.
"""

import functools
from typing import TypeAlias

import msgspec
import numpy as np

from elastic_cp import libraries
from elastic_cp.model.block import Array


class Subset(msgspec.Struct, frozen=True, array_like=True, dict=True):
    size: int
    """Of the whole."""
    bits: bytes
    """Little-endian, in whole words of 64."""

    @classmethod
    def of(cls, flags: Array) -> "Subset":
        bits = np.packbits(flags, bitorder="little").tobytes()
        return cls(len(flags), bits + bytes(-len(bits) % 8))

    def flags(self) -> Array:
        bits = np.frombuffer(self.bits, np.uint8)
        return np.unpackbits(bits, count=self.size, bitorder="little").view(np.bool_)

    @functools.cached_property
    def count(self) -> int:
        return int.from_bytes(self.bits, "little").bit_count()

    def take(self, whole: Array) -> Array:
        """Its rows, and then the rest."""
        rank = whole.shape[1]
        rows, rest = np.empty((self.count + 1, rank), np.float32), np.zeros(rank)
        self._call("subset_take", whole, rows[:-1], whole, rows, rest)
        rows[-1] = rest
        return rows

    def add_to(self, whole: Array, rows: Array) -> None:
        """`rows` are its own, without a rest."""
        assert whole.flags.c_contiguous and whole.flags.writeable
        self._call("subset_add", whole, rows, rows, whole)

    def _call(self, name: str, whole: Array, rows: Array, *arguments: Array) -> None:
        """A subset comes over the network, so nothing is assumed of it."""
        is_sound = len(self.bits) == -(-self.size // 64) * 8
        is_sound = is_sound and not int.from_bytes(self.bits[self.size // 8 :], "little") >> self.size % 8
        if not (is_sound and len(whole) == self.size and rows.shape == (self.count, whole.shape[1])):
            raise ValueError(
                f"{len(rows)} and {len(whole)} rows are no subset of {self.count} in {self.size}"
            )
        assert whole.dtype == rows.dtype == np.float32
        words = np.frombuffer(self.bits, np.uint64)
        libraries.call(libraries.load("model", "subsets"), name, words, *whole.shape, *arguments)


Subsets: TypeAlias = dict[int, Subset]
"""By mode. A mode that has none is meant whole."""


def taken(rows: dict[int, Array], subsets: Subsets) -> dict[int, Array]:
    return {mode: subsets[mode].take(own) if mode in subsets else own for mode, own in rows.items()}


def moved(rows: Array, source: Subset | None, target: Subset | None) -> Array:
    """One subset's rows as another of the same whole has them, with zeros for those that the first lacks.

    Both have a rest, unless they are None. The result's is zero.
    """
    if source == target:
        return rows
    given = source.flags() if source else np.ones(len(rows), np.bool_)
    wanted = target.flags() if target else np.ones(len(given), np.bool_)
    result = np.zeros((np.count_nonzero(wanted) + bool(target), rows.shape[1]), rows.dtype)
    result[np.flatnonzero(given[wanted])] = rows[np.flatnonzero(wanted[given])]
    return result
