"""Finds the rows of an input that lie where `--unknown` says that nothing was observed.

A row is dark if its second is. But a table of counts gives a whole hour or day the time at which that begins.
So a row at a round time is dark only if all is that it may stand for, within one cell.
"""

import functools
from collections.abc import Mapping

import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import CLOCK_PARTS
from elastic_cp.tensor.days.hours import QUARTER_S
from elastic_cp.tensor.input.columns.timestamps import DAY_S, HOUR_S
from elastic_cp.tensor.input.unknown.cell_weights import MOST_CELLS, runs
from elastic_cp.tensor.input.unknown.declared import WHOLE
from elastic_cp.tensor.input.unknown.mode_match import Matched, day_starts_s, matched, modes_of_time, places
from elastic_cp.tensor.source import InputOptions, Schema

_SPANS_S = (60, 300, 600, QUARTER_S, 1800, HOUR_S, DAY_S)
"""What a row may stand for, if its time is a multiple."""
_TIME_BITS = 39
_LATEST_S = (1 << _TIME_BITS - 1) - 1
"""It is after the year 9999, and leaves bits for 16 million groups."""


class Darkness:
    def __init__(self, schema: Schema, options: InputOptions) -> None:
        rows = matched(schema, options)
        rows = rows.chosen(rows.weights == 0)
        self.modes, self.is_timed, self._labels = tuple(rows.codes), rows.is_timed, rows.labels
        parts = {schema.modes[mode].time_part for mode in modes_of_time(schema)}
        parts |= {mode.time_part for mode in schema.filters}
        unit_s = QUARTER_S if "15min" in parts else DAY_S if parts.isdisjoint(CLOCK_PARTS) else HOUR_S
        self._unit_s, self._day_starts_s = unit_s, day_starts_s(schema, options)
        kinds = sum(
            ((own != WHOLE) << mode for mode, own in rows.codes.items()), np.zeros(len(rows.weights), int)
        )
        self._kinds = [_Ranges(rows.chosen(kinds == kind)) for kind in np.unique(kinds)]

    def codes(self, mode: int, labels: pa.Array) -> Array:
        return places(labels, self._labels[mode]) + np.int32(1)

    def covers(self, count: int, codes: Mapping[int, Array], seconds: Array | None) -> Array:
        """The positions of the dark ones among so many rows, which have these `codes` in each of the `modes`.

        `seconds` count from 1970, on service days.
        """
        if not self._kinds or (seconds is None and self.is_timed):  # Whoever folds such a list refuses it.
            return np.zeros(0, int)
        if seconds is None:
            return self._dark_until(codes, np.zeros(count, np.int64))[0]
        if self._day_starts_s:
            seconds = seconds + (seconds - seconds // DAY_S * DAY_S < self._day_starts_s) * DAY_S
        rows, ends = self._dark_until(codes, seconds)
        needed = self._stands_until(seconds[rows])
        short = np.flatnonzero(ends < needed)
        while len(short):  # Another range may go on from there.
            more, later = self._dark_until({m: own[rows[short]] for m, own in codes.items()}, ends[short])
            ends[short[more]] = later
            short = short[more][later < needed[short[more]]]
        return np.asarray(rows[ends >= needed])

    def _stands_until(self, seconds: Array) -> Array:
        spans = np.ones(len(seconds), np.int64)
        for span in _SPANS_S:
            spans[seconds // span * span == seconds] = span
        spans = np.minimum(spans, self._unit_s - seconds % self._unit_s)
        return np.asarray(seconds + np.minimum(spans, DAY_S - (seconds - self._day_starts_s) % DAY_S))

    def _dark_until(self, codes: Mapping[int, Array], seconds: Array) -> tuple[Array, Array]:
        """The rows whose second is in some range, and the end of such a range."""
        found = [kind.dark_until(codes, seconds) for kind in self._kinds]
        rows, ends = map(np.concatenate, zip(*found, strict=True))
        rows, firsts = np.unique(rows, return_index=True)
        return rows, ends[firsts]


darkness_of = functools.lru_cache(maxsize=2)(Darkness)


class _Ranges:
    """Those that name labels of the same modes. A group is one choice of such labels, and 0 is any other."""

    def __init__(self, rows: Matched) -> None:
        self._sizes = {mode: len(rows.labels[mode]) + 1 for mode in rows.codes}
        codes = {mode: own + 1 for mode, own in rows.codes.items()}
        self._known = np.unique(np.append(self._keys(codes), 0)) if len(codes) > 1 else np.zeros(0)
        groups = self._groups(len(rows.weights), codes).astype(np.int64)
        self._count = len(self._known) or max(self._sizes.values(), default=2)

        starts, ends = np.maximum.accumulate(rows.times).clip(-_LATEST_S, _LATEST_S)
        begins, stops = (np.append(-_LATEST_S, (groups << _TIME_BITS) + each) for each in (starts, ends))
        order = np.argsort(begins)
        self._begins, self._reaches = begins[order], np.maximum.accumulate(stops[order])

        # A table of the dark hours spares nearly all rows the search. It wraps around, and omits long ranges.
        firsts = starts // HOUR_S
        hours = (ends - 1) // HOUR_S + 1 - firsts
        order, is_short = np.argsort(hours, kind="stable"), np.zeros(len(hours), bool)
        is_short[order] = np.cumsum(hours[order]) <= MOST_CELLS // 4
        owners, each = runs(firsts[is_short], hours[is_short])
        marks = each * self._count + groups[is_short][owners]
        self._sieve = np.zeros(
            min(1 << int(np.ptp(marks) if len(marks) else 0).bit_length(), MOST_CELLS), bool
        )
        self._sieve[marks & (len(self._sieve) - 1)] = True
        self._has_long = None if is_short.all() else np.bincount(groups[~is_short], minlength=self._count) > 0

    def _keys(self, codes: Mapping[int, Array]) -> Array:
        return np.asarray(
            np.ravel_multi_index([codes[mode] for mode in self._sizes], [*self._sizes.values()])
        )

    def _groups(self, count: int, codes: Mapping[int, Array]) -> Array:
        if len(self._sizes) < 2:
            return codes[next(iter(self._sizes))] if self._sizes else np.ones(count, np.int32)
        found = np.searchsorted(self._known, keys := self._keys(codes))
        return np.asarray(found * (self._known.take(found, mode="clip") == keys))

    def dark_until(self, codes: Mapping[int, Array], seconds: Array) -> tuple[Array, Array]:
        groups = self._groups(len(seconds), codes)
        marks = (seconds // HOUR_S).astype(np.intp, copy=False)
        marks *= self._count
        marks += groups
        marks &= len(self._sieve) - 1
        may_be = self._sieve.take(marks)
        rows = np.flatnonzero(may_be if self._has_long is None else may_be | self._has_long.take(groups))
        offsets = groups[rows].astype(np.int64) << _TIME_BITS
        ends = self._reaches[np.searchsorted(self._begins, offsets + seconds[rows], "right") - 1] - offsets
        is_dark = ends > seconds[rows]
        return rows[is_dark], ends[is_dark]
