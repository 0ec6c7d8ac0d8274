"""How many Mondays, Tuesdays and so on a warm result's two periods had, and what follows from that alone."""

import datetime
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from elastic_cp.client.results.comparison import Comparison, compare
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import has_the_dates, hours_at, mode_of_days
from elastic_cp.client.results.summary import (
    Origin,
    Summary,
    count_weekdays,
    may_end_within_a_day,
    stand_for_months,
)
from elastic_cp.model.block import Array
from elastic_cp.tensor.days import calendar
from elastic_cp.tensor.days.calendar import DAY_NAMES, DAYS_A_WEEK, HOURS_A_DAY
from elastic_cp.tensor.days.period import cut_weekdays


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

    def scales(self, rank: int) -> Array:
        """What each earlier component's count is multiplied by."""
        return self.growth if self.unequal and self.growth is not None else np.ones(rank)

    def scales_at(self, hours: Array) -> Array:
        """The same for these hours, counted from a Monday's midnight."""
        ratios = self.now / self.before if self.is_scaled else np.ones(DAYS_A_WEEK)
        return np.asarray(ratios[hours // HOURS_A_DAY % DAYS_A_WEEK])


def periods(result: ResultFolder, shown: Summary) -> Periods:
    """`shown` lacks the dates that are kept back. They still count if they are those of the mode of days."""
    mode, is_own, summary, origin = _records(result, shown)
    if stand_for_months([*summary.dates, *origin.dates]):
        return Periods(np.ones(DAYS_A_WEEK), np.ones(DAYS_A_WEEK), None)
    if (
        summary.may_be_cut
        or origin.may_be_cut
        or cut_weekdays(summary.weekday_hours, origin.weekday_hours)
        or cut_weekdays(origin.weekday_hours, summary.weekday_hours)
        or (not origin.weekdays and may_end_within_a_day(origin.dates))
    ):
        return Periods(np.ones(DAYS_A_WEEK), np.ones(DAYS_A_WEEK), None, are_countable=False)
    compared = compare(result, mode) if mode else None
    counts = summary.weekdays, origin.weekdays or _spanned(origin.dates)
    if not (is_own and all(counts)) and compared and compared.time == "date":
        counts, is_own = (_dated(compared, compared.now), _dated(compared, compared.before)), True
    known = np.array([each or [0] * DAYS_A_WEEK for each in counts])
    now, before = np.where(known.all(axis=0), known, 1)
    if mode and is_own:
        return Periods(now, before, _growth(result, mode, now / before))
    ratios = np.unique((now / before)[known.any(axis=0)])
    is_even = len(ratios) == 1 and dates_tell_length(result)
    return Periods(now, before, np.full(result.rank, ratios[0]) if is_even else None)


def dates_tell_length(result: ResultFolder) -> bool:
    """Where no mode of days has the result's dates: whether they are still its period's, and not births."""
    summary = result.summary
    if summary.options.get("dated_by") and not summary.dated_by:
        return True
    part = summary.made_from(summary.dated_by)[1] if summary.dated_by else None
    return part in (*calendar.PARTS_OF_A_DAY, "week", "month") or stand_for_months(summary.dates)


def extremes(result: ResultFolder, shown: Summary) -> tuple[Periods | None, Periods | None]:
    """Beside a cut: the least that the calendar can give, and the most. None where there is no such bound."""
    mode, is_own, summary, origin = _records(result, shown)
    now = _bounds(summary, summary.weekdays, origin)
    before = _bounds(origin, origin.weekdays or _spanned(origin.dates), summary)
    if now is None or before is None:
        return None, None

    def under(now: Array, before: Array, pick: Callable[[Array], float]) -> Periods:
        ratios = np.divide(now, before, out=np.ones(DAYS_A_WEEK), where=before > 0)
        growth = _growth(result, mode, ratios) if mode and is_own else None
        if growth is None:
            ratios, growth = np.full(DAYS_A_WEEK, pick(ratios)), np.full(result.rank, pick(ratios))
        return Periods(ratios, np.ones(DAYS_A_WEEK), growth)

    has_a_most = not ((now[1] > 0) & (before[0] == 0)).any()
    return under(now[0], before[1], np.min), under(now[1], before[0], np.max) if has_a_most else None


def _records(result: ResultFolder, shown: Summary) -> tuple[str | None, bool, Summary, Origin]:
    """The mode of days, whether the dates are its own, and what is known of the two periods."""
    mode = mode_of_days(result)
    is_own = bool(mode and has_the_dates(result, mode))
    summary = result.summary if is_own else shown
    assert summary.warm_start is not None
    return mode, is_own, summary, summary.warm_start


def _bounds(own: Summary | Origin, counts: list[int], other: Summary | Origin) -> Array | None:
    """By weekday, the whole dates and all dates. Where no cut was recorded, one may be at either end."""
    if own.weekday_bounds:
        bounds = np.transpose(own.weekday_bounds)
    elif counts:
        bounds = np.array([counts, counts])
        if own.may_be_cut or may_end_within_a_day(own.dates):
            ends = [min(own.dates).weekday(), max(own.dates).weekday()] if own.dates else range(DAYS_A_WEEK)
            np.subtract.at(bounds[0], list(ends), 1)
    else:
        return None
    bounds[0, cut_weekdays(own.weekday_hours, other.weekday_hours)] = 0
    return np.asarray(bounds.clip(0))


def _growth(result: ResultFolder, mode: str, ratios: Array) -> Array | None:
    """By component, from `ratios` by weekday."""
    if compared := compare(result, mode):
        hours = compared.hours()
        return (
            None if hours is None else _mean_by(compared.before, ratios[hours // HOURS_A_DAY % DAYS_A_WEEK])
        )
    # The long mode's earlier rows are not kept.
    if not ratios.all() or (hours := hours_at(result, mode)) is None:
        return None
    return 1 / _mean_by(result.matrix(mode), 1 / ratios[hours // HOURS_A_DAY % DAYS_A_WEEK])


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
