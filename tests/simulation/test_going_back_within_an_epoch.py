"""The ledger goes back to an earlier record of the same epoch, under a coordinator that has yet to notice."""

import pytest

from tests.simulation import users
from tests.simulation.scenarios import finished, play, written
from tests.simulation.test_going_back import Backup, consent
from tests.simulation.world import World


@pytest.mark.parametrize("seed", range(3))
def test_a_coordinator_builds_on_no_record_that_lacks_its_own_writes(seed):
    async def story(world):
        saved = []
        world.when(written(lambda record: record.epoch), lambda _: saved.append(Backup(world)))
        has_layout = world.when(written(lambda record: record.layout))
        job = await users.submit(world, exchanges=8)
        await has_layout
        saved[0].restore_ledger(but=("seat",))
        assert (world.records[job].epoch, world.records[job].layout) == (1, None)
        await consent(world)
        assert (await finished(world, job)).epoch > 1

    play(story, World(seed))
