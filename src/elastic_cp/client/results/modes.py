"""What a mode's labels are, and how people read them. Every page and command asks here.

Rules, in this order:
- A mode that was made from timestamps is what `--modes` asked for.
- Labels that are dates, or the names of days, are those under any name.
- Plain integers are times only by the mode's name. Days and hours of the week also need `--week-starts`.
- Other labels are drawn as a curve if they are times of day, or a run of numbers that is named for a time or
  along which the components vary smoothly.
- Hours are those of a week if the name says so, or if they pass the end of a second day and no other mode
  tells the day. Days need a 0 or a 7 among them, unless `--week-starts` gives the first one's number.
"""

import re
from collections.abc import Sequence
from typing import Any, Literal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.model.block import Array
from elastic_cp.tensor.days import calendar
from elastic_cp.tensor.days.calendar import (
    DAY_NAMES,
    DAYS_A_WEEK,
    FROM_MONDAY,
    HOURS_A_DAY,
    HOURS_A_WEEK,
    Numbering,
    Time,
)
from elastic_cp.tensor.factor_files import LABEL
from elastic_cp.tensor.labelling.shown import is_public_by_name
from elastic_cp.tensor.labelling.subjects import is_among, subject, words_of

DAYS = tuple(name[:3] for name in DAY_NAMES)
MOST_IN_A_MIX = 10
MOST_IN_A_SERIES = 750
OF_TIME = "hour weekday minute slot timeslot interval time day week month"

Kind = Literal["week", "series", "mix", "top"]
"""How a page draws the mode."""

_OF_DAYS: tuple[Time, ...] = ("hour-of-week", "weekday", "date")
_BIRTH = frozenset(("birth", "birthday", "birthdate", "born", "dob"))
_WEEKDAY_NAMES = ("weekday", "dayofweek", "dow", "isodow", "wday")
_NO_CLOCK = frozenset(("quarter", "half", "month", "year"))


def time_of(result: ResultFolder, mode: str) -> Time | None:
    """None for labels that are no times, or that the result does not hold."""
    if mode not in result.exported_modes:
        return None
    if time := _certain_time(result, mode):
        return time
    name, words = mode.lower(), words_of(mode)
    if "".join(words) in _WEEKDAY_NAMES:
        return None if _first_number(result, mode) is None else "weekday"
    says_week = "hour" in name and "week" in name.replace("weekday", "").replace("weekend", "")
    if not (says_week or (subject(mode) in ("hour", "hr") and _NO_CLOCK.isdisjoint(words))):
        return None
    largest = _largest(result, mode)
    if largest < 2 * HOURS_A_DAY and not says_week:
        return "hour"
    has_days = "day" in words or any(_tells_days(result, other) for other in result.modes if other != mode)
    is_of_week = largest < HOURS_A_WEEK and (says_week or not has_days)
    return "hour-of-week" if is_of_week and result.summary.options.get("week_starts") else None


def numbering_of(result: ResultFolder, mode: str) -> Numbering:
    """How its labels count, if they are days or hours of the week."""
    said = result.summary.options.get("week_starts")
    if not said or mode not in result.exported_modes or _certain_time(result, mode):
        return FROM_MONDAY
    first = _first_number(result, mode) if time_of(result, mode) == "weekday" else 0
    return Numbering(calendar.WEEKDAYS[said.partition("=")[0]], first or 0)


def hours_at(result: ResultFolder, mode: str, labels: pa.Array | None = None) -> Array | None:
    """When its labels, or these, begin, counted from a Monday's midnight. None unless all are times."""
    if not (time := time_of(result, mode)):
        return None
    return calendar.hours_of(
        result.labels(mode) if labels is None else labels, time, numbering_of(result, mode)
    )


def _first_number(result: ResultFolder, mode: str) -> int | None:
    """That of the week's first day, in a mode of numbered days. None unless it is certain."""
    said = result.summary.options.get("week_starts")
    if not said or (largest := _largest(result, mode)) > DAYS_A_WEEK:
        return None
    least, stated = pc.min(result.labels(mode)).as_py(), said.partition("=")[2]
    possible = [n for n in ([int(stated)] if stated else (0, 1)) if n <= least and largest < n + DAYS_A_WEEK]
    return possible[0] if len(possible) == 1 else None


def mode_of_days(result: ResultFolder, among: Sequence[str] | None = None) -> str | None:
    """The mode that tells a count's day of the week, and if possible its hour. Births and months do not."""
    modes = [
        mode
        for mode in result.exported_modes
        if mode in (result.modes if among is None else among)
        and not (_is_of_births(result, mode) or is_of_months(result, mode))
    ]
    times = {time_of(result, mode): mode for mode in reversed(modes)}
    return next((times[time] for time in _OF_DAYS if time in times), None)


def has_the_dates(result: ResultFolder, mode: str) -> bool:
    """Whether the result's `dates` are from this mode's column, and not from that of an expiry, say."""
    summary = result.summary
    dated = summary.dated_by or next(
        (each for each in result.modes if summary.made_from(each)[1] or is_of_dates(result, each)), mode
    )
    columns = summary.made_from(mode)[0], _dating_column(result) or summary.made_from(dated)[0]
    own, theirs = (each.partition("+")[0].strip().lower() for each in columns)
    return own == theirs


def has_other_dates(result: ResultFolder, mode: str) -> bool:
    """Whether `--dated-by` names another column, which alone is the rows' clock."""
    return bool(_dating_column(result)) and not has_the_dates(result, mode)


