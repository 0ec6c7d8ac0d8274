"""A dataset's fit says `loaded` only once its tiles are on three machines."""

import asyncio

from tests.simulation import users
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished, followers, holders
from tests.simulation.world import World


def test_a_fit_is_not_loaded_while_its_tiles_have_two_copies():
    async def story(world):
        await users.assembled(world)
        for place in (full := followers(world)[:2]):
            place.platter.full = True
        await finished(world, await taps.add(list(taps.feed.files)[:3]))
        await asyncio.sleep(5)
        for place in full:
            place.platter.full = False
        world.wires.delays.append(lambda flight: flight.kind in ("Stage", "Apply") and 10.0)
        job = await taps.fit()
        await users.until(world, lambda: (layout := world.records[job].layout) and layout.loaded, 60)
        assert any("on 3 machines" in event.text for event in world.records[job].events)
        assert min(len(holders(world, own.file.name)) for own in taps.record.tile_files) >= 3

    taps = Taps(world := World(0, 4, 1))
    world.run(story)
