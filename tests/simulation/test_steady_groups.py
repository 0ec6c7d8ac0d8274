"""The leader's shortcut for groups without news changes none of its verdicts."""

import random

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.nodes.heartbeats import TICK_S, Line
from elastic_cp.protocol.nodes.membership import Membership
from tests.simulation.test_tree import nodes_of


def verdicts(members, now):
    late = members.suspects(), set(members.worth_probing()), members.may_be_down(), members.is_waking(now)
    return members.alive(), members.usable(), members.hears_most, members.silence_s, late


@pytest.mark.parametrize("seed", range(20))
def test_the_verdicts_are_those_of_a_leader_that_looks_at_every_node(seed):
    draw, nodes, now, steady = random.Random(seed), nodes_of(12, 1), 0.0, 0
    quick, plain = Membership(now), Membership(now)
    lines, heard = {at: tuple(map(Line, nodes[at : at + 4])) for at in (0, 4, 8)}, {}
    silent_until = dict.fromkeys(lines, 0.0)
    for _ in range(400):
        for at in lines:
            if draw.random() < 0.01:
                silent_until[at] = now + draw.uniform(0, 6)
            if draw.random() < 0.01:
                nodes[at + 1] = replace(nodes[at + 1], incarnation=str(now))
            if draw.random() < 0.06:
                below = draw.sample(nodes[at + 1 : at + 5], draw.choice((2, 3, 3)))
                complaints = (tuple(n.address for n in nodes if draw.random() < 0.02) for _ in range(2))
                lines[at] = (Line(nodes[at], *complaints), *map(Line, below))
            if now >= silent_until[at]:
                for members in (quick, plain):
                    members.hear_all(lines[at], heard.get(at, ()))
                plain._watch(nodes[at].address)
                heard[at] = lines[at]
        now += TICK_S if draw.random() < 0.99 else 3.0
        ended = [node for node in nodes if draw.random() < 0.002]
        for members in (quick, plain):
            for node in ended:
                members.gone(node)
            members.tick(now)
        steady += len(quick._steady)
        assert verdicts(quick, now) == verdicts(plain, now)
        assert set(quick.confirmed_cuts(0.5)) == set(plain.confirmed_cuts(0.5))
    assert steady > 100
