"""A running job whose record looks as the first release left it."""

import asyncio

from msgspec.structs import replace

from tests.simulation import users
from tests.simulation.scenarios import finished, scenario, training


async def as_released(world, job):
    def change(record):
        manifests = tuple(replace(each, objective=None) for each in record.manifests)
        return replace(record, manifests=manifests, epoch=record.epoch + 1)

    return await users.update(world, job, change)


@scenario()
async def test_it_begins_again_and_keeps_its_history(world):
    before = await as_released(world, await training(world, exchanges=40))
    await users.until(world, lambda: world.records[before.id].run)
    assert (await users.export(world, before.id)).manifest.version == before.version
    after = await finished(world, before.id)
    assert after.earlier_run is None
    assert (after.state, after.run) == ("converged", 1)
    assert after.versions[: len(before.versions)] == before.versions


@scenario()
async def test_without_its_input_it_fails_and_keeps_its_version(world):
    job = await training(world, exchanges=40)
    world.is_input_deleted = True
    before = await as_released(world, job)
    await users.until(world, lambda: world.records[job].state == "failed")
    await asyncio.sleep(70)  # For a sweep.
    assert (await users.export(world, job)).manifest.version == before.version
    await world.control.delete(job)
