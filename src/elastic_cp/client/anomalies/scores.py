"""How surprising each count of a margin is, in standard deviations. See journal/anomalies.md.

Poisson noise alone would flag hundreds of cells in any week, because a model of low rank is wrong in the same
places every day, and because real counts vary more than Poisson's. Both are measured on the input itself.
"""

import bisect
import functools
import itertools
from collections.abc import Sequence
from statistics import NormalDist
from typing import Literal

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import WORKDAYS

DAYS = 7
LEAST_SCORE, LEAST_DAY_SCORE = 5.0, 4.0
"""A cell's score has the model's errors in its tails. A day's total is fitted exactly."""
FALSE_ALARMS = 0.01
"""In a whole margin, if its scores were normal."""
VARIATIONS = np.geomspace(0.1, 1.0, 25)
"""The coefficients of variation, on top of Poisson noise, that an ordinary cell may have."""
BULK, TAIL = 0.75, 0.99
CELLS_OF_AN_EVENT = 200
"""A station that is closed for a week."""
LEAST_TELLING_COUNT = 10
LEAST_VOTERS = 3
MOST_OVER_COUNTS = 1.4
CLOSED = 1 / 8
"""Less than this part of what was expected, day after day, is a closure and no habit."""

Habits = Literal["none", "excused", "scored"]
"""Of a guide: errors that repeat on like days. Counts have none. A model's do not add to the variation."""


def day_levels(seen: Array, model: Array, shape: Sequence[int] = ()) -> tuple[Array, Array]:
    """Each day's counts as a multiple of the model's, and their score. The arrays are (labels, days).

    Labels that are far from the day's median one do not count, or a hub's outage would pass for a holiday.
    Where they are the cells of several modes, of this `shape`, each is too small to tell. So neither do
    those of a label that is shut.
    """
    sums = []
    for observed, expected in zip(seen.T, model.T, strict=True):
        is_open = (
            are_open(observed.reshape(shape), expected.reshape(shape)) if len(shape) > 1 else slice(None)
        )
        now, before = observed[is_open], expected[is_open]
        is_like = plain_scores(now, _at_the_median(now, before)) < LEAST_SCORE
        of_like, of_all = (now[is_like].sum(), before[is_like].sum()), (observed.sum(), expected.sum())
        # The far labels may make up for the others, as a model's own errors do.
        sums.append(of_all if 2 * abs(np.subtract(*of_all)) < abs(np.subtract(*of_like)) else of_like)
    observed, expected = np.transpose(sums)
    levels = np.divide(observed, expected, out=np.ones_like(observed), where=expected > 0)
    return levels, plain_scores(observed, expected)


