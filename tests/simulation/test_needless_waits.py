"""A job waits for no silent or deaf machine that it can do without."""

import asyncio

from tests.simulation import users
from tests.simulation.scenarios import finished, followers, play
from tests.simulation.test_full_disks import small_jobs
from tests.simulation.world import World


def test_a_silent_node_holds_up_no_small_job_that_does_not_need_it():
    waits_s = []

    async def story(world):
        resume, began = followers(world)[-1].pause(), world.now
        job = await users.submit(world)
        await users.until(world, lambda: world.records[job].layout)
        waits_s.append(world.now - began)
        resume()

    play(story, small_jobs(8))
    assert waits_s[0] < 3


def test_a_job_ends_within_a_minute_although_nobody_can_call_the_leaders_machine():
    waits_s = []

    async def story(world):
        deaf = world.on(world.leader.machine)
        returning = world.on(next(place for place in world.places if place not in deaf).machine)
        for place in returning:
            place.lose_power()
        await asyncio.sleep(6)
        mend, began = world.wires.cut(world.places, deaf, replies_pass=True), world.now
        for place in returning:
            place.start()
        await finished(world, await users.submit(world), within_s=240)
        waits_s.append(world.now - began)
        mend()

    for seed in range(3):
        play(story, World(seed, 3, 2, width=2))
    assert max(waits_s) < 60


def test_a_neighbour_that_can_be_called_takes_over_from_a_leader_that_could_not():
    async def story(world):
        old = world.leader
        (neighbour,) = (place for place in world.on(old.machine) if place is not old)
        others = [place for place in world.places if place.machine != old.machine]
        neighbour.kill()
        await asyncio.sleep(2)
        mend = world.wires.cut(world.places, [old], replies_pass=True)
        neighbour.start()
        await asyncio.sleep(7)
        assert world.leader is old
        for place in (old, *others):
            place.kill()
        await users.until(world, lambda: neighbour.node._election.leader, within_s=2 * 4 + 7)
        mend()
        for place in (old, *others):
            place.start()

    play(story, World(0, 3, 2))
