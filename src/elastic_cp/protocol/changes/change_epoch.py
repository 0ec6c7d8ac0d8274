"""One epoch of a job that changes a dataset: from its claim to the commit of the next version."""

import asyncio
import itertools
import secrets
from collections import Counter
from collections.abc import Sequence
from datetime import date

from msgspec.structs import replace

from elastic_cp.protocol.changes import (
    add_steps,
    claims,
    dropped_days,
    erase_steps,
    file_checks,
    file_order,
    files_read_again,
    late_options,
    lists,
    lost_files,
    overlaps,
    receipts,
    row_identity,
    spellings,
    tombstones,
    undone,
    unload_guard,
    write_steps,
)
from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.changes import notes as notes_of
from elastic_cp.protocol.changes.notes import Added, Notes
from elastic_cp.protocol.core.datasets import Change, Changed, DatasetRecord, Recognized
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.records import Inputs, JobRecord
from elastic_cp.protocol.core.tasks import Signal, both, every, first, now
from elastic_cp.protocol.epochs.view import Recover, View
from elastic_cp.protocol.listing.readers import check_readers
from elastic_cp.protocol.load import grid_choice, row_checks, shuffle_steps
from elastic_cp.protocol.storage import saved_records
from elastic_cp.protocol.storage.messages import AwaitCopies
from elastic_cp.protocol.windows import ranges
from elastic_cp.protocol.windows.versions import as_said, complete_options, current, existing
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.input.formats.lines import codec_of
from elastic_cp.tensor.labelling import filtered_users
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.repeats.counts import Equals
from elastic_cp.tensor.source import BY_ADD, Numerals, Schema, Seen
from elastic_cp.tensor.stored import erasures, facts, filter_erasure, precedence, schemas, unstored
from elastic_cp.tensor.stored.columns import stored_form, week_of
from elastic_cp.tensor.stored.contests import Outcome
from elastic_cp.tensor.stored.range_rewrite import Plan

SPARE_COPIES_S, LAGGING_COPIES_S = 10.0, 1.0
"""How long a commit waits for third copies: in all, and at least for those that lag behind the others."""


