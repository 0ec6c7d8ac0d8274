"""Labels that have next to nothing where they had much. The arrays are (labels, days, hours).

Rules:
- A closure is a run of hours of one day, of all working days or of the weekend, and is scored as a whole.
  So it is found where no one hour tells, and where its day's total hardly moves.
- Failing those, it is of any choice of working days, whose best must score higher; or it passes midnight.
- On a day that is quiet as a whole, a label may be as quiet as at the weekend.
- Counts come in lumps, as where people travel in parties. A closure must have lost enough of those.
- What the whole network lacks in some hour is no label's closure.
- Where many labels' hours open too, only a closure that is larger than theirs counts.
- A closure is never a habit. Against a model alone, it counts as far as its label's total bears it out.
"""

import functools
from collections.abc import Sequence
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
from elastic_cp.tensor.days.calendar import WORKDAYS

MOST_OPENINGS = 10
"""Of labels. With more, runs of hours come and go in any week, as where one rider makes a stop's morning."""
SPARED = 3
"""So many labels may move the other way for a cause of their own."""
_TINY = np.finfo(np.float32).tiny
_MEDIAN_DEVIATION = 0.6745
"""Of a normal variable's size."""


def dispersion(seen: Array, expected: Array) -> float:
    """The variance of two counts of an hour, over Poisson's. Only rises tell, so no closure adds to it."""
    has_counts = seen + expected > 0
    now, before = seen[has_counts], expected[has_counts]
    squares = np.sort(np.maximum(now - before, 0) ** 2 / (now + before))
    kept = squares[: int(TAIL * len(squares))]
    return 2 * float(kept.mean()) if len(kept) else 1.0


def closures(seen: Array, expected: Array, days: Array, lump: float) -> tuple[Array, Array]:
    """A score for the worst hour of each of `days` in a closure, and what that day lost by it. Else 0."""
    found, lost = _closures_of(seen, expected, _groups(days), lump)
    working = days[like_days(days)[0]]
    choices = [np.array(own) for count in range(2, len(working)) for own in combinations(working, count)]
    of_choices, its_loss = _closures_of(seen, expected, choices, lump)
    of_choices = np.sqrt(
        np.maximum(of_choices**2 - 2 * np.log(len(choices) or 1), 0)
    )  # As rare as one sum's.
    nights = _groups(days[np.isin(days + 1, days)])
    of_nights = _closures_of(_shifted(seen, -1), _shifted(expected, -1), nights, lump, parts=2)
    for own, loss in ((of_choices, its_loss), [_shifted(each, 1) for each in of_nights]):
        added = np.nonzero((own >= LEAST_SCORE) & ~found.any(axis=(1, 2), keepdims=True))
        found[added], lost[added] = own[added], loss[added]
    return found, lost


