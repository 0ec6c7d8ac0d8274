"""Which column a dataset's days go by, and which of them a change drops.

Rules:
- The files are of the weeks of one column: the first that has dates, until `--dated-by` names another. All
  rows are then filed again. It is said once, and cannot be changed.
- Until it is said, a row is dropped only if all its dates are too early. Any other drop is refused.
"""

from collections import Counter
from collections.abc import Mapping
from datetime import date

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.core import drops
from elastic_cp.protocol.core.datasets import Change, DatasetRecord
from elastic_cp.tensor.input.columns import date_column
from elastic_cp.tensor.source import InputOptions, Schema


def planned(
    dataset: DatasetRecord, change: Change, options: InputOptions, columns: Schema
) -> tuple[Schema, date | None]:
    """The columns of the next version, and its first date."""
    if (change.before or change.unloads) and not date_column.dated_columns(columns):
        raise InputError(f"dataset {dataset.name} has no column of dates, so it has no days to drop")
    said = [
        date_column.dated_by(columns, name) for name in (dataset.options.dated_by, options.dated_by) if name
    ]
    if len(set(said)) > 1:
        raise InputError(
            f"dataset {dataset.name} has --dated-by {dataset.options.dated_by}, which holds for all its "
            "rows; omit --dated-by, or add the files to a new dataset"
        )
    columns = said[0] if said else replace(columns, dated_by=None)
    if refiles(dataset, columns) or date_column.is_in_doubt(columns):
        _refuse_other_weeks(dataset, change, columns)
    if not refiles(dataset, columns):
        return columns, max(filter(None, [dataset.before, change.before]), default=None)
    if dataset.before and not change.before:
        raise InputError(
            f"dataset {dataset.name} was dropped before {dataset.before} by another column. With --dated-by "
            f"{options.dated_by}, say the first date to keep again, as in --drop-before {dataset.before}"
        )
    return columns, change.before


def check(dataset: DatasetRecord, change: Change, columns: Schema, gains: Mapping[int, int]) -> int:
    """Refuses a mistyped drop, and returns the stored days that go. `gains` are rows by day."""
    gained = Counter(gains)
    is_refiled = refiles(dataset, columns)  # Then all rows are among the gains.
    stored, added = (+gained, Counter[int]()) if is_refiled else (_days(dataset), +gained)
    if change.before and (is_refiled or change.before > (dataset.before or date.min)):
        drops.check(dataset.name, change.before, stored, added, yes=change.yes or change.dry_run)
        return len(drops.days_before(stored, change.before))
    if dataset.before:
        drops.check_open(dataset.name, dataset.before, {*stored, *added})
    return 0


def check_before_writing(dataset: DatasetRecord, change: Change) -> None:
    """For a change without new rows. Where several columns have dates, that question comes first."""
    if change.before and dataset.schema and not date_column.is_in_doubt(dataset.schema):
        check(dataset, change, dataset.schema, {})


def _days(dataset: DatasetRecord) -> dict[int, int]:
    return dataset.unloaded_rows | dataset.rows_by_day


def refiles(dataset: DatasetRecord, columns: Schema) -> bool:
    """Whether the next version's days go by another column."""
    old, new = dataset.schema and dataset.schema.dated_mode, columns.dated_mode
    return bool(old and new and old.name.lower() != new.name.lower())


def _refuse_other_weeks(dataset: DatasetRecord, change: Change, columns: Schema) -> None:
    if not (filed := dataset.schema and dataset.schema.dated_mode):
        return
    if change.unloads:
        raise InputError(
            f"dataset {dataset.name} has several columns of dates, and its weeks are those of "
            f"{filed.name!r}. To unload such a week, say --dated-by {filed.name}; for another column's, "
            "first give --dated-by to `dataset add`"
        )
    if dataset.unloaded and refiles(dataset, columns):
        raise InputError(
            f"dataset {dataset.name} lacks a week of {filed.name!r} that was unloaded; "
            "add that week's files again before you say --dated-by"
        )
