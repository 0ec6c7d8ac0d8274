"""The rows that `--drop-incomplete` took, by day. Two periods that lose unlike shares cannot be compared.

They are held against the rows that it left in the same reading. That ratio also holds after a later filter,
and for rows that were sent twice.
"""

import operator
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import DayHours, day_of
from elastic_cp.tensor.source import InputOptions, Seen, joined_tables

UNDATED = 0


class Verdict(NamedTuple):
    """Of one filter on a batch's rows."""

    is_kept: Array
    is_empty: Array | None


def by_day(days: Array, are_counted: Array | None = None) -> dict[int, float]:
    """Of a batch's rows. Those without a date are spread over the days as the others are."""
    first = int(days.min(initial=UNDATED))
    sizes, counts = np.bincount(days - first), np.bincount(days - first, are_counted)
    places = np.flatnonzero(sizes)
    sizes, counts, is_dated = sizes[places], counts[places], places + first != UNDATED
    if is_dated.any():
        counts = (counts + counts[~is_dated].sum() * sizes / sizes[is_dated].sum()) * is_dated
    pairs = zip((places + first).tolist(), counts.tolist(), strict=True)
    return {day: float(rows) for day, rows in pairs if rows}


def after_a_filter(lost: Mapping[int, float], days: Array, is_kept: Array) -> dict[int, float]:
    """Rows that were lost before it would have passed it as their day's others do."""
    kept, every = by_day(days, is_kept), by_day(days)
    return {day: rows * kept.get(day, 0) / every[day] if day in every else rows for day, rows in lost.items()}


def in_filters(verdicts: Sequence[Verdict], days: Array) -> dict[int, float]:
    """Rows that failed only for empty cells would have passed as those do that pass the other filters."""
    may_pass = [own.is_kept if own.is_empty is None else own.is_kept | own.is_empty for own in verdicts]
    is_left = np.logical_and.reduce(may_pass)
    lost: dict[int, float] = {}
    for number, own in enumerate(verdicts):
        if own.is_empty is None or not (are_lost := is_left & ~own.is_kept).any():
            continue
        others = (other.is_kept for other in (*verdicts[:number], *verdicts[number + 1 :]))
        are_peers = np.logical_and.reduce([~own.is_empty, *others])
        rows = after_a_filter(by_day(days, are_lost), days[are_peers], own.is_kept[are_peers])
        lost, is_left = joined_tables(lost, rows, operator.add), is_left & ~are_lost
    return lost


def beside(seen: Seen, days: DayHours, rows: int, options: InputOptions) -> int:
    """Those that go with the tensor's `rows`, which have these days if a mode tells them."""
    first = day_of(options.since) if options.since else -np.inf
    last = day_of(options.until) if options.until else np.inf
    weights: dict[int, float] = {day: own.rows for day, own in days}
    weights = weights or {day: left for day, left in seen.complete.items() if first <= day <= last}
    ratios = {day: seen.incomplete.get(day, 0) / left for day, left in seen.complete.items()}
    lost = sum(own * ratios.get(day, 0) for day, own in weights.items())
    return round(rows * lost / (sum(weights.values()) or 1))


def after_an_add(stored: Seen, added: Seen, first_day: int | None) -> Seen:
    def joined(own: dict[int, float], theirs: dict[int, float]) -> dict[int, float]:
        both = joined_tables(own, theirs, operator.add)
        return {day: rows for day, rows in both.items() if first_day is None or day >= first_day}

    lost, left = joined(stored.incomplete, added.incomplete), joined(stored.complete, added.complete)
    return replace(stored, incomplete=lost, complete=left)
