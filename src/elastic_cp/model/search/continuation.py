"""What an earlier result's patterns, held fixed, make of new data, and whether that has changed."""

from collections.abc import Sequence
from itertools import zip_longest
from typing import Any

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.problem import Problem
from elastic_cp.model.search.division import ROUNDED, Division
from elastic_cp.model.search.likeness import twins
from elastic_cp.model.search.new_patterns import with_new_patterns
from elastic_cp.model.search.samples import COUNTED, Sample
from elastic_cp.model.search.tournament import RENAMING_GAIN
from elastic_cp.model.training.assign_replica import UNKNOWN
from elastic_cp.model.training.masked_samples import shared_lifts

SAME_MARGINS = 0.02
"""Hellinger's distance. A quiet week of a million riders has 0.013, and a closed station 0.046 or more."""
CUT_SHORT = "the time limit cut the search short"
"""The end of the note by which a result tells that."""


class Earlier(msgspec.Struct, frozen=True):
    """Of a Poisson result."""

    weights: tuple[float, ...]
    gain: float
    """Over the null model, for each count."""
    weekdays: tuple[int, ...] = ()
    """How many Mondays, Tuesdays and so on it had. Empty unless that is certain."""
    is_settled: bool = True
    """Whether its search and its training both came to their end. If not, as good a gain proves nothing."""
    event_worth: float = 1.0
    """What one event adds to a value."""


class Counted(msgspec.Struct, frozen=True, eq=False):
    """A sample's terms, in mean values."""

    counts: np.ndarray
    variances: np.ndarray
    """By earlier component, and last for all new patterns. The second come of the choice of slices,
    and of the division between patterns that are alike."""
    gain: float
    """Of the rows that were counted with, or of those that training would start from if that is less."""
    distance: float
    """The largest between a mode's margins and those of the earlier result. The same for every sample."""
    unobserved: float = 0.0
    """What a mask has added to the counts, which are at full exposure."""
    has_twins: bool = False
    """Whether two components would start as one, which no step parts."""


def counted(
    problem: Problem,
    earlier: Earlier,
    sample: Sample,
    margins: list[Array],
    rows: list[Array],
    by_days: Sequence[Array | None] = (),
) -> Counted:
    """`margins` and `rows` are those of the modes other than the slice mode. A new label's row is NaN.

    `by_days` has the rows to count with for each mode of days, under the new calendar. Others have None.
    """
    unit, rank = problem.totals.absolute / problem.totals.nnz, problem.settings.rank
    block, shared = (
        (leading := next(sample.runs())).weighed(),
        [np.fmax(each, np.float32(UNKNOWN)) for each in rows],
    )
    shares = np.array(earlier.weights) / sum(earlier.weights)
    lifted = list(map(np.multiply, margins, shared_lifts(block)))
    overlaps = [
        np.sqrt((each @ shares) * (m / m.sum())).sum() for each, m in zip(shared, lifted, strict=True)
    ]
    distance = float(np.sqrt(max(0.0, 1 - min(overlaps))))
    if not len(block.values):
        return Counted(np.zeros(rank + 1), np.zeros(rank + 1), 0.0, distance)
    pairs = list(zip_longest(rows, by_days))
    rows = [own if dated is None else dated for own, dated in pairs]

    def count(patterns: list[Array], *, settles: bool = True) -> list[Any]:
        """The gain and the observed total; then the counts and their variances, with new patterns as one."""
        terms = []
        for run in sample.runs():
            weighed = block if run is leading else run.weighed()
            own, gain = (division := Division.of(problem, weighed, margins, patterns)).quick()
            term: list[Any] = [gain, float(weighed.values.sum(dtype=np.float64)) / unit]
            if settles:
                own, excess = division.settled(own, rank, earlier.event_worth)
                chances = np.minimum(min(1, COUNTED / problem.totals.nnz) / run.scales, 1)
                # The earlier weights are such a division too, with as much noise.
                term += [
                    own.sum(axis=0) / unit,
                    (1 - chances) @ np.square(own / unit) + 2 * excess / unit / unit,
                ]
            terms.append(term)
        return [sum(each) for each in zip(*terms, strict=True)]

    gain, observed, *sums = count([np.fmax(each, np.float32(UNKNOWN)) for each in rows])
    if _has_changed(earlier, gain / observed, distance) and (
        more := with_new_patterns(block, unit, rows, lifted, np.array(earlier.weights), problem.threads)
    ):
        sums = count(more)[2:]
    if any(dated is not None and not np.allclose(own, dated, ROUNDED, 0) for own, dated in pairs):
        # New dates start as the mean of their weekday, which may not tell the patterns apart.
        gain = min(gain, count([each / each.sum(axis=0) for each in shared], settles=False)[0])
    counts, variances = (np.pad(each, (0, rank + 1 - len(each))) for each in sums)
    unobserved = float(counts.sum()) - observed if block.mask else 0.0
    return Counted(counts, variances, gain, distance, unobserved, bool(twins(shared).any()))


def _has_changed(earlier: Earlier, gain: float, distance: float) -> bool:
    return bool(distance > SAME_MARGINS or gain < (1 - RENAMING_GAIN) * earlier.gain)


def judge(
    problem: Problem, earlier: Earlier, terms: Sequence[Counted]
) -> tuple[tuple[float, ...], tuple[float, ...], bool]:
    """The tensor's counts in each earlier pattern and last in new ones, their standard errors, and
    whether a search could pay.
    """
    counts = np.sum([term.counts for term in terms], axis=0)
    observed = counts.sum() - sum(term.unobserved for term in terms)
    gain = sum(term.gain for term in terms) / observed
    could_pay = _has_changed(earlier, gain, terms[0].distance) or not earlier.is_settled
    could_pay |= any(term.has_twins for term in terms)
    scale, errors = problem.totals.total / observed, np.sqrt(sum(term.variances for term in terms))
    return tuple((counts * scale).tolist()), tuple((errors * scale).tolist()), could_pay


def score_to_beat(score: float, earlier: Earlier | None, counts: Sequence[float]) -> float:
    """The earlier rows' score, less their head start if a pattern has lost half of its share."""
    if earlier is None or not counts:
        return score
    shares = np.divide(counts[: len(earlier.weights)], sum(counts))
    has_lost = (2 * shares < np.divide(earlier.weights, sum(earlier.weights))).any()
    return score - RENAMING_GAIN / 2 * abs(score) * bool(has_lost)
