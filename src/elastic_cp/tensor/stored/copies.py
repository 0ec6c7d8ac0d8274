"""Finds rows that an export brings again, in a dataset whose different rows are often equal.

That a new row equals a stored one then tells nothing. But different taps fall on two files by chance, and a
copy's do not. So two files' counts of each row are held against each other by Pearson's chi-square, in every
quarter of an hour in which they have about as many. Chance gives about one for each degree of freedom,
however busy the stations are. A copy gives little more than the share of taps that it has gained or lost.
Where one side has only a part of the other's day, it is a copy if most of its rows come exactly as often.

A writer that sorts its rows and deals them out in turns is no matter of chance either. Its files differ by
at most one in every row, and in both directions.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.stored.columns import QUARTERS_A_DAY, VALUE, as_values, each
from elastic_cp.tensor.stored.row_matcher import Matcher, first_equals
from elastic_cp.tensor.stored.rows import Rows

ALL_NEW, ALL_STORED = -1, -2
"""Sides that stand for several files. Else a new file is twice its first piece, and a stored one is odd."""
MOST_ALIKE = 4
"""An add's files with a like count of a row meet only if they are so few. More are parts of one export."""
MOST_PAIRS = 256
"""Of a new and a stored file, for one row. Beyond that, only the sum of the new ones is compared."""
PART_SHARE, FEWEST_ROWS, FEWEST_DISTINCT = 0.8, 50, 8
"""A part of a day is a copy if so many of its rows come exactly as often. Chance gives at most 37%."""
LIKE_SHARE = 0.7
MOST_DISPERSION, LEAST_EVIDENCE = 0.4, 12
"""A copy's chi-square for a degree of freedom; and Chernoff's exponent for chance to give one so low."""
LEAST_DEALT_SHARES = 1 / 12, 1 / 7
"""Of the distinct rows, each of two dealt files has the greater count in at least so many. The second
holds where most come only once, since there a corrected row differs both ways too."""
_ONE, _KEYS, _TABLES_AT_ONCE = 1 << 20, 3, 64

NO_SUMS = np.empty((_KEYS + 7, 0), np.int64)
"""A column has two sides and a quarter, and sums over the distinct rows that they have `a` and `b` times:
1, min(a, b), `_ONE` * ab / (a + b), a >= b, a <= b, |a - b| > 1, and a if a = b.
Each side is also paired with itself."""


class Copy(NamedTuple):
    new: int
    other: int
    day: int
    rows: int


class Copies:
    def __init__(self, matcher: Matcher, dated: int, quarters: Array) -> None:
        """`quarters` has that of each code in the `dated` column."""
        self._matcher, self._dated, self._quarters = matcher, dated, quarters
        self._tables, self._has_values = [NO_SUMS], VALUE in matcher.compared

    def meet(self, met: Rows) -> None:
        """As in the matcher."""
        if self._has_values:  # A zero cannot count twice.
            met = met.only(as_values(each(met.columns[VALUE], met.size), met.value_type) != 0)
        if not met.size:
            return
        is_stored, owners, copies = self._matcher.owners(met)
        rows = first_equals(*met.equals(self._matcher.compared), met.size)
        quarters = self._quarters[each(met.columns[self._dated], met.size)]
        files = _summed(np.stack([rows, 2 * owners + is_stored, copies]), 2)
        whole = _summed(np.stack([files[0], ALL_NEW - files[1] % 2, files[2]]), 2)
        row, side, count = np.concatenate([files, whole], axis=1)
        is_old, is_file = _is_stored(side), side >= 0
        new_files, old_files = (np.bincount(row, is_file & own)[row] for own in (~is_old, is_old))
        most = np.zeros(met.size, np.int64)
        np.maximum.at(most, row[is_file & ~is_old], count[is_file & ~is_old])
        is_like = is_file & ~is_old & ((2 * count >= most[row]) | (new_files <= MOST_ALIKE))
        is_like &= np.bincount(row, is_like)[row] <= MOST_ALIKE
        within = _pairs(row, is_like, is_like)
        across = _pairs(row, ~is_old & (~is_file | (new_files * old_files <= MOST_PAIRS)), is_old)
        alone = np.tile(np.arange(len(row)), (2, 1))
        ours, theirs = np.concatenate([alone, within[:, side[within[0]] > side[within[1]]], across], axis=1)
        a, b = count[ours], count[theirs]
        terms = a > 0, np.minimum(a, b), np.rint(_ONE * (a / (a + b) * b)), a >= b, a <= b, abs(a - b) > 1
        table = np.stack([side[ours], side[theirs], quarters[row[ours]], *terms, a * (a == b)]).astype(
            np.int64
        )
        self._tables.append(total([table]))
        if len(self._tables) > _TABLES_AT_ONCE:
            self._tables = [self.sums()]

    def sums(self) -> Array:
        return total(self._tables)


