"""When a job gives up its turn, and which of its time counts against its limit."""

import asyncio
import itertools

import pytest

from tests.simulation import users
from tests.simulation.scenarios import (
    finished,
    followers,
    lose_every_holder_of_a_shard,
    play,
    request,
    scenario,
    training,
    written,
)
from tests.simulation.world import World

ENDLESS = 10**6


def crash_each_epoch(world, job):
    """Returns the time of each epoch's crash, and the function that ends them."""
    crashed_at = {}

    def crash(seen):
        if request("Work")(seen) and seen.place is not world.leader:
            epoch = seen.detail.request.epoch
            if epoch.job == job and epoch.number not in crashed_at:
                crashed_at[epoch.number] = world.now
                seen.place.kill()
                seen.place.start()

    world.watchers.append(crash)
    return crashed_at, lambda: world.watchers.remove(crash)


@pytest.mark.parametrize("has_version", [False, True])
def test_a_failing_job_keeps_its_turn_until_its_tenth_epoch_without_a_version(has_version):
    async def story(world):
        job = await (training(world, exchanges=60) if has_version else users.submit(world))
        saved_in = world.records[job].latest.epoch if has_version else 0
        _, stop = crash_each_epoch(world, job)
        waiting = await users.submit(world)
        if has_version:
            followers(world)[0].kill()
            followers(world)[0].start()
        await world.when(written(lambda record: record.id == waiting and record.state == "loading"))
        assert world.records[job].epoch == saved_in + 10
        stop()

    play(story, World(0, 8))


@scenario(machines=8)
async def test_from_then_on_it_rests_for_5_seconds_after_each_failure(world):
    crashed_at, stop = crash_each_epoch(world, await users.submit(world))
    await users.until(world, lambda: 12 in crashed_at)
    stop()
    gaps = [later - earlier for earlier, later in itertools.pairwise(crashed_at.values())]
    assert all(gap < 1 for gap in gaps[:8]) and all(5 < gap < 6 for gap in gaps[8:])


@scenario(machines=6)
async def test_a_job_whose_stall_clears_is_queued_behind_the_one_that_passed_it(world):
    job, absent = await lose_every_holder_of_a_shard(world)
    version = world.records[job].version
    passing = await training(world, exchanges=ENDLESS)
    for place in absent:
        place.start()
    await users.until(world, lambda: world.records[job].state == "queued", within_s=3)
    await asyncio.sleep(30)
    record = world.records[job]
    assert (record.state, record.reason, record.version) == ("queued", None, version)
    assert world.records[passing].state == "running"
    await world.control.cancel(passing)
    assert (await finished(world, job)).state == "converged"


async def seconds_to_its_limit(world, job, since):
    assert (await finished(world, job, within_s=100)).state == "stopped"
    return world.now - since


@scenario()
async def test_a_time_limit_counts_loading_and_not_the_queue(world):
    ahead = await training(world, exchanges=ENDLESS)
    job = await users.submit(world, exchanges=ENDLESS, time_limit_s=30)
    await asyncio.sleep(60)
    world.mounts.delay_s = {place.machine: 3.0 for place in world.places}
    await world.control.cancel(ahead)
    began = world.now
    await world.when(written(lambda record: record.id == job and record.state == "running"))
    assert 5 < world.now - began < 25
    assert 29 < await seconds_to_its_limit(world, job, began) < 33


@pytest.mark.parametrize("lost", ["worker", "coordinator"])
def test_a_recovery_does_not_start_a_time_limit_again(lost):
    async def story(world):
        began, job = world.now, await training(world, exchanges=ENDLESS, time_limit_s=30)
        await asyncio.sleep(20)
        place = world.leader if lost == "coordinator" else followers(world)[0]
        place.kill()
        place.start()
        # Nobody books the time between a coordinator's last write and its successor's first.
        assert 30 < await seconds_to_its_limit(world, job, began) < 37
        assert world.records[job].latest.epoch > 1

    play(story, World(0))


@scenario()
async def test_a_time_limit_does_not_cut_the_final_save_short(world):
    began, job = world.now, await training(world, exchanges=ENDLESS, time_limit_s=10)
    await asyncio.sleep(began + 9.9 - world.now)
    version = world.records[job].version
    world.wires.delays.append(lambda flight: flight.kind == "SaveShards" and 2.0)
    assert await seconds_to_its_limit(world, job, began) > 12
    assert world.records[job].version > version
    world.wires.delays.clear()


@scenario()
async def test_a_job_that_recovers_does_not_wait_for_the_writes_of_other_jobs_turns(world):
    job = await training(world)
    turns = world.leader.node._election.leader._cluster.allocation.in_turn
    turns._locked = True
    followers(world)[0].kill()
    await finished(world, job)
    turns._locked = False
