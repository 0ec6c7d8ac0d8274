"""The coordinator's ordering of exchanges into steps.

Rules:
- An exchange is in the center exactly when a step names it, and a step names a block at most once.
- Every node gets the steps that concern it. Each names the one before, so it may travel by any route:
  with the answer to the node's own worker if no other node waits for it, and else as a call.
- A step that changes the components' counts reaches every owner of shares of them, whichever blocks it names.
- A step that carries the order to save reaches every owner, so all shards are pinned as of that one step.
- No step carries that order while some block's private rows are unfitted, or the center holds a guess.
- A late block is let in by a step that names no exchange, and its worker starts from that step's rows.
- The last refit does not wait for a block that is away. Each such block makes it when it is back, in a step
  that moves no shared row, and only then is the center pinned.
"""

import asyncio
import itertools
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeAlias

from msgspec.structs import replace

from elastic_cp.model.control.controller import GRACE, Controller, outlives_epochs
from elastic_cp.model.control.quorum import Quorum
from elastic_cp.model.control.tally import Tally
from elastic_cp.model.exchange import Decision, Rule, Verdict
from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.core.records import Layout
from elastic_cp.protocol.core.tasks import Signal, every, now
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.epochs.messages import AsOf
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load import grid_choice
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train.live_center import Start
from elastic_cp.protocol.train.routes import heads, kept_shards

_Calls: TypeAlias = list[tuple[Member, m.Apply | m.Hurry | m.BackUp]]


class Diverged(Exception):
    """The center is no longer worth keeping."""


@dataclass(frozen=True)
class Pin:
    """What a version needs to know of the step that it is saved from."""

    step: int
    sequences: tuple[int, ...]
    controller: bytes
    bytes_exchanged: int
    verdict: Verdict
    named: frozenset[int]
    """The blocks whose exchanges are in the step."""
    doubt: str | None = None


class LateBlocks(NamedTuple):
    blocks: list[int]
    are_ready: Awaitable[object]
    """Until their nodes have their entries and their counts."""


