"""What a model with any loss gains on the null model at held-out entries.

A sparse tensor simply lacks what is held out. In a dense one that cell is missing, and not zero. So it is
filled with what the model expects there, and the model is fitted again.
"""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import Loss, loss_of
from elastic_cp.model.prediction.smoothing import MARGINS_SHARE, smoothed_mix
from elastic_cp.model.prediction.splitting import Fit, Held, cells_of, is_full, margins_of, with_values
from elastic_cp.model.problem import Problem
from elastic_cp.model.scoring.zeros import TENSOR_SAMPLE, ZERO, AllCells
from elastic_cp.model.training.general import GeneralReplica
from elastic_cp.model.training.poisson import TINY
from elastic_cp.model.training.replica import refit_private

MOST_FILLINGS, SETTLED = 12, 0.002
"""A filling has settled when it moves by less than this part of the held values."""
REFITS = 2
DRAWS = 1 << 13
"""Of cells, for what the absent ones cost."""


def gain_afresh(problem: Problem, tensor: Block, held: Held, fit: Fit) -> float:
    """Of a new fit to the rest, scaled to the whole tensor."""
    loss, x, whole = loss_of(problem), tensor.values.astype(np.float64), margins_of(tensor)
    null = _null(loss, whole, cells_of(tensor))
    rest = _rest(loss, tensor, held, null[held.entries])
    margins, factors = _margins(tensor, rest), _fitted(loss, tensor, held, rest, fit)
    sums = np.array([rows.sum(axis=0, dtype=np.float64) for rows in factors])
    model = _smoothed(problem, factors, sums)
    gains = _gains(loss, tensor, held, model, margins)

    # Measured against the held entries' own deviance, it depends less on which those are.
    deviances = loss.value(x, null) - (0 if loss.signed else np.where(x > 0, loss.saturated(x), 0))
    gain = float(gains @ held.part * deviances.sum() / (deviances[held.entries] @ held.part + TINY))
    if is_full(tensor):
        return gain
    null_cost = 0 if loss.signed else _sample(margins).null_cost(loss, margins[0].sum())
    return gain + null_cost - _absent(loss, margins, model)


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
    # From a neutral row, the steps of a dense slice with large values would end far short of its optimum.
    first = _with(factors, own, rows) if loss.nonnegative or not is_full(block) else list(factors)

    def refit(values: Block, start: list[Array] | None) -> list[Array]:
        replica = GeneralReplica(alone, 0, values, list(margins))
        for _ in range(REFITS if loss.nonnegative else 1):
            start = _with(factors, own, refit_private(alone, replica, start or first, bool))
        return start or first

    def gain(model: Sequence[Array], of_slices: Array) -> float:
        gains = _gains(loss, block, held, model, _with(margins, own, of_slices), problem)
        return float(gains @ (held.stands_for * held.part))

    rest = _rest(loss, block, held, _null(loss, margins, held.cells, problem))
    smoothed = _smoothed(problem, factors, sums)
    lost = gain(factors, margins[own]) - gain(smoothed, margins[own])
    if loss.nonnegative and not is_full(block):
        lost += _absent(loss, margins, smoothed) - _absent(loss, margins, factors)

    # Where blocks share slices, the saved rows have seen more than this one can fit them to.
    seen = factors if problem.has_private_slices else refit(with_values(block, held, held.whole), None)
    fitting = gain(_smoothed(problem, seen, sums), margins[own]) - gain(
        _smoothed(problem, _fitted(loss, block, held, rest, refit), sums),
        margins[own] * _margins(block, rest)[own] / (margins_of(block)[own] + TINY),
    )
    # A shared row cannot be fitted on one block. It is taken to gain as much from noise as a slice's row.
    return lost + fitting * sum(problem.shape) / problem.shape[own] * problem.grid[own] / problem.blocks


