"""Which labels are days, and which days they are. Nodes and clients both ask here.

Rules:
- Days are counted from 1970, and weekdays from 0 for Monday.
- Labels are dates only if every one is: of a date type, or written like 2024-01-31 or 20240131.
- Labels are weekdays only if every one is a day's English name, whole or in three letters.
"""

import contextlib
import functools
import itertools
import operator
import re
import statistics
from collections import Counter
from collections.abc import Iterable
from datetime import date, timedelta
from typing import Literal, NamedTuple

import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array

DAY_NAMES = ("Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday")
DAYS_A_WEEK, HOURS_A_DAY = len(DAY_NAMES), 24
WORKDAYS = 5
HOURS_A_WEEK = DAYS_A_WEEK * HOURS_A_DAY
EPOCH = date(1970, 1, 1)

MOST_DATES = 100_000
_DAYTIME = sum(1 << hour for hour in range(5, HOURS_A_DAY))
_MORNING, _ALL_DAY = (1 << 12) - 1, (1 << HOURS_A_DAY) - 1
_LEAST_HOURS_CUT, _LEAST_ROWS_CUT = 3, 50
"""The rows are those that the hours would have had, at the day's own rate."""
_STRAY, _HALF, _PART = 0.05, 0.5, (0.2, 0.8)
"""Of the amounts of a weekday's other dates."""
_DATE = re.compile(r"(\d{4}-\d\d-\d\d|(19|20)\d{6})([ T]00:00:00(\.0+)?)?")
WEEKDAYS = {name[:end].lower(): number for number, name in enumerate(DAY_NAMES) for end in (3, None)}

Time = Literal["hour-of-week", "hour", "weekday", "date"]
TIMES: tuple[Time, ...] = ("hour-of-week", "hour", "weekday", "date")
UNREAD_DATES = "date"
"""A mode of this name has dates even if they cannot be read."""


class Day(NamedTuple):
    hours: int
    """A bit for every hour that has rows."""
    rows: int
    amount: float
    """The sum of the sizes of their values, so that a table of counts weighs what its single events would."""
    is_asked_for: bool = False
    """`--since` or `--until` names it, so its rows are no strays."""


class Rescaling(NamedTuple):
    """How an earlier result's rows get a later period's calendar."""

    mode: str
    time: Time
    ratios: tuple[float, ...]
    """From Monday, the later number of dates over the earlier. It is 1 where either has none."""


Span = tuple[date | None, date | None]
"""`--since` and `--until`."""
DayHours = tuple[tuple[int, Day], ...]
"""Days in order."""
WeekdayHours = tuple[tuple[int, int], ...]
"""From Monday, as such bits: the hours that all its dates have, and those that a cut may have taken.

The second are those of a weekday's only date that lie beyond the input's end, and that like days all have.
"""
WeekdayBounds = tuple[tuple[int, int], ...]
"""From Monday: how many dates are whole, and how many there are with those that are cut."""


def days_of(labels: pa.Array) -> Array | None:
    """None unless the labels are dates."""
    if not 0 < len(labels) <= MOST_DATES or not _DATE.fullmatch(str(labels[0].as_py())):
        return None
    dates = [_DATE.fullmatch(str(label)) for label in labels.to_pylist()]
    with contextlib.suppress(ValueError):
        return np.array([(date.fromisoformat(each[1] if each else "") - EPOCH).days for each in dates])
    return None


def are_months(days: Iterable[int]) -> bool:
    """Whether they stand for months, by their first days or their last, so that weekdays mean nothing."""
    own = np.unique(np.fromiter(days, np.int64)).astype("datetime64[D]")
    return len(own) > 1 and any((each.astype("datetime64[M]") == each).all() for each in (own, own + 1))


def named_weekdays(labels: pa.Array) -> Array | None:
    """None unless the labels are the names of days."""
    if not 0 < len(labels) <= len(WEEKDAYS):
        return None
    numbers = [WEEKDAYS.get(str(label).lower()) for label in labels.to_pylist()]
    return None if None in numbers else np.array(numbers)


