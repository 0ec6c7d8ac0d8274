"""A job that has lost every copy of some labels makes them again, if its input is as it was."""

import pytest

from elastic_cp.protocol.load import labeller
from elastic_cp.tensor.dictionary import Dictionary
from tests.simulation import users
from tests.simulation.scenarios import finished, holders, play, request, scenario, stalled
from tests.simulation.world import World


async def lose_labels(world, grid=(6, 1, 1)):
    """Before the first version. Returns the job, and the places that were killed."""
    job = await users.submit(world, grid=grid)
    await world.when(request("RunTrial"))
    labels = world.records[job].layout.dictionaries
    held = (holders(world, labels.name(index)) for index in range(len(labels.files)))
    absent = next(places for places in held if world.leader not in places)
    for place in absent:
        place.kill()
    return job, absent


@pytest.mark.parametrize("grid", [(6, 1, 1), (3, 2, 1)])
def test_lost_labels_are_made_again(grid):
    async def story(world):
        job, _ = await lose_labels(world, grid)
        record = await finished(world, job)
        assert "made the lost labels again from the input" in [event.text for event in record.events]
        await users.export(world, job)

    play(story, World(0, 6))


async def waits_for_the_holders(world, job, absent, words):
    await stalled(world, job, words)
    for place in absent:
        place.start()


@scenario(machines=6)
async def test_without_its_input_the_job_waits_for_the_holders(world):
    world.input_holders = [[place.machine] for place in world.places[:4]]
    job, absent = await lose_labels(world)
    await waits_for_the_holders(world, job, absent, "the input cannot take its place (no usable node")
    await finished(world, job)


def test_what_another_input_gives_is_not_taken():
    merge = labeller.merge_offers

    def other_margins(*arguments):
        merged = merge(*arguments)
        return Dictionary(merged.labels, {mode: each + 1 for mode, each in merged.margins.items()})

    async def story(world):
        job, absent = await lose_labels(world)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(labeller, "merge_offers", other_margins)
            await waits_for_the_holders(world, job, absent, "other labels")
        await finished(world, job)

    play(story, World(0, 6))
