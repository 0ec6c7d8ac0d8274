"""Whether a job's figures are aggregates, by what its load has recorded. A dataset's later state is no part.

See journal/riders-are-counted-at-the-load.md.
"""

from collections.abc import Iterable

from elastic_cp.protocol.core.datasets import VersionRead
from elastic_cp.protocol.core.records import Layout
from elastic_cp.tensor.labelling.riders import are_riders, cannot_tell, may_be_riders, riders_among
from elastic_cp.tensor.source import LEAST_RIDERS, Mode

FEW = f"it has fewer than {LEAST_RIDERS} riders"
UNCOUNTED = (
    "its riders were not counted; fit their column as a mode, or add it to a dataset and fit that. "
    "Beside a column of trips, name theirs card or rider"
)


def riders_of(layout: Layout) -> Mode | None:
    """Their column, be it one of the job's modes or only one of its dataset's."""
    if read := layout.dataset:
        return riders_among(read.schema, read.long_mode)
    return riders_among(layout.schema, layout.problem.shape.index(max(layout.problem.shape)))


def mode_of_riders(layout: Layout) -> int | None:
    riders, columns = riders_of(layout), [own.source.lower() for own in layout.schema.modes]
    return columns.index(riders.source.lower()) if riders and riders.source.lower() in columns else None


def has_unstored_riders(read: VersionRead) -> bool:
    """Whether a column that the dataset has not kept is likelier theirs, or no stored one stands out."""
    if cannot_tell(read.schema, read.long_mode):
        return True
    lacking = *read.schema.unstored, *(own.name for own in read.options.where if not own.time_part)
    riders = riders_among(read.schema, read.long_mode)
    return _may_be_elsewhere(riders, filter(are_riders, lacking) if riders else lacking)


def why_withheld(layout: Layout) -> str | None:
    """None only if it has many riders, or if its input has no column that could be theirs."""
    schema, riders, mode = layout.schema, riders_of(layout), mode_of_riders(layout)
    if layout.dataset:
        is_in_doubt = has_unstored_riders(layout.dataset)
    else:
        read = (own for own in (*schema.modes, *schema.filters) if not own.time_part)
        columns = {name.lower() for own in read for name in own.derived_from or [own.source]}
        columns = columns.union(schema.others) - {
            own.lower() for each in schema.modes for own in each.sources
        }
        is_in_doubt = _may_be_elsewhere(riders, columns - {(schema.value or "").lower()})
        is_in_doubt |= cannot_tell(schema, layout.problem.shape.index(max(layout.problem.shape)))
    if is_in_doubt or riders is None:
        return UNCOUNTED if is_in_doubt else None
    # The size of a declared range counts its unused indices too.
    is_exact = mode is not None and not riders.declared
    count = layout.problem.shape[mode or 0] if is_exact else layout.riders
    return UNCOUNTED if not count else FEW if count < LEAST_RIDERS else None


def _may_be_elsewhere(riders: Mode | None, others: Iterable[str]) -> bool:
    return not (riders and are_riders(riders.source)) and any(map(may_be_riders, others))
