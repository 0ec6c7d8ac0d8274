"""`safe to stop` and `up` can be acted on with few machines, damaged copies, uploads and bad folders."""

import asyncio
import errno
from collections import Counter

import pytest

from elastic_cp.protocol.access.overview import unended_jobs
from elastic_cp.protocol.jobs import upkeep
from tests.simulation import users
from tests.simulation.checkers.records import is_sound
from tests.simulation.scenarios import finished, followers, holders, play, request, scenario
from tests.simulation.test_repair import all_are_up
from tests.simulation.world import World


async def an_ended_job(world):
    record = await finished(world, await users.submit(world, exchanges=2))
    await asyncio.sleep(10)
    return record


async def drain_until_safe(world, place):
    await world.control.drain(place.machine)
    async with asyncio.timeout(60):
        while not any(node.released for node in await world.control.nodes()):
            await asyncio.sleep(0.1)


async def until_all_are_up(world):
    async with asyncio.timeout(300):
        while not await all_are_up(world):
            await asyncio.sleep(0.1)


def wipe(place):
    place.kill()
    place.platter.become({})
    place.start()


def have_sound_copies(places, record):
    files = record.files().items()
    return all(is_sound(place.platter.files.get(name), file) for place in places for name, file in files)


@pytest.mark.parametrize("damaged", [1, 2])
def test_a_drain_of_one_of_three_machines_leaves_two_sound_copies(damaged):
    async def story(world):
        record, (leaving, other) = await an_ended_job(world), followers(world)
        for place in (other, world.leader)[:damaged]:
            for file in place.platter.files.values():
                file.damaged = True
        await drain_until_safe(world, leaving)
        assert have_sound_copies((other, world.leader), record)

    play(story, World(0, machines=3))


@scenario(machines=3)
async def test_the_loss_of_one_of_three_machines_has_the_other_copies_read(world):
    record, (lost, other) = await an_ended_job(world), followers(world)
    for file in other.platter.files.values():
        file.damaged = True
    lost.kill()
    await users.until(world, lambda: have_sound_copies([other], record), 20)


@scenario(machines=3)
async def test_copies_are_not_read_again_and_again_while_a_machine_stays_drained(world):
    await an_ended_job(world)
    await drain_until_safe(world, followers(world)[0])
    asked = Counter()
    world.watchers.append(lambda seen: seen.what == "request" and asked.update([seen.name]))
    await asyncio.sleep(3 * upkeep.AUDIT_EVERY_S)
    assert asked["TakeStock"] and not asked["Copy"]


@scenario(machines=3)
async def test_a_replacement_whose_drain_is_undone_is_up_only_with_its_files(world):
    record, replaced = await an_ended_job(world), followers(world)[0]
    await drain_until_safe(world, replaced)
    wipe(replaced)
    await until_all_are_up(world)
    await world.control.drain(replaced.machine, undo=True)
    await until_all_are_up(world)
    assert have_sound_copies([replaced], record)


@scenario(machines=3)
async def test_machines_that_are_wiped_in_turn_when_all_are_up_lose_no_upload(world):
    world.wires.delays.append(
        lambda flight: flight.kind == "Put" and flight.caller.place is world.client and 8
    )
    submitting = asyncio.ensure_future(users.submit(world, upload=True))
    await world.when(request("Put"))
    await asyncio.sleep(1)
    for turn, place in enumerate([*followers(world), world.leader]):
        wipe(place)
        if turn == 0:
            await asyncio.sleep(5)
            assert (await unended_jobs(world.control))[1][0].endswith("is uploaded")
        await until_all_are_up(world)
        assert not any(record.uploading for record in world.records.values())
    await finished(world, await submitting)


@pytest.mark.parametrize("part", ["a folder", "a job", "the list of jobs"])
def test_what_a_node_cannot_list_hides_no_loss_of_another_jobs_files(part):
    async def story(world):
        bad, good, place = await an_ended_job(world), await an_ended_job(world), followers(world)[0]
        path = {"a folder": bad.latest.shards.path, "a job": bad.id, "the list of jobs": ""}[part]
        names_in, name = place.platter.names_in, good.latest.shards.name(0)

        def fail(folder):
            return OSError(errno.EIO, "Input/output error") if folder == path else names_in(folder)

        place.platter.names_in = fail
        await asyncio.sleep(2 * upkeep.AUDIT_EVERY_S)
        del place.platter.files[name]
        await users.until(world, lambda: place in holders(world, name), upkeep.AUDIT_EVERY_S + 10)
        del place.platter.names_in

    play(story, World(0, machines=3))