def day_of(when: date) -> int:
    return (when - EPOCH).days


def date_of(day: int) -> date:
    return EPOCH + timedelta(day)


def weekday_of(day: int) -> int:
    return (day + EPOCH.weekday()) % DAYS_A_WEEK


def weekdays_of(days: Array) -> Array:
    return np.asarray((days + EPOCH.weekday()) % DAYS_A_WEEK)


def joined_hours(days: Iterable[tuple[int, Day]]) -> DayHours:
    joined: dict[int, Day] = {}
    for day, own in days:
        known = joined.get(day, Day(0, 0, 0))
        joined[day] = Day(known.hours | own.hours, known.rows + own.rows, known.amount + own.amount)
    return tuple(sorted(joined.items()))


def asked_for(days: DayHours, span: Span) -> DayHours:
    named = {(end - EPOCH).days for end in span if end}
    return tuple((day, own._replace(is_asked_for=day in named)) for day, own in days)


def slight_days(days: DayHours) -> tuple[int, ...]:
    """Those that are no day of their own.

    They are strays, or have rows in at most a third of their weekday's usual number of hours, as a night's
    last trips do. Or it is the last, and only completes the first, whole weeks before it.
    """
    if not days:
        return ()
    whole = set(_counted(_without_strays(days)))
    return tuple(day for day, _ in days if day not in whole)


def partial_days(days: DayHours) -> tuple[int, ...]:
    """The first and the last, if the input has only a part of them, so that they count as neither 0 nor 1.

    Beyond the cut, such a day lacks hours that its weekday's other dates all have. They are of the daytime,
    and so are some of its own; or else it has a fair part of their amount, as with night service. Or it is
    a thin start. Days that run on past midnight are cut at both ends, unless they make whole weeks.
    """
    partial, ends = set(thin_start(days)), _ends(days)
    if ends and _ends_meet(_without_strays(days)) and _is_a_cut(ends[1][1], ends[1][2] & _ALL_DAY):
        partial |= {day for day, *_ in ends}
    for day, own, beyond in ends:
        others = _others(days, day)[0]
        lacking, usual = _in_all(others) & beyond, min((each.amount for each in others), default=0)
        is_part = _PART[0] * usual < own.amount < _PART[1] * usual
        if _is_a_cut(own, lacking if is_part else lacking & _DAYTIME * _has_daytime(own)):
            partial.add(day)
    return tuple(sorted(partial))


def thin_start(days: DayHours) -> list[int]:
    """The first days, where they may be late rows as well as holidays."""
    if not _ends(days):
        return []
    kept, certain = _without_strays(days), _start(_without_outliers(days))[0]
    return [day for day in _counted(kept) if day < certain]


def weekday_hours(days: DayHours) -> WeekdayHours:
    slight, found = set(slight_days(days)), []
    lacking = {}
    for day, end, beyond in _ends(days):
        hours = beyond & _DAYTIME & _in_all(_others(days, day)[1] or [Day(_DAYTIME, 0, 0)])
        lacking[day] = hours if _has_daytime(end) and _is_a_cut(end, hours) else 0
    for weekday in range(DAYS_A_WEEK if days else 0):
        own = {day: each for day, each in days if weekday_of(day) == weekday and day not in slight}
        found.append((_in_all(list(own.values())), lacking.get(min(own), 0) if len(own) == 1 else 0))
    return tuple(found)


def weekday_bounds(days: Iterable[int], slight: Iterable[int], partial: Iterable[int]) -> WeekdayBounds:
    counted = set(days).difference(slight)
    whole, touched = (
        list(map(weekday_of, own)) for own in (counted.difference(partial), counted.union(partial))
    )
    return tuple((whole.count(day), touched.count(day)) for day in range(DAYS_A_WEEK if touched else 0))


