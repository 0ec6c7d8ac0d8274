"""More fits under random faults than a seed has, which must end within a patience that does not grow."""

import asyncio

import pytest

from tests.simulation import users
from tests.simulation.checkers import rest
from tests.simulation.faults import Faults
from tests.simulation.scenarios import play
from tests.simulation.world import World

JOBS = RANKS = 3


@pytest.mark.parametrize("seed", range(8))
def test_several_jobs_of_several_ranks_end(seed):
    async def story(world):
        for _ in range(JOBS):
            await users.submit(world, ranks=RANKS, exchanges=4)
        faults = Faults(world, "m3", subtle=False)
        faults.plan(10, 20.0)
        await asyncio.sleep(25)
        await faults.stop()
        await users.eventually(world, rest.unfinished, users.PATIENCE_S)

    world = World(seed, 4)
    world.rows_a_node = 10**6 if seed % 2 else world.rows_a_node
    play(story, world)
