"""The dates that a named period lacks. Each is refused, unless `--closed` or `--unknown` names it.

Between `--since` and `--until`, a date is missing if it has no rows, only the end of the night before, or
under a tenth of the usual day's rows before any filter. Late rows in other files can give it that many.
"""

from collections import Counter
from collections.abc import Collection, Iterable
from datetime import date, timedelta
from itertools import pairwise

import numpy as np

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import (
    DAY_NAMES,
    DAYTIME,
    MORNING,
    THIN,
    WEEKDAYS,
    DayHours,
    are_months,
    date_of,
    day_of,
    ends_make_one_day,
    weekdays_of,
)
from elastic_cp.tensor.days.counts import UNDATED, day_of_mark
from elastic_cp.tensor.source import InputOptions, Seen

MOST_CLOSED = 5000
"""They are kept in the job's record."""
MOST_NAMED = 40
LEAST_ROWS = 50
"""Beside a date with fewer, another may lack its daytime by chance."""
NEARLY_EMPTY = 0.1
"""Of the usual day's rows."""
_RANGE = ".."
_DAY_S = 86_400


def spelled_out(given: Iterable[object], since: date | None, until: date | None) -> list[object]:
    """What `--closed` was given, with its weekdays, such as `sun`, and its ranges replaced by their dates."""
    dates: list[object] = []
    for each in given:
        text = str(each).strip().lower()
        if text in WEEKDAYS:
            if not (since and until):
                raise InputError(f"--closed {each} needs --since and --until")
            first = since + timedelta((WEEKDAYS[text] - since.weekday()) % len(DAY_NAMES))
            days = range(day_of(first), day_of(until) + 1, len(DAY_NAMES))
        elif _RANGE in text:
            days = _range(text)
        else:
            dates.append(each.strip() if isinstance(each, str) else each)
            continue
        dates += map(date_of, days[: MOST_CLOSED + 1])
    if len(dates) > MOST_CLOSED:
        raise InputError(f"--closed names over {MOST_CLOSED:,} dates; give only one of --since and --until")
    return dates


def _range(text: str) -> range:
    try:
        first, last = map(date.fromisoformat, text.split(_RANGE))
    except ValueError:
        raise InputError(f"--closed cannot be {text!r}; write a range like 2024-12-24..2024-12-26") from None
    if first > last:
        raise InputError(f"--closed {text} ends before it begins")
    return range(day_of(first), day_of(last) + 1)


def absent_days(days: DayHours, options: InputOptions, first: int, last: int) -> Array:
    """From `first` to `last`: those that have no rows and are not closed."""
    known = [*(day for day, _ in days), *map(day_of, options.closed or ())]
    return np.setdiff1d(np.arange(first, last + 1), known)


def without_last_nights(days: DayHours) -> DayHours:
    """A day's file often runs past midnight, which says nothing for the next day's."""
    nights = {
        day
        for (eve, before), (day, own) in pairwise(days[:-1] if days and ends_make_one_day(days) else days)
        if eve == day - 1 and before.hours & DAYTIME and before.rows >= LEAST_ROWS
        if not own.hours & DAYTIME and own.amount < THIN * before.amount
    }
    return tuple((day, own) for day, own in days if day not in nights)


def missing_days(days: DayHours, options: InputOptions) -> list[int]:
    """Those that the input is refused for. Where dates stand for months, only one in each month is due."""
    if not (options.since and options.until):
        return []
    absent = absent_days(without_last_nights(days), options, day_of(options.since), day_of(options.until))
    if are_months(day for day, _ in days):
        following = (absent + (date_of(days[0][0]).day > 1)).astype("datetime64[D]")
        absent = absent[following.astype("datetime64[M]") == following]
    return _undeclared(absent.tolist(), options)


