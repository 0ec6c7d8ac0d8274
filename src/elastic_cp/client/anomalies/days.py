"""Which days of the week some input, or an earlier period, has whole.

Rules:
- A day is partial if it has a run of empty hours that should have had counts, at that day's own level.
- Any such run counts where the input begins or ends. Elsewhere, and where the usual hours are only roughly
  known, it must be a fifth of the day.
- So is a date at an end of the period that `tensor/days/period.py` calls partial.
- A weekday is judged only if none of its dates is partial.
"""

import datetime
import itertools
from dataclasses import dataclass

import numpy as np

from elastic_cp.client.changes.variation import TELLING
from elastic_cp.model.block import Array
from elastic_cp.tensor.days import calendar
from elastic_cp.tensor.days.calendar import DAY_NAMES, DAYS_A_WEEK, HOURS_A_DAY, HOURS_A_WEEK, WORKDAYS
from elastic_cp.tensor.days.period import period_of
from elastic_cp.tensor.margins import Margin
from elastic_cp.tensor.source import InputOptions, Seen

LEAST_GAP = 0.2
NEGLIGIBLE = 1e-7
MOST_DATES_NAMED = 14
_SHIFT = calendar.EPOCH.weekday()
"""The calendar counts its days from 1970, and a timeline from the Monday before."""


class DaysLeftOut(UserWarning):
    """The input has none, or only part, of some days, which are therefore not judged."""


