"""A node's part in a change: writing the new files of its ranges."""

import asyncio
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
from msgspec.structs import astuple, replace

from elastic_cp.model.block import Array
from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.changes.lost_files import RangeFiles
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.datasets import TileFile
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.stored import Named, Stored
from elastic_cp.protocol.core.tasks import abandon, both, every, now
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.epochs.handouts import received
from elastic_cp.protocol.epochs.messages import Drafted
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.load.drafts import Drafts, Write
from elastic_cp.protocol.storage.late_saves import AwaitSaves
from elastic_cp.protocol.windows.parts import PORTION_ROWS, Cancelled, LocatedTiles, Parts, rows_between
from elastic_cp.tensor.blocks.draft import Draft
from elastic_cp.tensor.scatter.receipts import Receipts
from elastic_cp.tensor.stored import tombstones
from elastic_cp.tensor.stored.columns import columns_of, week_of
from elastic_cp.tensor.stored.erasures import Erased, Met
from elastic_cp.tensor.stored.file_reader import OpenFile, Portion, steps
from elastic_cp.tensor.stored.range_rewrite import Ended, NewRows, Plan, Rewriter, Rivals
from elastic_cp.tensor.stored.rows import bounds

NEW_ROW_WEIGHT = 4
"""A new row takes as much memory while it waits as so many stored ones."""
HELD_SHARE, MOST_HELD_BYTES = 0.1, 256 << 20
"""Of a node's memory, for files that are being written, and again for those that are being read."""


