"""Labels that have next to nothing where they had much. The arrays are (labels, days, hours).

Rules:
- A closure is a run of hours of one day, of all working days or of the weekend, and is scored as a whole.
  So it is found where no one hour tells, and where its day's total hardly moves.
- Failing those, it is of any choice of working days. The best of so many sums must score higher.
- Counts come in lumps, as where people travel in parties. A closure must have lost enough of those.
- What the whole network lacks in some hour is no label's closure.
- Where many labels' hours open too, only a closure that is larger than theirs counts.
- A closure is never a habit. Against a model alone, it counts as far as its label's total bears it out.
"""

from itertools import combinations
from statistics import NormalDist

import numpy as np

from elastic_cp.client.anomalies.scores import (
    CLOSED,
    LEAST_SCORE,
    LEAST_TELLING_COUNT,
    TAIL,
    like_days,
    plain_scores,
    scores,
)
from elastic_cp.model.block import Array

MOST_OPENINGS = 10
"""Of labels. With more, runs of hours come and go in any week, as where one rider makes a stop's morning."""
SPARED = 3
"""So many labels may move the other way for a cause of their own."""
_MEDIAN_DEVIATION = 0.6745
"""Of a normal variable's size."""


def lump_size(seen: Array, expected: Array) -> float:
    """The variance of two counts of an hour, over Poisson's. Only rises tell, so no closure adds to it."""
    has_counts = seen + expected > 0
    now, before = seen[has_counts], expected[has_counts]
    squares = np.sort(np.maximum(now - before, 0) ** 2 / (now + before))
    kept = squares[: int(TAIL * len(squares))]
    return max(1.0, 2 * float(kept.mean())) if len(kept) else 1.0


def closures(seen: Array, expected: Array, days: Array, lump: float) -> tuple[Array, Array]:
    """A score for the worst hour of each of `days` in a closure, and what that day lost by it. Else 0."""
    alike = [days[each] for each in like_days(days)]
    found, lost = _closures_of(
        seen, expected, [*days[:, None], *(own for own in alike if len(own) > 1)], lump
    )
    choices = [np.array(own) for count in range(2, len(alike[0])) for own in combinations(alike[0], count)]
    best, its_loss = _closures_of(seen, expected, choices, lump)
    best = np.sqrt(np.maximum(best**2 - 2 * np.log(len(choices) or 1), 0))  # As likely as one sum's score.
    is_added = (best >= LEAST_SCORE) & ~found.any(axis=(1, 2), keepdims=True)
    return found + best * is_added, lost + its_loss * is_added


def _closures_of(seen: Array, expected: Array, groups: list[Array], lump: float) -> tuple[Array, Array]:
    found, lost = np.zeros((2, *seen.shape))
    for group in groups:
        now, before = seen[:, group], expected[:, group]
        before = _at_the_networks_level(now, before, is_open=_runs(now, before, lump)[0][:, None] == 0)
        runs, own = _runs(now, before, lump)
        for label in np.flatnonzero(runs.any(axis=1)):
            for run in set(runs[label].tolist()) - {0}:
                gaps = (before[label] - now[label]) * (runs[label] == run)
                by_day = gaps.sum(axis=1)
                has_lost = by_day >= by_day.mean() / 4
                cells = label, group[has_lost], gaps.argmax(axis=1)[has_lost]
                found[cells] = np.maximum(found[cells], own[run])
                lost[cells] = np.maximum(lost[cells], by_day[has_lost])
    return found, lost


def ordinary_score(seen: Array, expected: Array, days: Array, lump: float) -> float:
    """What closures reach in any week. The openings tell, which are the closures with the periods swapped."""
    openings = closures(expected, seen, days, lump)[0].max(axis=(1, 2))
    return _beyond_the_spared(openings) if np.count_nonzero(openings) > MOST_OPENINGS else 0.0


def are_borne_out(seen: Array, model: Array, gaps: Array, chance: float) -> Array:
    """Whether each label's total has moved with its `gaps`, by half of them and by more than totals vary.

    A Poisson fit matches every label's total, so its own errors leave that as it is. `chance` is that of
    bearing out one of them all the same.
    """
    now, before, gap = (each.sum(axis=(1, 2)) for each in (seen, model, gaps))
    moved, noise = (now - before) * np.sign(gap.sum()), np.sqrt(now + before + 1)
    least = NormalDist().inv_cdf(1 - chance / max(1, int(np.count_nonzero(gap))))
    if (is_telling := before >= LEAST_TELLING_COUNT).sum() >= LEAST_TELLING_COUNT:
        least *= max(1, np.median(np.abs(moved / noise)[is_telling]) / _MEDIAN_DEVIATION)
    least = max(least, _beyond_the_spared(-moved / noise))
    explained = np.minimum(moved, 2 * np.abs(gap))  # A far larger move has another cause.
    return np.asarray((moved >= np.abs(gap) / 2) & (explained > least * noise))[:, None, None]


def after_a_holiday(seen: Array, scaled: Array, day: int) -> tuple[Array, Array]:
    """The scores of closures on a day that was far quieter before, and what each label should have had.

    These arrays are (labels, days). The input's own like days stand in for the earlier one. `scaled` is that
    at this day's total, and must show the label open.
    """
    (alike,) = (days[days != day] for days in like_days(np.arange(seen.shape[1])) if day in days)
    alike = alike[seen[:, alike].any(axis=0)]
    if not len(alike):
        return np.zeros(len(seen)), scaled[:, day]
    usual = np.median(seen[:, alike] * (seen[:, day].sum() / seen[:, alike].sum(axis=0)), axis=1)
    is_shut = (seen[:, day] <= CLOSED * np.minimum(usual, scaled[:, day])) & (scaled[:, day] > CLOSED * usual)
    return scores(seen[:, day], usual) * is_shut, usual


def _runs(seen: Array, expected: Array, lump: float) -> tuple[Array, Array]:
    """For all the days together: by label and hour, the number of its closure or 0; and each one's score."""
    now, before = seen.sum(axis=1), expected.sum(axis=1)
    is_shut = now <= CLOSED * before
    runs = (is_shut & ~np.pad(is_shut, [(0, 0), (1, 0)])[:, :-1]).cumsum().reshape(now.shape) * is_shut
    sums = (np.bincount(runs.ravel(), (each * is_shut).ravel()) / lump for each in (now, before))
    own = plain_scores(*sums) / np.sqrt(2)  # The earlier sum is as noisy, and a fit has that noise too.
    return runs * (own >= LEAST_SCORE)[runs], own


def _beyond_the_spared(scores: Array) -> float:
    return float(np.sort(scores)[-SPARED - 1]) if len(scores) > SPARED else 0.0


def _at_the_networks_level(seen: Array, expected: Array, is_open: Array) -> Array:
    """Where a whole line is shut it is that of the other labels, if they have enough to tell."""
    is_a_line = ((~is_open).sum(axis=0) > SPARED) & ((expected * is_open).sum(axis=0) >= LEAST_TELLING_COUNT)
    tells = is_open | ~is_a_line
    now, before = (seen * tells).sum(axis=0), (expected * tells).sum(axis=0)
    return np.asarray(expected * np.divide(now, before, out=np.ones_like(now), where=now < before))
