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
from collections import defaultdict
from collections.abc import Iterable
from datetime import date, timedelta
from typing import Literal, NamedTuple, get_args

import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array

DAY_NAMES = ("Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday")
DAYS_A_WEEK, HOURS_A_DAY = len(DAY_NAMES), 24
WORKDAYS = 5
HOURS_A_WEEK = DAYS_A_WEEK * HOURS_A_DAY
EPOCH = date(1970, 1, 1)
MORNING = 5
DAYTIME = sum(1 << hour for hour in range(MORNING, HOURS_A_DAY))
THIN = 0.5
"""A date with under this part of a usual one's amount may not be a whole day."""

MOST_DATES = 100_000
_DATE = re.compile(r"(\d{4}-\d\d-\d\d|(19|20)\d{6})([ T]00:00:00(\.0+)?)?")
WEEKDAYS = {name[:end].lower(): number for number, name in enumerate(DAY_NAMES) for end in (3, None)}

Time = Literal["hour-of-week", "hour", "weekday", "date", "15min", "week", "month"]
TIMES: tuple[Time, ...] = get_args(Time)
_SIZES = {"hour-of-week": HOURS_A_WEEK, "hour": HOURS_A_DAY, "weekday": DAYS_A_WEEK, "15min": 4 * HOURS_A_DAY}
TIME_PARTS: dict[str, int | None] = {time: _SIZES.get(time) for time in TIMES}
"""Each with its number of labels. The others' labels are dates: a week's Monday, and a month's first."""
CLOCK_PARTS = ("hour-of-week", "hour", "15min")
"""Those that need a time of day."""
PARTS_OF_A_DAY = ("hour", "15min")
"""Those that need no date."""
UNREAD_DATES = "date"
"""A mode of this name has dates even if they cannot be read."""


class Day(NamedTuple):
    hours: int
    """A bit for every hour that has rows."""
    rows: int
    amount: float
    """The sum of the sizes of their values, so that a table of counts weighs what its single events would."""


class Numbering(NamedTuple):
    """How numbered days and hours of the week count."""

    start: int = 0
    """The weekday with which they begin."""
    first: int = 0
    """The number of that day. Hours always begin with 0."""

    def label(self, place: int, time: Time | None) -> int:
        """Of a weekday or an hour of the week, whose `place` is counted from Monday."""
        if time == "weekday":
            return (place - self.start) % DAYS_A_WEEK + self.first
        return (place - self.start * HOURS_A_DAY) % HOURS_A_WEEK if time == "hour-of-week" else place

    def place(self, label: int, time: Time | None) -> int:
        """Undoes `label`. Any other number stays as it is."""
        if time == "weekday" and 0 <= label - self.first < DAYS_A_WEEK:
            return (label - self.first + self.start) % DAYS_A_WEEK
        if time == "hour-of-week" and 0 <= label < HOURS_A_WEEK:
            return (label + self.start * HOURS_A_DAY) % HOURS_A_WEEK
        return label


FROM_MONDAY = Numbering()
"""That of every mode which is made from timestamps."""


class Rescaling(NamedTuple):
    """How an earlier result's rows get a later period's calendar."""

    mode: str
    time: Time
    ratios: tuple[float, ...]
    """From Monday, the later number of dates over the earlier. It is 1 where either has none."""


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
    own = np.fromiter(set(days), np.int64).astype("datetime64[D]")  # `np.unique` would import `numpy.ma`.
    following = own + np.timedelta64(1, "D")
    return len(own) > 1 and any((each.astype("datetime64[M]") == each).all() for each in (own, following))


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
    by_day = defaultdict(list)
    for day, own in days:
        by_day[day].append(own)
    columns = ((day, zip(*by_day[day], strict=True)) for day in sorted(by_day))
    return tuple(
        (day, Day(functools.reduce(operator.or_, hours), sum(rows), sum(amounts)))
        for day, (hours, rows, amounts) in columns
    )


def ends_make_one_day(days: DayHours) -> bool:
    opening, closing, length = days[0][1].hours, days[-1][1].hours, days[-1][0] - days[0][0]
    runs_on = len(days) > 1 and days[-2][0] == days[-1][0] - 1
    return runs_on and not length % DAYS_A_WEEK and opening != closing and closing < 2 * (opening & -opening)


def weekday_bounds(days: Iterable[int], slight: Iterable[int], partial: Iterable[int]) -> WeekdayBounds:
    counted = set(days).difference(slight)
    whole, touched = (
        list(map(weekday_of, own)) for own in (counted.difference(partial), counted.union(partial))
    )
    return tuple((whole.count(day), touched.count(day)) for day in range(DAYS_A_WEEK if touched else 0))


def rescaled(rows: Array, hours: Array, ratios: Array) -> Array:
    """Columns of shares, with each weekday's rows times its ratio. `hours` are as `hours_of` gives them."""
    scaled = rows * ratios[hours // HOURS_A_DAY % DAYS_A_WEEK, None]
    return np.asarray(scaled / np.maximum(scaled.sum(axis=0), np.finfo(np.float32).tiny))


def hours_of(labels: pa.Array, time: Time, numbering: Numbering = FROM_MONDAY) -> Array | None:
    """The hour at which each label begins, counted from a Monday's midnight. None if one is no such time."""
    if time in ("15min", "week", "month"):
        return None
    if time == "date":
        days = days_of(labels)
        return None if days is None else (days + EPOCH.weekday()) * HOURS_A_DAY
    if time == "weekday" and (named := named_weekdays(labels)) is not None:
        return named * HOURS_A_DAY
    texts = [str(label) for label in labels[:MOST_DATES].to_pylist()]
    if not all(re.fullmatch(r"[0-9]{1,3}", text) for text in texts):
        return None
    hours = np.array(list(map(int, texts)), np.int64)
    hours = (hours - numbering.first) * HOURS_A_DAY if time == "weekday" else hours
    if ((hours < 0) | (hours >= HOURS_A_WEEK)).any():
        return None
    return (hours + numbering.start * HOURS_A_DAY) % (HOURS_A_DAY if time == "hour" else HOURS_A_WEEK)
