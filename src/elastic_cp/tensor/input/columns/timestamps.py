"""Modes made from timestamps, by the local clock."""

import re
from collections.abc import Callable, Iterable
from contextlib import suppress
from datetime import UTC, date, datetime, timedelta, tzinfo
from functools import partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import as_arrow, as_numpy, decoded, is_text, text_array
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.days.calendar import CLOCK_PARTS, PARTS_OF_A_DAY, TIME_PARTS, weekdays_of
from elastic_cp.tensor.input import zones
from elastic_cp.tensor.input.columns import time_spellings as spellings
from elastic_cp.tensor.input.columns.cells import BadCell, bad_cell, refuse, values
from elastic_cp.tensor.input.columns.time_spellings import (
    STAMP,
    TIME_OF_DAY,
    DateOrder,
    Spelling,
    day_number,
    is_day,
)
from elastic_cp.tensor.input.zones import TICKS_A_SECOND, ZoneRules, offsets
from elastic_cp.tensor.labelling.styles import QUARTER_NS
from elastic_cp.tensor.source import InputOptions

HOUR_S, DAY_S = 3600, 86400
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_DAYS_ALLOWED = range((date(2, 1, 1) - _EPOCH.date()).days, (date(9999, 1, 1) - _EPOCH.date()).days)

_MOST_NANOSECONDS_S = 9_200_000_000
"""So many seconds before or after 1970 fit in 64 bits as nanoseconds, with room at both ends."""
_OTHER_CALENDARS = {"Taiwanese": (80, 150), "Iranian or Islamic": (1350, 1500), "Thai": (2520, 2650)}
"""The years around the present, as those count them."""

_FEWEST_TIMES = 10
_EXCEL_EPOCH_DAYS = 25569
_EARLIEST_UNIX_S = 10**8
"""In 1973. Seconds that are read as milliseconds fall before it."""
_FRACTION = r"^[^:]*(?::[0-9]+:[0-9]{1,2}(?:[.,:](?P<fraction>[0-9]{1,9}))?)?"
_NUMBER = r"^[0-9.,e+]+$"
_SAY_HOW = "write it like 2024-01-31 08:15, or say how it is written with --time-format"
_NOT_A_TIME = f"is not a date and time; {_SAY_HOW}"

_Seconds = tuple[np.ndarray, bool]
"""Seconds since 1970, and whether they are UTC's rather than the local clock's."""


def check_time_options(options: InputOptions) -> None:
    if options.timezone is not None:
        _local_zone(options)
    if options.time_format not in (None, *spellings.NUMBER_FORMATS):
        spellings.spelling_of(options.time_format)


def with_clock(dates: pa.Array, clock: pa.Array, rules: ZoneRules | None = None) -> pa.Array:
    """Two columns as the text of one. A database's dates often carry a midnight of their own."""
    coded = decoded(dates).dictionary_encode()
    days = pc.replace_substring_regex(zones.as_text(coded.dictionary, rules), spellings.MIDNIGHT, "")
    return _joined([days.take(coded.indices), clock_text(decoded(clock))])


def clock_text(clock: pa.Array) -> pa.Array:
    """A duration is the time since midnight, as pandas keeps the hours of a service day."""
    if not pa.types.is_duration(clock.type):
        return zones.as_text(clock)
    seconds = as_numpy(clock.view(pa.int64())) // TICKS_A_SECOND[clock.type.unit]
    distinct, codes = np.unique(seconds, return_inverse=True)
    texts = [f"{each // HOUR_S:02}:{each // 60 % 60:02}:{each % 60:02}" for each in distinct.tolist()]
    return text_array(texts).take(as_arrow(codes))


def local_seconds(column: pa.Array, part: str, order: DateOrder | None, options: InputOptions) -> np.ndarray:
    """Since 1970, by the local clock."""
    seconds, zoned = _checked_seconds(decoded(column), part, order, options)
    return seconds + offsets(seconds, _local_zone(options)) if zoned and options.timezone else seconds


