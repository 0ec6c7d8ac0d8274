"""The input and the earlier periods, each as counts in the same cells.

An earlier period's counts are those of its own input where that can still be read, or else the
sums that its result carries. Failing both, they are its model's.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import pyarrow as pa

from elastic_cp.client.anomalies.days import Timeline, spread_over_hours
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import has_the_dates, is_of_dates, numbering_of
from elastic_cp.client.results.strays import without_strays
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import (
    DAYS_A_WEEK,
    HOURS_A_DAY,
    HOURS_A_WEEK,
    Time,
    WeekdayBounds,
    days_of,
    hours_of,
    weekday_bounds,
)
from elastic_cp.tensor.factor_files import require_a_match
from elastic_cp.tensor.lookup import ABSENT, rows_among
from elastic_cp.tensor.margins import Clock, Margin
from elastic_cp.tensor.source import InputOptions


@dataclass(frozen=True)
class Axis:
    mode: str
    labels: list[Any]
    """The result's, and then those that only the input has."""
    texts: pa.Array

    @staticmethod
    def of(result: ResultFolder, mode: str, seen: pa.Array) -> "Axis":
        own = _labels_of(result, mode)
        require_a_match(mode, seen, places := rows_among(seen, own))
        new = seen.filter(places == ABSENT)
        if 2 * len(new) > len(seen) and is_of_dates(result, mode):
            raise InputError(f"the dates of {mode!r} are new, and cannot be compared; leave it out of --by")
        texts = pa.concat_arrays([each.cast(pa.large_string()) for each in (own, new)])
        return Axis(mode, result.labels(mode).to_pylist() + new.to_pylist(), texts)

    def places(self, labels: pa.Array) -> Array:
        """One past the last for a label that only a baseline has."""
        require_a_match(self.mode, labels, found := rows_among(labels, self.texts))
        return np.where(found == ABSENT, len(self.labels), found)

    def rows(self, result: ResultFolder) -> Array:
        return _summed(result.matrix(self.mode), self.places(_labels_of(result, self.mode)), len(self.labels))


@dataclass(frozen=True)
class Period:
    cells: Array
    """(labels, days, hours), with one day or one hour where they are not told apart."""
    timeline: Timeline | None
    weekdays: Array
    """How many of each it had, or 0 where that is not known."""
    is_counted: bool = True
    has_true_hours: bool = True
    has_counted_hours: bool = True
    """False where its days are counted, and only spread over their hours."""


def cells_of(margin: Margin, axes: Sequence[Axis], clock: Clock | None) -> Array:
    slots = clock.slots if clock else 1
    places = [axis.places(labels.to_arrow()) for axis, labels in zip(axes, margin.labels, strict=False)]
    places.append(margin.labels[-1].values if clock else np.zeros(1, np.int64))
    cells = np.zeros([*(len(axis.labels) + 1 for axis in axes), slots])
    np.add.at(cells, np.ix_(*places), margin.sums if clock else margin.sums[..., None])
    return _by_day(cells[(slice(-1),) * len(axes)], slots)


def counted(margin: Margin, axes: Sequence[Axis], options: InputOptions, unit: float) -> Period:
    """Timelines are in the `unit`, and cells are not."""
    timeline = Timeline.of(margin.hours, options, unit, margin.seen) if margin.hours else None
    weekdays = timeline.counts() if timeline else np.zeros(DAYS_A_WEEK)
    cells = cells_of(margin, axes, margin.clock)
    if timeline and timeline.strays is not None:
        folded = tuple(axis for axis in (-2, -1) if cells.shape[axis] == 1)
        own, strays = (each.sum(folded, keepdims=True) for each in (timeline.week(), timeline.strays))
        cells = cells * (1 - strays / (own + strays).clip(1e-30))
    return Period(cells, timeline, weekdays)


def modelled(
    result: ResultFolder, axes: Sequence[Axis], clock: Clock | None, now: Period, unit: float
) -> Period:
    """A margin too wide for the days has those of `now`."""
    bounds = _weekday_bounds(result, clock) if clock else ()
    weekdays = np.array([touched for _, touched in bounds] or [0] * DAYS_A_WEEK)
    times, timeline = np.ones((1, result.rank)), None
    if clock and now.timeline:
        hours = _by_hour(result, clock.days, clock.time, HOURS_A_WEEK)
        days = hours.reshape(DAYS_A_WEEK, HOURS_A_DAY, -1).sum(axis=1)
        if clock.time == "hour-of-week":
            week = (hours @ result.weights).reshape(DAYS_A_WEEK, HOURS_A_DAY)
        elif clock.hours in result.exported_modes:
            week = days * result.weights @ _by_hour(result, clock.hours, "hour", HOURS_A_DAY).T
        else:
            week = spread_over_hours(days @ result.weights, now.timeline.week())
        if clock.time != "hour-of-week":
            hours = (days[:, None] * _within_a_day(result, clock, now.timeline)).reshape(HOURS_A_WEEK, -1)
        timeline = Timeline.of_week(week / unit, bounds)
        wanted = now.timeline.has_weekdays() * calendar_scales(now.weekdays, weekdays)
        times = {HOURS_A_WEEK: hours, DAYS_A_WEEK: days, 1: wanted[None] @ days}[clock.slots]
    factors = [*(axis.rows(result) for axis in axes), times]
    operands: list[Any] = [each for number, rows in enumerate(factors) for each in (rows, [number + 1, 0])]
    cells = np.einsum(result.weights, [0], *operands, list(range(1, len(factors) + 1)), optimize=True)
    has_true_hours = clock is not None and clock.time == "hour-of-week"
    return Period(_by_day(cells, len(times)), timeline, weekdays, False, has_true_hours)


def _weekday_bounds(result: ResultFolder, clock: Clock) -> WeekdayBounds:
    """Dates that were stored as text or numbers were only labels to the fit."""
    summary = result.summary
    if summary.weekdays and has_the_dates(result, clock.days):
        return summary.weekday_bounds or tuple((count, count) for count in summary.weekdays)
    days = days_of(result.labels(clock.days))
    return () if days is None else weekday_bounds(days.tolist(), (), ())


def _within_a_day(result: ResultFolder, clock: Clock, now: Timeline) -> Array:
    """Each component's hours, or the input's where the result has none."""
    if clock.hours in result.exported_modes:
        return _by_hour(result, clock.hours, "hour", HOURS_A_DAY)
    return np.asarray(now.week().sum(axis=0)[:, None] / now.week().sum())


def calendar_scales(now: Array, before: Array) -> Array:
    """By weekday, from how many of each two periods have."""
    return np.asarray(np.where(now * before > 0, now / np.maximum(before, 1), 1))


def _by_day(cells: Array, slots: int) -> Array:
    days = min(slots, DAYS_A_WEEK)
    return cells.reshape(-1, days, slots // days)


def _by_hour(result: ResultFolder, mode: str, time: Time, hours: int) -> Array:
    if (places := hours_of(result.labels(mode), time, numbering_of(result, mode))) is None:
        raise InputError(f"{result.location} has labels of {mode!r} that are no {time}")
    parts = without_strays(result, [mode] * (time != "hour")).get(mode, np.ones(1))
    return _summed(result.matrix(mode) * parts[:, None], places % hours, hours)


def _summed(rows: Array, places: Array, size: int) -> Array:
    summed = np.zeros((size + 1, rows.shape[1]))
    np.add.at(summed, places, rows)
    return summed[:-1]


def _labels_of(result: ResultFolder, mode: str) -> pa.Array:
    labels = result.labels(mode)
    return labels.cast(pa.int64()) if pa.types.is_boolean(labels.type) else labels
