"""Backups and restores of clusters in which only some machines have died or gone back."""

import asyncio

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.access.backups import keep_files
from elastic_cp.protocol.access.datasets import delete_dataset
from tests.simulation import users
from tests.simulation.scenarios import followers, scenario
from tests.simulation.stored_datasets import NAME, add, erase, record_of, state_of
from tests.simulation.test_backups_beside_changes import MACHINES, Backup, contents
from tests.simulation.test_dataset_upkeep import notes
from tests.simulation.world import World

HOST = "m0.0"


class HostsBackup(Backup):
    """Of the ledger and one machine, between two steps. The other disks are as the second leaves them."""

    def __init__(self, before, after):
        async def story(world):
            await users.assembled(world)
            await before(world)
            await asyncio.sleep(10)
            self.ledger = {key: each.value for key, each in world.ledger.entries.items()}
            own = contents(world.place(HOST))
            await after(world)
            await asyncio.sleep(10)
            self.disks = {place.id: contents(place) for place in world.places} | {HOST: own}
            self.unrestored = self.disks.keys() - {HOST}

        World(0, MACHINES).run(story)


async def nothing(world):
    pass


async def add_and_keep(world):
    await add(world)
    await keep_files(world.control)


def having(world, part):
    return {place.id for place in world.places if any(part in name for name in place.platter.files)}


@pytest.mark.parametrize("host_has_nodes", [True, False])
def test_disks_with_a_later_version_do_not_vouch_for_the_ledger(host_has_nodes):
    async def story(world):
        assert "has gone back to version 1" in await notes(world)

    backup = HostsBackup(add_and_keep, erase)
    last = max(name.split("/")[1] for disk in backup.disks.values() for name in disk if "/0" in name[:22])
    for disk in backup.disks.values():  # So the later version cannot be taken up.
        for name in [name for name in disk if f"/{last}/" in name]:
            del disk[name]
    if not host_has_nodes:
        backup.unrestored = backup.disks
    backup.restore(story)


@pytest.mark.xfail(strict=True, reason="an unload begins another history, which bars the later version")
def test_an_unload_while_machines_are_away_does_not_bar_their_later_version():
    def unloaded(record):
        change = replace(record.changes[-1], job="unload", version=record.version + 1)
        return record.followed_by(replace(record, tile_files=(), changes=(*record.changes, change)))

    async def story(world):
        await world.control.registry.update_datasets(lambda found: unloaded(found.restored()))
        for place in world.places:
            place.start()
        await asyncio.sleep(60)
        assert record_of(world).erased_in and record_of(world).tile_files

    backup = HostsBackup(add, erase)
    backup.unrestored = backup.disks
    backup.restore(story, late=backup.disks)


def test_workers_do_not_outvote_the_only_ledger_host():
    async def story(world):
        world.place(HOST).on_ledger_host = True
        world.place(HOST).start()
        await asyncio.sleep(60)
        assert ((state := await state_of(world)).restored_in, state.keeps_files) == (1, False)

    HostsBackup(add_and_keep, lambda world: keep_files(world.control, undo=True)).restore(story, late=[HOST])


@scenario(machines=2)
async def test_the_last_machine_can_be_backed_up(world):
    await add(world)
    (dead := followers(world)[0]).kill()
    await asyncio.sleep(20)
    await keep_files(world.control)
    assert having(world, "/kept/") == {world.leader.id}
    await keep_files(world.control, undo=True)
    dead.start()


def test_a_dataset_that_was_deleted_before_the_backup_gets_no_note():
    async def story(world):
        await world.control.registry.update_datasets(lambda found: found.restored())
        await asyncio.sleep(10)
        assert await notes(world) == ""

    async def add_and_delete(world):
        await add(world)
        await delete_dataset(world.control, NAME)

    HostsBackup(add_and_delete, nothing).restore(story)


def test_files_of_a_dataset_that_the_ledger_lacks_stop_no_backup():
    async def story(world):
        holders = having(world, "dataset-")
        await keep_files(world.control)
        await asyncio.sleep(10)
        assert having(world, "/kept/") == holders != set()
        await keep_files(world.control, undo=True)
        await asyncio.sleep(10)
        assert (having(world, "/kept/"), having(world, "dataset-")) == (set(), holders)

    HostsBackup(nothing, add).restore(story)
