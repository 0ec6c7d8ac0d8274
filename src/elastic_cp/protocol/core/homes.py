"""Where a dataset's files belong. Pure functions.

The workers take equal ranges of the hashes, a triple after another, and a file belongs with the worker of its
range and that one's replica holders. So a triple holds one range, the same in all weeks. Machines that are
away or drained keep their places until they are forgotten. See journal/keeping-datasets.md.

The spares of a large cluster have no range, so that every block of a fit can be opened where its files lie.
"""

import zlib
from collections.abc import Sequence

from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.ports import Member

HASHES = 1 << 32
MOSTLY = 0.8


def in_order(
    members: Sequence[Member], known: Sequence[Member], leader: Member | None = None
) -> list[Member]:
    """The workers among `members`, less the spares. The i-th of n is to have the i-th of n equal ranges.

    A spare takes the place of the leader, so a new leader moves the files of only two ranges.
    """
    present = {nodes[0].machine: nodes for nodes in placement.by_machine(members)}
    machines = (name for group in placement.copysets([*known, *members]) for name in group)
    workers = [node for name in machines for node in present.get(name, ()) if node.works]
    if not (count := placement.spare_count(workers)):
        return workers
    serving = placement.ledger_nodes(workers)[: count - 1]
    *others, stand_in = (node for node in workers if node not in serving)
    able = set(placement.unburdened(workers, leader))
    return [node if node in able else stand_in for node in others]


def range_of(name: str, low: int, high: int, count: int) -> int:
    """Which of `count` ranges a file belongs to.

    Files that lie across several are assigned out among those.
    """
    middle = (low + high) // 2 * count // HASHES
    inside = min(high, (middle + 1) * HASHES // count) - max(low, middle * HASHES // count)
    if inside >= MOSTLY * (high - low):
        return middle
    return (low + zlib.crc32(name.encode()) * (high - low) // HASHES) * count // HASHES
