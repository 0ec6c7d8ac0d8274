"""Which end of a cut the leader sets aside, and how long it waits for a silent node."""

import pytest

from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.nodes.heartbeats import TICK_S, Line
from elastic_cp.protocol.nodes.membership import Membership

NAMES = ("leader", "faulty", "a", "b", "c")
LEADER, FAULTY, *HEALTHY = NODES = [
    Member(id=n, incarnation="1", address=n, machine=n, host=n, pid=1, data_dir="", memory_bytes=1)
    for n in NAMES
]


def blamed_for_cut(members, caller, callee):
    """The caller complains of that one peer, until either is set aside."""
    for _ in range(100):
        for node in NODES:
            members.hear(Line(node, (callee.address,) if node == caller else ()), node.address)
        members.tick(members.clock + TICK_S)
        members.mend_cuts(LEADER)
        if aside := [end for end in (caller, callee) if members.is_aside(end)]:
            return aside
    return []


def test_a_node_that_meets_its_cuts_one_at_a_time_is_blamed_for_the_second():
    members = Membership(0.0)
    assert blamed_for_cut(members, FAULTY, HEALTHY[0]) == [HEALTHY[0]]
    assert blamed_for_cut(members, FAULTY, HEALTHY[1]) == [FAULTY]


def test_a_leader_that_meets_its_cuts_one_at_a_time_is_blamed_for_the_third():
    members = Membership(0.0)
    blamed = [blamed_for_cut(members, caller, LEADER) for caller in HEALTHY]
    assert blamed == [[HEALTHY[0]], [HEALTHY[1]], [LEADER]]


def silence_until_lost(members, node, is_missed, most_s=10.0):
    """Ends with a heartbeat of that node."""
    began = members.clock
    while members.is_alive(node) and members.clock - began < most_s:
        for other in set(NODES) - {node}:
            members.hear(Line(other, missed=(node.address,) * is_missed), other.address)
        members.tick(members.clock + TICK_S)
    for each in NODES:
        members.hear(Line(each), each.address)
    return members.clock - began


@pytest.mark.parametrize(
    ("can_spare", "is_missed", "harmless_s", "waited_s"),
    [
        (True, True, 0, 2),
        (True, True, 1.5, 2.25),
        (True, False, 0, 3),
        (False, True, 0, 3),
        (False, False, 0, 4.25),
    ],
)
def test_the_promised_waits_for_a_silent_node(can_spare, is_missed, harmless_s, waited_s):
    members = Membership(0.0, lambda _: can_spare)
    silence_until_lost(members, FAULTY, False, most_s=0)
    silence_until_lost(members, HEALTHY[0], False, most_s=harmless_s)
    assert silence_until_lost(members, FAULTY, is_missed) == waited_s
