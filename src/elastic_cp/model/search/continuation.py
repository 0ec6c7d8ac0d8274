"""What an earlier result's patterns, held fixed, make of new data, and whether that has changed."""

from collections.abc import Sequence
from itertools import zip_longest

import msgspec
import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.kernel import Kernel
from elastic_cp.model.problem import Problem
from elastic_cp.model.search.earlier import Earlier as Earlier
from elastic_cp.model.search.likeness import twins
from elastic_cp.model.search.samples import Sample
from elastic_cp.model.search.tournament import RENAMING_GAIN
from elastic_cp.model.solvers import ill_conditioning
from elastic_cp.model.subsets import Subsets
from elastic_cp.model.training.assign_replica import UNKNOWN
from elastic_cp.model.training.block_loss import poisson_null_losses
from elastic_cp.model.training.masked_samples import shared_lifts
from elastic_cp.model.training.slice_rows import INNER, slice_totals
from elastic_cp.model.training.touched_rows import by_row, thinned

SAME_MARGINS = 0.02
"""Hellinger's distance. A quiet week of a million riders has 0.013, and a closed station 0.046 or more."""
ILL_CONDITIONED_STEPS = 4
ROUNDED = 1e-5
"""A column that lacks less of its sum has lost no label. Rounding may exceed a weak pattern's gain."""


class Counted(msgspec.Struct, frozen=True, eq=False):
    """A sample's terms, in mean values."""

    counts: np.ndarray
    """By earlier component, at full exposure."""
    observed: float
    gain: float
    """Of the rows that were counted with, or of those that training would start from if that is less."""
    distance: float
    """The largest between a mode's margins and those of the earlier result. The same for every sample."""
    has_twins: bool = False
    """Whether two components would start as one, which no step parts."""


def counted(
    problem: Problem,
    earlier: Earlier,
    sample: Sample,
    margins: list[Array],
    rows: list[Array],
    by_days: Sequence[Array | None] = (),
    subsets: Subsets | None = None,
) -> Counted:
    """`margins` and `rows` are those of the modes other than the slice mode. A new label's row is NaN.

    `by_days` has the rows to count with for each mode of days, under the new calendar. Others have None.
    A mode with one of the `subsets` has only the rows that the sample touches.
    """
    if subsets:
        sample, margins, rows = _with_rests(sample, margins, rows, subsets)
    unit, rank = problem.totals.absolute / problem.totals.nnz, problem.settings.rank
    block, shared = sample.block, [np.fmax(each, np.float32(UNKNOWN)) for each in rows]
    shares = np.array(earlier.weights) / sum(earlier.weights)
    lifted = list(map(np.multiply, margins, shared_lifts(block)))
    overlaps = [
        np.sqrt((each @ shares) * (m / m.sum())).sum() for each, m in zip(shared, lifted, strict=True)
    ]
    distance = float(np.sqrt(max(0.0, 1 - min(overlaps))))
    if not len(block.values):
        return Counted(np.zeros(rank), 0.0, 0.0, distance)

    def count(patterns: list[Array]) -> tuple[Array, float, float]:
        counts, observed, gain = np.zeros(rank), 0.0, 0.0
        for run in sample.runs():
            own, own_gain = _divided(problem, weighed := run.weighed(), margins, patterns)
            counts, gain = counts + own.sum(axis=0, dtype=np.float64) / unit, gain + own_gain
            observed += float(weighed.values.sum(dtype=np.float64)) / unit
        return counts, observed, gain

    pairs = list(zip_longest(rows, by_days))
    counts, observed, gain = count(
        [np.fmax(own if by is None else by, np.float32(UNKNOWN)) for own, by in pairs]
    )
    if any(dated is not None and not np.allclose(own, dated, ROUNDED, 0) for own, dated in pairs):
        # New dates start as the mean of their weekday, which may not tell the patterns apart.
        gain = min(gain, count([each / each.sum(axis=0) for each in shared])[2])
    return Counted(counts, observed, gain, distance, bool(twins(shared).any()))


def _with_rests(
    sample: Sample, margins: list[Array], rows: list[Array], subsets: Subsets
) -> tuple[Sample, list[Array], list[Array]]:
    """An earlier column sums to 1, so its rest is what the given rows leave."""
    own = sample.block.slice_mode
    block, of_all = thinned(sample.block, [*margins[:own], np.zeros(0), *margins[own:]], subsets)
    margins = by_row(block, of_all)
    del margins[own]
    rows = [
        np.vstack([each, np.maximum(1 - np.nansum(each, 0, np.float64), 0)], dtype=np.float32)
        if place + (place >= own) in subsets
        else each
        for place, each in enumerate(rows)
    ]
    return replace(sample, block=block), margins, rows


def _divided(
    problem: Problem, block: Block, margins: list[Array], shared: list[Array]
) -> tuple[Array, float]:
    """Each slice's counts in the patterns, and their gain over the null model."""
    unit, rank, mode = problem.totals.absolute / problem.totals.nnz, problem.settings.rank, block.slice_mode
    # One more row stands for the labels that have gone, as in an assignment.
    gone = [1 - each.sum(axis=0) for each in shared]
    shared = [np.vstack([each, part * (part > ROUNDED)]) for each, part in zip(shared, gone, strict=True)]
    totals, nulls = slice_totals(block), [(each / each.sum())[:, None].astype(np.float32) for each in margins]
    own: Array = np.repeat(totals[:, None] / rank, rank, 1).astype(np.float32)
    if not block.mask and ill_conditioning.is_ill_conditioned(block, nulls):
        own, losses = ill_conditioning.refitted(
            block, unit, own / np.float64(unit), shared, ILL_CONDITIONED_STEPS
        )
        null = ill_conditioning.refitted(block, unit, totals[:, None] / unit, nulls, 0)[1]
        return own * np.float64(unit), float(null.sum() - losses.sum())
    sizes = tuple(size + (each != mode) for each, size in enumerate(block.sizes))
    kernel = Kernel(replace(block, sizes=sizes), rank, unit, threads=problem.threads)
    kernel.set_slices(own, np.ones(rank), own)
    kernel.set_shared(shared)
    kernel.expose_slices_to(shared)
    kernel.set_inner(INNER)
    null = poisson_null_losses(
        block, [*margins[:mode], totals, *margins[mode:]], len(own), margins[0].sum(), unit
    )
    return own, float(null.sum() - kernel.progress_estimate(len(own)).sum())


def _has_changed(earlier: Earlier, gain: float, distance: float) -> bool:
    return bool(distance > SAME_MARGINS or gain < (1 - RENAMING_GAIN) * earlier.gain)


def judge(problem: Problem, earlier: Earlier, terms: Sequence[Counted]) -> tuple[tuple[float, ...], bool]:
    """The tensor's counts in each earlier pattern, and whether a search could pay."""
    counts, observed = np.sum([term.counts for term in terms], axis=0), sum(term.observed for term in terms)
    gain = sum(term.gain for term in terms) / observed
    could_pay = _has_changed(earlier, gain, terms[0].distance) or not earlier.is_settled
    could_pay |= any(term.has_twins for term in terms)
    return tuple((counts * problem.totals.total / observed).tolist()), could_pay


def score_to_beat(score: float, earlier: Earlier | None, counts: Sequence[float]) -> float:
    """The earlier rows' score, less their head start if a pattern has lost half of its share."""
    if earlier is None or not counts:
        return score
    shares = np.divide(counts[: len(earlier.weights)], sum(counts))
    has_lost = (2 * shares < np.divide(earlier.weights, sum(earlier.weights))).any()
    return score - RENAMING_GAIN / 2 * abs(score) * bool(has_lost)
