"""Which holder renders which shard. An export lasts as long as the node that has most to render."""

from collections import deque
from collections.abc import Hashable, Mapping, Sequence
from typing import TypeVar

Node = TypeVar("Node", bound=Hashable)


def balanced(holders: Mapping[int, Sequence[Node]]) -> dict[int, Node]:
    """One holder for each shard that has any, so that the busiest gets as few shards as possible.

    Each shard goes to the idlest node that it can reach by moving others along to their other holders.
    """
    given: dict[Node, list[int]] = {node: [] for own in holders.values() for node in own}
    chosen: dict[int, Node] = {}
    for shard in (shard for shard, own in holders.items() if own):
        reached_by = dict.fromkeys(holders[shard], shard)
        waiting, fair = deque(reached_by), len(chosen) // len(given)
        while waiting and len(given[waiting[0]]) > fair:
            for other in given[waiting.popleft()]:
                for node in (node for node in holders[other] if node not in reached_by):
                    reached_by[node] = other
                    waiting.append(node)
        target: Node | None = min(reached_by, key=lambda node: len(given[node]))
        while target is not None:
            moved = reached_by[target]
            given[target].append(moved)
            chosen[moved], target = target, chosen.get(moved)
            if target is not None:
                given[target].remove(moved)
    return chosen
