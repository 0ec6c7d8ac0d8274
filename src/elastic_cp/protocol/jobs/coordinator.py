"""One job from the queue to its end, as a series of epochs.

Each epoch has a fixed view, and needs only the ledger to start. Whatever goes wrong in it, the answer is the
same: raise the epoch, and resume from the newest center that is left, at worst the latest saved version.

    turn.py            the nodes that an epoch gets
    attempt.py         what it does with them: list, load, and then change a dataset or fit
    fit.py             the search and the training of a loaded job
    epoch_monitor.py   when it ends early
    failures.py        how the job fails
"""

import asyncio
import logging
import math
from collections.abc import Iterator
from contextlib import contextmanager

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes import claims
from elastic_cp.protocol.changes.refresh import Refresh
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.records import JobRecord, Manifest, Source, State
from elastic_cp.protocol.core.tasks import Signal, first, now
from elastic_cp.protocol.epochs import fallbacks
from elastic_cp.protocol.epochs.allocation import Claim, Share
from elastic_cp.protocol.epochs.stalls import Stalls
from elastic_cp.protocol.epochs.view import (
    MOST_FRUITLESS_EPOCHS,
    OBSTACLE,
    QUEUE_PHASE,
    Blind,
    Cluster,
    Hindrance,
    JobWriter,
    Recover,
    Stall,
    Superseded,
    TooLarge,
    View,
)
from elastic_cp.protocol.jobs import failures
from elastic_cp.protocol.jobs import messages as m
from elastic_cp.protocol.jobs.attempt import Attempt
from elastic_cp.protocol.jobs.epoch_monitor import Watch
from elastic_cp.protocol.jobs.turn import Turn
from elastic_cp.protocol.nodes.heartbeats import TICK_S
from elastic_cp.protocol.train import ranks
from elastic_cp.protocol.train.messages import Ready, Sealed
from elastic_cp.protocol.train.steps import Diverged
from elastic_cp.protocol.train.versions import Outdone

MOST_INTERNAL_ERRORS = 3
FRUITLESS_BACKOFF_S = 5.0
BRIEF_EPOCH_S = 1.0
BATCH_FAILURES_S = 0.1
"""Failures come in groups, and one epoch can mend them all."""
LONGEST_BATCH_S = 2.0
COORDINATOR_LOST = "the coordinator was lost"

log = logging.getLogger(__name__)


