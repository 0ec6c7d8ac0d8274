"""Labels are private until they are named. Every output that is meant to be shared asks here.

Rules:
- A mode is public if `--public` names it, or if its labels are hours, quarters of an hour or weekdays.
- A mode with one of a few names shows its *common* labels: those that more than a handful of riders were
  counted to use, and that hold no number with room for a whole population, as a telephone's has.
- The dates behind a part of a time are public if `--public` names its mode, or if they are only a period:
  their column gives hours too, riders have several times in it, and most dates follow each other.
"""

import datetime
import itertools
import re
import shlex
from collections.abc import Callable, Collection, Iterable

import pyarrow as pa

from elastic_cp.client.results.names import ModeNames
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, named_weekdays
from elastic_cp.tensor.labelling.shown import CLOCKS, PUBLIC_TIMES, plain_name
from elastic_cp.tensor.labelling.users import MOST_LABELS

MOST_DIGITS = len(str(MOST_LABELS))
"""Enough to number any mode whose riders are counted."""
_HEX, _END = r"[\da-f]{1,4}", r"(?![^\W_])"
_ADDRESS = re.compile(rf"(?i)(?<![^\W_])(?:{_HEX}::(?:{_HEX})?{_END}|(?:{_HEX}[:-]){{5}}|\d+(?:\.\d+){{3}})")
"""Of IPv6, of hardware, or of IPv4."""


def is_public(
    mode: str, part: str | None, size: int, labels: Callable[[], pa.Array], named: Collection[str]
) -> bool:
    """`part` is that of a time which the mode was made from. `named` are the modes that `--public` names."""
    if is_always_public(mode, part, named):
        return True
    if size <= DAYS_A_WEEK and named_weekdays(labels()) is not None:
        return True
    numbers = set(map(str, range(PUBLIC_TIMES.get(plain_name(mode), -1) + 1)))
    return size <= len(numbers) and all(
        (str(each).lstrip("0") or "0") in numbers for each in labels().to_pylist()
    )


def has_long_number(label: str) -> bool:
    """Only a letter or a pair's arrow ends a number. A device's address counts as one."""
    runs = (run for _, run in itertools.groupby(label.replace("→", "to"), str.isalpha))
    return any(sum(map(str.isdigit, run)) > MOST_DIGITS for run in runs) or bool(_ADDRESS.search(label))


def is_always_public(column: str, part: str | None, named: Collection[str]) -> bool:
    """Whatever the labels are."""
    return column in named or part in PUBLIC_TIMES


def shows_dates(
    names: ModeNames, mode: str, dates: Collection[datetime.date], named: Collection[str], are_personal: bool
) -> bool:
    """Whether the dates behind this public mode are public too."""
    column, days = names.made_from(mode)[0], {date.toordinal() for date in dates}
    has_hours = any(own == column and part in CLOCKS for own, part in map(names.made_from, names.own))
    is_a_run = 2 * sum(day + 1 in days for day in days) >= len(days) - 1
    return mode in named or (has_hours and is_a_run and not are_personal)


def how_to_show(modes: Iterable[str]) -> str:
    return f"--public {shlex.quote(','.join(modes))}"
