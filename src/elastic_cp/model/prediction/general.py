"""What a model with any loss gains on the null model at held-out entries.

A cell whose whole value is held out is missing, and not zero. So it is filled with what the model expects
there, and the model is fitted again.
"""

import math
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import Loss, loss_of
from elastic_cp.model.prediction import afresh
from elastic_cp.model.prediction.smoothing import MARGINS_SHARE, smoothed_mix
from elastic_cp.model.prediction.splitting import (
    Held,
    cells_of,
    is_full,
    is_sparse,
    margins_of,
    with_values,
    without,
)
from elastic_cp.model.problem import Problem
from elastic_cp.model.scoring.baseline import null_loss
from elastic_cp.model.scoring.zeros import ZERO, AllCells
from elastic_cp.model.training import scoring
from elastic_cp.model.training.general import GeneralReplica
from elastic_cp.model.training.replica import refit_private

MOST_FILLINGS, SETTLED = 12, 0.002
"""A filling has settled when it moves by less than this part of the held values."""
REFITS = 2
DRAWS = 1 << 13
MANY_BLOCKS = 1 << 8
"""Sharing a score's sample of zeros among so many leaves only DRAWS."""
TINY = 1e-300


def gain_afresh(problem: Problem, tensor: Block, held: Held, seed: int) -> float:
    """Of a new fit to the rest, scaled to the whole tensor."""
    loss, margins, seen = loss_of(problem), margins_of(tensor), margins_of(without(tensor, held))
    total, cells, x = problem.totals.absolute, cells_of(tensor), tensor.values.astype(np.float64)
    null = np.zeros(len(x)) if loss.signed else loss.model_for(total * _product(margins, cells, total))
    factors = _fitted(
        loss,
        tensor,
        held,
        null[held.entries],
        lambda block, start: afresh.fitted(problem, block, seed, start),
    )
    sums = np.array([rows.sum(axis=0, dtype=np.float64) for rows in factors])
    model = _smoothed(problem, factors, sums, margins, factors[tensor.slice_mode])
    all_cells = AllCells(seed, 0, MANY_BLOCKS, margins, DRAWS)
    gain = (
        null_loss(loss, tensor, all_cells, margins, total)
        - scoring.score(loss, tensor, all_cells, model).loss
    )

    # The nonzeros are to leave as large a part of their deviance as the held-out ones do.
    least = np.zeros(len(x)) if loss.signed else loss.saturated(x)
    deviances = loss.value(x, null) - least
    left = deviances + _costs(loss, tensor, x, _at(model, cells)) - _costs(loss, tensor, x, null)
    known = _product(seen, held.cells, total) > 0
    parts = held.x / x[held.entries]
    unseen = np.where(known, left[held.entries], deviances[held.entries]) @ parts
    return float(gain + left.sum() - deviances.sum() * unseen / (deviances[held.entries] @ parts + TINY))


def optimism(
    problem: Problem,
    block: Block,
    held: Held,
    margins: Sequence[Array],
    factors: Sequence[Array],
    sums: Array,
) -> float:
    """How much more the block's entries gain for having been fitted."""
    loss, own, alone = loss_of(problem), block.slice_mode, replace(problem, grid=(1,) * len(factors))
    sizes = margins[own] / (margins[own].mean() + TINY) if loss.nonnegative else np.ones(block.sizes[own])
    rows = np.outer(sizes, factors[own].mean(axis=0) * (not loss.signed)).astype(np.float32)
    neutral = _with(factors, own, rows)
    # From a neutral row, the steps of a dense slice with large values would end far short of its optimum.
    first = neutral if loss.nonnegative or is_sparse(len(block.values), block.sizes) else list(factors)

    def refit(filled: Block, start: list[Array] | None) -> list[Array]:
        replica = GeneralReplica(alone, 0, filled, list(margins))
        for _ in range(REFITS if loss.nonnegative else 1):
            start = _with(factors, own, refit_private(alone, replica, start or first, bool))
        return start or first

    rows = _fitted(loss, block, held, _at(neutral, held.cells), refit)[own]
    unseen, smoothed = (_smoothed(problem, factors, sums, margins, each) for each in (rows, factors[own]))
    x = block.values[held.entries].astype(np.float64)
    costs = [_costs(loss, block, x, _at(each, held.cells)) for each in (factors, smoothed, unseen)]
    smoothing, fitting = np.diff(costs, axis=0) @ (held.stands_for * held.x / x)
    # A shared row cannot be fitted on one block. It is taken to gain as much from noise as a slice's row.
    lost = float(smoothing + fitting * sum(problem.shape) / problem.shape[own])
    if is_full(block) or not loss.nonnegative:
        return lost
    cells = AllCells(problem.settings.seed, 0, MANY_BLOCKS, margins, DRAWS)

    def absent(model: Sequence[Array]) -> float:
        return cells.cost(loss, model, np.ones(model[0].shape[1]), lambda at: _at(model, at)).loss

    return lost + absent(smoothed) - absent(factors)


