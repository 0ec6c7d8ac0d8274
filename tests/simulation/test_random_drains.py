"""Random users and faults, beside an operator who believes every "safe to stop"."""

import asyncio
import contextlib

import pytest

from elastic_cp.errors import ElasticError
from tests.simulation import seeds
from tests.simulation.checkers.records import kept_files

WATCHED_S = 40


def check_spare(world, machine):
    """Faults may have taken copies since, so this goes by where a file has ever been written."""
    for record in world.records.values():
        for name in kept_files(record):
            if any(name in place.platter.files for place in world.on(machine)):
                others = {file.place.machine for file in world.written[name]} - {machine}
                assert len(others) >= 2, f"{machine} is safe at {world.now:.2f} s, and {name} was on {others}"


async def watch_a_drain(world):
    """Returns how often the machine was called safe."""
    draw, times = world.random("watched drain"), 0
    machine = draw.choice(world.places).machine
    await asyncio.sleep(draw.uniform(0, 6))
    with contextlib.suppress(ElasticError):
        await world.control.drain(machine)
    until = world.now + WATCHED_S
    while world.now < until:
        with contextlib.suppress(ElasticError):
            nodes = await world.control.nodes()
            if machine in world.roster.drained and any(
                n.released for n in nodes if n.member.machine == machine
            ):
                check_spare(world, machine)
                times += 1
        await asyncio.sleep(0.2)
    while machine in world.roster.drained:
        with contextlib.suppress(ElasticError):
            await world.control.drain(machine, undo=True)
    return times


def times_safe(seed):
    async def story(world):
        return (await asyncio.gather(watch_a_drain(world), seeds.story(world)))[0]

    return seeds.make_world(seed).run(story)


@pytest.mark.parametrize("first", [0, seeds.CROWDED_FROM])
def test_no_file_depends_on_a_machine_that_is_called_safe(first):
    assert sum(times_safe(seed) > 0 for seed in range(first, first + 15)) >= 5
