"""Whether a job's figures are aggregates, by what its load has recorded. A dataset's later rows are no part.

See journal/riders-are-counted-at-the-load.md.
"""

from msgspec.structs import replace

from elastic_cp.model.problem import Problem
from elastic_cp.protocol.core.datasets import DatasetRecord, VersionRead
from elastic_cp.protocol.core.records import Layout
from elastic_cp.tensor.labelling.riders import (
    ROWS_A_RIDER,
    are_riders,
    may_be_riders,
    names_a_rider,
    riders_among,
)
from elastic_cp.tensor.source import LEAST_RIDERS, Mode, Schema

UNCOUNTED = (
    "its riders were not counted. Their column must be a mode, and an operator names it once with "
    "--riders COLUMN, in a fit of files or in any `dataset add`"
)


def few(riders: Mode) -> str:
    return f"it has fewer than {LEAST_RIDERS} riders, if they are in {riders.source} (see --riders)"


def riders_of(layout: Layout) -> Mode | None:
    """Their column, be it one of the job's modes or only one of its dataset's."""
    if read := layout.dataset:
        return riders_among(read.schema, read.long_mode)
    return riders_of_files(layout.schema, layout.problem)


def riders_of_files(schema: Schema, problem: Problem) -> Mode | None:
    """A fit cannot judge the columns that it does not read, so beside those it needs a word or a name."""
    size, totals = max(problem.shape), problem.totals
    recur = (totals.nnz if schema.value else totals.absolute) >= ROWS_A_RIDER * size
    riders = riders_among(schema, problem.shape.index(size), recur=recur)
    is_told = riders and (schema.riders or names_a_rider(riders.source))
    return riders if is_told or not any(map(may_be_riders, _unfitted(schema))) else None


def are_surely_riders(layout: Layout) -> bool:
    """Enough to show the labels that many of them use. A file's long column may as well be places."""
    riders = riders_of(layout)
    return bool(riders and (layout.dataset or layout.schema.riders or are_riders(riders.name)))


def mode_of_riders(layout: Layout) -> int | None:
    riders, columns = riders_of(layout), [own.source.lower() for own in layout.schema.modes]
    return columns.index(riders.source.lower()) if riders and riders.source.lower() in columns else None


def has_no_riders(read: VersionRead | Schema) -> bool:
    """Whether all its columns are places and times, also those that it has not kept."""
    if isinstance(read, Schema):
        schema, others = read, _unfitted(read)
    else:
        schema, filters = read.schema, (own.name for own in read.options.where if not own.time_part)
        others = {*schema.unstored, *filters}
    columns = (name for own in schema.modes if not own.time_part for name in own.derived_from or [own.source])
    return not any(map(may_be_riders, (*columns, *others)))


def why_withheld(layout: Layout) -> str | None:
    """None only if it has many riders, or if its input has no column that could be theirs."""
    if (riders := riders_of(layout)) is None:
        return None if has_no_riders(layout.dataset or layout.schema) else UNCOUNTED
    mode = None if riders.declared else mode_of_riders(layout)  # Such a size counts unused indices too.
    count = layout.riders if mode is None else layout.problem.shape[mode]
    return UNCOUNTED if not count else few(riders) if count < LEAST_RIDERS else None


def as_told_since(layout: Layout, dataset: DatasetRecord | None) -> Layout:
    """A job whose riders nothing told goes by what its dataset has learnt since, if they are a mode."""
    read, word = layout.dataset, dataset and dataset.schema and dataset.schema.riders
    if not (read and dataset and word) or riders_of(layout) or dataset.deleted_in >= read.version:
        return layout
    return replace(layout, dataset=replace(read, schema=replace(read.schema, riders=word)), riders=None)


def _unfitted(schema: Schema) -> set[str]:
    read = (own for own in (*schema.modes, *schema.filters) if not own.time_part)
    columns = {*schema.others, *(name.lower() for own in read for name in own.derived_from or [own.source])}
    return columns - {own.lower() for each in schema.modes for own in (*each.sources, schema.value or "")}
