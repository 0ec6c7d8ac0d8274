"""An epoch's care for slow machines: measuring them, and giving their late calls to others as well."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.peers import Caller, ask
from elastic_cp.protocol.core.ports import Member, fail_together
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import every, first, now
from elastic_cp.protocol.epochs.view import View, some
from elastic_cp.protocol.nodes import speeds
from elastic_cp.protocol.nodes.heartbeats import TICK_S
from elastic_cp.protocol.nodes.messages import GetSpeed

T = TypeVar("T")

ASK_EVERY_S, ASK_EVERY_S_A_NODE = 0.5, 0.004
TRIAL_S = 0.25
"""Over two of the periods in which a container's share of the processors is dealt out."""
COMPARED_MACHINES = 3
LATE_S = 1.0

log = logging.getLogger(__name__)


async def keep_measuring(view: View) -> None:
    """Never returns. Nodes on one computer share its processors, so none is slow by itself."""
    members = view.cluster.members
    if fail_together(node.address for node in view.usable):
        await asyncio.Future()
    gap_s = max(ASK_EVERY_S, ASK_EVERY_S_A_NODE * len(view.members))
    while True:
        await asyncio.sleep(gap_s)
        found, late = await _speeds(view.down, view.members, 0.0, gap_s)
        members.speeds.note(found, members.clock)
        doubted = {node.machine for node in members.usable() if lags(view, node)}
        if len(late) == 1:  # It may be too slow to answer in time. If several are, the cause is the load.
            doubted |= late
        due = [machine for machine in sorted(doubted) if members.speeds.begin_trial(machine, members.clock)]
        try:
            if due:
                await _judge(view, due)
        except asyncio.CancelledError:
            for machine in due:
                members.speeds.cancel_trial(machine)
            raise


async def _judge(view: View, machines: list[str]) -> None:
    """A machine must fail two trials, since another program may have had its cores during one."""
    members, shares = view.cluster.members, await _try(view, machines)
    if failed := sorted(speeds.judged(members.slow, shares).keys() - members.slow.keys()):
        shares = {name: shares[name] for name in shares if name not in failed} | await _try(view, failed)
    members.set_slow(speeds.judged(members.slow, shares))


async def _try(view: View, machines: list[str]) -> dict[str, float]:
    """All of a machine's nodes at once, as in a job, beside those of a few others."""
    members = view.cluster.members
    groups = placement.by_machine([node for node in members.usable() if node.works])
    others = [nodes for nodes in groups if nodes[0].machine not in (*machines, *members.slow)]
    compared = others[:: math.ceil(len(others) / COMPARED_MACHINES) or 1]
    nodes = [node for own in groups for node in own if own in compared or node.machine in machines]
    log.info("trying the speed of %s", some(machines))
    found, _ = await _speeds(view.cluster.peers, nodes, TRIAL_S, members.patience_s)
    usual = {node: found.pop(node) for node in list(found) if node.machine not in machines}
    has_enough = len({node.machine for node in usual}) >= speeds.LEAST_MACHINES - 1
    return speeds.shares(found, usual) if has_enough else {}


async def _speeds(
    caller: Caller, nodes: Sequence[Member], trial_s: float, timeout_s: float
) -> tuple[dict[Member, float], set[str]]:
    """With the machines that did not answer in time."""
    request, due_at, late = GetSpeed(trial_s), now() + timeout_s, set[str]()

    async def speed_of(node: Member) -> float | None:
        speed = await ask(caller, node.address, request, timeout_s + TICK_S / 10)
        if now() >= due_at:
            late.add(node.machine)
        return speed

    found = zip(nodes, await every(map(speed_of, nodes)), strict=True)
    return {node: speed for node, speed in found if speed is not None}, late


def lags(view: View, node: Member) -> bool:
    """Lateness alone would be no ground, since its cause may be a full link, to which a second call adds."""
    members = view.cluster.members
    return members.is_slow(node) or members.speeds.lags(node.machine, members.clock)


async def twice_if_late(
    view: View,
    node: Member,
    sources: Sequence[Source],
    call: Callable[[Member], Awaitable[T]],
) -> T:
    """Calls the node, and another reader of the sources too if it lags. The first answer stands."""

    def can_stand_in(other: Member) -> bool:
        troubled = ({*view.hung, *view.blind.faults}, *view.blind.machines.values())
        if lags(view, other) or any(other.machine in machines for machines in troubled):
            return False
        return all(not s.upload and (s.machines is None or other.machine in s.machines) for s in sources)

    async def again() -> T:
        await asyncio.sleep(LATE_S)
        while not (lags(view, node) and (others := list(filter(can_stand_in, view.workers)))):
            await asyncio.sleep(TICK_S)
        other = others[next(view.second_calls) % len(others)]
        log.info("job %s: %s lags, so %s does its task too", view.epoch.job, node.id, other.id)
        return await call(other)

    return await first(call(node), again())
