"""The predictive fit: the share of deviance explained on entries that the model was not fitted to.

Where a shared row rests on few entries, each entry has shaped the whole model. The tensor is then fitted
afresh without a tenth, which is scored. Otherwise only an entry's own slice need be fitted without it. What
that loses, the *optimism*, is taken off `fit`, which is exact however unlike the slices are.
journal/predictive-fit.md has the measurements.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.exchange import Baseline
from elastic_cp.model.prediction import general, poisson, splitting
from elastic_cp.model.problem import Problem
from elastic_cp.model.training.slice_rows import selected

FEW_ENTRIES = 40
"""For each number in the shared rows. With more, those rows' optimism was at most 0.02."""
MOST_AFRESH = (2_000_000, 50_000)
"""Nonzeros, under Poisson and under any other loss, whose steps cost far more."""
MOST_FOLDS, FOLDED_ENTRIES = 4, 2000
"""The nodes that fit afresh, and the entries that they hold out between them if that many folds allow."""
MOST_BLOCKS = 16
"""The cost is mostly a block's, whatever its sample, and a save waits for the slowest."""
SAMPLED_PART = 0.01
SAMPLED_ENTRIES = ((240_000, 2_400_000), (30_000, 240_000))
"""The least and the most over all blocks, under Poisson and under any other loss."""
PART_WHILE_RUNNING = 1 / 8
MOST_DRAWS = 4
GIANT = 0.01
"""A slice with this part of the tensor's values, and ten times the mean slice's, stands for no other."""


class HoldingOut(msgspec.Struct, frozen=True, eq=False):
    """What a block needs to know of the whole."""

    sums: np.ndarray
    """Each factor's column sums."""
    baseline: Baseline
    counts_rows: bool
    """Whether a value is a number of input rows. Whole numbers with a mean below 2 also count events."""
    final: bool


class HeldOut(msgspec.Struct, frozen=True):
    """One node's terms."""

    explained: float = 0.0
    deviance: float = 0.0
    beyond_fit: bool = False
    """Whether `explained` is to be added to what `fit` says."""


def is_fitted_afresh(problem: Problem) -> bool:
    numbers = (sum(problem.shape) - problem.shape[problem.slice_mode]) * problem.settings.rank
    most = min(FEW_ENTRIES * numbers, MOST_AFRESH[not problem.settings.is_poisson])
    return splitting.FOLDS <= problem.totals.nnz <= most and not problem.assigning


def validated_blocks(problem: Problem) -> list[int]:
    count = min(problem.blocks, MOST_FOLDS if is_fitted_afresh(problem) else MOST_BLOCKS)
    return [(2 * place + 1) * problem.blocks // (2 * count) for place in range(count)]


def held_out(
    problem: Problem,
    index: int,
    block: Block,
    margins: Sequence[Array],
    factors: Sequence[Array],
    whole: HoldingOut,
) -> HeldOut:
    """Where the tensor is fitted afresh, `block` is all of it, and the margins and factors are not used."""
    deviance = whole.baseline.null - whole.baseline.saturated
    with np.errstate(all="ignore"):
        if is_fitted_afresh(problem):
            gains = _gains_afresh(problem, index, block, whole)
            return HeldOut(sum(gains), deviance * len(gains))
        return HeldOut(-_optimism(problem, block, margins, factors, whole), deviance, beyond_fit=True)


def predictive_fit(baseline: Baseline, loss: float, terms: Sequence[HeldOut]) -> float:
    """Of a version with this loss. It lies between -1 and `fit`, and is 0 with nothing to explain."""
    explained, deviance = np.sum([(term.explained, term.deviance) for term in terms], axis=0).tolist()
    if not deviance > 0 or not baseline.fit(baseline.saturated):
        return 0.0
    share = explained / deviance + baseline.fit(loss) * terms[0].beyond_fit
    return float(np.clip(np.nan_to_num(min(share, baseline.fit(loss)), nan=-1), -1, 1))


def _method(problem: Problem, block: Block, whole: HoldingOut) -> tuple[bool, bool]:
    """Whether the Poisson kernel serves, which knows no missing cell, and whether single events are held."""
    totals = problem.totals
    is_sparse = splitting.is_sparse(totals.nnz, problem.shape)
    are_events = whole.counts_rows or (block.values.dtype.kind == "u" and totals.total < 2 * totals.nnz)
    has_kernel = problem.settings.is_poisson and (are_events or is_sparse)
    return has_kernel, are_events and (has_kernel or is_sparse)


def _gains_afresh(problem: Problem, index: int, tensor: Block, whole: HoldingOut) -> list[float]:
    nodes, (has_kernel, are_events) = validated_blocks(problem), _method(problem, tensor, whole)
    wanted = min(MOST_FOLDS, math.ceil(FOLDED_ENTRIES * splitting.FOLDS / problem.totals.nnz))
    gain = poisson.gain_afresh if has_kernel else general.gain_afresh
    return [
        gain(problem, tensor, splitting.fold(tensor, number, are_events), number)
        for number in range(nodes.index(index), max(wanted, len(nodes)), len(nodes))
    ]


def _optimism(
    problem: Problem, block: Block, margins: Sequence[Array], factors: Sequence[Array], whole: HoldingOut
) -> float:
    """The whole tensor's, as this block's leading slices show it."""
    own, totals, (has_kernel, are_events) = problem.slice_mode, problem.totals, _method(problem, block, whole)
    wanted = np.clip(SAMPLED_PART * totals.nnz, *SAMPLED_ENTRIES[not has_kernel])
    part = wanted / totals.nnz * problem.blocks / len(validated_blocks(problem))
    part *= 1 if whole.final else PART_WHILE_RUNNING
    slices = min(math.ceil(part * block.sizes[own]), block.sizes[own])
    margins, factors = ([*each[:own], each[own][:slices], *each[own + 1 :]] for each in (margins, factors))
    giants = margins[own] > totals.absolute * max(GIANT, 10 / problem.shape[own])
    sample = run_of_slices(block, 0, slices)
    if giants.any():
        sample = selected(sample, np.repeat(~giants, np.diff(sample.starts)))
    if not len(sample.values):
        return 0.0
    optimism, draws = (
        poisson.optimism if has_kernel else general.optimism,
        range(min(round(part), MOST_DRAWS) or 1),
    )
    helds = (splitting.one_of_each_slice(sample, draw, are_events) for draw in draws)
    mean = np.mean([optimism(problem, sample, held, margins, factors, whole.sums) for held in helds])
    return float(mean) * problem.blocks * block.sizes[own] / slices
