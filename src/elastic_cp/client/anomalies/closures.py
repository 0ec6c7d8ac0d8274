"""Runs of hours in which a label has next to nothing where it had much. The arrays are (labels, hours).

Rules:
- A closure is scored as a whole, so it is found where no one hour tells and its day's total hardly moves.
- It is one run within the week, or the same hours of the weekend or of any choice of working days.
- What the whole network lacks in some hour is no label's closure.
- Where many labels' hours open too, only a closure that is larger than theirs counts.
"""

from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple

import numpy as np

from elastic_cp.client.changes.variation import MOST_POOLED, TELLING, TINY, deviates, least_score, pooled
from elastic_cp.client.changes.verdict import CLOSED, MANY_LABELS
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import HOURS_A_DAY, HOURS_A_WEEK, WORKDAYS

SPARED = 3
"""So many labels may move for a cause of their own."""
_DAYS = np.arange(HOURS_A_WEEK).reshape(-1, HOURS_A_DAY)
_CHOICES = [list(own) for count in range(2, WORKDAYS + 1) for own in combinations(range(WORKDAYS), count)]
_VIEWS = [(_DAYS.reshape(1, -1), 1), (_DAYS[WORKDAYS:], 1)] + [
    (_DAYS[own], 1 if len(own) == WORKDAYS else len(_CHOICES)) for own in _CHOICES
]
"""Hours whose rows are added up, and how many such views share one's chance of a false alarm."""


class Closures(NamedTuple):
    """Each is 0 but at the worst hour of each day in a closure."""

    scores: Array
    lost: Array
    """On that day."""
    are_common: Array
    """Whether other labels' hours have opened by as much."""


class _Run(NamedTuple):
    label: int
    hours: Array
    score: float


def closures(chance: float, seen: Array, usual: Array, times: Array) -> Closures:
    """`usual` is a mean of so many `times`, at the level of its day."""
    first = list(_runs(seen, usual, times, chance))
    usual = usual * (levels := _networks_levels(seen, usual, first))
    runs = list(_runs(seen, usual, times / levels.clip(TINY), chance)) if first else []
    openings = np.zeros(len(seen))
    for run in _runs(usual, seen, 1 / times, chance) if runs else ():
        openings[run.label] = max(openings[run.label], run.score)
    ordinary = np.sort(openings)[-SPARED - 1] if np.count_nonzero(openings) > MANY_LABELS else 0.0
    scores, lost = np.zeros((2, *seen.shape))
    for label, hours, score in runs:
        gaps = np.zeros(HOURS_A_WEEK)
        gaps[hours] = usual[label, hours] - seen[label, hours]
        by_day = gaps[_DAYS].sum(axis=1)
        days = np.flatnonzero(by_day >= by_day[by_day > 0].mean() / 4)
        cells = label, _DAYS[days, gaps[_DAYS[days]].argmax(axis=1)]
        scores[cells], lost[cells] = np.maximum(scores[cells], score), np.maximum(lost[cells], by_day[days])
    return Closures(scores, lost, (scores > 0) & (scores <= ordinary))


def _runs(seen: Array, usual: Array, times: Array, chance: float) -> Iterator[_Run]:
    """Counts come in lumps, as where people travel in parties. The hours that are open tell how large."""
    now, before, its_times = (each[:: 1 + len(seen) // MOST_POOLED] for each in (seen, usual, times))
    squares = (now - before) ** 2 / (before + now / its_times + TINY)
    is_open = (before > 0) & ((now > CLOSED * before) | (before < TELLING))
    pool = pooled(squares, 1.0 * is_open, np.where(is_open, before, 0).clip(min=1 * is_open))
    for view, share in _VIEWS:
        least = least_score(chance / share / seen.size)
        now, before = (each[:, view].sum(axis=1) for each in (seen, usual))
        is_shut = now <= CLOSED * before
        labels = np.flatnonzero((before * is_shut).sum(axis=1) >= least**2 / 2)
        now, before, is_shut = now[labels], before[labels], is_shut[labels]
        noise = (usual[labels] / times[labels])[:, view].sum(axis=1)
        runs = (is_shut & ~np.pad(is_shut, [(0, 0), (1, 0)])[:, :-1]).cumsum().reshape(now.shape) * is_shut
        after, earlier, spread, squares = (
            np.bincount(runs.ravel(), (each * is_shut).ravel()) for each in (now, before, noise, before**2)
        )
        hourly = squares / (earlier + TINY) / len(view)
        scores = (
            -deviates(after, earlier, (earlier + TINY) / (spread + TINY), 0.5) / pool.at(hourly)[0] ** 0.5
        )
        rows = np.nonzero(np.diff(runs, prepend=0) > 0)[0]
        for run in np.flatnonzero(scores >= least):
            row = rows[run - 1]
            yield _Run(labels[row], view[:, runs[row] == run].ravel(), scores[run])


def _networks_levels(seen: Array, usual: Array, runs: list[_Run]) -> Array:
    """By hour, at most 1. They are those of the labels that are not shut, if these have enough to tell."""
    is_open = np.ones(seen.shape, bool)
    for run in runs:
        is_open[run.label, run.hours] = False
    is_open |= ((usual * is_open).sum(axis=0) < TELLING) & ((~is_open).sum(axis=0) > SPARED)
    now, before = ((each * is_open).sum(axis=0) for each in (seen, usual))
    return np.asarray(np.divide(now, before, out=np.ones_like(now), where=now + 3 * before**0.5 < before))
