"""Which sums by day and label a result keeps, shares and hands on.

Rules:
- No table has an axis of riders. Sums by day go with the mode that gave the result its dates.
- A warm start is handed the whole days of the last eight weeks, unless its own period has enough of them.
- A shared copy sums a label by day or by hour, and by nothing else, since finer cells can show a trip.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from datetime import date, timedelta

import msgspec
import numpy as np
from msgspec.structs import replace

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.layout import EARLIER, OWN
from elastic_cp.client.results.modes import are_personal, has_other_dates, time_of
from elastic_cp.client.results.odd_hours import night_to_come
from elastic_cp.client.results.summary import Origin, Summary, stand_for_months
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import (
    DAYS_A_WEEK,
    HOURS_A_DAY,
    are_months,
    date_of,
    day_of,
    days_of,
    weekdays_of,
)
from elastic_cp.tensor.days.incomplete import Incomplete
from elastic_cp.tensor.factor_files import matched
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.labelling.users import HANDFUL
from elastic_cp.tensor.source import InputOptions
from elastic_cp.tensor.sums.busiest import LEAST_ROWS_A_WEEK
from elastic_cp.tensor.sums.outages import with_outages
from elastic_cp.tensor.sums.tables import DAY, HOUR, TIME, WHOLE_INPUT, Sums, Table, joined, merged, total

HISTORY_DAYS = 7 * DAYS_A_WEEK
"""With a week of its own, a result then has as many weeks as the documented window."""
LASTING = timedelta(weeks=12)
"""Before a period. A later comparison may lack its list of outages, so these weeks count as compared."""
LEAST_CUT = 0.02
"""Of a day's counts."""
FEW_ROWS = 0.001
"""Of a period's. If more were erased or undated, the weeks before it are handed on no further."""


def as_exported(sums: Sums, summary: Summary) -> Sums:
    """From the nodes' sums. `summary` still has its list of outages."""
    sums = sums.without(summary.rider_modes)
    if HOUR in sums.labels and not sums.labels[HOUR].values.any():  # The input has only dates.
        sums = sums.without([HOUR])
    sums = replace(
        sums, labels={axis: own if axis in TIME else own.as_text() for axis, own in sums.labels.items()}
    )
    if DAY in sums.labels:
        sums = sums.among({DAY: joined(DAY, [sums.labels[DAY], _days(summary.dates)])})
    if not summary.unknown_in:
        return sums
    return _marked(sums, summary, summary.ends, [own - LASTING for own in summary.ends[:1]])


def facing(sides: Sequence[tuple[Sums, Sequence[date]]], lists: Sequence[Summary]) -> list[Sums]:
    """Two periods' sums, each given with its ends, marked for the outages that only both together show.

    One may have lasted through all of its own weeks, or left its period without a route's name.
    """
    dated = [
        list(map(date_of, own.labels[DAY].values.tolist())) if DAY in own.labels else ends
        for own, ends in sides
    ]
    found = [own for own, _ in sides]
    for summary in lists:
        found = [_marked(found[at], summary, dated[at], dated[1 - at], sides[1 - at][0]) for at in (0, 1)]
    return found


def _marked(
    sums: Sums, summary: Summary, ends: Sequence[date], span: Sequence[date], other: Sums | None = None
) -> Sums:
    options = msgspec.convert(summary.options, InputOptions)
    if not (summary.unknown_in and options.unknown and options.unknown.packed):
        return sums
    return with_outages(sums, summary.unknown_in, options, ends, span, other)


def respelled(earlier: Sums, own: Sums) -> Sums:
    """With another period's spelling of each label that the warm start matches."""
    labels, busiest = dict(earlier.labels), dict(earlier.busiest)
    for mode in (axis for axis in labels if axis in own.labels and axis not in TIME):
        old, new = labels[mode].as_text().to_list(), own.labels[mode].as_text().to_list()
        places = matched(own.labels[mode], labels[mode]).tolist()
        spellings = {old[place]: label for label, place in zip(new, places, strict=True) if place >= 0}
        labels[mode] = Labels.from_strings([spellings.get(label, label) for label in old])
        if mode in busiest:
            busiest[mode] = {spellings.get(label, label): most for label, most in busiest[mode].items()}
    return replace(earlier, labels=labels, busiest=busiest)


