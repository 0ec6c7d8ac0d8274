"""Blocks go where there is room, and a job is too large only if no placing fits."""

import asyncio
import math

import pytest

from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.epochs import allocation
from elastic_cp.tensor.layout import needs
from tests.simulation import users
from tests.simulation import world as worlds
from tests.simulation.scenarios import finished, followers, play, request, stalled, training
from tests.simulation.spills import spilling
from tests.simulation.world import World

MEMORY = 10**12
"""Of a simulated node."""


def let_the_tensor_need(monkeypatch, machines, estimate=None):
    """So many machines' memory, none of which can be spilled. The survey sees only the `estimate`."""
    average, surveyed = needs.average_extent, []

    def average_extent(*arguments):
        surveyed.append(average(*arguments))
        return surveyed[-1]

    def block_memory(extent, grid, settings):
        is_guessed = extent.entries == 1 or any(extent is each for each in surveyed)
        whole = (estimate or machines) if is_guessed else machines
        whole = whole(settings) if callable(whole) else whole
        return needs.Memory(0, size := int(whole * MEMORY / grid.blocks), 0, 0, size)

    monkeypatch.setattr(needs, "average_extent", average_extent)
    monkeypatch.setattr(needs, "block_memory", block_memory)


def with_small_machine(world, name):
    def member(**fields):
        return Member(**fields | ({"memory_bytes": MEMORY // 20} if fields["machine"] == name else {}))

    world.limits.append((worlds, "Member", member))
    return world


def was_called_too_large(record):
    return any("too large" in event.text or "too few" in event.text for event in record.events)


@pytest.mark.parametrize("away_s", [6, math.inf])
@pytest.mark.parametrize("estimate", [None, 0.1])
def test_a_load_outlives_a_machine_although_none_has_room_for_two_blocks(monkeypatch, estimate, away_s):
    let_the_tensor_need(monkeypatch, 2.6, estimate)

    async def story(world):
        job, lost = await users.submit(world, grid=None), followers(world)[0]
        await world.when(request("CountLabels"), lambda _: lost.kill())
        world.scheduler.after(min(away_s, 100), lost.start)
        record = await finished(world, job)
        assert record.state == "converged" and not was_called_too_large(record)

    play(story, World(0))


@pytest.mark.parametrize("estimate", [None, 0.1])
def test_a_load_that_needs_every_machine_goes_on_when_the_lost_one_returns(monkeypatch, estimate):
    let_the_tensor_need(monkeypatch, 3.6, estimate)

    async def story(world):
        job, lost = await users.submit(world, grid=None), followers(world)[0]
        await world.when(request("CountLabels"), lambda _: lost.kill())
        await stalled(world, job, "too large for the nodes that can be used")
        lost.start()
        assert (await finished(world, job)).state == "converged"

    play(story, World(0))


@pytest.mark.parametrize("machines", [1, 3.6])
@pytest.mark.parametrize("estimate", [None, 0.01])
def test_a_small_machine_fails_no_job_that_the_others_have_room_for(monkeypatch, machines, estimate):
    let_the_tensor_need(monkeypatch, machines, estimate)

    async def story(world):
        record = await finished(world, await users.submit(world, grid=None))
        assert record.state == "converged" and not was_called_too_large(record)

    play(story, with_small_machine(World(0, 5), "m1"))


def test_a_small_newcomer_gets_no_lost_block(monkeypatch):
    let_the_tensor_need(monkeypatch, 1)

    async def story(world):
        job = await training(world, grid=(4, 1, 1), exchanges=200)
        await users.until(world, lambda: world.records[job].layout.loaded)
        lost = followers(world)[0]
        world.add_place("m4").start()
        await asyncio.sleep(3)
        assert not world.records[job].ended
        lost.kill()
        record = await finished(world, job, 200)
        assert record.state == "converged" and not was_called_too_large(record)

    play(story, with_small_machine(World(0), "m4"))


@pytest.mark.parametrize("flaw", ["full", "broken"])
@pytest.mark.parametrize("moment", ["Shuffle", "Serve"])
def test_the_others_take_the_block_of_a_node_whose_disk_takes_no_spills(moment, flaw):
    async def story(world):
        job, place = await users.submit(world, grid=(4, 1, 1)), followers(world)[0]
        await world.when(request(moment), lambda _: setattr(place.platter, flaw, True))
        assert (await finished(world, job)).state == "converged"
        setattr(place.platter, flaw, False)

    play(story, spilling(World(2)))


@pytest.mark.parametrize("full_s", [38, 60, 200])
def test_a_job_that_needs_a_full_disk_goes_on_within_5_s_of_its_emptying(monkeypatch, full_s):
    let_the_tensor_need(monkeypatch, 3.6)

    async def story(world):
        job, place = await users.submit(world, grid=(4, 1, 1)), followers(world)[0]
        await world.when(request("Serve"), lambda _: setattr(place.platter, "full", True))
        await asyncio.sleep(full_s)
        await stalled(world, job, f" in {place.id} (", within_s=1)
        place.platter.full = False
        await users.until(world, lambda: world.records[job].state != "stalled", within_s=5)
        assert (await finished(world, job)).state == "converged"

    play(story, spilling(World(2)))


def test_tight_disks_do_not_take_the_block_of_one_that_is_full_for_a_while(monkeypatch):
    monkeypatch.setattr(needs, "block_memory", lambda *_: needs.Memory(0, MEMORY, 0, 0, 0, tiles_mb=10**6))

    async def story(world):
        job, place = await users.submit(world, grid=(4, 1, 1)), followers(world)[0]
        await world.when(request("Shuffle"), lambda _: setattr(place.platter, "full", True))
        works = world.when(request("Work", at=place))
        await asyncio.sleep(4)
        place.platter.full = False
        assert (await finished(world, job)).state == "converged" and works.done()

    play(story, spilling(World(2)))


def test_small_jobs_cost_a_large_one_at_most_one_load(monkeypatch):
    def by_job(first):
        return lambda settings: first if settings.seed == 2 else 0.8

    let_the_tensor_need(monkeypatch, by_job(3.6), by_job(0.4))

    async def story(world):
        async def analyst():
            while True:
                await users.submit(world, grid=(4, 1, 1), exchanges=30)
                await asyncio.sleep(1)

        builds = set()
        world.watchers.append(lambda seen: request("Build")(seen) and builds.add(seen.detail.request.epoch))
        await training(world, grid=(4, 1, 1), exchanges=60)
        job = await users.submit(world, grid=(4, 1, 1))
        world.wires.delays.append(lambda own: own.kind == "Build" and own.request.epoch.job == job and 2.0)
        submitting = asyncio.create_task(analyst())
        await users.until(world, lambda: world.records[job].layout, within_s=40)
        submitting.cancel()
        assert sum(epoch.job == job for epoch in builds) == 2

    world = World(0)
    world.rows_a_node = 10**6
    play(story, world)


def test_a_job_that_needs_every_machine_gets_them_although_it_began_in_company(monkeypatch):
    let_the_tensor_need(monkeypatch, lambda settings: 7.5 if settings.seed == 2 else 0.01, 0.01)

    async def story(world):
        small = await training(world, exchanges=10**6)
        record = await finished(world, await users.submit(world))
        assert (record.state, record.layout.grid.blocks) == ("converged", 8) and record.layout.epoch > 2
        await world.control.cancel(small)

    world = World(0, 8)
    world.rows_a_node = 10**6
    world.limits += [(allocation, "ROWS_PER_SMALLEST_BLOCK", 1), (allocation, "_kept_busy", lambda *_: 6)]
    play(story, world)
