"""A node's blocks in one epoch: training on them, exchanging with the center, and scoring versions.

Rules:
- A period belongs to the exchange that it follows, and not to an epoch. It begins in the very moment in
  which the worker takes that exchange's rows.
- Its outcome is worked out once. An epoch that resumes from that same exchange stages it again.
"""

import asyncio
import functools
from collections.abc import Callable
from typing import cast

import numpy as np

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.control.tally import Tallier
from elastic_cp.model.exchange import Plan, Proposal, Report, Score
from elastic_cp.model.paging.paged import flushed, is_paged
from elastic_cp.model.prediction.held_out import validated_blocks
from elastic_cp.model.prediction.interval import HeldOut
from elastic_cp.model.problem import Problem
from elastic_cp.model.training.momentum import Momentum
from elastic_cp.model.training.poisson import PoissonReplica
from elastic_cp.model.training.replica import CountingReplica, Replica
from elastic_cp.model.training.touched_rows import thinned
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.tasks import Scope, both
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.epochs.messages import Exchange
from elastic_cp.protocol.epochs.periods import Outcome, Period, Worker
from elastic_cp.protocol.epochs.session import KeptRows, Session, Span
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train.earlier_version import take_continued
from elastic_cp.protocol.train.link import Link, Reading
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
        self._workers: dict[int, tuple[Worker, int]] = {}
        """By block, with the exchange that each is working toward."""
        self._adopted: dict[int, Replica] = {}
        """By block, those from an earlier epoch."""

    async def work(self, request: m.Work) -> None:
        session, block = self._session, request.block
        link = self._links[block] = Link(session, request, await session.subsets_of(request.problem, block))
        self._started.notify()
        if request.goes_on:
            earlier = session.periods.by_block[block].worker
            assert earlier is not None
            worker, self._adopted[block] = earlier, earlier.replica
            self._workers[block] = worker, link.sequence + 1
            worker.is_hurried |= (block, link.sequence + 1) in self._hurried
            first = await link.first_rows()
        else:
            with session.periods.giving_way(request.is_late):
                worker, first = await self._new_worker(link)
        if request.refit and worker.refitting:
            mode = request.problem.slice_mode
            first.factors[mode] = (await worker.scope.outcome(worker.refitting))[mode]
        await link.start_from(first, worker.replica.momentum)
        worker.refitting = None
        del first
        while worker.plan and worker.training:
            await self._exchange(link, worker, worker.plan, await worker.scope.outcome(worker.training))

    async def _exchange(self, link: Link, worker: Worker, plan: Plan, outcome: Outcome) -> None:
        """And begins the next period, beside which the proposals are no longer kept."""
        session, (proposals, report, tally) = self._session, outcome
        if report.entries and report.seconds and not plan.refit:
            session.paces = [*session.paces[-2:], report.entries / report.seconds]
        prompt = plan.barrier or plan.prompt
        self._begin_period(link, worker, *await link.exchange(proposals, report, tally=tally, prompt=prompt))

    async def _new_worker(self, link: Link) -> tuple[Worker, Reading]:
        """With its first period begun, and the rows that it has read."""
        session, work, mode = self._session, link.work, link.work.problem.slice_mode
        inherited = session.periods.by_block.get(work.block)
        if inherited:
            inherited.stop()
        replica, (factors, whole) = await both(self._replica(work.problem, work.block), link.first_rows())
        is_in_memory = not is_paged(session.blocks[work.block].block.indices)
        if is_paged(factors[mode]) and is_in_memory:
            factors[mode] = await session.threads.compute(lambda: np.asarray(factors[mode]))
        if session.continued and (own := await take_continued(session, work.block, mode)) is not None:
            cast(CountingReplica, replica).begin_from(own)
        link.inherit_momentum(replica.momentum)
        if work.inherits:
            assert inherited is not None
            cast(CountingReplica, replica).counts = inherited.counts
        scope = Scope() if work.outlives and is_in_memory else session.scope
        worker = Worker(replica, Tallier([work.block] * work.inherits), scope)
        if work.refit:
            worker.refitting = scope.spawn(self._refit(work, replica, factors, lambda: scope.closed))
        self._begin_period(link, worker, work.plan, factors)
        return worker, Reading(list(factors), whole)

    def _begin_period(self, link: Link, worker: Worker, plan: Plan | None, factors: list[Array]) -> None:
        block, periods = link.work.block, self._session.periods.by_block
        is_joining = link.work.is_late and link.sequence == link.work.sequence
        worker.plan, worker.is_hurried = plan, (block, link.sequence + 1) in self._hurried
        worker.training = (
            worker.scope.spawn(self._train(link.work, worker, plan, factors, worker.refitting, is_joining))
            if plan
            else None
        )
        self._workers[block] = worker, link.sequence + 1
        if worker.scope is self._session.scope:
            periods.pop(block, None)
        else:
            counts = cast(CountingReplica, worker.replica).counts
            periods[block] = Period(
                Exchange(link.work.lineage, link.sequence), counts, worker, link.layers.subsets
            )

    async def _train(
        self,
        work: m.Work,
        worker: Worker,
        plan: Plan,
        factors: list[Array],
        refitting: "asyncio.Task[list[Array]] | None",
        is_joining: bool,
    ) -> Outcome:
        def stopped() -> bool:
            return worker.scope.closed or worker.is_hurried

        def run() -> tuple[list[Proposal | None], Report]:
            proposals, report = worker.replica.train(plan, factors, stopped)
            if own := proposals[work.problem.slice_mode]:
                flushed(own.rows)
            return proposals, report

        proposals: list[Proposal | None] = [None] * len(factors)
        report, periods = Report(), self._session.periods
        with periods.giving_way(is_joining):
            factors = await refitting if refitting else factors
            if plan.passes:
                if not is_joining:
                    await periods.until_none_joins()
                counting = worker.replica if isinstance(worker.replica, PoissonReplica) else None
                held = counting.held if counting else None
                with span("train", block=work.block):
                    period = await self._session.threads.compute(run)
                if plan.brief or not worker.is_hurried:
                    proposals, report = period
                elif counting and held:  # The period is dropped, so the center keeps the earlier counts.
                    counting.held = held
        return Outcome(proposals, report, worker.tallier({work.block: report}))

    async def hurry(self, request: m.Hurry) -> None:
        self._hurried.add((request.block, request.sequence))
        worker, sequence = self._workers.get(request.block, (None, None))
        if worker and sequence == request.sequence:
            worker.is_hurried = True

    async def back_up(self, request: m.BackUp) -> None:
        recall = m.Recall(request.epoch, request.block, request.shard)
        rows = (await self._session.peers.insist(request.address, recall))[request.mode]
        spans = [*[list[Span]()] * request.mode, [Span(request.shard, 0, len(rows))]]
        factors = [*[rows[:0]] * request.mode, rows]
        self._session.kept[request.block] = KeptRows(request.position, b"", spans, factors, Momentum())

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

    async def _refit(
        self, work: m.Work, replica: Replica, factors: list[Array], stopped: Callable[[], bool]
    ) -> list[Array]:
        session, mode = self._session, work.problem.slice_mode
        numerics, is_whole = (
            session.numerics,
            sum(run.stop - run.start for run in work.refit) == len(factors[mode]),
        )
        entries = None if is_whole else await self._entries(work.problem, work.block)

        def refitted(replica: Replica, factors: list[Array]) -> Array:
            return numerics.refit_private(work.problem, replica, factors, stopped)

        def only(run: m.Run, by_mode: list[Array]) -> list[Array]:
            return list((dict(enumerate(by_mode)) | run.of(by_mode)).values())

        def refit() -> Array:
            if entries is None:
                return flushed(refitted(replica, factors))
            rows = np.array(factors[mode])
            for run in work.refit:
                block = run_of_slices(entries[0], run.start, run.stop)
                own = numerics.make_replica(work.problem, work.block, block, only(run, entries[1]))
                rows[run.start : run.stop] = refitted(own, only(run, factors))
            return rows

        with span("refit", block=work.block):
            return [*factors[:mode], await session.threads.compute(refit), *factors[mode + 1 :]]

    async def cross_validate(self, request: m.CrossValidate) -> HeldOut:
        await self._scored.until(lambda: self._to_validate.get(request.block, (None,))[0] == request.step)
        session, link = self._session, self._links[request.block]
        _, factors = self._to_validate.pop(request.block)
        stopped = stopped_after(session, request.time_left_s)
        block, margins = await self._entries(problem := link.work.problem, request.block)
        return await session.threads.compute(
            lambda: session.numerics.held_out(problem, block, margins, factors, request.whole, stopped)
        )

    async def _entries(self, problem: Problem, index: int) -> tuple[Block, list[Array]]:
        """The block and its margins, numbered by the rows that it holds."""
        session = self._session
        subsets, held = await session.subsets_of(problem, index), session.blocks[index]
        if not subsets:
            return held.block, held.margins
        renumber = functools.partial(thinned, held.block, held.margins, subsets)
        return await session.scope.once(("thinned", index), lambda: session.threads.compute(renumber))

    async def _replica(self, problem: Problem, index: int) -> Replica:
        session = self._session

        async def make() -> Replica:
            await session.make_room_for(problem)
            with span("make the replica", block=index):
                block, margins = await self._entries(problem, index)
                return await session.threads.compute(
                    lambda: session.numerics.make_replica(problem, index, block, margins)
                )

        return self._adopted.get(index) or await session.scope.once(("replica", index), make)
