"""When an epoch ends for a new assignment: for nodes that have joined, or that differ in their pace."""

import asyncio
import functools
import math
import statistics
from collections import Counter
from typing import Never

from elastic_cp.model.control.controller import Controller, outlives_epochs
from elastic_cp.model.control.tally import Tally
from elastic_cp.protocol.assignment import range_assignment
from elastic_cp.protocol.assignment.holdings import Holdings
from elastic_cp.protocol.assignment.messages import GetPace
from elastic_cp.protocol.assignment.range_prefetch import prefetch
from elastic_cp.protocol.core.ports import Member, fail_together
from elastic_cp.protocol.core.records import Layout
from elastic_cp.protocol.core.tasks import Signal, first
from elastic_cp.protocol.epochs.view import Recover, View

UNEVEN_STEPS = 3
"""In a row, before the nodes are asked for their paces."""
USUAL_PACES = (0.67, 1.5)
"""Of the median. Equal machines with busy neighbours differ by so much for some seconds."""
COST_PASSES, COST_S = {False: 2.5, True: 1.0}, 0.2
"""Of an assignment, by whether the nodes have their ranges already."""
COST_S_A_NODE = 0.005
"""The coordinator's part. Among 499 machines an assignment cost 1.5 to 2.7 s, and a pass 0.12 to 0.27 s."""
FALL_A_PERIOD = 2.0
"""Of the residual, which is at most 1 converged."""
JOINING_S = 0.5
"""Machines come in groups, and one assignment can take them all."""


def fixed_cost_s(view: View) -> float:
    """What a move costs however little it moves."""
    return max(COST_S, COST_S_A_NODE * len(view.workers))


