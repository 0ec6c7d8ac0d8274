"""The predictive fit: the share of deviance explained on entries that the model was not fitted to.

Where a shared row rests on few entries, each entry has shaped the whole model. The tensor is then fitted
afresh without a part, which is scored. Otherwise it is enough to take an entry out of its own rows. What that
loses, the *optimism*, is taken off `fit`, which is exact however unlike the slices are.
journal/predictive-fit.md has the measurements.
"""

import contextlib
import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.exchange import Baseline
from elastic_cp.model.prediction import general, holdout_split, poisson
from elastic_cp.model.prediction.afresh import fit_of, fitted
from elastic_cp.model.prediction.estimate import Estimate, mean_of
from elastic_cp.model.prediction.interval import OTHER_OPTIMUM, HeldOut
from elastic_cp.model.problem import Problem, is_sparse
from elastic_cp.model.training.slice_rows import selected

MOST_AFRESH = {"dense": (40, 50_000), "poisson": (40, 2_000_000), "other": (100, 500_000)}
"""Nonzeros for each number in the shared rows, above which their optimism can be estimated to within 0.02;
and nonzeros in all, above which one node's fit would outlast the job."""
MOST_FOLDS, FOLDED_ENTRIES = 4, 2000
"""A small tensor is held out of up to so many times, until about so many entries have been scored."""
AIMED_ERROR, MOST_FOLDS_A_NODE = 0.011, 10
"""Further folds follow until the error is so small, or each node has made so many."""
CLOSE_ERROR = 0.02
"""With one rank, more work is spent only on an error that it can bring below this."""
CHEAP_FOLD_ENTRIES = 50_000
"""On a larger tensor whose error is already close, a further fold must also be `WORTHWHILE`."""
MOST_BLOCKS = 16
"""The cost is mostly a block's, whatever its sample, and a save waits for the slowest."""
SAMPLED_ENTRIES = (240_000, 60_000)
"""Over all blocks, with the Poisson kernel and without. The standard error is then about 0.002."""
LARGER_SAMPLE, WORTHWHILE = 4, 0.1
"""Short of the aimed error, so many times as many are taken if that would lower it by this part."""
QUICK_SAMPLE = 1 / 8
"""Of the usual one."""
GIANT = 0.01
"""A slice with this part of the tensor's values, and ten times the mean slice's, stands for no other."""


class HoldingOut(msgspec.Struct, frozen=True, eq=False):
    """What a block needs to know of the whole."""

    sums: np.ndarray
    """Each factor's column sums."""
    baseline: Baseline
    counts_rows: bool
    """Whether a value is a number of input rows. Whole numbers with a mean below 2 also count events."""


class _OutOfTime(Exception):
    """A refit that was cut short would pass for optimism, so its estimate is dropped."""


def is_fitted_afresh(problem: Problem) -> bool:
    few, most = _limits(problem)
    return holdout_split.FOLDS <= problem.totals.nnz <= min(few, most) and not (
        problem.assigning or problem.fixed
    )


def is_out_of_reach(problem: Problem) -> bool:
    """Whether only a fit afresh would show what the shared rows have overfitted, and none is affordable."""
    few, most = _limits(problem)
    return most < problem.totals.nnz <= few


def _limits(problem: Problem) -> tuple[int, int]:
    """The nonzeros up to which a fit afresh is needed, and up to which it is affordable."""
    numbers = (sum(problem.shape) - problem.shape[problem.slice_mode]) * problem.settings.rank
    nnz, kind = problem.totals.nnz, "poisson" if problem.settings.is_poisson else "other"
    few, most = MOST_AFRESH[kind if is_sparse(nnz, problem.shape) or problem.settings.only_given else "dense"]
    return few * numbers, most


