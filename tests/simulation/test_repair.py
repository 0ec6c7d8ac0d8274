"""Copies are replaced, and files fetched, round silent nodes and over slow links."""

import asyncio

import pytest

from elastic_cp.protocol.access.overview import unended_jobs
from elastic_cp.protocol.jobs import upkeep
from elastic_cp.protocol.storage.messages import Copy, Located
from tests.simulation import users
from tests.simulation.checkers.records import is_sound
from tests.simulation.scenarios import finished, followers, holders, play, request, scenario
from tests.simulation.world import World


async def a_shard_away_from_the_leader(world):
    record = await finished(world, await users.submit(world, grid=(6, 1, 1), owners=3))
    await asyncio.sleep(10)
    return next(name for name in record.files() if world.leader not in holders(world, name))


@scenario(machines=6)
async def test_a_paused_node_holds_up_no_repair(world):
    name = await a_shard_away_from_the_leader(world)
    lost, paused, _ = holders(world, name)
    resumes = []
    lost.kill()
    await world.when(request("Copy"), lambda _: resumes.append(paused.pause()))
    await users.until(world, lambda: len({*holders(world, name)} - {lost, paused}) >= 3, 15)
    resumes[0]()


@scenario(machines=6)
async def test_a_paused_target_holds_up_no_repair(world):
    name = await a_shard_away_from_the_leader(world)
    lost, resumes = holders(world, name)[0], []
    lost.kill()

    def is_copy(seen):
        return request("Copy")(seen) and seen.place is not world.leader

    paused = (await world.when(is_copy, lambda seen: resumes.append(seen.place.pause()))).place
    await users.until(world, lambda: len({*holders(world, name)} - {lost, paused}) >= 3, 15)
    resumes[0]()


@scenario(machines=3)
async def test_a_file_that_takes_any_time_is_fetched_in_the_end(world):
    record = await finished(world, await users.submit(world, grid=(1, 1, 1)))
    await asyncio.sleep(10)
    world.wires.delays.append(lambda flight: flight.kind == "Get" and 400.0)
    (newcomer := world.add_place("new")).start()
    followers(world)[0].kill()
    await users.until(world, lambda: newcomer.platter.files.keys() == record.files().keys(), 420)
    world.wires.delays.clear()


@scenario(machines=3)
async def test_a_node_fetches_only_a_few_copies_at_once(world):
    record = await finished(world, await users.submit(world, grid=(6, 1, 1), owners=3))
    await asyncio.sleep(10)
    world.wires.delays.append(lambda flight: flight.kind == "Get" and 1.0)
    (newcomer := world.add_place("new")).start()
    followers(world)[0].kill()
    most = 0
    while newcomer.platter.files.keys() != record.files().keys():
        most = max(most, sum(flight.kind == "Get" for flight in world.wires.flights))
        await asyncio.sleep(0.1)
    assert most == 4 < len(record.files())


@scenario(machines=6)
async def test_a_paused_holder_is_not_waited_for_when_another_has_the_file(world):
    record = await finished(world, await users.submit(world, grid=(6, 1, 1), owners=3))
    await asyncio.sleep(10)
    name, stored = next(
        each for each in record.files().items() if world.leader not in holders(world, each[0])
    )
    file = Located(name, stored.checksum, tuple(place.member.address for place in holders(world, name)))
    resumes, began = [], world.now
    world.when(request("Get"), lambda seen: resumes.append(seen.place.pause()))
    await world.control.network.call(world.leader.member.address, Copy(file))
    assert resumes and world.now - began < 3
    resumes[0]()


@scenario(machines=4)
async def test_when_a_copy_is_lost_the_others_are_read_and_mended(world):
    record = await finished(world, await users.submit(world))
    await asyncio.sleep(10)
    name, stored = next(iter(record.files().items()))
    lost, *others = sorted(holders(world, name), key=lambda place: place is world.leader)

    def damage_the_other(seen):
        (other,) = {*others} - {seen.place}
        other.platter.files[name].damaged = True

    lost.kill()
    await world.when(lambda seen: request("Get")(seen) and seen.detail.request.name == name, damage_the_other)
    await asyncio.sleep(5)
    assert sum(is_sound(place.platter.files.get(name), stored) for place in {*world.places} - {lost}) == 3


async def all_are_up(world):
    nodes = await world.control.nodes()
    return all(node.alive and not node.catching_up for node in nodes) and {node.member for node in nodes} == {
        place.member for place in world.places
    }


@scenario(machines=3)
async def test_machines_that_are_wiped_in_turn_as_soon_as_all_are_up_lose_nothing(world):
    jobs = [(await finished(world, await users.submit(world, exchanges=2))).id for _ in range(3)]
    await asyncio.sleep(10)
    world.wires.delays.append(lambda flight: flight.kind == "Get" and 3.0)
    files = set(world.leader.platter.files)
    for place in world.places:
        place.kill()
        place.platter.become({})
        place.start()
        while not await all_are_up(world):
            await asyncio.sleep(0.1)
        assert set(place.platter.files) == files
    world.wires.delays.clear()
    for job in jobs:
        await users.export(world, job)


@scenario(machines=3)
async def test_a_node_that_cannot_catch_up_says_for_which_job(world):
    job = (await finished(world, await users.submit(world, exchanges=2))).id
    (wiped := followers(world)[0]).kill()
    wiped.platter.become({})
    wiped.platter.full = True
    wiped.start()
    await asyncio.sleep(20)
    assert [node.member.id for node in await world.control.nodes() if node.catching_up] == [wiped.id]
    assert (await unended_jobs(world.control))[1][0].startswith(f"job {job} has files with too few copies")
    wiped.platter.full = False


@pytest.mark.parametrize("machines", [3, 5])
def test_a_node_that_missed_a_scrub_is_scrubbed_when_it_is_back(machines, monkeypatch):
    """With five machines its copies have been replaced meanwhile, and the record no longer names it."""
    monkeypatch.setattr(upkeep, "SCRUB_EVERY_S", 100.0)

    async def story(world):
        record = await finished(world, await users.submit(world, exchanges=2))
        await asyncio.sleep(10)
        (away := next(place for place in followers(world) if place.platter.files)).kill()
        for file in away.platter.files.values():
            file.damaged = True
        await users.until(world, lambda: world.records[record.id].scrubbed_at)
        (deposed := world.leader).kill()
        deposed.start()
        away.start()
        await asyncio.sleep(20)
        assert not any(file.damaged for file in away.platter.files.values())

    play(story, World(0, machines))
