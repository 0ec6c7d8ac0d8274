"""A dataset's counts of the rows that its adds read and did not store, which no fit could count again."""

from collections.abc import Mapping, Set
from datetime import date

import msgspec

from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.days.counts import UNDATED, DayCounts, added, day_of_mark, without_day
from elastic_cp.tensor.source import InputOptions, Schema, Seen


class Unstored(msgspec.Struct, frozen=True):
    incomplete: dict[int, dict[int, int]] = {}
    """The rows without their key, or without the cell of an add's filter.

    They are kept by the day with which they are dropped, and then by their marks.
    """
    unfiltered: dict[int, int] = {}
    uncounted: frozenset[int] = frozenset()
    """Both as in `DayCounts`."""


def of_an_earlier_release(seen: Seen, options: InputOptions, rows_by_day: Mapping[int, int]) -> Unstored:
    """It dropped every incomplete row. Only readers of the seventh edition noted the days that had any."""
    if not options.drop_incomplete:
        return Unstored()
    lost, is_noted = seen.old_incomplete, options.spelling_edition >= 7
    days = {*lost, *(day for day in rows_by_day if not (is_noted and day in seen.old_complete))}
    return Unstored(uncounted=frozenset(days))


def after(
    stored: Unstored,
    read: DayCounts,
    first_day: int | None,
    last_day: int,
    *,
    has_reread: bool,
    booked: Set[int | None] = frozenset(),
) -> Unstored:
    """After a change that has `read` some files, and dropped the days before the first.

    A file that is read again must not count twice, so such a change only raises a count to its own. Such
    files' rows without a time were counted under the `booked` days.
    """

    def joined(own: Mapping[int, int], new: Mapping[int, int]) -> dict[int, int]:
        return {**own, **{at: max(own.get(at, 0), new[at]) for at in new}} if has_reread else added(own, new)

    incomplete = dict(stored.incomplete)
    for mark, rows in read.incomplete.items():
        if (day := day_of_mark(mark)) == UNDATED:
            day, others = last_day, booked - {last_day}
            if (rows := rows - sum(incomplete[at].get(mark, 0) for at in incomplete if at in others)) <= 0:
                continue
        incomplete[day] = joined(incomplete.get(day, {}), {mark: rows})
    unfiltered, first = joined(stored.unfiltered, read.unfiltered or {}), first_day or day_of(date.min)
    return Unstored(
        {day: own for day, own in incomplete.items() if day >= first},
        {day: rows for day, rows in unfiltered.items() if day >= first},
        frozenset(day for day in stored.uncounted if day >= first),
    )


def counts_of(stored: Unstored, options: InputOptions, rows_by_day: Mapping[int, int]) -> DayCounts:
    """Of the whole dataset, whose own `options` these are."""
    incomplete: dict[int, int] = {}
    for own in stored.incomplete.values():
        incomplete |= {mark: incomplete.get(mark, 0) + rows for mark, rows in own.items()}
    is_filtered = options.where or options.leave_out
    return DayCounts(incomplete, stored.unfiltered if is_filtered else dict(rows_by_day), stored.uncounted)


def for_job(
    whole: DayCounts, columns: Schema, schema: Schema, options: InputOptions, *, is_filtered: bool
) -> DayCounts:
    """Those of its period. It `is_filtered` by its own options or by the dataset's."""
    own, theirs = schema.dated_mode, columns.dated_mode
    is_dated = options.since or options.until or options.dated_by
    if not (theirs and (own.source.lower() == theirs.source.lower() if own else is_dated)):
        undated: dict[int, int] = {}  # The job has no days, or those of another column.
        for mark, rows in whole.incomplete.items():
            undated = added(undated, {without_day(mark): rows})
        return DayCounts(undated, {} if is_filtered else None, whole.uncounted)
    days = range(day_of(options.since or date.min), day_of(options.until or date.max) + 1)
    unfiltered = {day: rows for day, rows in (whole.unfiltered or {}).items() if day in days}
    return DayCounts(
        {
            at: rows
            for at, rows in whole.incomplete.items()
            if day_of_mark(at) in days or at == without_day(at)
        },
        unfiltered if is_filtered or options.unknown or not own else None,
        frozenset(day for day in whole.uncounted if day in days),
    )
