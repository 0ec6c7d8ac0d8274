"""A job that waits for a dataset's file."""

import asyncio

import pytest

from tests.simulation import users
from tests.simulation.scenarios import finished, holders, stalled
from tests.simulation.test_datasets import play


@pytest.mark.parametrize("away_s", [40, 150])
@pytest.mark.parametrize("work", ["fit", "erase"])
def test_its_stall_clears_within_5_s_of_the_files_return(work, away_s):
    async def story(world, taps):
        name = taps.record.tile_files[0].file.name
        hidden = {place: place.platter.files.pop(name) for place in holders(world, name)}
        job = await (taps.fit() if work == "fit" else taps.erase([10**7]))
        await stalled(world, job, "no live node has a copy of a dataset's file")
        await asyncio.sleep(away_s)
        for place, file in hidden.items():
            place.platter.files[name] = file
        await users.until(world, lambda: world.records[job].state != "stalled", within_s=5)
        assert (await finished(world, job)).state == "converged"

    play(story)
