"""Assigning ranges of slices, from any holdings and at any speeds."""

import random
from collections import Counter

import pytest

from elastic_cp.tensor.layout.ranges import SLACK, Range, assignment, place_in, size_of


def slices(ranges):
    return [(each.block, at) for each in ranges for at in range(each.start, each.stop)]


@pytest.mark.parametrize("seed", range(30))
def test_every_slice_goes_to_one_node_and_no_node_gets_much_more_than_its_share(seed):
    draw = random.Random(seed)
    sizes = [draw.randint(1, 400) for _ in range(draw.randint(1, 12))]
    held = {block: [Range(block, 0, size)] for block, size in enumerate(sizes)}
    for _ in range(6):
        speeds = {node: draw.choice((1, 1, 0.5, 2)) for node in draw.sample(range(20), draw.randint(1, 20))}
        assigned = assignment(sizes, speeds, held)
        counts = Counter(each for own in assigned.values() for each in slices(own))
        assert counts == Counter(slices(Range(block, 0, size) for block, size in enumerate(sizes)))
        for node, own in assigned.items():
            assert size_of(own) <= (1 + SLACK) * sum(sizes) * speeds[node] / sum(speeds.values()) + 2
            for at, (block, number) in enumerate(slices(own)):
                assert place_in(own, Range(block, number, number + 1)) == at
        # An assignment that was interrupted leaves some ranges in two places.
        held = {node: [*own, *draw.choice(((), held.get(node, ())))] for node, own in assigned.items()}


@pytest.mark.parametrize(("nodes", "moved", "takers"), [(8, 0, 0), (7, 1 / 8, 7), (16, 1 / 2, 8)])
def test_no_more_moves_than_must(nodes, moved, takers):
    held = {block: [Range(block, 0, 7000)] for block in range(8)}
    assigned = assignment([7000] * 8, dict.fromkeys(range(nodes), 1.0), held)
    fetched = [size_of(each for each in own if each.block != node) for node, own in assigned.items()]
    assert sum(fetched) == pytest.approx(moved * 56000, abs=16) and sum(map(bool, fetched)) == takers


def test_a_lost_block_of_many_is_not_cut_into_crumbs():
    held = {block: [Range(block, 0, 80_000)] for block in range(511)}
    assigned = assignment([80_000] * 512, dict.fromkeys(held, 1.0), held)
    assert sum(len(own) > 1 for own in assigned.values()) <= 1 / SLACK
