"""Open bugs that can lose what was confirmed. Each reason names an entry of journal/bugs."""

import asyncio

import pytest

from tests.simulation import users
from tests.simulation.scenarios import holders, request
from tests.simulation.stored_datasets import idle_job
from tests.simulation.test_dataset_upkeep import notes
from tests.simulation.test_going_back import Backup
from tests.simulation.test_operators_steps import go_back_unseen_over
from tests.simulation.test_vanishing import after_a_first_loss, fewest_copies, live_holders
from tests.simulation.world import World


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="jobs-compete-with-the-repair-of-last-copies")
def test_no_job_begins_to_load_while_a_file_of_a_dataset_has_one_copy():
    async def story(world, taps):
        name = next(name for name in taps.record.files() if world.leader not in holders(world, name))
        mended_at = world.now + 40
        world.wires.delays.append(lambda flight: flight.kind == "Copy" and max(0, mended_at - world.now))
        for place in live_holders(world, name)[1:]:
            place.lose_power()
        await asyncio.sleep(1)
        await taps.fit()
        await world.when(request("Prepare"))
        assert fewest_copies(world, taps) >= 2

    after_a_first_loss(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a-ledger-that-catches-up-hides-its-loss")
def test_a_lost_job_is_missed_although_the_ledger_has_caught_up_before_its_witnesses_start():
    async def story(world):
        await users.assembled(world)
        await asyncio.sleep(10)
        backup = Backup(world)
        job = await idle_job(world)
        await asyncio.sleep(10)
        for place in (witnesses := list(world.places)):
            place.kill()
        backup.restore_ledger()
        for number in range(6):
            world.add_place(f"new{number}").start()
        await asyncio.sleep(60)
        for place in witnesses:
            place.start()
        await asyncio.sleep(60)
        assert job in world.records or "gone back" in await notes(world)

    World(0).run(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a-ledger-that-catches-up-hides-its-loss")
def test_a_lost_job_is_missed_on_disks_without_extended_attributes():
    async def story(world):
        await users.assembled(world)
        await go_back_unseen_over(world, idle_job, bookmarks=False)
        assert "gone back" in await notes(world)

    World(0).run(story)
