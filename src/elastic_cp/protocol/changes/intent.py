"""What a change is to do, as it is known before any row is read. Each epoch works that out anew."""

from dataclasses import dataclass, field
from datetime import date
from functools import partial

from msgspec.structs import replace

from elastic_cp.protocol.changes import lists
from elastic_cp.protocol.changes import notes as notes_of
from elastic_cp.protocol.changes.add import add_steps, file_order, files_read_again, row_identity
from elastic_cp.protocol.changes.notes import Notes
from elastic_cp.protocol.changes.removal import dropped_days, erase_steps, receipts, undone, unload_guard
from elastic_cp.protocol.changes.verdicts import late_options
from elastic_cp.protocol.core.datasets import Change, DatasetRecord, Recognized
from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.storage import saved_records
from elastic_cp.protocol.windows.versions import as_said, complete_options, existing
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.source import BY_ADD, Schema
from elastic_cp.tensor.stored import erasures, filter_erasure, precedence, schemas
from elastic_cp.tensor.stored.columns import sunday_of, week_of


@dataclass
class Intent:
    view: View
    change: Change
    claimed: DatasetRecord
    dataset: DatasetRecord
    """The claimed record, with what the change declares."""
    stored_notes: Notes = field(default_factory=Notes)
    notes: Notes = field(default_factory=Notes)
    """The stored ones, with the change's erasures, and with its files where an add has found them."""
    inputs: Inputs | None = None
    """The files to read, if there are any."""
    has_moved_files: bool = False

    @property
    def kept(self) -> DatasetRecord:
        """The dataset without the week that the change unloads."""
        if (day := self.change.unloads) is None:
            return self.dataset
        return files_read_again.without_week(self.dataset, int(week_of(day_of(day))), self.notes.added)

    def guards_overlaps(self, columns: Schema) -> bool:
        """Where equal rows are usual, two days' tables without dates may have the very same."""
        may_be_equal = self.dataset.equal_rows_are_usual and not columns.dated_mode
        return not (self.view.spec.options.allow_overlap or may_be_equal)

    @property
    def keeps_hashes(self) -> bool:
        """Of rows that have lost. With `--order added` they also tell an edited file from a new one."""
        orders = self.dataset.options.order, self.view.spec.options.order
        return not self.dataset.reverts or BY_ADD in orders

    @property
    def recognized(self) -> Recognized:
        return (self.inputs and self.inputs.recognized) or Recognized()

    @property
    def refilled_week(self) -> int | None:
        """One that lacks files, and that the add says is whole. The first date only takes a drop back, so
        that it can be repeated. If its week has no other, or was once dropped, it takes `--yes`."""
        day, before = self.change.refills, day_of(self.claimed.before or date.min)
        is_alone = self.change.yes and before == sunday_of(week_of(before))
        is_said = day and day_of(day) >= before + (not is_alone)
        week = int(week_of(day_of(day))) if day and is_said else None
        is_due = week in self.dataset.unloaded or (self.change.yes and week in self.dataset.unrefilled)
        return week if is_due else None

    @property
    def repeats_erasures(self) -> bool:
        """Whether the leader has submitted it, for the erasures that a restore has undone."""
        return undone.REPEATS_NOTE in self.view.spec.notes

    async def options_after(self, columns: Schema) -> lists.Kept:
        planned = dropped_days.planned(self.dataset, self.change, self.view.spec.options, columns)
        return await lists.kept(self.view, self.dataset, *planned, self.notes.erased)

    async def needs_a_version(self) -> bool:
        """False for a change that is repeated."""
        change, claimed = self.change, self.claimed
        if self.inputs or self.has_moved_files or self.kept is not claimed:
            return True
        if self.refilled_week is not None or (change.clears and claimed.has_tombstoned_rows):
            return True
        if change.before and (claimed.before is None or change.before > claimed.before):
            return True
        if change.erases and self.notes.erased != self.stored_notes.erased:
            return True
        return bool(claimed.schema and (await self.options_after(claimed.schema)).adds_facts)


async def of(view: View, change: Change, claimed: DatasetRecord, listing: add_steps.Listing) -> Intent:
    """Reads the dataset's notes, plans an add, and refuses what can be refused without their rows."""
    if undone.REPEATS_NOTE in view.spec.notes:  # It takes its digests from this dataset's receipts.
        change = replace(change, salt=claimed.salt)
    claimed = await lists.opened(view, claimed)
    needs_files = bool(view.spec.inputs or change.unloads or view.spec.options.dated_by)
    notes = await notes_of.load(view, claimed, needs_files=needs_files)
    own = Intent(view, change, claimed, claimed, notes, notes)
    own.dataset, own.notes = files_read_again.undropped(claimed, notes, change.refills)
    await (_plan_add(own, listing) if view.spec.inputs else _plan_erasure(own))
    dataset = own.dataset
    columns = own.inputs.schema if own.inputs else existing(dataset.name, dataset)[1].schema
    dropped_days.planned(dataset, change, view.spec.options, schemas.as_stored(columns))  # It may refuse.
    if not (own.inputs or view.spec.options.dated_by):
        dropped_days.check_before_writing(dataset, change)
    await unload_guard.refuse_a_loss(view, dataset, own.kept, own.notes)
    if change.unloads:
        own.dataset = await unload_guard.without_missing(view, dataset)
    return own


async def _plan_add(own: Intent, listing: add_steps.Listing) -> None:
    view, dataset = own.view, own.dataset
    given = await view.cluster.host.threads.compute(
        lambda: filter_erasure.without(as_said(view), dataset.options.unlisted, dataset.salt)
    )
    options = precedence.options_of_add(dataset.name, given, dataset.options, dataset.schema)
    own.dataset = row_identity.as_told(dataset, own.change, options)
    await complete_options(view, options)
    await late_options.refuse(view, own.dataset)
    own.dataset = file_order.as_told(own.dataset, own.notes, own.change, options)
    if own.keeps_hashes:
        own.notes = files_read_again.unguarded(own.notes, dataset, own.dataset)
    own.inputs, own.notes, own.has_moved_files = await add_steps.planned(
        view, own.dataset, own.notes, listing
    )
    if own.inputs and dataset.erased_in and not dataset.exists:
        columns, erased = schemas.as_stored(own.inputs.schema), await receipts.inherited(view, dataset)
        own.notes = replace(own.notes, erased=erasures.carried_over(dataset.name, columns, erased))


async def _plan_erasure(own: Intent) -> None:
    """Of any change without files. One that erases nothing keeps the digests as they are."""
    view, dataset, compute = own.view, own.dataset, own.view.cluster.host.threads.compute
    existing(dataset.name, dataset)
    erased = await compute(lambda: erase_steps.erased_after(own.notes.erased, dataset, own.change))
    if own.repeats_erasures:
        listings = await saved_records.list_disks(view.down, view.cluster.members, dataset.id)
        found = await undone.find(view.cluster, dataset, listings)
        view.spec = replace(view.spec, options=replace(view.spec.options, unlisted=found.unlisted))
        erased = await compute(partial(receipts.joined, erased, found.erased))
    own.notes = replace(own.notes, erased=erased)
