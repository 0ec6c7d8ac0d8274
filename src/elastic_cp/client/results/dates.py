"""Whether a column's dates are those of the input's events, or may be people's, such as days of birth.

They are taken for people's unless all of these hold:
- The column's name does not speak of people.
- The dates follow each other as a calendar's do, and span less than a generation.
- The name says that they are events'. Or else they have hours too, and are those of a few months at most.

Where at least half of the dates make one run of days, of a few months at most, only that run is judged.
"""

import itertools
from collections import Counter
from collections.abc import Collection

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.client.results.names import speaks_of_events, speaks_of_people
from elastic_cp.tensor.arrays import as_numpy
from elastic_cp.tensor.input.columns.time_spellings import (
    NUMBER_FORMATS,
    ORDERS,
    STAMP,
    UNIX_TICKS_A_SECOND,
    day_number,
    spelling_of,
)

MOST_DAYS, MOST_UNNAMED_DAYS = 15 * 365, 100
USUAL_STEPS, LEAST_USUAL = 3, 0.8
"""So many lengths of step make this share of a calendar's, be it of working days or of months."""
LEAST_RUN, LONGEST_STEP = 3, 3
"""Of dates in a row, which may skip a weekend."""
MOST_READ = 10_000
_MAY_BE_A_DAY = r"^(19|20)\d{6}$|\d[-/. ]\w+[-/., ]+\d\d|[A-Za-z]{3} \d\d?,? \d{4}"
_CLOCK = r"(?:\D+\d\d?){0,3}\D*$"
_MONTH = (
    "(?i:(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(?:uary|ruary|ch|il|e|y|ust|t|tember|ober|ember)?)"
)
_RESPELLINGS = {
    r"(\d)(?i:st|nd|rd|th)\b": r"\1",
    r"^(?:.*[^\pL\d]|D)?(\d\d?)\W*([A-Za-z]{3,})\W*(\d{4})" + _CLOCK: r"\1 \2 \3",
    rf"^(\d\d?)\W*{_MONTH}\W*(\d\d)$": r"\1-\2-\3",
    rf"^(?:\D*\W)?{_MONTH}\W*(\d\d?)(?: [\d:]{{8}})?\W+((?:19|20)?\d\d)$": r"\2-\1-\3",
    rf"^(\d{{4}})\W*{_MONTH}\W*(\d\d?)$": r"\3-\2-\1",
    r"^\D*(\d{4})\D+(\d\d?)\D+(\d\d?)" + _CLOCK: r"\1/\2/\3",
    r"^\D*(\d\d?)\D+(\d\d?)\D+(\d{4})" + _CLOCK: r"\1/\2/\3",
}
_WITH_A_MONTHS_NAME = r"(?:^|[^\pL\d])\d\d?[-/., ]+(?P<month>\D*\pL{3})\D*(?:19|20)\d\d(?:$|\D)"
"""In any language. Dates that cannot be read are not known to be a calendar's."""
_LEAST_UNIX_DAY, _LEAST_EXCEL_DAY = 31, 10_080
"""Smaller numbers may count the hours or minutes of a period."""

_Readings = tuple[list[set[int]], bool]
"""The days under each order that fits, and whether they have hours."""


def may_be_peoples(column: str, days: Collection[int], *, has_hours: bool) -> bool:
    """`days` are counted from any one date."""
    days = _without_reset_clocks(sorted(days))
    steps = Counter(later - earlier for earlier, later in itertools.pairwise(days))
    usual = sum(count for _, count in steps.most_common(USUAL_STEPS))
    strays = len(days) // 10  # As from a validator whose clock was reset.
    span = days[-1 - strays] - days[strays] if days else 0
    if speaks_of_people(column) or usual + 1 < LEAST_USUAL * steps.total():
        return True
    return span > MOST_DAYS if speaks_of_events(column) else not (has_hours and span <= MOST_UNNAMED_DAYS)


