"""Which node gets which block, shard and copy. Pure functions."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence

from elastic_cp.protocol.core.mesh import Mesh
from elastic_cp.protocol.core.ports import Member
from elastic_cp.tensor.grid import Sharding

STAND_IN_KEEPERS = 3


def share_a_host(members: Sequence[Member]) -> bool:
    """True of a local cluster, and of one machine's nodes. Nothing else is sure to see the same disks."""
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


def keepers(members: Sequence[Member], known: Sequence[Member] = ()) -> dict[str, list[Member]]:
    """For each node, who keeps its copies: the other two machines of its triple, then stand-ins.

    Disjoint triples lose data far less often than a ring does when several machines fail at once. The last
    group takes the one or two machines that are left over. Machines that are only `known` keep their places.
    """
    present = {nodes[0].machine: nodes for nodes in by_machine(members)}
    names = sorted({*present, *(member.machine for member in known)})
    last_group = max(0, len(names) // 3 - 1) * 3
    chosen = {}
    for index, name in enumerate(names):
        start = min(index // 3 * 3, last_group)
        size = 3 if start < last_group else len(names) - start
        mates = (start + (index - start + step) % size for step in range(1, size))
        beyond = ((start + step) % len(names) for step in range(size, len(names)))
        others = (
            present[names[other]] for other in itertools.chain(mates, beyond) if names[other] in present
        )
        machines = list(itertools.islice(others, size - 1 + STAND_IN_KEEPERS))
        for slot, node in enumerate(present.get(name, ())):
            chosen[node.id] = [nodes[slot % len(nodes)] for nodes in machines]
    return chosen


def owner_count(workers: Sequence[Member], blocks: int, shared_bytes: int, mesh: Mesh) -> int:
    """More owners mean fewer bytes into each, and more messages from every worker."""
    if blocks == 1:
        return 1
    relayed = min(blocks, len(workers)) > mesh.width
    round_bytes = (mesh.width if relayed else blocks) * shared_bytes
    if share_a_host(workers):  # No link limits an owner here, so a message costs as much as many more bytes.
        wanted = min(16, round_bytes // 1_000_000, math.isqrt(round_bytes // 170_000))
    elif relayed:
        wanted = math.isqrt(round_bytes // 25_000)
    else:
        wanted = max(32, math.isqrt(round_bytes // 100_000))
    return min(mesh.width if relayed else len(workers), max(2, min(blocks, wanted)))


def place_blocks(
    count: int,
    workers: Sequence[Member],
    in_memory: Mapping[int, Sequence[Member]],
    on_disk: Mapping[int, Sequence[Member]],
) -> list[Member]:
    """Evens the load, preferring a node that has the block in memory, then one that has it on disk.

    A block without a stored copy stays where it is, since moving it would mean reading all the input again.
    """
    order = spread(workers)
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


def owner_rota(blocks: Sequence[Member], workers: Sequence[Member], mesh: Mesh) -> list[Member]:
    """The order in which nodes are given shared rows. It does not depend on who leads.

    Each column of the mesh has one owner before any has two, and they lie on a diagonal. A lost owner's rows
    go to the next in its column. The first column goes last, since it speaks for the rows.
    """
    by_address, busy = {node.address: node for node in workers}, set(blocks)
    columns = [
        [
            by_address[node]
            for row in range(mesh.height)
            if (node := mesh.at((column + row) % mesh.height, column))
        ]
        for column in reversed(range(mesh.width))
    ]
    rota = [node for level in itertools.zip_longest(*columns) for node in level if node]
    return rota if mesh.height > 1 else sorted(spread(workers)[::-1], key=busy.__contains__)


def place_shards(sharding: Sharding, blocks: Sequence[Member], rota: Sequence[Member]) -> list[Member]:
    """Private rows stay with their block, as does a lone block's lone shard. The rest go round the rota."""
    if len(blocks) == sharding.count == 1:
        return list(blocks)
    turns = itertools.cycle(rota)
    return [
        blocks[sharding.blocks_of(shard)[0]] if sharding.is_private(shard) else next(turns)
        for shard in range(sharding.count)
    ]
