"""An epoch's care for slow machines: measuring them, and giving their late calls to others as well."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from msgspec.structs import replace

from elastic_cp.protocol.core import placement, tree
from elastic_cp.protocol.core.peers import Caller, ask
from elastic_cp.protocol.core.ports import Member, fail_together
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import abandon, both, every, first, now
from elastic_cp.protocol.core.tree_calls import outcomes
from elastic_cp.protocol.epochs.view import View, some
from elastic_cp.protocol.nodes import speeds
from elastic_cp.protocol.nodes.heartbeats import TICK_S, Probe
from elastic_cp.protocol.nodes.messages import EndWork, EnterSlow, GetSpeed

T = TypeVar("T")

ASK_EVERY_S, ASK_EVERY_S_A_NODE = 0.5, 0.004
TRIAL_S = 0.25
"""Over two of the periods in which a container's share of the processors is assigned out."""
COMPARED_MACHINES = 3
PLAINLY_LATE = {False: 6, True: 4}
"""Of the time that the others take over a trial, by whether the machine was late before it."""
PAUSE_S = 2.25
"""A machine that stands still for less is waited for, since leaving it costs more."""
HANDING_OVER_S = 5.0
"""A leader that has just turned slow hands over the sooner, the less else it does."""
LATE_S = 1.0
TRY_AGAIN_S = 2.0
"""For a machine that lags in a loaded job, where no wait for a disk explains that."""
SHUNNED_BELOW, MOST_SHUNNED = 0.75, 1 / 32
"""Shares of the usual speed, and of the workers."""

log = logging.getLogger(__name__)


async def keep_measuring(view: View) -> None:
    """Never returns. Nodes on one computer share its processors, so none is slow by itself."""
    if fail_together(node.address for node in view.usable):
        await asyncio.Future()
    await every([_end_work_that_was_left(view), _measure(view), _measure_the_leader(view)])


async def _end_work_that_was_left(view: View) -> None:
    members, request = view.cluster.members, EndWork(view.epoch.job, view.epoch.number)
    left = (node for node in members.alive() if members.is_slow(node) and node not in view.workers)
    await every(ask(view.cluster.peers, node.address, request, members.patience_s) for node in left)


async def _measure_the_leader(view: View) -> None:
    """A starved leader would take many seconds over a trial. Once no input is read, two readings will do."""
    members, host, last = view.cluster.members, view.cluster.host, 1.0
    while not members.is_slow(host.me):
        await asyncio.sleep(ASK_EVERY_S / 2)
        if view.writer.record.layout and (speed := host.speed(0.0)) is not None:
            members.speeds.note({host.me: speed}, members.clock)
            lagged, last = last < speeds.SLOW_SHARE, members.speeds.latest.get(host.me.machine, 1.0)
            if lagged and last < speeds.PLAINLY_SLOW:
                await _name(view, {host.me.machine: last})


async def _measure(view: View) -> None:
    members = view.cluster.members
    gap_s = max(ASK_EVERY_S, ASK_EVERY_S_A_NODE * len(view.members))
    while True:
        await asyncio.sleep(gap_s)
        if not members.speeds.begin_asking(view.members, now(), 0.9 * gap_s):
            continue
        found, late = await _speeds(view.down, view.members, 0.0, gap_s)
        if 1 < len(late) <= len({node.machine for node in view.members}) / 4:
            # Replies come up the tree together, so one machine may hold up its group's.
            group = [node for node in view.members if node.machine in late]
            _, late = await _speeds(view.cluster.peers, group, 0.0, ASK_EVERY_S)
        members.speeds.note(found, members.clock)
        doubted = {node.machine for node in members.usable() if lags(view, node)}
        if len(late) == 1:  # It may be too slow to answer in time. If several are, the cause is the load.
            doubted |= late
            members.speeds.unheard.update(node for node in view.members if node.machine in late)
        doubted |= {node.machine for node in members.speeds.unheard if members.is_usable(node)}
        due = [machine for machine in sorted(doubted) if _begin_trial(view, machine)]
        try:
            if due:
                await _judge(view, due, PLAINLY_LATE[late.issuperset(due)])
        except asyncio.CancelledError:
            for machine in due:
                members.speeds.cancel_trial(machine)
            raise


def _begin_trial(view: View, machine: str) -> bool:
    members = view.cluster.members
    if now() < members.speeds.leader_slow_at + HANDING_OVER_S:
        return False
    is_pressing = view.writer.record.layout and machine not in members.slow
    return members.speeds.begin_trial(
        machine, members.clock, TRY_AGAIN_S if is_pressing else speeds.TRY_EVERY_S
    )


async def _judge(view: View, machines: list[str], patience: float) -> None:
    """A machine must fail two trials, or one plainly, since another program may briefly take its cores."""
    members, shares = view.cluster.members, await _try(view, machines, patience)
    failed = sorted(speeds.judged(members.slow, shares).keys() - members.slow.keys())
    if failed := [name for name in failed if shares[name] > speeds.PLAINLY_SLOW]:
        shares = {name: shares[name] for name in shares if name not in failed} | await _try(
            view, failed, patience
        )
    await _name(view, shares)


