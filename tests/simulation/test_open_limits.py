"""Promises that are not kept in full. The README's known issues list each."""

import asyncio

import pytest

from tests.simulation import stored_datasets, users
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished, followers, holders, play, spoil_a_copy_at_rest
from tests.simulation.world import World


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="damage at rest shows only in a read")
def test_a_copy_that_is_damaged_at_rest_is_replaced_within_minutes():
    flaws = []

    async def story(world):
        name = await spoil_a_copy_at_rest(world, "damaged")
        await asyncio.sleep(600)
        for place in holders(world, name):
            flaws.append(place.platter.files[name].damaged)
            place.platter.files[name].damaged = False

    play(story, World(0, 4, 1))
    assert not any(flaws)


@pytest.mark.xfail(strict=True, raises=LookupError, reason="no copy is quicker than its link")
def test_a_dataset_outlives_machines_that_go_faster_than_a_file_is_copied():
    async def story(world):
        await users.assembled(world)
        await stored_datasets.add(world)
        held = ((name, holders(world, name)) for name in sorted(stored_datasets.names_of(world)))
        name, places = next(each for each in held if {*each[1]} <= {*followers(world)})
        world.wires.delays.append(lambda flight: flight.kind == "Get" and 10.0)
        for place in places:
            place.lose_power()
            place.platter.become({})
            await asyncio.sleep(4)
        await asyncio.sleep(60)
        return holders(world, name)[0]

    World(0, 8).run(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it must store its labels and its lists")
def test_an_erasure_needs_no_room():
    """Simulated disks hold none back, like real ones that were full before the node could."""

    async def story(world):
        await users.assembled(world)
        await finished(world, await taps.add([path := min(taps.feed.files)]))
        for place in world.places:
            place.platter.full = True
        job = await taps.erase([taps.feed.files[path][0].rider])
        await users.until(world, lambda: world.records[job].ended)
        return world.records[job].reason

    taps = Taps(world := World(0))
    assert world.run(story) is None