class Changing:
    def __init__(self, view: View, change: Change, dataset: DatasetRecord) -> None:
        self._view, self._change, self._claimed = view, change, dataset
        self._dataset = dataset
        """The claimed record, with what this change declares before it reads a row."""
        self._notes = self._stored_notes = Notes()
        self._compute = view.cluster.host.threads.compute
        self.stored_rows = dataset.rows
        self.inputs: Inputs | None = None
        """The new files, if there are any."""

    @classmethod
    async def begin(cls, view: View, change: Change) -> "Changing":
        if await claims.change_ahead(view.cluster.registry, view.writer.record):
            raise Recover
        if not view.spec.inputs:
            existing(change.dataset, await current(view.cluster.registry, change.dataset))
        if claims.committed(dataset := await claims.claim(view, change.dataset), view.epoch.job):
            return cls(view, change, dataset)
        if undone.REPEATS_NOTE in view.spec.notes:  # It takes its digests from this dataset's receipts.
            change = replace(change, salt=dataset.salt)
        changing = cls(view, change, await lists.opened(view, dataset))
        await changing._look()
        return changing

    async def finish(self) -> None:
        view, dataset, change = self._view, self._claimed, self._change
        drops = change.before is not None and (dataset.before is None or change.before > dataset.before)
        if not (changed := claims.committed(dataset, view.epoch.job)):
            changed = view.writer.record.changed or Changed(job=view.epoch.job, version=0)
            changed = replace(changed, version=dataset.version, rows=dataset.rows, dry_run=change.dry_run)
            is_told = self._dataset is not dataset
            declares = is_told or await self._options_differ() or await self._have_files_changed()
            removes = self._erases() or drops or (change.clears and dataset.has_tombstoned_rows)
            if self.inputs or removes or self._kept() is not dataset or declares:
                changed, dataset = await self._make_version(changed)
            elif change.reopens and dataset.is_unconfirmed:
                changed = replace(changed, version=dataset.version + 1)
                await claims.commit(view, dataset, replace(dataset, reopened_in=changed.version), changed)
        if change.erases and dataset.erased_in and not change.dry_run:
            await receipts.leave(view, dataset)

        def ended(record: JobRecord) -> JobRecord:
            text = f"dataset {dataset.name} has {changed.rows:,} rows in version {changed.version}"
            text = f"dataset {dataset.name} is unchanged after a dry run" if change.dry_run else text
            return view.writer.noted(replace(record, state="converged", reason=None, changed=changed), text)

        await view.writer.write(ended)

    async def _look(self) -> None:
        view, dataset, change = self._view, self._dataset, self._change
        is_reopened = dropped_days.is_reopened(
            dataset, change, date.fromtimestamp(view.cluster.host.wall_clock())
        )
        needs_files = bool(view.spec.inputs or change.unloads or view.spec.options.dated_by or is_reopened)
        notes = self._stored_notes = await notes_of.load(view, dataset, needs_files=needs_files)
        if is_reopened:  # Its files are read again when they are next added.
            dataset = self._dataset = dropped_days.without_rows(dataset)
            notes = replace(notes, added=())
        if not view.spec.inputs:
            columns = existing(dataset.name, dataset)[1].schema
            erased = await self._compute(lambda: erase_steps.erased_after(notes.erased, dataset, change))
            self._notes = replace(notes, erased=await self._with_undone(erased))
        else:
            given = await self._compute(
                lambda: filter_erasure.without(as_said(view), dataset.options.unlisted, dataset.salt)
            )
            options = precedence.options_of_add(dataset.name, given, dataset.options, dataset.schema)
            dataset = self._dataset = row_identity.as_told(dataset, change, options)
            await complete_options(view, options)
            await late_options.refuse(view, dataset)
            dataset = self._dataset = file_order.as_told(dataset, notes, change, options)
            self.inputs, self._notes = await add_steps.planned(view, dataset, notes)
            columns = self.inputs.schema if self.inputs else existing(dataset.name, dataset)[1].schema
        dropped_days.planned(dataset, change, view.spec.options, schemas.as_stored(columns))  # It may refuse.
        if not (self.inputs or is_reopened or view.spec.options.dated_by):
            dropped_days.check_before_writing(dataset, change)
        await unload_guard.refuse_a_loss(view, dataset, self._kept(), self._notes.added)
        if change.unloads:
            self._dataset = await unload_guard.without_missing(view, dataset)

    def _kept(self) -> DatasetRecord:
        if (day := self._change.unloads) is None:
            return self._dataset
        return files_read_again.without_week(self._dataset, int(week_of(day_of(day))), self._notes.added)

    def _guards_overlaps(self) -> bool:
        return not (self._view.spec.options.allow_overlap or self._dataset.equal_rows_are_usual)

    def _repeats_erasures(self) -> bool:
        return undone.REPEATS_NOTE in self._view.spec.notes

    async def _with_undone(self, erased: dict[str, bytes]) -> dict[str, bytes]:
        if not self._repeats_erasures():
            return erased
        view = self._view
        listings = await saved_records.list_disks(view.down, view.cluster.members, self._dataset.id)
        found = await undone.find(view.cluster, self._dataset, listings)
        view.spec = replace(view.spec, options=replace(view.spec.options, unlisted=found.unlisted))
        return await self._compute(lambda: receipts.joined(erased, found.erased))

    def _erases(self) -> bool:
        return bool(self._change.erases) and self._notes.erased != self._stored_notes.erased

    async def _have_files_changed(self) -> bool:
        """Only with a key do their paths matter. A trimmed file could not be recognized once it has moved."""
        pairs, key = (
            zip(self._stored_notes.added, self._notes.added, strict=True),
            self._view.spec.options.key,
        )
        return await self._compute(
            lambda: any(
                old.digest != new.digest if (old.path, old.place) == (new.path, new.place) else key
                for old, new in pairs
            )
        )

    async def _options_after(self, columns: Schema) -> lists.Kept:
        planned = dropped_days.planned(self._dataset, self._change, self._view.spec.options, columns)
        return await lists.kept(self._view, self._dataset, *planned, self._notes.erased)

    async def _options_differ(self) -> bool:
        if self.inputs or (columns := self._dataset.schema) is None:
            return False
        return (await self._options_after(columns)).adds_facts

    async def _make_version(self, changed: Changed) -> tuple[Changed, DatasetRecord]:
        view, dataset, inputs, notes = self._view, self._dataset, self.inputs, self._notes
        listed = dataset.options.unknown
        columns = schemas.as_stored(inputs.schema, dataset.schema, listed) if inputs else dataset.schema
        assert columns is not None
        columns, before = dropped_days.planned(dataset, self._change, view.spec.options, columns)
        await ranges.find(view, dataset.current_files())
        if inputs:
            grid, read = await self._gather(inputs)
        else:
            grid, read = (
                grid_choice.place_ranges(view, columns, dataset.long_mode, dataset.tile_files, dataset.rows),
                [],
            )
            view.go_on("loading")

        view.writer.enter("build")
        recognized = (inputs and inputs.recognized) or Recognized()
        added, kept = [own for own in read if own.file.path not in recognized.again], self._kept()
        plan = await self._compute(lambda: self._plan(columns, grid, before, read, recognized))
        matches = bool(inputs and (columns.key or self._guards_overlaps()))
        with_erased, absent = await write_steps.find_erased(view, kept, plan, self._change)
        with_erased, to_tombstone = await tombstones.chosen(view, kept, self._change, with_erased)
        files, lost, replies = await write_steps.write(
            view,
            kept,
            plan,
            with_erased=with_erased,
            matches=matches,
            tombstoned=to_tombstone,
            erases=bool(self._change.erases),
        )
        counts, unsent = [reply.counts for reply in replies], replies[0].unsent
        days_dropped = 0
        if inputs or (self._change.before and dataset.before == self._claimed.before):
            days_dropped = dropped_days.check(
                dataset, self._change, columns, [own.rows_by_day for own in counts]
            )
        seen = dataset.seen | Seen(numerals=unsent.seen.numerals) | _former_integers(dataset.schema, columns)
        if inputs and dataset.exists and not (notes.has_all_facts or view.spec.options.exact_labels):
            seen |= await spellings.stored_signs(view, replace(kept, tile_files=tuple(files)), plan.form)
        seen |= Seen(users=filtered_users.for_a_dataset(unsent.seen.users))
        new = replace(
            files_read_again.after(
                kept, {*recognized.again.values()}, plan.first_day, max(own.dropped_from for own in counts)
            ),
            schema=_with_clocks(columns, dataset.schema, replies),
            long_mode=grid.slice_mode,
            options=(await self._options_after(columns)).options,
            seen=seen,
            tile_files=tuple(files),
            lost_files=lost.files,
            sample=None,
            salt=plan.salt,
            rows_by_day=write_steps.rows_by_day(kept, plan, replies),
            before=before,
            erased_in=dataset.version + 1 if self._change.erases else dataset.erased_in,
            erased_by=view.epoch.job if self._change.erases else dataset.erased_by,
        )
        if self._repeats_erasures() and dataset.is_unconfirmed:  # That version is still the restore's.
            new = replace(new, restored_in=dataset.version + 1)
        days = plan.first_day, max(new.rows_by_day, default=0)
        counted = unstored.after(dataset.unstored, unsent.seen.counts, *days, has_reread=bool(plan.again))
        refiles = dropped_days.refiles(dataset, columns)
        unhashed = lost_files.unhashed_before(dataset, new, plan, lost.forgotten, refiles=refiles)
        new = replace(new, noted_unstored=counted, noted_unhashed=unhashed)
        new = lists.with_dates_left_out(new, unsent.seen)
        outcome = await self._compute(lambda: Outcome.total([own.contests for own in counts]))
        if inputs:
            await self._judge(inputs, new, plan, replies)
            await file_order.refuse_doubts(
                view, dataset, inputs, [*notes.added, *added], len(notes.added), outcome
            )
            new, notes = files_read_again.without_refilled(new), replace(notes, has_all_facts=True)

        def noted() -> Notes:
            written = sum((Counter(own.rows_written) for own in counts), Counter[int]())
            whole = file_order.with_outcome([*notes.added, *added], len(notes.added), outcome, written)
            weeks = {pair for own in counts for pair in own.weeks_of_files}
            days = (day for own in counts for day in own.rows_by_day) if inputs else ()
            return replace(
                file_order.noted(notes, outcome, days), added=files_read_again.with_weeks(whole, weeks)
            )

        view.writer.enter("save")
        notes = await self._compute(noted) if notes.added or added else notes
        new = await notes_of.saved_in(view, new, notes, self._stored_notes)
        superseded, erased = sum(own.superseded for own in counts), sum(own.erased for own in counts)
        rows_read = replies[0].rows_read - sum(own.passed_over for own in counts)
        changed = replace(
            changed,
            version=dataset.version + 1,
            files_added=len(added) + sum(map(bool, plan.again.values())),
            rows_read=rows_read,
            superseded=superseded,
            dropped=self._claimed.rows + rows_read - superseded - erased - new.rows,
            erased=erased,
            labels_absent=absent,
            rows=new.rows,
            days_dropped=days_dropped,
        )
        if self._change.dry_run:
            return replace(changed, version=dataset.version), self._claimed
        new = erase_steps.with_rows_counted(dataset, new, self._change, changed)
        new = await lists.saved(view, self._claimed, new)
        await _await_third_copies(view, dataset.claim_folder)
        await claims.commit(view, self._claimed, new, changed)
        return changed, new

    def _plan(
        self, columns: Schema, grid: Grid, before: date | None, read: Sequence[Added], recognized: Recognized
    ) -> Plan:
        inputs, notes, known = self.inputs, self._notes, recognized.again
        fresh = itertools.count(len(notes.added))
        numbers = [known[own.file.path] if own.file.path in known else next(fresh) for own in read]
        files = [*notes.added, *(own for own in read if own.file.path not in known)]
        file_of_piece = add_steps.file_of_piece(inputs, numbers)
        rows = shuffle_steps.rows_of(inputs) if inputs else 0
        return Plan(
            stored_form(columns, grid.slice_mode, grid.blocks, len(file_of_piece), rows),
            file_of_piece,
            file_order.ranks(files) if columns.key else None,
            day_of(before) if before else None,
            notes.erased,
            self._dataset.salt or secrets.token_bytes(erasures.SALT_BYTES),
            files_read_again.weeks_to_store(self._dataset, known.values()),
            reverts=self._dataset.reverts,
            unhashed=file_order.unhashed(self._dataset, notes, self._change, files, before)
            if inputs and columns.key
            else None,
        )

    async def _judge(
        self, inputs: Inputs, new: DatasetRecord, plan: Plan, replies: Sequence[m.Rewritten]
    ) -> None:
        """Refuses what a fit of all the files would."""
        view, options = self._view, self._view.spec.options
        counts, seen = [reply.counts for reply in replies], replies[0].unsent.seen
        if not self._dataset.exists:  # Later files need not have the labels again.
            options.require_matches(seen, has_entries=any(own.rows_by_day for own in counts))
            options.require_lists_used(seen)
        if inputs.schema.key or not new.equal_rows_are_usual:
            equals = Equals.total([own.equals for own in counts])
            await row_checks.refuse_repeats(view, inputs, equals, replies[0].unsent, no_key=new.no_key)
        if not inputs.schema.key and self._guards_overlaps():  # Merged files meet the new rows in any case.
            overlaps.refuse_stored_rows(new.name, inputs, self._notes.added, counts)
        await spellings.refuse_two_spellings(view, self._dataset, new, plan, inputs, self._notes.added)

    async def _gather(self, inputs: Inputs) -> tuple[Grid, list[Added]]:
        """Brings the new rows to the nodes of their ranges, with all their seconds."""
        view = self._view
        inputs = replace(inputs, schema=facts.with_precision(inputs.schema, by_minute=False))
        view.writer.enter("survey")
        await check_readers(view, inputs.sources)
        resumed = grid_choice.resume(view, inputs)
        grid, vocabularies = (resumed, {}) if resumed else await add_steps.place(view, self._dataset, inputs)
        view.writer.enter("shuffle")
        earlier, sources = row_checks.earlier_receipts(view, grid), shuffle_steps.in_order(inputs)
        packed = [own for own in sources if inputs.schema.key and codec_of(own.file.path)]
        _, (digests, plain) = await both(
            shuffle_steps.shuffle(view, inputs, grid, range(grid.blocks), vocabularies),
            both(file_checks.digests(view, sources), file_checks.unpacked_digests(view, packed)),
        )
        await row_checks.require_one_state(view, inputs, earlier)
        is_table, is_by_add = "from_memory" in view.spec.notes, view.spec.options.order == BY_ADD
        read = (
            Added(file, digests[file.path], file.path, is_table, is_by_add, plain_digest=plain.get(file.path))
            for file in (own.file for own in sources)
        )
        return grid, [file_order.as_added(self._dataset, self._notes, own) for own in read]


