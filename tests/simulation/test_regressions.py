"""Failures that the simulator or a fault test once found."""

import asyncio

from tests.simulation import users
from tests.simulation.checkers import rest
from tests.simulation.scenarios import finished, holders, scenario


@scenario()
async def test_uploads_outlive_the_loss_of_their_holders_one_by_one(world):
    job = await users.submit(world, upload=True)
    upload = (await world.control.cancel(job)).uploads[0]
    for holder in upload.stored.holders:
        world.place(holder).lose_power()
        await asyncio.sleep(20)
    await world.control.restart(job)
    await finished(world, job)


@scenario()
async def test_a_copy_that_goes_missing_while_all_nodes_stay_up_is_replaced(world):
    record = await finished(world, await users.submit(world))
    await asyncio.sleep(10)
    name = record.latest.shards.name(0)
    del holders(world, name)[0].platter.files[name]
    await users.eventually(world, rest.wanting_copies)
