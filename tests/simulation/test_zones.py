"""Copies outlive a zone, or a run of neighbours by name where no zones are declared."""

import asyncio

import pytest

from elastic_cp.errors import ElasticError
from elastic_cp.protocol.access.overview import unended_jobs
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.zones import Topology
from elastic_cp.protocol.epochs import allocation
from elastic_cp.protocol.storage import replication
from tests.simulation import seeds, users
from tests.simulation.__main__ import run_seed
from tests.simulation.checkers import Violation, rest
from tests.simulation.checkers.records import kept_files
from tests.simulation.checkers.zones import declare
from tests.simulation.scenarios import finished, holders, play, stalled, training, written
from tests.simulation.world import World


def zoned(zones):
    return declare(World(0, len(zones)), zones)


def within(world, zones):
    return [place for place in world.places if world.zones.get(place.machine, "-") in zones]


def zones_of(world, stored):
    return {world.place(holder).member.zone for holder in stored.holders}


def destroy(places):
    for place in places:
        place.lose_power()


def fill(places, full=True):
    for place in places:
        place.platter.full = full


async def notes(world):
    return " ".join((await unended_jobs(world.control))[1])


async def lose_zone_a_at_the_last_commit(world):
    """The other zones' disks are slow, so that copies within the zone come first."""
    for place in set(world.places).difference(within(world, "a")):
        place.platter.latency_s = 0.5
    job = await users.submit(world)
    await world.when(written(lambda record: record.ended), lambda _: destroy(within(world, "a")))
    assert not rest.lost(world, kept_files(world.records[job]))
    await users.export(world, job)


@pytest.mark.parametrize("zones", ["aaabbbccc", "abcabcabc", "aabb", "aaaaaaaab", "baaaaaaaaaac", "aaaaa-"])
def test_a_result_outlives_a_zone_from_the_moment_of_its_commit(zones):
    play(lose_zone_a_at_the_last_commit, zoned(zones))


def test_the_checker_catches_a_version_that_is_saved_in_one_zone(monkeypatch):
    monkeypatch.setattr(replication, "is_saved", lambda holders, _: len(holders) >= 2)
    with pytest.raises(Violation, match="never durable outside zone a"):
        play(lose_zone_a_at_the_last_commit, zoned("aaaabb"))


