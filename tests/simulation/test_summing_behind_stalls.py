"""A sum for `anomalies` needs no disk, so jobs that are stalled on full disks do not hold it up."""

import asyncio

import pytest

from tests.simulation import users
from tests.simulation.scenarios import followers, play, stalled, training
from tests.simulation.test_full_disks import fill
from tests.simulation.test_side_by_side import ENDLESS, LARGE, cancel_all, shared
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


@pytest.mark.parametrize("waiting", [0, 2])
def test_a_sum_passes_jobs_that_wait_for_a_second_machine(waiting):
    async def story(world):
        job = await training(world, exchanges=10**6, period_ms=2000)
        (away := followers(world)[0]).kill()
        await stalled(world, job, "two machines")
        for _ in range(waiting):
            await users.submit(world)
        await asyncio.sleep(3)
        await asyncio.wait_for(users.check_margin(world), 10)
        away.start()
        await world.control.cancel(job)

    play(story, World(0, 2))


@shared(12)
async def test_a_large_job_shows_the_stall_ahead_of_it_while_a_small_one_runs(world):
    def is_its_save(flight):
        return flight.kind == "Put" and flight.request.name.startswith(ahead) and 200

    small, ahead = await training(world, exchanges=ENDLESS), await training(world, **LARGE)
    behind = await users.submit(world, **LARGE)
    world.wires.delays.append(is_its_save)
    await stalled(world, ahead, "taking too long")
    await stalled(world, behind, f"waiting for job {ahead}", within_s=5)
    assert world.records[small].state == "running"
    world.wires.delays.clear()
    await cancel_all(world)