def cut_weekdays(own: WeekdayHours, other: WeekdayHours) -> list[int]:
    """Within their only date. Short service looks the same, unless the `other` period has none."""
    usual = [hours for hours, _ in other] or [_DAYTIME] * DAYS_A_WEEK
    return [
        day for day, (_, lacking) in enumerate(own) if (lacking & usual[day]).bit_count() >= _LEAST_HOURS_CUT
    ]


def _counted(days: DayHours) -> list[int]:
    """Those that are not slight by their hours."""
    lengths: dict[int, list[int]] = {}
    for day, (hours, *_) in days:
        lengths.setdefault(weekday_of(day), []).extend([hours.bit_count()] * hours.bit_count())
    usual = {weekday: statistics.median_high(own or [0]) for weekday, own in lengths.items()}
    whole = [day for day, own in days if 3 * own.hours.bit_count() > usual[weekday_of(day)]]
    is_completed = _ends_complete(days) and days[0][0] in whole
    return [day for day in whole if not (is_completed and day == days[-1][0])]


def _without_outliers(days: DayHours) -> DayHours:
    """A few late rows and reset clocks make dates before and after the period.

    A holiday lies within it, or is asked for, has a day's hours and is less than a week from it.
    """
    most = [0.0] * DAYS_A_WEEK
    for day, own in days:
        most[weekday_of(day)] = max(most[weekday_of(day)], own.amount)
    first, *_, last = [day for day, own in days if own.amount >= _STRAY * max(most)] * 2
    near = {day for day, own in days if own.is_asked_for and first - DAYS_A_WEEK < day < last + DAYS_A_WEEK}
    asked = near and near.intersection(_counted(days))
    first, last = min([first, *asked]), max([last, *asked])
    return tuple(
        (day, own)
        for day, own in days
        if first <= day <= last or own.amount >= _STRAY * most[weekday_of(day)]
    )


def _without_strays(days: DayHours) -> DayHours:
    """Without late rows before whole weeks or months, too. A date with no morning may be cut instead."""
    kept = _without_outliers(days)
    (start, is_settled), amounts = _start(kept), {day: own.amount for day, own in kept}

    def is_late(each: tuple[int, Day]) -> bool:
        day, own = each
        return bool(is_settled and day < start and _is_scant(day, amounts) and own.hours & _MORNING)

    return tuple(itertools.dropwhile(is_late, kept))


def _start(days: DayHours) -> tuple[int, bool]:
    """The first date that is surely of the period, and whether those before it are surely not.

    Thin first dates may be holidays or late rows, and no amount tells which. So the period begins with the
    first of them from which it is whole weeks or months. Nothing is settled if there is none, or if that
    would pass over the first of a month. Months may lack their first day, if the next has half a day.
    """
    amounts, dates = {day: own.amount for day, own in days}, _counted(days) or [days[0][0]]

    def is_under(share: float, day: int) -> bool:
        others = [amounts[each] for each in dates if each != day and weekday_of(each) == weekday_of(day)]
        return amounts[day] < share * statistics.median_low(others or [0]) or _is_scant(day, amounts)

    opening = dates[: min(len(dates), DAYS_A_WEEK) - 1]
    thin = list(itertools.takewhile(functools.partial(is_under, _PART[1]), opening))
    if not thin or days[0][1].is_asked_for:
        return dates[0], True
    for count, start in enumerate(dates[: len(thin) + 1]):
        own = _counted(tuple(each for each in days if each[0] >= start))
        has_half = not count and not is_under(_HALF, start)
        if own and _is_a_whole_period(own, dates[len(thin)], may_lack_first=has_half):
            return start, not any(_begins_a_month(day) for day in thin[:count])
    return dates[len(list(itertools.takewhile(functools.partial(is_under, _HALF), thin)))], False


def _is_scant(day: int, amounts: dict[int, float]) -> bool:
    """Less than a fair part of the day a week later."""
    return amounts[day] < _PART[0] * amounts.get(day + DAYS_A_WEEK, 0)