def are_moved_midnights(column: pa.Array, order: DateOrder | None, options: InputOptions) -> bool | None:
    """Whether all are midnights of UTC. None unless they carry a zone, and the local clock is behind."""
    if not options.timezone:
        return None
    for some in (column[:100], column):
        seconds, zoned = written_seconds(some, order, options)
        if not zoned or offsets(seconds[:1], _local_zone(options))[0] >= 0:
            return None
        if (seconds % DAY_S).any():
            return False
    return True


def written_seconds(column: pa.Array, order: DateOrder | None, options: InputOptions) -> _Seconds:
    """Of dates or times, since 1970. They are UTC's if they carry a zone, which the second tells."""
    return _checked_seconds(decoded(column), "date", order, replace(options, timezone="UTC"))


class Instants(NamedTuple):
    nanoseconds: np.ndarray
    """Since 1970, or for times of day since midnight. They wrap around."""
    zoned: bool


def instants(column: pa.Array, order: DateOrder | None, options: InputOptions) -> np.ndarray:
    return read_instants(column, order, options).nanoseconds


def read_instants(
    column: pa.Array, order: DateOrder | None, options: InputOptions, *, undated: bool = False
) -> Instants:
    """With `--timezone` local times become UTC's. One that the clocks skipped equals no other."""
    written, fractions, zoned = _in_full(column, "hour" if undated else "date", order, options)
    nanoseconds = written * 10**9 + fractions
    if options.timezone and not (zoned or undated):
        seconds = _as_utc(written, zone := _local_zone(options))
        nanoseconds -= (ahead := written - seconds) * 10**9
        if options.spelling_edition >= 7:
            nanoseconds[offsets(seconds, zone) != ahead] ^= np.iinfo(np.int64).min
    return Instants(nanoseconds, zoned)


def in_order(column: pa.Array, order: DateOrder | None, options: InputOptions) -> np.ndarray:
    """Numbers that rise with the times: UTC's nanoseconds from 1678 to 2261, and milliseconds beyond.

    The times that the clocks skipped share the last millisecond before the change.
    """
    seconds, fractions, zoned = _in_full(column, "date", order, options)
    if options.timezone and not zoned:
        written, seconds = seconds, _as_utc(seconds, zone := _local_zone(options))
        skipped = np.flatnonzero(offsets(seconds, zone) != written - seconds)
        if len(skipped):
            change = _change_near(seconds[skipped], zone)
            into_gap_s = written[skipped] - change - offsets(change - 1, zone)
            seconds[skipped], fractions[skipped] = change - 1, 999 * 10**6 + 1 + 10 * into_gap_s
    inside = seconds.clip(-_MOST_NANOSECONDS_S, _MOST_NANOSECONDS_S - 1)
    beyond = (seconds - inside) * 1000 + fractions // 10**6 + (seconds > inside) * 10**9
    return np.asarray(inside * 10**9 + np.where(seconds == inside, fractions, beyond))


