"""Lists the cells at which a model's magnitude is above a threshold, by branch and bound over the modes."""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.solvers.absent import drop_nonzeros
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.solvers.chunks import Chunk

WORK_PER_ENTRY, PARTS = 512, 8
"""Numbers at one depth of the search, beyond which drawing is cheaper, and the parts that it is made in."""
LEAST_ENTRIES = 1 << 14
MARGIN = 0.6
"""Of the threshold. Cells above it are watched, so that a list serves many passes."""
AGEING, LONGEST_USE = 3, 40
"""A list is renewed when the visits have grown so many times, or by so many."""


class WatchedCells:
    """For each chunk, the absent cells at which the model has lately been near a threshold or beyond it."""

    def __init__(self, threshold: float) -> None:
        self._threshold = threshold
        self._lists: dict[tuple[int, int], tuple[Cells, int, int]] = {}
        """With the visits so far, and the visit that renews it."""

    def of(self, chunk: Chunk, rows: Array, others: Sequence[Array]) -> Cells | None:
        """None if they are more than the nonzeros, or too costly to find."""
        key, entries = (chunk.first, len(rows)), max(len(chunk.x), LEAST_ENTRIES)
        cells, visits, due = self._lists.get(key, (chunk.nonzeros, 0, 0))
        if visits == due:
            found = self._found(chunk, rows, others, WORK_PER_ENTRY * entries // PARTS)
            if found is None or len((cells := found).indices) > entries:
                self._lists.clear()
                return None
            due = min(AGEING * (visits + 1), visits + LONGEST_USE)
        self._lists[key] = cells, visits + 1, due
        return cells

    def _found(self, chunk: Chunk, rows: Array, others: Sequence[Array], most: int) -> Cells | None:
        parts = []
        for run in np.array_split(rows, PARTS):
            if (part := large_cells(run, others, MARGIN * self._threshold, most)) is None:
                return None
            parts.append(part)
        starts = np.cumsum(np.concatenate([[0], *(np.diff(part.starts) for part in parts)]))
        cells = Cells(starts, np.vstack([part.indices for part in parts]))
        drop_nonzeros(cells, is_absent := np.ones(len(cells.indices), np.float32), chunk.nonzeros)
        kept = np.flatnonzero(is_absent)
        return Cells(np.searchsorted(kept, starts), cells.indices[kept])


def large_cells(rows: Array, others: Sequence[Array], threshold: float, most: int) -> Cells | None:
    """None if some mode would take an array of more than `most` numbers."""
    order = sorted(range(len(others)), key=lambda mode: -len(others[mode]))
    peaks = [np.abs(others[mode]).max(axis=0) for mode in order]
    products, found = rows, np.arange(len(rows), dtype=np.uint32)[:, None]
    for depth, mode in enumerate(order, 1):
        other, is_last = others[mode], depth == len(order)
        bounds = np.abs(products) * math.prod(peaks[depth:])
        labels = np.flatnonzero(np.abs(other) @ bounds.max(axis=0, initial=0) > threshold).astype(np.uint32)
        if len(products) * len(labels) > most:
            return None
        m = (products @ other[labels].T if is_last else bounds @ np.abs(other[labels]).T).ravel()
        places = np.flatnonzero((np.abs(m) if is_last else m) > threshold)
        if len(places) * (2 * len(order) if is_last else rows.shape[1]) > most:
            return None
        parents, chosen = np.divmod(places, max(len(labels), 1))
        found = np.column_stack([found[parents], labels[chosen]])
        if not is_last:
            products = products[parents] * other[labels[chosen]]
    starts = np.searchsorted(found[:, 0], np.arange(len(rows) + 1))
    return Cells(starts, np.ascontiguousarray(found[:, 1 + np.argsort(order)]))
