"""The blocks of a stalled job count against its hosts' memory, until it gives them up for another job."""

import pytest

from tests.simulation import users
from tests.simulation.scenarios import (
    finished,
    lose_every_holder_of_a_shard,
    play,
    request,
)
from tests.simulation.test_side_by_side import let_jobs_need
from tests.simulation.world import World


def holds_blocks(world, job):
    roles = (place.node._roles.get(job) for place in world.places if place.node)
    return any(each and each.session.blocks for each in roles)


@pytest.mark.parametrize(("needs", "must_give_way"), [((0.9, 0.6), True), ((0.1, 0.1), False)])
def test_a_stalled_job_gives_up_its_blocks_only_for_a_job_that_needs_their_room(
    needs, must_give_way, monkeypatch
):
    let_jobs_need(monkeypatch, *needs)

    async def story(world):
        job, absent = await lose_every_holder_of_a_shard(world)
        assert holds_blocks(world, job)
        held = []
        world.when(request("Prepare"), lambda _: held.append(holds_blocks(world, job)))
        await finished(world, await users.submit(world))
        assert held == [not must_give_way] and world.records[job].state == "stalled"
        for place in absent:
            place.start()
        await finished(world, job)

    play(story, World(0, 6))
