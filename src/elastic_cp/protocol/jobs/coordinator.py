"""One job from the queue to its end, as a series of epochs.

Each epoch has a fixed view, and needs only the ledger to start. Whatever goes wrong in it, the answer is the
same: raise the epoch, and resume from the newest center that is left, at worst the latest saved version.
"""

import asyncio
import logging
import math
from collections import Counter, defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.control.controller import Controller
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.core.records import UNSAVED, JobRecord, Layout, Source, State
from elastic_cp.protocol.core.tasks import Signal, both, every, first, now
from elastic_cp.protocol.epochs.allocation import Claim, Share
from elastic_cp.protocol.epochs.stalls import Stalls
from elastic_cp.protocol.epochs.view import (
    QUEUE_PHASE,
    Blind,
    Cluster,
    Hindrance,
    JobWriter,
    Recover,
    Stall,
    Superseded,
    View,
    some,
)
from elastic_cp.protocol.jobs import messages as m
from elastic_cp.protocol.jobs.upgrading import upgraded
from elastic_cp.protocol.load import copies, listing, loading
from elastic_cp.protocol.nodes.heartbeats import TICK_S
from elastic_cp.protocol.search import searching
from elastic_cp.protocol.train import ranks, restoring, resuming
from elastic_cp.protocol.train.messages import Ready, Sealed
from elastic_cp.protocol.train.resuming import Start
from elastic_cp.protocol.train.steps import Diverged, Steps
from elastic_cp.protocol.train.versions import Outdone, Versions

MOST_SETBACKS = 8
MOST_INTERNAL_ERRORS = 3
MOST_FRUITLESS_EPOCHS = 10
CUT_SHOWN_AFTER_S = 0.5
FRUITLESS_REST_S = 5.0
BRIEF_EPOCH_S = 1.0
BATCH_FAILURES_S = 0.1
"""Failures come in groups, and one epoch can mend them all."""
LONGEST_BATCH_S = 2.0

log = logging.getLogger(__name__)


