"""The rows that `--drop-incomplete` took, by day. Two periods that lose unlike shares cannot be compared."""

import operator
from collections.abc import Collection, Mapping

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.source import InputOptions, Seen, joined_tables

UNDATED = 0


def by_day(days: Array, are_lost: Array) -> dict[int, float]:
    """Of a batch's rows. Those without a date are spread over the days as the others are."""
    distinct, places, sizes = np.unique(days, return_inverse=True, return_counts=True)
    lost, is_dated = np.bincount(places, are_lost), distinct != UNDATED
    if is_dated.any():
        lost = (lost + lost[~is_dated].sum() * sizes / sizes[is_dated].sum()) * is_dated
    return {day: rows for day, rows in zip(distinct.tolist(), lost.tolist(), strict=True) if rows}


def within(lost: Mapping[int, float], days: Collection[int], options: InputOptions) -> int:
    """Of the period with these days."""
    first = day_of(options.since) if options.since else min(days, default=-np.inf)
    last = day_of(options.until) if options.until else max(days, default=np.inf)
    return round(sum(rows for day, rows in lost.items() if first <= day <= last))


def after_an_add(stored: Seen, added: Seen, first_day: int | None, *, has_reread: bool) -> dict[int, float]:
    """A file that is read again loses the same rows again."""
    lost = joined_tables(stored.incomplete, added.incomplete, max if has_reread else operator.add)
    return {day: rows for day, rows in lost.items() if first_day is None or day >= first_day}
