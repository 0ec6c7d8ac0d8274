"""The tree along which the leader talks to everyone: calls go down it, and heartbeats and reports come up.

The leader is the root. Below it nodes are grouped, first by machine and then by neighbouring machines, until
few enough are left, and the first of a group that is present speaks for it. Groups come from the roster, so
neither a lost node nor a new leader moves anyone else. A small cluster is a tree of one level.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Collection, Iterable

import msgspec

from elastic_cp.protocol.core.ports import Member

WIDEST = 32
"""The most nodes that all speak to one directly. More are cut into groups, in the tree and in the mesh."""


class Tree(msgspec.Struct, frozen=True):
    """Nodes are named by their addresses."""

    parents: dict[str, str | None] = {}
    """None stands for the root, which also takes any node that is not listed."""

    def path(self, source: str, destination: str) -> tuple[str, ...]:
        """From the root's node down to the destination, without the former."""
        path = [destination]
        while destination != source and (parent := self.parents.get(path[-1])) and parent != source:
            path.append(parent)
        return tuple(reversed(path))

    def children(self, parent: str | None) -> list[str]:
        return [node for node, own in self.parents.items() if own == parent]


def grow(known: Iterable[Member], present: Collection[Member]) -> Tree:
    """The tree of `present`. `known` has them too, with those that are down or set aside."""
    addresses = {member.id: member.address for member in present}
    by_machine = defaultdict(list)
    for member in sorted(known, key=lambda each: (each.machine, each.id)):
        by_machine[member.machine].append(addresses.get(member.id))
    parents: dict[str, str | None] = dict.fromkeys(addresses.values())

    def speakers(level: list[str | None], size: int) -> list[str | None]:
        groups = [list(filter(None, level[at : at + size])) for at in range(0, len(level), size)]
        for group in groups:
            parents.update({node: group[0] for node in group[1:]})
        return [group[0] if group else None for group in groups]

    level = list(itertools.chain(*by_machine.values()))
    if len(level) > WIDEST:
        level = [each for nodes in by_machine.values() for each in speakers(nodes, WIDEST)]
    while len(level) > WIDEST:
        level = speakers(level, min(WIDEST, group_size(len(level))))
    return Tree(parents)


def group_size(count: int) -> int:
    """So with one node a machine, a group of the tree is a row of the mesh."""
    return max(1, count) if count <= WIDEST else side_for(count)


def side_for(count: int) -> int:
    """About the root, in steps of three."""
    return 3 * math.ceil(math.sqrt(count) / 3)
