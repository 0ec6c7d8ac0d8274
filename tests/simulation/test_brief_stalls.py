"""A machine that is away for a moment costs no job its turn, and holds up no listing in silence."""

import asyncio

import pytest

from tests.simulation import users
from tests.simulation.scenarios import finished, followers, play, scenario, stalled, training
from tests.simulation.world import World


@pytest.mark.parametrize("tenths", range(12))
def test_a_running_job_keeps_its_turn_through_a_restart_of_one_of_two_machines(tenths):
    async def story(world):
        world.ledger.latency_s = 0.05
        jobs = [await training(world, exchanges=10**6)]
        jobs += [await users.submit(world, exchanges=10**6) for _ in range(2)]
        await asyncio.sleep(3)
        (place := followers(world)[0]).kill()
        await asyncio.sleep(tenths / 10)
        place.start()
        await asyncio.sleep(8)
        assert [world.records[job].state for job in jobs] == ["running", "queued", "queued"]
        for job in jobs:
            await world.control.cancel(job)

    play(story, World(0, 2))


@scenario(machines=5)
async def test_a_listing_soon_names_a_drained_machine_that_has_paused(world):
    world.input_holders = [[place.machine] for place in world.places[:4]]
    await world.control.drain((place := followers(world)[0]).machine)
    wake = place.pause()
    job = await users.submit(world)
    await stalled(world, job, f"waiting for {place.machine}", within_s=5)
    wake()
    await finished(world, job)


@scenario(machines=3)
async def test_a_client_without_a_leader_uploads_to_nodes_that_have_restarted(world):
    world.ledger.stranded.extend(world.places)
    for place in world.places:
        place.kill()
        place.start()
    job = await asyncio.wait_for(users.submit(world, upload=True), 20)
    world.ledger.stranded.clear()
    await finished(world, job)
