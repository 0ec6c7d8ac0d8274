"""Writes a dataset's next version: its files of tiles, its record and its notes. Nothing is committed yet."""

import asyncio
import itertools
from collections import Counter
from datetime import date
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.protocol.changes import claims, lists, lost_files, write_steps
from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.changes import notes as notes_of
from elastic_cp.protocol.changes.add import add_steps, file_order, files_read_again, identity, new_rows
from elastic_cp.protocol.changes.intent import Intent
from elastic_cp.protocol.changes.notes import Added, Notes
from elastic_cp.protocol.changes.removal import dropped_days, erase_steps, tombstones
from elastic_cp.protocol.changes.verdicts import spellings
from elastic_cp.protocol.core import row_counts
from elastic_cp.protocol.core.datasets import Changed, DatasetRecord, TileFile
from elastic_cp.protocol.core.tasks import beside
from elastic_cp.protocol.load import grid_choice, row_checks, shuffle_steps
from elastic_cp.tensor.audit.findings import require_equal
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.days.counts import last_usual_day
from elastic_cp.tensor.labelling import filtered_users, riders
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.source import Numerals, Schema, Seen
from elastic_cp.tensor.stored import schemas, unstored
from elastic_cp.tensor.stored.columns import stored_form
from elastic_cp.tensor.stored.contests import Outcome
from elastic_cp.tensor.stored.range_rewrite import Counts, Plan


class NextVersion(NamedTuple):
    record: DatasetRecord
    changed: Changed


class _Written(NamedTuple):
    """What the nodes have written, and by which plan."""

    columns: Schema
    before: date | None
    plan: Plan
    added: list[Added]
    """The input files that are new."""
    files: list[TileFile]
    lost: lost_files.Written
    reply: m.Rewritten
    labels_absent: int

    @property
    def counts(self) -> Counts:
        return self.reply.counts


async def write(intent: Intent, begun: Changed, *, defers: bool) -> NextVersion:
    """Raises InputError if the rows that it has read are refused."""
    view, dataset, inputs, notes = intent.view, intent.dataset, intent.inputs, intent.notes
    compute, written = view.cluster.host.threads.compute, await _write_files(intent, defers)
    days_dropped = 0
    if inputs or intent.change.before:
        days_dropped = dropped_days.check(dataset, intent.change, written.columns, written.counts.rows_by_day)
    new, outcome = await _record(intent, written), written.counts.contests
    if news := identity.with_news(dataset, intent.change, notes.added, intent.recognized.edited, outcome):
        await claims.begin_again(view.writer, "a file under a stored name has new corrections", news)
    if inputs:
        await new_rows.judge(intent, inputs, new, written.plan, written.reply)
        files = [*notes.added, *written.added]
        await file_order.refuse_doubts(view, dataset, inputs, files, len(notes.added), outcome)
    erased = +Counter(written.counts.erased_by_day if inputs else {})
    new = files_read_again.without_refilled(new, dataset.rows_by_day, erased, intent.refilled_week)

    view.writer.enter("save")
    if notes.added or written.added:
        notes = await compute(lambda: _notes(intent, written, outcome))
    new = await notes_of.saved_in(view, new, notes, intent.stored_notes, defers=defers)
    changed = replace(_counted(intent, written, new, begun), days_dropped=days_dropped)
    if intent.change.dry_run:
        return NextVersion(intent.claimed, replace(changed, version=dataset.version))
    new = erase_steps.with_rows_counted(dataset, new, intent.change, changed)
    return NextVersion(await lists.saved(view, intent.claimed, new), changed)


async def _write_files(intent: Intent, defers: bool) -> _Written:
    view, dataset, change, inputs = intent.view, intent.dataset, intent.change, intent.inputs
    listed = dataset.options.unknown
    columns = schemas.as_stored(inputs.schema, dataset.schema, listed) if inputs else dataset.schema
    assert columns is not None
    columns = riders.as_said(columns, view.spec.options.riders)
    columns, before = dropped_days.planned(dataset, change, view.spec.options, columns)
    if not inputs:
        grid = grid_choice.place_ranges(view, columns, dataset.long_mode, dataset.tile_files, dataset.rows)
        view.go_on("loading")
        view.writer.enter("build")
        return await _write_ranges(intent, columns, grid, before, None, defers)
    (grid, gather), has_rows = await new_rows.place(intent, inputs), asyncio.Event()
    with beside(_write_ranges(intent, columns, grid, before, has_rows, defers)) as writing:
        digests = await gather()
        view.writer.enter("build")
        has_rows.set()
        await row_checks.require_one_state(
            view, inputs, grid, {path: own[0] for path, own in digests.items()}
        )
        written = await writing
    added = await view.going_through(written.added, lambda: new_rows.with_digests(written.added, digests))
    return written._replace(added=added)


