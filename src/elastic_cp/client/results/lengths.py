"""How long two periods are beside each other, where no mode tells their days apart.

`changes` needs them to be equally long. `anomalies` scales the earlier one. Both ask here.
"""

from collections.abc import Iterable

import msgspec
import numpy as np

from elastic_cp.client.changes.period import CannotTell
from elastic_cp.client.changes.weeks import UNUSUAL
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.kept_sums import whole_days
from elastic_cp.client.results.summary import Origin, Summary, stand_for_months
from elastic_cp.model.block import Array
from elastic_cp.tensor.days import calendar
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, day_of, weekday_bounds, weekdays_of
from elastic_cp.tensor.days.period import period_of
from elastic_cp.tensor.margins import Margin
from elastic_cp.tensor.source import InputOptions
from elastic_cp.tensor.sums.tables import DAY

OF_A_DAY = 0.1
"""Of a week's total."""
NAME_THE_PERIOD = "name the period with --since and --until"
_UNKNOWN = "the totals differ, and nothing tells whether the periods are equally long"


def require_like_lengths(summary: Summary, earlier: Summary | Origin) -> None:
    now, before = summary.ends, earlier.ends if isinstance(earlier, Summary) else earlier.dates
    if summary.has_personal_times or stand_for_months(summary.dates):
        return
    advice = "which no mode tells apart; fit a part of the column of dates as a mode"
    if summary.weekdays and earlier.weekdays:
        is_unlike = summary.weekdays != earlier.weekdays or summary.may_be_cut or earlier.may_be_cut
    else:
        is_unlike = bool(now and before) and now[1] - now[0] != before[1] - before[0]
    if is_unlike:
        raise CannotTell(f"the periods have other days, {advice}")
    if now and before and now != before and now[0] < before[1] and before[0] < now[1]:
        raise CannotTell(f"the periods overlap, and share days {advice}")
    is_cut = _is_cut(summary) or bool(before) or (isinstance(earlier, Summary) and _is_cut(earlier))
    differ = summary.has_counts and abs(sum(summary.weights) / sum(earlier.weights) - 1) > OF_A_DAY
    if is_cut and differ and not (now and before):
        raise CannotTell(f"{_UNKNOWN}; {NAME_THE_PERIOD} in both")


def length_ratio(margin: Margin, options: InputOptions, result: ResultFolder) -> tuple[float, str | None]:
    """Of an input to a result. With partial days, the possible one nearest the totals'. And any doubt."""
    summary, period = result.summary, period_of(margin.days, options, margin.seen)
    ratio = float(margin.sums.sum() / result.weights.sum())
    now = np.array(weekday_bounds(period.days, period.slight_days, period.partial_days))
    before = np.array(summary.weekday_bounds or [(count, count) for count in summary.weekdays])
    fitted = msgspec.convert(summary.options, InputOptions)
    if is_named := bool(not summary.dates and fitted.since and fitted.until):
        closed = margin.seen.skipped_days if margin.applied is not None else ()  # A dataset has its own.
        now, before = now if now.size else _named_days(options, closed), _named_days(fitted)
    if not (now.size and before.size and (is_named or _dates_tell_length(summary))):
        is_cut = _is_cut(summary) or options.since or options.until or margin.applied is not None
        if is_cut and abs(ratio - 1) > OF_A_DAY:
            return ratio, f"{_UNKNOWN}, so only their shares are compared; {NAME_THE_PERIOD} in both"
        is_far = not 1 / UNUSUAL < ratio < UNUSUAL
        return 1.0, f"{_UNKNOWN}, so they are taken to be; {NAME_THE_PERIOD} in both" if is_far else None
    (least, most), note = now.sum(axis=0).clip(1) / before.sum(axis=0).clip(1)[::-1], None
    if least < most:
        subject = "the input" if period.partial_days else "the earlier period"
        note = f"an end of {subject} may not be a whole day, so its length is not certain; {NAME_THE_PERIOD}"
    elif not (stand_for_months(summary.dates) or np.allclose(now, most * before)):
        note = "the periods have other shares of the weekdays, which no mode tells apart; compare whole weeks"
        least = most = _by_weekdays(now[:, 1], before[:, 1], margin, result) or most
    return float(np.clip(ratio, least, most)), note


def _by_weekdays(now: Array, before: Array, margin: Margin, result: ResultFolder) -> float | None:
    """From so many of each weekday, each as busy as in a period that has them all."""
    known, sums = [{day: own.amount for day, own in margin.days}], whole_days(result)
    if sums and (by_day := sums.over(DAY)) is not None:
        known.insert(0, dict(zip(sums.labels[DAY].to_list(), by_day.tolist(), strict=True)))
    for amounts in known:
        weekdays = weekdays_of(np.array(list(amounts), int))
        if (days := np.bincount(weekdays, minlength=DAYS_A_WEEK))[now + before > 0].all():
            rates = np.bincount(weekdays, list(amounts.values()), DAYS_A_WEEK) / days.clip(1)
            return float(now @ rates / (before @ rates or np.inf))
    return None


def _is_cut(summary: Summary) -> bool:
    """Whether its period is whatever part of a longer input there was."""
    return bool(summary.dataset or summary.options.get("since") or summary.options.get("until"))


def _named_days(options: InputOptions, closed: Iterable[int] = ()) -> Array:
    """As `weekday_bounds`. Empty unless both ends are named."""
    days = range(day_of(options.since), day_of(options.until) + 1) if options.since and options.until else ()
    return np.array(weekday_bounds(sorted({*days} - {*closed, *map(day_of, options.closed or ())}), (), ()))


def _dates_tell_length(summary: Summary) -> bool:
    """Where no mode of days has the result's dates: whether they are still its period's, and not births."""
    if summary.options.get("dated_by") and not summary.dated_by:
        return True
    part = summary.made_from(summary.dated_by)[1] if summary.dated_by else None
    return part in (*calendar.PARTS_OF_A_DAY, "week", "month") or stand_for_months(summary.dates)
