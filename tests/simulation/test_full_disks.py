"""Copies go to whichever disks have room, and a job that finds none shows one unbroken stall."""

import asyncio

import pytest

from tests.simulation import users
from tests.simulation.scenarios import finished, play, request, scenario, stalled, training, written
from tests.simulation.world import World


def small_jobs(machines, seed=0):
    world = World(seed, machines)
    world.rows_a_node = 1e6
    return world


def fill(places, full=True):
    for place in places:
        place.platter.full = full


async def states_within(world, job, seconds):
    """All that the job's record says in that time."""
    states = set()
    world.watchers.append(lambda _: states.add(world.records[job].state))
    await asyncio.sleep(seconds)
    return set(states)


def test_a_small_job_whose_own_disks_fill_saves_on_other_machines():
    async def story(world):
        job = await training(world, exchanges=40)
        full = [place for place in world.places if place.machine in world.records[job].machines][1:]
        assert len(full) <= 5
        fill(full)
        await finished(world, job)
        fill(full, False)

    play(story, small_jobs(9))


@pytest.mark.parametrize("moment", ["Prepare", "RunTrial", "SaveShards"])
def test_copies_reach_the_only_two_disks_of_many_that_have_room(moment):
    """Most nodes have neither among their usual replica holders."""

    async def story(world):
        job = await users.submit(world, grid=(4, 2, 1))
        full = [place for place in world.places if place.machine not in ("m3", "m4")]
        await world.when(request(moment), lambda _: fill(full))
        await finished(world, job)
        fill(full, False)

    play(story, World(0, 12))


def test_copies_get_round_disks_that_report_room_and_fail_every_write():
    async def story(world):
        job = await training(world, exchanges=40)
        sound = [place for place in world.places if place.machine not in world.records[job].machines][-2:]
        failing = [place for place in world.places if place not in sound]
        for place in failing:
            place.platter.put = lambda *_: OSError(30, "Read-only file system")
        await finished(world, job)
        for place in failing:
            del place.platter.put

    play(story, small_jobs(12))


@pytest.mark.parametrize("moment", ["Prepare", "RunTrial", "SaveShards"])
def test_tries_on_full_disks_do_not_break_the_stall(moment):
    async def story(world):
        job = await users.submit(world)
        await world.when(request(moment), lambda _: fill(world.places))
        await stalled(world, job, "No space left")
        await asyncio.sleep(30)
        events = len(world.records[job].events)
        assert await states_within(world, job, 300) == {"stalled"}
        assert len(world.records[job].events) == events
        fill(world.places, False)
        await finished(world, job, within_s=90)

    play(story, World(0, 3))


@scenario(machines=3)
async def test_a_try_on_disks_that_were_emptied_is_no_stall(world):
    fill(world.places)
    job = await users.submit(world)
    await asyncio.sleep(100)
    fill(world.places, False)
    moving = await world.when(written(lambda record: record.state != "stalled"))
    assert moving.detail.state == "loading" and not moving.detail.layout
    await finished(world, job)


@scenario(machines=3)
async def test_a_job_that_waits_for_a_stalled_one_shows_that_and_is_queued_again(world):
    """The first keeps its nodes, since it trains on while its version is refused."""
    ahead, behind = await training(world, exchanges=200), await users.submit(world, exchanges=2)
    await asyncio.sleep(1)
    fill(world.places)
    await stalled(world, ahead, "No space left")
    await stalled(world, behind, f"waiting for job {ahead}, which is stalled", within_s=5)
    fill(world.places, False)
    await users.until(world, lambda: world.records[behind].state == "queued", 5)
    assert (await users.progress(world, behind)).queue_place == 1
