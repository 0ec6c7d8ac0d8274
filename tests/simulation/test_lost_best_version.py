"""A fit that has outlived the loss of its best version."""

import asyncio

from tests.simulation import users
from tests.simulation.scenarios import finished, holders, play, stalled, training
from tests.simulation.test_best_version import SLIGHTLY
from tests.simulation.world import World


def test_it_does_not_go_back_to_that():
    async def story(world):
        job = await training(world, exchanges=40, ridge=SLIGHTLY)
        await asyncio.sleep(0.2)
        shards = world.records[job].latest.shards
        held = (holders(world, shards.name(index)) for index in range(len(shards.files)))
        for place in (absent := next(places for places in held if world.leader not in places)):
            place.kill()
        await stalled(world, job, "no live node has a copy")
        await finished(world, job, 120)
        await users.export(world, job)
        for place in absent:
            place.start()

    play(story, World(0, 6))