class Pacing:
    def __init__(self, view: View, layout: Layout, *, was_weighed: bool) -> None:
        """`was_weighed`: whether this epoch began by weighing an assignment."""
        self._view, self._layout, self._members = view, layout, view.cluster.members
        self._can_reassign = range_assignment.can_reassign(view)
        if self._can_reassign and layout.epoch == view.epoch.number:
            self._members.speeds.paces.clear()  # An earlier job's foretell too little.
        self._slices = Counter[Member]()
        for node, size in zip(view.blocks, layout.layer_sizes[layout.problem.slice_mode], strict=False):
            self._slices[node] += size
        self._accepted = self._unevenness([]) if was_weighed else 1.0
        """A placing that left so much, as for want of memory, would leave it again."""
        self._can_join = not was_weighed and len(self._slices) < len(view.blocks)
        doubled = sum(self._slices[node] for node, count in Counter(view.blocks).items() if count > 1)
        few = range_assignment.FEW_SLICES * self._slices.total()
        self._is_slight = outlives_epochs(layout.problem) and 0 < doubled <= few
        """Then second blocks must first have cost as much as the pause in which they would be handed out."""
        self._known = {node for node in view.usable if not self._members.is_slow(node)} | {*view.workers}
        self._is_preparing = False
        self._uneven_steps, self._lost_s = 0, 0.0
        self._stepped = Signal()

    async def before_training(self) -> None:
        """Where a move is dear, only the steps can tell whether a warm start has enough of them left."""
        is_in_doubt = self._layout.problem.warm and fixed_cost_s(self._view) > COST_S
        if self._gain() >= range_assignment.LEAST_GAIN and not (self._is_slight or is_in_doubt):
            await self._end_epoch()

    async def beside_training(
        self, paused: asyncio.Event, assigned: range_assignment.Assignment | None
    ) -> None:
        await first(paused.wait(), self._keep_timing(), self._prepare_newcomers(assigned))
        await self._end_epoch()

    def is_assignment_due(self, controller: Controller, tally: Tally) -> bool:
        """Whether the periods that are left after this step would gain more than an assignment costs.

        Paces come and go, so an assignment for them alone waits until they have cost as much.
        """
        usual_s = tally.typical.passes * tally.typical.pass_seconds
        is_uneven = USUAL_PACES[0] * tally.longest_s > usual_s or bool(controller.stragglers())
        self._uneven_steps = self._uneven_steps + 1 if is_uneven or self._members.speeds.paces else 0
        self._stepped.notify()
        visited = sum(entries for entries, _ in tally.work.values())
        pass_s = usual_s * self._layout.problem.totals.nnz / max(visited, 1)
        is_ending = controller.plan.final or controller.plan.closes or not controller.plan.passes
        periods = 1 + math.log(max(controller.status().get("residual", math.inf), 1), FALL_A_PERIOD)
        self._view.passes_left = 1 if is_ending else 1 + periods
        self._view.pass_s = controller.status().get("pass_seconds", 0.0)
        if (gain := self._gain()) < range_assignment.LEAST_GAIN:
            return False
        saving_s = (1 - 1 / gain) * tally.longest_s
        self._lost_s += saving_s
        if self._is_preparing or is_ending:
            return False
        if self._newcomers() or (self._can_join and not self._is_slight):
            return periods * saving_s > COST_PASSES[True] * pass_s + fixed_cost_s(self._view)
        return min(periods * saving_s, self._lost_s) > COST_PASSES[False] * pass_s + fixed_cost_s(self._view)

    def _gain(self) -> float:
        """How many times as fast the slowest node's periods would be in another epoch."""
        if not self._can_reassign or (range_assignment.is_put_off(self._view, self._layout)):
            return 1.0
        return max(
            self._unevenness(self._newcomers()) / self._accepted, range_assignment.LEAST_GAIN * self._can_join
        )

    def _unevenness(self, idle: list[Member]) -> float:
        pace, slices = functools.partial(range_assignment.pace_of, self._view), self._slices
        nodes = [*slices, *idle][: max(len(slices), range_assignment.most_workers(self._layout))]
        return (
            max(size / pace(node) for node, size in slices.items()) * sum(map(pace, nodes)) / slices.total()
        )

    def _newcomers(self) -> list[Member]:
        new = set(self._members.usable()).difference(self._known, self._members.speeds.unheard)
        return sorted((n for n in new if n.works and not self._members.is_slow(n)), key=lambda n: n.id)

    async def _end_epoch(self) -> Never:
        writer = self._view.writer
        await writer.write(lambda record: writer.noted(record, "moving work to other nodes"))
        raise Recover

    async def _prepare_newcomers(self, assigned: range_assignment.Assignment | None) -> None:
        def are_worth_it() -> bool:
            return (
                self._can_reassign and bool(self._newcomers()) and self._gain() >= range_assignment.LEAST_GAIN
            )

        await self._members.changed.until(are_worth_it)
        self._is_preparing, new, fetched = True, list[Member](), Holdings()
        while len(new) < len(self._newcomers()):
            while len(new) < len(new := self._newcomers()):
                await asyncio.sleep(JOINING_S)
            await prefetch(self._view, assigned, new, fetched)
        self._is_preparing = False
        await asyncio.Future()

    async def _keep_timing(self) -> Never:
        """Nodes on one computer share its processors, so none has a pace of its own."""
        view, kept = self._view, self._members.speeds.paces
        matters = self._can_reassign and not fail_together(node.address for node in view.blocks)
        while True:
            await self._stepped.until(lambda: matters and self._uneven_steps >= UNEVEN_STEPS)
            told = await view.each(view.blocks, lambda _: GetPace(view.epoch))
            self._uneven_steps, paces = 0, {node: pace for node, pace in told.items() if pace}
            for node in [node for node in kept if node in paces or not self._members.is_alive(node)]:
                del kept[node]
            usual = statistics.median(paces.values()) if paces else 1.0
            least, most = (usual * each for each in USUAL_PACES)
            kept |= {node: pace / usual for node, pace in paces.items() if not least <= pace <= most}
