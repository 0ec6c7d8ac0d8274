"""Finds a day that an export brings again, in a dataset whose different rows are often equal.

That a new row equals a stored one then tells nothing. But a copy also has each row exactly as often as the
original, and either may lie in several files. Between independent files, that holds for at most 37% of the
rows. Two files of one add are compared only in the rows that no third has, since a writer that deals its rows
out in turns gives many files the same counts.
"""

from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.stored.columns import each
from elastic_cp.tensor.stored.row_matcher import Matcher, first_equals
from elastic_cp.tensor.stored.rows import Rows

ANY = -1
"""In the place of the other file: the count is of all the new file's rows of that day."""
TOGETHER = -2
"""In the place of a file: all the new ones, or all the stored ones, as if they were one."""
OF_THE_ADD = -3
"""Less a new file's first piece, it stands for that file in the place of the other."""
COPIED_SHARE, FEWEST_ROWS = 0.8, 50

Count = tuple[int, int, int, int]
"""A new file's first piece, another file, a day, and the rows that both have equally often."""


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
        self._rows = Counter[tuple[int, int, int]]()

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
            self._add(ours.only(np.isin(ours.marks, stored.together().marks)), TOGETHER)
            same, order = stored.only(np.isin(stored.marks, ours.marks)), np.argsort(ours.marks)
            self._add(ours.only(order[ours.marks[order].searchsorted(same.marks)]), same.files)
        pairs = np.flatnonzero(np.bincount(new.groups)[new.groups] == 2)[::2]
        pairs = pairs[new.rows[pairs] == new.rows[pairs + 1]]
        self._add(new.only(pairs + 1), OF_THE_ADD - new.files[pairs])

    def _add(self, new: _Tallies, others: Array | int) -> None:
        if not len(new.rows):
            return
        kinds = np.stack(np.broadcast_arrays(new.files, others, new.days))
        places = kinds - kinds.min(axis=1, keepdims=True)
        codes = np.ravel_multi_index(tuple(places), places.max(axis=1) + 1)
        _, firsts, codes = np.unique(codes, return_index=True, return_inverse=True)
        sums = np.bincount(codes, new.rows).astype(np.int64).tolist()
        self._rows.update(dict(zip(map(tuple, kinds[:, firsts].T.tolist()), sums, strict=True)))

    def counts(self) -> list[Count]:
        """Pairs of new files are many, so those that share little in this range are left out."""
        return [
            (new, other, day, rows)
            for (new, other, day), rows in self._rows.items()
            if other > OF_THE_ADD or 2 * rows >= self._rows[new, ANY, day]
        ]


def first_copied(counts: Iterable[Count]) -> Count | None:
    """Takes those of all ranges. One that can name its files comes first."""
    total = Counter[tuple[int, int, int]]()
    for new, other, day, rows in counts:
        total[new, other, day] += rows
    for new, other, day in sorted(total, key=lambda own: (own[0] < 0, own[1] < 0, own)):
        rows = total[new, other, day]
        if other != ANY and rows >= max(FEWEST_ROWS, COPIED_SHARE * total[new, ANY, day]):
            return new, other, day, rows
    return None
