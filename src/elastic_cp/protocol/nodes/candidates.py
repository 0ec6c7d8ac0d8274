"""The few nodes that watch the lease in the ledger, and take it over. See journal/who-calls-the-ledger.md."""

from collections import Counter
from collections.abc import Sequence

from elastic_cp.protocol.core import tree
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.zones import name_order

COUNT = 5


def tree_of(known: Sequence[Member], present: Sequence[Member]) -> tree.Tree:
    """For heartbeats. Candidates speak to the leader directly, so one node of each ledger host does."""
    parents = tree.grow(known, present).parents
    hosts = {
        node.machine: node for node in sorted(present, key=lambda node: node.id)[::-1] if node.on_ledger_host
    }
    return tree.Tree(parents | {node.address: None for node in hosts.values()})


def choose(able: Sequence[Member], leader: Member) -> list[Member]:
    """The ledger's hosts come first: for as long as the ledger serves anyone, it serves one of those.

    Each is as far as can be from the leader and those before it: by zone, by machine, and then by name.
    """
    ordered = sorted({*able, leader}, key=lambda node: (name_order(node.machine), node.id))
    places, chosen = {node: place for place, node in enumerate(ordered)}, [leader]
    while len(chosen) <= COUNT and (others := [node for node in ordered if node not in chosen]):
        zones, machines = Counter(node.zone for node in chosen), Counter(node.machine for node in chosen)
        nearness = [
            (
                not node.on_ledger_host or node.machine in machines,
                zones[node.zone],
                machines[node.machine],
                -min(abs(places[node] - places[c]) for c in chosen),
            )
            for node in others
        ]
        chosen.append(others[nearness.index(min(nearness))])
    return chosen[1:]
