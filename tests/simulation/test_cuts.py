"""A period that is cut short is in the center once, whatever fails around it."""

import asyncio

import pytest

from elastic_cp.model.exchange import Plan
from tests.simulation import counting, users
from tests.simulation.faults import Faults
from tests.simulation.scenarios import finished, play, request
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


@pytest.mark.parametrize("keeps", [False, True])
def test_no_version_is_saved_while_the_workers_keep_their_private_rows(monkeypatch, keeps):
    async def story(world):
        record = await finished(world, await users.submit(world, exchanges=14))
        assert (record.version == 1) == keeps

    monkeypatch.setattr(Plan, "keeps_rows", keeps)
    play(story, World(0))
