"""What a model with any loss gains on the null model at held-out entries.

A sparse tensor simply lacks what is held out. In a dense one, or one of full boxes, that cell is missing, and
not zero. So it is filled with what the model expects there, and the model is fitted again. Where only the
given cells are observed, it is simply not given. Under a mask, values and margins are at full exposure.
"""

import math
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.linalg import norm

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Score
from elastic_cp.model.losses import Loss, NonnegativeLoss, loss_of
from elastic_cp.model.null_model import full_margins, full_total
from elastic_cp.model.prediction.estimate import Estimate, chosen_noise, scatter
from elastic_cp.model.prediction.holdout_split import (
    Fit,
    Held,
    is_full,
    with_values,
)
from elastic_cp.model.prediction.smoothed_model import (
    MARGINS_SHARE,
    counted,
    smoothed_mix,
    smoothed_odds,
)
from elastic_cp.model.problem import Problem, is_sparse
from elastic_cp.model.scoring.zeros import TENSOR_SAMPLE, ZERO, AllCells
from elastic_cp.model.solvers import ill_conditioning
from elastic_cp.model.training.general import GeneralReplica
from elastic_cp.model.training.imputation import filled
from elastic_cp.model.training.poisson import TINY
from elastic_cp.model.training.replica import refit_private
from elastic_cp.model.training.slice_rows import cells_of, margins_of, selected

MOST_FILLINGS, SETTLED = 12, 0.02
"""A filling has settled when it moves by less than this part of its distance from the held values."""
REFITS, NEWTON_STEPS = 2, 4
EXPECTED = 0.5
"""Of the typical held value. A sparse tensor whose model expects more is dense wherever it has entries."""
ILL_CONDITIONED = 0.02
"""The mean square of the values' relative distance from the null model."""
DRAWS = 1 << 13
"""Of cells, for what the absent ones cost."""


def gain_afresh(problem: Problem, tensor: Block, held: Held, fit: Fit) -> Estimate:
    """Of a new fit to the rest, scaled to the whole tensor."""
    loss, whole = loss_of(problem), full_margins(tensor, margins_of(tensor))
    observed = tensor.observed_at(0, tensor.starts, tensor.indices)
    x, of_cells = loss.exposed(tensor.values.astype(np.float64), observed)
    null = _null(loss, whole, cells_of(tensor))
    rest = _rest(loss, tensor, held, null[held.entries])
    factors = fit(rest, None)
    if are_missing := _are_missing(loss, tensor, held, factors):
        factors = _filled(loss, tensor, held, factors, fit)
    margins = whole if are_missing else full_margins(rest, margins_of(rest))
    m = predicted_at(problem, factors, held.cells)
    gains = _gains(loss, tensor, held, m, margins) * held.part

    # Measured against the held entries' own deviance, it depends less on which those are.
    to_explain = deviances(loss, x, null) * of_cells
    sizes = to_explain[held.entries] * held.part
    scale = float(to_explain.sum() / sizes.sum()) if sizes.sum() > 0 else np.nan
    if tensor.only_given:  # What is asked of such a model is the cells that it lacks, and no second draw.
        return Estimate(float(gains.sum()) * scale, float(scatter(gains, sizes).sum()) * scale**2)
    if is_full(tensor):
        seen = fit(with_values(tensor, held, held.whole), factors)
        pulls = _pulls(loss, held, predicted_at(problem, seen, held.cells), m)
        variance = float(scatter(gains + pulls, sizes).sum()) * scale**2
        return Estimate(float((gains + pulls).sum()) * scale, variance, doubt=float(pulls.sum()) * scale / 2)
    null_cost = 0 if loss.signed else _sample(tensor, margins).null_cost(loss, margins[0].sum())
    absent = _absent(loss, tensor, margins, _smoothed(problem, factors, _sums(factors)))
    variance = float(scatter(gains, sizes).sum()) * scale**2
    return Estimate(float(gains.sum()) * scale + null_cost - absent.loss, variance, absent.variance)