def shared(found: Mapping[str, Sums], whole: Summary, summary: Summary) -> dict[str, Sums]:
    """By whose they are, for the copy of a `whole` result that has this `summary`.

    Where its dates are kept back but not its weekdays, its whole days are moved to 1970.
    """
    origin, kept = summary.warm_start, dict[str, Sums]()
    first = min(
        (own.labels[DAY].values.min(initial=day_of(date.max)) for own in found.values() if DAY in own.labels),
        default=0,
    )
    for whose, sums in found.items():
        has_lost_dates = bool(whole.dates and not summary.dates)
        if whose == EARLIER:
            if not (origin and whole.warm_start):
                continue
            has_lost_dates |= bool(whole.warm_start.dates and not origin.dates)
        if DAY in sums.labels and not (summary.dates or summary.weekday_counts) and summary.omitted_modes:
            continue
        if DAY in sums.labels and has_lost_dates:
            if stand_for_months(whole.dates) or whole.has_personal_times:
                dimmed = {0: max(sums.dimmed.values(), default=0.0)}
                kept[whose] = replace(sums.without([*TIME, *summary.omitted_modes]), dimmed=dimmed)
                continue
            sums = _whole_days(sums, whole) if whose == OWN else sums
            shift = int(first) // DAYS_A_WEEK * DAYS_A_WEEK
            dimmed = {day - shift: own for day, own in sums.dimmed.items()}
            sums = replace(
                sums, labels=sums.labels | {DAY: Labels(sums.labels[DAY].values - shift)}, dimmed=dimmed
            )
        kept[whose] = sums.without(summary.omitted_modes)
    return kept


def for_a_copy(sums: Sums) -> Sums:
    time = tuple(axis for axis in TIME if axis in sums.labels)
    modes = [axis for axis in sums.labels if axis not in TIME]
    return sums.only([time, *((axis, mode) for axis in time for mode in modes), *((mode,) for mode in modes)])


def with_cover(sums: Sums, mode: str, is_hidden: Array, worth: float) -> Array:
    """The totals less the shown labels give the hidden ones. If a handful may make those, more are hidden.

    They are the least busy that have rows on the same days and hours. `worth` is a row's value.
    """
    if (totals := sums.over(mode)) is None:
        return is_hidden
    totals, weeks = np.abs(totals), len(sums.labels.get(DAY, ())) / DAYS_A_WEEK
    most = max(LEAST_ROWS_A_WEEK * max(1, weeks) * worth, *sums.busiest.get(WHOLE_INPUT, {"": 0}).values())
    if not 0 < totals[is_hidden].sum() <= (HANDFUL - 1) * most:
        return is_hidden
    by_time = (own for axis in TIME if (own := sums.over(mode, axis)) is not None)
    has_rows, is_hidden = np.column_stack([totals, *by_time]) != 0, is_hidden.copy()
    is_bare = has_rows[is_hidden].any(axis=0)
    while (covered := (has_rows & is_bare).sum(axis=1) * ~is_hidden).any():
        cover = np.argmax(covered / totals.clip(1e-30))
        is_hidden[cover], is_bare = True, is_bare & ~has_rows[cover]
    return is_hidden


def blurred(sums: Sums) -> Sums:
    """The busiest card's counts are one rider's. They become powers of two, none within a person's reach."""

    def bound(count: float) -> float:
        return float(2 ** math.ceil(math.log2(max(count, LEAST_ROWS_A_WEEK))))

    listed = {axis: sums.labels[axis].as_text().to_list() for axis in sums.busiest if axis in sums.labels}
    busiest = {
        axis: {label: bound(own.get(label, 0)) for label in listed.get(axis, own)}
        for axis, own in sums.busiest.items()
    }
    return replace(sums, busiest=busiest)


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
    if (
        _has_lacked_rows(summary, origin)
        or older.withheld
        or sums.withheld
        or list(older.labels) != list(sums.labels)
    ):
        return sums
    is_kept = (older.labels[DAY].values < own[0]) & (older.labels[DAY].values > own[-1] - HISTORY_DAYS)
    if not is_kept.any():
        return sums
    busiest = merged(sums.busiest, older.busiest, lambda new, old: new + old * float(is_kept.mean()))
    return replace(total([sums, _on_days(older, is_kept)]).narrowed(), busiest=busiest)


def _has_lacked_rows(summary: Summary, origin: Origin) -> bool:
    """Of the weeks before its warm start's own, a comparison is told only of dated incomplete rows."""
    rows = origin.incomplete or Incomplete()
    lacking = rows.undated
    if origin.dataset and summary.dataset:
        lacking += summary.dataset.erased_rows.since(origin.dataset.erased_rows).rows
    return bool(rows.uncounted_days) or lacking > FEW_ROWS * (summary.nnz + summary.repeats)


def incomplete_to_hand_on(summary: Summary) -> Incomplete | None:
    """With the incomplete rows of the earlier days that it may hand on."""
    rows, older = summary.incomplete, summary.warm_start and summary.warm_start.incomplete
    if not (rows and older and summary.dates):
        return rows
    days = range(day_of(max(summary.dates)) - HISTORY_DAYS, day_of(min(summary.dates)))
    return replace(rows, by_day={day: own for day, own in older.by_day.items() if day in days} | rows.by_day)


def whole_dates(summary: Summary) -> set[date]:
    return {*summary.dates}.difference(summary.partial_dates, summary.slight_dates)


