"""A client that reaches the ledger is shown a stall when the nodes do not."""

import asyncio

import pytest

from elastic_cp.client.api.statuses import look_at
from tests.simulation import users
from tests.simulation.scenarios import finished, play, training
from tests.simulation.world import World


@pytest.mark.parametrize("job_is", ["new", "queued", "running", "new, with no leader"])
def test_a_stall_shows_within_5_seconds(job_is):
    async def story(world):
        job = await training(world, exchanges=60)
        if job_is == "queued":
            job = await users.submit(world)
            await asyncio.sleep(1)
        world.ledger.stranded.extend(world.places)
        if "no leader" in job_is:
            world.leader.kill()
            world.leader.start()
        began = world.now
        if "new" in job_is:
            job = await users.submit(world)
        while (await look_at(world.control, job, patient=True))[1].state != "stalled":
            assert world.now - began < 5
            await asyncio.sleep(0.1)
        assert world.now - began < 5
        await asyncio.sleep(30)
        assert (await look_at(world.control, job, patient=True))[1].state == "stalled"
        world.ledger.stranded.clear()
        await finished(world, job, within_s=120)

    play(story, World(0))


@pytest.mark.parametrize("fault", ["stranded", "paused", "killed"])
def test_one_look_at_a_queued_job_shows_that_nobody_leads(fault):
    async def story(world):
        await training(world, exchanges=60)
        job = await users.submit(world)
        await asyncio.sleep(1)
        assert (await look_at(world.control, job))[1].state == "queued"
        world.ledger.stranded.extend(world.places)
        wakes = [place.pause() for place in world.places if fault == "paused"]
        for place in {"stranded": [world.leader], "paused": [], "killed": world.places}[fault]:
            place.kill()
            wakes.append(place.start)
        began = world.now
        assert (await look_at(world.control, job))[1].state == "stalled"
        assert world.now - began < (1 if fault == "killed" else 4)
        world.ledger.stranded.clear()
        for wake in wakes:
            wake()

    play(story, World(0))
