"""A node's part in the shuffle: reading pieces, and passing their entries to the blocks."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from elastic_cp import objects
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import both
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.core.watchdog import OnStep
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.drafts import Drafts
from elastic_cp.protocol.load.post import Post
from elastic_cp.protocol.load.reader import Reader
from elastic_cp.tensor import shuffle
from elastic_cp.tensor.draft import Draft
from elastic_cp.tensor.input import small_files
from elastic_cp.tensor.input import stamps as file_stamps
from elastic_cp.tensor.input.reading import Joined
from elastic_cp.tensor.input.stamps import Stamp
from elastic_cp.tensor.needs import Extent
from elastic_cp.tensor.receipts import Stretch, stamp_hashes
from elastic_cp.tensor.source import NOTHING_SEEN, Batch
from elastic_cp.tensor.survey import Survey, survey

SPLIT_ROWS = 2_000_000
"""With text. Integers wait in far less memory, so a whole bundle of them makes one message for each peer."""
INTEGER_SPLITS = 3
ABSORB_BYTES = 2 << 20
"""Chunks wait until there is this much, since each trip to a thread begins with empty caches."""
MOST_WAITING_ABSORBS = 8
"""Only then do senders wait too. Otherwise each would always wait for the busiest of its peers."""


class Shuffler:
    def __init__(self, session: Session, reader: Reader, drafts: Drafts) -> None:
        self._session = session
        self._reader = reader
        self._drafts = drafts
        self._prepared: tuple[m.Prepare, Post[m.Parcel]] | None = None
        self._has_plan = session.scope.signal()
        self._building = asyncio.Lock()
        """Work waits here and not in threads, since each thread keeps memory of its own."""
        self._reading = asyncio.Semaphore(session.host.cores)
        """Bundles that shared a core would all be read late, and leave the network idle until then."""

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
            return next((survey(batch, request.schema) for batch in batches if len(batch.values)), None)

        self._reader.refuse_if_hung([request.source])
        await self._check_upload(request.source)
        return await self._reader.watched(request.source.name, first_batch)

    async def prepare(self, request: m.Prepare) -> None:
        self._drafts.prepare(request, self._session.host.me.address)
        post = Post[m.Parcel](
            self._session,
            request.mesh,
            lambda parcel: request.destinations[parcel.block],
            lambda parcels: m.Deliver(request.epoch, parcels),
        )
        self._prepared = request, post
        self._has_plan.notify()

    async def shuffle(self, request: m.Shuffle) -> int:
        plan, post = await self._state()
        for order in request.orders:
            await self._check_upload(order.source)
        blocks = request.blocks or tuple(plan.destinations)
        rows = SPLIT_ROWS * (1 if any(mode.kind == "text" for mode in plan.schema.modes) else INTEGER_SPLITS)
        how = plan.schema, plan.options, plan.loss
        stamps, digests = self._drafts.stamps, self._drafts.digests

        def stamped(source: Source) -> Source:
            if not (source.upload or objects.is_url(source.name) or source.name in stamps):
                stamps.setdefault(source.name, file_stamps.stamp(source.name))
            return source

        def read(order: m.ReadOrder) -> Iterator[Batch]:
            source = stamped(order.source)
            if plan.compares:
                yield from digests.noting(self._batches, source, order.piece)
            else:
                yield from self._batches(source, order.piece)

        def read_joined(run: Sequence[m.ReadOrder]) -> Joined | None:
            if plan.compares:
                return None
            return self._reader.joined_batch([stamped(order.source) for order in run], *how)

        bundle = _Bundle(request.orders, read, read_joined)
        paths = {order.number: order.source.name for order in request.orders}

        def with_stamp(stretch: Stretch) -> Stretch:
            return replace(stretch, stamp=stamp_hashes(stretch.piece, stamps.get(paths[stretch.piece])))

        def split_next(on_step: OnStep) -> list[m.Parcel]:
            noted: dict[int, Stretch] = {}
            batches = bundle.take(rows, noted, on_step)
            wanted = [max(block, ~block) for block in blocks]
            chunks = shuffle.split(batches, plan.schema, plan.grid, wanted, squeeze=plan.squeeze)
            stretches = tuple(map(with_stamp, noted.values()))
            return [m.Parcel(block, stretches, chunks.get(max(block, ~block))) for block in blocks]

        while not bundle.is_read:
            async with self._reading:
                with span("read"):
                    parcels = await self._reader.watched("the input", split_next, plan.read_patience_s)
            with span("send", bytes=sum(parcel.chunk.nbytes for parcel in parcels if parcel.chunk)):
                await post.send(parcels)
            del parcels
        # A node that falls behind with its own blocks holds up every sender, so it asks for no more to read.
        for draft in list(self._drafts.by_block.values()):
            while draft.waiting_bytes >= ABSORB_BYTES and not draft.receipts.are_complete():
                await self._absorb(draft)
        return bundle.rows

    async def read_stamps(self, request: m.ReadStamps) -> list[Stamp | None]:
        def stamps(on_step: OnStep) -> Iterator[Stamp | None]:
            for path in request.paths:
                on_step(path)
                yield file_stamps.stamp(path)

        with contextlib.suppress(Refused):
            if set(request.paths).isdisjoint(self._reader.hung()):
                return await self._reader.watched("the input", lambda on_step: list(stamps(on_step)))
        return []

    async def find_rewritten(self, _: m.FindRewritten) -> str | None:
        """A new size or time is no concern here: it is noticed in every piece that is read after it."""
        stamps, digests, compares = dict(self._drafts.stamps), self._drafts.digests, self.plan.compares

        def find(on_step: OnStep) -> str | None:
            for path, before in stamps.items():
                on_step(path)
                if compares:
                    if file_stamps.stamp(path) != before and digests.differ(self._batches, path, on_step):
                        return path
                elif (
                    before
                    and (after := file_stamps.stamp(path))
                    and before[:2] == after[:2]
                    and before != after
                ):
                    return path
            return None

        if not stamps:
            return None
        try:
            if compares or stamps.keys().isdisjoint(self._reader.hung()):
                return await self._reader.watched("the input", find)
        except Refused:  # The rows are here, so a mount that hangs now holds up no load.
            if compares:  # Unless they are in doubt.
                raise
        return None

    async def deliver(self, request: m.Deliver) -> None:
        _, post = await self._state()
        await both(post.pass_on(request.parcels), self._take(post.own(request.parcels)))

    async def count_labels(self, _: m.CountLabels) -> tuple[int, ...]:
        extents = [await self._sort(draft) for draft in list(self._drafts.by_block.values())]
        return tuple(map(max, zip(*(extent.layers for extent in extents), strict=True)))

    def _batches(self, source: Source, piece: int) -> Iterator[Batch]:
        return self._reader.batches(source, piece, self.plan.schema, self.plan.options, self.plan.loss)

    async def _state(self) -> tuple[m.Prepare, Post[m.Parcel]]:
        """Bundles and chunks may overtake the plan."""
        await self._has_plan.until(lambda: self._prepared)
        assert self._prepared is not None
        return self._prepared

    async def _take(self, parcels: list[m.Parcel]) -> None:
        for parcel in parcels:
            if (draft := self._drafts.get(parcel.block)) is None:
                raise Refused("stale", f"block {parcel.block} is already loaded")
            was_complete = draft.receipts.are_complete()
            draft.accept(parcel.stretches, parcel.chunk)
            # It need not wait for the other blocks. A failure is raised again when the block is used.
            if draft.receipts.are_complete() and not was_complete:
                self._session.scope.spawn(self._sort(draft))
            elif draft.waiting_bytes >= MOST_WAITING_ABSORBS * ABSORB_BYTES:
                await self._absorb(draft)
            elif draft.waiting_bytes >= ABSORB_BYTES and not self._building.locked():
                self._session.scope.spawn(self._absorb(draft))

    async def _absorb(self, draft: Draft) -> None:
        async with self._building:
            if draft.waiting_bytes >= ABSORB_BYTES:
                await self._session.threads.compute(draft.absorb)

    async def _sort(self, draft: Draft) -> Extent:
        def sort() -> Extent:
            with draft.whole() as builder:
                return builder.sort()

        async with self._building:
            with span("sort"):
                return await self._session.threads.compute(sort)

    async def _check_upload(self, source: Source) -> None:
        if source.upload:
            await self._session.scope.once(source.upload.name, lambda: self._reader.check_upload(source))


class _Bundle:
    """The rows that some orders ask for, a few batches at a time."""

    def __init__(
        self,
        orders: Sequence[m.ReadOrder],
        read: Callable[[m.ReadOrder], Iterator[Batch]],
        read_joined: Callable[[Sequence[m.ReadOrder]], Joined | None],
    ) -> None:
        self.rows = 0
        self._unread = [(order, read(order)) for order in reversed(orders)]
        self._read_joined = read_joined
        runs = small_files.runs(orders, lambda order: None if order.start else order.source.file)
        self._runs = {run[0].number: run for run in runs if len(run) > 1}
        self._ahead: Batch | None = None
        self._reached = self._dropped = 0
        self._seen = NOTHING_SEEN
        """In the piece that is being read."""

    @property
    def is_read(self) -> bool:
        return not self._unread

    def take(self, rows: int, stretches: dict[int, Stretch], on_step: OnStep) -> Iterator[Batch]:
        """Notes in `stretches`, by piece, which rows these are."""
        enough = self.rows + rows
        while self._unread:
            order, batches = self._unread[-1]
            start = stretches[order.number].start if order.number in stretches else self._stop(order)
            on_step(order.source.name)
            if order.number in self._runs and self.rows >= enough:
                break
            if (run := self._runs.pop(order.number, None)) and (joined := self._read_joined(run)):
                for each, kept, dropped in zip(run, joined.rows, joined.dropped, strict=True):
                    seen = joined.batch.seen if each is run[0] else NOTHING_SEEN
                    stretches[each.number] = Stretch(each.number, 0, kept, dropped, seen)
                del self._unread[-len(run) :]
                yield joined.batch
                self.rows += len(joined.batch.values)
                continue
            batch, self._ahead = self._ahead or next(batches, None), None
            if batch is None:
                stretches[order.number] = Stretch(
                    order.number, start, self._reached, self._dropped, self._seen
                )
                self._unread.pop()
                self._reached, self._dropped, self._seen = 0, 0, NOTHING_SEEN
                continue
            if self.rows >= enough:  # Only now, so that a piece's end needs no chunk of its own.
                self._ahead = batch
                break
            skipped = self._stop(order) - self._reached
            self._reached += len(batch.values)
            self._dropped += batch.dropped
            self._seen |= batch.seen
            if skipped < len(batch.values):
                yield Batch([labels[skipped:] for labels in batch.labels], batch.values[skipped:])
                stretches[order.number] = Stretch(order.number, start, self._reached)
                self.rows += len(batch.values) - skipped

    def _stop(self, order: m.ReadOrder) -> int:
        """How far the blocks have the piece, with what was taken here."""
        return max(order.start, self._reached)
