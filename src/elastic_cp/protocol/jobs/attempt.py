"""The work of one epoch: from wherever the job stands to the end of its rank, if nothing goes wrong."""

import asyncio
import contextlib
import functools
import logging
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.model.control.controller import Controller
from elastic_cp.protocol.assignment import range_assignment as reassigning
from elastic_cp.protocol.assignment import repartition
from elastic_cp.protocol.assignment.reassignment import Pacing
from elastic_cp.protocol.changes import late_options
from elastic_cp.protocol.changes.change_epoch import Changing
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.records import Inputs, Layout, State
from elastic_cp.protocol.core.tasks import both, every, first, now
from elastic_cp.protocol.epochs import durability, job_lists, time_shares
from elastic_cp.protocol.epochs.allocation import ROWS_A_NODE
from elastic_cp.protocol.epochs.stragglers import HANDING_OVER_S
from elastic_cp.protocol.epochs.view import (
    Recover,
    View,
)
from elastic_cp.protocol.jobs import old_fits
from elastic_cp.protocol.listing.readers import note_blind
from elastic_cp.protocol.load import copies, load_steps, room
from elastic_cp.protocol.search import generation_steps
from elastic_cp.protocol.train import epoch_start, live_center, predictive_scores, ranks
from elastic_cp.protocol.train.dictionary_rebuild import make_lost_labels
from elastic_cp.protocol.train.live_center import Start
from elastic_cp.protocol.train.steps import Steps
from elastic_cp.protocol.train.versions import Versions
from elastic_cp.protocol.windows.versions import job_inputs

MOST_FRUITLESS_EPOCHS = 10

log = logging.getLogger(__name__)


class Training(NamedTuple):
    controller: Controller
    steps: Steps
    versions: Versions


