"""How many Mondays, Tuesdays and so on a warm result's two periods had, and what follows from that alone."""

import datetime
from dataclasses import dataclass

import numpy as np

from elastic_cp.client.results.comparison import Comparison, compare
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import has_the_dates, mode_of_days, time_of
from elastic_cp.client.results.summary import Summary, count_weekdays, may_end_within_a_day
from elastic_cp.model.block import Array
from elastic_cp.tensor import calendar
from elastic_cp.tensor.calendar import DAY_NAMES, DAYS_A_WEEK, HOURS_A_DAY


@dataclass(frozen=True)
class Periods:
    now: Array
    before: Array
    """By weekday. Both are 1 for one that either lacks, so that its counts show as new or gone."""
    growth: Array | None
    """What the calendar alone multiplies each earlier component by. None if no mode tells their days."""
    are_countable: bool = True
    """False if either may have only a part of some day. Nothing is scaled then, and days are not compared."""

    @property
    def unequal(self) -> list[tuple[str, int, int]]:
        return [each for each in zip(DAY_NAMES, self.now, self.before, strict=True) if each[1] != each[2]]

    @property
    def is_scaled(self) -> bool:
        return bool(self.unequal) and self.growth is not None


def periods(result: ResultFolder, shown: Summary, *, roughly: bool = False) -> Periods:
    """`shown` lacks the dates that are kept back. They still count if they are those of the mode of days.

    With `roughly`, a part of a day counts as a whole one or as none.
    """
    mode = mode_of_days(result)
    is_own = bool(mode and has_the_dates(result, mode))
    summary = result.summary if is_own else shown
    origin = summary.warm_start
    assert origin is not None
    if not roughly and (
        summary.may_be_cut
        or origin.may_be_cut
        or calendar.is_cut(summary.weekday_hours, origin.weekday_hours)
        or calendar.is_cut(origin.weekday_hours, summary.weekday_hours)
        or (not origin.weekdays and may_end_within_a_day(origin.dates))
    ):
        return Periods(np.ones(DAYS_A_WEEK), np.ones(DAYS_A_WEEK), None, are_countable=False)
    compared = compare(result, mode) if mode else None
    counts = summary.weekdays, origin.weekdays or _spanned(origin.dates)
    if not (is_own and all(counts)) and compared and compared.time == "date":
        counts, is_own = (_dated(compared, compared.now), _dated(compared, compared.before)), True
    known = np.array([each or [0] * DAYS_A_WEEK for each in counts])
    now, before = np.where(known.all(axis=0), known, 1)
    growth = None
    if is_own and compared and (hours := compared.hours()) is not None:
        growth = _mean_by(compared.before, (now / before)[hours // HOURS_A_DAY % DAYS_A_WEEK])
    elif is_own and mode and not compared:  # The long mode's earlier rows are not kept.
        time = time_of(result, mode)
        if time and (hours := calendar.hours_of(result.labels(mode), time)) is not None:
            growth = 1 / _mean_by(result.matrix(mode), (before / now)[hours // HOURS_A_DAY % DAYS_A_WEEK])
    return Periods(now, before, growth)


def _mean_by(rows: Array, values: Array) -> Array:
    sums = np.abs(rows).sum(axis=0, dtype=np.float64)
    return np.asarray(np.divide(values @ np.abs(rows), sums, out=np.ones_like(sums), where=sums > 0))


def _spanned(ends: list[datetime.date]) -> list[int]:
    """An earlier release recorded only the first date and the last."""
    days = range((ends[-1] - ends[0]).days + 1 if ends else 0)
    return count_weekdays([ends[0] + datetime.timedelta(day) for day in days], are_whole=False)


def _dated(dates: Comparison, rows: Array) -> list[int]:
    if (hours := dates.hours()) is None:
        return []
    weekdays = hours[rows.any(axis=1)] // HOURS_A_DAY % DAYS_A_WEEK
    return [int(count) for count in np.bincount(weekdays, minlength=DAYS_A_WEEK)]
