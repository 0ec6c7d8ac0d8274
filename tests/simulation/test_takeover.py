"""A process that has ended is not waited for, and nobody waits twice for a silent one."""

import asyncio

import pytest

from elastic_cp.protocol.jobs import coordinator
from tests.simulation import users
from tests.simulation.scenarios import followers, play, request, role, scenario, training, written
from tests.simulation.world import World


async def seconds_to_recover(world, job):
    began, epoch = world.now, world.records[job].epoch
    await world.when(written(lambda record: record.epoch > epoch and record.state == "running"))
    return world.now - began


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("victim", "fault", "limit_s"),
    [("coordinator", "kill", 0.75), ("owner", "kill", 0.6), ("coordinator", "lose_power", 5.5)],
)
def test_the_job_soon_runs_again(victim, fault, limit_s, seed):
    async def story(world):
        job = await training(world, exchanges=40, period_ms=100)
        lost = world.leader if victim == "coordinator" else await role(world, victim)
        getattr(lost, fault)()
        assert await seconds_to_recover(world, job) < limit_s
        lost.start()

    play(story, World(seed, 6))


@scenario(machines=6)
async def test_a_node_whose_firewall_refuses_for_every_peer_takes_the_lease_once(world):
    await asyncio.sleep(2)
    walled, term, arrive = followers(world)[0], world.lease.term, world.wires._arrive

    def refuse(flight, sent_at):
        if walled in (flight.caller.place, flight.callee):
            world.wires._fail(flight, "connection refused", gone=True)
        else:
            arrive(flight, sent_at)

    world.wires._arrive = refuse
    await asyncio.sleep(200)
    assert world.leader is not walled and world.lease.term <= term + 2
    del world.wires._arrive


@scenario(machines=24)
async def test_a_job_that_holds_up_no_other_does_not_rest(world):
    """Its first period outlasts all the failures, so no epoch takes a step."""
    job = await users.submit(world, exchanges=2, period_ms=30_000, grid=(4, 1, 1))
    await world.when(request("Work"))
    for victim in followers(world)[: coordinator.MOST_FRUITLESS_EPOCHS + 3]:
        await asyncio.sleep(1)
        victim.kill()
        assert await seconds_to_recover(world, job) < 2
        victim.start()
    assert world.records[job].fruitless_epochs > coordinator.MOST_FRUITLESS_EPOCHS


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("machines", "nodes", "losses", "limit_s"),
    [(3, 2, 1, 3 + 1.25), (2, 1, 3, 3 + 4.1), (16, 1, 1, 2 * 4.2 + 7)],
)
def test_a_silent_leader_is_replaced_within_the_stated_time(machines, nodes, losses, limit_s, seed):
    """With the next in line on its machine, with one that has just led, and with all successors silent."""

    async def story(world):
        for _ in range(losses):
            await asyncio.sleep(6 + seed / 7)
            lease, began, silent = world.lease, world.now, [world.leader]
            if machines == 16:
                silent += [place for place in followers(world) if place.node._following.pulse.successor]
            elif nodes == 2:
                silent += [place for place in world.places if place.machine != world.leader.machine]
            wakes = [place.pause() for place in silent]
            await world.when(lambda seen, lease=lease: seen.name == "seat" and world.lease != lease)
            assert world.now - began < limit_s
            for wake in wakes:
                wake()

    play(story, World(seed, machines, nodes, width=4 if machines == 16 else None))


@pytest.mark.parametrize("before_s", [2, 0])
def test_a_node_that_is_paused_just_before_a_takeover_is_not_waited_for_a_whole_patience(before_s):
    """Only a node of its own machine misses it, and the new leader has never heard it."""

    async def story(world):
        await users.assembled(world)
        await asyncio.sleep(5)
        old = world.leader
        resume = (paused := followers(world)[-1]).pause()
        await asyncio.sleep(before_s)
        old.kill()
        began = world.now
        await users.until(world, lambda: paused.id in world.roster.absent)
        assert world.now - began < 3.75
        old.start()
        resume()

    play(story, World(0, 8, 8))