async def _write_ranges(
    intent: Intent,
    columns: Schema,
    grid: Grid,
    before: date | None,
    has_rows: asyncio.Event | None,
    defers: bool,
) -> _Written:
    view, change, kept = intent.view, intent.change, intent.kept
    if has_rows:
        await view.is_shuffling.wait()
    plan, added = await view.cluster.host.threads.compute(lambda: _plan(intent, columns, grid, before))
    with_erased, absent = await write_steps.find_erased(view, kept, plan, change)
    with_erased, to_tombstone = await tombstones.chosen(view, kept, change, with_erased)
    files, lost, reply = await write_steps.write(
        view,
        kept,
        plan,
        with_erased=with_erased,
        matches=bool(intent.inputs and (columns.key or intent.guards_overlaps(columns))),
        tombstoned=to_tombstone,
        erases=bool(change.erases),
        defers=defers,
        has_rows=has_rows,
    )
    return _Written(columns, before, plan, added, files, lost, reply, absent)


def _plan(intent: Intent, columns: Schema, grid: Grid, before: date | None) -> tuple[Plan, list[Added]]:
    """With those of the files that are read which are new."""
    dataset, inputs, notes, read = intent.dataset, intent.inputs, intent.notes, new_rows.noted(intent)
    known, fresh = intent.recognized.again, itertools.count(len(notes.added))
    numbers = [known[own.path] if own.path in known else next(fresh) for own in read]
    added = [own for own in read if own.path not in known]
    files, file_of_piece = [*notes.added, *added], add_steps.file_of_piece(inputs, numbers)
    rows, has_contests = shuffle_steps.rows_of(inputs) if inputs else 0, inputs and columns.key
    today = day_of(date.fromtimestamp(intent.view.cluster.host.wall_clock()))
    plan = Plan(
        stored_form(columns, grid.slice_mode, grid.blocks, len(file_of_piece), rows),
        file_of_piece,
        file_order.ranks(files) if columns.key else None,
        day_of(before) if before else None,
        notes.erased,
        dataset.salt,
        again := files_read_again.weeks_to_store(dataset, known.values(), notes.added),
        today=today,
        undated_days=files_read_again.undated_days(again, notes.added),
        refilled=files_read_again.to_refill(dataset, notes.added, known.values()),
        rehashes=any(notes.added[at].lacks_hashes or at in intent.recognized.edited for at in known.values()),
        finds_copies=dataset.equal_rows_are_usual,
        reverts=None if dataset.reverts and intent.keeps_hashes else dataset.reverts,
        unhashed=file_order.unhashed(dataset, notes, intent.change, files, before) if has_contests else None,
    )
    return plan, added


