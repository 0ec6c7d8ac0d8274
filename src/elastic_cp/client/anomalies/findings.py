"""Lays a margin of the input beside the earlier periods', and lists the cells that are far apart."""

import warnings
from collections.abc import Callable, Sequence
from typing import Any

import msgspec
import numpy as np

from elastic_cp.client.anomalies.days import DaysLeftOut, date_of, partial_days
from elastic_cp.client.anomalies.periods import Axis, Period, calendar_scales, counted, modelled
from elastic_cp.client.anomalies.question import WEEKDAY, Question
from elastic_cp.client.anomalies.scores import (
    CLOSED,
    LEAST_DAY_SCORE,
    cell_scores,
    checked_by_counts,
    day_levels,
    least_score,
    only_moved,
    scores,
)
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.calendar import DAY_NAMES, HOURS_A_WEEK, named_weekdays
from elastic_cp.tensor.margins import Margin


class CellsLeftOut(UserWarning):
    """Some cells could not be told from a model's own errors, and are not listed."""


class Anomaly(msgspec.Struct, frozen=True):
    labels: dict[str, Any]
    """None stands for all of a mode's. A day that is unusual as a whole has only a `weekday`."""
    observed: float
    expected: float
    score: float
    """In standard deviations of an ordinary cell, whichever the direction."""


def findings(
    asked: Question, margin: Margin, results: Sequence[ResultFolder], inputs: Sequence[Margin | None]
) -> list[Anomaly]:
    """Worst first. `inputs` has the margin of each result's own input, where that could be read."""
    if not margin.sums.any():
        raise InputError("the input has no entries")
    clock, labels = asked.clock, (each.to_arrow() for each in margin.labels)
    axes = [Axis.of(results[0], mode, seen) for mode, seen in zip(asked.modes, labels, strict=False)]
    now = counted(margin, axes, clock)
    models = [modelled(result, axes, clock, now) for result in results]
    earlier = [counted(own, axes, clock) if own else each for own, each in zip(inputs, models, strict=True)]
    is_judged, are_whole = _whole_days(now, earlier)
    if clock and clock.slots == 1:  # A counted period cannot be cut to the input's days.
        pairs = zip(earlier, models, strict=True)
        earlier = [own if _has_the_days_of(own, now) else model for own, model in pairs]
    seen = now.cells * is_judged[:, None]
    expected = _median(earlier, are_whole, now) * is_judged[:, None]
    model = _median(models, are_whole, now) * is_judged[:, None]
    is_counted = all(each.is_counted for each in earlier)

    levels, of_days = day_levels(seen.sum(axis=2), expected.sum(axis=2))
    anomalies = [
        Anomaly(
            dict.fromkeys(asked.by) | ({WEEKDAY: day} if len(levels) > 1 else {}),
            float(seen[:, day].sum()),
            float(expected[:, day].sum()),
            float(of_days[day]),
        )
        for day in np.flatnonzero(of_days >= LEAST_DAY_SCORE).tolist()
    ]

    scaled = expected * levels[:, None]
    found = _scores(asked, seen, expected, model if any(each.is_counted for each in earlier) else None)
    if not asked.time:
        seen, scaled = (each[:, expected.any(axis=(0, 2))].sum(axis=(1, 2)) for each in (seen, scaled))
        expected = expected.sum(axis=(1, 2))
    shape = [*(len(axis.labels) for axis in axes), -1]
    seen, expected, scaled, found = (each.reshape(shape) for each in (seen, expected, scaled, found))
    is_listed = found >= least_score(found.size)
    if axes and not is_counted:
        is_ordinary = np.repeat(of_days < LEAST_DAY_SCORE, now.cells.shape[2]) if asked.time else True
        is_listed &= ~_beyond_judging(seen * is_ordinary, scaled * is_ordinary, is_listed & is_ordinary)
    names, columns = [*asked.modes, asked.time], [*(a.labels for a in axes), _times(asked, results[0], now)]
    for cell in map(tuple, np.argwhere(is_listed)):
        own = {name: column[row] for name, column, row in zip(names, columns, cell, strict=True)}
        figures = (float(each[cell]) for each in (seen, expected, found))
        anomalies.append(Anomaly({name: own[name] for name in asked.by}, *figures))
    return sorted(anomalies, key=lambda anomaly: -anomaly.score)


def _beyond_judging(seen: Array, model: Array, is_far: Array) -> Array:
    if (is_moved := only_moved(seen, model, is_far)).any():
        warnings.warn(
            f"{np.count_nonzero(is_moved):,} of the cells differ from the model while their labels' totals "
            "do not, as with its own errors; they can be judged only where the result's input can be read",
            CellsLeftOut,
            4,
        )
    return is_moved


