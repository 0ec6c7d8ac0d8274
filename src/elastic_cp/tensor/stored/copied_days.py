"""Finds a day that an export brings again, in a dataset whose different rows are often equal.

That a new row equals a stored one then tells nothing. But a copy also has each row exactly as often as the
original, and either may lie in several files. Between independent files, that holds for at most 37% of the
rows. A writer that deals its rows out in turns gives files the same counts, or ones that differ by one. So
such near misses speak against a copy if they go both ways, which late taps do not. And two files of one add
are compared only in rows that no third has.
"""

from collections import Counter
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.stored.columns import each
from elastic_cp.tensor.stored.row_matcher import Matcher, first_equals, is_among
from elastic_cp.tensor.stored.rows import Rows

ANY = -1
"""In the place of the other file: the count is of all the new file's rows of that day."""
TOGETHER = -2
"""In the place of a file: all the new ones, or all the stored ones, as if they were one."""
OF_THE_ADD = -3
"""Less a new file's first piece, it stands for that file in the place of the other."""
COPIED_SHARE, FEWEST_ROWS = 0.8, 50

SAME, FEWER, MORE = GAPS = 0, -1, 1
"""Measures: the rows that the new file has as often as the other, once less, or once more."""
DISTINCT = 3
"""Added to a measure, it counts equal rows once."""
MISS_POINTS, LEAST_LEAD = 4, 15
"""A distinct row that agrees gives a point. Two dealt files seldom have such a lead."""

Count = tuple[int, int, int, int, int]
"""A new file's first piece, another file, a day, a measure, and its amount."""


class _Tallies(NamedTuple):
    """How often each file has each distinct row, by rising rows."""

    groups: Array
    files: Array
    days: Array
    rows: Array

    def only(self, taken: Array) -> "_Tallies":
        return _Tallies(*(own[taken] for own in self))

    def together(self) -> "_Tallies":
        starts = np.flatnonzero(np.diff(self.groups, prepend=-1))
        rows = np.add.reduceat(self.rows, starts)
        return _Tallies(self.groups[starts], np.full(len(starts), TOGETHER), self.days[starts], rows)

    @property
    def marks(self) -> Array:
        return np.asarray(self.groups << 32 | self.rows)


class Copies:
    def __init__(self, matcher: Matcher, dated: int, days: Array) -> None:
        """`days` has the day of each code in the `dated` column."""
        self._matcher, self._dated, self._days = matcher, dated, days
        self._sums = Counter[tuple[int, ...]]()

    def meet(self, met: Rows) -> None:
        """As in the matcher."""
        is_stored, owners, copies = self._matcher.owners(met)
        groups = first_equals(*met.equals(self._matcher.compared), met.size)
        _, firsts, cells = np.unique(
            groups << 32 | 2 * owners + is_stored, return_index=True, return_inverse=True
        )
        days = self._days[each(met.columns[self._dated], met.size)[firsts]]
        both = _Tallies(groups[firsts], owners[firsts], days, np.bincount(cells, copies).astype(np.int64))
        new, stored = both.only(~is_stored[firsts]), both.only(is_stored[firsts])
        self._add(new, ANY)
        self._add(joined := new.together(), ANY)
        for ours in (new, joined) if len(stored.rows) else ():
            marks, all_marks = ours.marks[order := np.argsort(ours.marks)], stored.together().marks
            for gap in GAPS:
                self._add(ours.only(is_among(ours.marks, all_marks + gap)), TOGETHER, gap)
                same = stored.only(is_among(stored.marks + gap, marks))
                self._add(ours.only(order[marks.searchsorted(same.marks + gap)]), same.files, gap)
        pairs = np.flatnonzero(np.bincount(new.groups)[new.groups] == 2)[::2]
        for gap in GAPS:
            own = pairs[new.rows[pairs + 1] - new.rows[pairs] == gap]
            self._add(new.only(own + 1), OF_THE_ADD - new.files[own], gap)

    def _add(self, new: _Tallies, others: Array | int, measure: int = SAME) -> None:
        if not len(new.rows):
            return
        kinds = np.stack(np.broadcast_arrays(new.files, others, new.days))
        places = kinds - kinds.min(axis=1, keepdims=True)
        codes = np.ravel_multi_index(tuple(places), places.max(axis=1) + 1)
        _, firsts, codes = np.unique(codes, return_index=True, return_inverse=True)
        sums, distinct = np.bincount(codes, new.rows).astype(np.int64).tolist(), np.bincount(codes).tolist()
        for kind, rows, count in zip(kinds[:, firsts].T.tolist(), sums, distinct, strict=True):
            self._sums.update({(*kind, measure): rows, (*kind, measure + DISTINCT): count})

    def counts(self) -> list[Count]:
        """Pairs of new files are many, so those that share little in this range are left out."""
        return [
            (new, other, day, measure, amount)
            for (new, other, day, measure), amount in self._sums.items()
            if other > OF_THE_ADD
            or 2 * sum(self._sums[new, other, day, gap] for gap in GAPS)
            >= min(self._sums[own, ANY, day, SAME] for own in (new, OF_THE_ADD - other))
        ]


def first_copied(counts: Iterable[Count], stored: Mapping[int, int]) -> tuple[int, int, int, int] | None:
    """Two files, a day and their same rows, from all ranges' counts and the `stored` rows by day.

    Either file may have only a part of that day. A copy that can name its files comes first.
    """
    total = Counter[tuple[int, ...]]()
    for own in counts:
        total[own[:-1]] += own[-1]
    for new, other, day in sorted({own[:3] for own in total}, key=lambda own: (own[0] < 0, own[1] < 0, own)):
        rows, ours = total[new, other, day, SAME], total[new, ANY, day, SAME]
        is_stored = other > OF_THE_ADD
        least = min(ours, stored.get(day, ours) if is_stored else total[OF_THE_ADD - other, ANY, day, SAME])
        same, fewer, more = (total[new, other, day, gap + DISTINCT] for gap in GAPS)
        misses = fewer + more if fewer and more else 0
        is_clear = same - MISS_POINTS * misses >= LEAST_LEAD or (is_stored and not misses)
        if other != ANY and is_clear and rows >= max(FEWEST_ROWS, COPIED_SHARE * least):
            return new, other, day, rows
    return None
