"""Modes made from timestamps, by the local clock."""

import re
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, date, datetime, timedelta
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import as_arrow, as_numpy, decoded, is_text
from elastic_cp.tensor.input.columns.cells import BadCell, bad_cell, refuse
from elastic_cp.tensor.source import DateOrder

TIME_PARTS = {"hour-of-week": 168, "hour": 24, "weekday": 7, "date": None}
"""Each with its number of labels, where that is fixed."""

_HOUR_S, _DAY_S = 3600, 86400
_TICKS_A_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_EPOCH_WEEKDAY = 3
_DAYS_ALLOWED = range((date(2, 1, 1) - _EPOCH.date()).days, (date(9999, 1, 1) - _EPOCH.date()).days)

_STAMP = (
    r"(?i)^(?P<day>.+?)"
    r"(?:(?:T|,? +)(?P<hour>[01]?[0-9]|2[0-3]):(?P<minute>[0-5][0-9])(?::(?:[0-5][0-9]|60)(?:[.,][0-9]+)?)?"
    r"[ \x{202f}]*(?P<half>[AP]M)? *(?P<zone>Z|UTC|GMT|[-+][01][0-9](?::?[0-5][0-9])?)?)?$"
)
_DAY_OR_MONTH_FIRST = re.compile(r"([0-9]{1,2})[-/]([0-9]{1,2})[-/]([0-9]{4}|[0-9]{2})")
_DAY_FORMATS = (
    *("%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d.%m.%Y", "%d.%m.%y"),
    *("%d-%b-%Y", "%d-%b-%y", "%d %b %Y", "%d %B %Y", "%b %d, %Y", "%B %d, %Y", "%b %d %Y"),
    *("%a, %d %b %Y", "%A, %B %d, %Y", "%A, %d %B %Y"),
)
_NOT_A_TIME = "is not a date and time; write it like 2024-01-31 08:15"


def zone_named(name: str) -> ZoneInfo:
    try:
        return ZoneInfo(name)
    except (ZoneInfoNotFoundError, ValueError, OSError):
        raise InputError(
            f"--timezone {name}: unknown zone; use a name such as Europe/London or UTC"
        ) from None


