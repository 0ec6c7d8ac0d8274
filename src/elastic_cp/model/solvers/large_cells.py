"""Lists the cells at which a model's magnitude is above a threshold, by branch and bound over the modes."""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.solvers.cells import Cells


def large_cells(
    rows: Array, others: Sequence[Array], threshold: float, most: int
) -> tuple[Cells, Array] | None:
    """With the model at each. None if some mode would take an array of more than `most` numbers."""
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
    return Cells(starts, np.ascontiguousarray(found[:, 1 + np.argsort(order)])), m[places]
