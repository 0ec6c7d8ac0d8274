"""Who sends which file to whom, when machines vanish."""

import random
from collections import Counter

import pytest

from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.zones import Topology
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.protocol.storage.repair_plan import plan

LARGEST = 1000


def machines(zones):
    fields = ("id", "incarnation", "address", "machine", "host", "data_dir")
    return [
        Member(**dict.fromkeys(fields, f"m{number}"), zone=zone, pid=0, memory_bytes=0)
        for number, zone in enumerate(zones)
    ]


def planned(holders, usable, seed=0):
    sizes = random.Random(seed).choices(range(1, LARGEST), k=60)
    files = {f"file{number}": Stored(0, size, ()) for number, size in enumerate(sizes)}
    found = Inventory(dict.fromkeys(files, holders))
    return files, list(plan(files, found, usable, Topology(usable, by_names=False)))


@pytest.mark.parametrize("seed", range(20))
def test_the_machines_loads_differ_by_at_most_a_file(seed):
    usable = machines([""] * 8)
    files, transfers = planned(usable[:2], usable, seed)
    assert sorted(each.name for each in transfers) == sorted(files)
    sent, received = Counter(), Counter()
    for name, sender, target in transfers:
        sent[sender] += files[name].size
        received[target] += files[name].size
    assert (set(sent), set(received)) == (set(usable[:2]), set(usable[2:]))
    for loads in (sent.values(), received.values()):
        assert max(loads) - min(loads) <= LARGEST


def test_copies_that_share_a_zone_get_one_outside_it():
    usable = machines("aaaabb")
    assert {each.target for each in planned(usable[:2], usable)[1]} == set(usable[4:])


def test_a_holder_in_the_targets_zone_sends():
    usable = machines("aaabbb")
    assert {each.sender.zone + each.target.zone for each in planned(usable[2:4], usable)[1]} == {"aa", "bb"}


def test_a_holder_that_is_set_aside_sends_only_last_copies():
    aside, *usable = machines([""] * 5)
    assert {each.sender for each in planned([aside, usable[0]], usable)[1]} == {usable[0]}
    assert {each.sender for each in planned([aside], usable)[1]} == {aside}
