"""Which cells are listed, by the comparison of `client/changes`. The arrays are (labels, days, hours).

Rules:
- A day that has moved as a whole is listed once, and its cells are judged against that shift.
- On a day that is far quieter than before, a label may go as it did at the weekend.
- A day's closure is also judged by all earlier days of its kind, so it is found after a holiday too.
- A day lends its score to its worst hour, and a closure to the cell that holds it.
- A model's cells are no observed counts, but a Poisson fit's total of each label is. Against a model, a cell
  is listed only where that total has moved with it, or where the label's whole day is empty.
"""

from itertools import combinations
from typing import NamedTuple

import numpy as np

from elastic_cp.client.anomalies.closures import Closures, closures
from elastic_cp.client.anomalies.question import Question
from elastic_cp.client.changes.comparison import FALSE_ALARMS
from elastic_cp.client.changes.variation import TELLING, TINY, least_score
from elastic_cp.client.changes.verdict import CLOSED, Verdict, judge, judge_totals, with_true_worth
from elastic_cp.client.changes.weeks import UNUSUAL, Weeks, are_unusual
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, HOURS_A_DAY, WORKDAYS

LEAST_DAY_SCORE = 4.0
CHANCE_FOR_A_CLOSURE = 0.05
"""That a label's total bears out a model's own error. A model seldom expects much where there is nothing."""
_SUNDAY = DAYS_A_WEEK - 1


class Whole(NamedTuple):
    """A shift that the labels share."""

    day: int | None
    observed: float
    expected: float
    score: float


class Judged(NamedTuple):
    seen: Array
    expected: Array
    scores: Array
    """Of the cells that were asked for. The score is 0 where a cell is not listed."""
    wholes: list[Whole]
    doubtful: int
    common: int
    """Of cells that are not listed: those that may be a model's errors, and closures such as any week has."""
    after_holidays: list[int]
    """The days on which the earlier period had far less than the input."""


def judged(asked: Question, hours: Weeks, shape: list[int], *, is_counted: bool) -> Judged:
    """`shape` is that of the modes whose cells the labels are."""
    hours = _without_outliers(with_true_worth(hours))
    days = hours.summed(-1)
    by_day, week = judge(days), days.shaped(lambda cells: cells.swapaxes(2, 3))
    shorter = np.argsort(shape)[:-1].tolist()  # Cells of several modes are too small to show as shut.
    wholes = _wholes(days.over(shape, shorter)) or _wholes(week.over(shape, shorter))
    kinds = _kinds_of_days(by_day) * bool(shape)
    seen, expected, times = _sides(hours)
    gaps = seen - expected * by_day.level[:, None]
    shut, lost, is_common = _closures(days, by_day.level, kinds, seen, expected, times)
    for day in range(len(kinds) * (len(kinds) == DAYS_A_WEEK)):
        for label, score, usual in _shut_days(days, by_day, day, kinds[day]):
            own = expected[label, _days_like(day)].sum(axis=0)
            if kinds[day] > 0:
                expected[label, day] = usual * own / own.sum()
                gaps[label, day] = seen[label, day] - expected[label, day]
            if not shut[label, day].any():
                shut[label, day, own.argmax()], lost[label, day, own.argmax()] = score, usual

    if not asked.time:
        by_week = judge(week, of_weeks=True)
        found = np.abs(by_week.score * by_week.listed(FALSE_ALARMS))[..., None]
    else:
        found = _scores(days, kinds, FALSE_ALARMS / (1 + asked.is_by_hour))
    if asked.is_by_hour:
        of_days, found = found, _scores(hours, kinds, FALSE_ALARMS / 2)
        worst = (gaps * np.sign(gaps.sum(axis=2, keepdims=True))).argmax(axis=2, keepdims=True)
        np.put_along_axis(found, worst, np.maximum(of_days, np.take_along_axis(found, worst, 2)), 2)

    is_empty = ~seen.any(axis=2 if asked.time else (1, 2), keepdims=True) & (len(shape) == 1)
    axes = () if asked.is_by_hour else (2,) if asked.time else (1, 2)
    seen, expected, gaps, lost = (each.sum(axes, keepdims=True) for each in (seen, expected, gaps, lost))
    is_held = (asked.is_by_hour | (-gaps >= lost / 2)) & (lost > hours.fall.amount)
    common, shut = ((shut * each).max(axes, keepdims=True) * is_held for each in (is_common, ~is_common))
    is_far = found + shut > 0
    if shape and not is_counted:
        found *= is_empty | _are_borne_out(week, shape, gaps * (found > 0), FALSE_ALARMS / 10)
        shut *= is_empty | _are_borne_out(week, shape, -lost * (shut > 0), CHANCE_FOR_A_CLOSURE)
    found = np.maximum(found, shut)
    doubtful, common = (int(np.count_nonzero(each & (found == 0))) for each in (is_far, common > 0))
    seen, expected, found = (each.reshape([*shape, -1]) for each in (seen, expected, found * bool(shape)))
    return Judged(seen, expected, found, wholes, doubtful, common, np.flatnonzero(kinds > 0).tolist())


