"""Finds rows that an export brings again, in a dataset whose different rows are often equal.

That a new row equals a stored one then tells nothing. But different taps fall on two files by chance, and a
copy's do not. So two files' counts of each row are held against each other by Pearson's chi-square, in every
quarter of an hour in which they have about as many. Chance gives about one for each degree of freedom,
however busy the stations are. A copy gives little more than the share of taps that it has gained or lost.

A writer that sorts its rows and deals them out in turns is no matter of chance either. Its files differ by
at most one in every row, and in both directions.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.stored.columns import QUARTERS_A_DAY, each
from elastic_cp.tensor.stored.row_matcher import Matcher, first_equals
from elastic_cp.tensor.stored.rows import Rows

ALL_NEW, ALL_STORED = -1, -2
"""Sides that stand for several files. Else a new file is twice its first piece, and a stored one is odd."""
MOST_ALIKE = 4
"""Files with a like count of a row are compared only if they are so few. More are the parts of one export."""
LIKE_SHARE = 0.7
MOST_DISPERSION, LEAST_EVIDENCE = 0.4, 12
"""A copy's chi-square for a degree of freedom; and Chernoff's exponent for chance to give one so low."""
LEAST_DEALT_SHARE = 1 / 12
"""Of the distinct rows, each of two dealt files has the greater count in at least so many."""
_ONE, _KEYS, _TABLES_AT_ONCE = 1 << 20, 3, 64

NO_SUMS = np.empty((_KEYS + 6, 0), np.int64)
"""A column has two sides and a quarter, and sums over the distinct rows that they have `a` and `b` times:
1, min(a, b), `_ONE` * ab / (a + b), a >= b, a <= b and |a - b| > 1. Each side is also paired with itself."""


class Copy(NamedTuple):
    new: int
    other: int
    day: int
    rows: int


class Copies:
    def __init__(self, matcher: Matcher, dated: int, quarters: Array) -> None:
        """`quarters` has that of each code in the `dated` column."""
        self._matcher, self._dated, self._quarters = matcher, dated, quarters
        self._tables = [NO_SUMS]

    def meet(self, met: Rows) -> None:
        """As in the matcher."""
        is_stored, owners, copies = self._matcher.owners(met)
        rows = first_equals(*met.equals(self._matcher.compared), met.size)
        quarters = self._quarters[each(met.columns[self._dated], met.size)]
        files = _summed(np.stack([rows, 2 * owners + is_stored, copies]), 2)
        whole = _summed(np.stack([files[0], ALL_NEW - files[1] % 2, files[2]]), 2)
        row, side, count = np.concatenate([files, whole], axis=1)
        kind = 2 * row + _is_stored(side)
        most = np.zeros(2 * met.size, np.int64)
        np.maximum.at(most, kind[side >= 0], count[side >= 0])
        is_like = (side >= 0) & (2 * count >= most[kind])
        is_few = np.bincount(kind, is_like)[kind] <= MOST_ALIKE
        taken = np.flatnonzero((side < 0) | is_few & (is_like | (np.bincount(kind)[kind] <= MOST_ALIKE)))
        taken = taken[np.argsort(row[taken], kind="stable")]
        pairs = [np.tile(np.arange(len(row)), (2, 1))]
        for gap in range(1, 2 * MOST_ALIKE + 2):
            near = np.stack([taken[gap:], taken[:-gap]])
            near = near[:, row[near[0]] == row[near[1]]]
            near = np.where(_is_stored(side[near[0]]), near[::-1], near)
            is_new, are_files = ~_is_stored(side[near]), (side[near] >= 0).all(axis=0)
            pairs.append(near[:, is_new[0] & (~is_new[1] | are_files)])
        ours, theirs = np.concatenate(pairs, axis=1)
        a, b = count[ours], count[theirs]
        terms = a > 0, np.minimum(a, b), np.rint(_ONE * (a / (a + b) * b)), a >= b, a <= b, abs(a - b) > 1
        table = np.stack([side[ours], side[theirs], quarters[row[ours]], *terms]).astype(np.int64)
        self._tables.append(total([table]))
        if len(self._tables) > _TABLES_AT_ONCE:
            self._tables = [self.sums()]

    def sums(self) -> Array:
        return total(self._tables)


def total(tables: Sequence[Array]) -> Array:
    return _summed(np.concatenate(tables, axis=1), _KEYS)


def first_copy(sums: Array) -> Copy | None:
    """From all ranges' sums. One that can name its files comes first."""
    is_alone = sums[0] == sums[1]
    alone, pairs = sums[:, is_alone], sums[:, ~is_alone]
    places = np.searchsorted(alone[0] * (1 << 32) + alone[2], pairs[:2] * (1 << 32) + pairs[2])
    is_like = alone[4, places].min(axis=0) >= LIKE_SHARE * alone[4, places].max(axis=0)
    new, other, quarter, both, shared, product, no_fewer, no_more, far = pairs[:, is_like]
    (ours, theirs), (a, b) = alone[3:5, places[:, is_like]].astype(np.float64)
    distinct = ours + theirs - both
    # Whole counts cannot agree more closely than the last term says.
    chi_square = (a + b) * (1 - product / _ONE * (a + b) / (a * b)) + distinct**2 / (4 * (a + b))
    misses = _summed(np.stack([new, other, distinct, theirs - no_fewer, ours - no_more, far]), 2)
    are_dealt = (misses[5] == 0) & (misses[3:5].min(axis=0) > LEAST_DEALT_SHARE * misses[2])
    dealt = set(map(tuple, misses[:2, are_dealt].T.tolist()))
    days = _summed(np.stack([new, other, quarter // QUARTERS_A_DAY, shared, distinct - 1, chi_square]), 3)
    dispersion = np.maximum(days[5] / np.maximum(days[4], 1), 1 / _ONE)
    evidence = days[4] / 2 * (dispersion - 1 - np.log(dispersion))
    found = days[:4, (dispersion < MOST_DISPERSION) & (evidence >= LEAST_EVIDENCE)].astype(np.int64).T
    copies = (own for own in map(Copy._make, found.tolist()) if own[:2] not in dealt)
    return min(copies, key=lambda own: (own.new < 0, own.other < 0, own), default=None)


def _is_stored(sides: Array) -> Array:
    return np.asarray((sides >= 0) == (sides % 2 == 1))


def _summed(table: Array, keys: int) -> Array:
    """Columns that agree in the first so many rows become one, with the sums of the others. They rise."""
    table = table[:, np.lexsort(table[:keys][::-1])]
    starts = np.flatnonzero(np.append(True, np.diff(table[:keys]).any(axis=0))[: table.shape[1]])
    return np.concatenate([table[:keys, starts], np.add.reduceat(table[keys:], starts, axis=1)])
