"""A version that a slow machine holds up names that machine."""

import pytest

from tests.simulation import users
from tests.simulation.scenarios import followers, play, stalled, training
from tests.simulation.world import World


@pytest.mark.parametrize("kind", ["SaveShards", "ScoreBlock"])
@pytest.mark.parametrize("width", [None, 2])
def test_an_overdue_version_names_the_machine_that_it_waits_for(kind, width):
    async def story(world):
        job = await training(world, exchanges=10**6, grid=(6, 1, 1))
        slow = [place for place in followers(world) if not place.node._following.neighbours.children][-1]
        world.wires.delays.append(lambda flight: flight.kind == kind and flight.callee is slow and 30.0)
        record = await stalled(world, job, "taking too long")
        assert record.reason.endswith(f"waiting for {slow.machine}")
        world.wires.delays.clear()
        await users.until(world, lambda: world.records[job].state == "running", 15)
        await world.control.cancel(job)

    play(story, World(0, 6, width=width))
