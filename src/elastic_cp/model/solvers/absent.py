"""Cells that stand for all the cells of a run of slices, to give the gradient of the zeros.

They are drawn without regard to the nonzeros, whose terms are corrected instead. That is Kolda and Hong's
semi-stratified sampling, but from a distribution that follows the model: an even sample of a sparse
tensor hardly ever meets the cells where the model is large.
"""

from collections.abc import Sequence

import numpy as np

from elastic_cp import libraries
from elastic_cp.model.block import Array
from elastic_cp.model.solvers.cells import LEAST_WHOLE_SLICES, Cells, WholeSlices, aligned, padded

LEAST_TABLE = 1 << 10
EVEN_SHARE = 0.02
"""The share of a guide that is spread evenly, which bounds the weights when the model has moved on."""


class EveryCell:
    """Lists the cells themselves, for a block that is small or nearly dense."""

    def __init__(self, sizes: Sequence[int]) -> None:
        self._slice = np.indices(sizes, dtype=np.uint32).reshape(len(sizes), -1).T.copy()

    def cells(self, slices: int) -> Cells:
        kind = WholeSlices if slices >= LEAST_WHOLE_SLICES else Cells
        return kind(np.arange(slices + 1) * len(self._slice), np.tile(self._slice, (slices, 1)))

    def in_place_of(self, drawn: Cells, stands_for: Array, is_listed: Array) -> tuple[Cells, Array]:
        """The drawn cells and how many each stands for, but with every cell of some slices."""
        before = np.diff(drawn.starts)
        counts = np.where(is_listed, len(self._slice), before)
        is_new, is_kept = np.repeat(is_listed, counts), np.repeat(~is_listed, before)
        indices, weights = np.empty((len(is_new), self._slice.shape[1]), np.uint32), is_new.astype(np.float32)
        indices[is_new] = self.cells(int(is_listed.sum())).indices
        indices[~is_new], weights[~is_new] = drawn.indices[is_kept], stands_for[is_kept]
        return Cells(np.concatenate([[0], np.cumsum(counts)]), indices), weights


class Sampler:
    """Draws cells in proportion to a guide: a CP model with no negative entries."""

    def __init__(self, guide: Sequence[Array], random: np.random.Generator) -> None:
        """`guide` holds the rows of the modes other than the slice mode."""
        self._random = random
        mass = np.prod([rows.sum(axis=0, dtype=np.float64) for rows in guide], axis=0)
        self.mass = (mass / (mass.max() or 1)).astype(np.float32)
        """Each component's total, against the largest."""
        chances = [aligned(_chances(rows, axis=0)) for rows in guide]
        self._tables = [self._table(each) for each in chances]
        self._chances = [padded(each) for each in chances]  # Or every draw would copy them all.
        self.size = sum(table.size for table in self._tables)
        """A measure of what the sampler cost to build."""

    def draw(self, rows: Array, counts: Array) -> tuple[Cells, Array]:
        """About `counts[i]` cells of slice i, shared out by `rows[i]`, and how many each stands for."""
        chances = _chances(rows, axis=1)
        whole = (counts + self._random.random(len(counts))).astype(np.int64)
        starts = np.concatenate([[0], np.cumsum(whole)])
        cells = Cells(starts, np.empty((starts[-1], len(self._tables)), np.uint32))
        tables = np.array([table.ctypes.data for table in self._tables], np.uintp)
        lengths = np.array([table.shape[1] for table in self._tables], np.int64)
        seed = int(self._random.integers(2**63))
        arrays = starts, chances, tables, lengths, cells.indices
        library = libraries.load("model", "cells")
        libraries.call(library, "draw_cells", *chances.shape, len(tables), seed, *arrays)
        return cells, 1 / np.maximum(self._expected(cells, chances, counts), 1e-30)

    def expected(self, cells: Cells, rows: Array, counts: Array) -> Array:
        """How often such a draw gives each of these cells."""
        return self._expected(cells, _chances(rows, axis=1), counts)

    def _expected(self, cells: Cells, chances: Array, counts: Array) -> Array:
        return cells.predict(chances * counts[:, None].astype(np.float32), self._chances)

    def _table(self, chances: Array) -> Array:
        """For each component, a list in which each row appears in proportion to its chance."""
        count, rank = chances.shape
        length = max(LEAST_TABLE, 2 * count)
        ends = np.cumsum(chances.T, axis=1, dtype=np.float64)
        ends *= length / ends[:, -1:]
        ends = np.minimum(ends + self._random.random((rank, 1)), length)
        ends[:, -1] = length
        rows = np.tile(np.arange(count, dtype=np.uint32), rank)
        counts: Array = np.diff(ends.astype(np.int64), prepend=0)
        return np.repeat(rows, counts.ravel()).reshape(rank, length)


def drop_nonzeros(drawn: Cells, stands_for: Array, nonzeros: Cells) -> None:
    """Makes drawn cells stand for the absent cells alone, by setting the others' float32 weights to zero."""
    in_place = stands_for.dtype == np.float32 and stands_for.flags.carray
    if not in_place or stands_for.shape != (len(drawn.indices),):
        raise ValueError("the weights must be a plain, writable float32 array with a number for each cell")
    table = np.empty(8 * int(np.diff(nonzeros.starts).max()) + 2, np.uint64)
    arrays = nonzeros.starts, nonzeros.indices, drawn.starts, drawn.indices, stands_for, table
    slices, modes = len(drawn.starts) - 1, drawn.indices.shape[1]
    libraries.call(libraries.load("model", "cells"), "drop_nonzeros", slices, modes, *arrays)


def _chances(guide: Array, axis: int) -> Array:
    chances: Array = np.add(guide, 1e-30, dtype=np.float32, order="C")
    totals = np.einsum("ij->i", chances)[:, None] if axis else chances.sum(axis=0, dtype=np.float64)
    if not np.isfinite(totals).all():
        raise FloatingPointError("the model has overflowed")
    chances *= ((1 - EVEN_SHARE) / totals).astype(np.float32)
    chances += EVEN_SHARE / guide.shape[axis]
    return chances
