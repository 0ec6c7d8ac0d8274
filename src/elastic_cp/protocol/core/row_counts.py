"""Holds a dataset's record against its files, and both against what was read of them.

Only the changes of an earlier release have left files whose counted rows are unknown. They give bounds.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from datetime import date

from elastic_cp.protocol.core.datasets import DatasetRecord, TileFile
from elastic_cp.tensor.audit.findings import Audit, require_equal
from elastic_cp.tensor.days.calendar import date_of, day_of
from elastic_cp.tensor.days.counts import UNDATED
from elastic_cp.tensor.source import InputOptions
from elastic_cp.tensor.stored.columns import week_of


def require_stored(dataset: DatasetRecord) -> None:
    """Each week's files have the rows of its days."""
    rows, files = Counter[int](), defaultdict[int, list[TileFile]](list)
    for day, count in dataset.rows_by_day.items():
        rows[int(week_of(day))] += count
    for own in dataset.tile_files:
        files[int(week_of(UNDATED if own.is_undated else own.first_day))].append(own)
    for week in {*rows, *files}:
        _require_of_files(
            f"the recorded rows of the week of {date_of(7 * week - 3)}", rows[week], files[week]
        )


def require_read(
    audit: Audit,
    files: Sequence[TileFile],
    rows_by_day: Mapping[int, int],
    options: InputOptions,
    *,
    in_ranges: bool = False,
) -> None:
    """Of the files of a period. Two passes `in_ranges` of labels may scan a row that only one counts."""
    if not in_ranges:
        require_equal("the rows that were read", audit.scanned, sum(own.rows for own in files))
    _require_of_files("the rows that were read and count", audit.counted, files)
    due = sum(of_period(rows_by_day, options).values())
    require_equal("the period's rows that were read", min(audit.counted, due), due)


def of_period(rows_by_day: Mapping[int, int], options: InputOptions) -> dict[int, int]:
    first, last = day_of(options.since or date.min), day_of(options.until or date.max)
    return {day: rows for day, rows in rows_by_day.items() if first <= day <= last}


def _require_of_files(what: str, rows: int, files: Iterable[TileFile]) -> None:
    least = most = 0
    for own in files:
        least += 0 if own.uncounted is None else own.rows - own.uncounted
        most += own.rows - (own.uncounted or 0)
    require_equal(what, rows, min(max(least, rows), most))
