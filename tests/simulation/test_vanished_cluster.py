"""With every node gone, the dashboard still answers in time. It asks these questions side by side."""

import asyncio

import pytest
from msgspec.structs import replace

from elastic_cp.client.api.machines import machines
from elastic_cp.client.api.statuses import look_at_unended
from elastic_cp.client.monitor.dashboard import ANSWER_WITHIN_S
from elastic_cp.protocol.access.datasets import dataset_states
from elastic_cp.protocol.core.tasks import every
from tests.simulation import users
from tests.simulation.scenarios import training
from tests.simulation.world import World


@pytest.mark.parametrize("count", [4, 4096])
def test_its_questions_fit_its_patience(count):
    async def story(world):
        await users.assembled(world)
        await training(world)
        await users.submit(world)
        for place in world.places:
            place.lose_power()
        control, one = world.control, world.places[0].member
        more = {f"n{at}": replace(one, id=f"n{at}", machine=f"x{at // 8}") for at in range(count - 4)}
        await control.registry.update_roster(lambda old: replace(old, members=old.members | more))
        await asyncio.sleep(1)
        began = world.now
        (jobs, _), nodes, *_ = await every(
            [look_at_unended(control), control.nodes(), machines(control), dataset_states(control)]
        )
        assert [job.state for job in jobs] == ["stalled"] * 2
        assert [node.alive for node in nodes] == [False] * count
        assert world.now - began < ANSWER_WITHIN_S

    World(0).run(story)
