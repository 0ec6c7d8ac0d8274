"""Which node gets which block, shard and copy. Pure functions."""

import functools
import itertools
import math
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator, Mapping, Sequence

from elastic_cp.protocol.core.mesh import Mesh
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.zones import Topology, name_order
from elastic_cp.tensor.layout.grid import Sharding

STAND_IN_REPLICA_HOLDERS = 3
LARGE_SHARD_BYTES = 256_000
"""Of what a block touches. While shards are larger, a column of the mesh gains from another owner."""
LEAST_OWNER_BYTES = 50_000
"""That an owner gets in a step. Fewer cost less than a further call from every worker."""
NODES_A_SPARE = 64
"""One in so many gets no block, the leader first. A lost block would else halve some survivor's speed."""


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


def spare_count(workers: Sequence[Member]) -> int:
    """On one host no core is a node's own, so none is spared."""
    return 0 if share_a_host(workers) else len(workers) // NODES_A_SPARE


def ledger_nodes(workers: Sequence[Member]) -> list[Member]:
    """One of each ledger host, whatever the order of `workers`."""
    on_hosts = sorted((node for node in workers if node.on_ledger_host), key=lambda node: node.id)
    return list({node.host: node for node in on_hosts}.values())


def unburdened(workers: Sequence[Member], leader: Member | None) -> list[Member]:
    """The workers without the leader and a node of each ledger host, as far as there are spares.

    Those have about half a core left, and every step would wait for them.
    """
    serving = [node for node in dict.fromkeys((leader, *ledger_nodes(workers))) if node in workers]
    spared = set(serving[: spare_count(workers)])
    return [node for node in workers if node not in spared]


def copysets(members: Iterable[Member]) -> list[list[str]]:
    """The machines in disjoint triples, each with one from every third of them, by zone and then by name.

    Disjoint triples lose data far less often than a ring does when several machines fail at once. A triple's
    two gaps have no common factor, so it also outlives every second or third machine. The one or two
    machines that are left over join the first groups. See journal/zones.md.
    """
    zones = {member.machine: member.zone for member in members}
    names = sorted(zones, key=lambda name: (zones[name], name_order(name)))
    count, left_over = divmod(len(names), 3)
    if count < 2:
        return [names]
    last, shift = names[-count:], left_over != 1
    groups = [[names[index], names[count + index], last[index - shift]] for index in range(count)]
    for group, name in zip(groups, names[2 * count : -count], strict=False):
        group.append(name)
    return groups


def by_copyset(members: Sequence[Member], known: Sequence[Member]) -> list[Member]:
    """As `spread`, but a triple at a time, so that any first few can keep each other's copies."""
    present = {nodes[0].machine: nodes for nodes in by_machine(members)}
    machines = (present.get(name, ()) for group in copysets([*known, *members]) for name in group)
    return [member for slot in itertools.zip_longest(*machines) for member in slot if member]


def replica_holders(
    members: Sequence[Member], known: Sequence[Member] = (), topology: Topology | None = None
) -> dict[str, list[Member]]:
    """For each node, who keeps its copies: two machines with which they are spread, then stand-ins.

    Those two are the others of its triple if they can be. Machines that are only `known` keep their places.
    `topology` is the cluster's, where `members` are only a part of it.
    """
    chosen = _replica_holders(tuple(members), tuple(known), topology or Topology(members))
    return {node: list(own) for node, own in chosen.items()}


@functools.lru_cache(maxsize=8)
def _replica_holders(
    members: tuple[Member, ...], known: tuple[Member, ...], topology: Topology
) -> dict[str, list[Member]]:
    """It takes 20 ms for 500 machines, which seldom change between two epochs."""
    present = {nodes[0].machine: nodes for nodes in by_machine(members)}
    groups = [
        [present[name][0] for name in group if name in present] for group in copysets([*known, *members])
    ]
    machines = list(itertools.chain(*groups))
    names = sorted({member.machine for member in (*known, *members)}, key=name_order)
    places = {name: place for place, name in enumerate(names)}
    by_name = sorted(machines, key=lambda each: places[each.machine])
    ends, outsiders = by_name[:1] + by_name[-1:], Outsiders(machines)

    def best_pair(own: Member, near: list[Member]) -> tuple[Member, ...]:
        """The first that spreads the copies, and if possible in a way that no regular pattern takes."""
        periodic: tuple[Member, ...] = ()
        for pair in itertools.combinations(dict.fromkeys(each for each in near + ends if each != own), 2):
            if topology.are_spread((own, *pair)):
                if own.zone or math.gcd(*(places[each.machine] - places[own.machine] for each in pair)) == 1:
                    return pair
                periodic = periodic or pair
        return periodic

    chosen, end = {}, 0
    for group in filter(None, groups):
        end += len(group)
        beyond = [machines[(end + step) % len(machines)] for step in range(2 + STAND_IN_REPLICA_HOLDERS)]
        for index, own in enumerate(group):
            # A copy in the node's own zone cannot make the file saved.
            mates = sorted(group[index + 1 :] + group[:index], key=lambda each: each.zone == own.zone)
            near = list(dict.fromkeys([own, *mates, *beyond]))[
                : max(3, len(group)) + STAND_IN_REPLICA_HOLDERS
            ]
            near = outsiders.added_to(near)[1:]
            others = [present[each.machine] for each in dict.fromkeys([*best_pair(own, near), *near])]
            for slot, node in enumerate(present[own.machine]):
                chosen[node.id] = [nodes[slot % len(nodes)] for nodes in others]
    return chosen


class Outsiders:
    """Nodes on different machines, which take turns as replica holders for the zones that they are not in."""

    def __init__(self, nodes: Sequence[Member]) -> None:
        self._nodes = nodes
        self._turns: dict[str, deque[Member]] = {}

    def added_to(self, holders: Sequence[Member]) -> list[Member]:
        """With more, if need be, so that a replica holder and its stand-ins are left outside any one zone."""
        zone, inside = Counter(each.zone for each in holders).most_common(1)[0]
        if not zone or len(holders) - inside >= STAND_IN_REPLICA_HOLDERS:
            return list(holders)
        if zone not in self._turns:
            self._turns[zone] = deque(each for each in self._nodes if each.zone != zone)
        machines = {each.machine: each for each in holders}
        for each in itertools.islice(self._turns[zone], STAND_IN_REPLICA_HOLDERS):
            machines.setdefault(each.machine, each)
        self._turns[zone].rotate(-1)
        return list(machines.values())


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
        wanted = min(max(32, math.isqrt(round_bytes // 100_000)), round_bytes // LEAST_OWNER_BYTES)
    most = max(mesh.width, min(len(workers), shared_bytes // LARGE_SHARD_BYTES)) if relayed else len(workers)
    return min(most, max(2, min(blocks, wanted)))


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
