"""Which end of a cut the leader sets aside."""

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
