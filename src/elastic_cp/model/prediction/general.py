"""Cross-validation of a model with any loss, on one block.

A quarter of the rows of the longest other mode is held out. Both parts are then whole tensors, zeros and all,
so the loss's own steps fit the slices' rows to the one, and its own scores judge them on the other.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.exchange import Plan
from elastic_cp.model.losses import loss_of
from elastic_cp.model.prediction.smoothing import MARGINS_SHARE, smoothed_mix
from elastic_cp.model.problem import Problem
from elastic_cp.model.scoring.baseline import null_loss, saturated_loss
from elastic_cp.model.scoring.zeros import AllCells
from elastic_cp.model.solvers.chunks import other_sizes, slices_holding
from elastic_cp.model.training import scoring
from elastic_cp.model.training.general import GeneralReplica
from elastic_cp.model.training.slice_rows import selected

FOLDS = 4
REFITS = 2
DRAWS = 1 << 13
MANY_BLOCKS = 1 << 8
"""Sharing a score's sample of zeros among so many leaves only DRAWS."""
TINY = 1e-300


def held_out_deviances(
    problem: Problem,
    block: Block,
    margins: Sequence[Array],
    factors: Sequence[Array],
    wanted: int,
    folds: range,
) -> tuple[float, float]:
    """The deviance explained in these folds, and all of it. `wanted` bounds the entries that are visited."""
    loss, own = loss_of(problem), block.slice_mode
    column = int(np.argmax(other_sizes(block)))
    mode, slices = column + (column >= own), slices_holding(block, 0, wanted // (2 * len(folds)))
    sample = run_of_slices(block, 0, slices)
    margins, factors = (_with(each, own, each[own][:slices]) for each in (margins, factors))

    def part(rows: Array) -> tuple[Block, list[Array], list[Array]]:
        kept_margins, kept_factors = (_with(each, mode, each[mode][rows]) for each in (margins, factors))
        return _part(sample, column, mode, rows), kept_margins, kept_factors

    explained = deviance = 0.0
    for fold in {each % min(FOLDS, block.sizes[mode]) for each in folds if block.sizes[mode] > 1}:
        held = np.arange(block.sizes[mode]) % FOLDS == fold
        seen, seen_margins, seen_factors = part(~held)
        unseen, unseen_margins, model = part(held)
        model[own] = fitted_rows(problem, seen, seen_margins, seen_factors)
        if loss.nonnegative:
            model = _smoothed(problem, factors, model, unseen_margins)
        cells = AllCells(problem.settings.seed, fold, MANY_BLOCKS, unseen_margins, DRAWS)
        null = null_loss(loss, unseen, cells, unseen_margins, problem.totals.absolute)
        explained += null - scoring.score(loss, unseen, cells, model).loss
        deviance += null - saturated_loss(loss, unseen.values)
    return explained, deviance


def fitted_rows(problem: Problem, block: Block, margins: Sequence[Array], factors: Sequence[Array]) -> Array:
    """The slices' rows, fitted to this block alone. They start from the mean of those in `factors`."""
    loss, own = loss_of(problem), block.slice_mode
    sizes = margins[own] / (margins[own].mean() + TINY) if loss.nonnegative else np.ones(block.sizes[own])
    rows = np.outer(sizes, factors[own].mean(axis=0) * (not loss.signed)).astype(np.float32)
    replica = GeneralReplica(replace(problem, grid=(1,) * len(factors)), 0, block, list(margins))
    for _ in range((1 if loss.log_link else REFITS) * bool(len(block.values))):
        proposal = replica.train(Plan(refit=True, gauge=False), _with(factors, own, rows), lambda: False)[0][
            own
        ]
        rows = proposal.rows if proposal else rows
    return rows


def _smoothed(
    problem: Problem, saved: Sequence[Array], model: Sequence[Array], margins: Sequence[Array]
) -> list[Array]:
    """The smoothed model as factors, whose last component is the null model. Both know each slice's total."""
    loss, own, totals = loss_of(problem), problem.slice_mode, problem.totals
    sums = np.array([rows.sum(axis=0, dtype=np.float64) for rows in saved]) + 1e-30
    weights, exposure = sums.prod(axis=0), sums.prod(axis=0) / sums[own]
    counts, mean = model[own] * exposure, float(loss.model_for(np.array(totals.absolute / totals.nnz)))
    sizes = margins[own] * (counts.sum() / (margins[own].sum() + TINY))
    rows = smoothed_mix(counts, weights / weights.sum(), mean) * sizes[:, None] / exposure
    scale = float(MARGINS_SHARE * loss.model_for(np.array(totals.absolute))) ** (1 / len(model))
    return [
        np.column_stack([each, scale * margin / totals.absolute]).astype(np.float32)
        for each, margin in zip(_with(model, own, (1 - MARGINS_SHARE) * rows), margins, strict=True)
    ]


def _part(block: Block, column: int, mode: int, rows: Array) -> Block:
    """The tensor of some of a mode's rows."""
    part = selected(block, rows[block.indices[:, column]])
    part.indices[:, column] = (np.cumsum(rows) - 1)[part.indices[:, column]]
    return replace(part, sizes=(*block.sizes[:mode], int(rows.sum()), *block.sizes[mode + 1 :]))


def _with(by_mode: Sequence[Array], mode: int, rows: Array) -> list[Array]:
    return [*by_mode[:mode], rows, *by_mode[mode + 1 :]]
