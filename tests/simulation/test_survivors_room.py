"""A loaded job goes on if the machines that are left have room for it."""

import asyncio

import pytest

from elastic_cp.model.paging.paged import is_paged
from elastic_cp.protocol.load import room
from elastic_cp.protocol.search.searcher import Searching
from elastic_cp.tensor.layout import needs
from tests.simulation import users
from tests.simulation.by_slice import reassigning
from tests.simulation.faults import Faults
from tests.simulation.scenarios import finished, followers, play, request, stalled, training
from tests.simulation.spills import spilling
from tests.simulation.test_placing import MEMORY, let_the_tensor_need, was_called_too_large
from tests.simulation.world import World


def let_a_block_need(monkeypatch, building, fitting):
    memory = needs.Memory(0, int(building * MEMORY), 100, 0, int(fitting * MEMORY))
    monkeypatch.setattr(needs, "block_memory", lambda *_: memory)


@pytest.mark.parametrize("are_stored", [False, True])
@pytest.mark.parametrize(("losses", "restarts"), [(1, 0), (2, 0), (2, 1)])
def test_a_survivor_needs_room_to_build_only_one_block(monkeypatch, losses, restarts, are_stored):
    let_a_block_need(monkeypatch, building=0.7, fitting=0.3)

    async def story(world):
        def watch(seen):
            if request("Rebuild")(seen) and len(seen.detail.request.blocks) > 1:
                world.complain("a node builds more blocks at once than it has room for")

        world.watchers.append(watch)
        job = await users.submit(world, grid=(4, 1, 1), exchanges=60)
        await users.until(world, lambda: (own := world.records[job].layout) and own.loaded >= are_stored)
        for place in (lost := followers(world)[: losses + restarts]):
            place.kill()
        for place in lost[losses:]:
            place.start()
        record = await finished(world, job, 200)
        assert record.state == "converged" and not was_called_too_large(record)
        for place in lost[:losses]:
            place.start()

    play(story, spilling(World(0)))


def test_it_waits_for_the_lost_machine_if_the_others_have_no_room_to_fit(monkeypatch):
    let_a_block_need(monkeypatch, building=0.7, fitting=0.9)

    async def story(world):
        job, lost = await training(world, grid=(4, 1, 1), exchanges=40), followers(world)[0]
        lost.kill()
        await stalled(world, job, "too few nodes are left")
        lost.start()
        assert (await finished(world, job)).state == "converged"

    play(story, World(0))


@pytest.mark.parametrize("spills", [False, True])
@pytest.mark.parametrize("moment", ["search", "training", "loaded"])
def test_it_is_cut_anew_if_no_survivor_can_fit_two_blocks(monkeypatch, moment, spills):
    let_the_tensor_need(monkeypatch, 2.6)

    async def story(world):
        job = await users.submit(world, grid=None, exchanges=40)
        await world.when(request("RunTrial" if moment == "search" else "ScoreBlock"))
        if moment == "loaded":
            await users.until(world, lambda: world.records[job].layout.loaded)
        followers(world)[0].kill()
        record = await finished(world, job)
        assert record.state == "converged" and not was_called_too_large(record)

    play(story, too_small_to_reassign(spilling(World(0)) if spills else World(0)))


def test_a_node_that_spills_assembles_one_sample_at_a_time(monkeypatch):
    let_the_tensor_need(monkeypatch, 2.6)
    at_work, beside, sample = [], [], Searching._sample

    async def watched(self, *arguments):
        if any(is_paged(held.block.indices) for held in self._session.blocks.values()):
            beside.append(at_work.count(self))
        at_work.append(self)
        try:
            return await sample(self, *arguments)
        finally:
            at_work.remove(self)

    async def story(world):
        job = await users.submit(world, grid=None, exchanges=10)
        await world.when(request("RunTrial"))
        followers(world)[0].kill()
        assert (await finished(world, job)).state == "converged"

    monkeypatch.setattr(Searching, "_sample", watched)
    play(story, too_small_to_reassign(spilling(World(0))))
    assert set(beside) == {0}


def too_small_to_reassign(world):
    """Its model counts exchanges by slice, and so can follow a new cut."""
    world.limits = [each for each in reassigning(world).limits if each[1] != "LEAST_ENTRIES"]
    world.limits.append((room, "pieces_a_block", lambda *_: 3))
    return world


@pytest.mark.parametrize("seed", range(4))
def test_a_new_cut_amid_random_faults(monkeypatch, seed):
    let_the_tensor_need(monkeypatch, 2.6)

    async def story(world):
        draw, faults = world.random("story"), Faults(world, "m4", subtle=seed % 3 == 0)
        job = await users.submit(world, exchanges=12, period_ms=900, ranks=1 + (seed % 5 == 3))
        await users.until(world, lambda: world.records[job].layout)
        await asyncio.sleep(draw.uniform(0, 8))
        (lost := world.place("m0.0")).kill()
        faults.plan(draw.choice((1, 2, 4)), 12.0)
        await asyncio.sleep(16)
        await faults.stop()
        lost.start()

    play(story, too_small_to_reassign(spilling(World(seed, 5)) if seed % 2 else World(seed, 5)))
