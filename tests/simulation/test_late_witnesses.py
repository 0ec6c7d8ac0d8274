"""A ledger that has gone back is noticed, although it has made up for its lost revisions by then."""

import asyncio

import pytest

from tests.simulation import users
from tests.simulation.stored_datasets import idle_job
from tests.simulation.test_dataset_upkeep import notes
from tests.simulation.test_going_back import Backup
from tests.simulation.world import World


async def change_the_leader(world, times):
    for _ in range(times):
        (leader := world.leader).kill()
        await asyncio.sleep(8)
        leader.start()


@pytest.mark.parametrize("goes_back", [True, False])
@pytest.mark.parametrize(("lost_terms", "new_terms"), [(0, 0), (0, 2), (2, 0), (1, 3)])
def test_a_lost_job_is_missed_although_the_ledger_has_caught_up_before_its_witnesses_start(
    goes_back, lost_terms, new_terms
):
    async def story(world):
        await users.assembled(world)
        await asyncio.sleep(10)
        backup = Backup(world)
        job = await idle_job(world)
        await change_the_leader(world, lost_terms)
        await asyncio.sleep(10)
        for place in (witnesses := list(world.places)):
            place.kill()
        if goes_back:
            backup.restore_ledger()
        for number in range(6):
            world.add_place(f"new{number}").start()
        await asyncio.sleep(60)
        await change_the_leader(world, new_terms)
        for place in witnesses:
            place.start()
        await asyncio.sleep(60)
        assert (job not in world.records) == ("gone back" in await notes(world)) == goes_back

    World(0).run(story)