def optimism(
    problem: Problem,
    block: Block,
    held: Held,
    margins: Sequence[Array],
    factors: Sequence[Array],
    sums: Array,
    check: Callable[[], bool] = bool,
) -> Estimate:
    """How much more the block's entries gain for having been fitted. `check` may end it by raising."""
    loss, own, weights = loss_of(problem), block.slice_mode, held.stands_for * held.part
    own_margins, margins, total = margins, full_margins(block, margins, problem), full_total(problem, block)
    null, (x, of_cells) = _null(loss, margins, held.cells, total), loss.exposed(held.whole, held.observed)
    is_ill_conditioned = _is_ill_conditioned(loss, block, held, null)
    refit = (
        _by_newton(loss, own, factors)
        if is_ill_conditioned
        else _by_steps(problem, block, own_margins, factors, check)
    )

    def gains(m: Array, of_slices: Array) -> Array:
        return np.asarray(_gains(loss, block, held, m, _with(margins, own, of_slices), total) * weights)

    smoothed = gains(predicted_at(problem, factors, held.cells, sums), margins[own])
    lost, absent = gains(_at(factors, held.cells), margins[own]) - smoothed, 0.0
    if loss.nonnegative and not is_full(block):
        absent = _absent(loss, block, margins, _smoothed(problem, factors, sums)).loss
        absent -= _absent(loss, block, margins, factors).loss

    # Where blocks share slices, the saved rows have seen more than this one can fit them to.
    is_own = problem.has_private_slices and not is_ill_conditioned
    seen = factors if is_own else refit(with_values(block, held, held.whole), None)
    rest = _rest(loss, block, held, null)
    with_it = predicted_at(problem, seen, held.cells, sums)
    unseen, of_rest = refit(rest, None), margins[own]
    if _are_missing(loss, block, held, factors):
        unseen = _filled(loss, block, held, unseen, refit)
    elif not block.only_given:
        of_rest = of_rest * margins_of(rest)[own] / (margins_of(block)[own] + TINY)
    without = predicted_at(problem, unseen, held.cells, sums)
    is_table = is_full(block) and not block.only_given
    pulls = _pulls(loss, held, with_it, without) * weights if is_table else np.zeros(len(weights))
    fitting = gains(with_it, margins[own]) - gains(without, of_rest) - pulls
    sizes = deviances(loss, x, null) * weights * of_cells
    share = (smoothed - fitting).sum() / (sizes.sum() + TINY)
    if is_table and not loss.signed:
        # The null model has been fitted to the cell too, so there is more to explain in one that it has not.
        # That is only by the cell's noise, and not by the patterns that the null model lacks.
        means = _expected(loss, with_it)
        blind = _null_without(loss, own, total, margins, held, (means - x) * of_cells)
        own_pulls = _pulls(loss, held, null, blind) * weights
        own_loss = (weights * of_cells) * (
            loss.value(x, blind) - loss.value(x, null) - loss.value(means, blind) + loss.value(means, null)
        )
        fitting, pulls = fitting - (1 - share) * own_loss, pulls - (1 - share) * own_pulls
    # A shared row cannot be fitted on one block. It is taken to gain as much from noise as a slice's row.
    all_rows = sum(problem.shape) / problem.shape[own] * problem.grid[own] / problem.blocks
    lost = lost + fitting * all_rows
    if is_full(block):  # That some cells have more to explain than others is no noise.
        signal = _divergences(loss, x, with_it, null) * weights * of_cells
        noise = scatter(smoothed - fitting - share * sizes - (1 - share) * signal, weights)
        chosen = chosen_noise(problem.shape) * fitting * all_rows
        lost, doubt = lost + chosen, abs(pulls.sum()) / 2 * all_rows + abs(chosen.sum())
    else:
        noise, doubt = scatter(smoothed - fitting, sizes), 0.0
    variance = float(scatter(lost, weights).sum())
    return Estimate(float(lost.sum()) + absent, variance, float(noise @ (1 / held.stands_for)), float(doubt))


def _is_ill_conditioned(loss: Loss, block: Block, held: Held, null: Array) -> bool:
    if not loss.nonnegative or loss.binary or block.only_given or not is_full(block):
        return False
    means = null / loss.model_for(np.ones(())) * (1 if held.observed is None else held.observed)
    return bool(((held.whole - means) ** 2 / (means + TINY)).sum() < ILL_CONDITIONED * held.whole.sum())