def _scores(asked: Question, seen: Array, expected: Array, model: Array | None) -> Array:
    """`model` is the models' median, where `expected` is that of the earlier inputs."""

    def against(seen: Array, expected: Array, *, excuses: bool = True) -> Array:
        levels, of_days = day_levels(seen.sum(axis=2), expected.sum(axis=2))
        scaled = expected * levels[:, None]
        if not asked.time:
            seen = seen[:, expected.any(axis=(0, 2))]
            return scores(*(each.sum(axis=(1, 2)) for each in (seen, scaled, expected)))
        if excuses:
            return cell_scores(seen, expected, levels, of_days >= LEAST_DAY_SCORE)
        return scores(seen, scaled, expected)

    def of(reduced: Callable[[Array], Array]) -> Array:
        now, before = reduced(seen), reduced(expected)
        if model is None:
            return against(now, before)
        plain = against(now, before, excuses=False)
        return checked_by_counts(against(now, reduced(model)), against(now, before), plain)

    of_days = of(lambda cells: cells.sum(axis=2, keepdims=True))
    if seen.shape[2] == 1:
        return of_days
    # At a quiet station no one hour of an outage stands out, so a day lends its score to its worst hour.
    found, gaps = of(lambda cells: cells), seen - expected
    worst = (gaps * np.sign(gaps.sum(axis=2, keepdims=True))).argmax(axis=2, keepdims=True)
    np.put_along_axis(found, worst, np.maximum(of_days, np.take_along_axis(found, worst, 2)), 2)
    return found


def _whole_days(now: Period, earlier: Sequence[Period]) -> tuple[Array, Array]:
    """The days that are judged, and for each earlier period those that it has whole. Names the others."""
    timelines = [each.timeline for each in earlier if each.timeline]
    if now.timeline is None:
        return np.ones(1, bool), np.ones((len(earlier), 1), bool)
    own, weeks = now.timeline.week(), np.array([each.week() for each in timelines])
    weeks /= np.maximum([each.weekdays for each in earlier], 1)[..., None]
    daily = weeks.sum(axis=2)
    mean = (weeks.sum(axis=0) + own / np.maximum(now.weekdays, 1)[:, None]) / (len(weeks) + 1)
    cut = [partial_days(each, mean, at_edges=False) for each in timelines]
    are_whole = daily > CLOSED * daily.max(axis=0)
    for whole, days in zip(are_whole, cut, strict=True):
        whole[list(days)] = False
    usual = (weeks * are_whole[..., None]).sum(axis=0) / np.maximum(are_whole.sum(axis=0), 1)[:, None]

    partial = partial_days(now.timeline, usual, at_edges=all(each.has_true_hours for each in earlier))
    absent = {day: DAY_NAMES[day] for day in np.flatnonzero(~own.any(axis=1) & (daily.max(axis=0) >= 1))}
    lacking = {day: text for each in cut for day, text in each.items() if not are_whole[:, day].any()}
    notes = [
        f"{subject} has nothing on {', '.join(texts)}"
        for subject, texts in (
            ("the input", [*dict(sorted((absent | partial).items())).values(), *now.timeline.absent_dates()]),
            ("the earlier period", [text for day, text in sorted(lacking.items()) if own[day].any()]),
        )
        if texts
    ]
    is_judged, note = np.asarray(own.any(axis=1)), ", and ".join(notes)
    is_judged[[*partial, *lacking]] = False
    if not is_judged.any():
        raise InputError(f"{note}; anomalies need at least one whole day")
    is_folded = now.cells.shape[1] == 1
    if is_folded and (own.any(axis=1) & ~is_judged).any():
        raise InputError(
            f"{note}; --by makes too many cells to set part of a day aside, so name shorter modes, "
            "or keep whole days with --since and --until"
        )
    if note:
        warnings.warn(f"{note}; only whole days are judged", DaysLeftOut, 4)
    if is_folded:
        has_all = are_whole[:, is_judged].all(axis=1, keepdims=True)
        return np.ones(1, bool), has_all if has_all.any() else ~has_all
    return is_judged, are_whole


def _has_the_days_of(period: Period, now: Period) -> bool:
    days = [each.timeline.week().any(axis=1).tolist() for each in (period, now) if each.timeline]
    return days[0] == days[1] and bool((calendar_scales(now.weekdays, period.weekdays) == 1).all())


def _median(periods: Sequence[Period], are_whole: Array, now: Period) -> Array:
    """For each day over those that have it whole, at the input's number of such days."""
    days = []
    for day, votes in enumerate(are_whole.T):
        own = [
            each.cells[:, day]
            * (calendar_scales(now.weekdays, each.weekdays)[day] if len(are_whole.T) > 1 else 1)
            for each, is_whole in zip(periods, votes, strict=True)
            if is_whole
        ]
        days.append(np.median(own or [0 * now.cells[:, day]], axis=0))
    return np.stack(days, axis=1)


def _times(asked: Question, result: ResultFolder, now: Period) -> Sequence[Any]:
    """The labels of the last axis, as the mode in `--by` has them."""
    if not (asked.clock and now.timeline and asked.time == asked.clock.days):
        return range(HOURS_A_WEEK)
    if asked.clock.time == "date":
        return [_one_date(asked.clock.days, own) for own in now.timeline.by_weekday()]
    labels = result.labels(asked.clock.days)
    if (weekdays := named_weekdays(labels)) is None:
        return range(HOURS_A_WEEK)
    names = dict(zip(weekdays.tolist(), labels.to_pylist(), strict=True))
    return [names.get(day, name) for day, name in enumerate(DAY_NAMES)]


def _one_date(mode: str, days: dict[int, Array]) -> Any:
    if len(days) > 1:
        raise InputError(
            f"dates are compared by their weekdays, and the input has over a week; say weekday for {mode}"
        )
    return next(map(date_of, days), None)