class Rewriting:
    def __init__(self, session: Session, parts: Parts, drafts: Drafts) -> None:
        self._session, self._parts, self._drafts = session, parts, drafts
        self._cancelled: dict[str, list[Array]] = defaultdict(list)
        session.store.late.follow(session.epoch.job, session.opened.replica_holders, session.opened.copies)

    @property
    def _held_bytes(self) -> int:
        return min(MOST_HELD_BYTES, int(HELD_SHARE * self._session.host.me.memory_bytes))

    async def find_erased(self, request: m.FindErased) -> m.FoundErased:
        key = request.block, request.plan.checksum, *(own.file.name for own in request.files)
        found: dict[tuple[object, ...], m.FoundErased] = self._drafts.found_erased
        if key not in found:
            found[key] = await self._find_erased(request)
        return found[key]

    async def _find_erased(self, request: m.FindErased) -> m.FoundErased:
        plan = await received(self._session, request.plan, Plan)
        erased, columns, listed = (
            await self._erased(plan),
            columns_of(plan.form),
            tombstones.erased_columns(plan),
        )
        ends, ids = bounds(request.block, plan.form.grid.blocks), erased.get(plan.long_column.name)
        met = {name: Met() for name in erased}

        def has_any(file: OpenFile, portion: Portion | None) -> bool:
            lists = [(columns[at], file.lists[at]) for at in listed]
            lists += [(plan.long_column, cut.labels) for cut in (portion.cuts(*ends) if portion else ())]
            found = False
            for column, labels in lists:
                own = tombstones.as_erased(column, labels)
                found |= bool(erased[column.name].judged(own, met[column.name])[0].any())
            return found

        async def has_one(located: LocatedTiles) -> bool:
            file = await self._parts.open(located, listed)
            portion = await self._parts.portion(located, file, (), *ends) if ids else None
            return await self._session.threads.compute(partial(has_any, file, portion))

        return m.FoundErased([located.file.name for located in request.files if await has_one(located)], met)

    async def _erased(self, plan: Plan) -> dict[str, Erased]:
        return await self._session.threads.compute(
            lambda: {name: Erased(listed, plan.salt) for name, listed in plan.erased.items()}
        )

    async def _tombstone(
        self, request: m.Rewrite, plan: Plan
    ) -> tuple[dict[str, tuple[Array, int]], Counter[int]]:
        """The rows to cancel, as `Rewriter.cancelled` has them, and their number by day."""
        erased, cancelled, by_day = await self._erased(plan) if request.tombstoned else {}, {}, Counter[int]()
        ends, columns = bounds(request.block, plan.form.grid.blocks), tombstones.columns_read(plan)
        for located in request.tombstoned:
            file = await self._parts.open(located, columns)
            cuts = (await self._parts.portion(located, file, columns, *ends)).cuts(*ends)
            rows, own = await self._session.threads.compute(
                partial(tombstones.tombstone, plan, erased, file, cuts)
            )
            cancelled[located.file.name] = rows, own.total()
            by_day.update(own)
        return {name: own for name, own in cancelled.items() if len(own[0])}, by_day

    async def rewrite(self, request: m.Rewrite) -> m.Rewritten:
        plan = await received(self._session, request.plan, Plan)
        own = self._begun(request, plan)
        task: asyncio.Task[tuple[m.Rewritten, dict[str, Array]]] = own.task
        try:
            reply, cancelled = await self._session.scope.outcome(task)
            if is_earlier := own.epoch != request.epoch:
                await self._session.store.late.await_saves(AwaitSaves(own.epoch))
        except Refused:
            self._drafts.drop_writes(lambda _, other: other is not own)
            raise
        for name, rows in cancelled.items():
            self._cancelled[name].append(rows)
        unlisted = [(name, self._session.host.me.id) for name in cancelled if name not in reply.lists]
        return replace(reply, unlisted=unlisted, earlier=reply.named() if is_earlier else [])

    def _begun(self, request: m.Rewrite, plan: Plan) -> Write:
        """The draft's tiles are let go as they are written, so no other order can be carried out with it."""
        drafts, block, key = self._drafts, request.block, (request.block, request.part)
        met = request.replaced, request.others, request.tombstoned, request.lost, request.replaced_lost
        order = [[file.name for own in files for file in own.tiles.named()] for files in met]
        drafts.drop_writes(
            lambda at, own: (
                (own.plan == request.plan.checksum and own.folder in request.open_folders)
                and (at != key or own.order == order)
            )
        )
        if key not in drafts.writes:
            draft = drafts.by_block.pop(block, None)
            # A write that has failed since it was reported leaves an empty draft, to which nobody has sent.
            has_any = draft and (draft.receipts.are_complete() or draft.receipts.touched().any())
            if plan.form.pieces and not has_any:
                raise Refused("stale", f"the rows of range {block} must be sent again")
            receipts = {} if request.part else {block: draft.receipts if draft else Receipts.none(0)}
            begun, pace = Drafted(request.reading, plan.form.grid, receipts), m.Pace()
            task = asyncio.create_task(self._write(request, plan, draft, pace))
            drafts.writes[key] = Write(
                begun, request.epoch, request.folder, request.plan.checksum, order, task, pace
            )
        return drafts.writes[key]

    async def get_pace(self, _: m.GetWritePace) -> m.Pace:
        paces: list[m.Pace] = [own.pace for own in self._drafts.writes.values()]
        return min(paces, key=astuple, default=m.Pace())

    async def _write(
        self, request: m.Rewrite, plan: Plan, draft: Draft | None, pace: m.Pace
    ) -> tuple[m.Rewritten, dict[str, Array]]:
        """With the rows that it has cancelled, by file. It must need nothing that ends with the epoch."""
        compute, numbers, began = self._session.threads.compute, itertools.count(), now()
        part = f"{request.part}-" if request.part else ""
        new = await compute(partial(_rows_of, draft)) if draft else None
        days = plan.days_to_match(new) if new else None
        located = [*request.replaced, *(own for own in request.others if _has_any(own.tiles, days))]
        all_columns = list(range(len(columns_of(plan.form))))
        columns = [all_columns] * len(request.replaced)
        columns += [plan.matched_columns] * (len(located) - len(columns))
        files = await every(map(self._parts.open, located, columns))
        held_bytes, ends = self._held_bytes, bounds(request.block, plan.form.grid.blocks)
        lost_days, pool = (
            [(own.tiles.first_day, own.tiles.last_day) for own in request.lost],
            self._session.pool,
        )
        rewriter = await compute(
            lambda: Rewriter(plan, new, files, len(request.replaced), ends, held_bytes, pool, lost_days)
        )
        save_bytes = partial(self._save, defers=request.defers)
        lost = RangeFiles(self._session, request, plan.weeks_of(new) if new else (), save_bytes)
        with_lists: dict[int, OpenFile] = {}
        saved: list[TileFile] = []
        saving: asyncio.Task[list[TileFile]]

        async def advance(low: int, high: int) -> None:
            needed = await compute(lambda: rewriter.files_needed(high))
            wanted = [(located[at], files[at], columns[at]) for at in needed]
            portions = await self._parts.portions(wanted, low, high, self._session.pool)
            rewriter.remember(await lost.between(low, high))
            pauses = rewriter.advance(dict(zip(needed, portions, strict=True)), low, high)
            while (pause := await compute(lambda: next(pauses, None))) is not None:
                if isinstance(pause, Rivals):
                    await complete(pause.files, low, high)
                else:
                    await save_all(partial(rewriter.ended, pause, goes_on=True))

        async def complete(rivals: Sequence[int], low: int, high: int) -> None:
            unopened = [at for at in rivals if at not in with_lists]
            opened = await every(self._parts.open(located[at], all_columns) for at in unopened)
            with_lists.update(zip(unopened, opened, strict=True))
            wanted = [(located[at], with_lists[at], all_columns) for at in rivals]
            portions = await self._parts.portions(wanted, low, high, self._session.pool)
            for at, portion in zip(rivals, portions, strict=True):
                await compute(partial(rewriter.complete, at, with_lists[at], portion))

        async def save_all(some_ended: Callable[[], list[Ended]]) -> None:
            nonlocal saving
            await lost.add(await compute(rewriter.take_lost_rows))
            while ended := await compute(some_ended):
                saved.extend(await saving)
                saving = asyncio.create_task(every(map(save, ended)))

        labels: list[int] = []

        async def save(own: Ended) -> TileFile:
            name, written = (
                f"{request.folder}/{week_of(own.first_day)}-{request.block}-{part}{next(numbers)}",
                own.written,
            )
            labels.append(written.labels)
            with span("save tiles", bytes=len(written.data)):
                file = Named(name, await save_bytes(name, written.data))
            return TileFile(
                file,
                written.index_bytes,
                written.index_checksum,
                *own[1:],
                written.rows,
                inputs=written.inputs,
                uncounted=written.uncounted,
            )

        rows = rows_between((own.tiles for own in located), *ends)
        read_bytes = sum(
            file.index.bytes_between(own, *ends) for file, own in zip(files, columns, strict=True)
        )
        rows = max(rows, PORTION_ROWS * read_bytes / held_bytes)
        saving = asyncio.create_task(every(map(save, ())))
        try:
            for low, stop in steps(
                *ends, rows + NEW_ROW_WEIGHT * plan.form.rows / plan.form.grid.blocks, PORTION_ROWS
            ):
                while low < stop:
                    high = await compute(partial(rewriter.reach, stop))
                    await advance(low, high)
                    await save_all(partial(rewriter.ended, high, is_last=high == ends[1]))
                    low, pace.share, pace.seconds = (
                        high,
                        (high - ends[0]) / (ends[1] - ends[0]),
                        now() - began,
                    )
            saved += await saving
        finally:
            abandon(saving)
        (cancelled, tombstoned), counts = await self._tombstone(request, plan), rewriter.counts()
        cancelled |= {located[at].file.name: rows for at, rows in rewriter.cancelled().items()}
        (by_day := Counter(counts.rows_by_day)).subtract(tombstoned)
        counts = replace(counts, rows_by_day=dict(by_day), erased=counts.erased + tombstoned.total())
        by_file = {name: count for name, (_, count) in cancelled.items()}
        receipts = draft.receipts if draft else Receipts.none(0)
        lost_files = await lost.finish(ends, plan, await self._erased(plan) if request.replaced_lost else {})
        lists: dict[str, Named | None] = {}
        for at, (met, file) in enumerate(zip(located, files, strict=True) if request.defers else ()):
            if (name := met.file.name) in cancelled and ends[0] <= met.tiles.low < met.tiles.high <= ends[1]:
                path, parts = (
                    f"{request.folder}/cancelled-{request.block}-{at}",
                    [cancelled[name][0], file.cancelled],
                )
                lists[name] = await self._save_list(path, met.tiles, parts, defers=True)
        reply = m.Rewritten(saved, by_file, counts, receipts.rows, receipts.unsent, lost_files, lists)
        return replace(reply, labels=sum(labels)), {name: rows for name, (rows, _) in cancelled.items()}

    async def get_cancelled(self, request: m.GetCancelled) -> Cancelled:
        return await self._session.threads.compute(
            lambda: Cancelled.of(np.concatenate(self._cancelled[request.file]))
        )

    async def save_cancelled(self, request: m.SaveCancelled) -> Named | None:
        session, asked = self._session, m.GetCancelled(request.epoch, request.file.file.name)
        earlier, found = await both(
            self._parts.cancelled(request.file),
            every(session.peers.insist(at, asked) for at in request.addresses),
        )
        parts = [earlier, *await session.threads.compute(lambda: [own.rows() for own in found])]
        return await self._save_list(request.path, request.file.tiles, parts, defers=request.defers)

    async def _save_list(
        self, path: str, file: TileFile, parts: list[Array], *, defers: bool
    ) -> Named | None:
        def packed() -> Array | None:
            whole = Cancelled.of(np.concatenate(parts))
            return stored_format.pack(whole) if len(whole.gaps) < file.rows else None

        data = await self._session.threads.compute(packed)
        return None if data is None else Named(path, await self._save(path, data, defers=defers))

    async def save_notes(self, request: m.SaveNotes) -> Stored:
        return await self._save(request.path, request.packed, defers=request.defers)

    async def _save(self, name: str, data: Array, *, defers: bool) -> Stored:
        """If it `defers`, it waits for the disks only while the node's unsaved files take too much memory."""
        session, store = self._session, self._session.store
        save = partial(store.save_bytes, name, data)
        if not defers:
            return await store.late.save(session.epoch.job, save)
        checksum = await session.threads.quick(lambda: stored_format.checksum(data))
        await store.late.begin(session.epoch, name, data, partial(save, checksum=checksum), self._held_bytes)
        return Stored(checksum, len(data), (session.host.me.id,))


def _rows_of(draft: Draft) -> NewRows:
    with draft.whole() as builder:
        return NewRows(*builder.take_tiles(), draft.receipts.unsent.seen.counts.unfiltered or {})


def _has_any(file: TileFile, days: Array | None) -> bool:
    return days is None or bool(((file.first_day <= days) & (days <= file.last_day)).any())
