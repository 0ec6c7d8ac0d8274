"""Newton's method for non-negative rows, where the patterns are ill-conditioned beside the margins.

EM takes about as many steps as the reciprocal of the deviance for each count, which may be millions, and its
float32 kernel cannot resolve such a gain. But the model is then nearly the product of the margins, so all
rows of a mode share one Hessian, and the loss is nearly a weighted sum of squares.

Losses here are Poisson's, in float64, and counted from the saturated model.
"""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp import libraries
from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import NonnegativeLoss
from elastic_cp.model.solvers.arithmetic import column_sums
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.solvers.chunks import other_sizes, slices_holding

ILL_CONDITIONED = 5e-3
"""The null model's loss for each count. Below it, EM would need hundreds of passes."""
LEAST_ENTRY = 1e-6
"""Of the mean in its row, since EM cannot bring back a zero."""
DAMPING = 1e-9
CHUNK = 1 << 16
TINY = 1e-300


def most_are_ill_conditioned(block: Block, unit: float, nulls: Array) -> bool:
    """Of the leading slices, which have these losses under the null model, as the kernel gives them.

    The tensor's own ratio does not tell, since one giant slice that follows the margins makes any look
    ill-conditioned.
    """
    cells = Cells.of_slices(block, 0, len(nulls))
    x = block.values[: len(cells.indices)] / np.float64(unit)
    totals = cells.per_slice(x)
    return _most_are_ill_conditioned(nulls - cells.per_slice(x * (1 - np.log(x + TINY))), totals)


def is_ill_conditioned(block: Block, shares: Sequence[Array]) -> bool:
    """Of the leading slices, where the other modes have these `shares` of the tensor, as columns."""
    cells = Cells.of_slices(block, 0, slices_holding(block, 0, CHUNK))
    x = block.values[: len(cells.indices)].astype(np.float64)
    if not x.any():
        return False
    x /= x.mean()
    totals = cells.per_slice(x)
    deviances = cells.per_slice(
        x * np.log(x / (cells.predict(totals[:, None], shares, exactly=True) + TINY) + TINY)
    )
    return bool(deviances.sum() < ILL_CONDITIONED * totals.sum()) and _most_are_ill_conditioned(
        deviances, totals
    )


def _most_are_ill_conditioned(deviances: Array, totals: Array) -> bool:
    return bool(np.mean(deviances[totals > 0] < 10 * ILL_CONDITIONED * totals[totals > 0]) >= 0.5)


