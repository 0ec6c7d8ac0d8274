"""Scales an earlier period to the input's length, where no mode tells the days but both have dates."""

from collections.abc import Iterable

import msgspec
import numpy as np

from elastic_cp.client.anomalies.days import NAME_THE_PERIOD, DaysLeftOut
from elastic_cp.client.changes.weeks import UNUSUAL
from elastic_cp.client.notes import warn
from elastic_cp.client.results.counts import OF_A_DAY, UNKNOWN_LENGTHS
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.summary import stand_for_months
from elastic_cp.model.block import Array
from elastic_cp.tensor.days import calendar
from elastic_cp.tensor.days.calendar import day_of, weekday_bounds
from elastic_cp.tensor.days.period import period_of
from elastic_cp.tensor.margins import Margin
from elastic_cp.tensor.source import InputOptions


def length_ratio(margin: Margin, options: InputOptions, result: ResultFolder) -> float:
    """1 if a length is not known. With partial days, the possible ratio that is nearest the totals'."""
    summary, period = result.summary, period_of(margin.days, options, margin.seen)
    now = np.array(weekday_bounds(period.days, period.slight_days, period.partial_days))
    before = np.array(summary.weekday_bounds or [(count, count) for count in summary.weekdays])
    fitted = msgspec.convert(summary.options, InputOptions)
    if is_named := bool(not summary.dates and fitted.since and fitted.until):
        closed = margin.seen.skipped_days if margin.applied is not None else ()  # A dataset has its own.
        now, before = now if now.size else _named_days(options, closed), _named_days(fitted)
    ratio = float(margin.sums.sum() / result.weights.sum())
    if not (now.size and before.size and (is_named or dates_tell_length(result))):
        is_cut = margin.applied is not None or any(own.since or own.until for own in (options, fitted))
        is_cut = is_cut and abs(ratio - 1) > OF_A_DAY
        if is_cut or not 1 / UNUSUAL < ratio < UNUSUAL:
            taken = "only their shares are compared" if is_cut else "they are taken to be"
            warn(
                f"{UNKNOWN_LENGTHS}, so {taken}; name both ends of each with --since and --until",
                DaysLeftOut,
                4,
            )
        return ratio if is_cut else 1.0
    least, most = now.sum(axis=0).clip(1) / before.sum(axis=0).clip(1)[::-1]
    if least < most:
        subject = "the input" if period.partial_days else "the earlier period"
        note = f"an end of {subject} may not be a whole day, so its length is not certain; {NAME_THE_PERIOD}"
        warn(note, DaysLeftOut, 4)
    elif not (stand_for_months(summary.dates) or np.allclose(now, most * before)):
        note = "the periods have other shares of the weekdays, which no mode tells apart; compare whole weeks"
        warn(note, DaysLeftOut, 4)
    return float(np.clip(ratio, least, most))


def _named_days(options: InputOptions, closed: Iterable[int] = ()) -> Array:
    """As `weekday_bounds`. Empty unless both ends are named."""
    days = range(day_of(options.since), day_of(options.until) + 1) if options.since and options.until else ()
    return np.array(weekday_bounds(sorted({*days} - {*closed, *map(day_of, options.closed or ())}), (), ()))


def dates_tell_length(result: ResultFolder) -> bool:
    """Where no mode of days has the result's dates: whether they are still its period's, and not births."""
    summary = result.summary
    if summary.options.get("dated_by") and not summary.dated_by:
        return True
    part = summary.made_from(summary.dated_by)[1] if summary.dated_by else None
    return part in (*calendar.PARTS_OF_A_DAY, "week", "month") or stand_for_months(summary.dates)