def _without_reset_clocks(days: list[int]) -> list[int]:
    """Of a short period, even one stray date is over a tenth. People's dates do not crowd into one run."""
    runs = np.split(days, np.flatnonzero(np.diff(days) > LONGEST_STEP) + 1)
    run: list[int] = max(runs, key=len).tolist()
    is_period = len(run) >= max(LEAST_RUN, len(days) / 2) and run[-1] - run[0] <= MOST_UNNAMED_DAYS
    return run if is_period else days


def spell_peoples_dates(mode: str, labels: pa.Array, time_format: str | None) -> bool:
    """For labels that were not read as times. Most must be dates, by the job's format or without it."""
    if pa.types.is_timestamp(labels.type):
        labels = labels.cast(pa.timestamp(labels.type.unit))
    texts = labels.cast(pa.large_string())
    if time_format in NUMBER_FORMATS:  # It fits any number, even 19840312, so either reading may tell.
        ways = [_counted(texts, time_format), _spelled(texts)]
    else:
        ways = [(_formatted(texts, time_format) if time_format else None) or _spelled(texts)]
    if found := list(filter(None, ways)):
        return any(
            all(may_be_peoples(mode, days, has_hours=has_hours) for days in readings)
            for readings, has_hours in found
        )
    months = pc.extract_regex(texts, _WITH_A_MONTHS_NAME).drop_null().field("month")
    return 2 * len(months) > len(texts) and len(pc.unique(months)) > 1  # Unlike `1. Quartal 2024`.


def _spelled(texts: pa.Array) -> _Readings | None:
    """In a spelling that the reader knows, or with other marks and words around its parts."""
    stamps = pc.extract_regex(texts, STAMP.pattern).drop_null()
    plain = days = pc.unique(stamps.field("day"))[:MOST_READ]
    for pattern, replacement in _RESPELLINGS.items():
        plain = pc.replace_substring_regex(plain, pattern, replacement)
    spellings = [
        own.filter(pc.match_substring_regex(own, _MAY_BE_A_DAY)).to_pylist() for own in (days, plain)
    ]
    readings = [[day_number(text, order) for text in own] for own in spellings for order in ORDERS]
    return _best(readings, len(days), len(pc.unique(stamps.field("hour"))))


def _formatted(texts: pa.Array, time_format: str) -> _Readings | None:
    spelling = spelling_of(time_format, wary=False)
    stamps = pc.extract_regex(texts, spelling.pattern).drop_null()
    if not spelling.day_groups or 2 * len(stamps) <= len(texts):
        return None
    space = pa.scalar(" ", texts.type)
    days = pc.unique(pc.binary_join_element_wise(*map(stamps.field, spelling.day_groups), space))[:MOST_READ]
    numbers = [day_number(text, "ymd", spelling.day_format) for text in days.to_pylist()]
    return _best([numbers], len(days), len(pc.unique(stamps.field("hour"))))


def _counted(texts: pa.Array, unit: str) -> _Readings | None:
    numbers = texts.filter(pc.match_substring_regex(texts, r"^-?\d+(\.\d+)?(e\+\d+)?$")).cast(pa.float64())
    days = as_numpy(numbers) / (86_400 * UNIX_TICKS_A_SECOND[unit] if unit in UNIX_TICKS_A_SECOND else 1)
    days = days[np.abs(days) > (_LEAST_UNIX_DAY if unit in UNIX_TICKS_A_SECOND else _LEAST_EXCEL_DAY)]
    return _best([np.floor(days).tolist()], len(texts), len(np.unique(np.floor(24 * days) % 24)))


def _best(readings: list[list[int | None]], count: int, hours: int) -> _Readings | None:
    """Those that read the most, if that is most of `count`."""
    read = [[day for day in each if day is not None] for each in readings]
    most = max(map(len, read))
    return ([set(days) for days in read if len(days) == most], hours > 2) if 2 * most > count else None
