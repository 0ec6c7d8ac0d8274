"""Small operations on rows and on their Gram matrices."""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.paging.paged import pieces_of

EVEN_SHARE = 0.25
"""The share of each mode's draws that ignores the margins, so that quiet rows are seen too."""


def all_but_each(parts: Sequence[Array]) -> list[Array]:
    """For each part, the elementwise product of the rest."""
    one = np.ones_like(parts[0])
    return [math.prod((*parts[:skip], *parts[skip + 1 :]), start=one) for skip in range(len(parts))]


def column_sums(rows: Array) -> Array:
    """In float64. Summing a run of rows at a time through BLAS is several times faster than `sum`."""
    runs = [rows[start : start + 4096] for start in range(0, len(rows), 4096)]
    return sum((np.ones(len(run), rows.dtype) @ run for run in runs), np.zeros(rows.shape[1]))


def blend(old: Array | None, new: Array, rate: float) -> Array:
    """A running mean that forgets at `rate`."""
    return new if old is None else old + rate * (new - old)


def moment(rows: Array, weights: Array | None) -> Array:
    """The weighted mean of each row's outer product with itself."""
    if weights is not None:
        rows = rows * np.sqrt(weights / (weights.mean() + 1e-30))[:, None].astype(np.float32)
    return np.asarray(sum((each.T @ each).astype(np.float64) for each in pieces_of(rows)) / max(len(rows), 1))


def row_chances(margin: Array, totals: Array | None = None) -> Array:
    """The chance of drawing each row of a layer: mostly by its margin, since the model is large there.

    With `totals`, it is that of rows with those instead.
    """
    totals = margin if totals is None else totals
    even = np.full(len(totals), 1 / max(len(margin), 1))
    total = margin.sum()
    return np.asarray(EVEN_SHARE * even + (1 - EVEN_SHARE) * totals / total) if total > 0 else even


def row_dots(first: Array, second: Array) -> Array:
    return np.asarray(np.einsum("ij,ij->i", first, second))
