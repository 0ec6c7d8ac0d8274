"""Newton's method for Poisson rows, where the patterns are faint beside the margins.

EM takes about as many steps as the reciprocal of the deviance for each count, which may be millions, and its
float32 kernel cannot resolve such a gain. But the model is then nearly the product of the margins, so all
rows of a mode share one Hessian, and the loss is nearly a weighted sum of squares.

Losses here are in float64, and counted from the saturated model.
"""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.solvers.arithmetic import column_sums, row_dots
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.solvers.chunks import slices_holding

FAINT = 5e-3
"""The null model's loss for each count. Below it, EM would need hundreds of passes."""
LEAST_ENTRY = 1e-6
"""Of the mean in its row, since EM cannot bring back a zero."""
DAMPING = 1e-9
PIVOTS = 4
CHUNK = 1 << 16
TINY = 1e-300


def most_are_faint(block: Block, unit: float, nulls: Array) -> bool:
    """Of the leading slices, which have these losses under the null model, as the kernel gives them.

    The tensor's own ratio does not tell, since one giant slice that follows the margins makes any look faint.
    """
    cells = Cells.of_slices(block, 0, len(nulls))
    x = block.values[: len(cells.indices)] / np.float64(unit)
    totals = cells.per_slice(x)
    deviances = nulls - cells.per_slice(x * (1 - np.log(x + TINY)))
    return bool(np.mean(deviances[totals > 0] < 10 * FAINT * totals[totals > 0]) >= 0.5)


def refitted(
    block: Block, unit: float, rows: Array, shared: Sequence[Array], steps: int
) -> tuple[Array, Array]:
    """The leading slices' rows after so many steps, none of which raises a slice's loss, and their losses.

    Values, rows and losses are in the `unit`.
    """
    exposure = np.prod([each.sum(axis=0, dtype=np.float64) for each in shared], axis=0)
    mass = (column_sums(rows) + TINY) * exposure
    # The Hessian is taken at the product of the model's own margins.
    means = [each @ (mass / mass.sum() / (column_sums(each) + TINY)) + 1e-30 for each in shared]
    gram = np.asarray(math.prod((each.T / mean) @ each for each, mean in zip(shared, means, strict=True)))
    rows, losses, first = rows.astype(np.float32), np.zeros(len(rows)), 0
    while first < len(rows):
        last = min(slices_holding(block, first, CHUNK), len(rows))
        cells, run = Cells.of_slices(block, first, last), slice(first, last)
        x = block.values[block.starts[first] : block.starts[last]] / np.float64(unit)
        totals = cells.per_slice(x)[:, None]
        ratios, losses[run] = _losses(cells, x, rows[run], shared, exposure)
        for step in range(steps):
            descent = totals * (cells.sum_into_slices(ratios, shared) - exposure) * 0.5 ** (step // 2)
            moved = nonnegative(gram, rows[run] @ gram + descent, rows[run]).astype(np.float32)
            new_ratios, new_losses = _losses(cells, x, moved, shared, exposure)
            gains = new_losses < losses[run]
            rows[run][gains], losses[run][gains] = moved[gains], new_losses[gains]
            ratios = np.where(np.repeat(gains, np.diff(cells.starts)), new_ratios, ratios)
        first = last
    return rows, losses


def _losses(
    cells: Cells, x: Array, rows: Array, shared: Sequence[Array], exposure: Array
) -> tuple[Array, Array]:
    """Each value over the model, and each slice's loss."""
    ratios = x / np.maximum(cells.predict(rows, shared, exactly=True), 1e-25 * x + TINY)
    return ratios, rows @ exposure + cells.per_slice(x * (np.log(ratios + TINY) - 1))


def nonnegative(gram: Array, targets: Array, rows: Array) -> Array:
    """Positive rows near `targets / gram`, in the terms of `gram`, and no further from it than `rows`."""
    gram = gram + np.diag(DAMPING * np.diag(gram) + TINY)
    targets = targets + DAMPING * np.diag(gram) * rows
    least = LEAST_ENTRY * rows.mean(axis=1, keepdims=True, dtype=np.float64)
    found = np.linalg.solve(gram, targets.T).T
    bounded = np.flatnonzero((found < least).any(axis=1))
    for some in np.array_split(bounded, bounded.size * gram.size // (1 << 22) + 1):
        found[some] = np.maximum(_pivoted(gram, targets[some], found[some], rows[some]), least[some])
    return np.asarray(found)


def _pivoted(gram: Array, targets: Array, found: Array, rows: Array) -> Array:
    """Holds negative entries at zero and solves for the others, as in Kim and Park's block principal pivoting
    (2011). Where a few rounds of that do not settle, a row takes one of coordinate descent.
    """
    free, diagonal = found > 0, np.diag(gram)
    for _ in range(PIVOTS):
        systems = np.where(free[:, :, None] & free[:, None, :], gram, np.diag(diagonal))
        found = np.linalg.solve(systems, (targets * free)[..., None])[..., 0]
        free = np.where(free, found > 0, targets > found @ gram)
    found, descended = np.maximum(found, 0), rows.astype(np.float64)
    for r, size in enumerate(diagonal):
        descended[:, r] = np.maximum(descended[:, r] + (targets[:, r] - descended @ gram[r]) / size, 0)
    costs = [row_dots(each, each @ gram - 2 * targets) for each in (found, descended)]
    return np.where((costs[0] <= costs[1])[:, None], found, descended)
