"""What a result was fitted to: its files, its dates, and the days that are missing."""

import datetime
import itertools
import os
from dataclasses import dataclass

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import DAY_NAMES, DAYS, HOURS_A_DAY, kind_of
from elastic_cp.client.scratch import is_scratch

MOST_NAMES = 14


@dataclass(frozen=True)
class Coverage:
    folder: str | None
    """None for a table from memory."""
    files: list[str]
    more_files: int
    dates: str | None
    missing: list[str]
    more_missing: int


def coverage(result: ResultFolder, shown: list[str]) -> Coverage:
    paths = [file.path for file in result.summary.inputs]
    folder = os.path.commonpath([os.path.dirname(path) for path in paths]) if paths else None
    if folder is None or any(map(is_scratch, folder.split(os.sep))):
        folder, paths = None, []
    # A folder such as `card=123` would name a person.
    hidden = tuple(f"{mode.lower()}=" for mode in result.modes if mode not in shown)
    names = [os.path.relpath(path, folder) for path in paths]
    names = [name for name in names if not any(part in name.lower() for part in hidden)][:MOST_NAMES]

    dates = sorted(result.summary.dates)
    gaps = [
        earlier + datetime.timedelta(days)
        for earlier, later in itertools.pairwise(dates)
        for days in range(1, (later - earlier).days)
    ]
    empty = _empty_weekdays(result, shown) - {date.weekday() for date in gaps}
    missing = [*map(_written, gaps), *(DAY_NAMES[day] for day in sorted(empty))]
    span = " to ".join(dict.fromkeys(map(_written, dates[:1] + dates[-1:]))) or None
    more_missing = max(0, len(missing) - MOST_NAMES)
    return Coverage(folder, names, len(paths) - len(names), span, missing[:MOST_NAMES], more_missing)


def _empty_weekdays(result: ResultFolder, shown: list[str]) -> set[int]:
    """A week's first or last day leaves no gap between dates, and many inputs have no dates."""
    for mode in shown:
        if result.nonnegative and kind_of(result, mode) == "week":
            hours = result.labels(mode).to_numpy()[result.matrix(mode).any(axis=1)]
            return set(range(len(DAYS))) - set((hours // HOURS_A_DAY).tolist())
    return set()


def _written(date: datetime.date) -> str:
    return f"{DAYS[date.weekday()]} {date.isoformat()}"
