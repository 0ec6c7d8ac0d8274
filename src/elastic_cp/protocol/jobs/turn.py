"""A job's turn on the cluster: the nodes that its next epoch gets, and its wait in the queue for them."""

import asyncio
import dataclasses
import functools
import math

from msgspec.structs import replace

from elastic_cp.protocol.changes import claims
from elastic_cp.protocol.core.datasets import DatasetRecord, Pin, named_by
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.tasks import now
from elastic_cp.protocol.epochs.allocation import Claim, Share
from elastic_cp.protocol.epochs.view import (
    MOST_FRUITLESS_EPOCHS,
    QUEUE_PHASE,
    TOO_FEW_MACHINES,
    Blind,
    Cluster,
    JobWriter,
    Recover,
    View,
)
from elastic_cp.protocol.jobs.evacuation import is_past_input
from elastic_cp.protocol.nodes.heartbeats import TICK_S
from elastic_cp.protocol.windows import size_estimate, versions

RELEASE_S = 2.0
"""For the nodes to hear of it, and to let go of a job's blocks."""


class Turn:
    def __init__(self, cluster: Cluster, claim: Claim, writer: JobWriter) -> None:
        self._cluster, self._claim, self._writer = cluster, claim, writer
        self.blind = Blind()
        self._taken_in = -1
        self._has_extra_readers = False
        """The job has stalled without the nodes that are drained or set aside, which may have input."""

    async def take_first(self) -> None:
        """Waits for a new job's share if it is known not to be large, so that it never opens other nodes.

        The share and the dataset's pin go to the ledger in the write that raises the first epoch.
        """
        claim, writer, cluster = self._claim, self._writer, self._cluster
        if writer.record.epoch:
            return
        await writer.set_state("queued")  # Under the last leader it may have waited behind a stall.
        await cluster.members.changed.until(cluster.members.settled)
        if dataset := await self._dataset():
            claim.expected_rows = size_estimate.recorded_rows(dataset, writer.record)
            claim.cells = size_estimate.guessed_cells(dataset, writer.record)
        if not (dataset or claim.is_tiny) or cluster.allocation.is_large(claim):
            claim.expected_rows = math.inf
            return
        if not await self._take_or_wait():
            await self.queue()
            await writer.set_state("queued")
            dataset = await self._dataset()
        if dataset:
            await writer.defer(functools.partial(replace, pin=Pin(dataset.name, dataset.version, 1)))

    async def _dataset(self) -> DatasetRecord | None:
        """The one that the job fits. Its first epoch says why there is none."""
        spec = self._writer.record.spec
        name = named_by(spec.inputs) if spec and not self._writer.record.change else None
        found = await versions.current(self._cluster.registry, name) if name else None
        return found if found and found.exists else None

    def widen(self, view: View) -> bool:
        """Gives the next epoch nodes that this stalled one lacked. False if there are none left to try."""
        if self._cluster.members.slow and not self._claim.reads_on_slow:
            self._claim.reads_on_slow = True
        elif view.workers != Share.of_all(view.usable).workers:
            self._claim.wants_all = True
        elif view.opened and not self._has_extra_readers and self._extra_readers():
            self._has_extra_readers = True
        else:
            self._has_extra_readers = False
            return False
        return True

    def step_aside(self, view: View, stall: str) -> None:
        """On one machine no other job can run either, so one that has had its turn keeps its place."""
        allocation, claim = self._cluster.allocation, self._claim
        allocation.step_aside(claim)
        if claim.record.workers and len({node.machine for node in view.usable}) < 2:
            claim.blames = stall
            allocation.join(claim)
            allocation.hold_back(claim)

    async def leave_the_silent(self, view: View) -> None:
        """A new job begins again without them, until it knows whether it needs them. Never returns."""
        while not (view.opened or self._claim.share or self._has_extra_readers):
            if self._cluster.allocation.silent(self._claim).intersection(view.members):
                raise Recover
            await asyncio.sleep(TICK_S)
        await asyncio.Future()

    def with_readers(self, share: Share) -> Share:
        if not (readers := self._extra_readers() if self._has_extra_readers else []):
            return share
        members = sorted({*share.members, *readers}, key=lambda node: node.id)
        return dataclasses.replace(share, members=members)

    def _extra_readers(self) -> list[Member]:
        """They get no work and no copies. The watch leaves them once the blocks are stored."""
        members, sources = self._cluster.members, self._claim.sources
        if is_past_input(self._writer.record):
            return []
        places = {
            place for s in sources for place in (s.upload.stored.holders if s.upload else s.machines or ())
        }
        usable = set(members.usable())
        idle = (
            node
            for node in members.alive()
            if members.roster.is_drained(node) or not (node in usable or members.is_aside_for_cut(node))
        )
        may_be_any = not sources or bool(self.blind.machines and sources[0].machines is None)
        return [node for node in idle if may_be_any or places & {node.id, node.machine}]

    async def take(self) -> Share | None:
        """The ledger learns of the jobs' turns in the order in which they were given.

        Nodes come and go during a write, so the share is taken again after it. The caller must not wait
        before it makes the view, which judges later changes by the nodes that are usable then.
        """
        allocation, writer = self._cluster.allocation, self._writer
        if self._lack():  # It stalls on these, and takes no turn from a job that just has.
            return Share.of_all(self._cluster.members.usable())
        while share := self._just_taken() or allocation.take(self._claim):
            self._taken_in = self._cluster.members.generation
            workers = tuple(node.id for node in share.workers)
            machines = tuple(sorted({node.machine for node in share.members}))
            if (workers, machines) == (writer.record.workers, writer.record.machines):
                break
            if self._claim.is_tiny and not writer.record.workers and writer.record.state == "queued":
                writer.deferral.begin()
            change = functools.partial(replace, workers=workers, machines=machines)
            if writer.deferral.lasts or not writer.record.epoch:
                await writer.defer(change)
            elif writer.record.workers:  # It has had its turn. After a failure all such writes are one batch.
                await writer.write(change)
            else:
                async with allocation.in_turn:
                    await writer.write(change)
        return share

    async def _take_or_wait(self) -> Share | None:
        """Without two machines a waiting job keeps its place, and spends no epoch on finding that out."""
        if not self._lack():
            return await self.take()
        self._cluster.allocation.hold_back(self._claim)
        return None

    def _lack(self) -> str | None:
        machines = len({node.machine for node in self._cluster.members.usable()})
        is_short = machines < 2 and not (self._claim.share or self._has_extra_readers)
        return TOO_FEW_MACHINES.format(machines) if is_short else None

    def _just_taken(self) -> Share | None:
        """A tiny job's share, while the nodes are the same. A choice goes through them all."""
        is_current = self._writer.deferral.lasts and self._taken_in == self._cluster.members.generation
        return self._claim.share if is_current else None

    async def queue(self) -> Share:
        writer = self._writer
        phase = writer.phase
        writer.enter(QUEUE_PHASE)
        await writer.set_state("queued")
        self._cluster.allocation.forget_memory(writer.record.id)
        if writer.record.epoch and writer.record.fruitless_epochs <= MOST_FRUITLESS_EPOCHS:
            await writer.write(lambda record: replace(record, waited_in=record.epoch))
        allocation, claim, moved_at = self._cluster.allocation, self._claim, now()
        share = None if claim.is_asleep else await self._take_or_wait()
        while share is None:
            stall = claim.is_to_blame if claim.is_asleep else self._lack()
            if not (holder := not (stall or claim.is_asleep) and allocation.stalled_holder(claim)):
                moved_at = now()
            elif claim.blames or now() - moved_at >= claims.QUEUE_STALLS_AFTER_S:
                stall = f"waiting for job {holder}, which is stalled"
            claim.blames = stall or claim.blames  # For as long as its record may show one.
            await writer.set_state("stalled" if stall else "queued", stall)
            claim.blames = stall
            await allocation.until_worth_asking(claim)
            share = None if claim.is_asleep else await self._take_or_wait()
        claim.blames = None
        writer.enter(phase)
        return share

    async def give_memory_up(self) -> None:
        """A stalled job keeps its blocks until another needs their room. Never returns."""
        allocation, writer = self._cluster.allocation, self._writer
        while not allocation.is_in_the_way(writer.record.id):
            await allocation.until_changed()

        def change(record: JobRecord) -> JobRecord:
            record = replace(record, epoch=record.epoch + 1, released_in=record.epoch + 1)
            return writer.noted(record, "giving its memory to another job")

        await writer.write(change)
        await asyncio.sleep(RELEASE_S)
        allocation.forget_memory(writer.record.id)
        await asyncio.Future()
