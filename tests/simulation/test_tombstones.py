"""Erasures that are larger than the room which full disks hold back."""

import asyncio
import functools
from pathlib import Path

import pytest

from tests.simulation import inputs, users
from tests.simulation.dataset_users import Taps
from tests.simulation.feeds import write_feed
from tests.simulation.scenarios import finished, followers
from tests.simulation.stored_datasets import state_of
from tests.simulation.test_dataset_upkeep import notes
from tests.simulation.world import World

ROOM = 0.4
"""Of a node's files. These are few, so records and notes take more of it than on a real disk."""


@functools.cache
def large_feed(number, taps):
    return write_feed(Path(inputs.top(), f"large-feed-{number}-{taps}"), number, taps)


class FullDisks:
    def __init__(self, seed, feed=1, taps=2000):
        self.world = World(seed, 5, 1)
        self.taps = Taps(self.world, large_feed(feed, taps))
        self.riders = sorted({row.rider for rows in self.taps.feed.files.values() for row in rows})[::20]

    async def erase(self):
        world, taps = self.world, self.taps
        await users.assembled(world)
        await finished(world, await taps.add(taps.feed.files))
        await asyncio.sleep(20)
        for platter in (place.platter for place in world.places):
            platter.full, platter.limit_bytes = True, (1 + ROOM) * platter.used_bytes()
        job = await taps.erase(self.riders)
        await users.until(world, lambda: world.records[job].ended)
        assert world.records[job].reason is None and world.records[job].changed.erased

    async def assert_completes(self):
        for _ in range(600):
            if not (await state_of(self.world)).erasure:
                break
            await asyncio.sleep(1)
        assert not (await state_of(self.world)).erasure
        self.taps.check_stored_rows()
        self.free()
        await self.taps.see_through()

    def free(self):
        for place in self.world.places:
            place.platter.full = False


@pytest.mark.parametrize("feed", range(3))
def test_an_erasure_needs_no_room_for_a_second_version(feed):
    async def story(world):
        await disks.erase()
        await disks.assert_completes()

    (disks := FullDisks(0, feed)).world.run(story)


def test_a_rider_in_one_file_that_is_larger_than_the_room_is_erased_at_once():
    async def story(world):
        await users.assembled(world)
        await finished(world, await (taps := disks.taps).add([path]))
        await asyncio.sleep(20)
        smallest = min(own.file.stored.size for own in taps.record.tile_files)
        for platter in (place.platter for place in world.places):
            platter.full, platter.limit_bytes = True, platter.used_bytes() + 0.8 * smallest
        job = await taps.erase([rider])
        await users.until(world, lambda: world.records[job].ended)
        assert world.records[job].reason is None and world.records[job].changed.erased
        assert sum(own.is_tombstoned for own in taps.record.tile_files) == 1
        disks.free()
        await users.until(world, lambda: not taps.record.has_tombstoned_rows)
        taps.check_stored_rows()  # The checker of fits cannot tell so many riders apart.

    disks = FullDisks(0, taps=60000)
    path = min(disks.taps.feed.files)
    rider = disks.taps.feed.files[path][0].rider
    disks.world.run(story)


def test_it_outlasts_a_new_leader_a_lost_machine_and_a_cancelled_step():
    def step():
        return next((job.id for job in disks.world.records.values() if not job.ended), None)

    async def story(world):
        await disks.erase()
        await users.until(world, step)
        await world.control.delete(step())
        for place in (world.leader, followers(world)[0]):
            await users.until(world, step)
            place.lose_power()
            await asyncio.sleep(3)
            place.start()
        await disks.assert_completes()

    (disks := FullDisks(1)).world.run(story)


def test_a_fit_reads_no_struck_row_and_the_erasure_is_pending_until_they_are_gone():
    async def story(world):
        await disks.erase()
        for place in world.places:
            place.platter.limit_bytes = 0
        await asyncio.sleep(60)
        assert (await state_of(world)).erasure and "files with erased rows" in await notes(world)
        fit = await disks.taps.fit()
        await users.until(world, lambda: world.records[fit].pin)
        assert disks.taps.record.has_tombstoned_rows
        disks.free()
        await finished(world, fit)  # The checker compares its tensor with its own.
        await disks.assert_completes()

    (disks := FullDisks(2)).world.run(story)
