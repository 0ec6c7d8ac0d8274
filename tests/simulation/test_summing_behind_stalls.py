"""A sum for `anomalies` needs no disk, so jobs that are stalled on full disks do not hold it up."""

import asyncio

import pytest

from tests.simulation import users
from tests.simulation.scenarios import play, stalled, training
from tests.simulation.test_full_disks import fill
from tests.simulation.world import World


@pytest.mark.parametrize("waiting", [0, 2])
def test_a_sum_passes_a_stalled_job_and_those_that_wait_for_it(waiting):
    async def story(world):
        job = await training(world, exchanges=10**6, period_ms=2000)
        behind = [await users.submit(world) for _ in range(waiting)]
        fill(world.places)
        await stalled(world, job, "No space left")
        await asyncio.wait_for(users.check_margin(world), 10)
        assert world.records[job].state == "stalled"
        for other in behind:
            await stalled(world, other, f"waiting for job {job}")
        fill(world.places, False)
        await world.control.cancel(job)

    play(story, World(0, 3))
