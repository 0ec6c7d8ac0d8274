"""How many rows a dataset lacks because their riders were erased, so that no report takes them for a fall."""

from collections import Counter
from collections.abc import Mapping
from datetime import date

import msgspec

from elastic_cp.tensor.days.calendar import day_of

FEWEST_RIDERS = 10
"""The days of a smaller erasure are not kept, since they would show when one person travelled."""


class ErasedRows(msgspec.Struct, frozen=True):
    """Totals up to one version. They never fall, so those of two versions tell what went between them."""

    rows: int = 0
    """Those that erasures removed, and those that later adds left out."""
    by_day: dict[int, int] = {}
    """Some of them, by their day since 1970."""

    def plus(self, rows: int, by_day: Mapping[int, int], riders: int) -> "ErasedRows":
        """After a change that took these rows of so many riders."""
        days = Counter(self.by_day) + Counter(by_day if riders >= FEWEST_RIDERS else {})
        return ErasedRows(self.rows + rows, dict(sorted(days.items()))) if rows else self

    def since(self, earlier: "ErasedRows") -> "ErasedRows":
        """What went after an earlier version. If that has more, it is another dataset's, and all count."""
        if earlier.rows > self.rows or Counter(earlier.by_day) - Counter(self.by_day):
            return self
        return ErasedRows(self.rows - earlier.rows, dict(Counter(self.by_day) - Counter(earlier.by_day)))

    def at_most(self, first: date = date.min, last: date = date.max) -> int:
        """The rows that may be of these dates."""
        days = range(day_of(first), day_of(last) + 1)
        return max(0, self.rows - sum(rows for day, rows in self.by_day.items() if day not in days))


NONE_ERASED = ErasedRows()
