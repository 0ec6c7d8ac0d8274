"""A period that is cut short is in the center once, whatever fails around it."""

import asyncio

import pytest

from tests.simulation import counting, users
from tests.simulation.faults import Faults
from tests.simulation.scenarios import play, request
from tests.simulation.world import World


@pytest.mark.parametrize("seed", range(8))
def test_cut_periods_amid_random_faults(seed):
    async def story(world):
        draw = world.random("story")
        faults = Faults(world, "m4", subtle=seed % 3 == 0)
        await users.submit(world, grid=(4, 1, 1), exchanges=draw.randint(8, 14), period_ms=600)
        await world.when(request("Hurry"))
        faults.plan(draw.choice((2, 4, 8)), 8.0)
        await asyncio.sleep(8)
        await faults.stop()

    world = World(seed, 5 + seed % 3)
    world.limits.append((counting, "CUTS", True))
    play(story, world)