def total(tables: Sequence[Array]) -> Array:
    return _summed(np.concatenate(tables, axis=1), _KEYS)


def first_copy(sums: Array, stored: Mapping[int, int]) -> Copy | None:
    """From all ranges' sums and the `stored` rows by day. One that can name its files comes first."""
    is_alone = sums[0] == sums[1]
    alone, pairs = sums[:, is_alone], sums[:, ~is_alone]
    places = np.searchsorted(alone[0] * (1 << 32) + alone[2], pairs[:2] * (1 << 32) + pairs[2])
    is_like = alone[4, places].min(axis=0) >= LIKE_SHARE * alone[4, places].max(axis=0)
    new, other, quarter, both, shared, product, no_fewer, no_more, far, _ = pairs[:, is_like]
    (ours, theirs), (a, b) = alone[3:5, places[:, is_like]].astype(np.float64)
    distinct = ours + theirs - both
    # Whole counts cannot agree more closely than the last term says.
    chi_square = (a + b) * (1 - product / _ONE * (a + b) / (a * b)) + distinct**2 / (4 * (a + b))
    misses = _summed(np.stack([new, other, distinct, theirs - no_fewer, ours - no_more, far, shared]), 2)
    least = np.where(misses[6] >= 2 * misses[2], *LEAST_DEALT_SHARES) * misses[2]
    are_dealt = (misses[5] == 0) & (misses[3:5].min(axis=0) > least)
    dealt = set(map(tuple, misses[:2, are_dealt].T.tolist()))
    days = _summed(np.stack([new, other, quarter // QUARTERS_A_DAY, shared, distinct - 1, chi_square]), 3)
    dispersion = np.maximum(days[5] / np.maximum(days[4], 1), 1 / _ONE)
    evidence = days[4] / 2 * (dispersion - 1 - np.log(dispersion))
    found = days[:4, (dispersion < MOST_DISPERSION) & (evidence >= LEAST_EVIDENCE)].astype(np.int64).T
    copies = [*map(Copy._make, found.tolist()), *_parts(sums, stored)]
    copies = [own for own in copies if own[:2] not in dealt]
    return min(copies, key=lambda own: (own.new < 0, own.other < 0, own[:3]), default=None)


def _parts(sums: Array, stored: Mapping[int, int]) -> list[Copy]:
    """A range reads stored rows only for the new rows' labels, so its sums lack that side's total."""
    equal = sums[6] + sums[7] - sums[3]
    days = _summed(np.stack([*sums[:2], sums[2] // QUARTERS_A_DAY, sums[9], equal]), 3)
    days = days[:, (days[0] == days[1]) | (days[3] >= FEWEST_ROWS) & (days[4] >= FEWEST_DISTINCT)]
    whole = {(side, day): rows for side, _, day, rows, _ in days[:, days[0] == days[1]].T.tolist()}

    def least(own: Copy) -> int:
        ours = whole[own.new, own.day]
        return int(
            min(ours, stored.get(own.day, ours) if _is_stored(own.other) else whole[own.other, own.day])
        )

    found = map(Copy._make, days[:4, days[0] != days[1]].T.tolist())
    return [own for own in found if own.rows >= PART_SHARE * least(own)]


def _pairs(rows: Array, is_ours: Array, is_theirs: Array) -> Array:
    """The places of each of ours and each of theirs that are of one row."""
    ours, theirs = np.flatnonzero(is_ours), np.flatnonzero(is_theirs)
    theirs = theirs[np.argsort(rows[theirs], kind="stable")]
    first, end = (rows[theirs].searchsorted(rows[ours], own) for own in ("left", "right"))
    places = np.repeat(end - np.cumsum(end - first), end - first) + np.arange((end - first).sum())
    return np.stack([np.repeat(ours, end - first), theirs[places]])


def _is_stored(sides: Array | int) -> Array:
    return np.asarray((sides >= 0) == (sides % 2 == 1))


def _summed(table: Array, keys: int) -> Array:
    """Columns that agree in the first so many rows become one, with the sums of the others. They rise."""
    table = table[:, np.lexsort(table[:keys][::-1])]
    starts = np.flatnonzero(np.append(True, np.diff(table[:keys]).any(axis=0))[: table.shape[1]])
    return np.concatenate([table[:keys, starts], np.add.reduceat(table[keys:], starts, axis=1)])
