"""The rows that a tensor lacks only because of an empty cell. A fall in its counts may be no more than these.

Rules:
- A row counts if it is the last of its key, and no cell that it has is left out by the period or a filter.
- A row without a date may be of any period of its input, or in a dataset of those that its add reaches.
- A row without its key is counted before the filters, since a dataset cannot store it.
"""

from collections import Counter

import msgspec

from elastic_cp.tensor.days.counts import UNDATED, day_of_mark, is_dropped
from elastic_cp.tensor.source import Seen


class Incomplete(msgspec.Struct, frozen=True):
    by_day: dict[int, int] = {}
    """Counted from 1970. Also those that lack only a filter's cell, which may be empty by design."""
    undated: int = 0
    uncounted_days: tuple[int, ...] = ()
    """An earlier release dropped their incomplete rows from the dataset, so nobody can tell how many."""

    @property
    def rows(self) -> int:
        return self.undated + sum(self.by_day.values())


def of(seen: Seen) -> Incomplete:
    """`seen` is of the whole input."""
    by_day = Counter[int]()
    for mark, rows in sorted(seen.counts.incomplete.items()):
        by_day[day_of_mark(mark)] += rows
    undated = by_day.pop(UNDATED, 0)
    return Incomplete(dict(by_day), undated, tuple(sorted(seen.counts.uncounted)))


def dropped_rows(seen: Seen, *, has_period: bool = False) -> int | None:
    """Those that `--drop-incomplete` took, if that is known. A row without a date is of no period."""
    counts = seen.counts.incomplete
    due = (mark for mark in counts if is_dropped(mark) and not (has_period and day_of_mark(mark) == UNDATED))
    return None if seen.counts.uncounted else sum(map(counts.__getitem__, due))
