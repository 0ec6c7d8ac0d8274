"""The ways in which text spells a time: those that need no option, and any that `--time-format` gives."""

import re
from collections.abc import Iterable
from contextlib import suppress
from datetime import date, datetime
from functools import cache
from typing import Literal, NamedTuple, get_args

from elastic_cp.errors import InputError

DateOrder = Literal["dmy", "mdy", "ymd"]
EPOCH_DAY = date(1970, 1, 1)
UNIX_TICKS_A_SECOND = {"unix": 1, "unix-ms": 10**3, "unix-us": 10**6, "unix-ns": 10**9}
NUMBER_FORMATS = (*UNIX_TICKS_A_SECOND, "excel")
ORDERS: tuple[DateOrder, ...] = get_args(DateOrder)
NUMERIC_DAY = r"([0-9]{1,2})([-/.])([0-9]{1,2})[-/.]([0-9]{4}|[0-9]{2})"
"""A date that may need an order."""
CLOCK_GROUPS = ("hour", "minute", "second", "half", "zone")
MIDNIGHT = r"[ T](0?0:00(:00(\.0+)?)?Z?|12:00(:00)? AM)$"
"""What a database adds to its dates."""

_HOUR = "4[0-7]|[0-3]?[0-9]"
"""Timetables count the hours of a service day on past midnight."""
_FRACTION = "(?P<fraction>[0-9]{1,9})[0-9]*"
_OFFSET = "Z|UTC|GMT|[-+][01][0-9](?::?[0-5][0-9])?"
_CLOCK = (
    rf"(?P<hour>{_HOUR}):(?P<minute>[0-5][0-9])(?::(?P<second>[0-5][0-9]|60)(?:[.,][0-9]+)?)?"
    rf"[ \x{{202f}}]*(?P<half>[AP]M)? *(?P<zone>{_OFFSET})?"
)
_DAY_FORMATS = (
    *("%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d"),
    *("%d-%b-%Y", "%d-%b-%y", "%d %b %Y", "%d %B %Y", "%b %d, %Y", "%B %d, %Y", "%b %d %Y"),
    *("%a, %d %b %Y", "%A, %B %d, %Y", "%A, %d %B %Y"),
)
_MAY_FIT_A_FORMAT = re.compile(
    r"(?i)\d{4}[-/.]\d\d?[-/.] ?\d\d?|([a-z]+,\s+)?( ?\d\d?[-\s]+)?"
    r"(jan|feb|ma[ry]|apr|ju[nl]|aug|sep|oct|nov|dec)[a-z]*[-\s]+(\d\d?,?\s+)?\d{2,4}"
)
"""`strptime` keeps only five formats compiled, so trying all of them is slow."""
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
    **{"S": "(?P<second>[0-5]?[0-9]|60)", "f": _FRACTION, "a": "[a-z]{3}", "A": "[a-z]+", "%": "%"},
}
_IN_FULL = {
    **{"Y": "[0-9]{4}", "y": "[0-9]{2}", "m": "[0-9]{2}", "d": "[0-9]{2}", "j": "[0-9]{3}", "f": _FRACTION},
    **{"H": "(?P<hour>4[0-7]|[0-3][0-9])", "I": "(?P<hour>1[0-2]|0[1-9])"},
    **{"M": "(?P<minute>[0-5][0-9])", "S": "(?P<second>[0-5][0-9]|60)"},
}
"""Where numbers touch, only the first may lack its leading zero, or none could tell where they part."""
_BEFORE_ONE = {"%H%M": "[1-5]?[0-9]", "%H%M%S": "(?:[1-5]?[0-9][0-5][0-9]|[1-5]?[0-9])"}
"""Clocks that are kept as integers, in the first hour of the day."""
_MOST_HOURS_WEST = 12
_BEFORE_AN_OFFSET = r":(%[MS]|[0-9]{2})|%M%S|%[fp]|\.0+|\s|UTC|GMT"


