"""The figures in a refusal for size."""

import asyncio
import re

import pytest

from elastic_cp.protocol.load import room
from elastic_cp.tensor.layout import needs
from tests.simulation import users
from tests.simulation.scenarios import followers, play
from tests.simulation.world import World


async def refused_megabytes(world):
    job = await users.submit(world)
    await users.until(world, lambda: world.records[job].state == "failed")
    figures = re.findall(r"([\d.]+) ([MG])B", world.records[job].reason)
    await world.control.delete(job)
    return [float(figure) * (1000 if unit == "G" else 1) for figure, unit in figures]


def test_memory_that_is_one_byte_short_does_not_read_as_enough(monkeypatch):
    monkeypatch.setattr(needs, "host_bytes", lambda blocks, has: has + 1)

    async def story(world):
        wanted, has = await refused_megabytes(world)
        assert has < wanted <= has + 100

    play(story, World(0))


@pytest.mark.parametrize(("times", "state"), [(1.1, "stalled"), (2, "failed")])
def test_a_job_waits_for_a_dead_machine_only_if_that_could_make_it_fit(monkeypatch, times, state):
    monkeypatch.setattr(needs, "host_bytes", lambda blocks, has: int(times * has))

    async def story(world):
        (absent := followers(world)[0]).kill()
        await asyncio.sleep(10)
        job = await users.submit(world)
        await asyncio.sleep(10)
        assert world.records[job].state == state and "too large" in world.records[job].reason
        await world.control.delete(job)
        absent.start()

    play(story, World(0))


@pytest.mark.parametrize("size", [5_400_000, 999_999_999, 1_230_000_000])
def test_nor_does_a_disk(monkeypatch, size):
    require = room._require_disks
    monkeypatch.setattr(room, "_room", lambda view, of: size)
    monkeypatch.setattr(room.placement, "copy_count", lambda members: len(members))
    monkeypatch.setattr(room, "_require_disks", lambda view, *_: require(view, size + 1, ()))

    async def story(world):
        wanted, has = await refused_megabytes(world)
        assert has < wanted <= has + 100

    play(story, World(0))