class Coordinator:
    def __init__(self, cluster: Cluster, record: JobRecord) -> None:
        self._cluster = cluster
        self._writer = JobWriter(cluster, record)
        uploads = [Source(upload.file, upload=upload) for upload in record.uploads]
        self._claim = Claim(record, uploads, waits=record.epoch > 0)
        self._ready = False
        """Whether the last epoch found that the job lacks nothing but its share."""
        self._newest = record
        self._learned = Signal()
        self._view: View | None = None
        self._fit: tuple[Controller, Steps, Versions] | None = None
        self._failure = None if record.state == "queued" else "the coordinator was lost"
        """Why the last epoch ended, unless that was planned."""
        self._earned: dict[int, State | None] = (
            {record.rank: "converged"} if record.spec and record.spec.assigns else {}
        )
        """By rank, the state that the fit has earned, once all that is left is to refit the private rows."""
        self._shown: tuple[str, set[object]] | None = None
        """What holds the job up, and the nodes or cuts that it names."""
        self._errors = 0
        self._stalled_in: int | None = None
        self._began_at = -math.inf
        """When the last view was chosen."""
        self._stalls = Stalls()
        self._missed: set[str] = set()
        """Refusals for want of a readable file, since training last began."""
        self._blind = Blind()

    def learn(self, record: JobRecord) -> None:
        self._newest = record
        self._learned.notify()

    async def ready(self, request: Ready) -> Sealed:
        if self._view is None or self._fit is None or request.epoch != self._view.epoch:
            raise Refused("stale", f"epoch {request.epoch.number} has ended")
        return await self._fit[1].ready(request)

    def roles(self) -> dict[str, set[str]]:
        roles = defaultdict(set)
        if view := self._view:
            for node in view.blocks:
                roles[node.id].add("worker")
            for shard, node in enumerate(view.owners):
                if view.sharding and not view.sharding.is_private(shard):
                    roles[node.id].add("owner")
        return roles

    def progress(self) -> m.Progress:
        epoch = self._writer.record.epoch
        if self._writer.phase == QUEUE_PHASE:
            place = self._cluster.allocation.place(self._claim)
            return m.Progress(epoch=epoch, phase=QUEUE_PHASE, queue_place=place)
        if self._view is None or self._fit is None:
            failure = self._failure if self._writer.phase == "recover" else None
            return m.Progress(epoch=epoch, phase=self._writer.phase, done=self._writer.done, failure=failure)
        controller, steps, _ = self._fit
        return m.Progress(
            epoch=epoch,
            phase=self._writer.phase,
            exchanges=sum(steps.sequences) / len(steps.sequences),
            bytes_exchanged=steps.bytes_exchanged,
            controller=controller.status(),
            stragglers=tuple(sorted({self._view.blocks[block].id for block in controller.stragglers()})),
            failure=self._holdup(self._view),
        )

    async def run(self) -> None:
        """Returns when the job has ended or is no longer this coordinator's."""
        try:
            await first(self._run_epochs(), self._until_superseded())
        except Superseded:
            if record := await self._cluster.registry.job(self._writer.record.id):
                self._cluster.learn(record)
            await asyncio.sleep(TICK_S)
        finally:
            self._cluster.allocation.leave(self._claim)

    async def _until_superseded(self) -> None:
        run = self._writer.record.run
        await self._learned.until(lambda: self._newest.ended or self._newest.run != run)

    async def _run_epochs(self) -> None:
        writer, members = self._writer, self._cluster.members
        reason = self._failure
        while True:
            self._failure = reason
            self._claim.record = writer.record
            self._cluster.allocation.join(self._claim)
            try:
                await self._raise_epoch(reason)
                if reason is not None:
                    await self._rest_if_fruitless()
                await members.changed.until(members.settled)
                share = await self._next_share()
                self._began_at = now()
                self._view = view = View(self._cluster, writer, self._blind, share)
                await first(self._run_past_blind_machines(view), self._watch(view))
                if writer.record.ended:
                    return
                reason = None
                continue  # With the next rank.
            except Stall as stall:
                reason = await self._stall(stall)
            except Recover as recover:
                reason = str(recover) or None
            except Diverged:
                reason = None
                await self._set_back()
            except Outdone as outdone:
                reason, self._earned[writer.record.rank] = None, outdone.earned
                if outdone.earned is None:
                    await self._set_back()
            except InputError as error:
                await self._fail(str(error), bad_input=True)
            except Refused as refusal:
                reason = await self._explain(refusal)
            except Superseded:
                raise
            except Exception as error:
                log.exception("job %s hit an internal error", writer.record.id)
                reason = await self._explain(Refused("internal", repr(error)))
            finally:
                self._fit = None
            if writer.record.ended:
                return
            if writer.record.layout:
                writer.enter("recover")

    async def _raise_epoch(self, reason: str | None) -> None:
        cluster, writer = self._cluster, self._writer

        def change(record: JobRecord) -> JobRecord:
            record = upgraded(record, cluster.numerics)
            record = replace(
                record, epoch=record.epoch + 1, coordinator=cluster.host.me.id, term=cluster.term
            )
            if reason is None or reason == record.reason or record.state == "queued":
                return record
            return writer.noted(
                replace(record, state="stalled", reason=reason), f"stalled: {reason}", failure=True
            )

        batch_until = now() + BATCH_FAILURES_S
        await writer.write(change)
        if reason is not None:
            await asyncio.sleep(batch_until - now())
            members = cluster.members
            for _ in range(math.ceil(LONGEST_BATCH_S / TICK_S)):
                if not members.may_be_down():
                    break
                await asyncio.sleep(TICK_S)

    async def _run_past_blind_machines(self, view: View) -> None:
        """A machine that cannot see a file fails no job if another can. The next epoch reads it there."""
        try:
            await self._run_epoch(view)
        except Refused as refusal:
            if refusal.code != "unseen":
                raise
            await listing.note_blind(view, (await listing.fixed_inputs(view)).sources, refusal)
            raise Recover(str(refusal)) from None

    async def _run_epoch(self, view: View) -> None:
        writer = self._writer
        await view.open()
        if writer.record.layout is None:
            writer.enter("list")
            inputs = await listing.fixed_inputs(view)
            self._take_turn(view, inputs.sources)
            await loading.load(view, inputs)
        else:
            restoring.require_files(view, writer.record.layout)
            if ranks.are_fitted(writer.record):
                return await ranks.conclude(writer)
            self._take_turn(view, ())
            copies.place_blocks(view, writer.record.layout)
        assert writer.record.layout is not None
        await self._search_and_train(view, writer.record.layout.at_rank(writer.record.rank))

    async def _search_and_train(self, view: View, layout: Layout) -> None:
        """The owners need what a search finds. Neither they nor a search under way wait for lost blocks."""
        is_due, blocks_back = searching.is_due(view, layout), asyncio.Event()
        resumed: Start | None = None

        async def resume() -> Start | None:
            if is_due or layout.epoch == view.epoch.number:
                return None
            start = await restoring.serve(view, layout, await resuming.newest(view, layout))
            await self._note_resumption(start)
            return start

        async def bring_back() -> None:
            if layout.epoch != view.epoch.number:
                await copies.bring_back(view, layout)

        async def fit() -> None:
            if is_due:
                await first(searching.search(view, layout, blocks_back), self._take_a_third_machine(view))
            await blocks_back.wait()
            start = resumed or await restoring.serve(
                view, layout, resuming.from_the_ledger(self._writer.record, layout)
            )
            self._writer.enter("train")
            await self._train(view, layout, start)

        async def tend_blocks() -> None:
            nonlocal resumed
            _, resumed = await both(bring_back(), resume())
            view.go_on("running")
            self._stalls.reset()
            self._missed.clear()
            self._blind = Blind()
            if is_due:
                self._writer.enter("search")
            blocks_back.set()
            await copies.copy_blocks(view, layout)
            await asyncio.Future()

        await first(fit(), tend_blocks())

    async def _take_a_third_machine(self, view: View) -> None:
        """With two, each generation waits for the slower one's disk. Its trials outlive the epoch."""
        members, made = self._cluster.members, placement.copy_count(view.usable)
        await members.changed.until(lambda: placement.copy_count(members.usable()) > made)
        raise Recover

    async def _note_resumption(self, start: Start) -> None:
        """Steps that outlive their epoch are progress. That is written down before the job would rest."""
        record, snapshot = self._writer.record, start.snapshot
        log.info(
            "job %s, epoch %d: resuming at step %d from %s, with %d blocks to refit",
            *(
                record.id,
                record.epoch,
                snapshot.step,
                "memory" if start.sources else "the ledger",
                len(start.unfitted),
            ),
        )
        if record.fruitless_epochs >= MOST_FRUITLESS_EPOCHS // 2 and snapshot.sealed_in > record.waited_in:
            await self._writer.write(lambda record: replace(record, waited_in=snapshot.sealed_in))

    async def _next_share(self) -> Share:
        """A job that has none yet may use all nodes to list its input and look for its files."""
        writer, claim, allocation = self._writer, self._claim, self._cluster.allocation
        claim.record = writer.record
        share = allocation.take(claim) if claim.rows < math.inf else None
        if share is None and (self._ready or claim.memory):
            phase, self._view, self._failure = writer.phase, None, None
            writer.enter(QUEUE_PHASE)
            await writer.set_state("queued")
            if writer.record.fruitless_epochs <= MOST_FRUITLESS_EPOCHS:
                await writer.write(lambda record: replace(record, waited_in=record.epoch))
            share = await allocation.wait(claim)
            writer.enter(phase)
        self._ready, writer.share = False, share
        return share or Share.of_all(self._cluster.members.usable())

    def _take_turn(self, view: View, sources: Sequence[Source]) -> None:
        """Goes on in this epoch only if its nodes are the job's share."""
        claim, allocation = self._claim, self._cluster.allocation
        claim.sources = sources or claim.sources
        allocation.join(claim)
        if self._writer.share is None:
            share = allocation.take(claim)
            if share != Share.of_all(self._cluster.members.usable()):
                self._ready = True
                raise Recover
            self._writer.share = share

    async def _stall(self, stall: Stall) -> str | None:
        """Lets other jobs have the cluster until it is worth trying again. Returns the reason."""
        view, self._view = self._view, None
        assert view is not None
        if view.workers != Share.of_all(view.usable).workers:  # Other nodes may have what it lacks.
            self._claim.wants_all = True
            return None
        await self._writer.set_state("stalled", str(stall))
        self._cluster.allocation.leave(self._claim)
        await self._stalls.wait_out(stall, view)
        self._stalled_in, self._blind = self._writer.record.epoch, Blind()
        return str(stall)

    async def _rest_if_fruitless(self) -> None:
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
            self._view = None
            allocation.leave(self._claim)
            await asyncio.sleep(FRUITLESS_REST_S)
            allocation.join(self._claim)

    async def _train(self, view: View, layout: Layout, start: Start) -> None:
        record, memory = self._writer.record, start.snapshot.controller
        controller = self._cluster.numerics.make_controller(layout.problem, memory, record.setbacks)
        if earned := self._earned.get(record.rank):
            controller.finish()
        if (limit_s := view.spec.time_limit_s) is not None:
            controller.keep_to(limit_s, limit_s - self._writer.seconds(), now())
        steps = Steps(view, layout, controller, start, resumable=not earned)
        versions = Versions(view, layout, steps, earned)
        self._fit = (controller, steps, versions)
        background = every([steps.run(versions.wants_pin, versions.take), self._rebalance(view, versions)])
        await first(versions.run(), background)

    async def _rebalance(self, view: View, versions: Versions) -> None:
        """When nodes are drained, or new ones could ease the busiest, changes the view just after a save.

        New nodes wait for one that is due anyway, since a fit that ends sooner would gain nothing from them.
        """
        members = self._cluster.members

        def worth_it() -> bool:
            usable, layout = members.usable(), self._writer.record.layout
            if any(map(members.roster.is_drained, view.members)):
                return len({member.machine for member in usable}) >= 2
            takers = sum(member.works for member in usable)
            best = math.ceil(len(view.blocks) / max(1, takers))
            movable = layout is not None and layout.blocks is not None and UNSAVED not in layout.blocks.files
            return movable and len(usable) > len(view.usable) and best < max(Counter(view.blocks).values())

        generation = None
        while True:
            await members.changed.wait(1.0)
            if generation != (generation := (members.generation, self._writer.record.serial)) and worth_it():
                if any(map(members.roster.is_drained, view.members)):
                    versions.hurry()
                await versions.saved.wait()
                await self._writer.write(
                    lambda record: self._writer.noted(record, "moving work to other nodes")
                )
                raise Recover

    async def _watch(self, view: View) -> None:
        """Ends the epoch when one of its nodes is lost, and shows in the ledger whatever holds the job up."""

        async def end_on_loss() -> None:
            members = self._cluster.members
            while True:
                if lost := [node for node in view.members if not members.is_alive(node)]:
                    raise Recover(f"lost {_described(view, lost)}")
                aside = list(filter(members.is_aside, view.members))
                trouble = f"set aside {_described(view, aside)}" if aside else self._fit and view.obstacle
                if trouble and members.usable() != view.usable:  # Another view may do better.
                    raise Recover(trouble)
                await members.changed.wait(TICK_S)

        async def show_state() -> None:
            while True:
                reason = self._holdup(view)
                if view.state == "queued" or (reason is None and view.state != "stalled"):
                    await self._writer.set_state(view.state)
                elif reason is not None:
                    await self._writer.set_state("stalled", reason)
                await view.changed.wait(TICK_S)

        await every([end_on_loss(), show_state()])

    def _holdup(self, view: View) -> str | None:
        """The reason stays as it is for as long as it is true, also when more nodes join in."""
        members = self._cluster.members
        late = [node for node in members.suspects() if node.id in view.by_id]
        cuts = members.confirmed_cuts(CUT_SHOWN_AFTER_S)
        cuts = [pair for pair in cuts if all(node.id in view.by_id for node in pair)]
        if self._shown and self._shown[1] <= {*late, *cuts}:
            return self._shown[0]
        self._shown = None
        if late:
            self._shown = f"no answer from {_described(view, late)}", set(late)
        elif cuts:
            callers, callees = (list(dict.fromkeys(ends)) for ends in zip(*cuts, strict=True))
            reason = f"{some([node.id for node in callers])} cannot reach {_described(view, callees)}"
            self._shown = reason, set(cuts)
        if self._shown:
            return self._shown[0]
        return view.obstacle or (self._fit[2].overdue() if self._fit else None)

    async def _explain(self, refusal: Refused) -> str | None:
        """A node refused: fails the job if that is the input's fault or a bug that keeps coming back."""
        if refusal.code == "input":
            await self._fail(str(refusal), bad_input=True)
        elif refusal.code == "internal":
            self._errors += 1
            if self._errors >= MOST_INTERNAL_ERRORS:
                await self._fail(f"internal error: {refusal}", bad_input=False)
        elif refusal.code == "disk":
            return await self._stall(Hindrance(f"files cannot be saved on two machines ({refusal})"))
        elif refusal.code == "missing":
            if str(refusal) in self._missed:  # A new epoch did not help, so the next is in no hurry.
                return await self._stall(Hindrance(str(refusal)))
            self._missed.add(str(refusal))
        return str(refusal)

    async def _set_back(self) -> None:
        def change(record: JobRecord) -> JobRecord:
            record = replace(record, setbacks=record.setbacks + 1, rolled_back_in=record.epoch)
            return self._writer.noted(
                record, "the fit diverged; going back to the latest version with a smaller step"
            )

        if self._writer.record.setbacks >= MOST_SETBACKS:
            await self._fail("the fit keeps diverging, even with the smallest step", bad_input=False)
        else:
            await self._writer.write(change)

    async def _fail(self, reason: str, *, bad_input: bool) -> None:
        def change(record: JobRecord) -> JobRecord:
            return self._writer.noted(
                record.given_up("failed", reason, bad_input=bad_input), f"failed: {reason}"
            )

        await self._writer.write(change)


def _described(view: View, nodes: list[Member]) -> str:
    shards = [shard for shard, owner in enumerate(view.owners) if owner in nodes]
    return some([node.id for node in nodes]) + (f" (shard {some(shards)})" if shards else "")