def _kinds_of_days(by_day: Verdict) -> Array:
    """-1 for a day that is far quieter than before, and 1 for one that is far busier."""
    totals = (by_day.after.sum(axis=0) + 0.5) / (by_day.before.sum(axis=0) + 0.5)
    ratios = (own / np.median(own[by_day.before.any(axis=0)].tolist() or 1) for own in (by_day.level, totals))
    of_labels, of_all = ((own > UNUSUAL).astype(int) - (own < 1 / UNUSUAL) for own in ratios)
    is_broad = (of_all != 0) & _have_most_moved(by_day)
    return np.asarray(np.where(is_broad, of_all, of_labels * (of_labels != -of_all)))


def _have_most_moved(labels: Verdict) -> Array:
    """By day: far, and either way. On a holiday some fares fall and others rise, so they share no shift."""
    after, before = labels.pair[:2]
    is_far = (np.maximum(after, before) > UNUSUAL * np.minimum(after, before)) & (
        labels.pair.deviates() ** 2 > 25
    )
    return np.asarray(is_far.sum(axis=0) > np.maximum(np.count_nonzero(before >= TELLING, axis=0) / 2, 1))


def _scores(cells: Weeks, kinds: Array, chance: float) -> Array:
    """Of the cells that are listed. Unusual days are judged apart, so that they do not blunt the others."""
    found = np.zeros(cells.sums.shape[1:])
    for days in filter(len, (np.flatnonzero(kinds == 0), *np.flatnonzero(kinds)[:, None])):
        scores = np.abs(_of_days(cells, days).score)
        if kinds[days[0]] < 0 and (weekend := _of_days(cells, days, like=_SUNDAY)).before.any():
            scores = np.minimum(scores, np.abs(weekend.relative))
        found[:, days] = scores.reshape(len(found), len(days), -1)
    tested = max(1, int(np.count_nonzero(cells.sums.any(axis=0))))
    return np.asarray(found * (found >= least_score(chance / tested)))


def _closures(
    days: Weeks, levels: Array, kinds: Array, seen: Array, expected: Array, times: Array
) -> Closures:
    if seen.shape[2] < HOURS_A_DAY:
        return Closures(np.zeros(seen.shape), np.zeros(seen.shape), np.zeros(seen.shape, bool))
    usual = expected * np.minimum(levels, 1)[:, None]
    for day in np.flatnonzero(kinds < 0).tolist():
        if (weekend := expected[:, _days_like(_SUNDAY)].sum(axis=1)).any():
            usual[:, day] = np.minimum(usual[:, day], weekend * usual[:, day].sum() / weekend.sum())
    worth = 1.0 if days.worth is None else days.worth[..., None]
    flat = (each.reshape(len(seen), -1) for each in (seen / worth, usual / worth, times))
    scores, lost, are_common = (each.reshape(seen.shape) for each in closures(FALSE_ALARMS, *flat))
    return Closures(scores, lost * worth, are_common)


def _shut_days(days: Weeks, by_day: Verdict, day: int, kind: int) -> list[tuple[int, float, float]]:
    """Labels with their scores and usual counts. The earlier days of its kind tell more than one does."""
    like = _of_days(days, np.array([day]), like=day)
    usual, scores = (like.before * like.level)[:, 0], -like.relative[:, 0]
    if kind < 0 and (weekend := _of_days(days, np.array([day]), like=_SUNDAY)).before.any():
        is_only_wet = weekend.of_totals().dispersion > UNUSUAL * like.of_totals().dispersion
        scores = scores if is_only_wet else np.minimum(scores, -weekend.relative[:, 0])
    before = by_day.before[:, day] * by_day.level[day]
    was_open = before > usual * (CLOSED if kind > 0 else 1 / UNUSUAL**2)
    was_open |= kind > 0 and not before.any()
    is_shut = was_open & (like.after[:, 0] <= CLOSED * usual) & (by_day.pair.weeks[:, day] > 0)
    labels = np.flatnonzero(is_shut & (scores >= least_score(FALSE_ALARMS / by_day.score.size)))
    return list(zip(labels.tolist(), scores[labels].tolist(), usual[labels].tolist(), strict=True))


