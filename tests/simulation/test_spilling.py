"""Jobs whose tiles, entries and private rows are on the nodes' disks."""

import asyncio
import gc

import pytest

from tests.simulation import seeds, users
from tests.simulation.scenarios import finished, followers, play, request, stalled, training
from tests.simulation.spills import spilling
from tests.simulation.world import World

PRIVATE = (4, 1, 1)


@pytest.mark.parametrize("seed", range(30))
def test_random_faults_break_no_promise_of_a_job_that_spills(seed):
    spilling(seeds.make_world(seed), shares_faults=False).run(seeds.story)


def test_rows_and_copies_are_cut_up_and_nothing_is_left_after_the_job():
    async def story(world):
        job = await training(world, grid=PRIVATE, exchanges=40)
        await users.until(world, lambda: world.records[job].layout.loaded)
        layout = world.records[job].layout
        assert layout.sharding.per_layer[0] > 1 and len(layout.blocks.files) > 4
        assert all(disk.files for disk in world.spills.values())
        (lost := followers(world)[0]).kill()
        later = []
        world.watchers.append(lambda seen: request("Shuffle")(seen) and later.append(seen))
        record = await finished(world, job)
        assert record.state == "converged" and not later
        await asyncio.sleep(5)
        gc.collect()
        assert not any(disk.files for node, disk in world.spills.items() if node != lost.id)

    play(story, spilling(World(0)))


@pytest.mark.parametrize("moment", ["Build", "RunTrial", "Work", "Apply", "SaveBlock", "SaveShards"])
def test_what_a_disk_has_damaged_is_made_again(moment):
    async def story(world):
        job = await users.submit(world, grid=PRIVATE, exchanges=30)
        await world.when(request(moment), lambda _: [disk.damage() for disk in world.spills.values()])
        record = await finished(world, job, within_s=120)
        assert record.state == "converged"
        assert any("gave back other bytes" in event.text for event in record.events)

    play(story, spilling(World(1)))


@pytest.mark.parametrize("flaw", ["full", "broken"])
@pytest.mark.parametrize("moment", ["Shuffle", "Serve"])
def test_a_job_waits_for_a_disk_that_takes_no_spills_and_says_so(moment, flaw):
    async def story(world):
        job, place = await users.submit(world, grid=PRIVATE), followers(world)[0]
        await world.when(request(moment), lambda _: setattr(place.platter, flaw, True))
        await stalled(world, job, f" in {place.id} (")
        setattr(place.platter, flaw, False)
        assert (await finished(world, job, within_s=120)).state == "converged"

    play(story, spilling(World(2)))