def _closures_of(
    seen: Array, expected: Array, groups: list[Array], lump: float, parts: int = 1
) -> tuple[Array, Array]:
    """Each day is told as so many `parts`, as one from noon to noon has two dates."""
    found, lost = np.zeros((2, *seen.shape))
    by_days = [np.ascontiguousarray(each.swapaxes(0, 1)) for each in (seen, expected)]
    totals = [each.sum(axis=1) for each in by_days]
    for group in groups:
        now, before = (functools.reduce(np.add, (each[day] for day in group)) for each in by_days)
        labels, runs, _ = _runs(now, before, lump)
        shut = [(each[labels][:, group] * (runs[:, None] > 0)).sum(axis=0) for each in (seen, expected)]
        levels = _networks_levels([each[group] for each in totals], shut, np.count_nonzero(runs, axis=0))
        before = functools.reduce(
            np.add, (by_days[1][day] * level for day, level in zip(group, levels, strict=True))
        )
        labels, by_label, own = _runs(now, before, lump)
        lacks = expected[labels][:, group] * levels - seen[labels][:, group]
        for label, runs, lacking in zip(labels, by_label, lacks, strict=True):
            for run in set(runs.tolist()) - {0}:
                gaps = (lacking * (runs == run)).reshape(parts * len(group), -1)
                by_day = gaps.sum(axis=1)
                rows = np.flatnonzero(by_day >= by_day.mean() / 4)
                cells = label, group[rows // parts], rows % parts * gaps.shape[1] + gaps[rows].argmax(axis=1)
                found[cells] = np.maximum(found[cells], own[run])
                lost[cells] = np.maximum(lost[cells], by_day[rows])
    return found, lost


def _groups(days: Array) -> list[Array]:
    return [*days[:, None], *(days[each] for each in like_days(days) if len(each) > 1)]


def _shifted(cells: Array, half_days: int) -> Array:
    return np.roll(cells.reshape(len(cells), -1), half_days * cells.shape[2] // 2, axis=1).reshape(
        cells.shape
    )


def on_a_holiday(seen: Array, expected: Array) -> Array:
    """What each label should have at the network's hours. On a day like the weekend, that may be less."""
    weekend = expected[:, WORKDAYS:].sum(axis=1, keepdims=True)
    own, resting = (each / np.maximum(each.sum(axis=0), _TINY) for each in (expected, weekend))
    as_usual, as_resting = (
        np.sqrt(seen * each / np.maximum(each.sum(axis=(0, 2), keepdims=True), _TINY)).sum(axis=(0, 2))
        for each in (expected, weekend)
    )
    is_like_a_weekend = (as_resting > as_usual)[:, None]
    return np.asarray(np.where(is_like_a_weekend, np.minimum(own, resting), own) * seen.sum(axis=0))


def ordinary_score(seen: Array, expected: Array, days: Array, lump: float) -> float:
    """What closures reach in any week. The openings tell, which are the closures with the periods swapped."""
    openings = closures(expected, seen, days, lump)[0].max(axis=(1, 2))
    return _beyond_the_spared(openings) if np.count_nonzero(openings) > MOST_OPENINGS else 0.0


def are_borne_out(seen: Array, model: Array, gaps: Array, chance: float, shape: Sequence[int]) -> Array:
    """Whether each label's total has moved with its `gaps`, by half of them and by more than totals vary.

    A Poisson fit matches every label's total, so its own errors leave that as it is. `chance` is that of
    bearing out one of them all the same. The labels may be cells of several modes, of this `shape`, whose
    totals a fit does not match. One mode's total must then have moved too.
    """
    totals, modes = [each.sum(axis=(1, 2)).reshape(shape) for each in (seen, model, gaps)], range(len(shape))
    in_any = np.zeros(shape, bool)
    for others in combinations(modes, len(shape) - 1):
        in_any |= _have_moved([each.sum(axis=others, keepdims=True) for each in totals], chance)
    return np.asarray(in_any & _have_moved(totals, chance)).reshape(-1, 1, 1)


def _have_moved(totals: list[Array], chance: float) -> Array:
    now, before, gap = totals
    moved, noise = (now - before) * np.sign(gap.sum()), np.sqrt(now + before + 1)
    least = NormalDist().inv_cdf(1 - chance / max(1, int(np.count_nonzero(gap))))
    if (is_telling := before >= LEAST_TELLING_COUNT).sum() >= LEAST_TELLING_COUNT:
        least *= max(1, np.median(np.abs(moved / noise)[is_telling]) / _MEDIAN_DEVIATION)
    least = max(least, _beyond_the_spared((-moved / noise).ravel()))
    explained = np.minimum(moved, 2 * np.abs(gap))  # A far larger move has another cause.
    return np.asarray((moved >= np.abs(gap) / 2) & (explained > least * noise))


def after_a_holiday(seen: Array, scaled: Array, day: int) -> tuple[Array, Array]:
    """The scores of closures on a day that was far quieter before, and what each label should have had.

    These arrays are (labels, days). The input's own like days stand in for the earlier one. `scaled` is that
    at this day's total, and must show the label open. If it lacks the day, its like days must.
    """
    (alike,) = (days[days != day] for days in like_days(np.arange(seen.shape[1])) if day in days)
    alike = alike[seen[:, alike].any(axis=0)]
    if not len(alike):
        return np.zeros(len(seen)), scaled[:, day]
    usual = np.median(seen[:, alike] * (seen[:, day].sum() / seen[:, alike].sum(axis=0)), axis=1)
    before = scaled[:, day] if scaled[:, day].any() else np.median(scaled[:, alike], axis=1)
    is_shut = (seen[:, day] <= CLOSED * np.minimum(usual, before)) & (before > CLOSED * usual)
    return scores(seen[:, day], usual) * is_shut, usual


def _runs(now: Array, before: Array, lump: float) -> tuple[Array, Array, Array]:
    """From (labels, hours): the labels with closures, each hour's closure or 0, and each one's score."""
    is_shut = now <= CLOSED * before
    at_most = plain_scores(np.zeros(1), np.einsum("lh,lh->l", before, is_shut) / lump) / np.sqrt(2)
    labels = np.flatnonzero(at_most >= LEAST_SCORE)
    now, before, is_shut = now[labels], before[labels], is_shut[labels]
    runs = (is_shut & ~np.pad(is_shut, [(0, 0), (1, 0)])[:, :-1]).cumsum().reshape(now.shape) * is_shut
    sums = (np.bincount(runs.ravel(), (each * is_shut).ravel()) / lump for each in (now, before))
    own = plain_scores(*sums) / np.sqrt(2)  # The earlier sum is as noisy, and a fit has that noise too.
    runs *= (own >= LEAST_SCORE)[runs]
    return labels[runs.any(axis=1)], runs[runs.any(axis=1)], own


def _beyond_the_spared(scores: Array) -> float:
    return float(np.sort(scores)[-SPARED - 1]) if len(scores) > SPARED else 0.0


def _networks_levels(totals: list[Array], shut: list[Array], shut_labels: Array) -> Array:
    """Where a whole line is shut they are the other labels', if those have enough to tell.

    Each list has what was seen and what was expected, by day and hour.
    """
    is_a_line = (shut_labels > SPARED) & (totals[1] - shut[1] >= LEAST_TELLING_COUNT)
    now, before = (np.maximum(own - its * is_a_line, 0) for own, its in zip(totals, shut, strict=True))
    return np.asarray(np.divide(now, before, out=np.ones_like(now), where=now < before))
