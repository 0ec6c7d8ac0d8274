"""The weights of a block's cells. A cell's weight is the share of it that was observed."""

import functools
import math
from collections.abc import Sequence

import msgspec
import numpy as np

MOST_TABLED = 1 << 24
"""Cells of the masked modes. The weights of more are searched for, and not looked up in a table."""


class Mask(msgspec.Struct, frozen=True, eq=False, dict=True):
    """Lists the cells of some modes whose weight is below 1. The weight is the same along the other modes."""

    modes: tuple[int, ...]
    """In rising order."""
    cells: np.ndarray
    """uint32, (cells, modes). Distinct and sorted."""
    weights: np.ndarray
    """float32."""
    lifts: list[np.ndarray]
    """For each row of these modes: its share of the null model, over its share of the tensor's values."""
    observed: float = 1.0
    """The share of the whole tensor's null model."""

    @property
    def sizes(self) -> tuple[int, ...]:
        return tuple(map(len, self.lifts))

    def dark_cells(self, shape: Sequence[int]) -> int:
        """How many cells of a tensor of this shape were not observed at all."""
        others = math.prod(size for mode, size in enumerate(shape) if mode not in self.modes)
        return others * int(np.count_nonzero(self.weights == 0))

    def at(self, indices: Sequence[np.ndarray]) -> np.ndarray:
        """The weights of any cells, which have an array of indices for each of the masked modes."""
        keys = self._keys(indices)
        if math.prod(self.sizes) <= MOST_TABLED:
            return self._table.take(keys)
        own, weights = self._searchable
        places = np.searchsorted(own, keys)
        return np.where(own[places] == keys, weights[places], np.float32(1))

    def taken(self, mode: int, rows: np.ndarray) -> "Mask":
        """For a block that has these rows of a mode. One may come several times."""
        if mode not in self.modes:
            return self
        place = self.modes.index(mode)
        order, starts = self._by_row[place]
        lengths = starts[rows + 1] - starts[rows]
        chosen = order[np.repeat(starts[rows + 1] - np.cumsum(lengths), lengths) + np.arange(lengths.sum())]
        cells, lifts = self.cells[chosen], list(self.lifts)
        cells[:, place], lifts[place] = np.repeat(np.arange(len(rows)), lengths), lifts[place][rows]
        return Mask(self.modes, cells, self.weights[chosen], lifts, self.observed)._sorted()

    def grouped(self, mode: int, groups: np.ndarray, parts: np.ndarray) -> "Mask":
        """For a block in which the rows of a mode are summed into groups, of which they are these parts."""
        if mode not in self.modes:
            return self
        place, cells, lifts = self.modes.index(mode), self.cells.copy(), list(self.lifts)
        rows, parts = self.cells[:, place], parts * lifts[place]
        cells[:, place], lifts[place] = groups[rows], np.bincount(groups, parts) + 1e-30
        keys = msgspec.structs.replace(self, lifts=lifts)._keys(list(cells.T))
        _, firsts, merged = np.unique(keys, return_index=True, return_inverse=True)
        lost = np.bincount(merged, (1 - self.weights) * (parts / lifts[place][groups])[rows])
        return Mask(self.modes, cells[firsts], (1 - lost).clip(0).astype(np.float32), lifts, self.observed)

    @staticmethod
    def joined(parts: Sequence["Mask"], rows: Sequence[Sequence[np.ndarray]], sizes: Sequence[int]) -> "Mask":
        """Of a block of these sizes, in which each part's rows of each mode are those `rows`."""
        modes, cells = parts[0].modes, []
        lifts = [np.ones(sizes[mode]) for mode in modes]
        for part, own in zip(parts, rows, strict=True):
            cells.append(np.column_stack([own[m][at] for m, at in zip(modes, part.cells.T, strict=True)]))
            for mode, whole, each in zip(modes, lifts, part.lifts, strict=True):
                whole[own[mode]] = each
        weights = np.concatenate([part.weights for part in parts])
        return Mask(modes, np.vstack(cells).astype(np.uint32), weights, lifts, parts[0].observed)._sorted()

    def without_cells(self) -> "Mask":
        return Mask(self.modes, self.cells[:0], self.weights[:0], self.lifts, self.observed)

    def _sorted(self) -> "Mask":
        order = np.unique(self._keys(list(self.cells.T)), return_index=True)[1]
        return Mask(self.modes, self.cells[order], self.weights[order], self.lifts, self.observed)

    def _keys(self, indices: Sequence[np.ndarray]) -> np.ndarray:
        keys = indices[0].astype(np.int64)
        for rows, size in zip(indices[1:], self.sizes[1:], strict=True):
            keys *= size
            keys += rows
        return keys

    @functools.cached_property
    def _table(self) -> np.ndarray:
        table = np.ones(math.prod(self.sizes), np.float32)
        table[self._keys(list(self.cells.T))] = self.weights
        return table

    @functools.cached_property
    def _searchable(self) -> tuple[np.ndarray, np.ndarray]:
        """With one more, beyond every cell."""
        keys = np.append(self._keys(list(self.cells.T)), math.prod(self.sizes))
        return keys, np.append(self.weights, np.float32(1))

    @functools.cached_property
    def _by_row(self) -> list[tuple[np.ndarray, np.ndarray]]:
        """For each mode, the cells in the order of its rows, and where each row's begin."""
        return [
            (np.argsort(rows, kind="stable"), np.append(0, np.cumsum(np.bincount(rows, minlength=size))))
            for rows, size in zip(self.cells.T, self.sizes, strict=True)
        ]

    @functools.cached_property
    def by_first_mode(self) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """As slices: where each begins, the cells' other indices, and the shares that were lost."""
        starts = np.searchsorted(self.cells[:, 0], np.arange(self.sizes[0] + 1))
        return starts, np.ascontiguousarray(self.cells[:, 1:]), 1 - self.weights
