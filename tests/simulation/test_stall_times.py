"""How soon a stall clears after its cause, wherever that falls between two of the job's looks."""

import asyncio

import pytest

from tests.simulation import inputs, users
from tests.simulation.scenarios import followers, play, request, stalled, training, written
from tests.simulation.world import World

NEW_EPOCH_S = 0.1
"""The promised times are those until the job tries again, which takes a few messages more."""
LONG_STALL_S = 400
"""By then a job tries again as rarely as it ever will."""


def clears_within(limit_s, cause, after_s):
    """`cause` returns the function that mends it."""

    async def story(world):
        mend = await cause(world)
        await asyncio.sleep(after_s)
        (job,) = world.records
        await users.until(world, lambda: world.records[job].state == "stalled")
        mend()
        mended_at = world.now
        await world.when(written(lambda record: record.state != "stalled"))
        assert world.now - mended_at < limit_s + NEW_EPOCH_S
        await users.until(world, lambda: world.records[job].state == "converged", within_s=20)

    play(story, World(0, 2))


async def missing_files(world):
    def set_disks(is_broken):
        for place in world.places:
            place.platter.broken = is_broken

    job, restarted = await training(world), followers(world)[0]
    set_disks(True)
    restarted.kill()
    restarted.start()
    await stalled(world, job, "no live node has a copy")
    return lambda: set_disks(False)


async def full_disk(world):
    platter = world.leader.platter
    platter.full = True
    await stalled(world, await users.submit(world), "No space left")
    return lambda: setattr(platter, "full", False)


async def hung_input(world):
    mend = world.mounts.hang([place.machine for place in world.places])
    await stalled(world, await users.submit(world), "hang")
    return mend


async def lost_mount(world):
    """The only other machine that has the input is gone."""
    blind, absent = followers(world)[0], world.add_place("absent")
    absent.start()
    await users.assembled(world)
    world.input_holders = [[blind.machine, absent.machine]] * inputs.FILE_COUNT
    world.when(request("Prepare"), lambda _: (world.unmounted.append(blind.machine), absent.kill()))
    await stalled(world, await users.submit(world), "no usable node can read")
    return world.unmounted.clear


@pytest.mark.parametrize("phase_s", range(5))
def test_a_stall_clears_within_5_seconds_of_a_missing_file(phase_s):
    clears_within(5, missing_files, LONG_STALL_S + phase_s)


@pytest.mark.parametrize("phase_s", range(0, 60, 12))
def test_a_stall_clears_within_5_seconds_of_room_on_the_disks(phase_s):
    clears_within(5, full_disk, LONG_STALL_S + phase_s)


@pytest.mark.parametrize("phase_s", range(0, 60, 10))
@pytest.mark.parametrize("cause", [full_disk, hung_input, lost_mount])
def test_a_stall_clears_within_a_minute_of_a_mended_disk_or_input_folder(cause, phase_s):
    clears_within(60, cause, LONG_STALL_S + phase_s)
