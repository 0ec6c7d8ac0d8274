"""Counts by day of rows that a tensor may not have, as readers and datasets gather them."""

import functools
from collections import Counter
from collections.abc import Mapping

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor import arrow_compute as pc
from elastic_cp.tensor.arrays import as_arrow

UNDATED = 0
"""As a day."""


class DayCounts(msgspec.Struct, frozen=True, array_like=True):
    incomplete: dict[int, int] = {}
    """By `marks`: the rows that an empty cell has kept out."""
    unfiltered: dict[int, int] | None = None
    """The rows before any filter, on the days for which that is known. None if the tensor's own tell."""
    uncounted: frozenset[int] = frozenset()
    """The days whose incomplete rows an earlier release dropped from a dataset."""
    dropped_before: int = 0
    """A dataset's first day, if it has dropped earlier ones."""

    def __bool__(self) -> bool:
        return bool(self.incomplete or self.uncounted or self.dropped_before) or (self.unfiltered is not None)

    def __or__(self, other: "DayCounts") -> "DayCounts":
        if not (self and other):
            return self or other
        are_known = [own for own in (self.unfiltered, other.unfiltered) if own is not None]
        rows = functools.reduce(added, are_known) if are_known else None
        first = max(self.dropped_before, other.dropped_before)
        return DayCounts(
            added(self.incomplete, other.incomplete), rows, self.uncounted | other.uncounted, first
        )


def last_usual_day(rows_by_day: Mapping[int, int], today: int) -> int:
    """The last with a tenth of a usual day's rows, since gates with wrong clocks give a few of any date."""
    days = {day: rows for day, rows in rows_by_day.items() if day != UNDATED and rows > 0}
    sizes = np.sort(list(days.values()))
    median = sizes[sizes.cumsum().searchsorted(sizes.sum() / 2)] if days else 0
    usual = [day for day, rows in days.items() if 10 * rows >= median]
    return max([day for day in usual if day <= today + 1] or usual, default=UNDATED)


def marks(days: Array, is_dropped: Array | bool) -> Array:
    """Each tells a row's day, and whether `--drop-incomplete` took it, or a `--where` whose cell it lacks.

    None is 0 or 1, so that a mark can travel in the place of a row's being void.
    """
    return np.asarray(4 * days.astype(np.int64) + 2 + is_dropped)


def day_of_mark(mark: int) -> int:
    return mark >> 2


def without_day(mark: int) -> int:
    return mark & 3


def is_dropped(mark: int) -> bool:
    return bool(mark & 1)


def tallied(numbers: Array) -> dict[int, int]:
    """How often each occurs."""
    found, counts = pc.value_counts(as_arrow(numbers)).flatten()
    return dict(zip(found.to_pylist(), counts.to_pylist(), strict=True))


def added(own: Mapping[int, int], other: Mapping[int, int]) -> dict[int, int]:
    return dict(Counter(own) + Counter(other))
