"""One block's link to the center: it cuts proposals into parts, and puts the shards' rows together.

An exchange stages one part for every owner, tells the coordinator, and reads all its rows as of the step
that names it. A block has one exchange under way at a time, and repeats it under the same name.
"""

from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import astuple, replace

from elastic_cp.model.block import Array
from elastic_cp.model.control.tally import Tally
from elastic_cp.model.exchange import Plan, Proposal, Report
from elastic_cp.model.losses import loss_of
from elastic_cp.model.paging import paged
from elastic_cp.model.subsets import Subsets, taken
from elastic_cp.model.training.momentum import Momentum
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.epochs.messages import AsOf
from elastic_cp.protocol.epochs.session import KeptRows, Session
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train.announcements import announce
from elastic_cp.protocol.train.layers import Layers
from elastic_cp.protocol.train.owner import Part, Rows


class Reading(NamedTuple):
    """The center as of one step."""

    factors: list[Array]
    whole: dict[int, Rows]
    """By shard, for those that the worker keeps beside its own rows."""


class Link:
    def __init__(self, session: Session, work: m.Work, subsets: Subsets) -> None:
        self.work = work
        self._session = session
        self.layers = Layers(session.blocks[work.block].spans, subsets)
        self._ranges = session.blocks[work.block].ranges
        self._addresses = work.owners | {shard: way[0] for shard, way in work.relays.items()}
        self.sequence = work.sequence
        self._step = 0
        self._factors: list[Array] = []
        """As of `_step`, the latest that named this block."""
        self._exchanged = session.scope.signal()

    async def first_rows(self) -> Reading:
        epoch, block, sequence = self._session.epoch, self.work.block, self.work.sequence
        with span("read", block=block):
            if self.work.is_late:  # The relays have the rows of the epoch's start.
                return await self._gather(
                    lambda shard, own: m.Read(epoch, shard, block, sequence, own), self.work.owners
                )
            return await self._gather(
                lambda shard, own: self._shared(m.Read(epoch, shard, block, sequence, own))
            )

    def inherit_momentum(self, momentum: Momentum) -> None:
        """A block that holds other rows than the kept ones starts from the center itself."""
        kept = self._kept()
        if (
            kept
            and kept.subsets == self.layers.subsets
            and _are_of_one_step(kept.snapshot, self.work.snapshot)
        ):
            momentum.take_over(kept.momentum)

    async def start_from(self, first: Reading, momentum: Momentum) -> None:
        """Takes the first rows, in which the private ones have been refitted if the work said so."""
        session, work, factors = self._session, self.work, first.factors
        if work.refit:
            mode = work.problem.slice_mode
            for shard, start, stop in map(astuple, self.layers.spans[mode]):
                refitted = m.Refitted(session.epoch, shard, {mode: paged.part(factors[mode], start, stop)})
                await session.peers.call(session.host.me.address, refitted)
        self._momentum = momentum
        self._take(first, work.step, work.snapshot)

    async def exchange(
        self, proposals: list[Proposal | None], report: Report, *, tally: Tally, prompt: bool
    ) -> tuple[Plan | None, list[Array]]:
        """Returns the plan for the next period, if there is one, and the center's rows."""
        session, block = self._session, self.work.block
        self.sequence = sequence = self.sequence + 1
        parts = self.layers.cut(proposals)
        stages = {shard: m.Stage(session.epoch, shard, block, sequence, own) for shard, own in parts.items()}
        with span("exchange", block=block, sequence=sequence) as details:
            if prompt:
                fresh = session.scope.spawn(
                    self._gather(lambda shard, own: m.StageAndRead(stages[shard], own))
                )
            else:
                stagings = [session.peers.insist(self._addresses[s], each) for s, each in stages.items()]
                staged = session.scope.spawn(every(stagings))
                # Each read follows its part at once, so that the receiver is woken once for both.
                fresh = session.scope.spawn(
                    self._gather(lambda shard, own: m.Read(session.epoch, shard, block, sequence, own))
                )
                with span("stage", block=block):
                    await staged
            with span("await the step", block=block):
                ready = m.Ready(session.epoch, {block: sequence}, tally, self._bytes(parts))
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
        epoch = self._session.epoch
        pinned = self._gather(lambda shard, own: self._shared(m.ReadPinned(epoch, shard, step, None, own)))
        return (await pinned).factors

    def _kept(self) -> KeptRows | None:
        """Of the worker that this one follows. A momentum of counts has only shared rows, so any will do."""
        kept = {block: each for block, each in self._session.kept.items() if each.position.has_shared}
        if self._ranges and loss_of(self.work.problem).by_counts:
            return max(kept.values(), key=lambda each: each.position.step, default=None)
        own = kept.get(self.work.block)
        return own if own and own.position.ranges == self._ranges else None

    def _take(self, read: Reading, step: int, snapshot: bytes | None) -> None:
        self._factors, self._step, layers = read.factors, step, self.layers
        if snapshot is not None:
            position = AsOf(self._session.epoch.number, step, self.sequence, self._ranges, self.work.lineage)
            if layers.subsets:
                whole = tuple(
                    shard for shard, own in layers.by_shard.items() if shard in read.whole or not own
                )
                position = replace(position, whole_shards=whole)
            if self._ranges:
                self._session.kept.clear()  # They are of other blocks.
            self._session.kept[self.work.block] = KeptRows(
                position, snapshot, layers.spans, read.factors, self._momentum, layers.subsets, read.whole
            )
        self._exchanged.notify()

    def _shared(self, read: m.Read | m.ReadPinned) -> Request[Rows]:
        way = *self.work.relays.get(read.shard, ()), self.work.owners[read.shard]
        return m.relayed(read, way[1:])

    async def _gather(
        self, request_for: Callable[[int, Subsets], Request[Rows]], addresses: dict[int, str] | None = None
    ) -> Reading:
        """The block's layers, put together from their shards."""
        session, addresses, by_shard = self._session, addresses or self._addresses, self.layers.by_shard
        kept = [shard for shard in self.work.keeps if by_shard[shard]]
        requests = {
            shard: request_for(shard, {} if shard in kept else by_shard[shard]) for shard in addresses
        }
        replies = await every(session.peers.insist(addresses[s], each) for s, each in requests.items())
        rows = dict(zip(addresses, replies, strict=True))
        whole = {shard: rows[shard] for shard in kept}

        def join() -> list[Array]:
            own = rows | {shard: taken(each, by_shard[shard]) for shard, each in whole.items()}
            return [self.layers.joined(own, mode) for mode in range(len(self.layers.spans))]

        size = sum(each[mode].nbytes for shard, each in rows.items() for mode in by_shard[shard])
        return Reading(await session.soon(join, size), whole)

    def _bytes(self, parts: dict[int, Part]) -> int:
        """Of shared rows, both ways."""
        problem, layers = self.work.problem, self.layers
        shared = [mode for mode in range(len(layers.spans)) if not problem.is_private(mode)]
        read = sum(layers.spans[mode][-1].stop for mode in shared)
        read += sum(own.size - own.count for s in self.work.keeps for own in layers.by_shard[s].values())
        sent = sum(part[mode].rows.nbytes for part in parts.values() for mode in shared if mode in part)
        return 4 * problem.settings.rank * read + sent


def _are_of_one_step(snapshot: bytes, other: bytes | None) -> bool:
    """A new assignment numbers the exchanges anew."""
    one, *others = (
        replace(m.Snapshot.unpacked(each), sequences=(), lineages=(), course=None, controller=None)
        for each in (snapshot, other)
        if each
    )
    return others == [one]
