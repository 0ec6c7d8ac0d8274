"""The bulk of an add: the rows of its main week that meet no other row, and so are stored as they came.

Rules:
- A row that may equal another, be dropped or be erased, or is of another week, is *special*. Only those are
  unpacked for the matcher and the contests. To take too many for special costs only time.
- A special row that would otherwise be of the bulk comes back to its place if it survives.
"""

from collections import deque
from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.stored.columns import VOID, each, looked_up
from elastic_cp.tensor.stored.row_matcher import ORIGIN, Matcher, without
from elastic_cp.tensor.stored.rows import PackedRows, Rows, end_of, prefixes

MOST_SPECIAL_SHARE = 0.5
"""Of a bucket's rows. With more, all are unpacked."""
_FIRST_LINE = 1 << 39
"""Without a key, special rows are told apart by lines that no other row has."""


class Limits(NamedTuple):
    """What a row of the bulk is like."""

    dated: int
    """The column that tells its day."""
    undated_bit: int
    is_allowed: Mapping[int, Array]
    """By column and code. The dated column allows only the main week's days that are kept."""
    are_erased: Callable[[Labels], Array] | None
    is_contested: Array
    """By the dated column's code: a stored or a lost row may matter to such a row."""
    key_ranges: Mapping[int, tuple[int, int]] | None
    """A key within all these ranges of its columns may be stored. None if none is."""


class _Held(NamedTuple):
    rows: PackedRows
    end: int
    is_out: Array
    away: Array
    origins: Array
    """The rows that may come back, and what they are known by."""


class Bulk:
    def __init__(self, limits: Limits, matcher: Matcher, *, has_key: bool) -> None:
        self._limits, self._matcher, self._has_key = limits, matcher, has_key
        self._held: deque[_Held] = deque()
        self._lines = _FIRST_LINE

    @property
    def held_bytes(self) -> int:
        return sum(own.rows.words.nbytes for own in self._held)

    def special_rows(self, rows: PackedRows) -> Rows | None:
        """Keeps the others. Gives None, and keeps nothing, if they are too few."""
        codes = rows.column(self._limits.dated)
        is_usual = self._are_usual(rows, codes)
        is_special = ~is_usual | self._may_be_stored(rows, codes)
        if np.count_nonzero(is_special) > MOST_SPECIAL_SHARE * rows.size:
            return None
        for own in rows.possible_equals(self._matcher.coarsely_compared):
            is_special[own] = True
        special = rows.unpacked(places := np.flatnonzero(is_special))
        if not self._has_key:
            special.columns[ORIGIN] = np.arange(self._lines, self._lines + special.size)
            self._lines += special.size
        origins, may_return = (
            each(self._matcher.numbered(special).columns[ORIGIN], special.size),
            is_usual[places],
        )
        self._held.append(
            _Held(rows, end_of(rows.labels), is_special, places[may_return], origins[may_return])
        )
        return special

    def without_returned(self, survivors: Rows) -> Rows:
        """Takes back those of some numbered rows that have a place."""
        origins, returned = np.sort(each(survivors.columns[ORIGIN], survivors.size)), []
        for held in self._held if survivors.size else ():
            is_back = origins.take(origins.searchsorted(held.origins), mode="clip") == held.origins
            held.is_out[held.away[is_back]] = False
            returned.append(held.origins[is_back])
        return without(survivors, np.concatenate(returned)) if returned else survivors

    def take(self, high: int) -> Iterator[PackedRows]:
        """The rows below a hash. No row returns to them afterwards."""
        while self._held:
            held = self._held[0]
            count = (
                len(held.rows.labels)
                if held.end <= high
                else int(prefixes(held.rows.labels).searchsorted(high))
            )
            if not count:
                return
            self._held.popleft()
            rows = held.rows.of_labels(0, count)
            if count < len(held.rows.labels):
                rest, stays = held.rows.of_labels(count, len(held.rows.labels)), held.away >= rows.size
                away, origins = held.away[stays] - rows.size, held.origins[stays]
                self._held.appendleft(_Held(rest, held.end, held.is_out[rows.size :], away, origins))
            if (rows := rows.without(np.flatnonzero(held.is_out[: rows.size]))).size:
                yield rows

    def _are_usual(self, rows: PackedRows, codes: Array | int) -> Array:
        limits, found = self._limits, np.ones(rows.size, np.bool_)
        if np.any(undated := rows.column(VOID) & limits.undated_bit):
            found &= undated == 0
        for column, is_allowed in limits.is_allowed.items():
            if not is_allowed.all():
                found &= np.asarray(
                    looked_up(is_allowed, codes if column == limits.dated else rows.column(column)), np.bool_
                )
        if limits.are_erased and (is_erased := limits.are_erased(rows.labels)).any():
            found &= np.repeat(~is_erased, rows.lengths)
        return found

    def _may_be_stored(self, rows: PackedRows, codes: Array | int) -> Array:
        limits, found = self._limits, np.full(rows.size, self._limits.key_ranges is not None)
        for column, (least, greatest) in (limits.key_ranges or {}).items():
            own = rows.column(column)
            found &= (least <= own) & (own <= greatest)
        if limits.is_contested.any():
            found |= np.asarray(looked_up(limits.is_contested, codes), np.bool_)
        return found
