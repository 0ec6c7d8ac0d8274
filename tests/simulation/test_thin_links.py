"""Copies do not compete with a short fit for a thin link between zones."""

import pytest

from elastic_cp.protocol.epochs import thin_links
from tests.simulation import users
from tests.simulation.checkers.zones import declare
from tests.simulation.scenarios import finished, play, request
from tests.simulation.world import World

WAIT_S = 15.0


@pytest.mark.parametrize("is_thin", [False, True])
@pytest.mark.parametrize("kind", ["SaveShards", "SaveBlock"])
def test_copies_wait_only_for_a_thin_link(kind, is_thin):
    async def story(world):
        world.wires.delays.append(lambda flight: flight.kind == "TryPath" and 0.2 * is_thin)
        job, began = await users.submit(world, exchanges=20, period_ms=1000), world.now
        await world.when(request(kind))
        assert (world.now - began > WAIT_S) == is_thin
        assert any(event.text.startswith("loaded") for event in (await finished(world, job)).events)

    world = World(0)
    world.limits += [(thin_links, "LEAST_BYTES", 0), (thin_links, "LONGEST_S", WAIT_S)]
    world.limits += [(thin_links, "PROBE_BYTES", 1), (thin_links, "THIN_BYTES_PER_S", 20)]
    declare(world, "abab")
    play(story, world)
