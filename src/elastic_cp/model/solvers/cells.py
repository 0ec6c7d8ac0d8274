"""Cells grouped by slice, and the native loops over them."""

import ctypes
import enum
from collections.abc import Sequence

import msgspec
import numpy as np

from elastic_cp import libraries
from elastic_cp.model.block import Array, Block

LANES = 8
MOST_RANK = 256


class _Task(enum.IntEnum):
    PREDICT = 0
    PREDICT_EXACTLY = 1
    SUM_INTO_SLICES = 2
    SUM_INTO_OTHERS = 3


class _Call(ctypes.Structure):
    _fields_ = (
        *((name, ctypes.c_int64) for name in ("task", "slices", "others", "vectors")),
        *((name, ctypes.c_void_p) for name in ("starts", "indices", "numbers", "slice_rows")),
        *((name, ctypes.c_void_p * 7) for name in ("rows", "sums")),
    )


class Cells(msgspec.Struct, frozen=True, eq=False):
    """Some cells in a run of slices. A cell may appear more than once."""

    starts: Array
    """int64, from 0: slice i holds cells `starts[i]:starts[i + 1]`."""
    indices: Array
    """uint32, (cells, modes - 1)."""

    @classmethod
    def of_slices(cls, block: Block, first: int, last: int) -> "Cells":
        """The nonzeros of slices `first:last`."""
        begin, end = block.starts[first], block.starts[last]
        return cls(
            block.starts[first : last + 1] - begin, block.indices[begin:end].astype(np.uint32, order="C")
        )

    def predict(self, rows: Array, others: Sequence[Array], exactly: bool = False) -> Array:
        """The model at each cell, computed in float32, or in float64 if `exactly`."""
        m = np.empty(len(self.indices), np.float64 if exactly else np.float32)
        self._run(_Task.PREDICT_EXACTLY if exactly else _Task.PREDICT, m, rows, others)
        return m

    def sum_into_slices(self, weights: Array, others: Sequence[Array]) -> Array:
        """The gradient of `weights @ predict(rows, others)` with respect to `rows`."""
        rank = others[0].shape[1]
        sums = np.empty((len(self.starts) - 1, _width(rank)), np.float32)
        self._run(_Task.SUM_INTO_SLICES, np.ascontiguousarray(weights, np.float32), sums, others)
        return sums[:, :rank]

    def sum_into_others(self, weights: Array, rows: Array, others: Sequence[Array]) -> list[Array]:
        """The gradient of `weights @ predict(rows, others)` with respect to each of `others`."""
        rank = rows.shape[1]
        sums = [libraries.aligned_zeros(len(other), _width(rank)) for other in others]
        self._run(_Task.SUM_INTO_OTHERS, np.ascontiguousarray(weights, np.float32), rows, others, sums)
        return [part[:, :rank] for part in sums]

    def per_slice(self, numbers: Array, combine: np.ufunc = np.add) -> Array:
        """Reduces one number a cell to one a slice. An empty slice gets zero."""
        result = np.zeros(len(self.starts) - 1, numbers.dtype)
        used = self.starts[:-1] < self.starts[1:]
        result[used] = combine.reduceat(numbers, self.starts[:-1][used])
        return result

    def _run(
        self, task: _Task, numbers: Array, rows: Array, others: Sequence[Array], sums: Sequence[Array] = ()
    ) -> None:
        assert len(numbers) == len(self.indices) and len(rows) == len(self.starts) - 1
        rows, others = padded(rows), [padded(other) for other in others]
        call = _Call(
            task,
            len(rows),
            len(others),
            rows.shape[1] // LANES,
            *(array.ctypes.data for array in (self.starts, self.indices, numbers, rows)),
            tuple(other.ctypes.data for other in others),
            tuple(part.ctypes.data for part in sums),
        )
        libraries.load("model", "cells").run_cells(ctypes.byref(call))


def padded(rows: Array) -> Array:
    """The rows as the loops read them: float32, and filled with zeros to a whole number of vectors."""
    count, rank = rows.shape
    if rank % LANES == 0:
        return np.ascontiguousarray(rows, dtype=np.float32)
    result = libraries.aligned_zeros(count, _width(rank))
    result[:, :rank] = rows
    return result


def aligned(rows: Array) -> Array:
    """A float32 copy that starts on a cache line, so that no vector straddles two."""
    result = libraries.aligned_zeros(*rows.shape)
    result[:] = rows
    return result


def _width(rank: int) -> int:
    return -(-rank // LANES) * LANES
