"""The bulk of an add: the rows of its main week that meet no other row, and so are stored as they came.

Rules:
- A row that may equal another, be dropped or be erased, or is of another week, is *special*. Only those are
  unpacked for the matcher and the contests. To take too many for special costs only time.
- A special row that would otherwise be of the bulk comes back to its place if it survives.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.stored.columns import VOID, each
from elastic_cp.tensor.stored.file_reader import Cut
from elastic_cp.tensor.stored.key_sieve import may_be_stored
from elastic_cp.tensor.stored.row_matcher import ORIGIN, Matcher, without
from elastic_cp.tensor.stored.rows import PackedRows, Rows, end_of, prefixes

MOST_SPECIAL_SHARE = 0.5
"""Of a bucket's rows. With more, all are unpacked."""
MOST_SHARE_IN_RANGE = 1 / 64
"""Where more keys lie within the range of the stored ones, a sieve tells which of them are special."""
UNPACKED_ROW_BYTES = 64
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
    is_unsifted: bool
    """Any of its keys may be stored."""


class Bulk:
    def __init__(self, limits: Limits, matcher: Matcher, *, has_key: bool) -> None:
        self._limits, self._matcher, self._has_key = limits, matcher, has_key
        self._held: deque[_Held] = deque()
        self._lines = _FIRST_LINE

    @property
    def weight(self) -> int:
        """So many unpacked rows take the memory that it holds, or may soon need."""
        return sum(
            own.rows.size if own.is_unsifted else own.rows.words.nbytes // UNPACKED_ROW_BYTES
            for own in self._held
        )

    @property
    def is_unsifted(self) -> bool:
        return any(own.is_unsifted for own in self._held)

    def special_rows(self, rows: PackedRows) -> Rows | None:
        """Keeps the others. Gives None, and keeps nothing, if they are too few."""
        limits, is_unusual = self._limits, self._are_unusual(rows)
        is_special, is_unsifted = is_unusual.copy(), False
        if (is_in_range := self._are_in_range(rows)) is not None:
            is_unsifted = bool(np.count_nonzero(is_in_range) > MOST_SHARE_IN_RANGE * rows.size)
            is_special = is_special if is_unsifted else is_special | is_in_range
        rows.mark(limits.dated, limits.is_contested, is_special)
        if np.count_nonzero(is_special) > MOST_SPECIAL_SHARE * rows.size:
            return None
        rows.mark_equals(self._matcher.coarsely_compared, is_special)
        special, origins = self._unpacked(rows, places := np.flatnonzero(is_special))
        away = places[~is_unusual[places]], origins[~is_unusual[places]]
        self._held.append(_Held(rows, end_of(rows.labels), is_special, *away, is_unsifted))
        return special

    def sifted(self, stored: Iterable[Cut], low: int, high: int) -> Iterator[Rows]:
        """More special rows: those of a range whose keys may be among all its `stored` rows."""
        due = [at for at in range(self._count_below(high)) if self._held[at].is_unsifted]
        if not due:
            return
        new, columns = [self._held[at].rows for at in due], list(self._limits.key_ranges or ())
        for at, is_met in zip(due, may_be_stored(new, stored, columns, low, high), strict=True):
            held = self._held[at]
            special, origins = self._unpacked(held.rows, places := np.flatnonzero(is_met & ~held.is_out))
            held.is_out[places] = True
            away, origins = np.append(held.away, places), np.append(held.origins, origins)
            self._held[at] = held._replace(away=away, origins=origins, is_unsifted=False)
            yield special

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
        for held in [self._held.popleft() for _ in range(self._count_below(high))]:
            assert not held.is_unsifted
            if (rows := held.rows.without(np.flatnonzero(held.is_out))).size:
                yield rows

    def _count_below(self, high: int) -> int:
        """How many of its parts lie below a hash. One that lies on both sides is split."""
        count = sum(own.end <= high for own in self._held)
        if count == len(self._held):
            return count
        held, labels = self._held[count], self._held[count].rows.labels
        if not (first := int(prefixes(labels).searchsorted(high))):
            return count
        early, late = held.rows.of_labels(0, first), held.rows.of_labels(first, len(labels))
        is_late, size, flag = held.away >= early.size, early.size, held.is_unsifted
        self._held[count] = _Held(
            late, held.end, held.is_out[size:], held.away[is_late] - size, held.origins[is_late], flag
        )
        self._held.insert(
            count,
            _Held(
                early,
                end_of(early.labels),
                held.is_out[:size],
                held.away[~is_late],
                held.origins[~is_late],
                flag,
            ),
        )
        return count + 1

    def _unpacked(self, rows: PackedRows, places: Array) -> tuple[Rows, Array]:
        """With the origins that they will have."""
        special = rows.unpacked(places)
        if not self._has_key:
            special.columns[ORIGIN] = np.arange(self._lines, self._lines + special.size)
            self._lines += special.size
        return special, each(self._matcher.numbered(special).columns[ORIGIN], special.size)

    def _are_unusual(self, rows: PackedRows) -> Array:
        limits, found = self._limits, np.zeros(rows.size, np.bool_)
        if np.any(undated := rows.column(VOID) & limits.undated_bit):
            found |= undated != 0
        for column, is_allowed in limits.is_allowed.items():
            rows.mark(column, ~is_allowed, found)
        if limits.are_erased and (is_erased := limits.are_erased(rows.labels)).any():
            found |= np.repeat(is_erased, rows.lengths)
        return found

    def _are_in_range(self, rows: PackedRows) -> Array | None:
        """None if no row is."""
        ranges, found = self._limits.key_ranges, np.ones(rows.size, np.bool_)
        if ranges is None or not all(rows.may_have(column, *own) for column, own in ranges.items()):
            return None
        for column, (least, greatest) in ranges.items():
            own = rows.column(column)
            found &= (least <= own) & (own <= greatest)
        return found
