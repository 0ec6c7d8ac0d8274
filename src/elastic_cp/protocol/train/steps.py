"""The coordinator's ordering of exchanges into steps.

Rules:
- An exchange is in the center exactly when a step names it, and a step names a block at most once.
- Every node gets the steps that concern it. Each names the one before, so it may travel by any route:
  with the answer to the node's own worker if no other node waits for it, and else as a call.
- A step that carries the order to save reaches every owner, so all shards are pinned as of that one step.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from elastic_cp.model.controller import Controller
from elastic_cp.model.exchange import Decision, Report, Verdict
from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.core.records import Layout
from elastic_cp.protocol.core.tasks import Signal, every, now
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.epochs.view import View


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


class Steps:
    def __init__(self, view: View, layout: Layout, controller: Controller) -> None:
        latest, count = view.writer.record.latest, layout.grid.blocks
        self.sequences = list(latest.sequences) if latest else [0] * count
        """Each block's last exchange that a step has named."""
        self.bytes_exchanged = latest.bytes_exchanged if latest else 0
        self.saving = False
        """From a step that pins until its version is committed."""
        self.sealed = 0
        """Steps in this epoch."""
        self.closed = False
        self._step = latest.step if latest else 0
        self._view = view
        self._layout = layout
        self._controller = controller
        self._reports: dict[int, Report] = {}
        self._arrivals: dict[int, float] = {}
        self._answers: dict[int, m.Sealed] = {}
        self._arrived = Signal()
        self._sealed = [Signal() for _ in range(count)]
        self._nodes = list(dict.fromkeys(view.owners))
        self._outboxes: list[asyncio.Queue[m.Apply]] = [asyncio.Queue() for _ in self._nodes]
        place = {node.address: index for index, node in enumerate(self._nodes)}
        self._last_steps = [0] * len(self._nodes)
        self._homes = [place.get(node.address) for node in view.blocks]
        self._owners = [view.owners_of([block]) for block in range(count)]
        self._touched = [sorted({place[address] for address in owners.values()}) for owners in self._owners]

    def owners_of(self, block: int) -> dict[int, str]:
        return self._owners[block]

    async def run(self, wants_pin: Callable[[], bool], pinned: Callable[[Pin], None]) -> None:
        """Starts the workers and seals steps. After the last it goes on delivering, until it is cancelled."""
        plan, problem, epoch = self._controller.plan, self._layout.problem, self._view.epoch
        work = [
            self._view.call(
                node, m.Work(epoch, problem, block, self.sequences[block], self._owners[block], plan)
            )
            for block, node in enumerate(self._view.blocks)
        ]
        try:
            await every(
                [
                    self._keep_sealing(wants_pin, pinned),
                    *map(self._deliver, self._nodes, self._outboxes),
                    *work,
                ]
            )
        finally:
            self.closed = True
            for signal in self._sealed:
                signal.notify()

    async def ready(self, request: m.Ready) -> m.Sealed:
        block, sequence = request.block, request.sequence
        if sequence == self.sequences[block] + 1 and block not in self._reports:
            self._reports[block] = request.report
            self._arrivals[block] = now()
            self.bytes_exchanged += request.sent_bytes
            self._arrived.notify()
        await self._sealed[block].until(lambda: self.sequences[block] >= sequence or self.closed)
        if self.sequences[block] != sequence:
            raise Refused("stale", f"exchange {sequence} of block {block} is not the current one")
        return self._answers[block]

    async def _keep_sealing(self, wants_pin: Callable[[], bool], pinned: Callable[[Pin], None]) -> None:
        while True:
            wait_s = self._controller.seal_at(self._arrivals, now()) - now() if self._arrivals else math.inf
            if wait_s > 0:
                await self._arrived.wait(None if wait_s == math.inf else wait_s)
                continue
            reports, self._reports, self._arrivals = self._reports, {}, {}
            with span("seal", step=self._step + 1, exchanges=len(reports)):
                decision = self._controller.step(reports, now())
            if decision.verdict is Verdict.DIVERGED:
                raise Diverged
            final = decision.verdict is not Verdict.CONTINUE
            pin = final or (decision.may_save and wants_pin())
            self._seal(sorted(reports), decision, pin=pin, final=final)
            if pin:
                memory = self._controller.memory()
                pinned(Pin(self._step, tuple(self.sequences), memory, self.bytes_exchanged, decision.verdict))
            if final:
                return

    def _seal(self, blocks: Sequence[int], decision: Decision, *, pin: bool, final: bool) -> None:
        self._step += 1
        self.sealed += 1
        self.saving |= pin
        exchanges = defaultdict(list)
        for block in blocks:
            self.sequences[block] += 1
            exchange = (block, self.sequences[block])
            for node in self._touched[block]:
                exchanges[node].append(exchange)
        carried: dict[int | None, m.Apply] = {}
        for node in range(len(self._nodes)) if pin else list(exchanges):
            after, self._last_steps[node] = self._last_steps[node], self._step
            named = tuple(exchanges[node])
            apply = m.Apply(self._view.epoch, self._step, after, decision.rule, named, pin, not self.saving)
            if named and all(self._homes[block] == node for block, _ in named):
                carried[node] = apply
            else:
                self._outboxes[node].put_nowait(apply)
        # Workers are woken after the outboxes, since they have to wait for the owners anyway.
        for block in blocks:
            self._answers[block] = m.Sealed(None if final else decision.plan, carried.get(self._homes[block]))
            self._sealed[block].notify()

    async def _deliver(self, node: Member, outbox: "asyncio.Queue[m.Apply]") -> None:
        while True:
            await self._view.call(node, await outbox.get())