@dataclass(frozen=True)
class Timeline:
    """Counts by day and hour. Days are counted from a Monday, and within one week if there are no dates."""

    days: dict[int, Array]
    partial: tuple[int, ...] = ()
    slight: tuple[int, ...] = ()
    closed: tuple[int, ...] = ()
    strays: Array | None = None
    """By weekday and hour: the counts of dates that are no days."""

    @staticmethod
    def of(hours: Margin, options: InputOptions, unit: float, seen: Seen) -> "Timeline":
        days: dict[int, Array] = {}
        for hour, count in sorted(zip(hours.labels[0].to_list(), (hours.sums / unit).tolist(), strict=True)):
            if count:
                days.setdefault(hour // HOURS_A_DAY, np.zeros(HOURS_A_DAY))[hour % HOURS_A_DAY] += count
        dates = (
            (day - _SHIFT, calendar.Day(_bits(own), round(own.sum()), own.sum())) for day, own in days.items()
        )
        period, closed = period_of(tuple(dates), options, seen), map(calendar.day_of, options.closed or ())
        near = [day for day in closed if period.days[0] - DAYS_A_WEEK < day < period.days[-1] + DAYS_A_WEEK]
        kinds = period.partial_days, period.slight_days, near
        strays = Timeline({day + _SHIFT: days[day + _SHIFT] for day, _, _ in period.strays})
        days = {day + _SHIFT: days.get(day + _SHIFT, np.zeros(HOURS_A_DAY)) for day in period.days}
        partial, slight, shut = (tuple(day + _SHIFT for day in each) for each in kinds)
        return Timeline(days, partial, slight, shut, strays.week() if strays.days else None)

    @staticmethod
    def of_week(week: Array, bounds: calendar.WeekdayBounds) -> "Timeline":
        week = np.where(week > NEGLIGIBLE * week.max(), week, 0)
        partial = tuple(day for day, (whole, touched) in enumerate(bounds) if whole < touched)
        return Timeline({day: hours for day, hours in enumerate(week) if hours.any()}, partial)

    @property
    def is_dated(self) -> bool:
        return not all(0 <= day < DAYS_A_WEEK for day in self.days)

    def week(self) -> Array:
        week = np.zeros(HOURS_A_WEEK).reshape(DAYS_A_WEEK, HOURS_A_DAY)
        for day, hours in self.days.items():
            week[day % DAYS_A_WEEK] += hours
        return week

    def has_weekdays(self) -> Array:
        """A date whose rows `--where` has all left out is a day too."""
        return np.isin(np.arange(DAYS_A_WEEK), [day % DAYS_A_WEEK for day in self.days])

    def by_weekday(self) -> list[dict[int, Array]]:
        """A slight day is part of its weekday's first, as the night after a week that began at dawn is."""
        weekdays: list[dict[int, Array]] = [{} for _ in DAY_NAMES]
        for day in self.days:
            own = weekdays[day % DAYS_A_WEEK]
            place = min(own) if own and day in self.slight else day
            own[place] = own.get(place, 0) + self.days[day]
        return weekdays

    def counts(self) -> Array:
        """How many of each weekday it has. All 0 if it has no dates."""
        return np.array([len(own) * self.is_dated for own in self.by_weekday()])

    def absent_dates(self) -> list[str]:
        """Between the first and the last, of weekdays that it has otherwise."""
        weekdays = self.by_weekday()
        days = sorted(day for own in weekdays for day in own)
        gaps = (day for a, b in itertools.pairwise(days) for day in range(a + 1, b))
        absent = (day for day in gaps if weekdays[day % DAYS_A_WEEK] and day not in self.closed)
        return [_written(day) for day in itertools.islice(absent, MOST_DATES_NAMED)]


def date_of(day: int) -> datetime.date:
    return calendar.date_of(day - _SHIFT)


def partial_days(timeline: Timeline, usual: Array, *, at_edges: bool) -> dict[int, str]:
    """By weekday, with what it lacks. `usual` is (days, hours), and `at_edges` if its every hour is right."""
    names = {day: _written(day) if timeline.is_dated else f"a {DAY_NAMES[day]}" for day in timeline.partial}
    found = {day % DAYS_A_WEEK: f"{name} but what may be stray rows" for day, name in names.items()}
    for weekday, own in enumerate(timeline.by_weekday()):
        for day, hours in own.items():
            edges = [at_edges and neighbour not in timeline.days for neighbour in (day - 1, day + 1)]
            if hours.any() and (gap := _gap(hours, usual[weekday], *edges)):
                found[weekday] = f"{_written(day) if len(own) > 1 else DAY_NAMES[weekday]} {gap}"
    return found


def spread_over_hours(totals: Array, like: Array) -> Array:
    """Each weekday's total, over the hours as the working days, or the weekend, of `like` are."""
    shapes = np.stack([like[:WORKDAYS].sum(axis=0), like[WORKDAYS:].sum(axis=0)])
    shapes = np.where(shapes.any(axis=1, keepdims=True), shapes, like.sum(axis=0))
    shapes /= shapes.sum(axis=1, keepdims=True)
    return np.asarray(totals[:, None] * shapes[(np.arange(DAYS_A_WEEK) >= WORKDAYS).astype(int)])


def _gap(seen: Array, usual: Array, is_first: bool, is_last: bool) -> str | None:
    busy = np.flatnonzero(seen).tolist()
    level = seen.sum() / max(usual[busy[0] : busy[-1] + 1].sum(), seen.sum())
    gaps = []
    for last, following in itertools.pairwise([-1, *busy, HOURS_A_DAY]):
        lacking, words = usual[last + 1 : following].sum(), f"from {last + 1:02d}:00 to {following:02d}:00"
        is_edge = False
        if last < 0:
            is_edge, words = is_first, f"before {following:02d}:00"
        elif following == HOURS_A_DAY:
            is_edge, words = is_last, f"after {last + 1:02d}:00"
        is_large = is_edge or lacking >= LEAST_GAP * usual.sum()
        if is_large and level * lacking >= TELLING:
            gaps.append((lacking, words))
    return max(gaps)[1] if gaps else None


def _bits(hours: Array) -> int:
    return sum(1 << int(hour) for hour in np.flatnonzero(hours))


def _written(day: int) -> str:
    return f"{DAY_NAMES[day % DAYS_A_WEEK]} {date_of(day)}"
