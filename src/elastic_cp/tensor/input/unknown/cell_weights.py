"""Turns a list of unknown cells into the weights of a tensor's cells.

Rules:
- A cell's weight is the share of its time that was observed, by the local clock. Its time is that of the
  period, without closed dates and without what `--where` leaves out.
- A date of which the input has only some stray rows, or none, counts by that share.
- Where rows overlap, the lowest weight holds. So a row that is listed twice counts once.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.days import two_columns
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, MORNING, date_of, day_of, weekdays_of
from elastic_cp.tensor.days.hours import QUARTER_S
from elastic_cp.tensor.input.columns import selection
from elastic_cp.tensor.input.columns.timestamps import DAY_S, HOUR_S, on_service_days, time_labels
from elastic_cp.tensor.input.unknown.declared import WHOLE, WHOLE_WEEKS
from elastic_cp.tensor.input.unknown.mode_match import (
    Matched,
    day_starts_s,
    matched,
    modes_of_time,
    places,
    widening,
)
from elastic_cp.tensor.source import InputOptions, Schema

MOST_CELLS = 1 << 24
"""Before their times are folded. One node works on all of them."""
_ABSENT = -2
_MOST_SHOWN = 3
_THROUGHOUT = 0.9
"""Of the days. A label that was dark for so long may have no rows, and need not be misspelled."""
MOST_SKEW = 0.01
"""A level errs by up to the skew times the gap between the busiest weekday and the quietest, in mean days.
Whole weeks have none, and eight with a closed date have 0.002. See journal/fitting-only-what-is-right.md."""


class Folded(NamedTuple):
    modes: tuple[int, ...]
    cells: Array
    """uint32, (cells, modes), sorted: those whose weight is below 1."""
    weights: Array
    named_days: list[int]
    """Those on which every label lacks something, so that they may have no rows."""
    unmatched: list[str]
    """Some labels that the tensor lacks, although they were not dark for the whole period."""
    used: int
    """The list's rows that name some cell."""
    skew: float
    """The largest part of a cell's observed time that would have to move to other weekdays, to be spread
    over them as the cell's whole time is."""


class Clock(NamedTuple):
    """The period's quarters of an hour."""

    starts: Array
    """In local seconds."""
    on_days: Array
    """The same, on their service days."""
    counts: Array
    """Whether a row of that time would be fitted."""
    shares: Array
    """The part of its date that the input has."""


