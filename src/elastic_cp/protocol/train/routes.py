"""The ways between blocks and owners in one epoch.

Shared rows are added up before they cross a link: on each machine or in each group of nodes, and then in each
area but the owner's. An area is a zone, or else a run of machines, if they are many. Otherwise a shard that
many nodes touch has a relay in each row of the mesh: the node in its owner's column. So a worker talks to its
row, and an owner to its column.
"""

import functools
import itertools
import math
from collections import Counter, defaultdict

from elastic_cp.model.problem import Problem
from elastic_cp.model.training.touched_rows import thinned_modes
from elastic_cp.protocol.core import placement, tree
from elastic_cp.protocol.core.mesh import Mesh
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.train.messages import Head, Relays

LEAST_SUMMED_BYTES = 250_000
"""Of the shared rows. Fewer cross a link within a zone sooner than they take another hop."""
TIMES_AS_MANY_FOR_RUNS = 32
"""Of those bytes. Runs of machines take yet another hop. See journal/three-steps-a-week.md."""
BLOCKS_FOR_A_THIRD_KEEPER = 16
"""With fewer, it would add over a sixteenth of the shared rows to what each worker reads."""


class Routes:
    def __init__(self, view: View, problem: Problem) -> None:
        assert view.sharding is not None
        self.of_block: list[dict[int, tuple[str, ...]]] = [{} for _ in view.blocks]
        """By shard, the relays' addresses on the way to the owner, if there are any."""
        self.of_shard: list[Relays] = []
        areas, has_runs = _areas(view, problem), len({node.zone for node in view.blocks}) == 1
        has_runs &= len(set(areas.values())) > 1
        grouped = functools.cache(lambda blocks: _grouped({view.blocks[block] for block in blocks}, areas))
        for shard, owner in enumerate(view.owners):
            blocks = tuple(view.sharding.blocks_of(shard))
            if areas:
                column = view.mesh.place(owner.address).column if has_runs else None
                levels = _by_place(grouped(blocks), owner, areas[owner.machine], shard, column)
            else:
                nodes = list({view.blocks[block].id: view.blocks[block] for block in blocks}.values())
                levels = [_by_row(nodes, owner, view.mesh)]
            self.of_shard.append(())
            for relays in filter(None, levels):
                level: dict[str, list[int]] = {}
                for block in blocks:
                    if relay := relays.get(view.blocks[block].id):
                        self.of_block[block][shard] = relay, *self.of_block[block].get(shard, ())
                        level.setdefault(relay, []).append(block)
                self.of_shard[shard] += (level,)


def kept_shards(view: View, problem: Problem) -> list[tuple[int, ...]]:
    """By block, the shards that its worker reads whole. Each has two or three such keepers, on as many
    machines if there are any. The first is beside the owner, where that costs nothing.
    """
    assert view.sharding is not None
    kept: list[tuple[int, ...]] = [()] * len(view.blocks)
    modes, wanted = set(thinned_modes(problem)), 2 + (len(kept) >= BLOCKS_FOR_A_THIRD_KEEPER)
    for shard, owner in enumerate(view.owners if modes else ()):
        if modes.isdisjoint(view.sharding.modes_of(shard)):
            continue
        free, machines = {view.blocks[block]: block for block in view.sharding.blocks_of(shard)}, set[str]()
        for _ in range(min(wanted, len(free))):
            node = min(free, key=lambda n: (n.id != owner.id, n.machine in machines, len(kept[free[n]])))
            machines.add(node.machine)
            kept[free.pop(node)] += (shard,)
    return kept


def heads(view: View) -> list[tuple[Head, ...]]:
    """By block, the nodes that pass its announcements up the tree."""
    paths = [view.down.tree.path(view.cluster.host.me.address, node.address)[::-1] for node in view.blocks]
    below = Counter(itertools.chain(*paths))
    speakers = {address for path in paths for address in path[1:]}
    return [tuple(Head(node, below[node]) for node in path if node in speakers) for path in paths]


def _areas(view: View, problem: Problem) -> dict[str, str]:
    """By machine. Empty if the rows of the mesh add up instead."""
    nodes = set(view.blocks)
    rows = sum(size for mode, size in enumerate(problem.shape) if not problem.is_private(mode))
    zones = {node.machine: node.zone for node in (*view.blocks, *view.owners)}
    if placement.share_a_host(view.blocks):
        return {}
    if len({node.zone for node in nodes}) > 1:
        return zones
    machines = len({node.machine for node in nodes})
    least_bytes = LEAST_SUMMED_BYTES * (TIMES_AS_MANY_FOR_RUNS if machines > tree.WIDEST else 1)
    if 4 * problem.settings.rank * rows < least_bytes or machines > len(nodes) / 2:
        return {}
    size = tree.group_size(len(zones))
    return {name: f"{zones[name]} {at // size}" for at, name in enumerate(sorted(zones))}


def _grouped(nodes: set[Member], areas: dict[str, str]) -> dict[str, list[Member]]:
    by_area = defaultdict(list)
    for node in sorted(nodes, key=lambda node: (node.machine, node.id)):
        by_area[areas[node.machine]].append(node)
    return by_area


def _by_place(
    by_area: dict[str, list[Member]], owner: Member, home: str, shard: int, column: int | None
) -> list[dict[str, str]]:
    """For two levels from the owner down, the relays by node id.

    A place's nodes take turns as its relay. Among many machines the owner's `column` tells whose turn it is,
    so that a node talks to few others.
    """
    upper, lower = dict[str, str](), dict[str, str]()
    for area, nodes in by_area.items():
        if not (own := [node for node in nodes if node.machine != owner.machine]):
            continue
        groups = _groups(own)
        turn, first = divmod(shard, len(groups))
        for place, group in enumerate(groups):
            relay = group[(turn + first if column is None else column) % len(group)].address
            if area != home and place == first and len(own) > 1:
                upper |= {node.id: relay for node in own}
            elif len(group) > 1:
                (upper if area == home else lower).update({node.id: relay for node in group})
    return [upper, lower]


def _groups(nodes: list[Member]) -> list[list[Member]]:
    """An area's machines, unless they are many. No group is more than a row's worth."""
    machines = placement.by_machine(nodes)
    groups = []
    for own in machines if len(machines) <= tree.WIDEST else [nodes]:
        size = math.ceil(len(own) / math.ceil(len(own) / tree.WIDEST))
        groups += [own[at : at + size] for at in range(0, len(own), size)]
    return groups


def _by_row(nodes: list[Member], owner: Member, mesh: Mesh) -> dict[str, str]:
    if len(nodes) <= mesh.width:
        return {}
    home, rows, relays = mesh.place(owner.address), {n.id: mesh.place(n.address).row for n in nodes}, {}
    for row in set(rows.values()) - {home.row}:
        own = mesh.row(row)
        relays[row] = mesh.at(row, home.column) or own[home.column % len(own)]
    return {node: relays[row] for node, row in rows.items() if row in relays}
