"""Finds the rows of an input that lie where `--unknown` says that nothing was observed.

A row is dark if its whole quarter of an hour is. But a table of counts gives a whole hour or day the time at
which that begins. So in the first quarter of the modes' finest unit of time, that whole unit must be dark.
"""

import functools
from collections.abc import Mapping

import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array
from elastic_cp.tensor.calendar import CLOCK_PARTS
from elastic_cp.tensor.hours import QUARTER_S
from elastic_cp.tensor.input.columns.timestamps import DAY_S, HOUR_S
from elastic_cp.tensor.input.unknown.declared import WHOLE
from elastic_cp.tensor.input.unknown.folding import MOST_CELLS, runs
from elastic_cp.tensor.input.unknown.matching import Matched, matched, modes_of_time, places
from elastic_cp.tensor.source import InputOptions, Schema

_HOUR_BITS, _QUARTER_BITS = 2, 32
"""Of a number of quarters: those within an hour, and those that any time needs."""


class Darkness:
    def __init__(self, schema: Schema, options: InputOptions) -> None:
        rows = matched(schema, options)
        rows = rows.chosen(rows.weights == 0)
        self.modes, self.is_timed, self._labels = tuple(rows.codes), rows.is_timed, rows.labels
        parts = {schema.modes[mode].time_part for mode in modes_of_time(schema)}
        unit_s = QUARTER_S if "15min" in parts else DAY_S if parts.isdisjoint(CLOCK_PARTS) else HOUR_S
        dated = schema.dated_mode
        self._day_starts = options.day_starts_s // QUARTER_S if dated and dated.has_service_days else 0
        kinds = sum(
            ((own != WHOLE) << mode for mode, own in rows.codes.items()), np.zeros(len(rows.weights), int)
        )
        self._kinds = [_Ranges(rows.chosen(kinds == kind), unit_s) for kind in np.unique(kinds)]

    def codes(self, mode: int, labels: pa.Array) -> Array:
        return places(labels, self._labels[mode]) + np.int32(1)

    def covers(self, count: int, codes: Mapping[int, Array], quarters: Array | None) -> Array:
        """The positions of the dark ones among so many rows, which have these `codes` in each of the `modes`.

        `quarters` count from 1970, on service days.
        """
        if quarters is not None and self._day_starts:
            a_day = DAY_S // QUARTER_S
            quarters = quarters + (quarters - quarters // a_day * a_day < self._day_starts) * a_day
        return np.unique(
            np.concatenate([np.zeros(0, int), *(k.covers(count, codes, quarters) for k in self._kinds)])
        )


darkness_of = functools.lru_cache(maxsize=2)(Darkness)


class _Ranges:
    """Those that name labels of the same modes. A group is one choice of such labels, and 0 is any other."""

    def __init__(self, rows: Matched, unit_s: int) -> None:
        self._sizes = {mode: len(rows.labels[mode]) + 1 for mode in rows.codes}
        codes = {mode: own + 1 for mode, own in rows.codes.items()}
        self._known = np.unique(np.append(self._keys(codes), 0)) if len(codes) > 1 else np.zeros(0)
        groups = self._groups(len(rows.weights), codes).astype(np.int64)
        self._count = len(self._known) or max(self._sizes.values(), default=2)
        self._is_timed = rows.is_timed

        starts, ends = -(-rows.times[0] // QUARTER_S), rows.times[1] // QUARTER_S
        last_unit = rows.times[1] // unit_s * (unit_s // QUARTER_S)
        starts, ends = np.append(starts, np.maximum(starts, last_unit + 1)), np.append(last_unit, ends)
        groups, starts, ends = [each[starts < ends] for each in (np.tile(groups, 2), starts, ends)]
        self._edges = [np.sort((groups << _QUARTER_BITS) + each) for each in (starts, ends)]

        # A table of the dark hours spares nearly all rows the search. It wraps around, and omits long ranges.
        firsts = starts >> _HOUR_BITS
        hours = ((ends - 1) >> _HOUR_BITS) + 1 - firsts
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

    def covers(self, count: int, codes: Mapping[int, Array], quarters: Array | None) -> Array:
        groups = self._groups(count, codes)
        if quarters is None:
            if self._is_timed:  # Whoever folds the list refuses it.
                return np.zeros(0, int)
            quarters = np.zeros(count, np.int32)
        marks = (quarters >> _HOUR_BITS).astype(np.intp, copy=False)
        marks *= self._count
        marks += groups
        marks &= len(self._sieve) - 1
        may_be = self._sieve.take(marks)
        rows = np.flatnonzero(may_be if self._has_long is None else may_be | self._has_long.take(groups))
        keys = (groups[rows].astype(np.int64) << _QUARTER_BITS) + quarters[rows]
        begun, ended = (np.searchsorted(edges, keys, "right") for edges in self._edges)
        return np.asarray(rows[begun > ended])