def _dating_column(result: ResultFolder) -> str | None:
    """That of `--dated-by`. One that was only borrowed from other input may be none of this input's."""
    summary = result.summary
    if summary.dated_by and "dated_by" in summary.options.get("borrowed", ()):
        return summary.made_from(summary.dated_by)[0]
    return summary.options.get("dated_by")


def is_of_dates(result: ResultFolder, mode: str) -> bool:
    """Its labels are all new in another period."""
    return mode == calendar.UNREAD_DATES or _certain_time(result, mode) in ("date", "week", "month")


def is_of_months(result: ResultFolder, mode: str) -> bool:
    """Its dates, and those of the warm start, stand for months."""
    if mode not in result.exported_modes or _certain_time(result, mode) != "date":
        return False
    earlier = result.previous_factor(mode)
    both = [result.labels(mode), *([earlier[LABEL].combine_chunks()] if earlier else [])]
    return calendar.are_months(day for own in map(calendar.days_of, both) if own is not None for day in own)


def _certain_time(result: ResultFolder, mode: str) -> Time | None:
    if part := result.summary.made_from(mode)[1]:
        return part
    if mode not in result.exported_modes or result.shape[result.mode_index(mode)] > calendar.MOST_DATES:
        return None
    if calendar.days_of(labels := result.labels(mode)) is not None:
        return "date"
    return None if calendar.named_weekdays(labels) is None else "weekday"


def are_personal(result: ResultFolder, mode: str) -> bool:
    """Whether its dates are the riders' own, and so no calendar of the counts."""
    summary = result.summary
    return _is_of_births(result, mode) or (summary.has_personal_times and not summary.options.get("since"))


def _is_of_births(result: ResultFolder, mode: str) -> bool:
    """A day of birth is not the day of a count."""
    return not _BIRTH.isdisjoint(words_of(result.summary.made_from(mode)[0]))


def _tells_days(result: ResultFolder, mode: str) -> bool:
    is_of_days = _certain_time(result, mode) in _OF_DAYS or is_among(mode, "weekday day dow date")
    return is_of_days and not _is_of_births(result, mode)


def _largest(result: ResultFolder, mode: str) -> float:
    """Of labels that are a few whole numbers from 0. For any others it is infinite."""
    if result.shape[result.mode_index(mode)] > HOURS_A_WEEK:
        return np.inf
    labels = result.labels(mode)
    return (
        pc.max(labels).as_py() if pa.types.is_integer(labels.type) and pc.min(labels).as_py() >= 0 else np.inf
    )


def kind_of(result: ResultFolder, mode: str) -> Kind:
    size, time = result.shape[result.mode_index(mode)], time_of(result, mode)
    if size > MOST_IN_A_SERIES:
        return "top"
    if time == "hour-of-week":
        return "week"
    if time or is_of_dates(result, mode) or _is_in_order(result, mode):
        return "series"
    return "mix" if size <= MOST_IN_A_MIX and result.nonnegative else "top"


def _is_in_order(result: ResultFolder, mode: str) -> bool:
    labels = result.labels(mode)
    if not pa.types.is_integer(labels.type):
        return all(re.fullmatch(r"\d\d:\d\d(:\d\d)?", str(label)) for label in labels.to_pylist())
    if is_among(mode, "hour") and _largest(result, mode) < np.inf:
        return True
    if len(labels) <= MOST_IN_A_MIX or is_public_by_name(mode, ()):
        return False
    return is_among(mode, OF_TIME) or _is_smooth(result.matrix(mode)[pc.sort_indices(labels).to_numpy()])


def _is_smooth(rows: Array) -> bool:
    """By von Neumann's ratio, which is near 2 for rows in a random order."""
    return bool(np.square(np.diff(rows, axis=0)).sum() < np.square(rows - rows.mean(axis=0)).sum() / 2)


def label_text(label: Any, time: Time | None, numbering: Numbering = FROM_MONDAY) -> str:
    if not isinstance(label, int):
        return str(label).removesuffix("-01") if time == "month" else str(label)
    label = numbering.place(label, time)
    if time == "15min":
        return f"{label // 4:02d}:{label % 4 * 15:02d}"
    if time == "hour-of-week" and 0 <= label < HOURS_A_WEEK:
        day, hour = divmod(label, HOURS_A_DAY)
        return f"{DAYS[day]} {hour:02d}:00"
    if time == "weekday" and 0 <= label < DAYS_A_WEEK:
        return DAYS[int(label)]
    return f"{label:02d}:00" if time == "hour" else str(label)


def named(label: str, mode: str) -> str:
    """A bare number says nothing, so it gets its mode's name."""
    return f"{mode} {label}" if label.isdigit() else label


def plural(result: ResultFolder, mode: str) -> str:
    """`cards` for `card_id`. Modes of one noun keep their other words, or else their whole names."""
    for noun in (subject, _phrase):
        own, *others = (_many(noun(each)) for each in sorted(result.modes, key=lambda each: each != mode))
        if own and own not in others:
            return own
    return f"labels of {mode}"


def _phrase(mode: str) -> str:
    """`start station` for `start_station_id` and for `station_start`."""
    noun, words = subject(mode), words_of(mode)
    others = [word for word in words if word not in (noun, "id")]
    return " ".join([*others, noun]) if noun and "of" not in words else ""


def _many(noun: str) -> str:
    if noun in ("", "mode") or not noun.isascii():
        return ""
    return noun if noun.endswith("s") else f"{noun}s"


def unit(result: ResultFolder) -> str | None:
    """What the weights count, where they add up to the input's total."""
    if not result.summary.has_counts:
        return None
    is_transit = any(is_among(mode, "station stop fare") for mode in result.modes)
    return "taps" if is_transit and result.summary.value in (None, "count", "value", "taps") else "counts"
