"""Only the leader and a few candidates call the ledger, also when the leader or the ledger is lost."""

import asyncio
from collections import Counter

import pytest

from elastic_cp.protocol.jobs import election
from elastic_cp.protocol.nodes import candidates
from elastic_cp.protocol.nodes.heartbeats import WhoLeads
from tests.simulation import users
from tests.simulation.checkers.zones import declare
from tests.simulation.scenarios import finished, followers, play
from tests.simulation.world import World

MACHINES = 40


def callers(world):
    """The set that collects the nodes which call the ledger from now on."""
    seen, send = set(), world.ledger.request

    def noted(place, *rest):
        seen.update({place} - {world.client})
        send(place, *rest)

    world.ledger.request = noted
    return seen


async def in_line(world):
    await asyncio.sleep(5)
    pulse = await world.control.network.call(followers(world)[-1].member.address, WhoLeads())
    assert pulse.lease == world.lease
    return {world.wires.by_address[address] for address in pulse.candidates}


@pytest.mark.parametrize("fault", ["none", "leader killed", "leader paused", "no ledger", "neither"])
def test_other_nodes_leave_the_ledger_alone(fault):
    async def story(world):
        leader, allowed = world.leader, await in_line(world)
        seen, mend = callers(world), leader.start
        if fault in ("no ledger", "neither"):
            world.ledger.stranded.extend(world.places)
        if fault in ("leader killed", "neither"):
            leader.kill()
        elif fault == "leader paused":
            mend = leader.pause()
        await asyncio.sleep(25)
        world.ledger.stranded.clear()
        await asyncio.sleep(5)
        assert len(allowed) == candidates.COUNT and seen <= {leader, *allowed, *await in_line(world)}
        assert world.leader is not leader or fault in ("none", "no ledger")
        mend()

    play(story, World(0, MACHINES))


def test_they_are_in_every_zone_and_a_lost_one_is_replaced():
    async def story(world):
        before = await in_line(world)
        zones = Counter(world.zones[place.machine] for place in (world.leader, *before))
        assert zones == dict.fromkeys("abc", 2)
        (lost := min(before, key=str)).kill()
        after = await in_line(world)
        assert len(after) == candidates.COUNT and lost not in after
        lost.start()

    world = World(0, 12)
    declare(world, "aaaaaaaabbcc")
    play(story, world)


def test_another_node_leads_if_only_the_leader_and_its_candidates_cannot_reach_the_ledger():
    async def story(world):
        world.ledger.stranded.extend((*await in_line(world), world.leader))
        job = await users.submit(world, exchanges=2)
        await finished(world, job, within_s=election.CANDIDATES_CHANCE_S + 30)
        world.ledger.stranded.clear()

    play(story, World(0, 9))


@pytest.mark.parametrize("cut_off_host", range(2))
def test_a_takeover_is_quick_if_little_but_a_majority_of_its_hosts_reaches_the_ledger(cut_off_host):
    async def story(world):
        await in_line(world)
        majority = [host for host in hosts if host not in (world.leader, hosts[cut_off_host])]
        world.ledger.stranded.extend(place for place in world.places if place not in majority)
        await users.until(world, lambda: world.leader in majority, within_s=10)
        world.ledger.stranded.clear()

    world = World(0, MACHINES)
    for host in (hosts := world.places[14:17]):
        host.on_ledger_host = True
    play(story, world)
