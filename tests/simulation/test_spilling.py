"""Jobs whose tiles, entries and private rows are on the nodes' disks."""

import asyncio
import gc

import pytest

from elastic_cp.protocol.load import room
from elastic_cp.tensor.layout.needs import Memory
from tests.simulation import seeds, users
from tests.simulation.scenarios import finished, followers, play, request, stalled, training
from tests.simulation.spills import spilling
from tests.simulation.test_placing import let_the_tensor_need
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
def test_a_job_waits_for_a_disk_that_takes_no_spills_and_says_so(monkeypatch, moment, flaw):
    let_the_tensor_need(monkeypatch, 3.6)  # So no other machine has room for that block.

    async def story(world):
        job, place = await users.submit(world, grid=PRIVATE), followers(world)[0]
        await world.when(request(moment), lambda _: setattr(place.platter, flaw, True))
        await stalled(world, job, f" in {place.id} (")
        setattr(place.platter, flaw, False)
        assert (await finished(world, job, within_s=120)).state == "converged"

    play(story, spilling(World(2)))


@pytest.mark.parametrize(("disk_bytes", "state"), [(10**12, "failed"), (10**14, "stalled")])
def test_a_job_whose_spills_have_no_room_says_so_before_it_reads(monkeypatch, disk_bytes, state):
    """Each node has a terabyte of memory, and another free on its disk."""
    huge = Memory(0, 10**13, 0, 0, 0, tiles_mb=10**7)
    monkeypatch.setattr(room.needs, "block_memory", lambda *_: huge)

    async def story(world):
        world.watchers.append(lambda seen: request("Shuffle")(seen) and world.complain("rows were read"))
        job = await users.submit(world)
        await users.until(world, lambda: world.records[job].state == state)
        assert "beside 1000.0 GB of memory it needs at least 3000.0 GB of disk" in world.records[job].reason
        if state == "stalled":
            await world.control.cancel(job)
        await world.control.delete(job)

    for place in (world := World(0)).places:
        place.disk_bytes = disk_bytes
    play(story, world)
