"""Labels are private until they are named. Every output that is meant to be shared asks here.

Rules:
- A mode is public if `--public` names it, if its whole name is one of `PUBLIC`, or if its labels are hours,
  quarters of an hour or weekdays. Nothing else about a name or a label shows or hides a mode.
- The dates behind a part of a time are public if `--public` names its mode, or if they are only a period:
  their column gives hours too, and most of them follow each other, so that they single nobody out.
"""

import datetime
import re
import shlex
from collections.abc import Callable, Collection, Iterable

import pyarrow as pa

from elastic_cp.client.results.names import ModeNames
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, HOURS_A_DAY, HOURS_A_WEEK, named_weekdays

PUBLIC = ("station", "stop", "route", "line", "fare")
_CLOCKS = {"hour": HOURS_A_WEEK, "hour-of-week": HOURS_A_WEEK, "15min": 4 * HOURS_A_WEEK}
_TIMES = _CLOCKS | {
    "hour-of-day": 2 * HOURS_A_DAY,
    "quarter-hour": 4 * HOURS_A_WEEK,
    "weekday": DAYS_A_WEEK,
    "day-of-week": DAYS_A_WEEK,
}
"""Parts of a time, and the whole names of columns that hold them already, each with its largest label."""


def is_public(
    mode: str, part: str | None, size: int, labels: Callable[[], pa.Array], named: Collection[str]
) -> bool:
    """`part` is that of a time which the mode was made from. `named` are the modes that `--public` names."""
    if is_always_public(mode, part, named):
        return True
    if size <= DAYS_A_WEEK and named_weekdays(labels()) is not None:
        return True
    numbers = set(map(str, range(_TIMES.get(re.sub("[ _]", "-", mode.lower()), -1) + 1)))
    return size <= len(numbers) and all(
        (str(each).lstrip("0") or "0") in numbers for each in labels().to_pylist()
    )


def is_public_by_name(mode: str, named: Collection[str]) -> bool:
    return mode in named or mode.lower() in PUBLIC


def is_always_public(column: str, part: str | None, named: Collection[str]) -> bool:
    """Whatever the labels are. Only then may those of a `--where` be shown."""
    return is_public_by_name(column, named) or part in _TIMES


def shows_dates(
    names: ModeNames, mode: str, dates: Collection[datetime.date], named: Collection[str]
) -> bool:
    """Whether the dates behind this public mode are public too."""
    column, days = names.made_from(mode)[0], {date.toordinal() for date in dates}
    has_hours = any(own == column and part in _CLOCKS for own, part in map(names.made_from, names.own))
    return mode in named or (has_hours and 2 * sum(day + 1 in days for day in days) >= len(days) - 1)


def how_to_show(modes: Iterable[str]) -> str:
    return f"--public {shlex.quote(','.join(modes))}"
