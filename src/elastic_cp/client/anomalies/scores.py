"""How surprising each count of a margin is, in standard deviations. See journal/anomalies.md.

Poisson noise alone would flag hundreds of cells in any week, because a model of low rank is wrong in the same
places every day, and because real counts vary more than Poisson's. Both are measured on the input itself.
"""

from statistics import NormalDist

import numpy as np

from elastic_cp.model.block import Array

DAYS, WORKDAYS = 7, 5
LEAST_SCORE = 5.0
FALSE_ALARMS = 0.01
"""In a whole margin, if its scores were normal."""
VARIATIONS = np.geomspace(0.1, 1.0, 25)
"""The coefficients of variation, on top of Poisson noise, that an ordinary cell may have."""
BULK, TAIL = 0.75, 0.99
CELLS_OF_AN_EVENT = 200
"""A station that is closed for a week."""
LEAST_TELLING_COUNT = 10
CLOSED = 1 / 8
"""Less than this part of what was expected, day after day, is a closure and no habit."""


def scores(observed: Array, expected: Array) -> Array:
    return _scores(observed, expected, expected)


def day_scores(observed: Array, expected: Array) -> Array:
    """Of whole days' totals, which are too few to measure their variation on."""
    return np.asarray(np.abs(_deviations(observed, expected, float(VARIATIONS[0]))))


def week_scores(seen: Array, model: Array, days: Array) -> Array:
    """The arrays are (labels, days, hours), and `days` has the number of each of their days."""
    found = _scores(seen, model, _usual(seen, model, days))

    # At a quiet station no single hour of an outage stands out. So a day lends its score to its worst hour.
    seen_a_day, model_a_day = (counts.sum(axis=2, keepdims=True) for counts in (seen, model))
    of_days = _scores(seen_a_day, model_a_day, _usual(seen_a_day, model_a_day, days))
    worst = ((seen - model) * np.sign(seen_a_day - model_a_day)).argmax(axis=2, keepdims=True)
    np.put_along_axis(found, worst, np.maximum(of_days, np.take_along_axis(found, worst, 2)), 2)
    return found


def _scores(observed: Array, expected: Array, usual: Array) -> Array:
    nearest = np.clip(observed, np.minimum(expected, usual), np.maximum(expected, usual))
    return np.asarray(np.abs(_deviations(observed, nearest, _variation(observed, usual))))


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
        for variation in VARIATIONS:
            outside = np.count_nonzero(np.abs(_deviations(observed, expected, variation)) > bound)
            if outside <= (1 - share) * len(observed) + spared:
                break
        return float(variation)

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
    for days in (np.flatnonzero(numbers < WORKDAYS), np.flatnonzero(numbers >= WORKDAYS)):
        if len(days) < 2:
            continue
        habit = ratios[:, days[::-1]] if len(days) == 2 else np.median(ratios[:, days], axis=1)[:, None]
        corrected = model[:, days] * habit
        is_open = corrected.sum(axis=(1, 2)) >= CLOSED * model[:, days].sum(axis=(1, 2))
        usual[np.ix_(is_open, days)] = corrected[is_open]
    usual *= model.sum(axis=(1, 2), keepdims=True) / usual.sum(axis=(1, 2), keepdims=True)
    return np.maximum(usual - 0.5, 0)
