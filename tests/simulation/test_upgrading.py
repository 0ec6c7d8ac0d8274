"""A running job whose record looks as a release without a search left it."""

from msgspec.structs import replace

from tests.simulation import users
from tests.simulation.scenarios import finished, scenario, training, written


async def released_job(world, **options):
    def as_released(record):
        manifests = tuple(replace(each, objective=None) for each in record.manifests)
        return replace(record, manifests=manifests, searches={}, epoch=record.epoch + 1)

    job = await training(world, exchanges=40, **options)
    await world.when(written(lambda record: record.version == 4))
    before = await world.control.update(job, as_released)
    return before, await finished(world, job)


@scenario()
async def test_it_searches_and_keeps_its_history(world):
    before, after = await released_job(world)
    assert after.state == "converged" and after.searches[after.rank].standings.done
    assert after.history[: len(before.history)] == before.history


@scenario()
async def test_it_goes_back_to_the_released_version_if_the_new_fit_is_worse(world):
    _, after = await released_job(world, ridge=1.0)
    assert any("below version 1;" in event.text for event in after.events)
    exported = (await users.export(world, after.id)).manifest
    assert exported.score.loss == after.history[0].loss