def _gains(
    loss: Loss,
    block: Block,
    held: Held,
    model: Sequence[Array],
    margins: Sequence[Array],
    problem: Problem | None = None,
) -> Array:
    """At the held entries, beyond what they would gain if absent. None where a label is nowhere else."""

    def costs(m: Array) -> Array:
        return loss.value(held.whole, m) - (0 if is_full(block) else loss.value(ZERO, m))

    gains = costs(_null(loss, margins, held.cells, problem)) - costs(_at(model, held.cells))
    return np.where(loss.signed | (_product(margins, held.cells) > 0), gains, 0)


def _null(loss: Loss, margins: Sequence[Array], cells: Sequence[Array], of: Problem | None = None) -> Array:
    total = of.totals.absolute if of else margins[0].sum()
    means = total * _product([margin / total for margin in margins], cells)
    return np.zeros_like(means) if loss.signed else loss.model_for(means)


def _margins(block: Block, rest: Block) -> list[Array]:
    """For the null model. A dense block keeps its own, since that model would fill a missing cell badly."""
    return margins_of(block if is_full(block) else rest)


def _absent(loss: Loss, margins: Sequence[Array], model: Sequence[Array]) -> float:
    return _sample(margins).cost(loss, model, np.ones(model[0].shape[1]), lambda at: _at(model, at)).loss


def _sample(margins: Sequence[Array]) -> AllCells:
    return AllCells(0, 0, TENSOR_SAMPLE // DRAWS, margins, DRAWS)


def _rest(loss: Loss, block: Block, held: Held, m: Array) -> Block:
    """The block without what is held. A missing cell gets what a model of `m` expects."""
    return with_values(block, held, _expected(loss, m) if is_full(block) else held.whole - held.x)


def _fitted(loss: Loss, block: Block, held: Held, rest: Block, fit: Fit) -> list[Array]:
    """By turns, fits and fills the missing cells."""
    factors, earlier = fit(rest, None), None
    for _ in range(MOST_FILLINGS - 1 if is_full(block) else 0):
        filling = _expected(loss, m := _at(factors, held.cells))
        if earlier is not None and not np.abs(filling - earlier) @ np.abs(held.x) > SETTLED * held.x @ held.x:
            break
        factors, earlier = fit(_rest(loss, block, held, m), factors), filling
    return factors


def _expected(loss: Loss, m: Array) -> Array:
    """The value for which `m` is the best model. Under most losses the derivative is linear in the value."""
    if loss.signed or loss.positive:
        return m
    at_zero = loss.derivative(ZERO, m)
    return np.asarray(np.nan_to_num(at_zero / (at_zero - loss.derivative(ZERO + 1, m)), posinf=0))


def _smoothed(problem: Problem, factors: Sequence[Array], sums: Array) -> list[Array]:
    """The model of `predict_smoothed`, with the product of its own margins as a last component."""
    own, totals = problem.slice_mode, problem.totals
    if not loss_of(problem).nonnegative:
        return list(factors)
    columns = [rows / (each + 1e-30) for rows, each in zip(factors, sums, strict=True)]
    weights = (sums + 1e-30).prod(axis=0)
    counts, shares = columns[own] * weights, weights / weights.sum()
    mix = smoothed_mix(counts, shares, totals.absolute / totals.nnz)
    mix = np.column_stack([(1 - MARGINS_SHARE) * mix, np.full(len(mix), MARGINS_SHARE)])
    others = [np.column_stack([each, each @ shares]) for each in columns]
    return _with(others, own, mix * counts.sum(axis=1, keepdims=True))


def _at(factors: Sequence[Array], cells: Sequence[Array]) -> Array:
    return np.asarray(_product(factors, cells).sum(axis=1))


def _product(by_mode: Sequence[Array], cells: Sequence[Array]) -> Array:
    return np.asarray(math.prod(rows[at].astype(np.float64) for rows, at in zip(by_mode, cells, strict=True)))


def _with(by_mode: Sequence[Array], mode: int, rows: Array) -> list[Array]:
    return [*by_mode[:mode], rows, *by_mode[mode + 1 :]]
