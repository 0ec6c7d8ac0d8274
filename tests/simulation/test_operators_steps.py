"""Steps of the manual that come late or early, and a ledger that goes back while no node runs."""

import asyncio

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.access.machine_removal import forget
from elastic_cp.protocol.jobs.messages import GetOverview
from elastic_cp.protocol.jobs.upkeep import AUDIT_EVERY_S
from elastic_cp.protocol.nodes.membership import LEFT_FOR_GOOD_S
from tests.simulation import users
from tests.simulation.scenarios import followers, scenario
from tests.simulation.stored_datasets import (
    add,
    erase,
    idle_job,
    names_of,
    on_disks,
    record_of,
    reopen,
    state_of,
)
from tests.simulation.test_dataset_upkeep import notes
from tests.simulation.test_going_back import Backup, consent
from tests.simulation.test_namesakes import FIRST, TWIN_AGAIN, hear, node, refused
from tests.simulation.world import World


@scenario()
async def test_forgetting_a_machine_that_left_long_ago_ends_the_erasure(world):
    await add(world)
    await users.give_notice(world, (left := followers(world)[0]).machine)
    left.kill()
    await erase(world)
    await asyncio.sleep(LEFT_FOR_GOOD_S + 2 * AUDIT_EVERY_S)
    assert (await state_of(world)).erasure.machines == (left.machine,)
    await forget(world.control, left.machine)
    await users.until(world, lambda: not record_of(world).is_purging, 15)


def test_a_replacement_that_started_too_early_joins_once_the_drained_machine_has_stopped():
    members = refused()
    members.adopt(replace(members.roster, drained=("m",)))
    assert hear(members, FIRST, TWIN_AGAIN).refuses(TWIN_AGAIN)
    assert hear(members, later := node("b:1", incarnation="3")).roster.members == {"m-0": later}


async def go_back_unseen_over(world, change, *, bookmarks=True):
    backup, records = Backup(world), dict(world.datasets.records)
    await change(world)
    await asyncio.sleep(10)
    for place in world.places:
        place.kill()
        place.platter.bookmark *= bookmarks
    backup.restore_ledger()
    world.datasets.records = records
    for place in world.places:
        place.start()
    await asyncio.sleep(60)


@scenario()
async def test_an_add_that_the_ledger_lost_while_no_node_ran_comes_back_from_the_disks(world):
    """The nodes' bookmarks have gone back with it."""
    await add(world)
    await go_back_unseen_over(world, add, bookmarks=False)
    assert record_of(world).version == 2 and "has gone back to version 2" in await notes(world)


@pytest.mark.parametrize(("change", "version"), [(add, 1), (erase, 2)])
def test_a_change_that_the_ledger_lost_stays_on_the_disks_until_the_operators_word(change, version):
    async def story(world):
        async def changed(world):
            await change(world)
            later.update(names_of(world))

        await users.assembled(world)
        await add(world)
        await go_back_unseen_over(world, changed)
        said = await notes(world)
        assert "the ledger has gone back" in said and "delete" not in said and later <= on_disks(world)
        await consent(world)
        await asyncio.sleep(30)
        assert f"has gone back to version {version}" in await notes(world)
        assert record_of(world).version == version and names_of(world) <= on_disks(world)

    later = set()
    World(0).run(story)


@scenario()
async def test_a_dataset_that_the_ledger_lost_is_not_offered_for_deletion_in_the_stall(world):
    await go_back_unseen_over(world, add)
    assert "the ledger has gone back" in (said := await notes(world)) and "delete" not in said
    await consent(world)
    await asyncio.sleep(10)
    assert "elastic-cp delete dataset-" in await notes(world)
    await world.control.delete(min(on_disks(world)).partition("/")[0])


@scenario()
async def test_the_name_of_a_dataset_with_a_damaged_key_is_used_again_under_a_running_leader(world):
    await add(world)
    await asyncio.sleep(10)
    world.ledger.entries["datasets/tapr"] = world.ledger.entries.pop("datasets/taps")
    given_up = world.datasets.records.pop("taps")
    await add(world)
    await asyncio.sleep(30)
    assert "--lose-history" not in await notes(world) and (await state_of(world)).copies.fewest == 3
    await world.control.delete(given_up.id)


@pytest.mark.parametrize("seed", range(4))
def test_a_job_that_the_ledger_lost_while_no_node_ran_is_missed(seed):
    async def story(world):
        await users.assembled(world)
        await go_back_unseen_over(world, idle_job)
        assert "gone back" in await notes(world)
        await consent(world)
        for place in world.places:
            place.kill()
            place.start()
        await asyncio.sleep(30)
        assert "gone back" not in await notes(world)

    World(seed).run(story)


@scenario()
async def test_the_note_of_undone_erasures_outlasts_the_nightly_add(world):
    await add(world)
    await erase(world)
    await world.control.registry.update_datasets(lambda old: old.restored())
    await add(world)
    await erase(world)
    assert "has gone back to version 2" in await notes(world)
    await reopen(world)
    assert "gone back" not in await notes(world)


@scenario()
async def test_a_vanished_leader_is_waited_for_only_once_in_a_row_of_questions(world):
    for place in world.places:
        place.lose_power()
    await asyncio.sleep(5)
    began = world.now
    for _ in range(6):
        assert await world.control.ask_leader(GetOverview()) is None
    assert world.now - began < 3
    for place in world.places:
        place.start()
    await users.assembled(world)
