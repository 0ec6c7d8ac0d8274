"""The ways between blocks and owners in one epoch.

Large shared rows are added up before they cross a link: in each zone but the owner's, and there on each
machine. Otherwise a shard that many nodes touch has a relay in each row of the mesh: the node in its owner's
column. So a worker talks to its row, and an owner to its column.
"""

import math
from collections import defaultdict

from elastic_cp.protocol.core import placement, tree
from elastic_cp.protocol.core.mesh import Mesh
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.epochs.view import View

LEAST_SUMMED_BYTES = 250_000
"""Of the shared rows. Fewer cross a link sooner than they take another hop."""


class Routes:
    def __init__(self, view: View) -> None:
        assert view.sharding is not None
        self.of_block: list[dict[int, str]] = [{} for _ in view.blocks]
        """The relay's address, by shard, where the block does not go to the owner itself."""
        self.of_shard: dict[int, dict[str, list[int]]] = defaultdict(dict)
        """The blocks, by their relay's address."""
        is_by_place = _sums_by_place(view)
        for shard, owner in enumerate(view.owners):
            blocks = view.sharding.blocks_of(shard)
            nodes = list({view.blocks[block].id: view.blocks[block] for block in blocks}.values())
            relays = _by_place(nodes, owner, shard) if is_by_place else _by_row(nodes, owner, view.mesh)
            for block in blocks:
                if relay := relays.get(view.blocks[block].id):
                    self.of_block[block][shard] = relay
                    self.of_shard[shard].setdefault(relay, []).append(block)


def _sums_by_place(view: View) -> bool:
    assert view.writer.record.layout is not None
    problem, nodes = view.writer.record.layout.problem, set(view.blocks)
    rows = sum(size for mode, size in enumerate(problem.shape) if not problem.is_private(mode))
    if 4 * problem.settings.rank * rows < LEAST_SUMMED_BYTES or placement.share_a_host(view.blocks):
        return False
    machines = len({node.machine for node in nodes})
    return len({node.zone for node in nodes}) > 1 or machines <= min(tree.WIDEST, len(nodes) / 2)


def _by_place(nodes: list[Member], owner: Member, shard: int) -> dict[str, str]:
    """By node id. A place's nodes take turns as its relay, and none adds up more than a row's worth."""
    is_few = len({node.machine for node in nodes if node.zone == owner.zone}) <= tree.WIDEST
    places, relays = defaultdict(list), dict[str, str]()
    for node in sorted(nodes, key=lambda node: (node.machine, node.id)):
        if node.machine != owner.machine:
            places[node.zone, node.machine if node.zone == owner.zone and is_few else ""].append(node)
    for own in places.values():
        size = math.ceil(len(own) / math.ceil(len(own) / tree.WIDEST))
        for group in (own[at : at + size] for at in range(0, len(own), size)):
            if len(group) > 1:
                relays |= {node.id: group[shard % len(group)].address for node in group}
    return relays


def _by_row(nodes: list[Member], owner: Member, mesh: Mesh) -> dict[str, str]:
    if len(nodes) <= mesh.width:
        return {}
    home, rows, relays = mesh.place(owner.address), {n.id: mesh.place(n.address).row for n in nodes}, {}
    for row in set(rows.values()) - {home.row}:
        own = mesh.row(row)
        relays[row] = mesh.at(row, home.column) or own[home.column % len(own)]
    return {node: relays[row] for node, row in rows.items() if row in relays}