def refitted(
    block: Block, unit: float, rows: Array, shared: Sequence[Array], steps: int, ridge: float = 0.0
) -> tuple[Array, Array]:
    """The leading slices' rows after so many steps, none of which raises a slice's loss, and their losses.

    Values, rows, losses and the `ridge` are in the `unit`. A loss includes its row's penalty.
    """
    exposure = np.prod([each.sum(axis=0, dtype=np.float64) for each in shared], axis=0)
    gram, sizes = shared_hessian(rows, shared, 1.0), other_sizes(block)
    whole = np.prod(
        [each[:n].sum(axis=0, dtype=np.float64) for each, n in zip(shared, sizes, strict=True)], axis=0
    )
    rows, losses, first = rows.astype(np.float32), np.zeros(len(rows)), 0
    while first < len(rows):
        last = min(slices_holding(block, first, CHUNK), len(rows))
        cells, run = Cells.of_slices(block, first, last), slice(first, last)
        x = block.values[block.starts[first] : block.starts[last]] / np.float64(unit)
        totals = cells.per_slice(x)[:, None]
        ratios, losses[run] = _losses(cells, x, rows[run], shared, exposure, ridge)
        # The sums are float32, so they are taken of the small residuals, and the absent cells come apart.
        is_full = np.diff(cells.starts)[:, None] == math.prod(sizes)
        absent = exposure - np.where(is_full, whole, cells.sum_into_slices(np.ones(len(x)), shared))
        for step in range(steps):
            slopes = absent + 2 * ridge * rows[run] + cells.sum_into_slices(1 - ratios, shared)
            penalties = 2 * ridge * totals if ridge else None
            moved = stepped(gram, rows[run], -totals * slopes * 0.5 ** (step // 2), penalties).astype(
                np.float32
            )
            new_ratios, new_losses = _losses(cells, x, moved, shared, exposure, ridge)
            gains = new_losses < losses[run]
            rows[run][gains], losses[run][gains] = moved[gains], new_losses[gains]
            ratios = np.where(np.repeat(gains, np.diff(cells.starts)), new_ratios, ratios)
        first = last
    return rows, losses


def _losses(
    cells: Cells, x: Array, rows: Array, shared: Sequence[Array], exposure: Array, ridge: float
) -> tuple[Array, Array]:
    """Each value over the model, and each slice's loss."""
    ratios = x / np.maximum(cells.predict(rows, shared, exactly=True), 1e-25 * x + TINY)
    penalties = ridge * np.square(rows, dtype=np.float64).sum(axis=1)
    return ratios, rows @ exposure + penalties + cells.per_slice(x * (np.log(ratios + TINY) - 1))


def power_of(loss: NonnegativeLoss, value: float) -> float:
    """Near a cell that is fitted to this value, the loss's curvature goes as the model to minus this."""
    return math.log2(curvature_of(loss, value / 2**0.5) / curvature_of(loss, value * 2**0.5))


def curvature_of(loss: NonnegativeLoss, value: float) -> float:
    m = loss.model_for(np.array(value))
    return float(loss.rise(m) / m / loss.damping)


def shared_hessian(rows: Array, shared: Sequence[Array], power: float) -> Array:
    """Of any slice's row but for a factor, at the product of the model's own margins."""
    sums = [column_sums(each) + TINY for each in shared]
    mass = (column_sums(rows) + TINY) * np.prod(sums, axis=0)
    means = [each @ (mass / mass.sum() / total) + 1e-30 for each, total in zip(shared, sums, strict=True)]
    return np.asarray(
        math.prod((each.T / mean**power) @ each for each, mean in zip(shared, means, strict=True))
    )


def stepped(gram: Array, rows: Array, descent: Array, penalties: Array | None = None) -> Array:
    """Positive rows after a Newton step. `penalties` are what each row adds to the diagonal of `gram`."""
    if penalties is None:
        return nonnegative(gram, rows @ gram + descent, rows)
    return nonnegative(gram, rows @ gram + penalties * rows + descent, rows, penalties)


def nonnegative(gram: Array, targets: Array, rows: Array, penalties: Array | None = None) -> Array:
    """Positive rows near `targets / gram`, in the terms of `gram`, and no further from it than `rows`."""
    damping = DAMPING * np.diag(gram) + TINY
    gram, targets = gram + np.diag(damping), targets + damping * rows
    least = LEAST_ENTRY * rows.mean(axis=1, keepdims=True, dtype=np.float64)
    if penalties is None:
        found, penalties = np.linalg.solve(gram, targets.T).T, np.zeros(1)
    else:
        found = np.zeros(rows.shape)
        for some in np.array_split(np.arange(len(rows)), len(rows) * gram.size // (1 << 22) + 1):
            grams = gram + penalties[some, :, None] * np.eye(len(gram))
            found[some] = np.linalg.solve(grams, targets[some, :, None])[..., 0]
    unsolved, rank = np.flatnonzero((found < least).any(axis=1)), len(gram)
    by_row = np.broadcast_to(penalties, rows.shape), targets, rows, found
    *given, solved = (np.ascontiguousarray(each[unsolved], np.float64) for each in by_row)
    arguments = len(solved), rank, gram.astype(np.float64), *given, solved, np.empty((rank, rank + 1))
    libraries.call(libraries.load("model", "pivoting"), "make_nonnegative", *arguments)
    found[unsolved] = np.maximum(solved, least[unsolved])
    return found
