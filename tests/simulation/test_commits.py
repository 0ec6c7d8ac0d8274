"""Copies and zones are judged at the commit, among the machines that can be used then."""

import asyncio

import pytest

from tests.simulation import stored_datasets, test_datasets, users
from tests.simulation.checkers import rest
from tests.simulation.checkers.datasets import version_files
from tests.simulation.scenarios import (
    finished,
    followers,
    holders,
    play,
    scenario,
    training,
    written,
)
from tests.simulation.test_zones import destroy, fill, within, zoned, zones_of
from tests.simulation.world import World


async def lose_zone_b(world):
    for place in within(world, "b"):
        place.kill()
    await asyncio.sleep(20)


async def bring_zone_b_back_during(world, kind):
    """The request is held up until the zone is up and has caught up."""
    world.wires.delays.append(lambda flight: flight.kind == kind and 8.0)
    await users.until(world, lambda: any(flight.kind == kind for flight in world.wires.flights))
    for place in within(world, "b"):
        place.start()
    await asyncio.sleep(6)
    world.wires.delays.clear()


@pytest.mark.parametrize("change", ["add", "erase"])
@pytest.mark.parametrize("kind", ["Rewrite", "Confirm"])
def test_a_change_outlives_its_zone_if_another_came_back_before_its_commit(change, kind):
    async def story(world, taps):
        await lose_zone_b(world)
        paths = list(taps.feed.files)
        await (taps.add(paths) if change == "add" else taps.erase([taps.feed.files[paths[0]][0].rider]))
        await bring_zone_b_back_during(world, kind)
        assert taps.record.version == 1
        await world.when(lambda _: taps.record.version == 2, lambda _: destroy(within(world, "a")))
        assert not rest.lost(world, files := version_files(taps.record))
        assert all(zones_of(world, file) == {"a", "b"} for file in files.values())
        for place in within(world, "a"):
            place.start()

    test_datasets.play(story, zoned("aab"))


def test_an_add_is_not_confirmed_beside_a_zone_that_came_back_full():
    async def story(world, taps):
        await lose_zone_b(world)
        fill(within(world, "b"))
        job = await taps.add(list(taps.feed.files))
        await bring_zone_b_back_during(world, "Rewrite")
        await users.until(world, lambda: "one must be outside zone a" in (world.records[job].reason or ""))
        assert taps.record.version == 1
        fill(world.places, False)

    test_datasets.play(story, zoned("aab"))


@pytest.mark.parametrize("kind", ["MeasureBaseline", "ScoreBlock"])
def test_labels_and_versions_reach_a_zone_that_came_back_before_their_commit(kind):
    def folder(record):
        if kind == "ScoreBlock":
            return record.latest and record.latest.shards
        return record.layout and record.layout.dictionaries

    async def story(world):
        await lose_zone_b(world)
        await users.submit(world, exchanges=60)
        await bring_zone_b_back_during(world, kind)
        committed = folder((await world.when(written(folder))).detail)
        assert all(zones_of(world, file) == {"a", "b"} for file in committed.files)

    play(story, zoned("aaab"))


@pytest.mark.parametrize("machines", [3, 5])
@pytest.mark.parametrize("delay_s", [0.4, 3.0, 15.0])
def test_every_version_of_a_loaded_job_is_committed_on_three_machines(machines, delay_s):
    async def story(world):
        job, slow, counts = await training(world, exchanges=60), followers(world)[-1], {}
        await users.until(world, lambda: world.records[job].layout.loaded)
        world.wires.delays.append(lambda flight: flight.kind == "Put" and flight.callee is slow and delay_s)

        def count(record):
            counts.setdefault(
                record.version, min(len(holders(world, n)) for n in record.latest.shards.saved())
            )

        world.watchers.append(written(count))
        assert (await finished(world, job, 120)).state == "converged"
        assert len(counts) > 1 and min(counts.values()) >= 3
        assert machines == 3 or len(counts) > 5, "the saves did not go round the slow machine"
        world.watchers.pop()
        world.wires.delays.clear()

    play(story, World(0, machines))


@scenario(machines=3)
async def test_a_job_ends_on_two_machines_if_the_third_disk_is_full(world):
    job = await training(world, exchanges=30)
    fill(followers(world)[:1])
    assert (await finished(world, job, 30)).state == "converged"
    fill(world.places, False)


async def are_all_up(world):
    return all(node.alive and not node.catching_up for node in await world.control.nodes())


async def restart_thrice(world, place, *, is_planned):
    """The last time with an empty disk."""
    for count in range(3):
        if is_planned:
            await users.give_notice(world, place.machine)
        place.kill()
        if count == 2:
            place.platter.become({})
        place.start()
        await asyncio.sleep(8)


@pytest.mark.parametrize("is_planned", [True, False])
@pytest.mark.parametrize("zones", ["---", "baaa"])
def test_a_machine_that_was_often_restarted_is_up_only_with_its_copies(zones, is_planned):
    async def story(world):
        await stored_datasets.add(world)
        await restart_thrice(world, place := followers(world)[0], is_planned=is_planned)
        assert place.member.zone != "a"
        assert await are_all_up(world) == is_planned
        while not await are_all_up(world):
            await asyncio.sleep(0.1)
        assert stored_datasets.held_by(place) == stored_datasets.names_of(world)

    play(story, zoned(zones))


@scenario(machines=4)
async def test_a_drain_leaves_three_copies_though_a_machine_is_set_aside(world):
    await stored_datasets.add(world)
    flaky, drained, _ = followers(world)
    await restart_thrice(world, flaky, is_planned=False)
    await world.control.drain(drained.machine)
    while not any(node.released for node in await world.control.nodes()):
        await asyncio.sleep(0.1)
    assert all(len({*holders(world, name)} - {drained}) == 3 for name in stored_datasets.names_of(world))
