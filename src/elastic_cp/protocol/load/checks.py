"""Holds the blocks of a load against what was read, and that against a dataset's record."""

from msgspec.structs import replace

from elastic_cp.protocol.core import row_counts
from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load.messages import BuiltBlocks
from elastic_cp.protocol.windows.versions import tile_files
from elastic_cp.tensor.audit import checksums
from elastic_cp.tensor.audit.checksums import Checksums
from elastic_cp.tensor.audit.findings import FailedCheck, require_equal
from elastic_cp.tensor.days import incomplete
from elastic_cp.tensor.days.calendar import DayHours
from elastic_cp.tensor.days.counts import UNDATED
from elastic_cp.tensor.source import InputOptions, Seen


async def checked(view: View, inputs: Inputs, built: BuiltBlocks) -> Checksums:
    """Those of the tensor. After a FailedCheck the next epoch reads anew."""
    try:
        return _checked(inputs, view.spec.options, built)
    except FailedCheck:
        await view.writer.write(lambda record: replace(record, rereads=record.rereads + 1))
        raise


def _checked(inputs: Inputs, options: InputOptions, built: BuiltBlocks) -> Checksums:
    blocks, tally, unsent = built.blocks, built.tally, built.unsent
    audit, has_values = unsent.seen.audit, bool(inputs.schema.value)
    if has_values:
        kept = sum(own.extent.rows for own in blocks) - tally.superseded - tally.void
    else:
        kept = sum(own.totals.nnz for own in blocks) + tally.repeats
    left_out = tally.superseded + tally.void + unsent.dropped + unsent.superseded
    read = audit.live if inputs.dataset else built.rows_read or 0
    require_equal("the tensor's rows", kept, read - left_out)
    found = checksums.added([own.checksums for own in blocks])
    if inputs.dataset:
        row_counts.require_read(audit, tile_files(inputs.sources), inputs.dataset.rows_by_day, options)
        require_equal("the tensor's rows", kept, audit.kept)
        checksums.require_as_stored("the tensor", found, audit, has_values=has_values)
        _require_recorded_days(inputs, options, tally.hours, unsent.seen)
    return found


def _require_recorded_days(inputs: Inputs, options: InputOptions, days: DayHours, seen: Seen) -> None:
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
        fitted = sum(day.rows for _, day in days)
        left_out = sum(incomplete.of(seen).by_day.values()) + seen.dark_rows
        require_equal("the tensor's rows by the dataset's record", fitted, sum(due.values()) - left_out)
