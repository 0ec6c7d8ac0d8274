"""Blocks are much larger than versions, so a disk may refuse the one and take the other."""

import errno
import os

import pytest

from tests.simulation import users
from tests.simulation.scenarios import play, training
from tests.simulation.test_full_disks import small_jobs


def nearly_fill(places):
    for place in places:

        def put(name, *rest, put=place.platter.put):
            return OSError(errno.ENOSPC, os.strerror(errno.ENOSPC)) if "blocks" in name else put(name, *rest)

        place.platter.put, place.platter.free_bytes = put, lambda: 100


@pytest.mark.parametrize("with_room", [0, 1, 2])
def test_a_small_jobs_blocks_are_copied_to_other_machines(with_room):
    async def story(world):
        job = await training(world, exchanges=100)
        full = [place for place in world.places if place.machine in world.records[job].machines][with_room:]
        nearly_fill(full)
        await users.until(world, lambda: world.records[job].layout.loaded, 20)
        assert not [event for event in world.records[job].events if event.kind == "failure"]
        for place in full:
            del place.platter.put, place.platter.free_bytes

    play(story, small_jobs(9))
