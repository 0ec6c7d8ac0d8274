"""Where copies go, on seeded random clusters."""

import math
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.core.placement import replica_holders
from elastic_cp.protocol.core.zones import ledger_notes
from tests.simulation.test_placement import cluster


def triples(nodes, known=()):
    kept_by = replica_holders(nodes, known)
    return [(node, *kept_by[node.id][:2]) for node in nodes]


@pytest.mark.parametrize("count", [*range(3, 40), 100, 512])
def test_no_run_of_half_the_names_and_no_regular_pattern_takes_all_copies(count):
    found = triples(cluster(count, 1))
    for first, middle, last in (sorted(int(node.machine) for node in triple) for triple in found):
        assert last - first >= max(count // 2, 2 * (count // 3) - 1)
        assert math.gcd(middle - first, last - middle) == 1
    loads = Counter(node for triple in found for node in triple).values()
    assert sum(max(0, load - 3) for load in loads) <= 2 * (count % 3)
    assert len(set(map(frozenset, found))) <= count // 3 + 3 * (count % 3)


@pytest.mark.parametrize("seed", range(100))
def test_absent_machines_do_not_bring_copies_within_half_of_the_others(seed):
    draw = random.Random(seed)
    known = cluster(draw.randint(3, 80), 1)
    nodes = sorted(draw.sample(known, draw.randint(3, len(known))), key=known.index)
    for triple in triples(nodes, known):
        first, _, last = sorted(map(nodes.index, triple))
        assert last - first >= len(nodes) // 2


@pytest.mark.parametrize("seed", range(200))
def test_copies_and_stand_ins_lie_outside_any_one_zone(seed):
    draw = random.Random(seed)
    count, weights = draw.randint(2, 40), [draw.random() ** 3 for _ in range(4)]
    zones = ["a", "b", *draw.choices(["a", "b", "c", ""], weights, k=count - 2)]
    draw.shuffle(zones)
    nodes = [replace(node, zone=zones[int(node.machine)]) for node in cluster(count, draw.randint(1, 3))]
    kept_by = replica_holders(nodes)
    for node in nodes:
        everyone = [node, *kept_by[node.id]]
        assert len({each.machine for each in everyone}) == len(everyone) >= min(count, 6)
        for zone in "abc":
            assert any(each.zone != zone for each in everyone[:3])
            assert sum(each.zone != zone for each in everyone) >= min(3, count - zones.count(zone))


@pytest.mark.parametrize("sizes", [(4, 4, 4), (6, 6), (8, 4), (4, 8), (3, 3, 3, 3), (5, 4, 3)])
def test_zones_of_up_to_two_thirds_cost_no_balance(sizes):
    zones = [str(zone) for zone, size in enumerate(sizes) for _ in range(size)]
    random.Random(0).shuffle(zones)
    found = triples([replace(node, zone=zone) for node, zone in zip(cluster(12, 1), zones, strict=True)])
    assert len(set(map(frozenset, found))) == 4
    assert min(len({node.zone for node in triple}) for triple in found) == (3 if max(sizes) <= 4 else 2)


def test_the_ledger_is_warned_of_where_one_zone_takes_its_majority_away():
    assert ledger_notes("abc", 3) == ledger_notes("aabbc", 5) == ledger_notes(["", "", ""], 3) == []
    assert [note[:30] for note in ledger_notes("aab", 3)] == ["zone a has 2 of the ledger's 3"]
    assert len(ledger_notes("aabb", 4)) == 2
