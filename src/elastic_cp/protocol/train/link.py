"""One block's link to the center: it cuts proposals into parts, and puts the shards' rows together.

An exchange stages one part for every owner, tells the coordinator, and reads all its rows as of the step
that names it. A block has one exchange under way at a time, and repeats it under the same name.
"""

from collections.abc import Callable

from msgspec.structs import astuple, replace

from elastic_cp.model.block import Array
from elastic_cp.model.control.tally import Tally
from elastic_cp.model.exchange import Plan, Proposal, Report
from elastic_cp.model.losses import loss_of
from elastic_cp.model.paging import paged
from elastic_cp.model.training.momentum import Momentum
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.epochs.messages import AsOf
from elastic_cp.protocol.epochs.session import KeptRows, Session
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train.announcements import announce
from elastic_cp.protocol.train.owner import Part, Rows


class Link:
    def __init__(self, session: Session, work: m.Work) -> None:
        self.work = work
        self._session = session
        self._spans = session.blocks[work.block].spans
        self._ranges = session.blocks[work.block].ranges
        self._addresses = work.owners | {shard: way[0] for shard, way in work.relays.items()}
        self.sequence = work.sequence
        self._step = 0
        self._factors: list[Array] = []
        """As of `_step`, the latest that named this block."""
        self._exchanged = session.scope.signal()

    async def first_rows(self) -> list[Array]:
        epoch, block, sequence = self._session.epoch, self.work.block, self.work.sequence
        with span("read", block=block):
            if self.work.is_late:  # The relays have the rows of the epoch's start.
                return await self._gather(
                    lambda shard: m.Read(epoch, shard, block, sequence), self.work.owners
                )
            return await self._gather(lambda shard: self._shared(m.Read(epoch, shard, block, sequence)))

    def inherit_momentum(self, momentum: Momentum) -> None:
        if (kept := self._kept()) and _are_of_one_step(kept.snapshot, self.work.snapshot):
            momentum.take_over(kept.momentum)

    async def start_from(self, factors: list[Array], momentum: Momentum) -> None:
        """Takes the first rows, in which the private ones have been refitted if the work said so."""
        session, work = self._session, self.work
        if work.refit:
            mode = work.problem.slice_mode
            for shard, start, stop in map(astuple, self._spans[mode]):
                refitted = m.Refitted(session.epoch, shard, {mode: paged.part(factors[mode], start, stop)})
                await session.peers.call(session.host.me.address, refitted)
        self._momentum = momentum
        self._take(factors, work.step, work.snapshot)

    async def exchange(
        self, proposals: list[Proposal | None], report: Report, *, tally: Tally, prompt: bool
    ) -> tuple[Plan | None, list[Array]]:
        """Returns the plan for the next period, if there is one, and the center's rows."""
        session, block = self._session, self.work.block
        self.sequence = sequence = self.sequence + 1
        stages = {
            shard: m.Stage(session.epoch, shard, block, sequence, part)
            for shard, part in self._cut(proposals).items()
        }
        with span("exchange", block=block, sequence=sequence) as details:
            if prompt:
                fresh = session.scope.spawn(self._gather(lambda shard: m.StageAndRead(stages[shard])))
            else:
                stagings = [session.peers.insist(self._addresses[s], each) for s, each in stages.items()]
                staged = session.scope.spawn(every(stagings))
                # Each read follows its part at once, so that the receiver is woken once for both.
                fresh = session.scope.spawn(
                    self._gather(lambda shard: m.Read(session.epoch, shard, block, sequence))
                )
                with span("stage", block=block):
                    await staged
            with span("await the step", block=block):
                ready = m.Ready(session.epoch, {block: sequence}, tally, self._bytes(proposals))
                sealed = await announce(session, ready, self.work.heads)
            if block in sealed.carried:
                own = replace(sealed.apply, after=sealed.carried[block], exchanges=((block, sequence),))
                await session.peers.call(session.host.me.address, own)
            self._take(await fresh, sealed.step, sealed.snapshot)
            details["step"] = sealed.step
        return sealed.plan, self._factors

    async def pinned_rows(self, step: int, *, named: bool) -> list[Array]:
        """A block that the step names has read its rows already, unless it has moved on."""
        if named:
            await self._exchanged.until(lambda: self._step >= step)
            if self._step == step:
                return self._factors
        return await self._gather(lambda shard: self._shared(m.ReadPinned(self._session.epoch, shard, step)))

    def _kept(self) -> KeptRows | None:
        """Of the worker that this one follows. A momentum of counts has only shared rows, so any will do."""
        kept = {block: each for block, each in self._session.kept.items() if each.position.has_shared}
        if self._ranges and loss_of(self.work.problem).by_counts:
            return max(kept.values(), key=lambda each: each.position.step, default=None)
        own = kept.get(self.work.block)
        return own if own and own.position.ranges == self._ranges else None

    def _take(self, factors: list[Array], step: int, snapshot: bytes | None) -> None:
        self._factors, self._step = factors, step
        if snapshot is not None:
            position = AsOf(self._session.epoch.number, step, self.sequence, self._ranges, self.work.lineage)
            if self._ranges:
                self._session.kept.clear()  # They are of other blocks.
            self._session.kept[self.work.block] = KeptRows(
                position, snapshot, self._spans, factors, self._momentum
            )
        self._exchanged.notify()

    def _shared(self, read: m.Read | m.ReadPinned) -> Request[Rows]:
        way = *self.work.relays.get(read.shard, ()), self.work.owners[read.shard]
        return m.relayed(read, way[1:])

    async def _gather(
        self, request_for: Callable[[int], Request[Rows]], addresses: dict[int, str] | None = None
    ) -> list[Array]:
        """The block's layers, put together from their shards."""
        peers, addresses = self._session.peers, addresses or self._addresses
        replies = await every(peers.insist(addresses[shard], request_for(shard)) for shard in addresses)
        rows = dict(zip(addresses, replies, strict=True))
        layers = [[rows[each.shard][mode] for each in spans] for mode, spans in enumerate(self._spans)]
        return list(map(paged.joined, layers))

    def _cut(self, proposals: list[Proposal | None]) -> dict[int, Part]:
        """One part for every shard that the block touches, so that all of them count the exchange."""
        parts: dict[int, Part] = {}
        for mode, (spans, proposal) in enumerate(zip(self._spans, proposals, strict=True)):
            for each in spans:
                part = parts.setdefault(each.shard, {})
                if proposal is not None and each.stop > each.start:
                    part[mode] = replace(proposal, rows=paged.part(proposal.rows, each.start, each.stop))
        return parts

    def _bytes(self, proposals: list[Proposal | None]) -> int:
        """Of shared rows, both ways."""
        problem = self.work.problem
        return sum(
            4 * problem.settings.rank * spans[-1].stop + (proposal.rows.nbytes if proposal else 0)
            for mode, (proposal, spans) in enumerate(zip(proposals, self._spans, strict=True))
            if not problem.is_private(mode)
        )


def _are_of_one_step(snapshot: bytes, other: bytes | None) -> bool:
    """A new assignment numbers the exchanges anew."""
    one, *others = (
        replace(m.Snapshot.unpacked(each), sequences=(), lineages=(), course=None)
        for each in (snapshot, other)
        if each
    )
    return others == [one]
