"""Nodes that the system kills for lack of memory."""

import asyncio

from elastic_cp.client.api.statuses import status_of
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, request, scenario, training


def run_out_of_memory(world, place):
    place.kill()
    world.scheduler.after(0.25, lambda: place.start(killed_for_memory=True))


@scenario()
async def test_the_status_names_a_worker_and_a_leader_that_were_killed_for_memory(world):
    job, victims = await training(world, exchanges=60), (followers(world)[0], world.leader)
    for place in victims:
        run_out_of_memory(world, place)
        await asyncio.sleep(8)
    record = await finished(world, job)
    assert (await status_of(world.control, record)).killed_for_memory == tuple(place.id for place in victims)
    assert sum("lack of memory" in event.text for event in record.events) == 2
    world.leader.kill()
    later = await finished(world, await users.submit(world))
    assert not later.memory_kills


@scenario()
async def test_a_job_that_keeps_running_out_of_memory_fails_and_says_why(world):
    def starve(seen):
        if request("Build")(seen) and seen.place.process:
            run_out_of_memory(world, seen.place)

    world.watchers.append(starve)
    job = await users.submit(world)
    await users.until(world, lambda: world.records[job].state == "failed", within_s=60)
    assert "lack of memory" in world.records[job].reason
    world.watchers.remove(starve)
    await world.control.delete(job)
    await finished(world, await users.submit(world))
