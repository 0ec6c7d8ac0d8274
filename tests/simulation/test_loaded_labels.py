"""A dataset's fit stores no blocks, but `loaded` still speaks for its labels."""

import asyncio

import pytest

from elastic_cp.protocol.jobs.upkeep import Upkeep
from elastic_cp.protocol.storage import inventory
from tests.simulation import users
from tests.simulation.checkers import Violation
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished, followers
from tests.simulation.world import World


def load_beside_a_full_disk():
    async def story(world):
        await users.assembled(world)
        await finished(world, await taps.add(list(taps.feed.files)[:3]))
        await asyncio.sleep(5)
        (platter := followers(world)[0].platter).full = True
        world.wires.delays.append(lambda flight: flight.kind in ("Stage", "Apply") and 10.0)
        job = await taps.fit()
        await users.until(world, lambda: world.records[job].layout, 60)
        platter.full = False
        await users.until(world, lambda: world.records[job].layout.loaded, 60)
        assert not world.records[job].layout.blocks

    taps = Taps(world := World(0, 3, 1))
    world.run(story)


def test_the_labels_get_their_third_copies_first():
    load_beside_a_full_disk()


def test_a_fit_that_says_loaded_without_them_is_caught(plant):
    @plant(inventory, "repair")
    async def trusting(_, caller, files, *rest, **options):
        return dict(files), True

    @plant(Upkeep, "repair")
    async def never(_, upkeep):  # Or the leader's own round may make the copies in time.
        await asyncio.Future()

    with pytest.raises(Violation, match="is on fewer than 3 machines"):
        load_beside_a_full_disk()
