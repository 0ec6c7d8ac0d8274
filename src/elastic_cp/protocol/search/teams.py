"""Which nodes search, and for how many ranks at once."""

import math
from collections import Counter

from elastic_cp.model.search import tournament
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.epochs.view import View

SMALLEST_TEAM = tournament.ENOUGH[1] // tournament.ENOUGH[0]
"""With fewer searchers a search needs more generations, so nothing is gained by dividing them further."""


def choose(view: View, searches: int) -> list[list[int]]:
    """Each team's blocks: one a node and a core, spread over the layers, and the coordinator last."""
    count, me = len(view.blocks), view.cluster.host.me
    stride = math.ceil(count / (searches * tournament.MOST_SEARCHERS))
    order = sorted(range(count), key=lambda block: (view.blocks[block] == me, block % stride))
    chosen: dict[Member, int] = {}
    busy: Counter[str] = Counter()
    for block in order:
        node = view.blocks[block]
        if node not in chosen and busy[node.host] < view.opened[node].cores:
            chosen[node] = block
            busy[node.host] += 1
    teams = max(1, min(searches, len(chosen) // SMALLEST_TEAM))
    return [list(chosen.values())[team::teams][: tournament.MOST_SEARCHERS] for team in range(teams)]
