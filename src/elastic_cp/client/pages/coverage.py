"""What a result was fitted to: its dates, and the days that are missing. Files' names may be people's."""

import datetime
import itertools
from dataclasses import dataclass

import msgspec
import numpy as np

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import DAYS, has_the_dates, hours_at, mode_of_days, time_of
from elastic_cp.client.results.summary import stand_for_months
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import (
    CLOCK_PARTS,
    DAY_NAMES,
    DAYS_A_WEEK,
    EPOCH,
    HOURS_A_DAY,
    date_of,
    day_of,
    days_of,
)
from elastic_cp.tensor.input.columns.timestamps import DAY_S, time_labels
from elastic_cp.tensor.labelling.left_out import among

MOST_NAMES = 14
NEGLIGIBLE = 1e-6


@dataclass(frozen=True)
class Coverage:
    dates: str | None
    missing: list[str]
    more_missing: int


def coverage(result: ResultFolder, shown: list[str], all_dates: list[datetime.date]) -> Coverage:
    """`all_dates` has those that are kept back too. A few gaps among them are named by weekday alone."""
    mode = days if (days := mode_of_days(result)) in shown else None
    summary = result.summary
    dates = sorted(summary.dates or _labelled_dates(result, mode))
    is_own = days is not None and has_the_dates(result, days)
    known = dates or sorted(all_dates * is_own or _labelled_dates(result, days))
    closed = msgspec.convert(summary.options.get("closed") or (), set[datetime.date])
    closed |= _filtered_out(result, known)
    gaps = [] if stand_for_months(known) else [date for date in _gaps(known) if date not in closed]
    empty = _empty_weekdays(result, mode, dates) - {date.weekday() for date in _near(closed, known)}
    if dates:
        named, empty = list(map(_written, gaps)), empty - {date.weekday() for date in gaps}
    else:
        named = [f"a {DAY_NAMES[date.weekday()]}" for date in gaps if date.weekday() not in empty]
        named *= len(gaps) <= MOST_NAMES
    missing = [*named, *(DAY_NAMES[day] for day in sorted(empty))]
    more_missing = max(0, len(missing) - MOST_NAMES)
    return Coverage(period(dates), missing[:MOST_NAMES], more_missing)


def _filtered_out(result: ResultFolder, dates: list[datetime.date]) -> set[datetime.date]:
    """Within a week of `dates`: those that a `--where` on the calendar leaves out."""
    summary = result.summary
    if not (dates and summary.dated_by):
        return set()
    days = np.arange(day_of(dates[0]) - DAYS_A_WEEK, day_of(dates[-1]) + DAYS_A_WEEK)
    is_out, column = np.zeros(len(days), np.bool_), summary.made_from(summary.dated_by)[0].lower()
    for own in summary.reading().where:
        part = own.time_part or "date"
        if own.name.lower() in (column, f"{column}:{part}") and part not in CLOCK_PARTS:
            # Once its labels are stripped, any date may have been left out.
            is_out |= own.listed is None or among(time_labels(days * DAY_S, part), own.listed) != own.keeps
    return set(map(date_of, days[is_out].tolist()))


def _near(closed: set[datetime.date], dates: list[datetime.date]) -> list[datetime.date]:
    """`--closed` may be a whole year's list."""
    week = datetime.timedelta(DAYS_A_WEEK)
    return [date for date in closed if dates and dates[0] - week < date < dates[-1] + week]


def _gaps(dates: list[datetime.date]) -> list[datetime.date]:
    return [
        earlier + datetime.timedelta(days)
        for earlier, later in itertools.pairwise(sorted(dates))
        for days in range(1, (later - earlier).days)
    ]


def period(dates: list[datetime.date]) -> str | None:
    return " to ".join(dict.fromkeys(map(_written, dates[:1] + dates[-1:]))) or None


def _labelled_dates(result: ResultFolder, mode: str | None) -> list[datetime.date]:
    """Dates that were stored as text or numbers are only labels to the reader."""
    days = days_of(result.labels(mode)) if mode else None
    return [] if days is None else [EPOCH + datetime.timedelta(day) for day in days.tolist()]


def _empty_weekdays(result: ResultFolder, mode: str | None, dates: list[datetime.date]) -> set[int]:
    """A week's first or last day leaves no gap between dates, and many inputs have no dates."""
    time = time_of(result, mode) if mode else None
    if not mode or not time or time == "date" or (hours := hours_at(result, mode)) is None:
        return set()
    if dates and has_the_dates(result, mode):
        return set(range(DAYS_A_WEEK)) - {date.weekday() for date in dates}
    return set(range(DAYS_A_WEEK)) - set((hours[_have_counts(result, mode)] // HOURS_A_DAY).tolist())


def _have_counts(result: ResultFolder, mode: str) -> Array:
    """Under most losses an empty label's row only tends to zero, and under a log link not even that."""
    if unused := result.summary.unused_labels.get(mode):
        return np.isin(result.labels(mode).to_numpy(), unused, invert=True)
    sizes = np.abs(result.matrix(mode)) @ np.abs(result.weights)
    return np.asarray(sizes > NEGLIGIBLE * sizes.max())


def _written(date: datetime.date) -> str:
    return f"{DAYS[date.weekday()]} {date.isoformat()}"
