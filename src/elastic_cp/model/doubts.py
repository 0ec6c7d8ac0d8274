"""Why a stationary point may prove nothing. A fit with a doubt ends as stopped, and tells the user this."""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_of
from elastic_cp.model.paging.paged import pieces_of
from elastic_cp.model.problem import Problem

DROWNED = "a few labels hold nearly all counts, so the fit may rest far short of the others' patterns"
SPLIT = (
    "the grid splits the longest mode's slices among blocks, so the fit may rest short of its optimum with "
    "--unknown, a log link or faint patterns; give a --grid that splits only that mode, or omit --grid if "
    "you gave one"
)
UNCONFIRMED = (
    "the tensor has too many empty cells to visit, so the fit may rest short for a few of its slices"
)
OVERFLOWED = "the model's rates overflowed, and training could not bring them back"
DEGENERATE = (
    "components grow and cancel each other, so the fit may rest too early; lower --rank or add --ridge"
)
MOST_CANCELLING = 10.0
"""The components' squares over the model's. See journal/squares-on-wide-tensors.md."""
ENOUGH_EXPLAINED = 0.5
"""Of the values' squares. Above it, every such fit that was audited was at rest."""
ROWS_AT_ONCE = 1 << 14


def may_be_degenerate(problem: Problem) -> bool:
    """With one free mode the loss is convex, and a whole matrix has a best fit at every rank."""
    is_matrix = len(problem.shape) == 2 and not (problem.is_masked or problem.settings.only_given)
    has_optimum = problem.settings.ridge or len(problem.shape) - len(problem.fixed) < 2 or is_matrix
    return loss_of(problem).signed and not has_optimum


def is_degenerate(squares: Sequence[float]) -> bool:
    """From the sum of all blocks' `squares_of`. Such a fit creeps and then jumps, which no pace foretells."""
    components, model, values = squares
    return model < min(components / MOST_CANCELLING, ENOUGH_EXPLAINED * values)


def squares_of(factors: Sequence[Array], values: Array) -> tuple[float, float, float]:
    """In a block: those of the components, of their sum, and of the values."""

    def gram(rows: Array) -> Array:
        total = np.zeros((rows.shape[1],) * 2)
        for first in range(0, len(rows), ROWS_AT_ONCE):
            wide = np.asarray(rows[first : first + ROWS_AT_ONCE], np.float64)
            total += wide.T @ wide
        return total

    products = np.prod(list(map(gram, factors)), axis=0)
    squares = sum(np.einsum("i,i", each, each, dtype=np.float64) for each in pieces_of(values))
    return float(np.trace(products)), float(products.sum()), float(squares)
