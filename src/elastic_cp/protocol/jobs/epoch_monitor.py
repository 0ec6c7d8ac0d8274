"""Ends an epoch when another view would do better, and shows in the ledger whatever holds the job up."""

import asyncio
import math
from collections import Counter
from collections.abc import Awaitable

from elastic_cp.protocol.assignment.range_assignment import can_reassign, is_put_off, keeps_failing
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.tasks import first, now
from elastic_cp.protocol.epochs import durability, fallbacks
from elastic_cp.protocol.epochs.stalls import LOOK_EVERY_S, Stalls
from elastic_cp.protocol.epochs.stragglers import keep_measuring
from elastic_cp.protocol.epochs.view import (
    Recover,
    View,
    some,
)
from elastic_cp.protocol.jobs import evacuation
from elastic_cp.protocol.jobs.attempt import Attempt
from elastic_cp.protocol.nodes.heartbeats import TICK_S
from elastic_cp.protocol.nodes.membership import SPARE_AFTER_S

CUT_SHOWN_AFTER_S = 0.5
NOTICE_USED_S = 8.0
"""A large fit stays so long on stopping machines, while their files are copied. It may end by then."""


class Watch:
    def __init__(self, stalls: Stalls) -> None:
        self._stalls = stalls
        self._shown: tuple[str, set[object]] | None = None
        """What holds the job up, and the nodes or cuts that it names. It outlasts an epoch."""

    async def over(self, attempt: Attempt, *work: Awaitable[None]) -> None:
        leaving = (
            _leave_for_a_better_view(attempt),
            _leave_stragglers(attempt.view),
            self._leave_for_room(attempt),
        )
        await first(*work, *leaving, self._show_state(attempt), keep_measuring(attempt.view))

    async def _leave_for_room(self, attempt: Attempt) -> None:
        """Training goes on while a version is refused, so the epoch ends only for other disks."""
        view = attempt.view
        while True:
            await view.changed.wait(1.0)
            if attempt.training and view.obstacle:
                room = await fallbacks.measure(view.down, view.cluster.members)
                if view.obstacle and view.turn_to(room):
                    self._stalls.note(view.obstacle, fallbacks.on_two_machines(room))
                    raise Recover(view.obstacle)
                await asyncio.sleep(LOOK_EVERY_S)

    async def _show_state(self, attempt: Attempt) -> None:
        view = attempt.view
        while True:
            reason = self.holdup(attempt)
            if reason is not None:
                await view.writer.set_state("stalled", reason)
            elif view.state != "stalled":
                await view.writer.set_state(view.state)
            await view.changed.wait(TICK_S)

    def holdup(self, attempt: Attempt) -> str | None:
        """The reason stays as it is for as long as it is true, also when more nodes join in."""
        view, members = attempt.view, attempt.view.cluster.members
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
        if view.silent_disks and not view.obstacle:
            return f"no answer from the disk of {some(view.silent_disks)}"
        overdue = attempt.training.versions.overdue() if attempt.training else None
        return view.obstacle or overdue or self._stalls.expected(view)


async def _leave_for_a_better_view(attempt: Attempt) -> None:
    """At once if this one is in trouble. For a mere gain, only when little is lost by it.

    A search loses nothing, since its trials outlive the epoch. Training waits for a save. For new nodes that
    is one that is due anyway, since a fit that ends sooner would gain nothing from them. A drained node is
    not left before the blocks are stored, since it may have their input.
    """
    view, members, writer = attempt.view, attempt.view.cluster.members, attempt.view.writer
    wanted_at = stays_until = math.inf
    readers = set(view.members).difference(view.usable)
    while True:
        if lost := [node for node in view.members if not members.is_alive(node)]:
            raise Recover(f"lost {_described(view, lost)}")
        usable, training = members.usable(), attempt.training
        has_changed, drained = usable != view.usable, set(filter(members.roster.is_drained, view.members))
        drained.update(filter(members.is_aside, readers))  # They too are there only for their input.
        aside = [node for node in view.members if members.is_aside(node) and node not in drained]
        if aside and (has_changed or not set(aside) <= set(usable)):
            raise Recover(f"set aside {_described(view, aside)}")
        if has_changed and training and view.obstacle:
            raise Recover(view.obstacle)
        if drained:
            has_others = len({node.machine for node in usable}) >= 2
            # A drain waits for the next save, which the drained machine may be holding up.
            holdup = training and (view.obstacle or training.versions.overdue())
            if holdup and has_others and drained.intersection(view.share.replica_holders):
                raise Recover(holdup)
            # Nobody is set aside for a cut of which one end is drained.
            cuts = (pair for pair in members.cuts(members.patience_s) if set(pair) <= set(view.members))
            if has_others and (cut_off := [end for pair in cuts for end in pair if end in drained]):
                raise Recover(f"set aside {_described(view, cut_off[:1])}")
            has_notice = all(node.incarnation in members.roster.leaving for node in drained)
            stays_until = min(stays_until, now() + NOTICE_USED_S * (has_notice and can_reassign(view)))
            is_better = has_others and evacuation.is_past_input(writer.record) and now() >= stays_until
        else:
            is_better = has_changed and _gains(view, usable)
        is_free = has_changed and bool(training and training.steps.would_go_on) and _relieves(view, usable)
        if is_free or (
            is_better and (attempt.is_searching or (training and training.steps.saved_at > wanted_at))
        ):
            await writer.write(lambda record: writer.noted(record, "moving work to other nodes"))
            raise Recover
        if is_better and training:
            wanted_at = min(wanted_at, now())
            if drained:
                training.versions.hurry()
        await members.changed.wait(TICK_S)


async def _leave_stragglers(view: View) -> None:
    members, writer, slow_from = view.cluster.members, view.writer, math.inf
    while True:
        slow_from = min(slow_from, now()) if evacuation.slow_workers(view) else math.inf
        if why := evacuation.why_move(view, max(0.0, now() - slow_from)):
            break
        await members.changed.wait(TICK_S if members.slow else None)
    if silent := [
        node for node in members.silent_for(SPARE_AFTER_S) if node in evacuation.slow_workers(view)
    ]:
        raise Recover(f"no answer from {_described(view, silent)}")  # It may as well be paused or cut off.
    await writer.write(lambda record: writer.noted(record, f"moving work to other nodes, since {why}"))
    raise Recover


def _gains(view: View, usable: list[Member]) -> bool:
    """Whether new nodes could ease the busiest, or keep a third copy, or one in a second zone."""
    layout = view.writer.record.layout
    is_movable = layout is not None and evacuation.are_stored(layout)
    best = math.ceil(len(view.blocks) / max(1, sum(node.works for node in usable)))
    eases = (
        is_movable and len(usable) > len(view.usable) and best < max(Counter(view.blocks).values(), default=0)
    )
    return (eases and not keeps_failing(view)) or durability.can_be_raised(view)


def _relieves(view: View, usable: list[Member]) -> bool:
    """Whether new nodes can take the second blocks that a failure has given to others."""
    layout, members = view.writer.record.layout, view.cluster.members
    if not (
        layout and is_put_off(view, layout) and (layout.grid.in_hash_order or evacuation.are_stored(layout))
    ):
        return False
    new = set(usable).difference(view.usable, members.speeds.unheard)
    count = len(view.workers) + sum(node.works and not members.is_slow(node) for node in new)
    return len(view.workers) < len(view.blocks) <= count


def _described(view: View, nodes: list[Member]) -> str:
    shards = [shard for shard, owner in enumerate(view.owners) if owner in nodes]
    return some([node.id for node in nodes]) + (f" (shard {some(shards)})" if shards else "")
