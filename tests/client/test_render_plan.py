"""An export spreads the long mode's shards over their holders as evenly as can be."""

import itertools
import random
from collections import Counter

import pytest

from elastic_cp.protocol.access.render_plan import balanced


def most_of(nodes):
    return max(Counter(nodes).values(), default=0)


@pytest.mark.parametrize("count", [2, 4, 32, 512])
def test_each_node_of_a_ring_renders_one_shard_whichever_copy_was_saved_first(count):
    draw = random.Random(count)
    holders = {shard: draw.sample([shard, (shard + 1) % count], 2) for shard in range(count)}
    assert sorted(balanced(holders).values()) == list(range(count))


def test_no_choice_leaves_the_busiest_node_less():
    draw = random.Random(0)
    for _ in range(500):
        holders = {shard: draw.sample(range(5), draw.randint(0, 3)) for shard in range(draw.randint(0, 8))}
        held = {shard: own for shard, own in holders.items() if own}
        chosen = balanced(holders)
        assert chosen.keys() == held.keys() and all(chosen[shard] in held[shard] for shard in held)
        assert most_of(chosen.values()) == min(map(most_of, itertools.product(*held.values())))
