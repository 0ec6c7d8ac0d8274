"""Nodes that wait for a core, as where hundreds share a host."""

import asyncio

import pytest

from elastic_cp.client.api.statuses import look_at
from elastic_cp.protocol.nodes.busy_cores import LONGEST_EXCUSE_S
from tests.simulation.scenarios import followers, play, stalled, training
from tests.simulation.world import World

WAIT_S = 10


def local_cluster(seed=0):
    return World(seed, 9, one_host=True, width=3)


def speakers(world):
    return [place for place in followers(world) if place.node._following.neighbours.children]


def leaves(world):
    return [place for place in followers(world) if place.node._following.parent]


async def in_a_tree(world):
    await asyncio.sleep(3)
    return await training(world, exchanges=30)


async def keep_crowding(world, places, *waits_s):
    draw = world.random("cores")

    async def crowd(place):
        while True:
            resume = place.crowd_out()
            try:
                await asyncio.sleep(draw.uniform(*waits_s))
            finally:
                resume()
            await asyncio.sleep(0.02)

    await asyncio.gather(*map(crowd, places))


def assert_calm(world, trouble):
    async def story(world):
        job, lease = await in_a_tree(world), world.lease
        epoch, troubling = world.records[job].epoch, asyncio.create_task(trouble(world))
        while not troubling.done():
            _, status = await look_at(world.control, job)
            assert status.state != "stalled", status.reason
            await asyncio.sleep(0.25)
        await troubling
        await asyncio.sleep(5)
        assert (world.lease, world.records[job].epoch) == (lease, epoch)
        assert not [event.text for event in world.records[job].events if event.kind == "failure"]

    play(story, world)


@pytest.mark.parametrize("chosen", [leaves, speakers, lambda world: [world.leader]])
def test_nodes_that_wait_for_a_core_cause_no_stall_and_no_election(chosen):
    async def trouble(world):
        resumes = [place.crowd_out() for place in chosen(world)]
        assert resumes
        await asyncio.sleep(WAIT_S)
        for resume in resumes:
            resume()

    assert_calm(local_cluster(), trouble)


@pytest.mark.parametrize("seed", [*range(4), 7, 11])
def test_nor_do_all_if_each_gets_a_core_only_now_and_then(seed):
    async def trouble(world):
        await asyncio.wait(
            [crowding := asyncio.create_task(keep_crowding(world, world.places, 0, 6))], timeout=40
        )
        crowding.cancel()

    assert_calm(local_cluster(seed), trouble)


def test_a_paused_node_shows_in_time_beside_those_that_wait():
    async def story(world):
        job = await in_a_tree(world)
        paused, *others = leaves(world)
        resumes = [paused.pause(), *(place.crowd_out() for place in others)]
        record = await stalled(world, job, paused.id, within_s=5)
        assert not any(place.id in record.reason for place in others)
        for resume in resumes:
            resume()

    play(story, local_cluster())


@pytest.mark.parametrize(("core_share", "within_s"), [(1.0, 5), (0.0, 2 * LONGEST_EXCUSE_S + 5)])
def test_a_node_that_spins_or_never_gets_a_core_shows_as_a_stall(core_share, within_s):
    async def story(world):
        job, place = await in_a_tree(world), leaves(world)[-1]
        place.core_share, resume = core_share, place.crowd_out()
        await stalled(world, job, place.id, within_s)
        resume()

    play(story, local_cluster())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="busy-cores-make-stalls-false-or-late")
def test_a_machine_that_waits_for_cores_is_no_stall_to_a_leader_on_another_host():
    async def trouble(world):
        resume = followers(world)[0].crowd_out()
        await asyncio.sleep(WAIT_S)
        resume()

    assert_calm(World(0), trouble)


def test_a_paused_node_shows_in_time_while_the_leader_waits_for_a_core():
    async def story(world):
        job, paused = await in_a_tree(world), leaves(world)[0]
        paused.pause()
        crowding = asyncio.create_task(keep_crowding(world, [world.leader], 1.2, 1.8))
        await stalled(world, job, paused.id, within_s=5)
        crowding.cancel()
        paused.process.resume()

    play(story, local_cluster())
