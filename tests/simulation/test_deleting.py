"""A deleted job leaves only its id in the ledger, whatever becomes of the client that deleted it."""

import asyncio

import pytest

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.records import Inputs, JobRecord
from elastic_cp.tensor.source import Schema
from tests.simulation import users
from tests.simulation.scenarios import play, reply, request, scenario, training
from tests.simulation.test_abandoned_uploads import files_of
from tests.simulation.world import World

NOTHING = Inputs((), Schema(modes=(), value=None))


def keys_of(world, job):
    return [key for key in world.ledger.entries if job in key]


@scenario()
async def test_no_name_of_a_file_or_a_column_stays(world):
    job, registry = await training(world), world.control.registry
    listed = await registry.inputs(record := await world.control.job(job))
    await world.control.delete(job)
    assert listed.sources and await registry.inputs(record) == NOTHING and not keys_of(world, job)


@scenario()
async def test_the_leader_removes_the_record_that_an_earlier_release_left(world):
    job, registry = await training(world), world.control.registry
    record = await registry.update_job(job, JobRecord.erased)
    await asyncio.sleep(15)
    assert await registry.inputs(record) == NOTHING and not keys_of(world, job)


@pytest.mark.parametrize("kind", ["ListInputs", "Describe"])
def test_a_listing_that_ends_after_the_deletion_leaves_no_name(kind):
    """The leader is not told, so it goes on to write its list."""

    async def story(world):
        world.wires.delays.append(lambda flight: flight.kind == kind and 0.5)
        job, registry = await users.submit(world), world.control.registry
        await world.when(request(kind))
        record = world.records[job]
        await registry.delete_jobs([job])
        await asyncio.sleep(5)
        assert await registry.inputs(record) == NOTHING and not keys_of(world, job)

    play(story, World(0))


@scenario(machines=3)
async def test_a_deletion_ends_an_upload_and_takes_the_files_that_came_after_it(world):
    world.wires.delays.append(lambda flight: flight.kind == "Put" and 0.7)
    sending = asyncio.create_task(users.submit(world, upload=True, warm=True))
    await world.when(reply("Put"))
    (job,) = world.records
    await world.control.delete(job)
    with pytest.raises(InputError, match="was deleted"):
        await sending
    await asyncio.sleep(5)
    assert not files_of(world, job)
    world.wires.delays.clear()


@scenario(machines=3)
async def test_a_client_stops_sending_soon_after_a_deletion(world):
    world.wires.delays.append(lambda flight: flight.kind == "Put" and 1000.0)
    sending = asyncio.create_task(users.submit(world, upload=True))
    await asyncio.sleep(3)
    await world.control.delete(*world.records)
    await asyncio.wait([sending], timeout=5)
    assert sending.done() and "was deleted" in str(sending.exception())
    world.wires.delays.clear()
