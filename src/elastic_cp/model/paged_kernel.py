"""The Poisson kernel on a paged block: the native code sees one window of slices after another."""

import functools
import math
from collections.abc import Iterator, Sequence

import numpy as np

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.kernel import Kernel, _library
from elastic_cp.model.paging.paged import as_paged

_GLIMPSE = 4096
"""The leading entries, by which the kernel chooses its loop."""


def kernel_for(block: Block, rank: int, unit: float = 1.0, threads: int = 1) -> Kernel:
    """Paged rows need a paged block."""
    kind = Kernel if as_paged(block.indices) is None else PagedKernel
    return kind(block, rank, unit, threads=threads)


class PagedKernel(Kernel):
    """A window lies within one page of each array, unless it is a single slice. It does not anneal."""

    def __init__(self, block: Block, rank: int, unit: float = 1.0, *, threads: int = 1) -> None:
        leading = run_of_slices(block, 0, int(np.searchsorted(block.starts[:-1], _GLIMPSE)))
        super().__init__(leading, rank, unit, threads=threads)
        self._mask = block.mask
        # Copies have read-ahead of their own.
        self._starts, self._indices, self._values = block.starts, block.indices.copy(), block.values.copy()
        self._rows: Array | None = None
        self._counts: Array | None = None
        self._slices, self._next = len(block.starts) - 1, 0

    def set_slices(self, rows: Array, exposure: Array, counts: Array | None = None) -> None:
        super().set_slices(rows[:0], exposure)
        self._rows, self._counts, self._slices = rows, counts, len(rows)

    def forget_slices(self) -> None:
        super().forget_slices()
        self._rows, self._counts, self._slices = None, None, len(self._starts) - 1

    @functools.cached_property
    def _longest_slice(self) -> int:
        """A mini-batch may span any number of windows, so its sums get the room that a long slice needs."""
        return int(self._starts[-1])

    @property
    def cursor(self) -> int:
        return self._next

    def seek(self, slice_index: int) -> None:
        self._next = slice_index

    def advance(self, entries: int) -> int:
        starts, done = self._starts, 0
        if not starts[self._slices]:
            return 0
        # Empty slices go along, as they do within a window.
        while done < entries or (done and self._next < self._slices and self._is_empty(self._next)):
            first = self._next if self._next < self._slices else 0
            end = self._show(first, self._slices)
            if held := int(starts[end] - starts[first]):
                done += super().advance(min(held, entries - done))
                end = first + self._state.cursor
            elif self._counts is not None:
                self._counts[first:end] = 0
            self._next = end
        return done

    def progress_estimate(self, slices: int) -> Array:
        progress_estimate = super().progress_estimate
        return np.concatenate([np.empty(0), *map(progress_estimate, self._windows(slices))])

    def _likelihood(self, guard: float) -> float:
        likelihood = _library().poisson_likelihood
        return math.fsum(likelihood(self._state, guard) for _ in self._windows(self._slices))

    def _is_empty(self, slice_index: int) -> bool:
        return bool(self._starts[slice_index] == self._starts[slice_index + 1])

    def _windows(self, slices: int) -> Iterator[int]:
        """Shows each window of the leading slices in turn, and yields how many it has."""
        first = 0
        while first < slices:
            end = self._show(first, slices)
            yield end - first
            first = end

    def _show(self, first: int, most: int) -> int:
        """Gives the native code the window that begins at slice `first`, and returns its end."""
        starts, rows, counts = self._starts, self._rows, self._counts
        begin = int(starts[first])
        stop = begin if self._is_empty(first) else _end_of_runs([self._indices, self._values], begin)
        end = max(first + 1, int(np.searchsorted(starts, stop, "right")) - 1)
        end = int(min(end, most, _end_of_runs([rows, counts], first)))
        entries = slice(begin, int(starts[end]))
        self._attach(
            starts=starts[first : end + 1] - begin,
            indices=self._indices[entries],
            values=self._values[entries],
        )
        if counts is not None:
            pages = as_paged(counts)
            self._attach(slice_counts=counts[first:end] if pages is None else pages.writable(first, end))
        if rows is not None:
            self._attach(slice_rows=np.ascontiguousarray(rows[first:end], np.float32))
        self._expose_from(first)
        self._state.slices, self._state.cursor = end - first, 0
        self._state.unshown = int(starts[self._slices]) - (entries.stop - begin)
        return end


def _end_of_runs(arrays: Sequence[Array | None], row: int) -> float:
    return min((own.end_of_run(row) for own in map(as_paged, arrays) if own is not None), default=math.inf)
