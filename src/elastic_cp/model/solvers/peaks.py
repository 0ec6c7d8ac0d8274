"""Finds the cells at which a log link's model is highest, where a slice has too many for draws to meet them.

Nothing else holds such a peak down, so it would grow until its rate outweighed the whole tensor's.
See journal/bugs/a-log-link-diverges-on-vast-slices.md.
"""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.solvers.arithmetic import row_dots

LABELS = 256
"""Of each mode: those with the most leverage. The model is linear in a row, so it peaks at outlying ones."""
STARTS, SWEEPS = 4, 2
CLIMBING_SLICES = 1024
"""At once, and in judging a step of the other modes."""
HALVINGS = (24, 30)
"""Of the moves of single labels, and of any. Those beyond the first number shorten the whole step."""
SLACK = 1.0
"""By so much a step may still raise any cell."""
LEAST_CELLS = 1 << 20


def are_vast(sizes: Sequence[int], nnz: int) -> bool:
    """Whether the draws of a whole pass miss most cells of a slice with these sizes."""
    return math.prod(sizes) > max(nnz, LEAST_CELLS)


class Peaks:
    def __init__(self, others: Sequence[Array], random: np.random.Generator) -> None:
        self._others, self._random = others, random
        self._labels = [_outlying(rows) for rows in others]

    def of(self, rows: Array) -> Array:
        """`STARTS` cells for each slice, to which it climbs from random ones, a label at a time."""
        runs = range(0, len(rows), CLIMBING_SLICES)
        return np.vstack([self._climbed(rows[first : first + CLIMBING_SLICES]) for first in runs])

    def heights(self, rows: Array, cells: Array) -> Array:
        """The model at such cells, with a row for each slice."""
        products = math.prod(other[at] for other, at in zip(self._others, cells.T, strict=True))
        return np.asarray(np.einsum("isr,ir->is", np.reshape(products, (len(rows), STARTS, -1)), rows))

    def lowered(self, rows: Array, safe: Array, ceilings: Array) -> Array:
        """The rows, each taken toward its `safe` one until its peaks are under its ceiling."""
        cells = self.of(rows)
        high, low = self.heights(rows, cells), self.heights(safe, cells)
        parts = (high - ceilings[:, None]) / np.maximum(high - low, 1e-9) * (high > low)
        return np.asarray(rows + parts.max(axis=1).clip(0, 1)[:, None] * (safe - rows), np.float32)

    def curb(self, moves: Sequence[Array], rate: float, rows: Array, ceilings: Array) -> bool:
        """Shortens, in place, the moves of labels that would raise these slices' peaks above their ceilings.

        Returns whether any peak is so high, or would have been.
        """
        for halvings in range(HALVINGS[1]):
            then = Peaks([x + rate * move for x, move in zip(self._others, moves, strict=True)], self._random)
            cells = then.of(rows)
            heights = then.heights(rows, cells) - SLACK
            is_high = heights > ceilings[:, None]
            if not len(rising := cells[(is_high & (heights > self.heights(rows, cells))).ravel()]):
                return halvings > 0 or bool(is_high.any())
            for move, labels in zip(moves, rising.T, strict=True):
                move[labels if halvings < HALVINGS[0] else ...] /= 2
        return True

    def _climbed(self, rows: Array) -> Array:
        rows = rows.repeat(STARTS, axis=0)
        others = [other[labels] for other, labels in zip(self._others, self._labels, strict=True)]
        at = [self._random.integers(len(other), size=len(rows)) for other in others]
        for _ in range(SWEEPS):
            for mode, other in enumerate(others):
                rest = math.prod(each[at[n]] for n, each in enumerate(others) if n != mode)
                at[mode] = ((rows * rest) @ other.T).argmax(axis=1)
        return np.column_stack([labels[each] for labels, each in zip(self._labels, at, strict=True)])


def _outlying(rows: Array) -> Array:
    rows = rows.astype(np.float64)
    if not np.isfinite(rows).all():
        raise FloatingPointError("the model has overflowed")
    leverages = row_dots(rows @ np.linalg.pinv(rows.T @ rows, hermitian=True), rows)
    return np.argsort(-leverages)[:LABELS].astype(np.uint32)
