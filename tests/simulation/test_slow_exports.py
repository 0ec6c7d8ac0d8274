"""A link to the client that is only slow fails no export and no upload."""

import asyncio

from elastic_cp.protocol.storage.messages import Get, Put
from tests.simulation import users
from tests.simulation.scenarios import finished, scenario


@scenario()
async def test_a_warm_jobs_files_may_take_any_time(world):
    await finished(world, job := await users.submit(world, warm=True))
    for place in world.places:

        async def slowly(request, get=place.node._store.get):
            await asyncio.sleep(45)
            return await get(request)

        place.node._handlers[Get] = slowly
    await users.export(world, job)
    for place in world.places:
        place.node._handlers[Get] = place.node._store.get


@scenario()
async def test_an_upload_may_take_any_time(world):
    for place in world.places:

        async def slowly(request, put=place.node._store.put):
            await asyncio.sleep(700 * ("/0-day" in request.name))
            return await put(request)

        place.node._handlers[Put] = slowly
    job = await users.submit(world, upload=True)
    for place in world.places:
        place.node._handlers[Put] = place.node._store.put
    await finished(world, job)


@scenario()
async def test_a_holder_whose_disk_hangs_does_not_keep_an_export_waiting(world):
    record = await finished(world, job := await users.submit(world, warm=True))
    first = min(record.warm_start.rows.files[0].holders)
    wake = world.place(first).platter.hang()
    await asyncio.wait_for(users.export(world, job), 200)
    wake()