def _is_a_whole_period(dates: list[int], gaps_from: int, *, may_lack_first: bool = False) -> bool:
    """Weeks or months, of the weekdays that it has. From `gaps_from` on, it may lack dates."""
    served, first, last = set(map(weekday_of, dates)), dates[0], dates[-1]
    own = {*dates, *(day for day in range(gaps_from, last) if weekday_of(day) in served)}
    if len(set(Counter(map(weekday_of, own)).values())) == 1:
        return True
    months = np.array([first, last], "datetime64[D]").astype("datetime64[M]") + np.arange(2)
    span = range(*months.astype("datetime64[D]").astype(int))
    due = [day for day in span if weekday_of(day) in served]
    return own == set(due) or (may_lack_first and own == set(due[1:]))


def _begins_a_month(day: int) -> bool:
    return bool(np.datetime64(day, "D").astype("datetime64[M]") == np.datetime64(day, "D"))


def _ends(days: DayHours) -> list[tuple[int, Day, int]]:
    """The first day and the last, with the hours beyond each. Neither if they make one day together."""
    if not days:
        return []
    kept = _without_strays(days)
    (first, opening), (last, closing) = kept[0], kept[-1]
    if _ends_complete(kept) or _ends_complete(tuple(each for each in days if first <= each[0] <= last + 1)):
        return []
    return [
        (first, opening, (opening.hours & -opening.hours) - 1),
        (last, closing, -1 << closing.hours.bit_length()),
    ]


def _is_a_cut(day: Day, lacking: int) -> bool:
    """A quiet day's late hours are empty by chance."""
    hours = lacking.bit_count()
    return hours >= _LEAST_HOURS_CUT and hours * day.rows >= _LEAST_ROWS_CUT * day.hours.bit_count()


def _has_daytime(day: Day) -> bool:
    return (day.hours & _DAYTIME).bit_count() > 1


def _others(days: DayHours, day: int) -> tuple[list[Day], list[Day]]:
    """Its weekday's other dates, and all other working days or days of the weekend."""
    apart, own = {day, *slight_days(days)}, weekday_of(day)
    others = [(weekday_of(each), found) for each, found in days if each not in apart]
    like = [found for weekday, found in others if (weekday < WORKDAYS) == (own < WORKDAYS)]
    return [found for weekday, found in others if weekday == own], like


def _in_all(days: list[Day]) -> int:
    return functools.reduce(operator.and_, (day.hours for day in days)) if days else 0


def _ends_meet(days: DayHours) -> bool:
    """The last day ends at the hour at which the first began, or before."""
    opening, closing = days[0][1].hours, days[-1][1].hours
    return opening != closing and closing < 2 * (opening & -opening)


def _ends_complete(days: DayHours) -> bool:
    return _ends_meet(days) and not (days[-1][0] - days[0][0]) % DAYS_A_WEEK


def rescaled(rows: Array, hours: Array, ratios: Array) -> Array:
    """Columns of shares, with each weekday's rows times its ratio. `hours` are as `hours_of` gives them."""
    scaled = rows * ratios[hours // HOURS_A_DAY % DAYS_A_WEEK, None]
    return np.asarray(scaled / np.maximum(scaled.sum(axis=0), np.finfo(np.float32).tiny))


def hours_of(labels: pa.Array, time: Time) -> Array | None:
    """The hour at which each label begins, counted from a Monday's midnight. None if one is no such time."""
    if time == "date":
        days = days_of(labels)
        return None if days is None else (days + EPOCH.weekday()) * HOURS_A_DAY
    if time == "weekday" and (named := named_weekdays(labels)) is not None:
        return named * HOURS_A_DAY
    texts = [str(label) for label in labels[:MOST_DATES].to_pylist()]
    if not all(re.fullmatch(r"[0-9]{1,3}", text) for text in texts):
        return None
    hours = np.array(list(map(int, texts)), np.int64) * (HOURS_A_DAY if time == "weekday" else 1)
    return None if (hours >= HOURS_A_WEEK).any() else hours % HOURS_A_DAY if time == "hour" else hours
