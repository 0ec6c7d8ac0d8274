"""The search and the training of a loaded job in one epoch, and beside them the care of its blocks."""

import asyncio
import dataclasses
import functools
import logging
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.model.control.controller import Controller
from elastic_cp.protocol.assignment import range_assignment as reassigning
from elastic_cp.protocol.assignment import repartition
from elastic_cp.protocol.assignment.reassignment import Pacing
from elastic_cp.protocol.core.records import Layout, State
from elastic_cp.protocol.core.tasks import Signal, both, every, first, now
from elastic_cp.protocol.epochs import time_shares
from elastic_cp.protocol.epochs.view import (
    MOST_FRUITLESS_EPOCHS,
    View,
)
from elastic_cp.protocol.jobs.warm_beginning import WarmBeginning
from elastic_cp.protocol.load import copies, room
from elastic_cp.protocol.search import generation_steps
from elastic_cp.protocol.train import epoch_start, inheritance, live_center, predictive_scores
from elastic_cp.protocol.train.live_center import Start
from elastic_cp.protocol.train.steps import LateBlocks, Steps
from elastic_cp.protocol.train.versions import Versions

log = logging.getLogger(__name__)


class Training(NamedTuple):
    controller: Controller
    steps: Steps
    versions: Versions


class Fit:
    def __init__(self, view: View, stored: Layout, earned: State | None, warm: WarmBeginning) -> None:
        """`earned` is the state to end in, if all that is left is to refit the private rows."""
        self._view, self._writer, self._earned, self._warm = view, view.writer, earned, warm
        self._stored = self._layout = stored
        """The layout in the ledger, and the one that the epoch works on."""
        self._assignment: reassigning.Assignment | None = None
        self._has_loaded = stored.epoch == view.epoch.number
        self._is_search_due = generation_steps.is_due(view, stored)
        found = self._writer.record.searches.get(self._writer.record.rank)
        has_trained = found and found.standings.done and live_center.may_be_kept(view)
        self._must_search = self._is_search_due and not has_trained
        """A search whose winner is lost is not repeated, unless the workers turn out to lack a center too."""
        self._resumed: Start | None = None
        self._blocks_back = asyncio.Event()
        self._has_brought_back = self._goes_on = False
        """Whether the surviving workers train on while the other blocks come back."""
        self._changed = Signal()
        self.is_searching = False
        self.training: Training | None = None

    async def run(self, on_running: Callable[[], None]) -> None:
        """Returns when the rank's final version is committed."""
        view = self._view
        if not self._has_loaded:
            self._assignment = await repartition.place(view, self._stored, is_searching=self._must_search)
            self._layout = self._assignment.layout if self._assignment else self._stored
        is_put_off = self._has_loaded or self._must_search or reassigning.stays_whole(view, self._stored)
        was_weighed = bool(self._assignment) or not is_put_off
        if self._must_search and not self._assignment and reassigning.keeps_failing(view):
            await self._store_first()
        pacing = Pacing(view, self._layout, was_weighed=was_weighed)
        await first(self._search_and_train(pacing), self._tend_blocks(on_running))

    async def _store_first(self) -> None:
        """Beside a search, blocks would be built again and stored more slowly than they are lost."""
        view, blocks = self._view, range(self._stored.grid.blocks)
        if copies.are_all_stored(view) or room.building_in_turn(view, self._stored.memory):
            return
        if not self._has_loaded:
            await copies.store(view, filter(self._is_in_memory, blocks))
            await self._bring_back()
        await copies.store(view, blocks)

    async def _search_and_train(self, pacing: Pacing) -> None:
        """The owners need what a search finds. Neither they nor a search with room wait for lost blocks."""
        view, layout, assignment, warm = self._view, self._layout, self._assignment, self._warm
        served: Start | None = None
        first_rows = generation_steps.starting_rows(view)
        if self._is_search_due and not self._must_search:
            await self._changed.until(lambda: self._resumed or self._must_search)
        if self._must_search:
            if assignment or room.building_in_turn(view, layout.memory):
                await self._blocks_back.wait()
            self.is_searching = True
            _, served = await both(
                generation_steps.search(view, layout, self._blocks_back, warm.checked), warm.served()
            )
            self.is_searching = False
        await self._changed.until(lambda: self._blocks_back.is_set() or self._goes_on)
        if not (self._resumed or self._earned):
            await pacing.before_training()
        served = served if generation_steps.starting_rows(view) == first_rows else None
        start = (
            self._resumed
            or served
            or await epoch_start.serve(
                view, layout, live_center.from_the_ledger(self._writer.record, layout, assignment), assignment
            )
        )
        self._writer.enter("train")
        await self._train(start, pacing)

    async def _tend_blocks(self, on_running: Callable[[], None]) -> None:
        view, assignment = self._view, self._assignment
        await both(self._bring_back(), self._resume())
        view.go_on("running")
        on_running()
        if self._must_search:
            self._writer.enter("search")
        self._blocks_back.set()
        self._changed.notify()
        saving = functools.partial(reassigning.saving, view, assignment) if assignment else None
        await both(
            copies.copy_blocks(view, self._stored, saving), predictive_scores.fit_afresh(view, self._layout)
        )
        await asyncio.Future()

    async def _bring_back(self) -> None:
        if self._has_brought_back:
            return
        if self._assignment:
            await reassigning.hand_out(self._view, self._assignment)
        elif not self._has_loaded:
            await reassigning.bring_back(self._view, self._layout)
        self._has_brought_back = True
        self._view.changed.notify()

    async def _resume(self) -> None:
        if self._must_search or self._has_loaded:
            return
        view, layout, assignment = self._view, self._layout, self._assignment
        newest = await live_center.newest(view, layout, assignment)
        if newest.is_fresh and self._is_search_due:
            self._must_search = True
            return self._changed.notify()
        newest = dataclasses.replace(newest, late=None) if self._earned else newest
        self._resumed = await epoch_start.serve(view, layout, newest, assignment)
        if late := self._resumed.late:
            stored = copies.stored_on(view)
            if all(block in stored or self._is_in_memory(block) for block in late.blocks):
                view.go_on("running")
            elif not layout.grid.in_hash_order:  # Every node is busy reading the files again.
                await view.changed.until(lambda: self._has_brought_back)
            await view.changed.until(lambda: view.state != "stalled" or self._has_brought_back)
            self._goes_on = True
            self._changed.notify()
        await self._note_resumption(self._resumed)

    def _is_in_memory(self, block: int) -> bool:
        return block in self._view.opened[self._view.blocks[block]].blocks

    def _late_blocks(self, start: Start, handed_over: Awaitable[None]) -> list[LateBlocks]:
        """Those that are in memory do not wait for those that are brought back."""
        blocks = start.late.blocks if start.late else []
        here = [block for block in blocks if self._is_in_memory(block)]
        coming = [block for block in blocks if block not in here]
        return [LateBlocks(here, handed_over)] * bool(here) + [
            LateBlocks(coming, both(handed_over, self._blocks_back.wait())) for _ in coming[:1]
        ]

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

    async def _train(self, start: Start, pacing: Pacing) -> None:
        view, layout, earned, memory = self._view, self._layout, self._earned, start.snapshot.controller
        controller = view.cluster.numerics.make_controller(
            layout.problem, memory, self._writer.record.setbacks
        )
        if start.late and start.snapshot.course:
            controller.go_on(start.snapshot.course, start.late.blocks, start.late.lost, now())
        if start.unfitted:
            controller.train_on()
        if earned:
            controller.finish()
        if share := time_shares.of_the_rank(view):
            controller.keep_to(share.limit_s, share.left_s, now())
        steps = Steps(view, layout, controller, start, resumable=not earned)
        versions = Versions(view, layout, steps, earned, self._assignment)
        self.training = Training(controller, steps, versions)
        self._warm.is_training.set()
        steps.should_pause = functools.partial(pacing.is_assignment_due, controller)

        async def hand_over() -> None:
            if await steps.trains_on():
                await inheritance.hand_over(view, layout, start, self._blocks_back)

        handing_over = asyncio.ensure_future(hand_over())
        late = self._late_blocks(start, handing_over)
        stepping = every([handing_over, steps.run(versions.wants_pin, versions.take, late), asyncio.Future()])
        await first(versions.run(), stepping, pacing.beside_training(steps.paused, self._assignment))
