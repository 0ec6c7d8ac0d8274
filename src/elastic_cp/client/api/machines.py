"""Each machine's memory, disk and speed, as its nodes tell them."""

import asyncio
from collections import defaultdict

import msgspec

from elastic_cp.client.wording import in_natural_order
from elastic_cp.protocol.access.control import ASK_TIMEOUT_S, PROBES_AT_ONCE, Control
from elastic_cp.protocol.core import distance
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.tasks import both, every, now
from elastic_cp.protocol.jobs.messages import NodeStatus
from elastic_cp.protocol.nodes.usage import GetUsage, Usage

NEARLY_FULL = 0.9
ALL_ASKED_S = 4.0


class Machine(msgspec.Struct, frozen=True, kw_only=True):
    """A figure is None where its running nodes did not all answer."""

    name: str
    zone: str | None
    nodes: int
    nodes_alive: int
    slow: float | None
    """Its share of the others' speed, if it has been found slow."""
    memory_bytes: int
    """That its nodes may use."""
    memory_used_bytes: int | None
    disk_bytes: int | None
    disk_free_bytes: int | None
    """Of the fullest disk that its nodes use."""

    @property
    def is_nearly_full(self) -> bool:
        return (self.disk_free_bytes or 0) < (1 - NEARLY_FULL) * (self.disk_bytes or 0)


async def machines(control: Control) -> list[Machine]:
    """Those that are down come first, then those that lack a node, are slow, or have a nearly full disk."""
    nodes, roster = await both(control.nodes(), control.registry.roster())
    turns, deadline = asyncio.Semaphore(PROBES_AT_ONCE), now() + ALL_ASKED_S

    async def usage_of(node: NodeStatus) -> Usage | None:
        async with turns:
            left_s = min(ASK_TIMEOUT_S, deadline - now())
            is_asked = node.alive and left_s + distance.allowance_s(ALL_ASKED_S) > 0
            return await ask(control.network, node.member.address, GetUsage(), left_s) if is_asked else None

    by_name = defaultdict(list)
    for node, usage in zip(nodes, await every(map(usage_of, nodes)), strict=True):
        by_name[node.member.machine].append((node, usage))
    return sorted((_machine(name, own, roster.slow.get(name)) for name, own in by_name.items()), key=_place)


def _machine(name: str, nodes: list[tuple[NodeStatus, Usage | None]], slow: float | None) -> Machine:
    alive, usages = sum(node.alive for node, _ in nodes), [usage for _, usage in nodes if usage]
    fullest = min(usages, key=lambda each: each.free_bytes) if alive and len(usages) == alive else None
    return Machine(
        name=name,
        zone=nodes[0][0].member.zone or None,
        nodes=len(nodes),
        nodes_alive=alive,
        slow=slow,
        memory_bytes=sum(node.member.memory_bytes for node, _ in nodes),
        memory_used_bytes=sum(each.resident_bytes for each in usages) if fullest else None,
        disk_bytes=fullest.disk_bytes if fullest else None,
        disk_free_bytes=fullest.free_bytes if fullest else None,
    )


def _place(machine: Machine) -> tuple[object, ...]:
    troubles = not machine.nodes_alive, machine.nodes_alive < machine.nodes, machine.slow is not None
    return *(not each for each in (*troubles, machine.is_nearly_full)), in_natural_order(machine.name)
