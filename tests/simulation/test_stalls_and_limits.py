"""A stall within an epoch uses up none of the time limit."""

import asyncio

import pytest

from tests.simulation.scenarios import finished, play, stalled, training
from tests.simulation.world import World

LIMIT_S, STALL_S = 40, 50


@pytest.mark.parametrize(("ranks", "exchanges"), [(2, 14), (1, 170)])
def test_full_disks(ranks, exchanges):
    async def story(world):
        job = await training(world, ranks=ranks, exchanges=exchanges, time_limit_s=LIMIT_S)
        for place in world.places:
            place.platter.full = True
        await stalled(world, job, "cannot be saved")
        await asyncio.sleep(STALL_S)
        for place in world.places:
            place.platter.full = False
        assert (await finished(world, job)).state == "converged"

    play(story, World(0))


def test_a_ledger_that_is_away():
    async def story(world):
        job = await training(world, ranks=2, time_limit_s=LIMIT_S)
        world.ledger.stranded += world.places
        await asyncio.sleep(STALL_S)
        world.ledger.stranded.clear()
        assert (await finished(world, job)).state == "converged"

    play(story, World(0))
