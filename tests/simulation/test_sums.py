"""The sums by label survive faults, as the checker of records demands of every job, and it catches bugs."""

import pytest

from elastic_cp.protocol.load import sums
from tests.simulation import users
from tests.simulation.scenarios import finished, holders, play, request
from tests.simulation.test_checkers import assert_caught
from tests.simulation.world import World


@pytest.mark.parametrize("grid", [(6, 1, 1), (3, 2, 1)])
def test_lost_sums_are_made_again(grid):
    async def story(world):
        job = await users.submit(world, grid=grid)
        await world.when(request("RunTrial"))
        layout = world.records[job].layout
        name = layout.dictionaries.name(sums.files_of(layout)[-1])
        for place in holders(world, name):
            del place.platter.files[name]
        holders(world, layout.dictionaries.name(0))[0].kill()
        record = await finished(world, job)
        assert record.layout.dictionaries.path != layout.dictionaries.path
        assert sums.files_of(record.layout) == sums.files_of(layout)

    play(story, World(0, 6))


def test_a_block_whose_sums_count_twice(plant):
    @plant(sums, "total")
    def twice(total, parts, blocks):
        return total([*(parts := list(parts)), parts[-1]], blocks)

    assert_caught("the sums by label do not count each row once")