def time_labels(column: pa.Array, part: str, timezone: str | None, order: DateOrder | None) -> pa.Array:
    """Integers, from Monday 00:00 as 0; or for `date`, a dictionary of ISO dates."""
    column = decoded(column)
    seconds, zoned = _seconds(column, order, needs_time=part in ("hour", "hour-of-week"))
    if seconds.min() < _DAYS_ALLOWED.start * _DAY_S or seconds.max() >= _DAYS_ALLOWED.stop * _DAY_S:
        days = seconds // _DAY_S
        outside = (days < _DAYS_ALLOWED.start) | (days >= _DAYS_ALLOWED.stop)
        raise BadCell(int(outside.argmax()), "the year is outside 2 to 9998")
    if zoned:
        if timezone is None:
            raise BadCell(
                0, "the timestamps carry a zone; name the local one, as in --timezone Europe/London"
            )
        seconds = seconds + _offsets(seconds, zone_named(timezone))
    if part == "date":
        coded = as_arrow((seconds // _DAY_S).astype(np.int32)).dictionary_encode()
        return pa.DictionaryArray.from_arrays(
            coded.indices, coded.dictionary.view(pa.date32()).cast(pa.string())
        )
    hours = seconds // _HOUR_S + 24 * _EPOCH_WEEKDAY
    period = 24 if part == "hour" else 168
    hours -= hours // period * period  # NumPy's % is several times slower than its //.
    return as_arrow(hours // 24 if part == "weekday" else hours)


def holds_timestamps(column: pa.Array) -> bool:
    """Whether the column's first cell is a date with a time of day."""
    column = decoded(column[:100]).drop_null()
    if not is_text(column.type):
        return bool(pa.types.is_timestamp(column.type))
    cells = [cell for cell in pc.extract_regex(column, _STAMP).to_pylist() if cell]
    return bool(cells and cells[0]["hour"]) and _is_day(cells[0]["day"])


def holds_dates(texts: pa.Array) -> bool:
    """Whether the first cells are all dates. Without a full year or a month's name they could be codes."""
    cells = set(filter(None, texts[:100].to_pylist()))
    return bool(cells) and all(
        re.search(r"\b[12][0-9]{3}\b|[A-Za-z]{3}", cell) and _is_day(cell) for cell in cells
    )


def _is_day(text: str) -> bool:
    return any(_day_number(text, order) is not None for order in ("dmy", "mdy"))


def shown_date_order(column: pa.Array) -> DateOrder | None:
    """Whether days or months come first, if a day above 12 shows it."""
    if is_text((column := decoded(column)).type):
        for order, pattern in (
            ("dmy", r"^(1[3-9]|[23]\d)[-/]\d\d?[-/]"),
            ("mdy", r"^\d\d?[-/](1[3-9]|[23]\d)[-/]"),
        ):
            if pc.any(pc.match_substring_regex(column, pattern)).as_py():
                return "dmy" if order == "dmy" else "mdy"
    return None


def _seconds(column: pa.Array, order: DateOrder | None, *, needs_time: bool) -> tuple[np.ndarray, bool]:
    """Seconds since 1970, and whether they are UTC's rather than the local clock's."""
    if is_text(column.type):
        if needs_time:
            refuse(column, as_numpy(pc.binary_length(column)) <= len("2024-01-31"), _NOT_A_TIME)
        stamps = _iso(column)
        if stamps is None:
            return _spelled_seconds(column, order, needs_time)
        column = stamps
    elif pa.types.is_date(column.type) and not needs_time:
        column = column.cast(pa.timestamp("s"))
    if not pa.types.is_timestamp(column.type):
        raise BadCell(0, f"the column holds {column.type}, not dates with times of day")
    ticks = as_numpy(column.view(pa.int64()))
    return ticks // _TICKS_A_SECOND[column.type.unit], column.type.tz is not None


def _iso(texts: pa.Array) -> pa.Array | None:
    """The fast path. The first cell picks the type, since Arrow is slow to fail on a whole column."""
    for kind in (pa.timestamp(unit, zone) for unit in ("us", "ns") for zone in (None, "UTC")):
        with suppress(pa.ArrowInvalid):
            texts[:1].cast(kind)
            return texts.cast(kind)
    return None


def _spelled_seconds(texts: pa.Array, order: DateOrder | None, needs_time: bool) -> tuple[np.ndarray, bool]:
    """Splits each distinct cell into fields, which have so few distinct values that Python can read them."""
    coded = texts.dictionary_encode()
    codes = as_numpy(coded.indices)
    fields = pc.extract_regex(coded.dictionary, _STAMP)
    refuse(texts, as_numpy(fields.is_null())[codes], _NOT_A_TIME)
    order = order or shown_date_order(coded.dictionary)

    def read(name: str, meaning: Callable[[str], int | None], complaint: str = _NOT_A_TIME) -> np.ndarray:
        field = fields.field(name).dictionary_encode()
        meanings = np.array([meaning(text) for text in field.dictionary.to_pylist()], np.float64)
        numbers = meanings[as_numpy(field.indices)][codes]
        refuse(texts, np.isnan(numbers), complaint)
        result: np.ndarray = numbers.astype(np.int64)
        return result

    if order is None:
        unclear = read("day", lambda day: _day_number(day, "dmy") != _day_number(day, "mdy"))
        refuse(
            texts,
            unclear > 0,
            "could have the day or the month first; say which with --date-order dmy or mdy",
        )
    days = read("day", lambda day: _day_number(day, order or "dmy"))
    hours = read("hour", lambda hour: int(hour) if hour else None if needs_time else 0)
    minutes = read("minute", lambda minute: int(minute or 0))
    half = read("half", lambda half: ("", "AM", "PM").index(half.upper()))
    refuse(texts, (half > 0) & (hours > 12), _NOT_A_TIME)
    hours = np.where(half > 0, hours % 12 + 12 * (half - 1), hours)
    zoned = read("zone", bool)
    if zoned.min() != zoned.max():
        raise bad_cell(texts, int((zoned != zoned[0]).argmax()), "mixes timestamps with and without a zone")
    return days * _DAY_S + hours * _HOUR_S + minutes * 60 - read("zone", _zone_seconds), bool(zoned[0])


def _day_number(text: str, order: str) -> int | None:
    formats: tuple[str, ...] = _DAY_FORMATS
    if found := _DAY_OR_MONTH_FIRST.fullmatch(text):
        text = "/".join(found.groups())
        formats = (("%d/%m/" if order == "dmy" else "%m/%d/") + ("%Y" if len(found[3]) == 4 else "%y"),)
    elif re.fullmatch("[0-9]{8}", text):
        formats = ("%Y%m%d",)
    for spelling in formats:
        with suppress(ValueError):
            return (datetime.strptime(text, spelling).date() - _EPOCH.date()).days
    return None


def _zone_seconds(zone: str) -> int:
    if not zone.startswith(("+", "-")):
        return 0
    digits = zone[1:].replace(":", "")
    return int(zone[0] + "1") * (int(digits[:2]) * _HOUR_S + int(digits[2:] or 0) * 60)


def _offsets(utc_seconds: np.ndarray, zone: ZoneInfo) -> np.ndarray:
    """Asks the zone twice for each day, and for each minute only on days when the clocks change."""

    def offsets_at(moments: np.ndarray) -> np.ndarray:
        local = ((_EPOCH + timedelta(seconds=moment)).astimezone(zone) for moment in moments.tolist())
        return np.array([(time.utcoffset() or timedelta()).total_seconds() for time in local], np.int64)

    days = utc_seconds // _DAY_S
    first = days.min()
    days -= first
    present = np.flatnonzero(np.bincount(days))
    at_start, at_end = np.zeros((2, present[-1] + 1), np.int64)
    at_start[present] = offsets_at((first + present) * _DAY_S)
    at_end[present] = offsets_at((first + present + 1) * _DAY_S)
    offsets: np.ndarray = at_start[days]
    if (at_start != at_end).any():
        rows = np.flatnonzero((at_start != at_end)[days])
        minutes, which = np.unique(utc_seconds[rows] // 60, return_inverse=True)
        offsets[rows] = offsets_at(minutes * 60)[which]
    return offsets