def _at_the_median(observed: Array, expected: Array) -> Array:
    """What each label would have at the median one's level. With too few to vote, what it has."""
    telling = expected >= LEAST_TELLING_COUNT
    if (voters := np.count_nonzero(telling)) < LEAST_VOTERS:
        return observed
    return np.asarray(np.sort(observed[telling] / expected[telling])[voters // 2] * expected)


def are_open(observed: Array, expected: Array) -> Array:
    """Flat: the cells none of whose labels is shut. The arrays have an axis for each mode."""
    is_open = np.ones(observed.shape, bool)
    for mode in range(observed.ndim):
        others = tuple(set(range(observed.ndim)) - {mode})
        now, before = (each.sum(axis=others, keepdims=True) for each in (observed, expected))
        usual = _at_the_median(now, before)
        is_open &= (now > CLOSED * usual) | (plain_scores(now, usual) < LEAST_SCORE)
    return is_open.ravel()


def plain_scores(observed: Array, expected: Array) -> Array:
    """For counts that are too few to measure their variation on."""
    return np.asarray(np.abs(_deviations(observed, expected, float(VARIATIONS[0]))))


def like_days(numbers: Array) -> tuple[Array, Array]:
    """Where the working days are among these, and where those of the weekend."""
    return np.flatnonzero(numbers < WORKDAYS), np.flatnonzero(numbers >= WORKDAYS)


def cell_scores(
    seen: Array, model: Array, levels: Array, is_unusual: Array, habits: Habits, is_open: Array
) -> Array:
    """The arrays are (labels, days, hours). Unusual days are judged apart, so as not to blunt the others."""
    found, scaled = np.zeros_like(seen), model * levels[:, None]
    judged = np.flatnonzero(model.any(axis=(0, 2)) & seen.any(axis=(0, 2)))

    def usual_on(days: Array) -> Array:
        return scaled[:, days] if habits == "none" else _usual(seen[:, days], scaled[:, days], days)

    if len(days := judged[~is_unusual[judged]]):
        now, usual, guides = seen[:, days], usual_on(days), [model[:, days], scaled[:, days]]
        found[:, days] = _outside(
            now, guides + [usual] * (habits == "excused"), _variation(now[is_open], usual[is_open])
        )
    if len(days := judged[is_unusual[judged]]):
        usual = usual_on(judged)[:, is_unusual[judged]]
        # A holiday may go as any other day does, such as a Sunday.
        totals = scaled[:, days].sum(axis=(0, 2))[:, None]
        alike = (model[:, [day]] * (totals / model[:, day].sum()) for day in judged)
        found[:, days] = scores(seen[:, days], usual, model[:, days], *alike, is_open=is_open)
    return found


def scores(observed: Array, usual: Array, *guides: Array, is_open: Array | slice = slice(None)) -> Array:
    """How far each count lies outside all that might be expected. `usual` is the best guess.

    Only open labels tell how counts vary, or a line that is shut would make its own closure ordinary.
    """
    return _outside(observed, [usual, *guides], _variation(observed[is_open], usual[is_open]))


def _outside(observed: Array, guides: list[Array], variation: float) -> Array:
    least, most = (functools.reduce(pick, guides) for pick in (np.minimum, np.maximum))
    return np.asarray(np.abs(_deviations(observed, np.clip(observed, least, most), variation)))


def checked_by_counts(of_model: Array, of_counts: Array, plain: Array) -> Array:
    """One score from those against the models, and against the counts with and without a holiday's excuse.

    A model is the steadier guide, but a cell that is as it was is no finding, whatever the model expects. And
    one that is far from what it was is a finding, once that count's own noise has been allowed for.
    """
    return np.asarray(np.minimum(np.maximum(of_model, of_counts / np.sqrt(2)), MOST_OVER_COUNTS * plain))


def only_moved(seen: Array, model: Array, is_far: Array) -> Array:
    """The far cells that may be a model's own error. There is an axis for each mode, and last the time.

    A Poisson fit matches every label's total, so its errors cancel within a label, and an outage does not.
    """

    def totals(axis: int) -> list[Array]:
        others = tuple(set(range(seen.ndim)) - {axis})
        return [each.sum(axis=others, keepdims=True) for each in (seen, model, np.abs(gaps) * is_far)]

    gaps, longest = seen - model, int(np.argmax(seen.shape[:-1]))
    now, before, far = totals(longest)
    noise = np.sqrt(now + before)
    is_moved = is_far & (np.abs(now - before) + 2 * noise < 0.75 * far)
    if seen.shape[-1] > DAYS:  # The hours of a label whose days are misplaced are misplaced too.
        days = [each.reshape(*seen.shape[:-1], DAYS, -1).sum(axis=-1) for each in (seen, model)]
        is_off = plain_scores(days[0], days[1]) >= LEAST_SCORE
        is_moved |= is_far & only_moved(days[0], days[1], is_off).any(axis=-1, keepdims=True)
    is_shut = (seen.ndim == 2) & (seen <= CLOSED * model)
    is_moved |= is_far & ~is_shut & ((now - before) * np.sign(gaps) < 3 * noise)
    for now, before, _ in map(totals, range(seen.ndim - 1)):
        is_moved &= (plain_scores(now, before) < LEAST_SCORE) | ((now - before) * gaps <= 0)
    if seen.shape[-1] >= DAYS:  # A label's day without any count is never excused.
        has_counts = np.asarray(seen.reshape(*seen.shape[:-1], DAYS, -1).any(axis=-1))
        for others in itertools.combinations(range(seen.ndim - 1), seen.ndim - 2):
            is_moved &= np.repeat(has_counts.any(axis=others, keepdims=True), seen.shape[-1] // DAYS, axis=-1)
    return np.asarray(is_moved)


def least_score(cells: int) -> float:
    return max(LEAST_SCORE, NormalDist().inv_cdf(1 - FALSE_ALARMS / 2 / cells))


def _deviations(observed: Array, expected: Array, variation: float) -> Array:
    """After Anscombe's transform for the negative binomial, which gives every count a variance of about 1."""
    steadied = [np.arcsinh(variation * np.sqrt(counts + 3 / 8)) for counts in (observed, expected)]
    return np.asarray(2 / variation * (steadied[0] - steadied[1]))


def _variation(observed: Array, expected: Array) -> float:
    """Enough for the bulk of the cells, and for their tail too, as far as that is not an event."""
    telling = np.maximum(observed, expected) >= LEAST_TELLING_COUNT
    observed, expected = observed[telling], expected[telling]

    def least_for(share: float, spared: int) -> float:
        """Under which no more cells than `spared` lie further out than this share of normal ones."""
        bound = NormalDist().inv_cdf((1 + share) / 2)

        def is_enough(variation: float) -> bool:
            outside = np.count_nonzero(np.abs(_deviations(observed, expected, variation)) > bound)
            return bool(outside <= (1 - share) * len(observed) + spared)

        return float(VARIATIONS[bisect.bisect_left(VARIATIONS[:-1].tolist(), True, key=is_enough)])

    if len(observed) < LEAST_TELLING_COUNT:
        return float(VARIATIONS[0])
    bulk = least_for(BULK, 0)
    return min(max(bulk, least_for(TAIL, CELLS_OF_AN_EVENT)), 2 * bulk)


def _usual(observed: Array, expected: Array, numbers: Array) -> Array:
    """What is expected, corrected by how wrong that is at the same hour on the days that are alike.

    The correction only moves counts within a week. A fit matches each label's weekly total, so a change in
    that is real. The arrays are (labels, days, hours).
    """
    seen, model = observed + 0.5, expected + 0.5
    ratios, usual = seen / model, model.copy()
    for days in like_days(numbers):
        if len(days) < 2:
            continue
        habit = ratios[:, days[::-1]] if len(days) == 2 else np.median(ratios[:, days], axis=1)[:, None]
        corrected = model[:, days] * habit
        is_open = corrected.sum(axis=(1, 2)) >= CLOSED * model[:, days].sum(axis=(1, 2))
        usual[np.ix_(is_open, days)] = corrected[is_open]
    usual *= model.sum(axis=(1, 2), keepdims=True) / usual.sum(axis=(1, 2), keepdims=True)
    return np.maximum(usual - 0.5, 0)
