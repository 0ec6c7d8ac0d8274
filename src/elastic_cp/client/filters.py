"""`--where` and `--day-starts`, from the user's words to plain values. Imports nothing heavy."""

import os
import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from datetime import date, time
from pathlib import Path
from typing import Any, TypedDict

from elastic_cp.client.lists import MOST_LISTED, read_lists
from elastic_cp.errors import InputError

MOST_NAMED = 100
"""More labels than these are a list, as those of a file are."""
_FORMS = "COLUMN=A,B or COLUMN!=A,B or COLUMN=@FILE"
_ITEM = re.compile(r'\s*"((?:[^"]|"")*)"\s*(?:,|$)|([^,]+)')
_RANGE = ".."
_EXAMPLES = {
    "hour-of-week": "0 to 167",
    "hour": "0 to 23",
    "15min": "0 to 95, or times like 08:15",
    "weekday": "0 to 6, or mon to sun",
    "date": "dates like 2025-03-03",
    "week": "Mondays like 2025-03-03",
    "month": "months like 2025-03",
}


class Condition(TypedDict):
    name: str
    keeps: bool
    labels: list[str]
    is_list: bool
    """A list may have labels that the input lacks, and only their hashes are recorded."""


def conditions(given: Any) -> list[Condition]:
    """Of one text, several, or a mapping from `COLUMN` or `COLUMN!=` to labels. An empty text is none."""
    if isinstance(given, Mapping):
        found = [
            _condition(name.removesuffix("!="), not name.endswith("!="), own) for name, own in given.items()
        ]
    else:
        texts = filter(None, [given] if isinstance(given, str) else given)
        found = [_parsed(each) if isinstance(each, str) else each for each in texts]
    _check_count(sum(len(each["labels"]) for each in found))
    return found


def _check_count(labels: int) -> None:
    if labels > MOST_LISTED:
        raise InputError(f"--where takes up to {MOST_LISTED:,} labels; filter the input instead")


def _parsed(text: str) -> Condition:
    if not (found := re.fullmatch(r"(?s)(.+?)(!=|==?)(.+)", text.strip())):
        raise InputError(f"--where takes {_FORMS}, not {text!r}")
    name, sign, rest = (each.strip() for each in found.groups())
    if name.endswith(("<", ">")):
        raise InputError(f"--where takes {_FORMS}, and for a part of a time a range, as in time:hour=7..9")
    items = [quoted.replace('""', '"') or plain.strip() for quoted, plain in _ITEM.findall(rest)]
    return _condition(name, sign != "!=", Path(rest[1:]).expanduser() if rest.startswith("@") else items)


def _condition(name: str, keeps: bool, given: Any) -> Condition:
    is_file = isinstance(given, os.PathLike)
    if not is_file and (isinstance(given, str | bytes) or not isinstance(given, Iterable)):
        given = [given]
    given = given if is_file or hasattr(given, "shape") else list(given)
    # Such a cell is listed in several spellings, of which the input has one.
    is_respelled = not is_file and any(isinstance(each, time | bytes) for each in given)
    labels = read_lists({name: given}, "--where")[name]
    column, _, part = name.rpartition(":")
    if is_time := bool(column and part in _EXAMPLES):
        texts = (text for text in labels if not text.startswith("#"))
        labels = [_spelled(part, number) for number in _union(_times(name, part, text) for text in texts)]
    if not labels and (keeps or not is_file):
        raise InputError(f"--where {name} names no label")
    is_list = not is_time and (is_file or is_respelled or len(labels) > MOST_NAMED)
    return Condition(name=name, keeps=keeps, labels=labels, is_list=is_list)


def _times(name: str, part: str, text: str) -> range:
    """The labels that one item stands for, by their numbers."""
    first, _, last = text.partition(_RANGE)
    start, stop = (_time(part, each.strip()) for each in (first, last if _RANGE in text else first))
    if start is None or stop is None or start > stop:
        raise InputError(f"--where {name} takes {_EXAMPLES[part]}, or a rising range A..B, not {text!r}")
    if part == "month":
        return range(12 * start.year + start.month - 1, 12 * stop.year + stop.month)
    if isinstance(start, int):
        return range(start, stop + 1)
    return range(start.toordinal(), stop.toordinal() + 1, 7 if part == "week" else 1)


def _union(ranges: Iterable[range]) -> list[int]:
    """In order. A range that is too long is refused before it is spelled out."""
    numbers: list[int] = []
    for own in sorted(ranges, key=lambda each: each.start):
        rest = range(max(own.start, numbers[-1] + own.step), own.stop, own.step) if numbers else own
        _check_count(len(numbers) + len(rest))
        numbers += rest
    return numbers


def _spelled(part: str, number: int) -> str:
    if part == "month":
        return str(date(number // 12, number % 12 + 1, 1))
    return str(date.fromordinal(number) if part in ("date", "week") else number)


def _time(part: str, text: str) -> Any:
    """A number or a date, or None if the part has no such label."""
    from elastic_cp.tensor.days.calendar import TIME_PARTS, WEEKDAYS  # It imports NumPy.

    if count := TIME_PARTS[part]:
        if part == "15min" and (clock := re.fullmatch(r"([0-9]{1,2}):(00|15|30|45)", text)):
            text = str(int(clock[1]) * 4 + int(clock[2]) // 15)
        if re.fullmatch("[0-9]{1,3}", text):
            return int(text) if int(text) < count else None
        return WEEKDAYS.get(text.lower()) if part == "weekday" else None
    text = re.sub(r"[ T]00:00[:.0]*$", "", text)
    with suppress(ValueError):
        day = date.fromisoformat(f"{text}-01" if part == "month" and len(text) == len("2025-03") else text)
        return None if (part == "week" and day.weekday()) or (part == "month" and day.day > 1) else day
    return None


def time_of_day(given: object) -> str:
    """For `--day-starts`. A dataset folds its times by the quarter of an hour."""
    if not (found := re.fullmatch(r"([01]?[0-9]|2[0-3]):(00|15|30|45)(:00)?", str(given).strip())):
        raise InputError(
            f"--day-starts takes a whole quarter of an hour, such as 04:00 or 03:30, not {given!r}"
        )
    return f"{int(found[1]):02}:{found[2]}"
