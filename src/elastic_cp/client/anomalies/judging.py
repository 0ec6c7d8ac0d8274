"""Decides which cells are listed, and how many cannot be judged. The arrays come as (labels, days, hours).

Rules:
- Earlier counts are the truth, so what differs from them is listed, however often it repeats.
- A model's error repeats too. Against a model alone, a cell that may be one is listed if its label's total
  bears it out, and is counted as doubtful if not. Nothing is excused in silence.
- A closure lends its score to the cell that holds it, if that has lost at least half as much.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from elastic_cp import resources
from elastic_cp.client.anomalies.closures import (
    after_a_holiday,
    are_borne_out,
    closures,
    dispersion,
    on_a_holiday,
    ordinary_score,
)
from elastic_cp.client.anomalies.question import Question
from elastic_cp.client.anomalies.scores import (
    DAYS,
    LEAST_DAY_SCORE,
    Habits,
    are_open,
    cell_scores,
    checked_by_counts,
    day_levels,
    least_score,
    only_moved,
    scores,
)
from elastic_cp.model.block import Array

CHANCE_FOR_A_CLOSURE, CHANCE_FOR_A_HABIT = 0.05, 0.001
"""That a model's own error is listed as one. A model seldom expects much where there is nothing at all."""


@dataclass(frozen=True)
class Judged:
    seen: Array
    expected: Array
    scores: Array
    """With an axis for each mode, and last the time. The score is 0 where a cell is not listed."""
    of_days: Array
    doubtful: int
    common: int
    """Of cells that are not listed: those that may be a model's errors, and closures such as any week has."""
    after_holidays: list[int]
    """The days on which the earlier period had far less than the input."""


def judge(
    asked: Question, seen: Array, expected: Array, model: Array | None, *, is_counted: bool, shape: list[int]
) -> Judged:
    """`model` is the models' median, where some of `expected` is counted, and `is_counted` if all is."""

    def as_asked(cells: Array, fold: Callable[..., Array] = np.sum) -> Array:
        axes = () if asked.is_by_hour else 2 if asked.time else (1, 2)
        return fold(cells, axis=axes, keepdims=True)

    levels, of_days = day_levels(seen.sum(axis=2), expected.sum(axis=2), shape)
    is_compared, is_ordinary = (expected.sum(axis=(0, 2)) > 0)[:, None], (of_days < LEAST_DAY_SCORE)[:, None]
    scaled = expected * levels[:, None]
    now, before = as_asked(seen if asked.time else seen * is_compared), as_asked(expected)
    gaps, least = now - as_asked(scaled), least_score(now.size)

    found = _scores(asked, shape, seen, expected, model, "none" if is_counted else "excused")
    found *= found >= least
    shut, lost, beyond_chance = np.zeros((3, *seen.shape))
    if shape and seen.shape[2] > 1:
        plain = np.flatnonzero(is_compared & is_ordinary)
        quiet = np.flatnonzero(is_compared & ~is_ordinary & (levels < 1)[:, None])
        for days, guide in (
            (plain, expected),
            (quiet, on_a_holiday(seen, expected) if len(quiet) else expected),
        ):
            if not len(days):
                continue
            lump = max(1.0, dispersion(seen[:, days], scaled[:, days]))
            with resources.thread_pool(1) as pool:
                sought = pool.submit(closures, seen, guide, days, lump)
                ordinary = ordinary_score(seen, guide, days, lump) if is_counted else 0.0
                own, its_loss = sought.result()
            shut, lost, beyond_chance = shut + own, lost + its_loss, beyond_chance + own * (own > ordinary)
    shut = as_asked(shut, np.max)
    is_closure = (shut >= least) & (asked.is_by_hour | (-gaps >= as_asked(lost) / 2))
    shut = as_asked(beyond_chance, np.max)
    shut *= is_closure & (shut >= least)
    is_common = is_closure & (shut == 0)

    is_doubtful = np.zeros(now.shape, bool)
    if shape and not is_counted:
        is_plain = is_ordinary if asked.time else True
        sums = now * is_plain, (now - gaps) * is_plain
        by_mode = (each.reshape([*shape, -1]) for each in (*sums, (found > 0) & is_plain))
        is_moved = only_moved(*by_mode).reshape(now.shape)
        repeats = _scores(asked, shape, seen, expected, model, "scored")
        repeats *= (repeats >= least) & (found == 0)
        is_doubtful = is_moved | (repeats > 0) | (shut > 0)
        found, shut = found * ~is_moved, shut * are_borne_out(*sums, -lost, CHANCE_FOR_A_CLOSURE, shape)
        for own in (repeats * (gaps < 0), repeats * (gaps > 0)):
            found += own * are_borne_out(*sums, gaps * (own > 0), CHANCE_FOR_A_HABIT, shape)
    found = np.maximum(found, shut)

    is_after = ~is_ordinary[:, 0] & ((levels > 1) | ~is_compared[:, 0])
    after_holidays = np.flatnonzero(is_after).tolist() if shape and len(levels) == DAYS else []
    for day in after_holidays:
        own, usual = after_a_holiday(seen.sum(axis=2), scaled.sum(axis=2), day)
        for label in np.flatnonzero(own >= least):
            hours = seen[:, day].sum(axis=0)
            cell = label, day if asked.time else 0, hours.argmax() if asked.is_by_hour else 0
            if not found[cell[:2]].any():
                stand_in = usual[label] * (hours.max() / hours.sum() if asked.is_by_hour else 1)
                found[cell] = own[label]
                before[cell] = stand_in + (0 if asked.time else before[cell] - expected[label, day].sum())
    doubtful, common = (int(np.count_nonzero(each & (found == 0))) for each in (is_doubtful, is_common))
    now, before, found = (each.reshape([*shape, -1]) for each in (now, before, found))
    return Judged(now, before, found, of_days, doubtful, common, after_holidays)


def _scores(
    asked: Question, shape: list[int], seen: Array, expected: Array, model: Array | None, habits: Habits
) -> Array:
    """For the cells that were asked for. `habits` are those of `expected`."""

    def against(seen: Array, expected: Array, habits: Habits | None) -> Array:
        levels, of_days = day_levels(seen.sum(axis=2), expected.sum(axis=2), shape)
        scaled = expected * levels[:, None]
        is_open = are_open(*(each.sum(axis=(1, 2)).reshape(shape) for each in (seen, scaled)))
        if not asked.time:
            seen = seen[:, expected.any(axis=(0, 2))]
            return scores(
                *(each.sum(axis=(1, 2), keepdims=True) for each in (seen, scaled, expected)), is_open=is_open
            )
        if habits:
            return cell_scores(seen, expected, levels, of_days >= LEAST_DAY_SCORE, habits, is_open)
        return scores(seen, scaled, expected, is_open=is_open)

    def of(reduced: Callable[[Array], Array]) -> Array:
        now, before = reduced(seen), reduced(expected)
        own = against(now, before, habits)
        if model is None:
            return own
        return checked_by_counts(against(now, reduced(model), "excused"), own, against(now, before, None))

    of_days = of(lambda cells: cells.sum(axis=2, keepdims=True))
    if not asked.is_by_hour:
        return of_days
    # At a quiet station no one hour of an outage stands out, so a day lends its score to its worst hour.
    found, gaps = of(lambda cells: cells), seen - expected
    worst = (gaps * np.sign(gaps.sum(axis=2, keepdims=True))).argmax(axis=2, keepdims=True)
    np.put_along_axis(found, worst, np.maximum(of_days, np.take_along_axis(found, worst, 2)), 2)
    return found
