"""Where a job's copies go when the disks of its own nodes refuse them.

A node tries only a few replica holders, all within the job's share. After a refusal every usable node is
asked for its room, and the next epoch takes in some that have most, as further replica holders.
"""

import heapq
import itertools
from collections.abc import Mapping, Sequence

from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.peers import Caller, ask
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.core.zones import Domain, Topology
from elastic_cp.protocol.epochs.messages import GetRoom
from elastic_cp.protocol.nodes.membership import Membership

LEAST_ROOM_BYTES = 1 << 20
"""A full disk often has a little left."""

Room = Mapping[Member, int]
"""Each node's free bytes."""


async def measure(caller: Caller, members: Membership) -> Room:
    nodes = members.usable()
    free = await every(ask(caller, node.address, GetRoom(), members.patience_s) for node in nodes)
    return {node: its or 0 for node, its in zip(nodes, free, strict=True)}


def has_grown(room: float, before: float) -> bool:
    return room > 2 * before + LEAST_ROOM_BYTES


def on_two_machines(room: Room) -> int:
    """The room that two failure domains each have on some machine."""
    topology, most = Topology(room.keys()), dict[Domain, int]()
    for node, free in room.items():
        most[topology.domain(node)] = max(free, most.get(topology.domain(node), 0))
    return min(heapq.nlargest(2, [0, 0, *most.values()]))


def choose(room: Room, workers: Sequence[Member], had: Sequence[Member]) -> list[Member]:
    """One node on each of as many machines as `workers` have, since all their files may have to go there.

    Those that the job `had` stay for as long as they are among the roomy, so that noise changes nothing.
    """
    if (most := on_two_machines(room)) < LEAST_ROOM_BYTES:
        return []
    roomy = [nodes[0] for nodes in placement.by_machine([node for node in room if 2 * room[node] >= most])]
    roomy.sort(key=lambda node: (node not in had, -room[node]))
    count = max(placement.STAND_IN_REPLICA_HOLDERS, len({node.machine for node in workers}))
    return sorted(placement.Outsiders(roomy).added_to(roomy[:count]), key=lambda node: node.id)


def replica_holders(
    nodes: Sequence[Member], known: Sequence[Member], fallback_nodes: Sequence[Member], topology: Topology
) -> dict[str, list[Member]]:
    """Each node's usual replica holders among `nodes`, and then a few of the fallback nodes, which take
    turns.
    """
    chosen, turns = placement.replica_holders(nodes, known, topology), itertools.cycle(fallback_nodes)
    outsiders = placement.Outsiders(fallback_nodes)
    for node in nodes if fallback_nodes else ():
        tried = {each.machine for each in (node, *chosen[node.id])}
        offered = list(itertools.islice(turns, min(len(fallback_nodes), placement.STAND_IN_REPLICA_HOLDERS)))
        chosen[node.id] += [
            fallback_node
            for fallback_node in outsiders.added_to(offered)
            if fallback_node.machine not in tried
        ]
    return chosen
