"""A node's part in a shuffle: reading pieces, and passing their rows to the blocks.

A node has one for the rows and one for the keys, which go first if they cannot be settled in the blocks.
"""

import asyncio
import contextlib
import itertools
from collections import deque
from collections.abc import Awaitable, Iterable, Iterator, Sequence
from functools import partial

from msgspec.structs import replace

from elastic_cp import objects
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.core.watchdog import OnStep
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.bundle import Bundle
from elastic_cp.protocol.load.courier import Courier
from elastic_cp.protocol.load.drafts import Drafts, Split
from elastic_cp.protocol.load.notes import is_known_by_digest, read_stamps, stamp_of_digest
from elastic_cp.protocol.load.reader import Reader
from elastic_cp.protocol.load.shared_chunks import Lender, chunk_of
from elastic_cp.tensor.blocks.draft import Draft
from elastic_cp.tensor.input.batch_reader import Joined
from elastic_cp.tensor.input.stamps import Stamp
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.needs import Extent, split_rows
from elastic_cp.tensor.layout.survey import Survey, survey
from elastic_cp.tensor.repeats.superseded import Superseded
from elastic_cp.tensor.scatter.arenas import Arena
from elastic_cp.tensor.scatter.chunks import split
from elastic_cp.tensor.scatter.receipts import Stretch, stamp_hashes
from elastic_cp.tensor.source import Batch

SPLIT_ROWS = 6_000_000
"""A whole bundle makes one message for each peer if there is room. Each costs as much as 10,000 rows."""
FEWEST_SHARED_ROWS, SHARED_SPLITS = 1_500_000, 8
"""A byte of fresh shared memory costs a nanosecond, so a short load fills the same memory several times."""
ROOM_A_ROW, USUAL_ROW_BYTES = 32, 16
"""A split's chunks may take the first for each of `split_rows`. The second is assumed until one is made."""
ABSORB_BYTES = 2 << 20
"""Chunks wait until there is this much, since each trip to a thread begins with empty caches."""
MOST_WAITING_ABSORBS = 8
"""Only then do senders wait too. Otherwise each would always wait for the busiest of its peers."""
MOST_KEPT_SHARE, MOST_UNSENT_SHARE = 0.25, 0.05
"""Of a node's memory."""