def whole_days(result: ResultFolder) -> Sums | None:
    """Its own sums, without the dates that are closed or partial. Hours that an end may lack are unknown."""
    summary, sums = result.summary, result.sums(OWN)
    if sums is None or DAY not in sums.labels:
        return sums and _by_labelled_dates(result, sums)
    if stand_for_months(summary.dates) or (summary.dated_by and are_personal(result, summary.dated_by)):
        return sums.without(TIME)
    return _whole_days(sums, summary) if summary.dates else sums


def _whole_days(sums: Sums, summary: Summary) -> Sums:
    days, whole = sums.labels[DAY].values, whole_dates(summary)
    whole -= _cut_ends(sums, summary, whole)
    kept = _on_days(sums, np.isin(days, _days(whole).values))
    if summary.slight_dates and min(summary.dates) in whole:  # That night completes the first date.
        night = _on_days(sums, days == day_of(summary.slight_dates[0]))
        night = replace(night, labels=night.labels | {DAY: _days([min(whole)])})
        kept = total([kept, night])
    weekdays, hourly = weekdays_of(kept.labels[DAY].values), {HOUR: Labels(np.arange(HOURS_A_DAY))}
    lacking = np.array([own for _, own in summary.weekday_hours] or [0] * DAYS_A_WEEK)[weekdays]
    options = summary.reading()
    if options.day_starts_s and len(lacking) and (by_hour := kept.among(hourly).over(DAY, HOUR)) is not None:
        rows = by_hour[weekdays == weekdays[-1]] / summary.event_worth
        lacking[-1] |= sum(1 << hour for hour in night_to_come(rows, options))
    if not lacking.any():
        return kept
    kept = kept.among(hourly)
    is_cut = Table(TIME, (lacking[:, None] >> np.arange(HOURS_A_DAY)) & 1)

    def marked(table: Table) -> Table:
        own = is_cut.over(tuple(axis for axis in TIME if axis in table.axes)).values > 0
        own = np.broadcast_to(own[(..., *[None] * (table.values.ndim - own.ndim))], table.values.shape)
        return replace(table, unknown=own if table.unknown is None else own | table.unknown)

    return replace(kept, tables=tuple(map(marked, kept.tables)))


def _cut_ends(sums: Sums, summary: Summary, whole: Collection[date]) -> set[date]:
    """At an end that was not named: a date that lacks hours in which its weekday's other dates are busy."""
    if summary.slight_dates or not whole or (by_hour := sums.over(DAY, HOUR)) is None:
        return set()
    days, cut = sums.labels[DAY].values, set()
    for option, end, step in (("since", min(whole), 1), ("until", max(whole), -1)):
        like = [day_of(own) for own in whole if own != end and own.weekday() == end.weekday()]
        if like and not summary.options.get(option):
            usual = np.abs(by_hour[np.isin(days, like)][:, ::step])
            beyond = np.argmax(by_hour[days == day_of(end)][0, ::step] != 0)
            cut |= (
                {end} if usual[:, :beyond].min(axis=0).sum() > LEAST_CUT * usual.mean(axis=0).sum() else set()
            )
    return cut


def _by_labelled_dates(result: ResultFolder, sums: Sums) -> Sums:
    """Dates that were stored as text or numbers are only labels to the reader."""
    for mode in (
        mode for mode in result.exported_modes if mode in sums.labels and time_of(result, mode) == "date"
    ):
        days = days_of(sums.labels[mode].to_arrow())
        if days is None or are_months(days) or are_personal(result, mode) or has_other_dates(result, mode):
            continue
        sums = sums.taken(mode, np.argsort(days))
        labels = {DAY: Labels(np.sort(days))} | {
            axis: own for axis, own in sums.labels.items() if axis != mode
        }
        tables = [
            own.over((mode, *(axis for axis in own.axes if axis != mode)))
            for own in sums.tables
            if mode in own.axes
        ]
        return replace(
            sums, labels=labels, tables=tuple(replace(own, axes=(DAY, *own.axes[1:])) for own in tables)
        )
    return sums


def has_own_past(dates: Collection[date], earlier: Collection[date]) -> bool:
    """Whether a period is a window that has moved on, with a week before its newest."""
    if not (dates and earlier):
        return False
    overlaps = min(dates) <= max(earlier) and min(earlier) <= max(dates)
    return overlaps and (max(dates) - min(dates)).days >= 2 * DAYS_A_WEEK - 1


def _on_days(sums: Sums, is_kept: Array) -> Sums:
    sums = sums.only(own.axes for own in sums.tables if DAY in own.axes).taken(DAY, np.flatnonzero(is_kept))
    return replace(
        sums, dimmed={day: own for day, own in sums.dimmed.items() if day in sums.labels[DAY].values}
    )


def _days(dates: Collection[date]) -> Labels:
    return Labels(np.array(sorted(map(day_of, dates)), np.int64))
