"""A job makes lost labels again if its input is as it was, and a lost version if its workers are ahead."""

import pytest

from elastic_cp.protocol.load import labeller
from elastic_cp.protocol.train import epoch_start, live_center, lost_versions
from elastic_cp.tensor.labelling.dictionary import Dictionary
from tests.simulation import test_datasets, users
from tests.simulation.checkers import Violation
from tests.simulation.scenarios import (
    finished,
    followers,
    holders,
    lose_every_holder_of_a_shard,
    play,
    request,
    scenario,
    stalled,
    written,
)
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


async def lose_a_version(world):
    job, absent = await lose_every_holder_of_a_shard(world)
    lost, began = world.records[job].latest, world.now
    record = (await world.when(written(lambda record: record.version > lost.version))).detail
    assert world.now - began > lost_versions.HOLDERS_AWAITED_S - 1 and record.latest.step > lost.step
    await finished(world, job)
    await users.export(world, job)
    for place in absent:
        place.start()


@pytest.mark.parametrize("seed", range(2))
def test_a_fit_that_has_lost_its_version_stalls_and_then_goes_on_from_its_workers(seed):
    play(lose_a_version, World(seed, 6))


def test_a_fit_that_goes_on_from_nothing_in_place_of_its_lost_version(plant):
    @plant(live_center, "newest")
    async def forgetful(_, view, layout, *rest):
        return live_center.from_the_ledger(view.writer.record, layout)

    @plant(epoch_start, "serve")
    async def trusting(serve, *arguments):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(epoch_start, "lost_version", lambda _: None)
            return await serve(*arguments)

    with pytest.raises(Violation, match="does not start from the search"):
        play(lose_a_version, World(0, 6))


def test_a_fit_of_a_dataset_makes_its_labels_again_from_the_tiles():
    async def story(world, taps):
        job = await taps.fit()
        await world.when(request("RunTrial"))
        name = world.records[job].layout.dictionaries.name(0)
        for place in holders(world, name):
            del place.platter.files[name]
        followers(world)[0].kill()
        followers(world)[0].start()
        record = await finished(world, job)
        assert "made the lost labels again from the input" in [event.text for event in record.events]

    test_datasets.play(story)
