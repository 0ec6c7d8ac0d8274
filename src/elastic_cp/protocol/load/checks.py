"""Holds the blocks of a load against what was read, and that against a dataset's record."""

from collections.abc import Sequence

from msgspec.structs import replace

from elastic_cp.protocol.core import row_counts
from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load.messages import BuiltBlock
from elastic_cp.protocol.windows.versions import tile_files
from elastic_cp.tensor.audit import checksums
from elastic_cp.tensor.audit.checksums import Checksums
from elastic_cp.tensor.audit.findings import FailedCheck, require_equal
from elastic_cp.tensor.days import incomplete
from elastic_cp.tensor.days.counts import UNDATED
from elastic_cp.tensor.scatter.receipts import Unsent
from elastic_cp.tensor.source import InputOptions, Seen


async def checked(view: View, inputs: Inputs, built: Sequence[BuiltBlock], unsent: Unsent) -> Checksums:
    """Those of the tensor. After a FailedCheck the next epoch reads anew. `unsent` is of the whole input."""
    try:
        return _checked(inputs, view.spec.options, built, unsent)
    except FailedCheck:
        await view.writer.write(lambda record: replace(record, rereads=record.rereads + 1))
        raise


def _checked(inputs: Inputs, options: InputOptions, built: Sequence[BuiltBlock], unsent: Unsent) -> Checksums:
    audit, has_values = unsent.seen.audit, bool(inputs.schema.value)
    kept = sum(
        own.extent.rows - own.tally.superseded - own.tally.void
        if has_values
        else own.totals.nnz + own.tally.repeats
        for own in built
    )
    left_out = (
        sum(own.tally.superseded + own.tally.void for own in built) + unsent.dropped + unsent.superseded
    )
    read = audit.live if inputs.dataset else built[0].rows_read
    require_equal("the tensor's rows", kept, read - left_out)
    found = checksums.added([own.checksums for own in built])
    if inputs.dataset:
        row_counts.require_read(audit, tile_files(inputs.sources), inputs.dataset.rows_by_day, options)
        require_equal("the tensor's rows", kept, audit.kept)
        checksums.require_as_stored("the tensor", found, audit, has_values=has_values)
        _require_recorded_days(inputs, options, built, unsent.seen)
    return found


def _require_recorded_days(
    inputs: Inputs, options: InputOptions, built: Sequence[BuiltBlock], seen: Seen
) -> None:
    """For a fit without filters that has the dataset's own days."""
    read = inputs.dataset
    assert read
    own, stored = inputs.schema.dated_mode, read.schema.dated_mode
    is_alike = (
        own and stored and own.source == stored.source and options.day_starts_s == read.options.day_starts_s
    )
    if not is_alike or options.where or options.leave_out or not read.rows_by_day:
        return
    due = row_counts.of_period(read.rows_by_day, options)
    if UNDATED not in due:  # Or its incomplete rows could not be told from those without a date.
        fitted = sum(day.rows for block in built for _, day in block.tally.hours)
        left_out = sum(incomplete.of(seen).by_day.values()) + seen.dark_rows
        require_equal("the tensor's rows by the dataset's record", fitted, sum(due.values()) - left_out)
