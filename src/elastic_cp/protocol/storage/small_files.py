"""Saving and reading one small file by itself, outside of any epoch's replica holders."""

import zlib
from collections.abc import Sequence
from typing import TYPE_CHECKING

from elastic_cp.model.block import Array
from elastic_cp.protocol.core import placement, stored_format
from elastic_cp.protocol.core.peers import Caller, ask
from elastic_cp.protocol.core.ports import Member, Refused, Unreachable
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import Scope, every, first_found
from elastic_cp.protocol.nodes.heartbeats import Probe
from elastic_cp.protocol.storage.messages import Get, Put, ReplicaHolder
from elastic_cp.protocol.storage.replication import SAVED_AT_COPIES, replicate

if TYPE_CHECKING:
    from elastic_cp.protocol.nodes.membership import Membership

PROBE_S = 2.0


async def save(
    caller: Caller, members: "Membership", name: str, data: Array, *, one_will_do: bool = False
) -> Stored:
    """For the leader. Returns once the file is durable on two machines, and the repair makes a third copy."""
    usable, checksum = placement.spread(members.usable()), stored_format.checksum(data)
    turn = zlib.crc32(name.partition("/")[0].encode()) % max(1, len(usable))
    own = [
        each
        for node in usable[turn : turn + 1]
        for each in (node, *placement.replica_holders(usable)[node.id])
    ]
    by_machine: dict[str, Member] = {}
    for node in (*own, *usable):
        by_machine.setdefault(node.machine, node)
    nodes, holders, scope = (
        {ReplicaHolder.of(node): node for node in by_machine.values()},
        list[str](),
        Scope(),
    )

    async def send(replica_holder: ReplicaHolder) -> bool:
        await caller.call(replica_holder.address, Put(replica_holder.incarnation, name, checksum, data))
        return True

    async def put(replica_holder: ReplicaHolder) -> None:
        if not await members.while_alive(nodes[replica_holder], send(replica_holder)):
            raise Unreachable("no answer")
        holders.append(replica_holder.id)

    try:
        while True:
            await replicate(put, list(nodes), placement.copy_count(usable), scope)
            if await are_unchanged(caller, [each for each in nodes.values() if each.id in holders]):
                break
            holders.clear()
    except Refused:
        if not (one_will_do and holders):
            raise
    finally:
        scope.close()
    return Stored(checksum, len(data), tuple(dict.fromkeys(holders)))


async def are_unchanged(caller: Caller, holders: Sequence[Member]) -> bool:
    """Whether two still run as they did. One that has restarted may have lost its copy before the other's."""
    answers = await every(ask(caller, node.address, Probe(), PROBE_S) for node in holders)
    pairs = zip(holders, answers, strict=True)
    return sum(bool(now and now.incarnation == then.incarnation) for then, now in pairs) >= SAVED_AT_COPIES


async def read(
    caller: Caller, nodes: Sequence[Member], name: str, stored: Stored, timeout_s: float
) -> Array | None:
    """From its holders among the nodes, all at once, or else from any other. None if none has it in time."""

    async def get(node: Member) -> Array | None:
        data = await ask(caller, node.address, Get(name, stored.checksum), timeout_s)
        return data if data is not None and stored_format.checksum(data) == stored.checksum else None

    for are_holders in (True, False):
        asked = [node for node in nodes if (node.id in stored.holders) == are_holders]
        if asked and (data := await first_found(map(get, asked))) is not None:
            return data
    return None