def _by_newton(loss: Loss, own: int, factors: Sequence[Array]) -> Fit:
    """Fits the slices' rows where multiplicative steps hardly move. Any loss is nearly Poisson's there."""
    shared, unit = [*factors[:own], *factors[own + 1 :]], 1 / float(loss.model_for(np.ones(())))

    def refit(values: Block, start: list[Array] | None) -> list[Array]:
        rows = (start or factors)[own]
        rows, _ = ill_conditioning.refitted(
            filled(values, rows, shared, unit), unit, rows, shared, NEWTON_STEPS
        )
        return _with(factors, own, rows)

    return refit


def _by_steps(
    problem: Problem,
    block: Block,
    margins: Sequence[Array],
    factors: Sequence[Array],
    check: Callable[[], bool],
) -> Fit:
    """Fits the slices' rows as the job does."""
    loss, own, alone = loss_of(problem), block.slice_mode, replace(problem, grid=(1,) * len(factors))
    # A log link begins a row of zeros at its slice's own level, which takes many steps to reach otherwise.
    sizes = full_margins(block, margins, problem)[own]
    sizes = sizes / (sizes.mean() + TINY) * loss.nonnegative
    rows = np.outer(sizes, factors[own].mean(axis=0)).astype(np.float32)
    # From a neutral row, the steps of a dense slice with large values would end far short of its optimum.
    first = _with(factors, own, rows) if loss.nonnegative or not is_full(block) else list(factors)

    def refit(values: Block, start: list[Array] | None) -> list[Array]:
        replica = GeneralReplica(alone, 0, values, list(margins), check)
        for _ in range(REFITS if loss.nonnegative or (loss.log_link and not is_full(block)) else 1):
            start = _with(factors, own, refit_private(alone, replica, start or first, check))
        return start or first

    return refit


def _gains(
    loss: Loss, block: Block, held: Held, m: Array, margins: Sequence[Array], total: float | None = None
) -> Array:
    """At the held entries, beyond what they would gain if absent. None where a label is nowhere else."""

    def costs(model: Array) -> Array:
        if_absent = 0 if is_full(block) else loss.of_entries(ZERO, model, held.observed)
        return loss.of_entries(held.whole, model, held.observed) - if_absent

    gains = costs(_null(loss, margins, held.cells, total)) - costs(m)
    return np.where(loss.signed | (_product(margins, held.cells) > 0), gains, 0)


def _pulls(loss: Loss, held: Held, seen: Array, unseen: Array) -> Array:
    """What a cell loses by being missing, beyond what a second draw of it would. It is never all its loss."""
    x, of_cells = loss.exposed(held.whole, held.observed)
    pulls = _divergences(loss, x, seen, unseen)
    return np.asarray(np.maximum(np.fmin(pulls, loss.value(x, unseen) - loss.value(x, seen)), 0) * of_cells)


def _divergences(loss: Loss, x: Array, m: Array, other: Array) -> Array:
    """What `other` is expected to lose where `m` is right."""
    if loss.signed:
        return np.asarray(loss.value(x, other) - loss.value(x, m) - loss.derivative(x, m) * (other - m))
    return np.asarray(loss.value(x := _expected(loss, m), other) - loss.value(x, m))


def deviances(loss: Loss, x: Array, m: Array) -> Array:
    return np.asarray(loss.value(x, m) - (0 if loss.signed else np.where(x > 0, loss.saturated(x), 0)))


def _null(loss: Loss, margins: Sequence[Array], cells: Sequence[Array], of_all: float | None = None) -> Array:
    total = of_all or margins[0].sum()
    means = total * _product([margin / total for margin in margins], cells)
    return np.zeros_like(means) if loss.signed else loss.model_for(means)


def _null_without(
    loss: Loss, own: int, total: float, margins: Sequence[Array], held: Held, added: Array
) -> Array:
    """At each held cell, had its slice's total come from a filling in its place, with so much `added`."""
    means = total * _product([margin / total for margin in margins], held.cells)
    return loss.model_for(means * (1 + added / (margins[own][held.cells[own]] + TINY)))


def _are_missing(loss: Loss, block: Block, held: Held, factors: Sequence[Array]) -> bool:
    """Whether a zero in their place would mislead the fit, as it does where the model expects the values.

    The null model then keeps the margins of the whole, since it would fill a missing cell badly.
    """
    if is_full(block) or (held.are_events and not loss.binary):
        return is_full(block) and not block.only_given
    expected = _expected(loss, _at(factors, held.cells)) / held.whole
    return bool(np.median(expected) > EXPECTED)


