"""D2, when a superseded coordinator's list of files reaches the ledger after its successor has looked."""

import asyncio
from datetime import date

import pytest

from tests.simulation import users
from tests.simulation.scenarios import finished
from tests.simulation.test_datasets import play

NEVER_S = 1e6


@pytest.mark.parametrize("successor_dies", [False, True])
def test_a_late_list_of_an_older_version_is_not_fitted(successor_dies):
    async def story(world, taps):
        held = []

        def hold(key, value):
            if key.startswith("inputs/") and world.records[key.split("/")[1]].pin:
                held.append((key, value))
                return NEVER_S
            return None

        world.ledger.landings.append(hold)
        job = await taps.fit()
        await users.until(world, lambda: held)
        (first := world.leader).kill()
        first.start()
        await finished(world, await taps.erase([next(iter(taps.feed.files.values()))[0].rider]), 200)
        await finished(world, await taps.drop(date(2025, 3, 10)), 200)
        (second := world.leader).kill()
        second.start()
        await users.until(world, lambda: world.records[job].pin.version == 3)
        await asyncio.sleep(5)
        if successor_dies:
            (third := world.leader).kill()
            third.start()
        key, value = held[0]
        assert world.ledger.swap(key, 0, value, first)
        world.ledger.landings.clear()
        record = await finished(world, job, 300)
        assert record.layout.dataset.version == record.pin.version == 3

    play(story)
