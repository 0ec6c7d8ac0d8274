"""Which node gets which block, shard and copy. Pure functions."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence

from elastic_cp.protocol.core import mesh as meshes
from elastic_cp.protocol.core.mesh import Mesh
from elastic_cp.protocol.core.ports import Member
from elastic_cp.tensor.grid import Sharding

STAND_IN_KEEPERS = 3
ROWS_PER_SMALLEST_BLOCK = 5_000
MOST_HOSTS_UNSPARED = 100


def share_a_host(members: Sequence[Member]) -> bool:
    return len({member.host for member in members}) == 1


def copy_count(members: Sequence[Member]) -> int:
    """A third copy on the same disk would protect nothing."""
    return 2 if share_a_host(members) else max(2, min(3, len({member.machine for member in members})))


def by_machine(members: Sequence[Member]) -> list[list[Member]]:
    groups = defaultdict(list)
    for member in sorted(members, key=lambda member: (member.machine, member.id)):
        groups[member.machine].append(member)
    return list(groups.values())


def spread(members: Sequence[Member]) -> list[Member]:
    """Ordered so that any first few lie on as many machines as they can."""
    return [member for slot in itertools.zip_longest(*by_machine(members)) for member in slot if member]


def keepers(members: Sequence[Member]) -> dict[str, list[Member]]:
    """For each node, who keeps its copies: the other two machines of its triple, then stand-ins.

    Disjoint triples lose data far less often than a ring does when several machines fail at once. The last
    group takes the one or two machines that are left over.
    """
    machines = by_machine(members)
    last_group = max(0, len(machines) // 3 - 1) * 3
    chosen = {}
    for index, nodes in enumerate(machines):
        start = min(index // 3 * 3, last_group)
        size = 3 if start < last_group else len(machines) - start
        mates = [start + (index - start + step) % size for step in range(1, size)]
        beyond = min(STAND_IN_KEEPERS, len(machines) - size)
        others = mates + [(start + size + step) % len(machines) for step in range(beyond)]
        for slot, node in enumerate(nodes):
            chosen[node.id] = [machines[other][slot % len(machines[other])] for other in others]
    return chosen


def block_count(workers: int, rows: int) -> int:
    """One block a node, unless the tensor is too small to give each something to do."""
    return min(workers, max(4, rows // ROWS_PER_SMALLEST_BLOCK))


def are_many(nodes: Sequence[Member]) -> bool:
    """Whether they are too many to talk to one owner, so that each row of the mesh gets a relay."""
    return len({node.id for node in nodes}) > meshes.MOST_IN_ONE_ROW


def owner_count(workers: Sequence[Member], blocks: int, shared_bytes: int, mesh: Mesh) -> int:
    """More owners mean fewer bytes into each, and more messages from every worker."""
    if blocks == 1:
        return 1
    relayed = are_many(workers[:blocks])
    round_bytes = (mesh.width if relayed else blocks) * shared_bytes
    if share_a_host(workers):  # No link limits an owner here, so a message costs as much as many more bytes.
        wanted = min(16, round_bytes // 1_000_000, math.isqrt(round_bytes // 170_000))
    elif relayed:
        wanted = math.isqrt(round_bytes // 25_000)
    else:
        wanted = max(32, math.isqrt(round_bytes // 100_000))
    return min(mesh.width - 1 if relayed else len(workers), max(2, min(blocks, wanted)))


def spared(workers: Sequence[Member], coordinator: Member) -> Member | None:
    """The worker that is given no block, where that costs the others under 1%.

    Heartbeats and calls take most of a coordinator's core there, so every barrier would wait for its block.
    """
    return coordinator if len({node.host for node in workers}) > MOST_HOSTS_UNSPARED else None


def place_blocks(
    count: int,
    workers: Sequence[Member],
    in_memory: Mapping[int, Sequence[Member]],
    on_disk: Mapping[int, Sequence[Member]],
    spare: Member | None = None,
) -> list[Member]:
    """Evens the load, preferring a node that has the block in memory, then one that has it on disk.

    A block without a stored copy stays where it is, since moving it would mean reading all the input again.
    """
    order = [node for node in spread(workers) if node != spare]
    placed: dict[int, Member] = {}
    usable = set(workers)
    for block in range(count):
        if not on_disk.get(block) and (hosts := [n for n in in_memory.get(block, ()) if n in usable]):
            placed[block] = hosts[0]
    load = Counter(placed.values())

    # Blocks that nobody has in memory go first, since the others may yet stay where they are.
    waiting = sorted(range(count), key=lambda block: bool(in_memory.get(block)))
    anywhere = dict.fromkeys(order, iter(waiting))
    choices = (_by_holder(waiting, in_memory), _by_holder(waiting, on_disk), anywhere)
    level = 0
    while len(placed) < count:
        level += 1
        for offers, node in itertools.product(choices, order):
            if load[node] < level:
                taken = next((block for block in offers.get(node, ()) if block not in placed), None)
                if taken is not None:
                    placed[taken] = node
                    load[node] += 1
    return [placed[block] for block in range(count)]


def _by_holder(blocks: Sequence[int], holders: Mapping[int, Sequence[Member]]) -> dict[Member, Iterator[int]]:
    """Iterators, so that each block is looked at once: the leader answers no heartbeat meanwhile."""
    held = defaultdict(list)
    for block in blocks:
        for node in holders.get(block, ()):
            held[node].append(block)
    return {node: iter(each) for node, each in held.items()}


def owner_rota(
    blocks: Sequence[Member], workers: Sequence[Member], coordinator: Member, mesh: Mesh
) -> list[Member]:
    """The order in which nodes are given shared rows: the least busy first, the coordinator last.

    Where there are relays it is the coordinator's row first, so that each column has one owner before any has
    two. The coordinator's own column comes last, since that holds the heads of the rows.
    """
    if not are_many(blocks):
        load = Counter(blocks)
        return sorted(spread(workers), key=lambda node: (node == coordinator, load[node]))
    me, by_address = mesh.place(coordinator.address), {node.address: node for node in workers}
    columns = {
        column: [
            by_address[node]
            for step in range(mesh.height)
            if (node := mesh.at((me.row + step) % mesh.height, column))
        ]
        for column in range(mesh.width)
    }
    heads = columns.pop(me.column)
    return [node for level in itertools.zip_longest(*columns.values()) for node in level if node] + heads[
        ::-1
    ]


def place_shards(sharding: Sharding, blocks: Sequence[Member], rota: Sequence[Member]) -> list[Member]:
    """Private rows stay with their block, as does a lone block's lone shard. The rest go round the rota."""
    if len(blocks) == sharding.count == 1:
        return list(blocks)
    turns = itertools.cycle(rota)
    return [
        blocks[sharding.blocks_of(shard)[0]] if sharding.is_private(shard) else next(turns)
        for shard in range(sharding.count)
    ]