class Steps:
    def __init__(
        self, view: View, layout: Layout, controller: Controller, start: Start, *, resumable: bool
    ) -> None:
        count = layout.grid.blocks
        self.sequences = list(start.snapshot.sequences)
        """Each block's last exchange that a step has named."""
        self.bytes_exchanged = start.snapshot.bytes_exchanged
        self.saving = False
        """From a step that pins until its version is committed."""
        self.saved_at = now() - start.snapshot.unsaved_s
        """When the latest version was committed, leaving out the time of recoveries."""
        self.closed = False
        self.should_pause: Callable[[Tally], bool] = lambda _: False
        """Is shown each step. A pause ends the workers with their rows as of one step, so no work is lost."""
        self.paused = asyncio.Event()
        self._is_pausing = False
        self.step = start.snapshot.step
        self._start = start
        self._resumable = resumable
        self._outlives = resumable and outlives_epochs(layout.problem) and not start.ranges
        self._away = set(start.late.blocks if start.late else ())
        self._unfitted = {*start.unfitted, *self._away}
        self._latest = start.snapshot
        """As of the latest step that named exchanges."""
        if start.late is None:
            course = controller.course() if self._outlives else None
            lineages = (view.epoch.number,) * count
            self._latest = replace(
                start.snapshot, lineages=lineages, course=course, verdict=Verdict.CONTINUE, unfinished=()
            )
            self._latest = replace(self._latest, controller=controller.memory())  # It may have gone back.
        self._stepped = Signal()
        self._view = view
        self._layout = layout
        self._controller, self._held_up_s = controller, view.writer.held_up_s()
        self._tallies: list[Tally] = []
        self._arrivals: dict[int, float] = {}
        self._answers: dict[int, m.Sealed] = {}
        self._arrived = Signal()
        self._sealed = [Signal() for _ in range(count)]
        self._nodes = list(dict.fromkeys(view.owners))
        self._outbox: asyncio.Queue[_Calls] = asyncio.Queue()
        place = {node.address: index for index, node in enumerate(self._nodes)}
        self._last_steps = [0] * len(self._nodes)
        slices, modes_of = (layout.problem.slice_mode,), layout.sharding.modes_of
        self._rescaling = {
            place[node.address] for shard, node in enumerate(view.owners) if modes_of(shard) != slices
        }
        self._homes = [place.get(node.address) for node in view.blocks]
        self._owners = [view.owners_of([block]) for block in range(count)]
        assert start.routes is not None
        self._routes, self._heads = start.routes, heads(view)
        self._kept = kept_shards(view, layout.problem)
        self._refitted: set[int] = set()
        """The blocks whose workers have ended."""
        self._has_pinned_the_end = False
        self._touched = [sorted({place[address] for address in owners.values()}) for owners in self._owners]

    async def run(
        self, wants_pin: Callable[[], bool], pinned: Callable[[Pin], None], late: Sequence[LateBlocks] = ()
    ) -> None:
        """Starts the workers and seals steps. After the last it goes on delivering, until it is cancelled."""
        present = [block for block in range(len(self.sequences)) if block not in self._away]
        first_calls = self._orders(present, is_late=False)

        async def keep_working() -> None:
            first = self._until_refitted(present, self._view.calls(first_calls))
            await every([first, *(self._until_refitted(each.blocks, self._let_in(each)) for each in late)])
            if self._is_pausing:
                self.paused.set()
            elif self._latest.has_ended and not self._has_pinned_the_end:
                self._pin_the_end(pinned)

        try:
            await every([self._keep_sealing(wants_pin, pinned), self._deliver(), keep_working()])
        finally:
            self.closed = True
            for signal in self._sealed:
                signal.notify()

    @property
    def would_go_on(self) -> bool:
        """Whether an end of the epoch would stop no worker, and they have more than the last refit to do."""
        return self._outlives and not self._is_pausing and self._controller.takes_late_blocks

    def _orders(self, blocks: Iterable[int], *, is_late: bool) -> list[tuple[Member, m.Work]]:
        view, latest = self._view, self._latest
        snapshot = latest.packed() if self._resumable else None
        has_counts = (course := self._start.snapshot.course) is not None and course.running.mass is not None
        return [
            (
                view.blocks[block],
                m.Work(
                    view.epoch,
                    self._layout.problem,
                    block,
                    self.sequences[block],
                    self._owners[block],
                    None if latest.has_finished(block) else self._controller.plan,
                    self._routes.of_block[block],
                    self._heads[block],
                    self.step,
                    snapshot,
                    self._start.unfitted.get(block, ()),
                    latest.lineages[block],
                    outlives=self._outlives,
                    goes_on=bool(self._start.late) and not is_late,
                    is_late=is_late,
                    inherits=is_late and has_counts and not latest.has_ended,
                    keeps=self._kept[block],
                ),
            )
            for block in blocks
        ]

    async def trains_on(self) -> bool:
        """Waits until late blocks can join. False if only their last refit is left."""
        await self._stepped.until(lambda: self._latest.has_ended or self._controller.takes_late_blocks)
        return not self._latest.has_ended

    async def _let_in(self, late: LateBlocks) -> None:
        await late.are_ready
        await self.trains_on()
        self._away.difference_update(late.blocks)
        self._controller.admit(late.blocks)
        nodes = sorted({node for block in late.blocks for node in self._touched[block]})
        admitting = self._empty_step(nodes, admitted=tuple(late.blocks))
        self._latest = replace(self._latest, step=self.step)
        orders = self._orders(late.blocks, is_late=True)
        await self._view.calls(admitting)
        await self._view.calls(orders)

    async def _until_refitted(self, blocks: Sequence[int], working: Awaitable[object]) -> None:
        """Their final rows are copied to another machine, if the save has yet to wait for other blocks.

        Among many nodes those copies would delay it by far more than the one refit that they may spare.
        """
        await working
        self._refitted.update(blocks)
        waits = not self._has_pinned_the_end and len(self._refitted) < len(self.sequences)
        if self._latest.has_ended and waits and len(self._view.workers) <= grid_choice.FEW_NODES:
            self._outbox.put_nowait([call for block in blocks for call in self._backing_up(block)])

    def _backing_up(self, block: int) -> _Calls:
        view, mode, node = self._view, self._layout.problem.slice_mode, self._view.blocks[block]
        later = itertools.chain(view.blocks[block:], view.blocks, view.members)
        other = next(each for each in later if each.machine != node.machine)
        position = AsOf(view.epoch.number, 0, self.sequences[block], (), self._latest.lineages[block], False)
        shard, *more = self._layout.sharding.layer_shards(block, mode)
        if more or ((kept := view.opened[other].positions.get(block)) and kept.exchange == position.exchange):
            return []
        return [(other, m.BackUp(view.epoch, block, position, node.address, mode, shard))]

    def _pin_the_end(self, pinned: Callable[[Pin], None]) -> None:
        self.saving = True
        self._outbox.put_nowait(self._empty_step(range(len(self._nodes)), pin=True))
        pinned(self._pin(()))

    def _empty_step(
        self, nodes: Iterable[int], *, pin: bool = False, admitted: tuple[int, ...] = ()
    ) -> _Calls:
        self.step += 1
        sequences = tuple(self.sequences) if pin else ()
        calls: _Calls = []
        for node in nodes:
            after, self._last_steps[node] = self._last_steps[node], self.step
            step = m.Apply(self._view.epoch, self.step, after, Rule(), (), pin, False, admitted, sequences)
            calls.append((self._nodes[node], step))
        return calls

    def _pin(self, named: Iterable[int]) -> Pin:
        latest = self._latest
        assert latest.controller is not None
        return Pin(
            self.step,
            latest.sequences,
            latest.controller,
            latest.bytes_exchanged,
            latest.verdict,
            frozenset(named),
            latest.doubt,
        )

    async def ready(self, request: m.Ready) -> m.Sealed:
        block, sequence = next(iter(request.exchanges.items()))
        if sequence == self.sequences[block] + 1 and block not in self._arrivals:
            self._tallies.append(request.tally)
            self._arrivals |= dict.fromkeys(request.exchanges, now())
            self.bytes_exchanged += request.sent_bytes
            self._arrived.notify()
        await self._sealed[block].until(lambda: self.sequences[block] >= sequence or self.closed)
        if self.sequences[block] != sequence:
            raise Refused("stale", f"exchange {sequence} of block {block} is not the current one")
        return self._answers[block].for_blocks(request.exchanges)

    async def _keep_sealing(self, wants_pin: Callable[[], bool], pinned: Callable[[Pin], None]) -> None:
        if not self._controller.plan.passes:
            self._outbox.put_nowait(self._hurries(()))
        is_brief = self._controller.plan.brief and self._controller.plan.barrier
        cut_short, hurried_in = await self._hurry_the_late() if is_brief else set(), -1
        has_rows = False  # Whether the center's private rows have been fitted.
        while self._latest.unfinished or not (self._latest.has_ended or self._is_pausing):
            self._allow_for_stalls()
            wait_s = self._seal_at() - now() if self._arrivals else math.inf
            if wait_s > 0:
                hurry_s = self._controller.hurry_at(self._arrivals, now()) - now()
                if hurry_s > 0:
                    wait_s = min(wait_s, hurry_s)
                elif hurried_in < self.step:
                    hurried_in = self.step
                    with span("cut passes short", blocks=len(self.sequences) - len(self._arrivals)):
                        self._outbox.put_nowait(self._hurries(self._arrivals))
                await self._arrived.wait(None if wait_s == math.inf else wait_s)
                continue
            tally, self._tallies, self._arrivals = Tally.add(self._tallies), [], {}
            done = self._controller.plan
            has_rows = not done.keeps_rows and (
                has_rows or not (done.look or done.estimated or done.closes or not done.passes)
            )
            with span("seal", step=self.step + 1, exchanges=len(tally.work), refit=done.refit) as details:
                decision = self._controller.step(tally, now())
                details |= self._controller.status() | {"closes": done.closes}
            if decision.verdict is Verdict.DIVERGED:
                raise Diverged
            final = decision.verdict is not Verdict.CONTINUE
            self._unfitted, cut_short = (self._unfitted - tally.work.keys()) | cut_short, set()
            # A save just before the last steps would only hold those up, and then be replaced.
            is_ending = decision.plan.final or decision.plan.closes or not decision.plan.passes
            is_sound = has_rows and not (self._unfitted or decision.is_tentative)
            is_worth_saving = decision.may_save and is_sound and not is_ending
            can_pause = decision.may_save and self._resumable and len(tally.work) == len(self.sequences)
            self._is_pausing = not final and self.should_pause(tally) and can_pause
            self._has_pinned_the_end = (
                final and not self._away and tally.work.keys() >= {*self._latest.unfinished}
            )
            pin = self._has_pinned_the_end or (
                is_worth_saving and not (final or self._is_pausing) and wants_pin()
            )
            final |= self._is_pausing
            self._seal(sorted(tally.work), decision, pin=pin, final=final)
            if pin:
                pinned(self._pin(tally.work))

    def _seal_at(self) -> float:
        if not self._latest.has_ended:
            return self._controller.seal_at(self._arrivals, now())
        return now() if self._away.union(self._arrivals).issuperset(self._latest.unfinished) else math.inf

    def _allow_for_stalls(self) -> None:
        allowed_s, self._held_up_s = self._held_up_s, self._view.writer.held_up_s()
        self._controller.put_off(self._held_up_s - allowed_s)

    async def _hurry_the_late(self) -> set[int]:
        """Of the epoch's first step. Returns those blocks."""
        quorum = Quorum(len(self.sequences), GRACE)
        quorum.begin(now())
        due_at = quorum.close_at, self._controller.hurry_at
        while (wait_s := min(each(self._arrivals, now()) for each in due_at) - now()) > 0:
            await self._arrived.wait(None if wait_s == math.inf else wait_s)
        self._outbox.put_nowait(self._hurries(self._arrivals))
        return set(range(len(self.sequences))).difference(self._arrivals)

    def _hurries(self, ready: Iterable[int]) -> _Calls:
        """Not for blocks that are away: their next exchange is another period's, perhaps the last refit."""
        view, late = self._view, sorted(set(range(len(self.sequences))).difference(ready, self._away))
        return [(view.blocks[block], m.Hurry(view.epoch, block, self.sequences[block] + 1)) for block in late]

    def _seal(self, blocks: Sequence[int], decision: Decision, *, pin: bool, final: bool) -> None:
        self.step += 1
        self.saving |= pin
        exchanges: dict[int, list[tuple[int, int]]] = defaultdict(list)
        if decision.rule.mass is not None:
            exchanges.update({node: [] for node in sorted(self._rescaling)})
        for block in blocks:
            self.sequences[block] += 1
            exchange = (block, self.sequences[block])
            for node in self._touched[block]:
                exchanges[node].append(exchange)
        common = m.Apply(self._view.epoch, self.step, 0, decision.rule, (), pin, not self.saving)
        common = replace(common, sequences=tuple(self.sequences) if pin else ())
        carried: dict[int, int] = {}
        calls: _Calls = []
        for node in range(len(self._nodes)) if pin else list(exchanges):
            after, self._last_steps[node] = self._last_steps[node], self.step
            named = tuple(exchanges[node])
            if len(named) == 1 and self._homes[named[0][0]] == node:
                carried[named[0][0]] = after
            else:
                calls.append((self._nodes[node], replace(common, after=after, exchanges=named)))
        if not decision.plan.passes:
            calls += self._hurries(blocks)
        self._outbox.put_nowait(calls)
        self._note_step(blocks, decision)
        # Workers are woken after the outbox, since they have to wait for the owners anyway.
        snapshot = self._latest.packed() if decision.may_save and self._resumable else None
        answer = m.Sealed(self.step, None if final else decision.plan, common, carried, snapshot)
        for block in blocks:
            self._answers[block] = answer
            self._sealed[block].notify()

    def _note_step(self, blocks: Sequence[int], decision: Decision) -> None:
        unfinished = self._latest.unfinished if self._latest.has_ended else sorted(self._away)
        self._latest = m.Snapshot(
            self.step,
            tuple(self.sequences),
            self._controller.memory(),
            self.bytes_exchanged,
            now() - self.saved_at,
            self._view.epoch.number
            if min(self.sequences) > min(self._latest.sequences)
            else self._latest.sealed_in,
            self._latest.lineages,
            self._controller.course() if self._outlives and not self._is_pausing else None,
            decision.verdict,
            decision.doubt,
            ()
            if decision.verdict is Verdict.CONTINUE
            else tuple(each for each in unfinished if each not in blocks),
        )
        self._stepped.notify()

    async def _deliver(self) -> None:
        """A slow node holds up no other's steps."""
        try:
            async with asyncio.TaskGroup() as deliveries:
                while True:
                    deliveries.create_task(self._view.calls(await self._outbox.get()))
        except ExceptionGroup as failures:
            raise failures.exceptions[0] from None