def nearly_empty_days(days: DayHours, options: InputOptions, seen: Seen) -> tuple[dict[int, int], int]:
    """Each with its rows, and the usual day's. A date that a filter leaves out as such is not judged."""
    if not (options.since and options.until):
        return {}, 0
    rows = Counter({day: own.rows for day, own in days})
    for mark, count in seen.counts.incomplete.items():
        rows[day_of_mark(mark)] += count
    if (unfiltered := seen.counts.unfiltered) is not None:
        rows = Counter({day: max(count, rows[day]) for day, count in unfiltered.items()})
    excused = {UNDATED, *map(day_of, options.closed or ()), *seen.skipped_days}
    if days and ends_make_one_day(days):
        excused.add(days[-1][0])
    if not (judged := {day: rows[day] for day in sorted(rows.keys() - excused)}):
        return {}, 0
    counts = np.array(list(judged.values()))
    # Most of a week's files may be missing, and one festival must not make all other days look so.
    usual = int(np.median(counts[counts >= NEARLY_EMPTY * np.quantile(counts, 0.75, method="higher")]))
    few = [day for day, count in judged.items() if count < NEARLY_EMPTY * usual and usual >= LEAST_ROWS]
    return {day: judged[day] for day in _undeclared(few, options)}, usual


def _undeclared(days: list[int], options: InputOptions) -> list[int]:
    """A fit, which knows the labels, also requires that `--unknown` names the date for each."""
    if not options.unknown:
        return days
    firsts, lasts = (options.unknown.rows().times - [[0], [1]]) // _DAY_S
    return [day for day in days if not ((firsts <= day) & (day <= lasts)).any()]


def require_dates(
    days: DayHours, options: InputOptions, seen: Seen, dark: Collection[int] = (), *, is_sample: bool = False
) -> None:
    """`days` and `seen` are of the whole input or of a sample. Each label has an outage on `dark` days."""
    absent = missing_days(days, options.closed_by_filters(seen))
    few, usual = ({}, 0) if is_sample else nearly_empty_days(days, options, seen)
    if not (missing := sorted({*absent, *few.keys() - dark})):
        return
    first = date_of(missing[0])
    more = f" and {len(missing) - 1:,} more of the dates" if len(missing) > 1 else ", which is"
    closed = np.union1d(missing, [*map(day_of, options.closed or ())]).astype(int)
    words = _words(closed, tuple(own for own in without_last_nights(days) if own[0] not in few))
    advice = f"--closed {','.join(words[:MOST_NAMED])}{',...' * (len(words) > MOST_NAMED)}"
    if missing[0] in absent:
        has, rightly = "no rows" + f" from {MORNING:02}:00" * (missing[0] in dict(days)), "none"
    else:
        has, rightly = f"only {few[missing[0]]:,} of the usual {usual:,} rows", "so few"
        advice += ", which keeps the rows. A dataset remembers that from an add"
    advice = f"add the missing files or name another period, or if there rightly are {rightly}, say {advice}"
    if missing[0] < (kept := seen.counts.dropped_before):
        advice = (
            f"the dataset was dropped before {date_of(kept)}. Name another period, or take that back: "
            f"give its files to `dataset add` with --refill {first}"
        )
    raise InputError(
        f"the input has {has} on {DAY_NAMES[first.weekday()]} {first}{more} between --since and --until; "
        + advice
    )


def _words(closed: Array, days: DayHours) -> list[str]:
    """As `spelled_out` reads them. A weekday stands for its dates if it has several, none of them served."""
    weekdays, served = weekdays_of(closed), weekdays_of(np.array([day for day, _ in days], int))
    always = np.setdiff1d(np.flatnonzero(np.bincount(weekdays) > 1), served)
    others = closed[~np.isin(weekdays, always)]
    runs = [run.tolist() for run in np.split(others, np.flatnonzero(np.diff(others) > 1) + 1) if len(run)]
    ranges = (_RANGE.join(str(date_of(day)) for day in sorted({run[0], run[-1]})) for run in runs)
    return [*(DAY_NAMES[weekday][:3].lower() for weekday in always), *ranges]
