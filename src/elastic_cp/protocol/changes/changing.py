"""One epoch of a job that changes a dataset: from its claim to the commit of the next version."""

import asyncio
import itertools
import secrets
from collections.abc import Sequence

from msgspec.structs import replace

from elastic_cp.protocol.changes import adding, claims, dropping, erasing, lists, moves, rereading, writing
from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.changes import notes as notes_of
from elastic_cp.protocol.changes.notes import Added, Notes
from elastic_cp.protocol.changes.spellings import refuse_new_spellings
from elastic_cp.protocol.core.datasets import Change, Changed, DatasetRecord
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.records import Inputs, JobRecord
from elastic_cp.protocol.core.tasks import Signal, both, every, first, now
from elastic_cp.protocol.epochs.view import Recover, View
from elastic_cp.protocol.listing.readers import check_readers
from elastic_cp.protocol.load import gridding, judging, shuffling
from elastic_cp.protocol.storage.messages import AwaitCopies
from elastic_cp.protocol.windows import ranges
from elastic_cp.protocol.windows.versions import complete_options, current, existing
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.repeats.counts import Equals
from elastic_cp.tensor.source import InputOptions, Numerals, Schema, Seen
from elastic_cp.tensor.stored import erasures, precedence, schemas
from elastic_cp.tensor.stored.columns import stored_form
from elastic_cp.tensor.stored.rewriting import Counts, Plan, week_of

SPARE_COPIES_S, LAGGING_COPIES_S = 10.0, 1.0
"""How long a commit waits for third copies: in all, and at least for those that lag behind the others."""


