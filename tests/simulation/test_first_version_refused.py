"""A first version that the disks refuse is judged by the bytes that it takes."""

import asyncio

from elastic_cp.protocol.load import room
from tests.simulation import users
from tests.simulation.scenarios import finished, play, request, stalled, written
from tests.simulation.test_full_disks import fill
from tests.simulation.world import World


def test_disks_that_are_full_for_a_while_do_not_fail_a_job_whose_versions_compress(monkeypatch):
    monkeypatch.setattr(room.needs, "version_bytes", lambda *_: 10**15)

    async def story(world):
        job = await users.submit(world)
        await world.when(written(lambda record: record.layout))
        await world.when(request("SaveShards"), lambda _: fill(world.places))
        await asyncio.sleep(15)
        assert not (await stalled(world, job, "cannot be saved")).version
        fill(world.places, False)
        await finished(world, job)

    play(story, World(0, 3, 1))