class Coordinator:
    def __init__(self, cluster: Cluster, record: JobRecord) -> None:
        self._cluster = cluster
        uploads = [Source(upload.file, upload=upload) for upload in record.uploads]
        self._claim = Claim(record, uploads, waits=record.epoch > 0)
        self._writer = JobWriter(cluster, self._claim)
        self._newest = record
        self._learned = Signal()
        self._attempt: Attempt | None = None
        self._stalls = Stalls(self._writer)
        self._watch = Watch(self._stalls)
        is_new = (
            record.state == "queued"
            or not record.epoch
            or (record.waited_in, record.term) == (record.epoch, cluster.term)
        )
        has_lost_nothing = is_new or self._is_handed_over(record)
        self._failure = None if has_lost_nothing else COORDINATOR_LOST
        """Why the last epoch ended, unless that was planned."""
        self._earned: dict[int, State | None] = (
            {record.rank: "converged"} if record.spec and record.spec.assigns else {}
        )
        """By rank, the state that the fit has earned, once all that is left is to refit the private rows."""
        self._errors = 0
        self._stalled_in: int | None = None
        self._began_at = -math.inf
        """When the last view was chosen."""
        self._missed: set[str] = set()
        """Refusals for want of a readable file, since training last began."""
        self._refresh = Refresh(self._writer)
        self._turn = Turn(cluster, self._claim, self._writer)

    def _is_handed_over(self, record: JobRecord) -> bool:
        return self._cluster.members.speeds.lead_was_handed_over and record.term == self._cluster.term - 1

    def learn(self, record: JobRecord) -> None:
        self._newest = record
        self._learned.notify()

    async def ready(self, request: Ready) -> Sealed:
        attempt = self._attempt
        if attempt is None or attempt.training is None or request.epoch != attempt.view.epoch:
            raise Refused("stale", f"epoch {request.epoch.number} has ended")
        return await attempt.training.steps.ready(request)

    async def preview(self) -> Manifest | None:
        training = self._attempt.training if self._attempt else None
        return await training.versions.preview() if training else None

    def roles(self) -> dict[str, set[str]]:
        return self._attempt.roles() if self._attempt else {}

    def nodes(self) -> set[str]:
        """The ids of those that it uses, or is about to."""
        shares = (self._claim.share, self._attempt and self._attempt.view.share)
        return {node.id for share in shares if share for node in share.members}

    def progress(self) -> m.Progress:
        writer, attempt = self._writer, self._attempt
        progress = m.Progress(epoch=writer.record.epoch, phase=writer.phase, done=writer.done)
        if writer.record.reason and writer.whole_reason:
            progress = replace(progress, whole_reason=writer.whole_reason)
        if writer.phase == QUEUE_PHASE:
            place = self._cluster.allocation.place(self._claim)
            return replace(progress, queue_place=place, why_waiting=self._claim.why_queued)
        progress = replace(progress, why_waiting=self._cluster.allocation.why_slowed(writer.record.id))
        if attempt is None or attempt.training is None:
            holdup = self._watch.holdup(attempt) if attempt else None
            return replace(progress, failure=(self._failure if writer.phase == "recover" else None) or holdup)
        controller, steps, _ = attempt.training
        return replace(
            progress,
            exchanges=sum(steps.sequences) / len(steps.sequences),
            bytes_exchanged=steps.bytes_exchanged,
            controller=controller.status(),
            stragglers=tuple(sorted({attempt.view.blocks[block].id for block in controller.stragglers()})),
            failure=self._watch.holdup(attempt),
        )

    @contextmanager
    def keeping_its_turn(self) -> Iterator[None]:
        """Around `run`, and any wait before it."""
        try:
            if self._claim.is_under_way:
                self._cluster.allocation.join(self._claim)
            yield
        finally:
            self._cluster.allocation.end(self._claim)

    async def run(self) -> None:
        """Returns when the job has ended or is no longer this coordinator's."""
        try:
            await first(self._run_epochs(), self._until_superseded(), self._refresh.commit_beside())
        except Superseded:
            if record := await self._cluster.registry.job(self._writer.record.id):
                self._cluster.learn(record)
            await asyncio.sleep(TICK_S)

    async def _until_superseded(self) -> None:
        run = self._writer.record.run
        await self._learned.until(lambda: self._newest.ended or self._newest.run != run)

    async def _run_epochs(self) -> None:
        writer, members = self._writer, self._cluster.members
        reason = self._failure
        while True:
            self._failure = reason
            if self._claim.is_under_way:  # Or another job could take its turn while the ledger is read.
                self._cluster.allocation.join(self._claim)
            if await claims.change_ahead(self._cluster, writer.record):
                self._cluster.allocation.leave(self._claim)
                await claims.await_turn(self._cluster, writer)
            with writer.idle():
                await self._cluster.allocation.enter(self._claim)
            try:
                await self._turn.take_first()
                await self._raise_epoch(reason)
                if reason is not None:
                    await self._back_off_if_fruitless()
                await members.changed.until(members.settled)
                await self._run_epoch()
                if writer.record.ended:
                    return
                reason = None
                continue  # With the next rank, or a refresh's fit.
            except Stall as stall:
                reason = await self._stall(stall)
            except Recover as recover:
                reason = str(recover) or None
            except Diverged:
                reason = None
                await failures.set_back(writer)
            except Outdone as outdone:
                reason, self._earned[writer.record.rank] = None, outdone.earned
                if outdone.earned is None:
                    await failures.set_back(writer)
            except TooLarge as error:
                await failures.fail(self._writer, str(error), bad_input=True)
            except InputError as error:
                await failures.refuse(self._writer, str(error))
            except Refused as refusal:
                reason = await self._explain(refusal)
            except Superseded:
                raise
            except Exception as error:
                log.exception("job %s hit an internal error", writer.record.id)
                reason = await self._explain(Refused("internal", f"{type(error).__name__}: {error}"))
            finally:
                writer.note_holdup(OBSTACLE, lasts=False)
                writer.deferral.end()
                if self._attempt:
                    self._attempt.end_training()
            if writer.record.ended:
                return
            if writer.record.layout:
                writer.enter("recover")

    async def _raise_epoch(self, reason: str | None) -> None:
        cluster, writer = self._cluster, self._writer

        def change(record: JobRecord) -> JobRecord:
            was_lost = record.term < cluster.term and not self._is_handed_over(record)
            why = writer.bare_reason(reason) if reason else COORDINATOR_LOST if was_lost else None
            record = replace(
                record, epoch=record.epoch + 1, coordinator=cluster.host.me.id, term=cluster.term
            )
            if record.state == "queued" and writer.deferral.lasts:
                return writer.noted(replace(record, state="loading"), "loading")
            if why is None or why == record.reason or record.state == "queued":
                return record
            return writer.noted(replace(record, state="stalled", reason=why), f"stalled: {why}", failure=True)

        batch_until = now() + BATCH_FAILURES_S
        await writer.write(change)
        if reason is not None:
            await asyncio.sleep(batch_until - now())
            members = cluster.members
            for _ in range(math.ceil(LONGEST_BATCH_S / TICK_S)):
                if not members.may_be_down():
                    break
                await asyncio.sleep(TICK_S)

    async def _run_epoch(self) -> None:
        """A job that has no share yet uses all nodes to list its input and look for its files.

        So it fails or stalls without waiting for its turn. That epoch goes on if its share is those nodes.
        """
        writer, claim, cluster = self._writer, self._claim, self._cluster
        if cluster.members.slow and not claim.reads_on_slow:
            declared = cluster.host.declared.changed_by((await cluster.registry.folders()).changes)
            claim.reads_on_slow = any(folder.on for folder in declared.folders)
        share = await self._turn.take() if claim.rows < math.inf else None
        if share is None and claim.memory:
            share = await self._queue()
        attempt = await self._open(share or cluster.allocation.everyone(claim))
        if share is None and not ranks.are_fitted(writer.record):
            share = await self._turn.take()
            if share is None or not attempt.view.narrow_to(self._turn.with_readers(share)):
                await self._raise_epoch(None)
                attempt = await self._open(await self._turn.take() or await self._queue())
        await self._work(attempt)
        if attempt.has_added:  # A refresh fits in the same epoch if that has the right nodes.
            share = await self._turn.take() if attempt.opens_ranges else None
            if share and attempt.view.narrow_to(self._turn.with_readers(share)):
                await self._work(attempt)
            else:
                await attempt.fix_inputs()

    async def _work(self, attempt: Attempt) -> None:
        earned = self._earned.get(self._writer.record.rank)
        await self._watch.over(attempt, attempt.fit(earned, self._on_running))
        self._claim.sources = attempt.inputs.sources if attempt.inputs else self._claim.sources

    async def _open(self, share: Share) -> Attempt:
        if not await self._cluster.is_ready_for(self._writer.record.id):
            await self._writer.write(lambda record: replace(record, state="queued", reason=None))
            raise Superseded  # The leader has it wait, and then gives it another coordinator.
        self._began_at = now()
        view = View(self._cluster, self._writer, self._turn.blind, self._turn.with_readers(share))
        self._attempt = attempt = Attempt(view, self._refresh)
        await self._watch.over(attempt, attempt.look(), self._turn.leave_the_silent(view))
        if attempt.inputs:
            had_no_turn, self._claim.sources = self._claim.only_removes, attempt.inputs.sources
            self._claim.is_spread |= attempt.changes_a_large_dataset
            self._cluster.allocation.join(self._claim)
            # An add that had found nothing new at first, or a fit of far more rows than the record promised.
            has_outgrown = self._claim.rows > 2 * self._claim.expected_rows
            if has_outgrown or (had_no_turn and not self._claim.only_removes):
                self._claim.share, self._claim.expected_rows = None, math.inf
                raise Recover
        return attempt

    async def _queue(self) -> Share:
        self._attempt = self._failure = None
        return await self._turn.queue()

    def _on_running(self) -> None:
        self._missed.clear()
        self._turn.blind = Blind()

    async def _stall(self, stall: Stall, room_bytes: float = math.inf) -> str | None:
        """Lets other jobs have the cluster until it is worth trying again. Returns the reason."""
        assert self._attempt is not None
        view, self._attempt = self._attempt.view, None
        if self._turn.widen(view) or await failures.fail_change_without_room(view, stall):
            return None
        await self._writer.set_state("stalled", str(stall), stall.quote)
        self._turn.step_aside(view, str(stall))
        if isinstance(stall, Hindrance):
            self._stalls.note(str(stall), room_bytes)
        with self._writer.idle():
            await first(self._stalls.wait_out(stall, view), self._turn.give_memory_up())
        self._claim.blames = None
        self._stalled_in, self._turn.blind = self._writer.record.epoch, Blind()
        return str(stall)

    async def _back_off_if_fruitless(self) -> None:
        """A job whose epochs keep failing before a version may be what crashes the nodes. Let others by.

        With no other job in line, a rest only keeps epochs that fail at once from swamping the ledger.
        """
        record, allocation = self._writer.record, self._cluster.allocation
        helps = allocation.holds_up_others(record.id) or now() - self._began_at < BRIEF_EPOCH_S
        if (
            helps
            and record.fruitless_epochs >= MOST_FRUITLESS_EPOCHS
            and self._stalled_in != record.epoch - 1
        ):
            self._attempt = None
            allocation.step_aside(self._claim)
            await asyncio.sleep(FRUITLESS_BACKOFF_S)
            allocation.join(self._claim)

    async def _explain(self, refusal: Refused) -> str | None:
        """A node refused: fails the job if that is the input's fault or a bug that keeps coming back."""
        if refusal.code == "input":
            await failures.refuse(self._writer, str(refusal))
        elif refusal.code == "internal":
            self._errors += 1
            where = str(refusal).partition(": ")[0]  # The exception's own text may quote the input.
            if self._errors >= MOST_INTERNAL_ERRORS:
                await failures.fail(
                    self._writer, f"internal error: {where}", quote=f"internal error: {refusal}"
                )
            elif self._writer.record.layout:  # What the workers keep may be what is wrong.
                await self._writer.write(lambda record: replace(record, rolled_back_in=record.epoch))
            return where
        elif refusal.code == "disk":
            return await self._look_for_room(f"files cannot be saved on two machines ({refusal})")
        elif refusal.code == "missing":
            if str(refusal) in self._missed:  # A new epoch did not help, so the next is in no hurry.
                return await self._stall(Hindrance(str(refusal)))
            self._missed.add(str(refusal))
        return str(refusal)

    async def _look_for_room(self, reason: str) -> str | None:
        assert self._attempt is not None
        view = self._attempt.view
        await self._writer.set_state("stalled", reason)
        room = await fallbacks.measure(view.down, self._cluster.members)
        if not view.turn_to(room):
            if await failures.fail_change_without_room(view, Hindrance(reason)):
                return None
            return await self._stall(Hindrance(reason), fallbacks.on_two_machines(room))
        self._stalls.note(reason, fallbacks.on_two_machines(room))
        return reason
