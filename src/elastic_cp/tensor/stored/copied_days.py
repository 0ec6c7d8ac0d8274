"""Finds a day that an export brings again, in a dataset whose different rows are often equal.

That a new row equals a stored one then tells nothing. But a copy also has each row exactly as often as the
stored file has, or as all have together. Between independent files, that holds for at most 37% of the rows.
"""

from collections import Counter
from collections.abc import Iterable

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.stored.columns import each
from elastic_cp.tensor.stored.row_matcher import Matcher, first_equals
from elastic_cp.tensor.stored.rows import Rows

ANY = -1
"""In the place of a stored file: the count is of all the new file's rows of that day."""
TOGETHER = -2
"""In the place of a stored file: all of them, as if they were one."""
COPIED_SHARE, FEWEST_ROWS = 0.8, 50

Count = tuple[int, int, int, int]
"""A new file's first piece, a stored file, a day, and the rows that both have equally often."""


class Copies:
    def __init__(self, matcher: Matcher, dated: int) -> None:
        self._matcher, self._dated = matcher, dated
        self._rows = Counter[tuple[int, int, int]]()

    def meet(self, met: Rows) -> None:
        """As in the matcher."""
        is_stored, owners, copies = self._matcher.owners(met)
        groups = first_equals(*met.equals(self._matcher.compared), met.size)
        _, firsts, cells = np.unique(
            groups << 32 | 2 * owners + is_stored, return_index=True, return_inverse=True
        )
        rows = np.bincount(cells, copies).astype(np.int64)
        marks, files, codes = (
            groups[firsts] << 32 | rows,
            owners[firsts],
            each(met.columns[self._dated], met.size)[firsts],
        )
        new, stored = np.flatnonzero(~is_stored[firsts]), np.flatnonzero(is_stored[firsts])
        new = new[np.argsort(marks[new])]
        self._add(files[new], np.full(len(new), ANY), codes[new], rows[new])
        totals = np.bincount(groups[firsts[stored]], rows[stored], met.size)
        same = new[totals[groups[firsts[new]]] == rows[new]]
        self._add(files[same], np.full(len(same), TOGETHER), codes[same], rows[same])
        stored = stored[np.isin(marks[stored], marks[new])]
        twins = new[marks[new].searchsorted(marks[stored])]
        self._add(files[twins], files[stored], codes[stored], rows[stored])

    def _add(self, new: Array, stored: Array, codes: Array, rows: Array) -> None:
        kinds, places = np.unique([new, stored, codes], axis=1, return_inverse=True)
        sums = np.bincount(places.ravel(), rows).astype(np.int64).tolist()
        self._rows.update(dict(zip(zip(*kinds.tolist(), strict=True), sums, strict=True)))

    def counts(self, days: Array) -> list[Count]:
        """`days` has the day of each code."""
        found = Counter[tuple[int, int, int]]()
        for (new, stored, code), rows in self._rows.items():
            found[new, stored, int(days[code])] += rows
        return [(*own, rows) for own, rows in found.items()]


def first_copied(counts: Iterable[Count]) -> Count | None:
    """Takes those of all ranges."""
    total = Counter[tuple[int, int, int]]()
    for new, stored, day, rows in counts:
        total[new, stored, day] += rows
    for (new, stored, day), rows in sorted(total.items(), key=lambda own: (own[0][1] < 0, own)):
        if stored != ANY and rows >= max(FEWEST_ROWS, COPIED_SHARE * total[new, ANY, day]):
            return new, stored, day, rows
    return None
