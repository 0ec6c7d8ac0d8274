"""Jobs are in the order in which the ledger got them, whatever their clients' clocks say."""

import asyncio

from tests.simulation import users
from tests.simulation.scenarios import scenario, training, written


@scenario()
async def test_the_queue_is_not_ordered_by_the_clients_clocks(world):
    jobs = [await training(world, exchanges=20)]
    for skew_s in (300.0, 0.0, -300.0):
        world.client.wall_skew_s = skew_s
        jobs.append(await users.submit(world, exchanges=2))
    await asyncio.sleep(1)
    assert [(await users.progress(world, job)).queue_place for job in jobs[1:]] == [1, 2, 3]
    assert [record.id for record in await users.jobs(world)] == jobs
    for job in jobs[1:]:
        assert (await world.when(written(lambda record: record.state == "loading"))).detail.id == job
        await world.when(written(lambda record: record.state == "running"))