class Changing:
    def __init__(self, view: View, change: Change, dataset: DatasetRecord) -> None:
        self._view, self._change, self._dataset = view, change, dataset
        self._notes = self._stored_notes = Notes()
        self.stored_rows = dataset.rows
        self.inputs: Inputs | None = None
        """The new files, if there are any."""

    @classmethod
    async def begin(cls, view: View, change: Change) -> "Changing":
        if await claims.change_ahead(view.cluster.registry, view.writer.record):
            raise Recover
        if not view.spec.inputs:
            existing(change.dataset, await current(view.cluster.registry, change.dataset))
        changing = cls(view, change, dataset := await claims.claim(view, change.dataset))
        if not claims.committed(dataset, view.epoch.job):
            await changing._look()
        return changing

    async def finish(self) -> None:
        view, dataset, change = self._view, self._dataset, self._change
        drops = change.before is not None and (dataset.before is None or change.before > dataset.before)
        if not (changed := claims.committed(dataset, view.epoch.job)):
            changed = view.writer.record.changed or Changed(job=view.epoch.job, version=0)
            changed = replace(changed, version=dataset.version, rows=dataset.rows)
            declares = await self._options_differ() or (change.moved and self._notes != self._stored_notes)
            if self.inputs or self._erases() or drops or self._kept() is not dataset or declares:
                changed = await self._make_version(changed)

        def ended(record: JobRecord) -> JobRecord:
            text = f"dataset {dataset.name} has {changed.rows:,} rows in version {changed.version}"
            return view.writer.noted(replace(record, state="converged", reason=None, changed=changed), text)

        await view.writer.write(ended)

    async def _look(self) -> None:
        view, dataset, change = self._view, self._dataset, self._change
        notes = self._stored_notes = await notes_of.load(view, dataset)
        if not view.spec.inputs:
            columns = existing(dataset.name, dataset)[1].schema
            self._notes = replace(notes, erased=erasing.erased_after(notes.erased, dataset, change))
        else:
            options = precedence.options_of_add(
                dataset.name, view.spec.options, dataset.options, dataset.schema
            )
            await complete_options(view, options)
            self.inputs, self._notes = await adding.fixed_files(view, dataset, notes)
            columns = self.inputs.schema if self.inputs else existing(dataset.name, dataset)[1].schema
        dropping.planned(dataset, change, view.spec.options, schemas.as_stored(columns))  # It may refuse.

    def _kept(self) -> DatasetRecord:
        if (day := self._change.unloads) is None:
            return self._dataset
        return rereading.without_week(self._dataset, int(week_of(day_of(day))), len(self._notes.added))

    def _erases(self) -> bool:
        has_new_labels = self._notes.erased != self._stored_notes.erased
        return bool(self._change.erases) and (has_new_labels or self._dataset.may_lack_erasures)

    async def _options_after(self, columns: Schema) -> InputOptions:
        spec, dataset = self._view.spec, self._dataset
        planned = dropping.planned(dataset, self._change, spec.options, columns)
        return await self._view.cluster.host.threads.compute(
            lambda: lists.options_after(dataset, spec, *planned, self._notes.erased)
        )

    async def _options_differ(self) -> bool:
        if self.inputs or (columns := self._dataset.schema) is None:
            return False
        return precedence.adds_facts(await self._options_after(columns), self._dataset.options)

    async def _make_version(self, changed: Changed) -> Changed:
        view, dataset, inputs, notes = self._view, self._dataset, self.inputs, self._notes
        columns = schemas.as_stored(inputs.schema) if inputs else dataset.schema
        assert columns is not None
        columns, before = dropping.planned(dataset, self._change, view.spec.options, columns)
        await ranges.find(view, dataset.current_files())
        if inputs:
            grid, read = await self._gather(inputs)
        else:
            grid, read = (
                gridding.place_ranges(view, columns, dataset.long_mode, dataset.tile_files, dataset.rows),
                [],
            )
            view.go_on("loading")

        view.writer.enter("build")
        known, fresh = (
            notes_of.numbers(notes, read, has_key=bool(columns.key)),
            itertools.count(len(notes.added)),
        )
        added, kept = [own for own in read if own.file.path not in known], self._kept()
        numbers = [known[own.file.path] if own.file.path in known else next(fresh) for own in read]
        file_of_piece, rows = (
            adding.file_of_piece(inputs, numbers),
            shuffling.rows_of(inputs) if inputs else 0,
        )
        plan = Plan(
            stored_form(columns, grid.slice_mode, grid.blocks, len(file_of_piece), rows),
            file_of_piece,
            adding.ranks([*notes.added, *added]) if columns.key else None,
            day_of(before) if before else None,
            notes.erased,
            dataset.salt or secrets.token_bytes(erasures.SALT_BYTES),
            rereading.weeks_to_store(dataset, known.values()),
        )
        matches = bool(
            inputs and (columns.key or (columns.dated_mode and not view.spec.options.allow_overlap))
        )
        with_erased, absent = await writing.find_erased(view, kept, plan, self._change)
        files, replies = await writing.write(view, kept, plan, with_erased=with_erased, matches=matches)
        counts, unsent = [reply.counts for reply in replies], replies[0].unsent
        if inputs:
            await judging.refuse_repeats(view, inputs, Equals.total([own.equals for own in counts]))
        if inputs and matches:  # Files that are merged meet the new rows in any case.
            adding.refuse_stored_rows(dataset.name, inputs, counts)
        if inputs and not view.spec.options.allow_overlap:
            contests = {pair for own in counts for pair in own.contests}
            await moves.refuse_doubts(view, inputs, [*notes.added, *added], contests)

        view.writer.enter("save")
        notes = _sifted(replace(notes, added=(*notes.added, *added)), plan, counts)
        saved_notes, sample = await notes_of.saved_if_new(view, dataset, notes, self._stored_notes)
        new = replace(
            rereading.after(kept, plan.again, plan.first_day, max(own.dropped_from for own in counts)),
            schema=_with_clocks(columns, dataset.schema, replies),
            long_mode=grid.slice_mode,
            options=await self._options_after(columns),
            seen=dataset.seen
            | Seen(numerals=unsent.seen.numerals)
            | _former_integers(dataset.schema, columns),
            tile_files=tuple(files),
            notes=saved_notes,
            sample=sample,
            salt=plan.salt,
            rows_by_day=writing.rows_by_day(kept, plan, replies),
            before=before,
            erased_in=dataset.version + 1 if self._change.erases else dataset.erased_in,
        )
        superseded, erased = sum(own.superseded for own in counts), sum(own.erased for own in counts)
        rows_read = replies[0].rows_read - sum(own.passed_over for own in counts)
        changed = replace(
            changed,
            version=dataset.version + 1,
            files_added=len(added) + sum(map(bool, plan.again.values())),
            rows_read=rows_read,
            superseded=superseded,
            dropped=dataset.rows + rows_read - superseded - erased - new.rows,
            erased=erased,
            labels_absent=absent,
            rows=new.rows,
        )
        await refuse_new_spellings(view, dataset, new)
        await _await_third_copies(view, dataset.claim_folder)
        await claims.commit(view, dataset, new, changed)
        return changed

    async def _gather(self, inputs: Inputs) -> tuple[Grid, list[Added]]:
        """Brings the new rows to the nodes of their ranges."""
        view = self._view
        view.writer.enter("survey")
        await check_readers(view, inputs.sources)
        resumed = gridding.resume(view, inputs)
        grid, vocabularies = (resumed, {}) if resumed else await adding.place(view, self._dataset, inputs)
        view.writer.enter("shuffle")
        earlier, sources = judging.earlier_receipts(view, grid), shuffling.in_order(inputs)
        _, digests = await both(
            shuffling.shuffle(view, inputs, grid, range(grid.blocks), vocabularies),
            notes_of.digests(view, sources),
        )
        await judging.require_one_state(view, inputs, earlier)
        after = (
            max((own.sorts_as for own in self._notes.added), default="")
            if "from_memory" in view.spec.notes
            else None
        )
        return grid, [Added(own.file, digests[own.file.path], after, own.place) for own in sources]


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


def _sifted(notes: Notes, plan: Plan, counts: Sequence[Counts]) -> Notes:
    """Without the labels that are erased, or may be of dropped days alone."""
    since = min((day for own in counts for day in own.days_of_last_file), default=notes.described_since)
    kept = notes.described if plan.first_day is None or since >= plan.first_day else ()
    described = tuple((file, erasures.forgotten(own, notes.erased, plan.salt)) for file, own in kept)
    return replace(notes, described=described, described_since=since)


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