class Folding:
    """For a tensor whose rows fall on these `days`."""

    def __init__(
        self,
        schema: Schema,
        options: InputOptions,
        days: Sequence[int],
        day_shares: Sequence[tuple[int, float]] = (),
    ) -> None:
        self._schema, self._options, self._day_shares = schema, options, day_shares
        self._days = days = [*days, *(day for day, _ in day_shares)]
        self.rows: Matched = matched(schema, options)
        """Those within the period, and cut to it."""
        self.is_timed = self.rows.is_timed
        self.period = self._period(days) if self.is_timed else (0, QUARTER_S)
        times = self.rows.times.clip(*self.period)
        self.rows = self.rows._replace(times=times).chosen(times[0] < times[1])
        self.timed_modes = modes_of_time(schema) if self.is_timed else []
        named = sorted({*self.rows.codes, *self.timed_modes}) or [len(schema.modes) - 1]
        self.modes = tuple(named if len(self.rows.weights) else ())
        """Those along which the weights may differ."""

    @property
    def dates(self) -> str:
        first, end = (seconds // DAY_S for seconds in self.period)
        return f" from {date_of(first)} to {date_of(end - 1)}" if self.is_timed else ""

    @property
    def has_whole_days(self) -> bool:
        """Whether no range begins or ends within a day."""
        return not (self.is_timed and ((self.rows.times - self.period[0]) % DAY_S).any())

    @property
    def lists_whole_days(self) -> bool:
        """The same, as the ranges were written."""
        return self.has_whole_days and not self.rows.cuts_days

    def require_one_time(self) -> None:
        if self.is_timed and self.modes:
            two_columns.require_one_time(self._schema, are_whole_days=self.lists_whole_days)

    def require_something_left(self) -> None:
        """Whole weeks must leave something of each label that was observed, and of the period's ends."""
        if WHOLE_WEEKS not in self.rows.widenings:
            return
        options, rows = self._options, matched(self._schema, self._options)
        is_of_all = np.all([rows.weights == 0, *(own == WHOLE for own in rows.codes.values())], axis=0)
        starts, ends = rows.times[:, is_of_all & (np.diff(rows.times, axis=0)[0] == DAYS_A_WEEK * DAY_S)]
        if (not options.since and self.period[0] in ends) or (not options.until and self.period[1] in starts):
            raise InputError(
                "--unknown leaves no row of the first or the last week, so say --since and --until: "
                + WHOLE_WEEKS
            )
        schema = replace(self._schema, widening=(widening(self._schema, options)[0], False))
        listed = Folding(schema, options, self._days, self._day_shares)
        for mode in self.rows.codes:
            before = listed.dark_for(mode, 1).to_pylist() if mode in listed.rows.codes else []
            for label in sorted(set(self.dark_for(mode, 1).to_pylist()).difference(before)):
                name = schema.modes[mode].name
                raise InputError(f"--unknown leaves nothing of {name} {label!r}: {WHOLE_WEEKS}")

    def require_like_weekdays(self, found: Folded) -> None:
        if found.skew > MOST_SKEW:
            raise InputError(
                "--unknown leaves some labels a mix of weekdays that is unlike the period's, so their level "
                "cannot be told; fit time:hour-of-week, add time:weekday, or give --since and --until for "
                "whole weeks"
            )

    @property
    def names(self) -> str:
        return " x ".join(self._schema.modes[mode].name for mode in self.modes)

    def _period(self, days: Sequence[int]) -> tuple[int, int]:
        options = self._options
        if not (days or (options.since and options.until)):
            raise InputError(
                "--unknown has start and end, but no mode tells the dates; make one from the input's times, "
                "as in --modes station,time:hour-of-week, or name the cells by their labels. "
                "For a dataset, --since and --until will do"
            )
        first = day_of(options.since) if options.since else min(days)
        last = day_of(options.until) if options.until else max(days)
        start_s = day_starts_s(self._schema, options)
        return first * DAY_S + start_s, (last + 1) * DAY_S + start_s

    def clock(self) -> Clock:
        options, schema = self._options, self._schema
        starts = np.arange(*self.period, QUARTER_S)
        if not self.is_timed:
            return Clock(starts, starts, np.ones(len(starts), bool), np.ones(len(starts)))
        on_days = on_service_days(starts, options) if day_starts_s(schema, options) else starts
        dates, of_quarters = np.unique(on_days // DAY_S, return_inverse=True)
        known = dict.fromkeys(map(day_of, options.closed or ()), 0.0) | dict(self._day_shares)
        shares = np.array([known.get(day, 1.0) for day in dates.tolist()])[of_quarters]
        counts = shares > 0
        filtered = (own for own in schema.filters if selection.tells_the_date(own, schema, options))
        if dated := schema.dated_mode or next(filtered, None):
            counts &= selection.kept(dated, as_arrow(on_days), schema, options).is_kept
        for mode in (mode for mode in schema.modes if mode.name in schema.same_dates):
            counts &= selection.kept(mode, as_arrow(on_days), schema, options).is_kept
        return Clock(starts, on_days, counts, shares)

    def folded(self, labels: Mapping[int, pa.Array]) -> Folded:
        """`labels` has the tensor's, for each of the `modes`."""
        texts = {mode: labels[mode].cast(pa.large_string()) for mode in self.modes}
        whole, sizes = np.full(len(self.rows.weights), WHOLE), {mode: len(texts[mode]) for mode in texts}
        require_few(math.prod(sizes.values()) >> 38)
        named = dict.fromkeys(self.modes, whole)
        for mode, codes in self.rows.codes.items():
            found = places(self.rows.labels[mode], texts[mode])
            named[mode] = np.append(np.where(found < 0, _ABSENT, found).astype(np.int64), WHOLE)[codes]
        rows = np.flatnonzero(np.all([own != _ABSENT for own in named.values()], axis=0))
        used = len(np.unique(self.rows.numbers[rows]))
        strides = {m: math.prod(sizes[n] for n in self.modes if n > m) for m in self.modes}

        # A cell's key is that of its labels plus that of its time.
        keys = np.zeros(len(rows), np.int64)
        plain = [mode for mode in self.modes if mode not in self.timed_modes]
        for mode in plain:
            own = named[mode][rows]
            copies, each = runs(own.clip(0), np.where(own == WHOLE, sizes[mode], 1))
            rows, keys = rows[copies], keys[copies] + each * strides[mode]
        order = np.lexsort((self.rows.times[0][rows], keys))
        rows, keys = rows[order], keys[order]

        edges, of_slots, counts, shares = self._slots(texts)
        starts, ends = self.rows.times[:, rows]
        firsts = np.searchsorted(edges, starts, "right") - 1
        copies, slots = runs(firsts, np.searchsorted(edges, ends) - firsts)
        is_meant = np.ones(len(slots), bool)
        for mode in of_slots.keys() & self.rows.codes.keys():
            own = named[mode][rows[copies]]
            is_meant &= (own == WHOLE) | (own == of_slots[mode][slots])
        copies, slots = copies[is_meant], slots[is_meant]
        pieces, lost = _lost_once(
            np.cumsum(np.diff(keys, prepend=0) != 0)[copies] * (edges[-1] - edges[0]),
            np.maximum(starts[copies], edges[slots]),
            np.minimum(ends[copies], edges[slots + 1]),
            1 - self.rows.weights[rows][copies],
        )
        keys, slots = keys[copies[pieces]], slots[pieces]
        days = ((edges[:-1] - edges[0]) // DAY_S)[slots]
        is_new = (np.diff(keys, prepend=-1) != 0) | (np.diff(days, prepend=-1) != 0)
        of_all = np.flatnonzero(np.bincount(days[is_new]) == math.prod(sizes[mode] for mode in plain))
        named_days = (of_all + edges[0] // DAY_S).tolist() if self.is_timed else []

        keys, slots, lost = [each[counts[slots]] for each in (keys, slots, lost)]
        slot_keys = sum((own * strides[mode] for mode, own in of_slots.items()), np.zeros(len(counts), int))
        alike = np.unique(np.where(counts, slot_keys, -1), return_inverse=True)[1]
        cells, places_of = np.unique(keys + slot_keys[slots], return_inverse=True)
        seconds = np.bincount(alike, np.diff(edges) * shares)[alike]
        weights = 1 - np.bincount(places_of, lost * shares[slots] / seconds[slots])
        weekdays, moved = weekdays_of((edges[:-1] - edges[0]) // DAY_S), np.zeros(len(cells))
        for is_on in weekdays == np.arange(DAYS_A_WEEK)[:, None]:
            due = (np.bincount(alike, np.diff(edges) * shares * is_on)[alike] / seconds.clip(1))[slots]
            moved += abs(np.bincount(places_of, lost * shares[slots] / seconds[slots] * (is_on[slots] - due)))
        skew = float(np.max(moved / 2 / weights.clip(1e-9) * (weights > 1e-9), initial=0))
        indices = np.column_stack(np.unravel_index(cells, list(sizes.values()))).astype(np.uint32)
        weights = np.where(weights < 1e-9, 0, weights)
        return Folded(self.modes, indices, weights, named_days, self._unmatched(named), used, skew)

    def _slots(self, texts: Mapping[int, pa.Array]) -> tuple[Array, dict[int, Array], Array, Array]:
        """Stretches of one day with the same labels: edges, rows by mode, which count, and their shares."""
        clock, rows = self.clock(), {}
        for mode in self.timed_modes:
            rows[mode] = places(
                time_labels(clock.on_days, self._schema.modes[mode].time_part or ""), texts[mode]
            )
        counts = np.all([clock.counts, *(own >= 0 for own in rows.values())], axis=0)
        marks = np.array([clock.on_days // DAY_S, counts, *rows.values()])
        firsts = np.flatnonzero(np.append(True, np.diff(marks).any(axis=0)))
        edges = np.append(clock.starts[firsts], self.period[1])
        of_slots = {mode: own[firsts].astype(np.int64) for mode, own in rows.items()}
        return edges, of_slots, counts[firsts], clock.shares[firsts]

    def dark_for(self, mode: int, share: float) -> pa.Array:
        """The labels that were dark for so much of the period. Nights count only if it has nothing else."""
        rows, clock = self.rows, self.clock()
        by_day = clock.counts & (clock.starts % DAY_S >= MORNING * HOUR_S)
        elapsed = np.append(0, np.cumsum(by_day if by_day.any() else clock.counts)) * QUARTER_S
        labelled = sum(own != WHOLE for own in rows.codes.values())
        rows = rows.chosen((rows.weights == 0) & (labelled == 1) & (rows.codes[mode] != WHOLE))
        codes = rows.codes.get(mode, np.zeros(0, np.int64))
        starts, ends = np.interp(rows.times, np.append(clock.starts, self.period[1]), elapsed).astype(
            np.int64
        )
        parts, lost = _lost_once(codes.astype(np.int64) * elapsed[-1], starts, ends, np.ones(len(codes)))
        is_dark = np.bincount(codes[parts], lost) >= max(1, share * elapsed[-1])
        return self.rows.labels[mode].take(as_arrow(np.flatnonzero(is_dark)))

    def _unmatched(self, named: Mapping[int, Array]) -> list[str]:
        found = []
        for mode, codes in self.rows.codes.items():
            if len(absent := np.unique(codes[named[mode] == _ABSENT])):
                dark = set(self.dark_for(mode, _THROUGHOUT).to_pylist())
                labels = self.rows.labels[mode].take(as_arrow(absent)).to_pylist()
                found += [f"{self._schema.modes[mode].name} {own!r}" for own in labels if own not in dark]
        return found[:_MOST_SHOWN]


def runs(firsts: Array, lengths: Array) -> tuple[Array, Array]:
    """For each of `lengths[i]` numbers from `firsts[i]` on: that `i`, and the number."""
    require_few(int(lengths.sum()))
    owners = np.repeat(np.arange(len(firsts)), lengths)
    return owners, np.arange(len(owners)) + (firsts - np.cumsum(lengths) + lengths)[owners]


def require_few(cells: int) -> None:
    if cells > MOST_CELLS:
        raise InputError(
            f"--unknown names over {MOST_CELLS:,} cells of the modes that it mentions; "
            "mention fewer modes in it, or fit a shorter period or a coarser part of the time"
        )


def _lost_once(offsets: Array, starts: Array, ends: Array, shares: Array) -> tuple[Array, Array]:
    """Cuts ranges where they overlap. For each part, in order: a range that has it, and the seconds lost.

    `offsets` keep the ranges of different labels apart.
    """
    starts, ends = starts + offsets, ends + offsets
    if (starts[1:] >= ends[:-1]).all():
        return np.arange(len(starts)), shares * (ends - starts)
    points = np.sort(np.append(starts, ends))
    points = points[np.append(True, np.diff(points) > 0)]
    firsts = np.searchsorted(points, starts)
    owners, parts = runs(firsts, np.searchsorted(points, ends) - firsts)
    most, some = np.zeros(len(points) - 1), np.zeros(len(points) - 1, np.int64)
    np.maximum.at(most, parts, shares[owners])
    some[parts] = owners
    return some[most > 0], (most * np.diff(points))[most > 0]
