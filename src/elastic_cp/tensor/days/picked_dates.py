"""Tells a `--where` that picks dates, as `week=11` does, from one that chooses among each date's rows.

Rules:
- The filters of one column pick dates if most of the rows that they keep are on dates that they keep nearly
  whole, and they leave out most of some other date.
- Each column is judged alone, so `week=11` picks its dates beside `station=Harbour` too.
"""

from elastic_cp.tensor.days.calendar import THIN, DayHours
from elastic_cp.tensor.source import Seen

NEARLY_WHOLE = 0.8
"""A date's night or its late rows may be filed under another."""


def among(days: DayHours, seen: Seen) -> DayHours:
    """Those of the `days` that every such filter picks."""
    rows = {day: own.rows for day, own in seen.unfiltered}
    for passed in seen.passed.values():
        kept = {day: own.rows for day, own in passed if day in rows}
        whole = sum(count for day, count in kept.items() if count >= NEARLY_WHOLE * rows[day])
        picked = {day for day, count in kept.items() if count >= THIN * rows[day]}
        if 2 * whole > sum(kept.values()) and picked != rows.keys():
            days = tuple((day, own) for day, own in days if day in picked)
    return days
