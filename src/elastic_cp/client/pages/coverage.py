"""What a result was fitted to: its dates, and the days that are missing. Files' names may be people's."""

import datetime
import itertools
from dataclasses import dataclass

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import DAY_NAMES, DAYS, HOURS_A_DAY, kind_of

MOST_NAMES = 14


@dataclass(frozen=True)
class Coverage:
    dates: str | None
    missing: list[str]
    more_missing: int


def coverage(result: ResultFolder, shown: list[str]) -> Coverage:
    dates = sorted(result.summary.dates)
    gaps = [
        earlier + datetime.timedelta(days)
        for earlier, later in itertools.pairwise(dates)
        for days in range(1, (later - earlier).days)
    ]
    empty = _empty_weekdays(result, shown) - {date.weekday() for date in gaps}
    missing = [*map(_written, gaps), *(DAY_NAMES[day] for day in sorted(empty))]
    more_missing = max(0, len(missing) - MOST_NAMES)
    return Coverage(period(dates), missing[:MOST_NAMES], more_missing)


def period(dates: list[datetime.date]) -> str | None:
    return " to ".join(dict.fromkeys(map(_written, dates[:1] + dates[-1:]))) or None


def _empty_weekdays(result: ResultFolder, shown: list[str]) -> set[int]:
    """A week's first or last day leaves no gap between dates, and many inputs have no dates."""
    for mode in shown:
        if result.nonnegative and kind_of(result, mode) == "week":
            hours = result.labels(mode).to_numpy()[result.matrix(mode).any(axis=1)]
            return set(range(len(DAYS))) - set((hours // HOURS_A_DAY).tolist())
    return set()


def _written(date: datetime.date) -> str:
    return f"{DAYS[date.weekday()]} {date.isoformat()}"
