"""Which nodes search, and for how many ranks at once."""

import math
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from elastic_cp.model.search import tournament
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.epochs import stragglers
from elastic_cp.protocol.epochs.allocation import SMALLEST_TEAM
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.search import stand_ins
from elastic_cp.tensor.layout.grid import is_narrow


class Searcher(NamedTuple):
    node: Member
    block: int
    """The one that its sample is drawn from first. That is its own, if it has one."""


def choose(view: View, shape: Sequence[int], ranks: Sequence[int]) -> list[list[Searcher]]:
    """Each team's searchers: one a node and a core, spread over the layers. The leader and slow ones last.

    Workers without a block join the search of a single one, unless their replicas would need much memory.
    Those who searched in an earlier epoch come first, and stay together, since they have samples and trials.
    """
    count, me = len(view.blocks), view.cluster.host.me
    stride = math.ceil(count / (len(ranks) * tournament.MOST_SEARCHERS))
    searched = [min(view.opened[node].trials, default=math.inf) for node in view.blocks]
    slow = stragglers.slowest(view)
    is_last = [node == me or node.address in slow for node in view.blocks]
    order = sorted(range(count), key=lambda block: (searched[block], is_last[block], block % stride))
    chosen: dict[Member, int] = {}
    busy, spared = Counter[str](), stand_ins.busy_nodes(view)
    able = [Searcher(view.blocks[block], block) for block in order]
    if count == 1 and not view.spec.grid and is_narrow(shape, max(ranks, default=0)):
        able += (Searcher(node, 0) for node in view.workers[: tournament.KEPT])
    for node, block in able:
        if node not in chosen and node not in spared and busy[node.host] < view.opened[node].cores:
            chosen[node] = block
            busy[node.host] += 1
    teams = max(1, min(len(ranks), len(chosen) // SMALLEST_TEAM))
    members: list[list[Searcher]] = [[] for _ in range(teams)]
    size = min(math.ceil(len(chosen) / teams), tournament.MOST_SEARCHERS)
    for node, block in chosen.items():
        own = [team for team, rank in zip(members, ranks, strict=False) if rank in view.opened[node].trials]
        if with_room := [team for team in (*own, min(members, key=len)) if len(team) < size]:
            with_room[0].append(Searcher(node, block))
    return [team for team in members if team]