async def _await_third_copies(view: View, folder: str) -> None:
    """Once half of the nodes have theirs, the rest get as long again. The repair makes any that lack then."""
    began, answered, changed = now(), [], Signal()

    async def wait_for(address: str) -> None:
        answered.append(await ask(view.down, address, AwaitCopies((folder,)), SPARE_COPIES_S))
        changed.notify()

    async def lose_patience() -> list[None]:
        await changed.until(lambda: 2 * len(answered) >= len(view.workers))
        await asyncio.sleep(max(LAGGING_COPIES_S, now() - began))
        return []

    await first(every(wait_for(node.address) for node in view.workers), lose_patience())


def _former_integers(earlier: Schema | None, columns: Schema) -> Seen:
    """Readers report nothing of integers, which may have one digit."""
    pairs = zip((earlier or columns).modes, columns.modes, strict=True)
    return Seen(numerals=frozenset(Numerals(new.name, 1) for old, new in pairs if old.kind != new.kind))


def _with_clocks(columns: Schema, earlier: Schema | None, replies: Sequence[m.Rewritten]) -> Schema:
    """Marks the columns of times that have never had a time of day."""
    timed = {name for reply in replies for name in reply.counts.timed}
    timed.update(mode.name for mode in (earlier.modes if earlier else ()) if not mode.whole_days)
    modes = (
        replace(mode, whole_days=bool(mode.time_part) and mode.name not in timed) for mode in columns.modes
    )
    return replace(columns, modes=tuple(modes))
