"""The ways between blocks and owners in one epoch.

A shard that many nodes touch has a relay in each row of the mesh: the node in its owner's column. So a worker
talks to its row, and an owner to its column.
"""

from collections import defaultdict

from elastic_cp.protocol.epochs.view import View


class Routes:
    def __init__(self, view: View) -> None:
        assert view.sharding is not None
        mesh = view.mesh
        self.of_block: list[dict[int, str]] = [{} for _ in view.blocks]
        """The relay's address, by shard, where the block does not go to the owner itself."""
        self.of_shard: dict[int, dict[str, list[int]]] = defaultdict(dict)
        """The blocks, by their relay's address."""
        rows = [mesh.place(node.address).row for node in view.blocks]
        for shard, owner in enumerate(view.owners):
            blocks = view.sharding.blocks_of(shard)
            if len({view.blocks[block] for block in blocks}) <= mesh.width:
                continue
            home, relays = mesh.place(owner.address), {}
            for row in set(rows) - {home.row}:
                nodes = mesh.row(row)
                relays[row] = mesh.at(row, home.column) or nodes[home.column % len(nodes)]
            for block in blocks:
                if relay := relays.get(rows[block]):
                    self.of_block[block][shard] = relay
                    self.of_shard[shard].setdefault(relay, []).append(block)
