"""A node's blocks in one epoch: training on them, exchanging with the center, and scoring versions.

An exchange stages one part at every owner, tells the coordinator, and reads all its rows as of the step
that names it. A worker has one exchange under way at a time, and repeats it under the same name.
"""

from collections.abc import Callable, Mapping

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Plan, Proposal, Report, Score
from elastic_cp.model.problem import Problem
from elastic_cp.model.replica import Replica
from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.records import Stored
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.epochs.session import HeldBlock, Session
from elastic_cp.protocol.train.owner import Part, Rows


class Working:
    def __init__(self, session: Session) -> None:
        self._session = session

    async def fetch_blocks(self, request: m.FetchBlocks) -> None:
        blocks = self._session.blocks
        for index in blocks.keys() - request.blocks.keys():
            del blocks[index]
        for index, file in request.blocks.items():
            if file is not None:
                blocks[index] = await self._session.store.load(file, HeldBlock)

    async def save_blocks(self, request: m.SaveBlocks) -> dict[int, Stored]:
        return {
            index: await self._session.save(f"{request.folder}/{index}", held)
            for index, held in list(self._session.blocks.items())
        }

    async def work(self, request: m.Work) -> None:
        session, block, owners = self._session, request.block, request.owners
        held = session.blocks[block]
        replica = await self._replica(request.problem, block)

        async def read(sequence: int) -> list[Array]:
            return await self._gather(
                held, owners, lambda shard: m.Read(session.epoch, shard, block, sequence)
            )

        async def train(plan: Plan, factors: list[Array]) -> tuple[list[Proposal | None], Report]:
            return await session.threads.compute(
                lambda: replica.train(plan, factors, lambda: session.scope.closed)
            )

        async def exchange(
            plan: Plan, proposals: list[Proposal | None], report: Report, sequence: int
        ) -> tuple[Plan | None, list[Array]]:
            stages = {
                shard: m.Stage(session.epoch, shard, block, sequence, part)
                for shard, part in _cut(held, proposals).items()
            }
            if plan.barrier:
                fresh = session.scope.spawn(
                    self._gather(held, owners, lambda shard: m.StageAndRead(stages[shard]))
                )
            else:
                stagings = [session.peers.insist(owners[shard], stage) for shard, stage in stages.items()]
                staged = session.scope.spawn(every(stagings))
                fresh = session.scope.spawn(read(sequence))
                await staged
            sent_bytes = _shared_bytes(request.problem, proposals, factors)
            ready = m.Ready(session.epoch, block, sequence, report, sent_bytes)
            sealed = await session.peers.insist(session.opened.coordinator, ready)
            if sealed.step is not None:
                await session.peers.call(session.host.me.address, sealed.step)
            return sealed.plan, await fresh

        plan: Plan | None = request.plan
        sequence = request.sequence
        factors = await read(sequence)
        while plan is not None:
            sequence += 1
            with span("train", block=block, sequence=sequence):
                proposals, report = await train(plan, factors)
            with span("exchange", block=block, sequence=sequence):
                plan, factors = await exchange(plan, proposals, report, sequence)

    async def score(self, request: m.ScoreBlock) -> Score:
        session = self._session
        replica = await self._replica(request.problem, request.block)
        factors = await self._gather(
            session.blocks[request.block],
            request.owners,
            lambda shard: m.ReadPinned(session.epoch, shard, request.step),
        )
        return await session.threads.compute(lambda: replica.score(factors))

    async def _replica(self, problem: Problem, index: int) -> Replica:
        session = self._session
        held = session.blocks[index]

        async def make() -> Replica:
            return await session.threads.compute(
                lambda: session.numerics.make_replica(problem, index, held.block, held.margins)
            )

        return await session.scope.once(("replica", index), make)

    async def _gather(
        self, held: HeldBlock, owners: Mapping[int, str], request_for: Callable[[int], Request[Rows]]
    ) -> list[Array]:
        """The block's layers, put together from their shards."""
        peers = self._session.peers
        replies = await every(peers.insist(address, request_for(shard)) for shard, address in owners.items())
        rows = dict(zip(owners, replies, strict=True))
        layers = [[rows[each.shard][mode] for each in spans] for mode, spans in enumerate(held.spans)]
        return [pieces[0] if len(pieces) == 1 else np.concatenate(pieces) for pieces in layers]


def _cut(held: HeldBlock, proposals: list[Proposal | None]) -> dict[int, Part]:
    """One part for every shard that the block touches, so that all of them count the exchange."""
    parts: dict[int, Part] = {}
    for mode, (spans, proposal) in enumerate(zip(held.spans, proposals, strict=True)):
        for each in spans:
            part = parts.setdefault(each.shard, {})
            if proposal is not None and each.stop > each.start:
                part[mode] = replace(proposal, rows=proposal.rows[each.start : each.stop])
    return parts


def _shared_bytes(problem: Problem, proposals: list[Proposal | None], factors: list[Array]) -> int:
    return sum(
        factor.nbytes + (proposal.rows.nbytes if proposal else 0)
        for mode, (proposal, factor) in enumerate(zip(proposals, factors, strict=True))
        if not problem.is_private(mode)
    )