def _costs(loss: Loss, block: Block, x: Array, m: Array) -> Array:
    """What these nonzeros add to the block's loss."""
    return loss.value(x, m) - (0 if is_full(block) else loss.value(ZERO, m))


def _fitted(
    loss: Loss, block: Block, held: Held, m: Array, fit: Callable[[Block, list[Array] | None], list[Array]]
) -> list[Array]:
    """By turns, fills the held cells from the model, which is `m` there at first, and fits."""
    if held.are_events:
        return fit(without(block, held), None)
    filling = _expected(loss, m)
    factors = fit(with_values(block, held, filling), None)
    for _ in range(MOST_FILLINGS - 1):
        earlier, filling = filling, _expected(loss, _at(factors, held.cells))
        if not np.abs(filling - earlier) @ np.abs(held.x) > SETTLED * (held.x @ held.x):
            break
        factors = fit(with_values(block, held, filling), factors)
    return factors


def _expected(loss: Loss, m: Array) -> Array:
    """The value for which `m` is the best model. Under most losses the derivative is linear in the value."""
    if loss.signed or loss.positive:
        return m
    at_zero = loss.derivative(ZERO, m)
    return np.asarray(np.nan_to_num(at_zero / (at_zero - loss.derivative(ZERO + 1, m)), posinf=0))


def _smoothed(
    problem: Problem, factors: Sequence[Array], sums: Array, margins: Sequence[Array], rows: Array
) -> list[Array]:
    """The model with these `rows` of the slices. If it is smoothed, the null model is a last component.

    Both know each slice's total.
    """
    loss, own, totals = loss_of(problem), problem.slice_mode, problem.totals
    if not loss.nonnegative:
        return _with(factors, own, rows)
    weights = (sums + 1e-30).prod(axis=0)
    exposure, mean = (
        weights / (sums[own] + 1e-30),
        float(loss.model_for(np.array(totals.absolute / totals.nnz))),
    )
    sizes = margins[own] * (weights.sum() / totals.absolute)
    rows = smoothed_mix(rows * exposure, weights / weights.sum(), mean) * sizes[:, None] / exposure
    scale = float(MARGINS_SHARE * loss.model_for(np.array(totals.absolute))) ** (1 / len(factors))
    return [
        np.column_stack([each, scale * margin / totals.absolute]).astype(np.float32)
        for each, margin in zip(_with(factors, own, (1 - MARGINS_SHARE) * rows), margins, strict=True)
    ]


def _at(factors: Sequence[Array], cells: Sequence[Array]) -> Array:
    return np.asarray(_product(factors, cells, 1.0).sum(axis=1))


def _product(by_mode: Sequence[Array], cells: Sequence[Array], unit: float) -> Array:
    pairs = zip(by_mode, cells, strict=True)
    return np.asarray(math.prod(np.divide(rows[at], unit, dtype=np.float64) for rows, at in pairs))


def _with(by_mode: Sequence[Array], mode: int, rows: Array) -> list[Array]:
    return [*by_mode[:mode], rows, *by_mode[mode + 1 :]]
