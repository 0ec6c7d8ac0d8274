"""The predictive fit: the share of deviance explained on entries that the scored rows were not fitted to."""

import math
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Baseline
from elastic_cp.model.prediction import general, poisson
from elastic_cp.model.problem import Problem

MOST_BLOCKS = 16
"""The cost is mostly a block's, whatever its sample, and a save waits for the slowest."""
TESTED_PART = 0.005
TESTED_ENTRIES = (24_000, 240_000)
"""The least and the most, over all blocks."""
PART_WHILE_RUNNING = 1 / 8


class HoldingOut(msgspec.Struct, frozen=True, eq=False):
    """What a block needs to know of the whole."""

    entries: int
    folds: int
    """For each block, of those that a loss other than Poisson has. Each costs a fixed time."""
    sums: np.ndarray
    """Each factor's column sums."""
    baseline: Baseline


class HeldOut(msgspec.Struct, frozen=True):
    """One block's terms."""

    explained: float = 0.0
    deviance: float = 0.0


def validated_blocks(problem: Problem) -> list[int]:
    count = min(problem.blocks, MOST_BLOCKS)
    return [(2 * place + 1) * problem.blocks // (2 * count) for place in range(count)]


def holding_out(problem: Problem, baseline: Baseline, sums: Array, final: bool) -> HoldingOut:
    count = len(validated_blocks(problem))
    entries = np.clip(TESTED_PART * problem.totals.nnz, *TESTED_ENTRIES) / count
    if final:
        return HoldingOut(math.ceil(entries), math.ceil(general.FOLDS / count), sums, baseline)
    return HoldingOut(math.ceil(entries * PART_WHILE_RUNNING), 1, sums, baseline)


def held_out(
    problem: Problem,
    index: int,
    block: Block,
    margins: Sequence[Array],
    factors: Sequence[Array],
    whole: HoldingOut,
) -> HeldOut:
    if not len(block.values):
        return HeldOut()
    with np.errstate(all="ignore"):
        if not problem.settings.is_poisson:
            first = validated_blocks(problem).index(index) * whole.folds
            folds = range(first, first + whole.folds)
            return HeldOut(
                *general.held_out_deviances(problem, block, margins, factors, whole.entries, folds)
            )
        totals, bounds = problem.totals, whole.baseline
        unit = totals.total / totals.nnz
        gain, total = poisson.held_out_gain(block, margins, factors, whole.sums, unit, whole.entries)
    # The whole tensor's deviance for so many counts, so that the figure has the scale of `fit`.
    return HeldOut(gain, (bounds.null - bounds.saturated) * total / totals.total)


def predictive_fit(baseline: Baseline, terms: Iterable[HeldOut]) -> float:
    """0 where there is nothing to explain or to hold out, and never below -1."""
    explained, deviance = np.sum([(term.explained, term.deviance) for term in terms], axis=0).tolist()
    if not deviance > 0 or not baseline.fit(baseline.saturated):
        return 0.0
    return float(np.clip(np.nan_to_num(explained / deviance, nan=-1), -1, 1))
