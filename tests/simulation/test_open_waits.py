"""See journal/bugs/a-fit-has-no-end-under-frequent-kills.md."""

import asyncio

from tests.simulation import users
from tests.simulation.scenarios import followers, play
from tests.simulation.world import World


def test_a_fit_ends_although_its_periods_outlast_the_gaps_between_kills():
    has_ended = []

    async def story(world):
        job = await users.submit(world, exchanges=3, period_ms=4500, grid=(8, 1, 1))
        for turn in range(15):
            await asyncio.sleep(4)
            (victim := followers(world)[turn % 7]).kill()
            victim.start()
        has_ended.append(world.records[job].ended)

    play(story, World(0, 8))
    assert has_ended[0]