def _sides(cells: Weeks) -> tuple[Array, Array, Array]:
    """Where both observed: the later sums, the earlier mean for as long, and of how many that is the mean."""
    after, exposure, earlier, seen = cells.sides()
    scales = exposure / (seen + TINY) * (seen > 0)
    return after * (scales > 0), earlier * scales, np.broadcast_to(1 / (scales + (scales == 0)), after.shape)


def _days_like(day: int) -> slice:
    return slice(WORKDAYS) if day < WORKDAYS else slice(WORKDAYS, None)


def _of_days(cells: Weeks, days: Array, like: int | None = None) -> Verdict:
    """Each hour that is told apart is a group. With `like`, the earlier days of that kind stand in."""

    def chosen(own: Array) -> Array:
        own = np.broadcast_to(own, (*own.shape[:2], *cells.sums.shape[2:]))
        if like is None:
            return own[:, :, days].reshape(*own.shape[:2], -1, 1)
        return np.concatenate([own[:1, :, days[0]], own[1:, :, _days_like(like)].sum(axis=2)])[..., None]

    return judge(cells.shaped(chosen))


def _wholes(cells: Weeks) -> list[Whole]:
    """An unusual day is listed even in a week of such days, since its cells are judged against it."""
    whole = judge_totals(cells, labels := judge(cells))
    after, before, scores = whole.after[:, 0], whole.before[:, 0], np.abs(whole.score[:, 0])
    is_shared = labels.are_shared(after, before) | (len(labels.score) == 1) | _have_most_moved(labels)
    is_far = np.maximum(after, before) > UNUSUAL * np.minimum(after, before)
    is_far &= (
        np.abs(whole.pair.deviates()[:, 0]) >= LEAST_DAY_SCORE * labels.of_totals().dispersion[:, 0] ** 0.5
    )
    is_far &= (before - after > cells.fall.in_total().of(after)) | (
        after - before > cells.rise.in_total().of(before)
    )
    return [
        Whole(day if len(after) > 1 else None, float(after[day]), float(before[day]), float(scores[day]))
        for day in np.flatnonzero(((scores >= LEAST_DAY_SCORE) | is_far) & is_shared).tolist()
    ]


def _without_outliers(cells: Weeks) -> Weeks:
    """Of three earlier periods or more, one abstains on a label's day that is far from their median."""
    if len(cells.sums) <= 3:
        return cells
    days, worth = cells.summed(-1), 1.0 if cells.worth is None else cells.worth[..., None]
    is_far = are_unusual(np.where(days.exposure > 0, days.sums / worth / (days.exposure + TINY), np.nan)[1:])
    is_kept = np.concatenate([np.ones_like(is_far[:1]), ~is_far])
    return cells.shaped(lambda own: own * is_kept) if is_far.any() else cells


def _are_borne_out(week: Weeks, shape: list[int], gaps: Array, chance: float) -> Array:
    """Whether the total of one of each cell's labels has moved with its `gaps`, by half of them or more."""
    found, modes = np.zeros((*shape, *gaps.shape[1:]), bool), range(len(shape))
    gaps = gaps.reshape(found.shape)
    for others in combinations(modes, len(shape) - 1):
        total = judge(week.over(shape, others))
        kept = [1 if mode in others else size for mode, size in enumerate(shape)]
        moved = (total.after - total.before * total.level).reshape(*kept, 1, 1)
        scores = np.abs(total.relative).reshape(moved.shape)
        for sign in (-1, 1):
            gap = (sign * gaps).clip(0).sum(axis=(*others, -2, -1), keepdims=True)
            least = least_score(2 * chance / max(1, int(np.count_nonzero(gap))))
            found |= (sign * gaps > 0) & (sign * moved >= gap / 2) & (scores >= least)
    return found.reshape(-1, *found.shape[-2:])
