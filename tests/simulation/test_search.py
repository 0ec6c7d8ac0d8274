"""A failure in the search costs one generation at most."""

import asyncio

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.search import searching
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, holders, play, reply, request, written
from tests.simulation.world import World

GRID = (2, 1, 1)
"""Two searchers need three generations at least."""


async def after_a_generation(world):
    """A job that has just written its first, and the list that gets the number of each later trial's."""
    job, generations = await users.submit(world, exchanges=2, grid=GRID), []
    await world.when(written(lambda record: record.searches))

    def note(seen):
        if request("RunTrial")(seen):
            generations.append(seen.detail.request.generation)

    world.watchers.append(note)
    return job, generations


@pytest.mark.parametrize("moment", [request("RunTrial"), reply("RunTrial"), request("Put"), reply("Put")])
@pytest.mark.parametrize("victims", ["the node", "the coordinator", "all"])
def test_a_failure_in_the_search_costs_one_generation_at_most(victims, moment):
    async def story(world):
        job, generations = await after_a_generation(world)
        seen = await world.when(moment)
        struck = {"the node": [seen.place], "the coordinator": [world.leader], "all": world.places}[victims]
        before = world.records[job]
        standings = before.searches[before.rank].standings
        assert not standings.done
        for place in struck:
            place.lose_power()
        generations.clear()
        await asyncio.sleep(1)
        for place in struck:
            place.start()
        assert (await finished(world, job)).epoch > before.epoch
        assert min(generations) >= standings.generations, "a generation is run again"

    play(story, World(0))


@pytest.mark.parametrize("flaw", ["damaged", "unreadable"])
def test_a_search_whose_models_are_lost_begins_again(flaw):
    async def story(world):
        job, generations = await after_a_generation(world)
        await asyncio.sleep(0.1)
        (found,) = world.records[job].searches.values()
        for name in (model.name(0) for model in found.models):
            for place in holders(world, name):
                setattr(place.platter.files[name], flaw, True)
        followers(world)[0].kill()
        assert (await finished(world, job)).state == "converged"
        assert 0 in generations

    play(story, World(0))


def test_a_search_that_forgets_its_generations_is_caught(plant):
    @plant(searching, "search")
    async def forgetful(search, view, layout):
        view.writer.record = replace(view.writer.record, searches={})
        await search(view, layout)

    with pytest.raises(AssertionError, match="run again"):
        test_a_failure_in_the_search_costs_one_generation_at_most("the node", request("RunTrial"))