class Spelling(NamedTuple):
    pattern: str
    """For Arrow. Beside those of the day, it has the CLOCK_GROUPS."""
    day_groups: tuple[str, ...] = ()
    day_format: str | None = None
    """For `strptime`, of the day's groups joined by spaces."""
    whole_clock: str = ""
    """The directives of a clock that is a whole number. The group `early` then takes one like 5 for 00:05."""
    zone: str = ""
    """One that the format spells out."""


STAMP = Spelling(rf"(?i)^(?P<day>.+?)(?:(?:T|,? +){_CLOCK})?$", ("day",))
TIME_OF_DAY = Spelling(rf"(?i)^{_CLOCK}$")


@cache
def spelling_of(time_format: str) -> Spelling:
    """`strptime` takes microseconds a row, so its notation is turned into a pattern that Arrow can match."""
    where, pattern, used, whole_clock = f"--time-format {time_format!r}", "", "", ""
    for run, text in re.findall(f"((?:%[{''.join(_IN_FULL)}])+|%.?)|(\\s+|.)", time_format):
        if text:
            pattern += r"[\s\p{Zs}]+" if text.isspace() else rf"\x{{{ord(text):x}}}"
            continue
        fields = ""
        for place, directive in enumerate(run[1::2] or [""]):
            spelled = (_DAY_DIRECTIVES | _OTHER_DIRECTIVES).get(directive)
            if spelled is None:
                known = " ".join(f"%{name}" for name in (*_DAY_DIRECTIVES, *_OTHER_DIRECTIVES))
                raise InputError(f"{where}: %{directive} is not known; there are {known}")
            spelled = _IN_FULL[directive] if place or "f" in run[2:] else spelled
            fields += f"(?P<day{len(used)}>{spelled})" if directive in _DAY_DIRECTIVES else spelled
            used += directive * (directive in _DAY_DIRECTIVES)
        if run in _BEFORE_ONE and not re.search("%[zZ]", time_format):
            fields, whole_clock = f"(?:{fields}|(?P<early>{_BEFORE_ONE[run]}))", run
        pattern += fields
    clock = {name: pattern.count(f"<{name}>") for name in CLOCK_GROUPS}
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
    day_format = " ".join(f"%{name}" for name in used) or None
    spelled_out = _zone_at_end(time_format) if used and clock["hour"] and not clock["zone"] else ""
    return Spelling(f"(?i)^{pattern}{absent}$", groups, day_format, whole_clock, spelled_out)


def _zone_at_end(time_format: str) -> str:
    """A dash may also part the fields of a clock, as in `%H-00-00`. Then it is no offset's sign."""
    if not (found := re.search(f"(?<!%)({_OFFSET})$", time_format)):
        return ""
    zone, before = found[1], time_format[: found.start()]
    is_long = len(zone) > len("-00")
    may_follow = _BEFORE_AN_OFFSET + r"|%[MS]|%[HM][-_.]?[0-9]{2}" * is_long
    if not zone.startswith("-") or re.search(f"({may_follow})$", before):
        return zone
    if not (0 < int(zone[1:3]) <= _MOST_HOURS_WEST):
        return ""
    if not is_long and re.search("%[HI](-%M|-[0-9]{2})?$", before):
        raise InputError(
            f"--time-format {time_format!r}: {zone} may be an offset or a part of the clock. "
            "Write %z for an offset, or -%M or -%S for minutes or seconds"
        )
    return zone


def day_number(
    text: str, order: DateOrder, day_format: str | None = None, *, is_stated: bool = False
) -> int | None:
    """Days since 1970, or None if it is no date. Points mean the day first, unless the order `is_stated`."""
    formats: tuple[str, ...] = _DAY_FORMATS
    if day_format:
        formats = (day_format,)
    elif found := re.fullmatch(NUMERIC_DAY, text):
        first, mark, second, last = found.groups()
        text, year = f"{first}/{second}/{last}", "%Y" if len(last) == 4 else "%y"
        if order == "ymd":
            formats = ("%y/%m/%d",)
        else:
            formats = (("%d/%m/" if order == "dmy" or (mark == "." and not is_stated) else "%m/%d/") + year,)
    elif re.fullmatch("[0-9]{8}", text):
        formats = ("%Y%m%d",)
    elif not _MAY_FIT_A_FORMAT.fullmatch(text):
        return None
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