def _change_near(utc_seconds: np.ndarray, zone: tzinfo) -> np.ndarray:
    """The first second of the new offset, where the clocks change within a day of each."""
    low, high = utc_seconds - DAY_S, utc_seconds + DAY_S
    before = offsets(low, zone)
    while (high - low > 1).any():
        is_before = offsets(middle := (low + high) // 2, zone) == before
        low, high = np.where(is_before, middle, low), np.where(is_before, high, middle)
    return np.asarray(high)


def _in_full(
    column: pa.Array, part: str, order: DateOrder | None, options: InputOptions
) -> tuple[np.ndarray, np.ndarray, bool]:
    """The written seconds, the nanoseconds past them, and whether they are UTC's."""
    column = decoded(column)
    if is_text(column.type) and not options.time_format and (stamps := _iso(column)) is not None:
        column = stamps
    written, zoned = _checked_seconds(column, part, order, options)
    return written, _nanoseconds(column, options).astype(np.int64), zoned


def repeated_quarters(nanoseconds: np.ndarray, options: InputOptions) -> set[tuple[int, int]]:
    """Of local times among these that occur twice: the first quarter hour, and the seconds to the other."""
    found, zone = set(), _local_zone(options)
    for quarter in pc.unique(as_arrow(nanoseconds // QUARTER_NS)).to_pylist():
        local = (_EPOCH + timedelta(minutes=15 * quarter)).astimezone(zone)
        first, second = (int(local.replace(fold=fold).timestamp()) for fold in (0, 1))
        if 0 < first < second:
            found.add((first * 10**9 // QUARTER_NS, second - first))
    return found


def _nanoseconds(column: pa.Array, options: InputOptions) -> np.ndarray:
    """Past the second."""
    if pa.types.is_timestamp(column.type) or pa.types.is_time(column.type):
        ticks = TICKS_A_SECOND[column.type.unit]
        counted = as_numpy(column.view(pa.int64() if column.type.bit_width == 64 else pa.int32()))
        return np.asarray(counted % ticks * (10**9 // ticks))
    pattern, given = _FRACTION, options.time_format
    if given and options.spelling_edition >= 7 and fits_format(column, options):
        if "%f" not in given:
            return np.zeros(len(column), np.int64)
        pattern = spellings.spelling_of(given).pattern
    digits = pc.extract_regex(column.cast(pa.string()), pattern).field("fraction")
    return as_numpy(pc.utf8_rpad(digits, 9, "0").cast(pa.int64()))


def _checked_seconds(column: pa.Array, part: str, order: DateOrder | None, options: InputOptions) -> _Seconds:
    seconds, zoned = _seconds(column, part, order, options)
    if seconds.min() < _DAYS_ALLOWED.start * DAY_S or seconds.max() >= _DAYS_ALLOWED.stop * DAY_S:
        days = seconds // DAY_S
        outside = (days < _DAYS_ALLOWED.start) | (days >= _DAYS_ALLOWED.stop)
        raise BadCell(int(outside.argmax()), "the year is outside 2 to 9998", outside)
    if zoned and options.timezone is None:
        raise BadCell(0, "the timestamps carry a zone; name the local one, as in --timezone Europe/London")
    return seconds, zoned


def refuse_other_calendars(cells: pa.Array, order: DateOrder | None, options: InputOptions) -> None:
    """Of a file's sample. A few such years are broken clocks, and a flawed cell is refused later."""
    try:
        seconds = written_seconds(cells, order, options)[0]
    except (BadCell, pa.ArrowException):
        return
    years = seconds.astype("datetime64[s]").astype("datetime64[Y]").astype(np.int64) + _EPOCH.year
    for name, (first, last) in _OTHER_CALENDARS.items():
        if 2 * np.count_nonzero(is_theirs := (first <= years) & (years <= last)) > len(years):
            cause = f"seems to have a year of the {name} calendar, so its weekday would be wrong"
            raise bad_cell(cells, int(is_theirs.argmax()), f"{cause}; write Gregorian dates")


def on_service_days(seconds: np.ndarray, options: InputOptions) -> np.ndarray:
    """A time before `--day-starts` goes back a whole day, so it changes its date and keeps its hour."""
    if not (start_s := options.day_starts_s):
        return seconds
    return np.asarray(seconds + ((seconds - start_s) // DAY_S - seconds // DAY_S) * DAY_S)


def off_service_days(seconds: np.ndarray, options: InputOptions) -> np.ndarray:
    """Undoes `on_service_days`."""
    return np.asarray(seconds + (seconds % DAY_S < options.day_starts_s) * DAY_S)


def time_labels(seconds: np.ndarray, part: str) -> pa.Array:
    """Integers, from midnight or Monday as 0; or for a date, a week or a month, a dictionary of ISO dates."""
    if TIME_PARTS[part] is None:
        return _dates(seconds // DAY_S, part)
    if part == "15min":
        return as_arrow((seconds - seconds // DAY_S * DAY_S).astype(np.int32) // (HOUR_S // 4))
    hours = np.empty(len(seconds), np.int32)
    call("columns_hours_of_week", seconds.astype(np.int64, copy=False), len(seconds), hours)
    if part == "hour":
        hours -= hours // 24 * 24  # NumPy's % is several times slower than its //.
    return as_arrow(hours // 24 if part == "weekday" else hours)


def _dates(days: np.ndarray, part: str) -> pa.Array:
    coded = as_arrow(days.astype(np.int32)).dictionary_encode()
    codes, firsts = coded.indices, as_numpy(coded.dictionary)
    if part != "date":
        months = firsts.astype("datetime64[D]").astype("datetime64[M]").astype("datetime64[D]")
        firsts = firsts - weekdays_of(firsts) if part == "week" else months
        firsts, folded = np.unique(firsts.astype(np.int32), return_inverse=True)
        codes = as_arrow(folded.astype(np.int32)).take(codes)
    return pa.DictionaryArray.from_arrays(codes, as_arrow(firsts).view(pa.date32()).cast(pa.string()))


def has_times_of_day(cells: pa.Array, order: DateOrder | None, options: InputOptions) -> bool:
    """Dates are often stored as midnights, of UTC or of the local clock."""
    if not len(cells):
        return False
    with suppress(BadCell, pa.ArrowInvalid, pa.ArrowNotImplementedError):
        both = _seconds(cells, "date", order, options)[0], local_seconds(cells, "date", order, options)
        return all((seconds % DAY_S).any() for seconds in both)
    return is_text(cells.type) and has_clock(cells)  # Only other files may show the order of day and month.


def can_be_dates(cells: pa.Array, options: InputOptions) -> bool:
    """Whether the first cell is read as a date if the user asks for that, as 20240131 is."""
    with suppress(BadCell, pa.ArrowException):
        return bool(len(cells) and len(written_seconds(cells[:1], options.date_order, options)[0]))
    return False


def holds_timestamps(column: pa.Array) -> bool:
    """Whether the column's first cell is a date with a time of day."""
    column = decoded(column[:100]).drop_null()
    if not is_text(column.type):
        return bool(pa.types.is_timestamp(column.type))
    cells = [cell for cell in pc.extract_regex(column, STAMP.pattern).to_pylist() if cell]
    return bool(cells and cells[0]["hour"]) and is_day(cells[0]["day"])


def holds_clocks(cells: pa.Array, options: InputOptions) -> bool:
    """Whether all cells are times of day."""
    if is_text(cells.type) and not options.exact_labels:
        return bool(pc.all(pc.match_substring_regex(cells, TIME_OF_DAY.pattern)).as_py())
    return bool(pa.types.is_time(cells.type))


def fits_format(cells: pa.Array, options: InputOptions) -> bool:
    """Whether the first cell has a date in `--time-format`. Digits alone could be an id."""
    if options.time_format in (None, *spellings.NUMBER_FORMATS) or not len(cells):
        return False
    spelling = spellings.spelling_of(options.time_format)
    return bool(spelling.day_groups) and _matches(cells, spelling.pattern) and not _matches(cells, "^[0-9]+$")


def holds_dates(texts: pa.Array) -> bool:
    """Whether the first cells are all dates. Without a full year or a month's name they could be codes."""
    cells = set(filter(None, texts[:100].to_pylist()))
    return bool(cells) and all(
        re.search(r"\b[12][0-9]{3}\b|[A-Za-z]{3}", cell) and is_day(cell) for cell in cells
    )


def has_clock(texts: pa.Array) -> bool:
    """Whether over a tenth of the cells have a time after their date. pandas and R leave out a midnight."""
    timed = texts.filter(pc.match_substring_regex(texts, "[ T][0-9]{1,2}:[0-9]{2}"))
    midnight = r"(?i)[ T](0?0:00(:00)?|12:00(:00)?\pZ?AM)([^:0-9]|$)"
    midnights = np.count_nonzero(as_numpy(pc.match_substring_regex(timed, midnight)))
    return bool(10 * (len(timed) - midnights) > len(texts))


def lacks_dates(cells: pa.Array, options: InputOptions) -> bool:
    """Whether the first cell is only a time of day."""
    if options.time_format not in (None, *spellings.NUMBER_FORMATS) and len(cells):
        spelling = spellings.spelling_of(options.time_format)
        if not spelling.day_groups and not pa.types.is_temporal(cells.type):
            return _matches(cells[:1].cast(pa.string()), spelling.pattern)
    clock = pa.types.is_time(cells.type) or pa.types.is_duration(cells.type)
    return bool(clock) or (len(cells) > 0 and _matches(cells, TIME_OF_DAY.pattern))


def lacks_seconds(cells: pa.Array, order: DateOrder | None, options: InputOptions) -> bool:
    """Whether there are several times, all on whole minutes, as after a spreadsheet has saved them."""
    with suppress(BadCell, pa.ArrowInvalid, pa.ArrowNotImplementedError):
        return (
            len(cells) >= _FEWEST_TIMES
            and not (_seconds(cells, "hour", order or "dmy", options)[0] % 60).any()
        )
    return False


def are_few_with_seconds(cells: pa.Array) -> bool:
    """Whether they are written with seconds, and too few to show by their values that those were lost."""
    if len(cells) >= _FEWEST_TIMES or not is_text((texts := decoded(cells)).type):
        return False
    return bool(pc.all(pc.match_substring_regex(texts, ":[0-9]{2}:[0-9]{2}")).as_py())


def shown_date_order(
    first: pa.Array, all_cells: Iterable[pa.Array], options: InputOptions
) -> DateOrder | None:
    """The order of day, month and year, if the dates exist under only one."""
    if not is_text(first.type) or options.time_format or not _numeric_days(first[:100]):
        return None
    possible = list(spellings.ORDERS)
    for cells in all_cells:
        if len(possible := spellings.possible_orders(_numeric_days(cells), possible)) == 1:
            return possible[0]
    return None


def follows_order(cells: pa.Array, options: InputOptions) -> bool:
    """Whether some are like 01/02/2024, and show no other order than `--date-order`."""
    if not (is_text(cells.type) and _numeric_days(cells)):
        return False
    return shown_date_order(cells, [cells], options) in (None, options.date_order)


def follows_format(cells: pa.Array, options: InputOptions) -> bool:
    """Whether the first cell is written in `--time-format`."""
    if not options.time_format or pa.types.is_temporal(cells.type):
        return False
    is_number = options.time_format in spellings.NUMBER_FORMATS
    pattern = _NUMBER if is_number else spellings.spelling_of(options.time_format).pattern
    return _matches(cells[:1].cast(pa.string()), pattern)


def _numeric_days(texts: pa.Array) -> list[str]:
    starts = pc.unique(pc.utf8_slice_codeunits(texts, 0, len("01/02/2024"))).drop_null().to_pylist()
    return [found[0] for start in starts if (found := re.match(spellings.NUMERIC_DAY, start))]


def _seconds(column: pa.Array, part: str, order: DateOrder | None, options: InputOptions) -> _Seconds:
    kind, needs_time = column.type, part in CLOCK_PARTS
    numeric = pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_decimal(kind)
    if options.time_format in spellings.NUMBER_FORMATS and (numeric or _matches(column, _NUMBER)):
        return _counted_seconds(column, options.time_format)
    if numeric or is_text(kind):
        return _text_seconds(column.cast(pa.string()), part, order, options)
    if pa.types.is_date(kind) and not needs_time:
        column = column.cast(pa.timestamp("s"))
    clock = pa.types.is_time(kind) or pa.types.is_duration(kind)
    if not pa.types.is_timestamp(column.type) and not (clock and part in PARTS_OF_A_DAY):
        raise BadCell(0, f"the column holds {kind}, not dates with times of day; {_join(part)}")
    ticks = as_numpy(column.view(pa.int64() if column.type.bit_width == 64 else pa.int32()))
    seconds = ticks.astype(np.int64, copy=False) // TICKS_A_SECOND[column.type.unit]
    return seconds, not clock and column.type.tz is not None


def _join(part: str) -> str:
    return f"--modes can join a column of dates and one of times, as in date+time:{part}"


def _matches(column: pa.Array, pattern: str) -> bool:
    return is_text(column.type) and bool(pc.match_substring_regex(column[:1], pattern)[0].as_py())


def _counted_seconds(column: pa.Array, unit: str) -> _Seconds:
    numbers = values(column, None, decimal_comma_likely=False)
    if unit == "excel":
        seconds = np.round((numbers.astype(np.float64) - _EXCEL_EPOCH_DAYS) * DAY_S)
    else:
        seconds = numbers // np.int64(spellings.UNIX_TICKS_A_SECOND[unit])
        refuse(column, seconds < _EARLIEST_UNIX_S, f"is before 1973 as {unit}; is --time-format right?")
    return seconds.clip(-(2**53), 2**53).astype(np.int64), unit != "excel"


def _text_seconds(texts: pa.Array, part: str, order: DateOrder | None, options: InputOptions) -> _Seconds:
    """A format that is given serves every column that it fits. The others must need no order."""
    given, spelling, complaint = options.time_format, STAMP, _NOT_A_TIME
    if given and given not in spellings.NUMBER_FORMATS:
        spelling = spellings.spelling_of(given)
        complaint = f"does not fit --time-format {given!r}"
    if spelling is STAMP or not _matches(texts, spelling.pattern):
        if _matches(texts, TIME_OF_DAY.pattern):
            spelling = TIME_OF_DAY
        elif (stamps := _iso(texts)) is not None:
            if part in CLOCK_PARTS:
                dates = as_numpy(pc.binary_length(texts)) <= len("2024-01-31")
                refuse(texts, dates, f"is not a date and time; write a midnight as 00:00. Or {_join(part)}")
            return _seconds(stamps, part, order, options)
    if not spelling.day_groups and part not in PARTS_OF_A_DAY:
        raise bad_cell(texts, 0, f"has no date; {_join(part)}")
    orders = [order] if order else list(spellings.ORDERS)
    needs_time = part in CLOCK_PARTS and not spelling.whole_clock
    seconds, zoned = _spelled_seconds(texts, spelling, orders, needs_time, complaint, options)
    return (seconds - _zone_seconds(spelling.zone), True) if spelling.zone else (seconds, zoned)


def _iso(texts: pa.Array) -> pa.Array | None:
    """The fast path. The first cell picks the type, since Arrow is slow to fail on a whole column."""
    for kind in (pa.timestamp(unit, zone) for unit in ("us", "ns") for zone in (None, "UTC")):
        with suppress(pa.ArrowInvalid):
            texts[:1].cast(kind)
            return texts.cast(kind)
    return None


def _spelled_seconds(
    texts: pa.Array,
    spelling: Spelling,
    orders: list[DateOrder],
    needs_time: bool,
    complaint: str,
    options: InputOptions,
) -> _Seconds:
    """Splits each distinct cell into fields, which have so few distinct values that Python can read them."""
    coded = texts.dictionary_encode()
    codes = as_numpy(coded.indices)
    found = pc.extract_regex(coded.dictionary, spelling.pattern)
    refuse(texts, as_numpy(found.is_null())[codes], complaint)
    fields = {name: found.field(name).dictionary_encode() for name in spellings.CLOCK_GROUPS}

    def read(name: str, meaning: Callable[[str], int | None], complaint: str = complaint) -> np.ndarray:
        meanings = np.array([meaning(text) for text in fields[name].dictionary.to_pylist()], np.float64)
        numbers = meanings[as_numpy(fields[name].indices)][codes]
        refuse(texts, np.isnan(numbers), complaint)
        result: np.ndarray = numbers.astype(np.int64)
        return result

    hours = read("hour", lambda hour: int(hour) if hour else None if needs_time else 0)
    half = read("half", lambda half: ("", "AM", "PM").index(half.upper()))
    refuse(texts, (half > 0) & (hours > 12), complaint)
    hours = np.where(half > 0, hours % 12 + 12 * (half - 1), hours)
    seconds = hours * HOUR_S + read("minute", lambda minute: int(minute or 0)) * 60
    seconds += read("second", lambda second: min(int(second or 0), 59))  # A leap second stays in its minute.
    if spelling.whole_clock:
        fields["early"] = found.field("early").dictionary_encode()
        early = read("early", lambda digits: int(digits or 0))
        seconds += early // 100 * 60 + early % 100 if "%S" in spelling.whole_clock else early * 60
    if spelling.day_groups:
        fields["day"] = _joined([found.field(name) for name in spelling.day_groups]).dictionary_encode()
        if not spelling.day_format and len(orders) > 1:
            orders = spellings.possible_orders(fields["day"].dictionary.to_pylist(), orders)
            unclear = f"could be in more than one order; say which with --date-order {' or '.join(orders)}"
            read("day", lambda day: 0 if len({day_number(day, o) for o in orders}) == 1 else None, unclear)
        is_stated = options.date_order_is_stated
        number = partial(day_number, order=orders[0], day_format=spelling.day_format, is_stated=is_stated)
        seconds += read("day", number) * DAY_S
    zoned = read("zone", bool)
    if zoned.min() != zoned.max():
        row, fewer = int((zoned != zoned[0]).argmax()), zoned != round(zoned.mean())
        raise bad_cell(texts, row, "mixes timestamps with and without a zone", fewer)
    if zoned[0]:
        if not spelling.day_groups:
            raise bad_cell(texts, 0, f"has a zone, but no date; {_join('hour')}")
        seconds -= read("zone", _zone_seconds)
        for code, name in enumerate(fields["zone"].dictionary.to_pylist()):
            if "/" in name:
                rows = as_numpy(fields["zone"].indices)[codes] == code
                if cause := zones.disagreement(name, options.zone_rules):
                    raise BadCell(int(rows.argmax()), cause, rows)
                if (zone := zones.zone_named(name, options.zone_rules)) is None:
                    raise bad_cell(texts, int(rows.argmax()), "names an unknown zone", rows)
                seconds[rows] = _as_utc(seconds[rows], zone)
    return seconds, bool(zoned[0])


def _joined(columns: list[pa.Array]) -> pa.Array:
    return columns[0] if len(columns) == 1 else pc.binary_join_element_wise(*columns, text_array([" "])[0])


def _local_zone(options: InputOptions) -> tzinfo:
    if (zone := zones.zone_named(options.timezone or "", options.zone_rules)) is None:
        raise InputError(
            f"--timezone {options.timezone}: unknown zone; use a name such as Europe/London or UTC"
        )
    return zone


def _zone_seconds(zone: str) -> int:
    """0 for a zone's name, whose offset depends on the day."""
    if not zone.startswith(("+", "-")):
        return 0
    digits = zone[1:].replace(":", "")
    return int(zone[0] + "1") * (int(digits[:2]) * HOUR_S + int(digits[2:] or 0) * 60)


def _as_utc(local_seconds: np.ndarray, zone: tzinfo) -> np.ndarray:
    """Of an hour that occurs twice, either may be taken."""
    near = local_seconds.clip((_DAYS_ALLOWED.start + 1) * DAY_S, (_DAYS_ALLOWED.stop - 1) * DAY_S)
    utc_seconds: np.ndarray = local_seconds - offsets(near - offsets(near, zone), zone)
    return utc_seconds