async def _name(view: View, shares: dict[str, float]) -> None:
    members, me = view.cluster.members, view.cluster.host.me
    was_slow = members.is_slow(me)
    members.speeds.unheard = {node for node in members.speeds.unheard if node.machine not in shares}
    members.set_slow(speeds.judged(members.slow, shares))
    if not was_slow and me in view.cluster.allocation.passed_over(view.epoch.job):
        members.speeds.leader_slow_at, request = now(), EndWork(view.epoch.job, view.epoch.number + 1)
        own = (node for node in view.workers if node.machine == me.machine)
        ending = (ask(view.cluster.peers, node.address, request, members.patience_s) for node in own)
        await both(_have_it_entered(view), every(ending))


async def _have_it_entered(view: View) -> None:
    """In the roster, which the leader waits for before it hands over."""
    members, me = view.cluster.members, view.cluster.host.me
    in_line = set(tree.grow(members.known(), members.alive()).children(None))
    quick = min(members.usable(), key=lambda node: (members.is_slow(node), node.address not in in_line))
    request = EnterSlow(me.machine, members.slow[me.machine], view.cluster.term)
    if await ask(view.cluster.peers, quick.address, request, members.patience_s):
        members.roster = replace(members.roster, slow=members.roster.slow | {me.machine: request.share})
        members.changed.notify()


async def _try(view: View, machines: list[str], patience: float) -> dict[str, float]:
    """All of a machine's nodes at once, as in a job, beside those of a few others."""
    members = view.cluster.members
    groups = placement.by_machine([node for node in members.usable() if node.works])
    others = [nodes for nodes in groups if nodes[0].machine not in (*machines, *members.slow)]
    compared = others[:: math.ceil(len(others) / COMPARED_MACHINES) or 1]
    nodes = [node for own in groups for node in own if own in compared or node.machine in machines]
    log.info("trying the speed of %s", some(machines))
    began, found, shares = now(), dict[Member, float](), dict[str, float]()

    async def run(*, are_doubted: bool) -> None:
        async def on(node: Member) -> None:
            found.update((await _speeds(view.cluster.peers, [node], TRIAL_S, members.patience_s))[0])

        await every(on(node) for node in nodes if (node.machine in machines) == are_doubted)

    async def awake_from() -> float:
        """When the last of them answered a question that takes no work. The silent do not count."""

        async def of(node: Member) -> float:
            is_awake = await ask(view.cluster.peers, node.address, Probe(), PAUSE_S - ASK_EVERY_S)
            return now() if is_awake else began

        return max(await every(of(own[0]) for own in groups if own[0].machine in machines), default=began)

    doubted, awake = asyncio.ensure_future(run(are_doubted=True)), asyncio.ensure_future(awake_from())
    try:
        await run(are_doubted=False)
        # A move is cheap for a change that writes or a fit that is not reading. A starved node answers late.
        cheap_in = ("build",) if view.spec.change else ("list", "survey")
        moves_cheaply = view.writer.record.layout or view.writer.phase in cheap_in
        is_pressing = moves_cheaply and not members.slow.keys() >= set(machines)
        usual_s = now() - began
        await asyncio.wait([doubted], timeout=usual_s * (patience - 1) if is_pressing else None)
        if not doubted.done():  # One that was paused has begun late.
            await asyncio.wait([doubted], timeout=max(0.0, await awake + 2 * usual_s - now()))
        if not doubted.done():
            shares = dict.fromkeys(machines, speeds.UNANSWERED)
        elif now() - began >= members.patience_s:  # A node that is only paused has been given up by now.
            silent = (node for node in nodes if node not in found and members.is_alive(node))
            shares = {node.machine: speeds.UNANSWERED for node in silent if node.machine in machines}
    finally:
        abandon(doubted)
        abandon(awake)
    usual = {node: found.pop(node) for node in list(found) if node.machine not in machines}
    has_enough = len({node.machine for node in usual}) >= speeds.LEAST_MACHINES - 1
    return shares | speeds.shares(found, usual) if has_enough else {}


async def _speeds(
    caller: Caller, nodes: Sequence[Member], trial_s: float, timeout_s: float
) -> tuple[dict[Member, float], set[str]]:
    """With the machines that did not answer in time."""
    request, addresses = GetSpeed(trial_s), [node.address for node in nodes]
    found = await outcomes(caller, addresses, request, timeout_s)
    late = {node.machine for at, node in enumerate(nodes) if at not in found}
    return {node: speed for at, node in enumerate(nodes) if (speed := found.get(at)) is not None}, late


def slowest(view: View) -> tuple[str, ...]:
    """The addresses of a few workers that have been well below the usual speed.

    Passing on the rows of others goes before a node's own reading, and would leave them none of their core.
    """
    usual = view.cluster.members.speeds.usual
    slow = [node for node in view.workers if usual.get(node.machine, 1.0) < SHUNNED_BELOW]
    slow.sort(key=lambda node: usual[node.machine])
    return tuple(node.address for node in slow[: int(MOST_SHUNNED * len(view.workers))])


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
