"""Which of an input's dates are surely whole days of its period.

Rules:
- `--since` and `--until` name the period's ends, and every date with rows between them is a day.
- At an end that is not named, a thin date may be a holiday or stray rows, and a date that lacks its first or
  last hours may be cut. Nothing in the rows tells, so such a date is partial: it counts as neither 0 nor 1.
- In less than a week no weekday comes twice. There the first dates are thin if together they are so beside
  each of the others. But Monday to Friday or Saturday is a working week, and is taken as a whole one is.
- A date whose rows `--where` has all left out is a day too. Beyond an end that is not named it is partial,
  since the filter may have been meant to choose the period, as `week=11` is.
- A last date that ends at the hour at which the first began, whole weeks later, is one day with it.
- A closed date with a few rows is no day. Nor is one within the period that has only the end of a night.
  Their rows are *strays*.
- A gap in the dates has two ends too.
"""

import functools
import operator
from collections.abc import Collection, Iterable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from elastic_cp.tensor.days.calendar import (
    DAYS_A_WEEK,
    DAYTIME,
    THIN,
    WORKDAYS,
    Day,
    DayHours,
    WeekdayHours,
    date_of,
    day_of,
    ends_make_one_day,
    joined_hours,
    weekday_of,
)
from elastic_cp.tensor.days.closed_dates import absent_days, require_dates, without_last_nights
from elastic_cp.tensor.source import NOTHING_SEEN, InputOptions, Seen

QUIET = 0.05
"""Of the busiest weekday. A weekday with less may have only stray rows, so it does not mark an end."""
LEAST_HOURS_CUT, LEAST_ROWS_CUT = 3, 50
"""The rows are those that the hours would have had, at the day's own rate."""
LEAST_STRAY_ROWS, LEAST_STRAY_PART = 50, 0.01
"""Strays that reach neither cannot show as a change. The part is of their weekday's usual amount."""

Strays = tuple[tuple[int, int, float], ...]
"""Dates, each with a bit for every hour that has rows, and with its part of the input's total."""


class Period(NamedTuple):
    """The fields of a job's layout."""

    days: tuple[int, ...] = ()
    slight_days: tuple[int, ...] = ()
    """The last, if it only completes the first."""
    partial_days: tuple[int, ...] = ()
    weekday_hours: WeekdayHours = ()
    day_shares: tuple[tuple[int, float], ...] = ()
    """For `--unknown`: the dates of which the input has only a part, or nothing, each with that part."""
    strays: Strays = ()
    """Those on weekdays that the period has."""


def checked_period(
    days: DayHours,
    options: InputOptions,
    unknown: Collection[int] = (),
    seen: Seen = NOTHING_SEEN,
    parts: Collection[str | None] = (),
) -> Period:
    """Of a whole input, which is refused if it lacks a date other than those that are `unknown`.

    The factors are at full exposure, so such a date is one of their days if another date fills its cells.
    `parts` are those of its times that are modes.
    """
    closed, served = options.closed or (), dict(without_last_nights(days))
    dark = set(unknown).difference(served, seen.served_days, map(day_of, closed))
    excused = replace(options, closed=(*closed, *map(date_of, dark))) if dark else options
    require_dates(days, replace(excused, unknown=None), seen, unknown)
    period = period_of(days, excused, seen)
    weekdays = set(map(weekday_of, served)) if {*parts} & {"weekday", "hour-of-week"} else range(DAYS_A_WEEK)
    filled = {day for day in dark if weekday_of(day) in weekdays and "date" not in parts}
    shares = day_shares(days, period, dark) if options.unknown else ()
    strays = tuple(own for own in period.strays if own[0] not in dark)
    return period._replace(days=tuple(sorted({*period.days, *filled})), day_shares=shares, strays=strays)