def validated_blocks(problem: Problem) -> list[int]:
    """None if any rows are given, since both methods take every row to have been fitted to these entries."""
    if problem.fixed or problem.assigning or is_out_of_reach(problem):
        return []
    count = min(problem.blocks, _folds(problem) if is_fitted_afresh(problem) else MOST_BLOCKS)
    return [(2 * place + 1) * problem.blocks // (2 * count) for place in range(count)]


def gain_afresh(
    problem: Problem,
    index: int,
    tensor: Block,
    baseline: Baseline,
    counts_rows: bool,
    stopped: Callable[[], bool],
    is_compared: bool = False,
) -> HeldOut:
    """Of the folds that fall to this block's node. Once `stopped()`, their fits end as a job's would."""
    nodes, method = validated_blocks(problem), _method(problem, tensor, counts_rows)
    tensor, found, fits = method.listed(tensor), list[Estimate](), list[float]()
    gain = (poisson if method.has_kernel else general).gain_afresh
    most, was_hurried = min(holdout_split.FOLDS, MOST_FOLDS_A_NODE * len(nodes)), False
    latest: tuple[Block, list[Array]]

    def fit(number: int, block: Block, start: list[Array] | None) -> list[Array]:
        nonlocal latest
        latest = block, fitted(problem, number, stopped, block, start)
        return latest[1]

    def needs_more() -> bool:
        """Only where more can make the interval a close one, or part it from another rank's."""
        counts = len(found) * len(nodes), (len(found) + 1) * len(nodes), most
        so_far, with_more, at_best = (mean_of(found, count).error for count in counts)
        allowed = CLOSE_ERROR - OTHER_OPTIMUM * min(max(fits[0] - mean_of(found).gain, 0.0), 1.0)
        allowed = math.inf if is_compared else allowed
        if problem.totals.nnz > CHEAP_FOLD_ENTRIES and so_far < (1 - WORTHWHILE) * allowed:
            return so_far > AIMED_ERROR and with_more < (1 - WORTHWHILE) * so_far
        return so_far > AIMED_ERROR and at_best < allowed

    for number in range(nodes.index(index), most, len(nodes)):
        if found and (stopped() or (number >= _folds(problem) and not needs_more())):
            break
        held = holdout_split.fold(tensor, number, method.are_events)
        if not held.x.size:
            continue
        with np.errstate(all="ignore"):
            estimate = gain(problem, tensor, held, partial(fit, number))
            if stopped():
                if found:  # Only the first fold's fit is held against the job's.
                    break
                was_hurried = True
            found.append(_as_share(estimate, baseline))
            fits = fits or [fit_of(problem, *latest)]
    lacked = 1 / holdout_split.folds_of(tensor)
    return HeldOut(tuple(found), lacked=lacked, fit=fits[0] if fits else None, was_hurried=was_hurried)


def held_out(
    problem: Problem,
    block: Block,
    margins: Sequence[Array],
    factors: Sequence[Array],
    whole: HoldingOut,
    stopped: Callable[[], bool] = bool,
) -> HeldOut:
    """The whole tensor's optimism, as this block's leading slices show it.

    Once `stopped()`, the estimate so far must do, or else a quick one.
    """

    def check() -> bool:
        if stopped():
            raise _OutOfTime
        return False

    method, of_cells = (_method(problem, block, counts_rows) for counts_rows in (whole.counts_rows, False))
    estimate, count = (
        partial(_optimism, problem, block, margins, factors, whole),
        len(validated_blocks(problem)),
    )
    found = None
    with contextlib.suppress(_OutOfTime):
        found = estimate(method, 1, check)
        if of_cells.holds_zeros and not method.holds_zeros and mean_of([found], count).error > CLOSE_ERROR:
            # Among large counts, one event is lost in the error of its slice's refit.
            other = estimate(of_cells, 1, check)
            found, method = (other, of_cells) if other.error < found.error else (found, method)
        so_far, with_more = (mean_of([found], count * times).error for times in (1, LARGER_SAMPLE))
        if so_far > AIMED_ERROR and with_more < (1 - WORTHWHILE) * so_far:
            found = estimate(method, LARGER_SAMPLE, check)
    found = found or estimate(of_cells if of_cells.holds_zeros else method, QUICK_SAMPLE)
    return HeldOut((found,), beyond_fit=True)


def _optimism(
    problem: Problem,
    block: Block,
    margins: Sequence[Array],
    factors: Sequence[Array],
    whole: HoldingOut,
    method: "_Method",
    times: float,
    check: Callable[[], bool] = bool,
) -> Estimate:
    check()
    own, totals = problem.slice_mode, problem.totals
    entries = math.prod(problem.shape) if method.holds_zeros and not block.only_given else totals.nnz
    part = SAMPLED_ENTRIES[not method.has_kernel] / entries * problem.blocks / len(validated_blocks(problem))
    part *= times
    slices = min(math.ceil(part * block.sizes[own]), block.sizes[own])
    margins, factors = ([*each[:own], each[own][:slices], *each[own + 1 :]] for each in (margins, factors))
    giants = margins[own] > totals.absolute * max(GIANT, 10 / problem.shape[own])
    sample = run_of_slices(block, 0, slices)
    if giants.any() and not method.holds_zeros:
        sample = selected(sample, np.repeat(~giants, np.diff(sample.starts)))
    if not len(sample.values):
        return Estimate(0.0, 0.0)
    sample = method.listed(sample)
    optimism = poisson.optimism if method.has_kernel else partial(general.optimism, check=check)
    draws = range(min(round(part), math.ceil(MOST_FOLDS * times)) or 1)
    helds = (holdout_split.one_of_each_slice(sample, draw, method.are_events) for draw in draws)
    with np.errstate(all="ignore"):
        mean = mean_of([optimism(problem, sample, held, margins, factors, whole.sums) for held in helds])
        return _as_share(mean, whole.baseline, -problem.blocks * block.sizes[own] / slices)


def _as_share(estimate: Estimate, baseline: Baseline, times: float = 1.0) -> Estimate:
    """Of an estimate that stands for so many like it, each with noise of its own."""
    gain, variance, noise, doubt = estimate
    unit = np.float64(times) / (baseline.null - baseline.saturated)
    terms = gain * unit, variance * unit * unit, noise * unit * unit / abs(times), doubt * abs(unit)
    return Estimate(*map(float, terms))


def _folds(problem: Problem) -> int:
    return min(MOST_FOLDS, math.ceil(FOLDED_ENTRIES * holdout_split.FOLDS / problem.totals.nnz))


class _Method(NamedTuple):
    has_kernel: bool
    """Whether the Poisson kernel serves, which knows no missing cell."""
    are_events: bool
    holds_zeros: bool

    def listed(self, block: Block) -> Block:
        return holdout_split.with_observed_zeros(block) if self.holds_zeros else block


def _method(problem: Problem, block: Block, counts_rows: bool) -> _Method:
    totals = problem.totals
    sparse = is_sparse(totals.nnz, problem.shape) and not block.only_given
    are_events = counts_rows or (block.values.dtype.kind == "u" and totals.total < 2 * totals.nnz)
    has_kernel = problem.settings.is_poisson and (are_events or sparse)
    return _Method(has_kernel, are_events and (has_kernel or sparse), not (has_kernel or sparse))
