"""While kept files lack copies, the nodes are not all up, and no last copy is forgotten unasked."""

import asyncio

import pytest

from elastic_cp.errors import InputError
from elastic_cp.protocol.access.machine_removal import forget
from elastic_cp.protocol.access.overview import unended_jobs
from elastic_cp.protocol.jobs import upkeep
from tests.simulation.scenarios import followers, holders, request, scenario
from tests.simulation.test_replacing_machines import an_ended_job


async def seem_up(world):
    return all(node.alive and not node.catching_up for node in await world.control.nodes())


async def notes(world):
    return " ".join((await unended_jobs(world.control))[1])


async def shows_until_mended(world, record, name):
    assert not await seem_up(world)
    assert f"job {record.id} has files with too few copies" in await notes(world)
    async with asyncio.timeout(120):
        while not await seem_up(world):
            await asyncio.sleep(0.1)
    assert len(holders(world, name)) == 3
    assert not await notes(world)


def slow_copies(world):
    world.wires.delays.append(lambda flight: flight.kind == "Get" and 3.0)


@scenario(machines=6)
async def test_the_nodes_are_up_after_forget_only_when_the_copies_are_back(world):
    record = await an_ended_job(world)
    name = record.latest.shards.name(0)
    gone = next(place for place in followers(world) if place in holders(world, name))
    slow_copies(world)
    copying = asyncio.ensure_future(world.when(request("Copy")))
    gone.kill()
    gone.platter.become({})
    while gone.id in {member.id for member in await world.control.alive()}:
        await asyncio.sleep(0.01)
    await forget(world.control, gone.machine)
    assert not await seem_up(world)
    await copying
    await shows_until_mended(world, record, name)
    gone.start()


@scenario(machines=3)
async def test_a_copy_that_is_lost_with_no_node_shows_as_soon_as_it_is_missed(world):
    record = await an_ended_job(world)
    name = record.latest.shards.name(0)
    await asyncio.sleep(2 * upkeep.AUDIT_EVERY_S)
    slow_copies(world)
    del followers(world)[0].platter.files[name]
    await world.when(request("Copy"))
    await shows_until_mended(world, record, name)


@scenario(machines=7)
async def test_the_last_copies_of_a_result_are_forgotten_only_knowingly(world):
    record = await an_ended_job(world)
    away = list(holders(world, record.latest.shards.name(0)))
    for place in away:
        place.kill()
    await asyncio.sleep(30)
    for name in (away[0].machine, away[1].id):
        with pytest.raises(InputError, match=f"files of job {record.id} .* --lose-files"):
            await forget(world.control, name, lose_input=True)
    assert f"job {record.id} has files with no copy on any running node" in await notes(world)
    await forget(world.control, away[0].machine, lose_files=True)
    away[1].start()
    await asyncio.sleep(30)
    await forget(world.control, away[2].machine)
    assert not await notes(world)
    for place in (away[0], away[2]):
        place.start()