def _absent(loss: Loss, block: Block, margins: Sequence[Array], model: Sequence[Array]) -> Score:
    return _sample(block, margins).cost(loss, model, np.ones(model[0].shape[1]), lambda at: _at(model, at))


def _sample(block: Block, margins: Sequence[Array]) -> AllCells:
    return AllCells(0, 0, TENSOR_SAMPLE // DRAWS, margins, DRAWS, mask=block.mask)


def _rest(loss: Loss, block: Block, held: Held, m: Array) -> Block:
    """The block without what is held. A missing cell gets what a model of `m` expects."""
    if block.only_given:
        return selected(block, np.bincount(held.entries, minlength=len(block.values)) == 0)
    return with_values(block, held, _filling(loss, held, m) if is_full(block) else held.whole - held.x)


def _filled(loss: Loss, block: Block, held: Held, factors: list[Array], fit: Fit) -> list[Array]:
    """By turns, fills the missing cells and fits."""
    earlier = None
    for _ in range(MOST_FILLINGS - 1):
        filling = _filling(loss, held, _at(factors, held.cells))
        if earlier is not None and not norm(filling - earlier) > SETTLED * norm(filling - held.x):
            break
        factors, earlier = fit(with_values(block, held, filling), factors), filling
    return factors


def _filling(loss: Loss, held: Held, m: Array) -> Array:
    return _expected(loss, m) * (1 if held.observed is None else held.observed)


def _expected(loss: Loss, m: Array) -> Array:
    """The value for which `m` is the best model. Under most losses the derivative is linear in the value."""
    if loss.signed:
        return m
    if isinstance(loss, NonnegativeLoss) and loss.positive:
        return np.asarray(m * (loss.rise(m) / loss.fall(m, m)) ** loss.damping)
    at_zero = loss.derivative(ZERO, m)
    return np.asarray(np.nan_to_num(at_zero / (at_zero - loss.derivative(ZERO + 1, m)), posinf=0))


def _sums(factors: Sequence[Array]) -> Array:
    return np.array([rows.sum(axis=0, dtype=np.float64) for rows in factors])


def predicted_at(
    problem: Problem, factors: Sequence[Array], cells: Sequence[Array], sums: Array | None = None
) -> Array:
    """What `predict_smoothed` gives. `sums` are the whole factors' column sums, if these are only layers."""
    loss, nnz = loss_of(problem), problem.totals.nnz
    if problem.settings.only_given:
        return _at(factors, cells)
    are_odds = loss.binary and loss.nonnegative
    if are_odds and not is_sparse(nnz, problem.shape):
        return smoothed_odds(_at(factors, cells), nnz / math.prod(problem.shape))
    return _at(_smoothed(problem, factors, _sums(factors) if sums is None else sums), cells)


def _smoothed(problem: Problem, factors: Sequence[Array], sums: Array) -> list[Array]:
    """The model of `predict_smoothed`, with the product of its own margins as a last component."""
    loss, own, totals = loss_of(problem), problem.slice_mode, problem.totals
    if not loss.nonnegative:
        return list(factors)
    columns = [rows / (each + 1e-30) for rows, each in zip(factors, sums, strict=True)]
    weights = (sums + 1e-30).prod(axis=0)
    parts = counted(weights, totals.nnz if loss.binary else None)
    counts, shares = columns[own] * weights, parts / parts.sum()
    mix = smoothed_mix(counts, shares, float(loss.model_for(np.array(totals.absolute / totals.nnz))))
    rows = (1 - MARGINS_SHARE) * mix * counts.sum(axis=1, keepdims=True)
    others = [np.column_stack([each, each @ shares]) for each in columns]
    return _with(others, own, np.column_stack([rows, MARGINS_SHARE * columns[own] @ parts]))


def _at(factors: Sequence[Array], cells: Sequence[Array]) -> Array:
    return np.asarray(_product(factors, cells).sum(axis=1))


def _product(by_mode: Sequence[Array], cells: Sequence[Array]) -> Array:
    return np.asarray(math.prod(rows[at].astype(np.float64) for rows, at in zip(by_mode, cells, strict=True)))


def _with(by_mode: Sequence[Array], mode: int, rows: Array) -> list[Array]:
    return [*by_mode[:mode], rows, *by_mode[mode + 1 :]]
