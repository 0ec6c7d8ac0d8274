"""Two machines that are known to share a name are never again taken for one that has moved."""

from msgspec.structs import replace

from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.nodes.heartbeats import TICK_S, Line
from elastic_cp.protocol.nodes.membership import Membership


def node(address, machine="m", incarnation="1"):
    names = {"id": f"{machine}-0", "machine": machine, "host": machine, "incarnation": incarnation}
    return Member(**names, address=address, home=address, pid=1, data_dir="", memory_bytes=1)


FIRST, TWIN = node("a:1"), node("b:1")
TWIN_AGAIN = node("b:1", incarnation="2")


def hear(members, *nodes):
    """For a minute, in which the roster is kept."""
    for _ in range(int(60 / TICK_S)):
        for each in nodes:
            members.hear(Line(each), each.address)
        members.tick(members.clock + TICK_S)
        members.adopt(members.enrolled(members.alive(), members.roster))
    return members


def refused():
    members = hear(Membership(0.0), FIRST, TWIN)
    assert members.refuses(TWIN) and members.roster.members.keys() == {"m-0", "m@b"}
    return members


def test_a_refused_twin_stays_out_while_the_first_is_down():
    members = hear(refused(), TWIN_AGAIN)
    assert members.refuses(TWIN_AGAIN) and not members.alive() and "m@b" in members.roster.members
    assert hear(members, TWIN_AGAIN, FIRST).alive() == [FIRST]


def test_a_refused_twin_stays_out_if_a_new_leader_hears_it_before_reading_the_roster():
    members = Membership(0.0)
    members.hear(Line(TWIN_AGAIN), TWIN.address)
    members.adopt(refused().roster)
    assert hear(members, TWIN_AGAIN, FIRST).alive() == [FIRST]
    assert members.refuses(TWIN_AGAIN) and members.roster.members.keys() == {"m-0", "m@b"}


def test_a_refused_twin_has_the_name_once_the_first_is_forgotten():
    members = hear(refused())
    members.adopt(replace(members.roster, members={"m@b": members.roster.members["m@b"]}))
    assert hear(members, TWIN_AGAIN).roster.members == {"m-0": TWIN_AGAIN}


def test_twins_at_one_address_have_a_stand_in_each():
    members = hear(refused(), FIRST, node("b:2"))
    assert members.roster.members.keys() == {"m-0", "m@b", "m@b:2"}
