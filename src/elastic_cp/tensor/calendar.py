"""Which labels are days, and which days they are. Nodes and clients both ask here.

Rules:
- Days are counted from 1970, and weekdays from 0 for Monday.
- Labels are dates only if every one is: of a date type, or written like 2024-01-31 or 20240131.
- Labels are weekdays only if every one is a day's English name, whole or in three letters.
"""

import contextlib
import functools
import operator
import re
import statistics
from collections.abc import Iterable
from datetime import date
from typing import Literal

import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array

DAY_NAMES = ("Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday")
DAYS_A_WEEK, HOURS_A_DAY = len(DAY_NAMES), 24
HOURS_A_WEEK = DAYS_A_WEEK * HOURS_A_DAY
EPOCH = date(1970, 1, 1)

MOST_DATES = 100_000
_DAYTIME = sum(1 << hour for hour in range(5, HOURS_A_DAY))
_LEAST_HOURS_CUT = 3
_DATE = re.compile(r"(\d{4}-\d\d-\d\d|(19|20)\d{6})([ T]00:00:00(\.0+)?)?")
_WEEKDAYS = {name[:end].lower(): number for number, name in enumerate(DAY_NAMES) for end in (3, None)}

Time = Literal["hour-of-week", "hour", "weekday", "date"]
TIMES: tuple[Time, ...] = ("hour-of-week", "hour", "weekday", "date")
UNREAD_DATES = "date"
"""A mode of this name has dates even if they cannot be read."""

DayHours = tuple[tuple[int, int], ...]
"""Days in order, each with a bit for every hour that has rows."""


def days_of(labels: pa.Array) -> Array | None:
    """None unless the labels are dates."""
    if not 0 < len(labels) <= MOST_DATES or not _DATE.fullmatch(str(labels[0].as_py())):
        return None
    dates = [_DATE.fullmatch(str(label)) for label in labels.to_pylist()]
    with contextlib.suppress(ValueError):
        return np.array([(date.fromisoformat(each[1] if each else "") - EPOCH).days for each in dates])
    return None


def named_weekdays(labels: pa.Array) -> Array | None:
    """None unless the labels are the names of days."""
    if not 0 < len(labels) <= len(_WEEKDAYS):
        return None
    numbers = [_WEEKDAYS.get(str(label).lower()) for label in labels.to_pylist()]
    return None if None in numbers else np.array(numbers)


def weekdays_of(days: Array) -> Array:
    return np.asarray((days + EPOCH.weekday()) % DAYS_A_WEEK)


def joined_hours(days: Iterable[tuple[int, int]]) -> DayHours:
    joined: dict[int, int] = {}
    for day, hours in days:
        joined[day] = joined.get(day, 0) | hours
    return tuple(sorted(joined.items()))


def slight_days(days: DayHours) -> tuple[int, ...]:
    """Those that are no day of their own.

    They have rows in at most a third of their weekday's usual number of hours, as with a night's last trips
    or a stray row. Or it is the last, and only completes the first, whole weeks before it.
    """
    if not days:
        return ()
    lengths: dict[int, list[int]] = {}
    for day, hours in days:
        lengths.setdefault(day % DAYS_A_WEEK, []).extend([hours.bit_count()] * hours.bit_count())
    usual = {weekday: statistics.median_high(own or [0]) for weekday, own in lengths.items()}
    slight = [day for day, hours in days if 3 * hours.bit_count() <= usual[day % DAYS_A_WEEK]]
    first, last = days[0][0], days[-1][0]
    return (*slight, last) if _ends_complete(days) and {first, last}.isdisjoint(slight) else tuple(slight)


def partial_days(days: DayHours) -> tuple[int, ...]:
    """The first and the last, if the input is cut within them, so that they count as neither 0 nor 1.

    Such a day has some daytime, and beyond the cut lacks hours that its weekday's other dates all have.
    """
    if not days or _ends_complete(days):
        return ()
    (first, opening), (last, closing) = days[0], days[-1]
    ends = (first, opening, (opening & -opening) - 1), (last, closing, -1 << closing.bit_length())
    slight, partial = set(slight_days(days)), []
    for day, hours, beyond in ends:
        others = [
            own for each, own in days if each != day and not (each - day) % DAYS_A_WEEK and each not in slight
        ]
        lacking = functools.reduce(operator.and_, others, beyond & _DAYTIME) if others else 0
        if (hours & _DAYTIME).bit_count() > 1 and lacking.bit_count() >= _LEAST_HOURS_CUT:
            partial.append(day)
    return tuple(partial)


def _ends_complete(days: DayHours) -> bool:
    (first, opening), (last, closing) = days[0], days[-1]
    return opening != closing and closing < 2 * (opening & -opening) and not (last - first) % DAYS_A_WEEK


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
