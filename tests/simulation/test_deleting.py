"""A deleted job leaves only its id in the ledger, whatever becomes of the client that deleted it."""

import asyncio

from elastic_cp.protocol.core.records import Inputs, JobRecord
from elastic_cp.tensor.source import Schema
from tests.simulation.scenarios import scenario, training

NOTHING = Inputs((), Schema(modes=(), value=None))


@scenario()
async def test_no_name_of_a_file_or_a_column_stays(world):
    job, registry = await training(world), world.control.registry
    listed = await registry.inputs(record := await world.control.job(job))
    await world.control.delete(job)
    assert listed.sources and await registry.inputs(record) == NOTHING


@scenario()
async def test_the_leader_finishes_a_deletion_whose_client_died(world):
    job, registry = await training(world), world.control.registry
    record = await registry.update_job(job, JobRecord.erased)
    await asyncio.sleep(15)
    assert await registry.inputs(record) == NOTHING
