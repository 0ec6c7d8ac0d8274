"""The ways in which text spells a time: those that need no option, and any that `--time-format` gives."""

import re
from collections.abc import Iterable
from contextlib import suppress
from datetime import date, datetime
from functools import cache
from typing import NamedTuple, get_args

from elastic_cp.errors import InputError
from elastic_cp.tensor.source import DateOrder

EPOCH_DAY = date(1970, 1, 1)
UNIX_TICKS_A_SECOND = {"unix": 1, "unix-ms": 10**3, "unix-us": 10**6, "unix-ns": 10**9}
NUMBER_FORMATS = (*UNIX_TICKS_A_SECOND, "excel")
ORDERS: tuple[DateOrder, ...] = get_args(DateOrder)
NUMERIC_DAY = r"([0-9]{1,2})([-/.])([0-9]{1,2})[-/.]([0-9]{4}|[0-9]{2})"
"""A date that may need an order."""

_HOUR = "4[0-7]|[0-3]?[0-9]"
"""Timetables count the hours of a service day on past midnight."""
_OFFSET = "Z|UTC|GMT|[-+][01][0-9](?::?[0-5][0-9])?"
_CLOCK = (
    rf"(?P<hour>{_HOUR}):(?P<minute>[0-5][0-9])(?::(?:[0-5][0-9]|60)(?:[.,][0-9]+)?)?"
    rf"[ \x{{202f}}]*(?P<half>[AP]M)? *(?P<zone>{_OFFSET})?"
)
_DAY_FORMATS = (
    *("%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d"),
    *("%d-%b-%Y", "%d-%b-%y", "%d %b %Y", "%d %B %Y", "%b %d, %Y", "%B %d, %Y", "%b %d %Y"),
    *("%a, %d %b %Y", "%A, %B %d, %Y", "%A, %d %B %Y"),
)
_DAY_DIRECTIVES = {
    **{"Y": "[0-9]{4}", "y": "[0-9]{2}", "m": "[0-9]{1,2}", "d": "[0-9]{1,2}", "j": "[0-9]{1,3}"},
    **{"b": "[a-z]{3}", "B": "[a-z]+"},
}
_OTHER_DIRECTIVES = {
    "H": f"(?P<hour>{_HOUR})",
    "I": "(?P<hour>1[0-2]|0?[1-9])",
    "M": "(?P<minute>[0-5]?[0-9])",
    "p": "(?P<half>[AP]M)",
    **dict.fromkeys("zZ", f"(?P<zone>{_OFFSET}|[a-z_]+/[-+a-z0-9_/]+)"),
    **{"S": "(?:[0-5]?[0-9]|60)", "f": "[0-9]+", "a": "[a-z]{3}", "A": "[a-z]+", "%": "%"},
}


class Spelling(NamedTuple):
    pattern: str
    """For Arrow. Beside those of the day, it has the groups hour, minute, half and zone."""
    day_groups: tuple[str, ...] = ()
    day_format: str | None = None
    """For `strptime`, of the day's groups joined by spaces."""


STAMP = Spelling(rf"(?i)^(?P<day>.+?)(?:(?:T|,? +){_CLOCK})?$", ("day",))
TIME_OF_DAY = Spelling(rf"(?i)^{_CLOCK}$")


@cache
def spelling_of(time_format: str) -> Spelling:
    """`strptime` takes microseconds a row, so its notation is turned into a pattern that Arrow can match."""
    where, pattern, used = f"--time-format {time_format!r}", "", ""
    for directive, text in re.findall(r"%(.?)|(\s+|.)", time_format):
        if text:
            pattern += r"[\s\p{Zs}]+" if text.isspace() else rf"\x{{{ord(text):x}}}"
        elif directive in _DAY_DIRECTIVES:
            pattern += f"(?P<day{len(used)}>{_DAY_DIRECTIVES[directive]})"
            used += directive
        elif directive in _OTHER_DIRECTIVES:
            pattern += _OTHER_DIRECTIVES[directive]
        else:
            known = " ".join(f"%{name}" for name in (*_DAY_DIRECTIVES, *_OTHER_DIRECTIVES))
            raise InputError(f"{where}: %{directive} is not known; there are {known}")
    clock = {name: pattern.count(f"<{name}>") for name in ("hour", "minute", "half", "zone")}
    whole_day = re.fullmatch("[Yy]j|[BYbmy]{2}d", "".join(sorted(used, key=lambda name: name in "dj")))
    has_year = len(set(used) & set("Yy")) == 1 and len(set(used)) == len(used)
    if max(clock.values()) > 1 or not ((whole_day and has_year) if used else clock["hour"]):
        raise InputError(
            f"{where}: give a whole date, a time of day or both, as in '%d%b%Y %H:%M:%S'; "
            f"or one of {', '.join(NUMBER_FORMATS)}"
        )
    if "%I" in time_format and not clock["half"]:
        raise InputError(f"{where}: %I needs %p, to tell the morning from the afternoon")
    absent = "".join(f"(?P<{name}>)" for name, count in clock.items() if not count)
    groups = tuple(f"day{number}" for number in range(len(used)))
    return Spelling(f"(?i)^{pattern}{absent}$", groups, " ".join(f"%{name}" for name in used) or None)


def day_number(text: str, order: DateOrder, day_format: str | None = None) -> int | None:
    """Days since 1970, or None if the text is no date."""
    formats: tuple[str, ...] = _DAY_FORMATS
    if day_format:
        formats = (day_format,)
    elif found := re.fullmatch(NUMERIC_DAY, text):
        first, mark, second, last = found.groups()
        text, year = f"{first}/{second}/{last}", "%Y" if len(last) == 4 else "%y"
        if order == "ymd":
            formats = ("%y/%m/%d",)
        else:
            formats = (("%d/%m/" if order == "dmy" or mark == "." else "%m/%d/") + year,)
    elif re.fullmatch("[0-9]{8}", text):
        formats = ("%Y%m%d",)
    for spelling in formats:
        with suppress(ValueError):
            return (datetime.strptime(text, spelling).date() - EPOCH_DAY).days
    return None


def is_day(text: str) -> bool:
    return any(day_number(text, order) is not None for order in ORDERS)


def possible_orders(days: Iterable[str], orders: Iterable[DateOrder]) -> list[DateOrder]:
    """Those under which the dates exist. One that fits none that is left is for the reader to refuse."""
    possible = list(orders)
    for day in days:
        possible = [order for order in possible if day_number(day, order) is not None] or possible
    return possible
