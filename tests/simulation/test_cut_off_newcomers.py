"""The nodes of a machine that nobody can call must not pass the lease between them for ever."""

import asyncio

import pytest

from tests.simulation import users
from tests.simulation.scenarios import finished, play
from tests.simulation.world import World


@pytest.mark.parametrize("seed", range(4))
def test_a_machine_that_restarts_behind_a_cut_from_the_leaders_takes_over(seed):
    async def story(world):
        deaf = world.on(world.leader.machine)
        returning = world.on(next(place for place in world.places if place not in deaf).machine)
        for place in returning:
            place.lose_power()
        await asyncio.sleep(6)
        mend = world.wires.cut(world.places, deaf, replies_pass=True)
        for place in returning:
            place.start()
        await finished(world, await users.submit(world), within_s=240)
        mend()

    play(story, World(seed, 3, 2, width=2))
