"""A few nonzeros of each block, around which a log link's absent cells are drawn.

Such a model peaks at the data, on too few cells to be found from its rows alone. A cell is an anchor by a
hash of its place in its block. So a worker, `verify` and the nodes that verify all choose the same.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array, Block

ANCHORS = (32, 512)
"""The least and the most that the mean block has."""
MOST_CHANCES = 1 << 23
"""Between those, so many that their guides have this many chances, one for each row of the block."""
MULTIPLES = (1, 4, 16)
"""A model with many peaks takes so many times as many (`coverage.py`). The steps are few, so that an export's
rounding hardly ever changes the choice."""
CHUNK = 1 << 16


class Witnesses(NamedTuple):
    """The nonzeros of one block that are anchors, or may have to be."""

    cells: Array
    """A row of indices for each, in the order in which they become anchors."""
    counts: dict[int, int]
    """Of the anchors, for each of `MULTIPLES`."""
    stands_for: float
    """So many nonzeros, each."""

    def anchors(self, multiple: int) -> Array:
        return self.cells[: self.counts[multiple]]


def chance(shape: Sequence[int], grid: Sequence[int], nnz: int) -> float:
    """That a nonzero is an anchor."""
    rows = sum(-(-size // layers) for size, layers in zip(shape, grid, strict=True))
    return min(max(MOST_CHANCES // rows, ANCHORS[0]), ANCHORS[1]) * math.prod(grid) / max(nnz, 1)


def of_block(block: Block, chance: float) -> Witnesses:
    found = [np.zeros((0, len(block.sizes)), np.int64)]
    for start in range(0, len(block.values), CHUNK):
        cells = list(block.indices[start : start + CHUNK].T)
        slices = np.searchsorted(block.starts, np.arange(start, start + len(cells[0])), "right") - 1
        cells.insert(block.slice_mode, slices)
        chosen = _lots(cells) < MULTIPLES[-1] * chance
        found.append(np.column_stack([rows[chosen] for rows in cells]))
    return _witnesses(np.concatenate(found), chance)


def _witnesses(cells: Array, chance: float) -> Witnesses:
    """One block's, however they were gathered. A block with far more than its share keeps only some."""
    cells = np.unique(cells, axis=0)
    lots = _lots(list(cells.T))
    counts = {n: min(int(np.count_nonzero(lots < n * chance)), n * 2 * ANCHORS[1]) for n in MULTIPLES}
    kept = cells[np.argsort(lots, kind="stable")[: counts[MULTIPLES[-1]]]]
    return Witnesses(kept, counts, len(cells) / max(len(kept), 1) / min(MULTIPLES[-1] * chance, 1))


class Anchors:
    """Gathers those of all blocks, by their rows in the whole factors. Several threads may add to it."""

    def __init__(self, layer_sizes: Sequence[Sequence[int]], nnz: int, places: Sequence[Array] = ()) -> None:
        """If cells are offered by other indices than those rows, `places` has each index's row, by mode."""
        self._chance = chance(list(map(sum, layer_sizes)), list(map(len, layer_sizes)), nnz)
        self._firsts = [np.cumsum([0, *sizes]) for sizes in layer_sizes]
        self._places = places
        self._found = [np.zeros((0, len(layer_sizes)), np.int64)]

    def offer(self, cells: Sequence[Array]) -> None:
        if self._places:
            cells = [places[rows] for places, rows in zip(self._places, cells, strict=True)]
        pairs = zip(cells, self._firsts, strict=True)
        local = [rows - firsts[np.searchsorted(firsts, rows, "right") - 1] for rows, firsts in pairs]
        chosen = _lots(local) < MULTIPLES[-1] * self._chance
        self._found.append(np.column_stack([rows[chosen] for rows in cells]))

    def add(self, found: Array) -> None:
        self._found.append(found)

    def found(self) -> Array:
        return np.concatenate(self._found)

    def within(self, layers: Sequence[slice]) -> Witnesses:
        """Those of a block, by their indices in it."""
        cells = self.found()
        for mode, layer in enumerate(layers):
            cells = cells[(cells[:, mode] >= layer.start) & (cells[:, mode] < layer.stop)]
        return _witnesses(cells - [layer.start for layer in layers], self._chance)


def _lots(cells: Sequence[Array]) -> Array:
    """A number in [0, 1) for each cell, by SplitMix64's mixing function."""
    bits = np.zeros(len(cells[0]), np.uint64)
    for rows in cells:
        bits += rows.astype(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
        for multiplier in (0xBF58476D1CE4E5B9, 0x94D049BB133111EB):
            bits ^= bits >> np.uint64(30)
            bits *= np.uint64(multiplier)
    return np.asarray((bits >> np.uint64(11)) * 2.0**-53)
