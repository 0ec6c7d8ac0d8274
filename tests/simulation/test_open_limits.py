"""Limits of any storage system, as docs/promises.md states them."""

import asyncio

import pytest

from elastic_cp.errors import ElasticError
from elastic_cp.protocol.jobs.upkeep import AUDIT_EVERY_S, SCRUB_EVERY_S
from tests.simulation import stored_datasets, users
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished, followers, holders, play, spoil_a_copy_at_rest
from tests.simulation.test_dataset_upkeep import notes
from tests.simulation.test_going_back import Backup
from tests.simulation.world import World


def test_a_copy_that_is_damaged_at_rest_counts_until_its_next_reading():
    async def story(world):
        def is_damaged():
            return any(place.platter.files[name].damaged for place in holders(world, name))

        name = await spoil_a_copy_at_rest(world, "damaged")
        await asyncio.sleep(600)
        assert is_damaged()
        for place in world.places:
            place.wall_skew_s += SCRUB_EVERY_S
        await asyncio.sleep(2 * AUDIT_EVERY_S)
        assert not is_damaged() and len(holders(world, name)) == 3

    play(story, World(0, 4, 1))


@pytest.mark.parametrize(("gap_s", "is_lost"), [(4, True), (120, False)])
def test_a_dataset_is_lost_and_says_so_only_if_machines_go_faster_than_a_file_is_copied(gap_s, is_lost):
    async def story(world):
        await users.assembled(world)
        await stored_datasets.add(world)
        held = ((name, holders(world, name)) for name in sorted(stored_datasets.names_of(world)))
        name, places = next(each for each in held if {*each[1]} <= {*followers(world)})
        world.wires.delays.append(lambda flight: flight.kind == "Get" and 10.0)
        for place in places:
            place.lose_power()
            place.platter.become({})
            await asyncio.sleep(gap_s)
        await asyncio.sleep(60)
        assert (not holders(world, name)) == is_lost
        assert ((await stored_datasets.state_of(world)).copies.fewest == 0) == is_lost

    World(0, 8).run(story)


def test_an_erasure_without_any_room_fails_openly_and_changes_nothing():
    """Simulated disks hold none back, like real ones that were full before the node could."""

    async def story(world):
        await users.assembled(world)
        await finished(world, await taps.add([path := min(taps.feed.files)]))
        version, rider = taps.record.version, taps.feed.files[path][0].rider
        for place in world.places:
            place.platter.full = True
        with pytest.raises(ElasticError, match="No space left"):
            await taps.erase([rider])
        assert taps.record.version == version
        for place in world.places:
            place.platter.full = False
        await finished(world, await taps.erase([rider]))
        assert taps.record.version == version + 1

    taps = Taps(world := World(0))
    world.run(story)


@pytest.mark.parametrize("nodes_remember", [True, False])
def test_a_ledger_that_is_founded_again_deletes_none_of_the_nodes_files(nodes_remember):
    def files(world):
        return {(place.id, name) for place in world.places for name in place.platter.files}

    async def story(world):
        empty = Backup(world)
        await users.assembled(world)
        await stored_datasets.add(world)
        await finished(world, await users.submit(world))
        await asyncio.sleep(60)
        for place in world.places:
            place.kill()
            place.platter.bookmark *= nodes_remember
        held = files(world)
        empty.restore_ledger()
        world.ledger.entries, world.datasets.records = {}, {}
        for place in world.places:
            place.start()
        await asyncio.sleep(5 * AUDIT_EVERY_S)
        assert held and held <= files(world)
        assert ("gone back" if nodes_remember else "which this ledger does not know") in await notes(world)

    World(0).run(story)
