"""Uploads hold personal data, so those of a client that has died are deleted."""

import asyncio

from elastic_cp.protocol.core.records import HOLD_S
from tests.simulation import users
from tests.simulation.scenarios import reply, scenario


def files_of(world, job):
    return [name for place in world.places for name in place.platter.files if name.startswith(job)]


@scenario(machines=3)
async def test_the_files_of_a_client_that_died_while_it_sent_them_go(world):
    world.control.discard = lambda job: asyncio.sleep(0)  # A killed client takes nothing back.
    sending = asyncio.create_task(users.submit(world, upload=True))
    await world.when(reply("Put"))
    sending.cancel()
    await asyncio.sleep(10)
    del world.control.discard
    (job,) = world.records
    assert world.records[job].uploading and files_of(world, job)
    await users.until(world, lambda: world.records[job].deleted and not files_of(world, job), HOLD_S + 60)
