"""What a machine does when it is told to stop: its nodes are drained for as long as they still run."""

import asyncio
import contextlib
from collections.abc import Sequence

from msgspec.structs import replace

from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core.folders import Declaration, Finding
from elastic_cp.protocol.core.ports import Host, Member
from elastic_cp.protocol.core.records import Mounts, Roster
from elastic_cp.protocol.core.tasks import both
from elastic_cp.protocol.jobs.messages import ListNodes, NodeStatus, Nudge
from elastic_cp.protocol.nodes.messages import Leave

SILENCE_S = 3.0
"""Without the ledger or a leader nothing is handed over, as when all machines stop together."""
LOOK_EVERY_S = 0.2


async def leave(host: Host, request: Leave) -> list[str]:
    control, own = Control(host.network, host.ledger), request.nodes
    in_the_way = ["no leader answers"]
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(request.grace_s):
            while True:
                nodes = await asyncio.wait_for(_announce(control, own), SILENCE_S)
                if len({node.member.machine for node in nodes if node.alive and not node.drained}) < 2:
                    return ["fewer than two machines stay"]
                if not (heard := [node for node in nodes if node.alive and node.member in own]):
                    return ["the leader does not hear this machine"]
                if not (in_the_way := list(heard[0].in_the_way)):
                    break
                await asyncio.sleep(LOOK_EVERY_S)
            await asyncio.wait_for(_sign_out(control, own, host.declared), SILENCE_S)
    return in_the_way


async def _announce(control: Control, own: Sequence[Member]) -> list[NodeStatus]:
    """All nodes, from a leader that knows that these are leaving."""

    def change(roster: Roster) -> Roster:
        return replace(roster, leaving=_with(roster.leaving, own))

    while True:
        if (nodes := await control.ask_leader(ListNodes())) is None:
            await asyncio.sleep(LOOK_EVERY_S)
        elif all(node.drained for node in nodes if node.alive and node.member in own):
            return nodes
        else:
            await control.registry.update_roster(change)
            await control.ask_leader(Nudge())


async def _sign_out(control: Control, own: Sequence[Member], declared: Declaration) -> None:
    """Lets the leader forget the machine, unless it keeps the ledger or may have input of its own."""
    machine = own[0].machine
    record, mounts = await both(control.registry.folders(), control.registry.mounts(machine))
    may_have_input = any(machine in finding.strangers for finding in record.findings.values()) or any(
        machine in folder.on
        or (folder.is_assumed and not record.findings.get(folder.path, Finding()).is_proven)
        for folder in declared.changed_by(record.changes).folders
    )
    if not (may_have_input or mounts != Mounts() or own[0].on_ledger_host):
        await control.registry.update_roster(lambda roster: replace(roster, left=_with(roster.left, own)))


def _with(incarnations: tuple[str, ...], nodes: Sequence[Member]) -> tuple[str, ...]:
    return tuple(sorted({*incarnations, *(node.incarnation for node in nodes)}))
