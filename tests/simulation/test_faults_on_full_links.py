"""A path that loses large packets shows as a stall within 5 s, in either direction and at any queue."""

import pytest

from tests.simulation import users
from tests.simulation.scenarios import finished, play, stalled
from tests.simulation.test_full_links import others_machine, thin_world


@pytest.mark.parametrize("queue_s", [0.005, 0.05, 1.0])
@pytest.mark.parametrize("direction", ["to", "from"])
def test_lost_large_packets_show_within_five_seconds(direction, queue_s):
    async def story(world):
        job, faulty = await users.submit(world, exchanges=2, grid=(8, 1, 1)), others_machine(world)
        await users.until(world, lambda: max(world.wires.links.busy_s.values()) > 2)
        ends = [place for place in world.places if place not in faulty], faulty
        mend = world.wires.cut(*ends[:: 1 if direction == "to" else -1], urgent_pass=True)
        await stalled(world, job, faulty[0].machine, within_s=5)
        world.wires.links = None
        mend()
        await finished(world, job, within_s=300)

    play(story, thin_world(queue_s))
