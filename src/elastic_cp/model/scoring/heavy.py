"""The cells of a block where the product of the margins is largest. They are summed, and never sampled.

A loss is what all cells would cost if absent, less that cost at each nonzero. At large values the two all but
cancel, so a sample's error there can exceed the whole deviance. Take as many of the largest cells as there
are nonzeros, though, and for each nonzero that is left out a larger absent cell is taken. So under the null
model the rest cost no more than the absent cells do, and those are a part of the deviance.
"""

import functools
from collections.abc import Iterator, Sequence

import numpy as np

from elastic_cp.model.block import Array

LEVELS_PER_OCTAVE = 4
OFFSET = 2**-0.5
"""No round number lies between two levels, so the order in which a margin was added up does not matter."""


class HeavyCells:
    """Each row lies some levels below its mode's largest. A cell is heavy if those add up to few."""

    def __init__(self, margins: Sequence[Array], most: float) -> None:
        self.levels = [_levels(margin) for margin in margins]
        self.orders = [np.argsort(levels, kind="stable").astype(np.uint32) for levels in self.levels]
        self.rows_at = [np.bincount(levels) for levels in self.levels]
        cells_at = functools.reduce(np.convolve, (rows.astype(np.float64) for rows in self.rows_at))
        self.depth = int(np.searchsorted(np.cumsum(cells_at), most, "right"))

    def levels_of(self, cells: Sequence[Array]) -> Array:
        return np.asarray(sum(levels[rows] for levels, rows in zip(self.levels, cells, strict=True)))

    def include(self, cells: Sequence[Array]) -> Array:
        return self.levels_of(cells) < self.depth

    def chunks(self, size: int) -> Iterator[list[Array]]:
        """Each heavy cell once."""
        rows_above = [np.cumsum([0, *rows]) for rows in self.rows_at]

        def completed(cells: list[Array], left: Array) -> Iterator[list[Array]]:
            """From rows of the leading modes, and the levels that those leave to the others."""
            if (mode := len(cells)) == len(self.orders):
                yield cells
                return
            starts = np.concatenate([[0], np.cumsum(rows_above[mode].take(left, mode="clip"))])
            for start in range(0, starts[-1], size):
                stop = min(start + size, starts[-1])
                first, last = np.searchsorted(starts, start, "right") - 1, np.searchsorted(starts, stop)
                lengths = np.diff(np.clip(starts[first : last + 1], start, stop))
                parents = np.repeat(np.arange(first, last), lengths)
                rows = self.orders[mode].take(np.arange(start, stop) - starts.take(parents))
                longer = [*(each.take(parents) for each in cells), rows]
                yield from completed(longer, left.take(parents) - self.levels[mode].take(rows))

        return completed([], np.array([self.depth]))


def _levels(margin: Array) -> Array:
    """A row with no values lies far below all others."""
    sizes = np.maximum(margin, margin.max() * 2.0**-200 or 1.0, dtype=np.float64)
    levels = np.floor(LEVELS_PER_OCTAVE * np.log2(sizes) + OFFSET)
    return np.asarray(levels.max() - levels, np.int16)


class LightCells:
    """Draws all the other cells, by about a power of the product of the margins."""

    def __init__(self, heavy: HeavyCells, power: float) -> None:
        self._heavy = heavy
        below = np.arange(sum(len(rows) - 1 for rows in heavy.rows_at) + 1) - heavy.depth
        self._weights = [(below >= 0) * 2.0 ** (-np.abs(below) * power / LEVELS_PER_OCTAVE)]
        """For each number of leading modes, and by their level: the weight of the cells that begin so."""
        for rows in reversed(heavy.rows_at):
            self._weights.insert(0, np.correlate(self._weights[0], rows))

    def chances(self, cells: Sequence[Array]) -> Array:
        return np.asarray(self._weights[-1][self._heavy.levels_of(cells)] / self._weights[0][0])

    def drawn(self, count: int, entropy: Sequence[int]) -> list[Array]:
        heavy, random = self._heavy, np.random.default_rng(entropy)
        cells, reached = [], np.zeros(count, np.int64)
        for order, rows, weights in zip(heavy.orders, heavy.rows_at, self._weights[1:], strict=True):
            # Row i of the table runs from i to i + 1, by the next level's chances once i is reached.
            ends = np.cumsum(np.lib.stride_tricks.sliding_window_view(weights, len(rows)) * rows, axis=1)
            ends = ends / np.where(ends[:, -1:] > 0, ends[:, -1:], 1) + np.arange(len(ends))[:, None]
            points = reached + random.random(count, np.float32)
            levels = np.searchsorted(ends.ravel(), points, "right") % len(rows)
            cells.append(
                order[(np.cumsum(rows) - rows)[levels] + (random.random(count) * rows[levels]).astype(int)]
            )
            reached += levels
        return cells
