"""A folder that most machines share and some lack is read by those that have it, whatever becomes of them."""

import asyncio

import pytest

from tests.simulation import users
from tests.simulation.scenarios import finished, followers, play, request, scenario, stalled
from tests.simulation.world import World


def leave_two_without(world):
    *having, bare = followers(world)
    world.unmounted += [world.leader.machine, bare.machine]
    return having


@pytest.mark.parametrize("kind", ["SurveyPiece", "Prepare"])
def test_a_job_waits_while_all_that_have_it_are_down(kind):
    async def story(world):
        having = leave_two_without(world)
        world.when(request(kind), lambda _: [place.kill() for place in having])
        job = await users.submit(world)
        await stalled(world, job, "no usable node can read")
        await asyncio.sleep(100)
        assert not world.records[job].ended
        for place in having:
            place.start()
        await finished(world, job)

    play(story, World(0, 5))


@scenario(machines=5)
async def test_drained_machines_read_it_if_no_other_can(world):
    for place in leave_two_without(world):
        await world.control.drain(place.machine)
    await finished(world, await users.submit(world))


@scenario(machines=5)
async def test_they_are_not_safe_to_stop_before_a_queued_job_has_read_it(world):
    having = leave_two_without(world)
    ahead = await users.submit(world, exchanges=10**6, upload=True)
    job = await users.submit(world)
    await asyncio.sleep(5)
    for place in having:
        await world.control.drain(place.machine)
    await asyncio.sleep(30)
    reasons = [node.in_the_way for node in await world.control.nodes() if node.drained]
    assert len(reasons) == 3 and all(f"{job} has yet to load" in " ".join(each) for each in reasons)
    await world.control.cancel(ahead)
    await finished(world, job)
