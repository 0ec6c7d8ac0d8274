"""The predictive fit: the share of deviance explained on entries that the model was not fitted to.

Where a shared row rests on few entries, each entry has shaped the whole model. The tensor is then fitted
afresh without a part, which is scored. Otherwise it is enough to take an entry out of its own rows. What that
loses, the *optimism*, is taken off `fit`, which is exact however unlike the slices are.
journal/predictive-fit.md has the measurements.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.exchange import Baseline
from elastic_cp.model.prediction import general, poisson, splitting
from elastic_cp.model.prediction.afresh import fitted
from elastic_cp.model.problem import Problem
from elastic_cp.model.training.slice_rows import selected

MOST_AFRESH = {"dense": (40, 50_000), "poisson": (40, 2_000_000), "other": (100, 500_000)}
"""Nonzeros for each number in the shared rows, above which their optimism can be estimated to within 0.02;
and nonzeros in all, above which one node's fit would outlast the job."""
MOST_FOLDS, FOLDED_ENTRIES = 4, 2000
"""A small tensor is held out of up to so many times, until about so many entries have been scored."""
MOST_BLOCKS = 16
"""The cost is mostly a block's, whatever its sample, and a save waits for the slowest."""
SAMPLED_ENTRIES = (240_000, 60_000)
"""Over all blocks, with the Poisson kernel and without. The standard error is then about 0.002."""
GIANT = 0.01
"""A slice with this part of the tensor's values, and ten times the mean slice's, stands for no other."""


class HoldingOut(msgspec.Struct, frozen=True, eq=False):
    """What a block needs to know of the whole."""

    sums: np.ndarray
    """Each factor's column sums."""
    baseline: Baseline
    counts_rows: bool
    """Whether a value is a number of input rows. Whole numbers with a mean below 2 also count events."""


class HeldOut(msgspec.Struct, frozen=True):
    """One node's terms."""

    explained: float = 0.0
    deviance: float = 0.0
    beyond_fit: bool = False
    """Whether `explained` is to be added to what `fit` says."""


def is_fitted_afresh(problem: Problem) -> bool:
    numbers = (sum(problem.shape) - problem.shape[problem.slice_mode]) * problem.settings.rank
    nnz, kind = problem.totals.nnz, "poisson" if problem.settings.is_poisson else "other"
    few, most = MOST_AFRESH[kind if splitting.is_sparse(nnz, problem.shape) else "dense"]
    return splitting.FOLDS <= nnz <= min(few * numbers, most) and not problem.assigning


def validated_blocks(problem: Problem) -> list[int]:
    count = min(problem.blocks, _folds(problem) if is_fitted_afresh(problem) else MOST_BLOCKS)
    return [(2 * place + 1) * problem.blocks // (2 * count) for place in range(count)]


def gain_afresh(
    problem: Problem,
    index: int,
    tensor: Block,
    baseline: Baseline,
    counts_rows: bool,
    stopped: Callable[[], bool],
) -> HeldOut:
    """Of the folds that fall to this block's node. Once `stopped()`, their fits end as a job's would."""
    nodes, method = validated_blocks(problem), _method(problem, tensor, counts_rows)
    tensor, gains = method.listed(tensor), list[float]()
    gain = (poisson if method.has_kernel else general).gain_afresh
    for number in range(nodes.index(index), _folds(problem), len(nodes)):
        if gains and stopped():
            break
        held = splitting.fold(tensor, number, method.are_events)
        with np.errstate(all="ignore"):
            gains.append(gain(problem, tensor, held, partial(fitted, problem, number, stopped)))
    return HeldOut(sum(gains), (baseline.null - baseline.saturated) * len(gains))


def held_out(
    problem: Problem, block: Block, margins: Sequence[Array], factors: Sequence[Array], whole: HoldingOut
) -> HeldOut:
    """The whole tensor's optimism, as this block's leading slices show it."""
    own, totals, method = problem.slice_mode, problem.totals, _method(problem, block, whole.counts_rows)
    entries = math.prod(problem.shape) if method.holds_zeros else totals.nnz
    part = SAMPLED_ENTRIES[not method.has_kernel] / entries * problem.blocks / len(validated_blocks(problem))
    slices = min(math.ceil(part * block.sizes[own]), block.sizes[own])
    margins, factors = ([*each[:own], each[own][:slices], *each[own + 1 :]] for each in (margins, factors))
    giants = margins[own] > totals.absolute * max(GIANT, 10 / problem.shape[own])
    sample, deviance = run_of_slices(block, 0, slices), whole.baseline.null - whole.baseline.saturated
    if giants.any() and not method.holds_zeros:
        sample = selected(sample, np.repeat(~giants, np.diff(sample.starts)))
    if not len(sample.values):
        return HeldOut(0.0, deviance, beyond_fit=True)
    sample, optimism = method.listed(sample), (poisson if method.has_kernel else general).optimism
    draws = range(min(round(part), MOST_FOLDS) or 1)
    helds = (splitting.one_of_each_slice(sample, draw, method.are_events) for draw in draws)
    with np.errstate(all="ignore"):
        mean = np.mean([optimism(problem, sample, held, margins, factors, whole.sums) for held in helds])
    return HeldOut(-float(mean) * problem.blocks * block.sizes[own] / slices, deviance, beyond_fit=True)


def predictive_fit(baseline: Baseline, loss: float, terms: Sequence[HeldOut]) -> float | None:
    """Of a version with this loss. It lies between -1 and `fit`, and is 0 with nothing to explain."""
    if not terms:
        return None
    explained, deviance = np.sum([(term.explained, term.deviance) for term in terms], axis=0).tolist()
    if not deviance > 0 or not baseline.fit(baseline.saturated):
        return 0.0
    share = explained / deviance + baseline.fit(loss) * terms[0].beyond_fit
    return float(np.clip(np.nan_to_num(min(share, baseline.fit(loss)), nan=-1), -1, 1))


def _folds(problem: Problem) -> int:
    return min(MOST_FOLDS, math.ceil(FOLDED_ENTRIES * splitting.FOLDS / problem.totals.nnz))


class _Method(NamedTuple):
    has_kernel: bool
    """Whether the Poisson kernel serves, which knows no missing cell."""
    are_events: bool
    holds_zeros: bool

    def listed(self, block: Block) -> Block:
        return splitting.with_zeros(block) if self.holds_zeros else block


def _method(problem: Problem, block: Block, counts_rows: bool) -> _Method:
    totals = problem.totals
    is_sparse = splitting.is_sparse(totals.nnz, problem.shape)
    are_events = counts_rows or (block.values.dtype.kind == "u" and totals.total < 2 * totals.nnz)
    has_kernel = problem.settings.is_poisson and (are_events or is_sparse)
    return _Method(has_kernel, are_events and (has_kernel or is_sparse), not (has_kernel or is_sparse))
