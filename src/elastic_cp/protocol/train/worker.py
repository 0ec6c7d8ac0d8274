"""A node's blocks in one epoch: training on them, exchanging with the center, and scoring versions."""

import numpy as np

from elastic_cp.model.block import Array, run_of_slices
from elastic_cp.model.exchange import Plan, Proposal, Report, Score
from elastic_cp.model.paging.paged import flushed, is_paged
from elastic_cp.model.prediction.held_out import validated_blocks
from elastic_cp.model.prediction.interval import HeldOut
from elastic_cp.model.problem import Problem
from elastic_cp.model.training.replica import Replica
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.tasks import both
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.epochs.session import KeptRows, Session
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train.link import Link
from elastic_cp.protocol.train.owner import Rows, in_memory
from elastic_cp.protocol.train.predictive_scores import stopped_after


class Working:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._to_validate: dict[int, tuple[int, list[Array]]] = {}
        """By block: a pinned step and its rows, from its scoring until its cross-validation."""
        self._scored = session.scope.signal()
        self._links: dict[int, Link] = {}
        self._started = session.scope.signal()
        self._hurried: set[tuple[int, int]] = set()

    async def work(self, request: m.Work) -> None:
        session, block = self._session, request.block
        link = self._links[block] = Link(session, request)
        self._started.notify()
        replica, factors = await both(self._replica(request.problem, block), link.first_rows())
        mode = request.problem.slice_mode
        if is_paged(factors[mode]) and not is_paged(session.blocks[block].block.indices):
            factors[mode] = await session.threads.compute(lambda: np.asarray(factors[mode]))
        if request.refit:
            factors = await self._refit(request, replica, factors)
        await link.start_from(factors, replica.momentum)

        async def train(plan: Plan, factors: list[Array]) -> tuple[list[Proposal | None], Report]:
            def stopped() -> bool:
                return session.scope.closed or (block, link.sequence + 1) in self._hurried

            def run() -> tuple[list[Proposal | None], Report]:
                proposals, report = replica.train(plan, factors, stopped)
                if own := proposals[mode]:
                    flushed(own.rows)
                return proposals, report

            if plan.passes:
                with span("train", block=block):
                    period = await session.threads.compute(run)
                if not stopped() or (plan.brief and not session.scope.closed):
                    if (report := period[1]).entries and report.seconds and not plan.refit:
                        session.paces = [*session.paces[-2:], report.entries / report.seconds]
                    return period
            return [None] * len(factors), Report()

        plan: Plan | None = request.plan
        while plan is not None:
            prompt = plan.barrier or plan.prompt
            plan, factors = await link.exchange(*await train(plan, factors), prompt=prompt)

    async def hurry(self, request: m.Hurry) -> None:
        self._hurried.add((request.block, request.sequence))

    async def score(self, request: m.ScoreBlock) -> Score:
        await self._started.until(lambda: request.block in self._links)
        link = self._links[request.block]
        replica = await self._replica(link.work.problem, request.block)
        factors = await link.pinned_rows(request.step, named=request.named)
        if request.block in validated_blocks(link.work.problem):
            self._to_validate[request.block] = request.step, factors
            self._scored.notify()
        return await self._session.threads.compute(lambda: replica.score(factors))

    async def recall(self, request: m.Recall) -> Rows:
        kept = self._kept(request.block)
        rows = request.run.of(kept.factors) if request.run else kept.of_shard(request.shard)
        return await in_memory(rows, self._session.threads)

    async def recall_snapshot(self, request: m.RecallSnapshot) -> bytes:
        return self._kept(request.block).snapshot

    def _kept(self, block: int) -> KeptRows:
        if block not in self._session.kept:
            raise Refused("stale", f"the rows of block {block} have been assigned anew")
        return self._session.kept[block]

    async def _refit(self, work: m.Work, replica: Replica, factors: list[Array]) -> list[Array]:
        session, mode = self._session, work.problem.slice_mode
        held, numerics = session.blocks[work.block], session.numerics

        def refitted(replica: Replica, factors: list[Array]) -> Array:
            return numerics.refit_private(work.problem, replica, factors, lambda: session.scope.closed)

        def only(run: m.Run, by_mode: list[Array]) -> list[Array]:
            return list((dict(enumerate(by_mode)) | run.of(by_mode)).values())

        def refit() -> Array:
            if sum(run.stop - run.start for run in work.refit) == len(factors[mode]):
                return flushed(refitted(replica, factors))
            rows = np.array(factors[mode])
            for run in work.refit:
                block = run_of_slices(held.block, run.start, run.stop)
                own = numerics.make_replica(work.problem, work.block, block, only(run, held.margins))
                rows[run.start : run.stop] = refitted(own, only(run, factors))
            return rows

        with span("refit", block=work.block):
            return [*factors[:mode], await session.threads.compute(refit), *factors[mode + 1 :]]

    async def cross_validate(self, request: m.CrossValidate) -> HeldOut:
        await self._scored.until(lambda: self._to_validate.get(request.block, (None,))[0] == request.step)
        session, link = self._session, self._links[request.block]
        held, (_, factors) = session.blocks[request.block], self._to_validate.pop(request.block)
        stopped = stopped_after(session, request.time_left_s)
        return await session.threads.compute(
            lambda: session.numerics.held_out(
                link.work.problem, held.block, held.margins, factors, request.whole, stopped
            )
        )

    async def _replica(self, problem: Problem, index: int) -> Replica:
        session = self._session

        async def make() -> Replica:
            await session.make_room_for(problem)
            held = session.blocks[index]
            with span("make the replica", block=index):
                return await session.threads.compute(
                    lambda: session.numerics.make_replica(problem, index, held.block, held.margins)
                )

        return await session.scope.once(("replica", index), make)
