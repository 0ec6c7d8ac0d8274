"""Cells grouped by slice, and the native loops over them."""

import contextlib
import contextvars
import ctypes
import enum
import math
from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from elastic_cp import libraries
from elastic_cp.model.block import Array, Block

LANES = 8
MOST_RANK = 256
CACHED_BYTES = 1 << 20
"""More rows outgrow the level-2 cache, so the loops fetch them ahead."""
LEAST_WHOLE_SLICES = 8
"""With fewer, a matrix product saves less than its operand costs."""
LEAST_THREAD_CELLS = 1 << 14
"""Fewer take about as long as starting a thread."""
CELLS_PER_SUM = 2
"""A thread that has sums of its own needs so many more for each of their rows."""

_threads = contextvars.ContextVar("threads", default=1)


class _Task(enum.IntEnum):
    PREDICT = 0
    PREDICT_EXACTLY = 1
    SUM_INTO_SLICES = 2
    SUM_INTO_OTHERS = 3
    TIMES_HESSIAN = 4
    THROUGH_SLICES = 5


class _Request(ctypes.Structure):
    _fields_ = (
        *((name, ctypes.c_int64) for name in ("task", "slices", "others", "width", "prefetches", "threads")),
        ("sizes", ctypes.c_int64 * 7),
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
        starts, indices = block.starts[first : last + 1] - begin, block.indices[begin:end]
        cells = math.prod(block.sizes) // max(block.sizes[block.slice_mode], 1)
        is_whole = last - first >= LEAST_WHOLE_SLICES and 0 < len(indices) == cells * (last - first)
        is_whole = (
            is_whole
            and (np.diff(starts) == cells).all()
            and np.array_equal(indices[cells:], indices[:-cells])
        )
        return (WholeSlices if is_whole else Cells)(starts, libraries.plain(np.asarray(indices, np.uint32)))

    @staticmethod
    def of_one_mode(block: Block, mode: int) -> tuple["Cells", Array]:
        """The slices by the rows of one other mode, with their values. Neighbours in a row are summed."""
        starts, rows, values = (
            block.starts.copy(),
            block.indices[:, mode].astype(np.uint32),
            block.values.astype(np.float32),
        )
        libraries.call(
            libraries.load("model", "cells"), "sum_neighbours", len(starts) - 1, starts, rows, values
        )
        return Cells(starts, rows[: starts[-1], None]), values[: starts[-1]]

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
        weights = np.ascontiguousarray(weights, np.float32)
        return [part[:, :rank] for part in self._run(_Task.SUM_INTO_OTHERS, weights, rows, others)]

    def times_hessians(self, weights: Array, moves: Array, others: Sequence[Array]) -> Array:
        """`sum_into_slices(weights * predict(moves, others), others)`, in one walk."""
        result = libraries.aligned_zeros(len(moves), _width(moves.shape[1]))
        result[:, : moves.shape[1]] = moves
        self._run(_Task.TIMES_HESSIAN, np.ascontiguousarray(weights, np.float32), result, others)
        return result[:, : moves.shape[1]]

    def through_slices(self, weights: Array, rows: Array) -> Array:
        """With one other mode: `sum_into_others` of its `sum_into_slices`, in one walk."""
        (sums,) = self._run(_Task.THROUGH_SLICES, np.ascontiguousarray(weights, np.float32), None, [rows])
        return sums[:, : rows.shape[1]]

    def sorted_by(self, other: int, size: int, values: Array) -> tuple["Cells", Array]:
        """With the rows of that other mode as the slices, and the slices as the first other mode."""
        starts = np.concatenate([[0], np.cumsum(np.bincount(self.indices[:, other], minlength=size))])
        given = len(self.starts) - 1, self.starts, self.indices.shape[1], self.indices
        values = values.astype(np.float32, copy=False)
        found = np.empty(self.indices.shape, np.uint32), np.empty(len(values), np.float32)
        libraries.call(
            libraries.load("model", "cells"), "sort_cells", *given, values, other, starts.copy(), *found
        )
        return Cells(starts, found[0]), found[1]

    def per_slice(self, numbers: Array, combine: np.ufunc = np.add) -> Array:
        """Reduces one number a cell to one a slice. An empty slice gets zero."""
        result = np.zeros(len(self.starts) - 1, numbers.dtype)
        used = self.starts[:-1] < self.starts[1:]
        result[used] = combine.reduceat(numbers, self.starts[:-1][used])
        return result

    def _run(self, task: _Task, numbers: Array, rows: Array | None, others: Sequence[Array]) -> list[Array]:
        """Returns the sums for the other modes, if the task has any."""
        assert len(numbers) == len(self.indices) and (rows is None or len(rows) == len(self.starts) - 1)
        rows, others = None if rows is None else padded(rows), [padded(other) for other in others]
        summed = others if task in (_Task.SUM_INTO_OTHERS, _Task.THROUGH_SLICES) else []
        least = LEAST_THREAD_CELLS + CELLS_PER_SUM * sum(map(len, summed))
        threads = max(1, min(_threads.get(), len(self.indices) // least))
        sums = [libraries.aligned_zeros(threads * len(other), other.shape[1]) for other in summed]
        call = _Request(
            task,
            len(self.starts) - 1,
            len(others),
            others[0].shape[1],
            sum(other.nbytes for other in others) > CACHED_BYTES,
            threads,
            tuple(map(len, others)),
            *map(libraries.address, (self.starts, self.indices, numbers, rows)),
            tuple(other.ctypes.data for other in others),
            tuple(part.ctypes.data for part in sums),
        )
        libraries.load("model", "cells").run_cells(ctypes.byref(call))
        return [part[: len(part) // threads] for part in sums]


class WholeSlices(Cells, frozen=True, eq=False):
    """Every cell of each slice, in the same order in all. The loops are then matrix products."""

    latest: list[Array] = []
    """The last products, and then copies of the rows that they are of."""

    def predict(self, rows: Array, others: Sequence[Array], exactly: bool = False) -> Array:
        kind = np.float64 if exactly else np.float32
        rank = min(rows.shape[1], others[0].shape[1])  # Either may be padded.
        return np.ravel(rows[:, :rank].astype(kind, copy=False) @ self._products(others, kind)[:, :rank].T)

    def sum_into_slices(self, weights: Array, others: Sequence[Array]) -> Array:
        return np.asarray(self._by_slice(weights) @ self._products(others, np.float32))

    def sum_into_others(self, weights: Array, rows: Array, others: Sequence[Array]) -> list[Array]:
        cells = each_alone(self.indices[: self.starts[1]])
        return cells.sum_into_others(np.ones(self.starts[1]), self._by_slice(weights).T @ rows, others)

    def _by_slice(self, weights: Array) -> Array:
        return weights.astype(np.float32, copy=False).reshape(-1, self.starts[1])

    def _products(self, others: Sequence[Array], kind: type) -> Array:
        indices = self.indices[: self.starts[1]]
        if kind is np.float64:
            return products_at(indices, [other.astype(kind) for other in others])
        if not (self.latest and all(map(np.array_equal, others, self.latest[1:]))):
            self.latest[:] = products_at(indices, others).astype(kind, copy=False), *map(np.copy, others)
        return self.latest[0]


def each_alone(indices: Array) -> Cells:
    """Each cell as a slice of its own."""
    return Cells(np.arange(len(indices) + 1), indices)


def products_at(indices: Array, others: Sequence[Array]) -> Array:
    """For each cell, the elementwise product of its rows."""
    if others[0].shape[1] % LANES or others[0].dtype != np.float32:  # The loop would copy every row.
        return np.asarray(math.prod(x.take(at, axis=0) for x, at in zip(others, indices.T, strict=True)))
    return each_alone(indices).sum_into_slices(np.ones(len(indices), np.float32), others)


@contextlib.contextmanager
def denormals_flushed() -> Iterator[None]:
    """In this thread, NumPy and BLAS included. They would slow every product that they occur in."""
    library = libraries.load("model", "cells")
    before = libraries.call(library, "flush_denormals", 1)
    try:
        yield
    finally:
        libraries.call(library, "flush_denormals", before)


@contextlib.contextmanager
def on_threads(count: int) -> Iterator[None]:
    """The loops that this thread calls may use so many cores. Their results do not depend on timing."""
    token = _threads.set(count)
    try:
        yield
    finally:
        _threads.reset(token)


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
