"""A loaded job goes on if the machines that are left have room for it."""

import pytest

from elastic_cp.tensor.layout import needs
from tests.simulation import users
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


@pytest.mark.xfail(strict=True, reason="journal/bugs/a-loaded-job-is-not-cut-anew.md")
def test_it_is_cut_anew_if_no_survivor_can_fit_two_blocks(monkeypatch):
    let_the_tensor_need(monkeypatch, 2.6)

    async def story(world):
        job = await training(world, grid=None, exchanges=40)
        followers(world)[0].kill()
        assert (await finished(world, job)).state == "converged"

    play(story, World(0))