async def _record(intent: Intent, written: _Written) -> DatasetRecord:
    """That of the next version, but for its notes and its lists."""
    view, dataset, kept, erases = intent.view, intent.dataset, intent.kept, intent.change.erases
    count = len(intent.notes.added) + len(written.added)
    columns, plan, read = written.columns, written.plan, written.reply.unsent.seen
    seen = dataset.seen | Seen(numerals=read.numerals) | _former_integers(dataset.schema, columns)
    if (
        intent.inputs
        and dataset.exists
        and not (intent.notes.has_all_facts or view.spec.options.exact_labels)
    ):
        seen |= await spellings.stored_signs(view, replace(kept, tile_files=tuple(written.files)), plan.form)
    if intent.inputs and 0 < riders.ROWS_A_RIDER * written.reply.labels <= sum(
        own.rows for own in written.reply.files
    ):
        filtered = replace(columns, filters=intent.inputs.schema.filters)
        found = riders.riders_among(filtered, plan.form.grid.slice_mode, recur=True)
        columns = replace(columns, riders=found.source) if found else columns
    new = replace(
        files_read_again.after(kept, plan.again.keys(), plan.first_day, written.counts.dropped_from),
        schema=_with_clocks(columns, dataset.schema, written.counts),
        long_mode=plan.form.grid.slice_mode,
        options=(await intent.options_after(columns)).options,
        seen=seen | Seen(users=filtered_users.for_a_dataset(read.users)),
        tile_files=tuple(written.files),
        lost_files=written.lost.files,
        sample=None,
        salt=plan.salt,
        rows_by_day=write_steps.rows_by_day(kept, plan, written.reply),
        before=written.before,
        cut_files=files_read_again.cut_files(kept, written.before, written.counts.cut_weeks, count),
        erased_in=dataset.version + 1 if erases else dataset.erased_in,
        erased_at_turn=view.writer.record.turn if erases else dataset.erased_at_turn,
        erased_by=view.epoch.job if erases else dataset.erased_by,
    )
    if intent.repeats_erasures and dataset.is_unconfirmed:  # That version is still the restore's.
        since = dataset.version + 1 - dataset.restored_in
        new = replace(new, restored_in=dataset.version + 1, restored_past=dataset.restored_past + since)
    last_day = max(plan.undated_days.values(), default=last_usual_day(new.rows_by_day, plan.today))
    booked = {intent.notes.added[at].undated_day for at in plan.refilled}
    counted_now = {
        own.file.path for own in (intent.inputs.sources if intent.inputs else ()) if not own.is_counted
    }
    has_reread = bool(counted_now.difference(own.path for own in written.added))
    counted = unstored.after(
        dataset.unstored, read.counts, plan.first_day, last_day, has_reread=has_reread, booked=booked
    )
    refiles = dropped_days.refiles(dataset, columns)
    unhashed = lost_files.unhashed_before(dataset, new, plan, written.lost.forgotten, refiles=refiles)
    return lists.with_dates_left_out(replace(new, noted_unstored=counted, noted_unhashed=unhashed), read)


def _notes(intent: Intent, written: _Written, outcome: Outcome) -> Notes:
    notes, counts, stored = intent.notes, written.counts, len(intent.notes.added)
    read, today = written.reply.unsent.seen.counts.unfiltered or {}, written.plan.today
    last_day = last_usual_day(read, today) or last_usual_day(intent.kept.rows_by_day, today)
    files = files_read_again.as_read([*notes.added, *written.added], stored, written.plan, last_day)
    files = file_order.with_outcome(files, stored, outcome)
    if intent.inputs:
        notes = replace(file_order.noted(notes, outcome, counts.rows_by_day), has_all_facts=True)
    added = files_read_again.with_weeks(files, counts.weeks_of_files)
    return replace(notes, added=files_read_again.with_cuts(added, counts.cut_weeks if intent.inputs else ()))


def _counted(intent: Intent, written: _Written, new: DatasetRecord, begun: Changed) -> Changed:
    counts = written.counts
    superseded, erased = counts.superseded, counts.erased
    rows_read = written.reply.rows_read - counts.passed_over
    unloaded = intent.claimed.rows - intent.kept.rows
    dropped = unloaded + write_steps.dropped_rows(intent.kept, written.plan, written.reply)
    left = intent.claimed.rows + rows_read - superseded - erased - dropped
    require_equal("the rows of the next version", new.rows, left)
    row_counts.require_stored(new)
    return replace(
        begun,
        version=intent.dataset.version + 1,
        files_added=len(written.added)
        + sum(bool(own or at in written.plan.refilled) for at, own in written.plan.again.items()),
        rows_read=rows_read,
        superseded=superseded,
        dropped=dropped,
        erased=erased,
        labels_absent=written.labels_absent,
        rows=new.rows,
    )


def _former_integers(earlier: Schema | None, columns: Schema) -> Seen:
    """Readers report nothing of integers, which may have one digit."""
    pairs = zip((earlier or columns).modes, columns.modes, strict=True)
    return Seen(numerals=frozenset(Numerals(new.name, 1) for old, new in pairs if old.kind != new.kind))


def _with_clocks(columns: Schema, earlier: Schema | None, counts: Counts) -> Schema:
    """Marks the columns of times that have never had a time of day."""
    timed = set(counts.timed)
    timed.update(mode.name for mode in (earlier.modes if earlier else ()) if not mode.whole_days)
    modes = (
        replace(mode, whole_days=bool(mode.time_part) and mode.name not in timed) for mode in columns.modes
    )
    return replace(columns, modes=tuple(modes))