@pytest.mark.parametrize(("machines", "first"), [(8, 0), (8, 2), (8, 4), (12, 6)])
def test_without_zones_a_result_outlives_half_of_the_machines_in_a_row(machines, first):
    async def story(world):
        record = await finished(world, await users.submit(world, grid=(3, 2, 1), owners=machines))
        await asyncio.sleep(10)
        destroy(world.places[first : first + machines // 2])
        assert not rest.lost(world, kept_files(record))

    play(story, World(0, machines))


@pytest.mark.parametrize("zones", ["aaabbbccc", "---------"])
def test_copies_that_lie_on_neighbours_get_spread(zones, monkeypatch):
    def as_earlier_releases(members):
        names = sorted({member.machine for member in members})
        return [names[at : at + 3] for at in range(0, len(names), 3)]

    def racks(name):
        return {world.places.index(place) // 3 for place in holders(world, name)}

    async def story(world):
        with monkeypatch.context() as patch:
            patch.setattr(placement, "copysets", as_earlier_releases)
            patch.setattr(Topology, "are_spread", lambda *_: True)
            files = kept_files(await finished(world, await users.submit(world, owners=9)))
            await asyncio.sleep(10)
            assert {len(racks(name)) for name in files} == {1}
            for place in world.places:
                place.kill()
        world.zones = zoned(zones).zones
        for place in world.places:
            place.start()
        await users.until(world, lambda: all(len(racks(name)) > 1 for name in files), 30)
        await asyncio.sleep(300)
        assert {len(holders(world, name)) for name in files} == {4}

    play(story, world := World(0, 9))


def test_with_one_zone_left_a_job_goes_on_says_so_and_is_spread_later():
    async def story(world):
        job = await training(world)
        destroy(within(world, "b"))
        record = await finished(world, job)
        assert "zones: only a can be used, so files are saved within it" in [e.text for e in record.events]
        assert "only zone a can be used" in await notes(world)
        for place in within(world, "b"):
            place.start()
        await asyncio.sleep(15)
        assert await notes(world) == ""
        destroy(within(world, "a"))
        assert not rest.lost(world, kept_files(record))

    play(story, zoned("aaaabb"))


def test_a_running_job_saves_in_two_zones_again_when_one_returns():
    async def story(world):
        destroy(within(world, "b"))
        await asyncio.sleep(20)
        job = await training(world, exchanges=60, grid=(2, 1, 1), upload=True)
        for place in within(world, "b"):
            place.start()
        final = (await world.when(written(lambda record: record.ended))).detail
        assert "zones: files are saved in two again" in [each.text for each in world.records[job].events]
        assert all(zones_of(world, file) == {"a", "b"} for file in final.latest.shards.files)

    play(story, zoned("aaaabb"))


def test_full_disks_in_the_other_zone_stall_a_job_and_refuse_an_upload():
    async def story(world):
        job = await training(world, exchanges=30)
        fill(within(world, "b"))
        await stalled(world, job, "one must be outside zone a")
        began = world.now
        with pytest.raises(ElasticError, match="one must be outside zone a"):
            await users.submit(world, upload=True)
        assert world.now - began < 10
        fill(within(world, "b"), False)
        await finished(world, job)

    play(story, zoned("aaaabb"))


@pytest.mark.parametrize("roomy", range(12, 24, 3))
def test_a_small_job_finds_the_one_disk_with_room_in_the_other_zone(roomy):
    async def story(world):
        fill(set(within(world, "b")) - {world.places[roomy]})
        await finished(world, await users.submit(world))

    world = zoned("a" * 12 + "b" * 12)
    world.rows_a_node = allocation.ROWS_A_NODE
    play(story, world)


def test_a_small_job_and_its_uploads_reach_into_a_second_zone():
    async def story(world):
        await users.submit(world)
        record = (await world.when(written(lambda record: record.version))).detail
        assert {world.place(node).member.zone for node in record.workers} == {"a"}
        assert {world.zones[machine] for machine in record.machines} == {"a", "b"}
        assert len(record.machines) < 9
        job = await users.submit(world, upload=True, warm=True)
        assert {len(zones_of(world, each)) for each in kept_files(world.records[job]).values()} == {2}

    world = zoned("a" * 14 + "b")
    world.places[-1].works = False
    world.rows_a_node = allocation.ROWS_A_NODE
    play(story, world)


def test_a_drained_machine_is_needed_until_its_files_are_in_two_zones_without_it():
    async def is_released(world, machine):
        return all(node.released for node in await world.control.nodes() if node.member.machine == machine)

    async def story(world):
        fill([other := world.places[5]])
        record = await finished(world, await users.submit(world))
        await world.control.drain("m4")
        await asyncio.sleep(60)
        assert not await is_released(world, "m4")
        fill([other], False)
        while not await is_released(world, "m4"):
            await asyncio.sleep(1)
        assert kept_files(record).keys() <= other.platter.files.keys()

    play(story, zoned("aaaabb"))


def test_status_names_machines_without_a_zone():
    async def story(world):
        assert "m2 and 1 more have no zone" in await notes(world)

    play(story, zoned("ab--"))


@pytest.mark.parametrize("first", [0, seeds.CROWDED_FROM])
def test_random_faults_break_no_promise_about_zones(first):
    results = [run_seed(seeds.ZONED_FROM + seed) for seed in range(first, first + 12)]
    assert {seed: failure for seed, _, _, failure in results if failure} == {}
    assert sum(counts["files saved in two zones"] for _, counts, _, _ in results) > 100


@pytest.mark.parametrize("zones", ["aaabbb", "aaaaab"])
def test_an_overdue_version_names_the_slow_keeper_and_not_those_who_wait_for_it(zones):
    async def story(world):
        job = await training(world, exchanges=60)
        resume = world.places[5].platter.hang()
        fill(others := within(world, "b")[:-1])  # Or the save would go round it.
        assert (await stalled(world, job, "taking too long")).reason.endswith("waiting for m5")
        await world.control.drain("m5")
        fill(others, False)
        await finished(world, job, within_s=30)
        resume()

    play(story, zoned(zones))
