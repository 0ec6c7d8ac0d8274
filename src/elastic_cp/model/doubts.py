"""Why a stationary point may prove nothing. A fit with a doubt ends as stopped, and tells the user this."""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.paging.paged import pieces_of

DROWNED = "a few labels hold nearly all counts, so the fit may rest far short of the others' patterns"
SPLIT = (
    "the grid splits the longest mode's slices among blocks, so the fit may rest short of its optimum with "
    "--unknown, a log link or faint patterns; omit --grid, or give one that splits only that mode"
)
UNCONFIRMED = (
    "the tensor has too many empty cells to visit, so the fit may rest short for a few of its slices"
)
OVERFLOWED = "the model's rates overflowed, and training could not bring them back"
DEGENERATE = (
    "components grow and cancel each other, so the fit has no optimum to rest at; lower --rank or add --ridge"
)
MOST_CANCELLING = 10.0
"""The components' squares over the model's. See journal/squares-on-wide-tensors.md."""
ENOUGH_EXPLAINED = 0.8
"""Of the values' squares. Then too little is left for any further gain to be a quarter of the gain so far."""
ROWS_AT_ONCE = 1 << 14


def is_degenerate(factors: Sequence[Array], values: Array) -> bool:
    """Of a block's model. Such steps creep for a long time and then jump, which no pace foretells."""

    def gram(rows: Array) -> Array:
        total = np.zeros((rows.shape[1],) * 2)
        for first in range(0, len(rows), ROWS_AT_ONCE):
            wide = np.asarray(rows[first : first + ROWS_AT_ONCE], np.float64)
            total += wide.T @ wide
        return total

    products = np.prod(list(map(gram, factors)), axis=0)
    squares = sum(np.einsum("i,i", each, each, dtype=np.float64) for each in pieces_of(values))
    return bool(products.sum() < min(np.trace(products) / MOST_CANCELLING, ENOUGH_EXPLAINED * squares))