def period_of(days: DayHours, options: InputOptions, seen: Seen = NOTHING_SEEN) -> Period:
    if not days:
        return Period()
    all_days, days = days, _without_strays(days, options, seen)
    counted = tuple(sorted({*dict(days), *_chosen(days, options, seen)}))
    emptied_ends = _open_days(options, seen).difference(counted, dict(all_days))
    options = options.closed_by_filters(seen)
    ends_have_rows = (counted[0], counted[-1]) == (days[0][0], days[-1][0])
    slight = (days[-1][0],) if ends_have_rows and ends_make_one_day(days) else ()
    dates = dict(joined_hours((days[0][0] if day in slight else day, own) for day, own in days))
    usual = [_usual([own.amount for own in _on(dates, [weekday])]) for weekday in range(DAYS_A_WEEK)]
    thin = {day for day, own in dates.items() if own.amount < THIN * usual[weekday_of(day)]}
    thin.update(_thin_start(dates))
    sure = [day for day in dates if day not in thin and usual[weekday_of(day)] >= QUIET * max(usual)]

    beyond: dict[int, int] = {}  # By date at an end that is not named: the hours beyond its rows.
    if not options.since or absent_days(days, options, day_of(options.since), sure[0]).size:
        beyond |= {day: (own.hours & -own.hours) - 1 for day, own in dates.items() if day <= sure[0]}
    if not options.until or absent_days(days, options, sure[-1], day_of(options.until)).size:
        beyond |= {day: -1 << own.hours.bit_length() for day, own in dates.items() if day >= sure[-1]}
    gaps = {day for day in absent_days(days, options, sure[0], sure[-1]).tolist() if usual[weekday_of(day)]}
    partial = {day for day in thin if day in beyond or not gaps.isdisjoint((day - 1, day + 1))}
    lacking = [0] * DAYS_A_WEEK
    whole = {day: own for day, own in dates.items() if day not in partial}
    for day in () if slight else sorted(beyond.keys() & {sure[0], sure[-1]}):
        others, weekday = {each: own for each, own in whole.items() if each != day}, weekday_of(day)
        like = range(WORKDAYS) if weekday < WORKDAYS else range(WORKDAYS, DAYS_A_WEEK)
        same = _on(others, [weekday])
        cut = _cut_hours(dates[day], beyond[day], same or _on(others, like))
        if cut and same:
            partial.add(day)
        elif cut:
            lacking[weekday] = cut
    common = (_in_all(own) if (own := _on(whole, [weekday])) else 0 for weekday in range(DAYS_A_WEEK))
    hours = tuple(zip(common, lacking, strict=True))
    partial |= emptied_ends
    return Period(counted, slight, tuple(sorted(partial)), hours, strays=_strays(all_days, counted, usual))


def _thin_start(dates: dict[int, Day]) -> list[int]:
    """Of less than a week."""
    days, amounts = list(dates), [own.amount for own in dates.values()]
    if days[-1] - days[0] + 1 >= (DAYS_A_WEEK if weekday_of(days[0]) else WORKDAYS):
        return []
    counts = (n for n in range(1, len(days)) if sum(amounts[:n]) < THIN * min(amounts[n:]))
    return days[: max(counts, default=0)]


def _without_strays(days: DayHours, options: InputOptions, seen: Seen) -> DayHours:
    """A skipped date has rows where a dataset's filter goes by another start of the day."""
    usual = _usual([own.amount for _, own in days])
    closed = {*map(day_of, options.closed or ()), *seen.skipped_days}
    served = dict(without_last_nights(days)) | dict(days[-1:])
    return tuple((day, own) for day, own in served.items() if day not in closed or own.amount >= THIN * usual)


def _strays(days: DayHours, counted: Iterable[int], usual: list[float]) -> Strays:
    total, others = sum(own.amount for _, own in days), dict(days).keys() - counted
    return tuple(
        (day, own.hours, float(own.amount / total))
        for day, own in days
        if day in others and (like := usual[weekday_of(day)])
        if own.rows >= LEAST_STRAY_ROWS or own.amount >= LEAST_STRAY_PART * like
    )


def day_shares(days: DayHours, period: Period, dark: Iterable[int] = ()) -> tuple[tuple[int, float], ...]:
    """A date that is not whole has the part that its rows are of its weekday's. `dark` ones are declared."""
    amounts, whole = {day: own.amount for day, own in days}, set(period.days)
    whole -= {*period.partial_days, *period.slight_days, *period.days[: len(period.slight_days)]}
    usual = [_usual([own.amount for own in _on(dict(days), [weekday])]) for weekday in range(DAYS_A_WEEK)]
    others = sorted(set(range(min(amounts), max(amounts) + 1)).difference(whole, dark)) if days else []
    return tuple((day, min(1.0, amounts.get(day, 0) / (usual[weekday_of(day)] or 1))) for day in others)


def _chosen(days: DayHours, options: InputOptions, seen: Seen) -> list[int]:
    first = day_of(options.since) if options.since else days[0][0]
    last = day_of(options.until) if options.until else days[-1][0]
    return [day for day in _open_days(options, seen) if first <= day <= last]


def _open_days(options: InputOptions, seen: Seen) -> frozenset[int]:
    """Those that had rows before `--where` chose among them, and that it does not leave out as dates."""
    closed = map(day_of, options.closed or ())
    return (seen.served_days & seen.touched_days).difference(seen.skipped_days, closed)


def _on(dates: dict[int, Day], weekdays: Iterable[int]) -> list[Day]:
    wanted = set(weekdays)
    return [own for day, own in dates.items() if weekday_of(day) in wanted]


def _usual(amounts: list[float]) -> float:
    """The weighted median, since stray dates may outnumber the others."""
    rising = np.sort(amounts or [0.0])
    return float(rising[np.argmax(2 * rising.cumsum() >= rising.sum())])


def _cut_hours(day: Day, beyond: int, others: list[Day]) -> int:
    """Those that it lacks and all `others` have. Nights and a quiet day's last hours are empty by chance."""
    lacking = beyond & DAYTIME & _in_all(others)
    hours = lacking.bit_count()
    is_cut = hours >= LEAST_HOURS_CUT and hours * day.rows >= LEAST_ROWS_CUT * day.hours.bit_count()
    return lacking if is_cut and (day.hours & DAYTIME).bit_count() > 1 else 0


def _in_all(days: list[Day]) -> int:
    return functools.reduce(operator.and_, (day.hours for day in days), -1)
