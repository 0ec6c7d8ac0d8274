"""Which sums by day and label a result keeps, shares and hands on.

Rules:
- No table has an axis of riders. Sums by day go wherever the result's dates go, and so do all its sums.
- A warm start is handed the whole days of the last eight weeks, unless its own period has enough of them.
- A copy that is shared has one mode in a table, and no label by the hour, since finer cells can show a trip.
"""

from collections.abc import Collection
from datetime import date

import msgspec
import numpy as np
from msgspec.structs import replace

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.observed import folding_of
from elastic_cp.client.results.privacy import are_riders
from elastic_cp.client.results.sum_files import EARLIER, OWN
from elastic_cp.client.results.summary import Summary
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, HOURS_A_DAY, day_of, weekdays_of
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import InputOptions
from elastic_cp.tensor.sums.outages import with_outages
from elastic_cp.tensor.sums.tables import DAY, HOUR, TIME, Sums, Table, joined, total

HISTORY_DAYS = 7 * DAYS_A_WEEK
"""With a week of its own, a result then has as many weeks as the documented window."""


def as_exported(sums: Sums, summary: Summary) -> Sums:
    """From the nodes' sums. `summary` still has its list of outages."""
    sums = sums.without(axis for axis in sums.labels if axis not in TIME and are_riders(axis))
    if HOUR in sums.labels and not sums.labels[HOUR].values.any():  # The input has only dates.
        sums = sums.without([HOUR])
    sums = replace(
        sums, labels={axis: own if axis in TIME else own.as_text() for axis, own in sums.labels.items()}
    )
    if DAY in sums.labels:
        sums = sums.among({DAY: joined(DAY, [sums.labels[DAY], _days(summary.dates)])})
    if summary.unknown_in and (folding := folding_of(summary)):
        options = msgspec.convert(summary.options, InputOptions)
        sums = with_outages(sums, summary.unknown_in, options, folding.period if folding.is_timed else None)
    return sums


def without_modes(sums: Sums | None, omitted: Collection[str], has_dates: bool) -> Sums | None:
    return sums.without(omitted) if sums and (has_dates or DAY not in sums.labels) else None


def for_a_copy(sums: Sums) -> Sums:
    time = tuple(axis for axis in TIME if axis in sums.labels)
    modes = [axis for axis in sums.labels if axis not in TIME]
    return sums.only([time, *((*time[:1], mode) for mode in modes), *((mode,) for mode in modes)])


def to_hand_on(result: ResultFolder, since: date | None, until: date | None) -> Sums | None:
    """For a warm start with this period."""
    summary, origin = result.summary, result.summary.warm_start
    if since and until and summary.dated_by and has_own_past([since, until], summary.dates):
        return None
    if (sums := whole_days(result)) is None or not len(sums.labels.get(DAY, ())):
        return sums
    older, own = result.sums(EARLIER), sums.labels[DAY].values
    if not (older and origin) or origin.read_differently or origin.unchecked:
        return sums
    if older.withheld or sums.withheld or list(older.labels) != list(sums.labels):
        return sums
    is_kept = (older.labels[DAY].values < own[0]) & (older.labels[DAY].values > own[-1] - HISTORY_DAYS)
    return total([sums, _on_days(older, is_kept)]).narrowed() if is_kept.any() else sums


def whole_days(result: ResultFolder) -> Sums | None:
    """Its own sums, without the dates that are closed or partial. Hours that an end may lack are unknown."""
    summary, sums = result.summary, result.sums(OWN)
    if sums is None or DAY not in sums.labels:
        return sums
    days, whole = (
        sums.labels[DAY].values,
        {*summary.dates}.difference(summary.partial_dates, summary.slight_dates),
    )
    kept = _on_days(sums, np.isin(days, _days(whole).values))
    if summary.slight_dates and min(summary.dates) in whole:  # That night completes the first date.
        night = _on_days(sums, days == day_of(summary.slight_dates[0]))
        night = replace(night, labels=night.labels | {DAY: _days([min(whole)])})
        kept = total([kept, night])
    lacking = np.array([own for _, own in summary.weekday_hours] or [0] * DAYS_A_WEEK)
    if not (lacking := lacking[weekdays_of(kept.labels[DAY].values)]).any():
        return kept
    kept = kept.among({HOUR: Labels(np.arange(HOURS_A_DAY))})
    is_cut = Table(TIME, (lacking[:, None] >> np.arange(HOURS_A_DAY)) & 1)

    def marked(table: Table) -> Table:
        own = is_cut.over(tuple(axis for axis in TIME if axis in table.axes)).values > 0
        own = np.broadcast_to(own[(..., *[None] * (table.values.ndim - own.ndim))], table.values.shape)
        return replace(table, unknown=own if table.unknown is None else own | table.unknown)

    return replace(kept, tables=tuple(map(marked, kept.tables)))


def has_own_past(dates: Collection[date], earlier: Collection[date]) -> bool:
    """Whether a period is a window that has moved on, with a week before its newest."""
    if not (dates and earlier):
        return False
    overlaps = min(dates) <= max(earlier) and min(earlier) <= max(dates)
    return overlaps and (max(dates) - min(dates)).days >= 2 * DAYS_A_WEEK - 1


def _on_days(sums: Sums, is_kept: Array) -> Sums:
    return sums.only(table.axes for table in sums.tables if DAY in table.axes).taken(
        DAY, np.flatnonzero(is_kept)
    )


def _days(dates: Collection[date]) -> Labels:
    return Labels(np.array(sorted(map(day_of, dates)), np.int64))