class Shuffler:
    def __init__(self, session: Session, reader: Reader, drafts: Drafts) -> None:
        self._session = session
        self._reader = reader
        self._drafts = drafts
        self._prepared: tuple[m.Prepare, Courier] | None = None
        self._has_plan, self._filled = session.scope.signal(), session.scope.signal()
        self._lender = Lender()
        self._unsent: dict[asyncio.Task[None], int] = {}
        """The bytes of the bundles that were answered while they were on their way."""
        self._unasked = deque[m.ReadOrder]()
        """Those that the disk has not been told of."""
        self._row_bytes: float = USUAL_ROW_BYTES
        self._building = asyncio.Lock()
        """Work waits here and not in threads, since each thread keeps memory of its own."""
        self._reading = asyncio.Semaphore(max(1, session.host.cores // session.pool.nodes))
        """Bundles that shared a core would all be read late, and leave the network idle until then."""
        self._fetching = asyncio.Semaphore(session.host.cores)
        """In its place for object storage, where one bundle fills another's waits."""

    @property
    def plan(self) -> m.Prepare:
        if self._prepared is None:
            raise Refused("stale", "the node is not loading in this epoch")
        return self._prepared[0]

    async def survey_piece(self, request: m.SurveyPiece) -> Survey | None:
        def first_batch(_: OnStep) -> Survey | None:
            batches = self._reader.batches(
                request.source, request.piece, request.schema, request.options, request.loss
            )
            some = (own if len(own.values) else own.incomplete and own.incomplete.stored for own in batches)
            return next((survey(own, request.schema) for own in some if own and len(own.values)), None)

        self._reader.refuse_if_hung([request.source])
        await self._check_upload(request.source)
        return await self._reader.watched(request.source.name, first_batch)

    async def prepare(self, request: m.Prepare) -> list[tuple[Stretch, ...]]:
        pool = self._session.pool_for_loading(request.form.grid, request.form.rows)
        self._drafts.prepare(request, self._session.host.me.address, pool)
        self._prepared = request, Courier(self._session, request)
        self._has_plan.notify()
        return [each.stretches for each in self._drafts.kept]

    async def get_vocabularies(self, request: m.GetVocabularies) -> dict[int, Labels]:
        return self._drafts.vocabularies(request.reading)

    async def resend(self, request: m.Resend) -> None:
        _, courier = await self._state()
        await courier.send(self._drafts.kept[request.split].parcels(request.blocks))

    async def shuffle(self, request: m.Shuffle) -> m.Shuffled:
        shuffled = await self._read_and_send(request) if request.orders else m.Shuffled(0, {})
        for sending in list(self._unsent):
            if sending.done() or not request.reads_ahead:
                await self._session.scope.outcome(sending)
                self._unsent.pop(sending, None)
        return shuffled

    async def _read_and_send(self, request: m.Shuffle) -> m.Shuffled:
        plan, courier = await self._state()
        for order in request.orders:
            await self._check_upload(order.source)
        form, notes, blocks = plan.form, self._drafts.notes, request.blocks or tuple(plan.destinations)
        room = ROOM_A_ROW * split_rows(self._session.pool.budget)
        how = form.schema, plan.options, plan.loss

        def read(order: m.ReadOrder) -> Iterator[Batch]:
            source = notes.stamped(order.source)
            if plan.compares:
                yield from notes.digested(source, lambda: self._reader.batches(source, order.piece, *how))
            else:
                yield from self._asking_ahead(order, self._reader.batches(source, order.piece, *how))

        def read_joined(run: Sequence[m.ReadOrder]) -> Joined | None:
            if plan.compares:
                return None
            return self._reader.joined_batch([notes.stamped(order.source) for order in run], *how)

        self._unasked.extend(request.orders)
        superseded = await self._superseded(plan, request.orders)
        bundle = Bundle(request.orders, read, read_joined, superseded, sends_keys=form.has_keys)
        keeps = plan.keeps_chunks and self._drafts.kept_bytes < MOST_KEPT_SHARE * self._session.pool.budget

        def split_next(rows: int, arena: Arena | None, on_step: OnStep) -> Split:
            def unless_ended(name: str) -> None:
                on_step(name)
                if self._session.scope.closed:
                    raise Refused("stale", "the epoch has ended")

            noted: dict[int, Stretch] = {}
            batches, before = bundle.take(rows, noted, unless_ended), bundle.rows
            wanted, expected = None if keeps else blocks, min(rows, bundle.rows_left)
            chunks = split(
                batches,
                form,
                wanted,
                squeeze=plan.squeeze,
                expected_rows=expected,
                arena=arena,
                on_bytes=partial(bundle.keep_within, room),
            )
            if chunks:
                self._row_bytes = sum(map(len, chunks.values())) / max(1, bundle.rows - before)
            return Split(tuple(noted.values()), chunks)

        is_remote = any(objects.is_url(order.source.file.path) for order in request.orders)
        digests: dict[str, str] = {}
        while not bundle.is_read:
            async with self._fetching if is_remote else self._reading:
                rows, arena = min(SPLIT_ROWS, 1 + int(room / self._row_bytes)), None
                if not (plan.squeeze or keeps):
                    rows = min(rows, max(FEWEST_SHARED_ROWS, form.rows // form.grid.blocks // SHARED_SPLITS))
                    arena = self._lender.arena(min(rows, bundle.rows_left), 4 * room, form.grid.blocks)
                with span("read"):
                    work = partial(split_next, rows, arena)
                    made = await self._reader.watched("the input", work, plan.read_patience_s)
            made = made._replace(stretches=await self._stamped(request, made.stretches))
            if keeps and made.stretches:
                self._drafts.keep(made)
            parcels = made.parcels(blocks)
            size = sum(len(each.chunk) for each in parcels if each.chunk is not None)
            sending = self._session.scope.spawn(self._send(courier, parcels, arena, size))
            del parcels, made, arena, work
            if request.hashes and bundle.is_read:
                digests = await self._digests(request.orders)
            # The chunks of one piece must arrive in order, so only a bundle's last is left on its way.
            if request.reads_ahead and bundle.is_read and await self._has_room_for(sending, size):
                self._unsent[sending] = size
            else:
                await self._session.scope.outcome(sending)
        # A node that falls behind with its own blocks holds up every sender, so it asks for no more to read.
        for draft in list(self._drafts.by_block.values()):
            while draft.waiting_bytes >= ABSORB_BYTES and not draft.receipts.are_complete():
                await self._absorb(draft)
        return m.Shuffled(bundle.rows, digests)

    async def deliver(self, request: m.Deliver) -> None:
        plan, courier = await self._state()
        if plan.opens_ranges:  # It is a late repeat from a refresh's add.
            raise Refused("stale", "the shuffle has ended")
        if len(own := courier.own(request.parcels)) == len(request.parcels):
            await self._take(own)
        else:
            await both(courier.pass_on(request), self._take(own))

    async def count_undelivered(self, request: m.CountUndelivered) -> int | None:
        return self._prepared[1].count_undelivered(request.name) if self._prepared else None

    async def count_labels(self, _: m.CountLabels) -> tuple[int, ...]:
        extents = [await self._sort(draft) for draft in await self.whole_drafts()]
        return tuple(map(max, zip(*(extent.layers for extent in extents), strict=True)))

    async def whole_drafts(self) -> list[Draft]:
        """Sorted. It waits for those that are being opened from a dataset."""
        if self.plan.opens_ranges:
            await self._filled.until(self._are_complete)
        self._lender.let_go()
        for draft in (drafts := list(self._drafts.by_block.values())):
            await self._sort(draft)
        if not drafts:
            raise Refused("stale", "loading has ended")
        return drafts

    async def fill(self, opening: Awaitable[None]) -> None:
        """For work that gives a draft all its rows without a shuffle."""
        await opening
        self._filled.notify()

    async def get_superseded(self, request: m.GetSuperseded) -> Superseded:
        settled = [
            await self._settle(draft, request.pieces) for draft in list(self._drafts.by_block.values())
        ]
        if not settled:
            raise Refused("stale", "loading has ended")
        return Superseded.union(settled)

    def _are_complete(self) -> bool:
        return all(draft.receipts.are_complete() for draft in self._drafts.by_block.values())

    async def _send(self, courier: Courier, parcels: list[m.Parcel], arena: Arena | None, size: int) -> None:
        with span("send", bytes=size):
            await self._lender.send(courier, parcels, arena)

    async def _digests(self, orders: Sequence[m.ReadOrder]) -> dict[str, str]:
        """A file is hashed where it has just been decoded, so the disk serves the decoders first."""
        ended = (own.source for own in orders if own.piece + 1 == own.source.file.pieces)
        await self._hash(files := [own for own in ended if not objects.is_url(own.name)])
        return {own.file.path: self._drafts.notes.hashed[own.name] for own in files}

    async def _hash(self, sources: Iterable[Source]) -> None:
        hashed = self._drafts.notes.hashed
        if files := {own.name: own for own in sources if own.name not in hashed}:
            hashed.update(
                zip(files, await self._reader.hash_files(m.HashFiles((*files.values(),))), strict=True)
            )

    async def _stamped(self, request: m.Shuffle, stretches: Sequence[Stretch]) -> tuple[Stretch, ...]:
        """A digest vouches for rows only if the file has stood still from before their reading until now."""
        notes, sources = self._drafts.notes, {order.number: order.source for order in request.orders}
        copied = {
            own.piece: sources[own.piece]
            for own in stretches
            if request.hashes and is_known_by_digest(sources[own.piece])
        }
        await self._hash(copied.values())
        paths = sorted({own.name for own in copied.values() if not own.upload})
        now = dict(zip(paths, await read_stamps(self._reader, paths), strict=False)) if paths else {}

        def stamp(own: Stretch) -> Stamp | None:
            source = sources[own.piece]
            if (
                own.piece in copied
                and not source.upload
                and now.get(source.name) != notes.stamps[source.name]
            ):
                return 0, 0, -1 - own.start
            if own.start:
                return None
            return (
                stamp_of_digest(notes.hashed[source.name])
                if own.piece in copied
                else notes.stamps.get(source.name)
            )

        def hashes(own: Stretch) -> tuple[int, int]:
            visible, whole = stamp_hashes(own.piece, stamp(own))
            return 0 if own.start else visible, whole

        return tuple(replace(own, stamp=hashes(own)) for own in stretches)

    async def _has_room_for(self, sending: asyncio.Task[None], size: int) -> bool:
        """Waits until it has, or the chunks have arrived."""
        while not sending.done():
            earlier = [each for each in self._unsent if not each.done()]
            if (
                size + sum(map(self._unsent.__getitem__, earlier))
                <= MOST_UNSENT_SHARE * self._session.pool.budget
            ):
                return True
            await asyncio.wait([sending, *earlier], return_when=asyncio.FIRST_COMPLETED)
        return False

    def _asking_ahead(self, order: m.ReadOrder, batches: Iterator[Batch]) -> Iterator[Batch]:
        """Once a piece has its first rows, the disk begins on the next, which may be another bundle's."""
        with contextlib.suppress(ValueError):
            self._unasked.remove(order)
        yield from itertools.islice(batches, 1)
        with contextlib.suppress(IndexError):
            self._reader.ask_ahead(self._unasked.popleft(), self.plan.form.schema, self.plan.options)
        yield from batches

    async def _superseded(self, plan: m.Prepare, orders: Sequence[m.ReadOrder]) -> Superseded:
        request = m.GetSuperseded(plan.epoch, tuple(order.number for order in orders))
        return Superseded.union(
            await every(self._session.peers.insist(at, request) for at in plan.key_holders)
        )

    async def _state(self) -> tuple[m.Prepare, Courier]:
        """Bundles and chunks may overtake the plan."""
        await self._has_plan.until(lambda: self._prepared)
        assert self._prepared is not None
        return self._prepared

    async def _take(self, parcels: list[m.Parcel]) -> None:
        for parcel in parcels:
            if (draft := self._drafts.by_block.get(parcel.block)) is None:
                raise Refused("stale", f"block {parcel.block} is already loaded")
            was_complete = draft.receipts.are_complete()
            draft.accept(parcel.stretches, chunk_of(parcel))
            # It need not wait for the other blocks. A failure is raised again when the block is used.
            if draft.receipts.are_complete() and not was_complete and not self.plan.form.is_stored:
                self._session.scope.spawn(self._settle(draft, ()) if self.plan.of_keys else self._sort(draft))
            elif draft.waiting_bytes >= MOST_WAITING_ABSORBS * ABSORB_BYTES:
                await self._absorb(draft)
            elif draft.waiting_bytes >= ABSORB_BYTES and not self._building.locked():
                self._session.scope.spawn(self._absorb(draft))

    async def _absorb(self, draft: Draft) -> None:
        async with self._building:
            if draft.waiting_bytes >= ABSORB_BYTES:
                await self._session.threads.compute(draft.absorb)

    async def _sort(self, draft: Draft) -> Extent:
        async with self._building:
            with span("sort"):
                return await self._session.threads.compute(draft.sort)

    async def _settle(self, draft: Draft, pieces: Sequence[int]) -> Superseded:
        async with self._building:
            return await self._session.threads.compute(lambda: draft.superseded(pieces))

    async def _check_upload(self, source: Source) -> None:
        if source.upload:
            await self._session.scope.once(source.upload.name, lambda: self._reader.check_upload(source))