class Attempt:
    def __init__(self, view: View) -> None:
        self.view, self._writer = view, view.writer
        self.inputs: Inputs | None = None
        """Of a job that is yet to be loaded."""
        self._changing: Changing | None = None
        self._is_searching = False
        self.training: Training | None = None

    @property
    def changes_a_large_dataset(self) -> bool:
        """Then even a small add has work wherever the files lie."""
        return self._changing is not None and self._changing.stored_rows >= ROWS_A_NODE * len(
            self.view.usable
        )

    @property
    def is_searching(self) -> bool:
        """And so free to take other nodes, unless one of them has returned and may be slow."""
        members = self.view.cluster.members
        doubted = (
            node for node in members.usable() if node in members.speeds.unheard or members.is_slow(node)
        )
        return self._is_searching and set(self.view.usable).issuperset(doubted)

    def roles(self) -> dict[str, set[str]]:
        view, roles = self.view, defaultdict(set)
        for node in view.blocks:
            roles[node.id].add("worker")
        for shard, node in enumerate(view.owners):
            if view.sharding and not view.sharding.is_private(shard):
                roles[node.id].add("owner")
        return roles

    async def look(self) -> None:
        """Opens the epoch, and finds the job's input or its stored files."""
        await self._let_the_lead_go()
        await self.view.open()
        await job_lists.load(self.view)
        if layout := self._writer.record.layout:
            await old_fits.restart_if_old(self.view, layout)
            return epoch_start.require_files(self.view, layout)
        self._writer.enter("list")
        async with self._past_blind_machines():
            if change := self.view.spec.change:
                self._changing = await Changing.begin(self.view, change)
            self.inputs = self._changing.inputs if self._changing else await job_inputs(self.view)
        if self.inputs and not self._changing:
            await late_options.refuse_of_fit(self.view, self.inputs)

    async def fit(self, earned: State | None, on_running: Callable[[], None]) -> None:
        try:
            await self._fit(earned, on_running)
        except Refused:
            await self._let_the_lead_go()  # Its own nodes have stopped work for that.
            raise

    async def _let_the_lead_go(self) -> None:
        if (left_s := self.view.cluster.members.speeds.leader_slow_at + HANDING_OVER_S - now()) > 0:
            await asyncio.sleep(left_s)

    async def _fit(self, earned: State | None, on_running: Callable[[], None]) -> None:
        view, writer = self.view, self._writer
        await writer.note_zones(view.topology.only_zone)
        await view.cluster.last_copies.give_way()
        if self._changing:
            async with self._past_blind_machines():
                return await self._changing.finish()
        if ranks.are_fitted(writer.record):
            await durability.secure_again(view, writer.record.finals[writer.record.rank].shards)
            return await ranks.conclude(writer)
        if writer.record.layout:
            await make_lost_labels(view, writer.record.layout)
        if writer.record.setbacks > ranks.MOST_SETBACKS:
            earned = "stopped"
            await self._go_back_to_the_best()
        if writer.record.setbacks > ranks.MOST_SETBACKS + 1 and writer.record.latest:
            await durability.secure_again(view, writer.record.latest.shards)
            return await ranks.end_given_up(writer)
        async with self._past_blind_machines():
            if self.inputs:
                await load_steps.load(view, self.inputs)
            layout = writer.record.layout
            assert layout is not None
            layout = layout.at_rank(writer.record.rank)
            is_due = generation_steps.is_due(view, layout)
            assignment = None if self.inputs else await repartition.place(view, layout, is_searching=is_due)
            await self._search_and_train(layout, assignment, earned, on_running)

    async def _go_back_to_the_best(self) -> None:
        """Ends the epoch, unless that version is the latest already, or is lost."""
        view, writer, best = self.view, self._writer, self._writer.record.best
        if best is None or best is writer.record.latest:
            return
        if await epoch_start.is_given_up(view, best):
            text = f"no live node has version {best.version}; stopping with the latest"
            return await writer.write(lambda record: writer.noted(record, text))
        await durability.secure_again(view, best.shards)
        await ranks.go_back(writer, best)
        raise Recover

    @contextlib.asynccontextmanager
    async def _past_blind_machines(self) -> AsyncIterator[None]:
        """A machine that cannot see a file fails no job if another can. The next epoch reads it there."""
        try:
            yield
        except Refused as refusal:
            if refusal.code != "unseen":
                raise
            await note_blind(self.view, (await job_inputs(self.view)).sources, refusal)
            raise Recover(str(refusal)) from None

    async def _search_and_train(
        self,
        stored: Layout,
        assignment: reassigning.Assignment | None,
        earned: State | None,
        on_running: Callable[[], None],
    ) -> None:
        """The owners need what a search finds. Neither they nor a search with room wait for lost blocks."""
        view, layout = self.view, assignment.layout if assignment else stored
        is_due, blocks_back = generation_steps.is_due(view, layout), asyncio.Event()
        resumed: Start | None = None
        pacing = Pacing(view, layout, was_weighed=bool(assignment) or not (self.inputs or is_due))

        async def resume() -> Start | None:
            if is_due or layout.epoch == view.epoch.number:
                return None
            start = await epoch_start.serve(
                view, layout, await live_center.newest(view, layout, assignment), assignment
            )
            await self._note_resumption(start)
            return start

        async def bring_back() -> None:
            if assignment:
                await reassigning.hand_out(view, assignment)
            elif layout.epoch != view.epoch.number:
                await reassigning.bring_back(view, layout)

        async def fit() -> None:
            if is_due:
                if assignment or room.building_in_turn(view, layout.memory):
                    await blocks_back.wait()
                self._is_searching = True
                await generation_steps.search(view, layout, blocks_back)
                self._is_searching = False
            await blocks_back.wait()
            if not (resumed or earned):
                await pacing.before_training()
            start = resumed or await epoch_start.serve(
                view, layout, live_center.from_the_ledger(self._writer.record, layout, assignment), assignment
            )
            self._writer.enter("train")
            await self._train(layout, start, earned, pacing, assignment)

        async def tend_blocks() -> None:
            nonlocal resumed
            _, resumed = await both(bring_back(), resume())
            view.go_on("running")
            on_running()
            if is_due:
                self._writer.enter("search")
            blocks_back.set()
            saving = functools.partial(reassigning.saving, view, assignment) if assignment else None
            await both(copies.copy_blocks(view, stored, saving), predictive_scores.fit_afresh(view, layout))
            await asyncio.Future()

        await first(fit(), tend_blocks())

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

    async def _train(
        self,
        layout: Layout,
        start: Start,
        earned: State | None,
        pacing: Pacing,
        assignment: reassigning.Assignment | None,
    ) -> None:
        view, record, memory = self.view, self._writer.record, start.snapshot.controller
        controller = view.cluster.numerics.make_controller(layout.problem, memory, record.setbacks)
        if earned:
            controller.finish()
        if share := time_shares.of_the_rank(view):
            controller.keep_to(share.limit_s, share.left_s, now())
        steps = Steps(view, layout, controller, start, resumable=not earned)
        versions = Versions(view, layout, steps, earned, assignment)
        self.training = Training(controller, steps, versions)
        steps.should_pause = functools.partial(pacing.is_assignment_due, controller)
        stepping = every([steps.run(versions.wants_pin, versions.take), asyncio.Future()])
        await first(versions.run(), stepping, pacing.beside_training(steps.paused, assignment))
