"""Backups and restores of clusters in which only some machines have died or gone back."""

import asyncio
from datetime import date

import pytest

from elastic_cp.model.problem import Settings
from elastic_cp.protocol.access.backups import keep_files
from elastic_cp.protocol.access.datasets import delete_dataset
from elastic_cp.protocol.access.machine_removal import forget
from elastic_cp.protocol.core.datasets import Change
from elastic_cp.protocol.core.records import JobRecord, Spec
from elastic_cp.tensor.source import InputOptions
from tests.simulation import users
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished, followers, scenario
from tests.simulation.stored_datasets import NAME, add, begin, erase, record_of, state_of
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


@pytest.mark.parametrize("returns", [True, False])
@pytest.mark.parametrize("asked", [{"unloads": date(2025, 3, 3)}, {"before": date(2025, 4, 7)}], ids=min)
def test_a_change_while_machines_are_away_does_not_bar_their_later_version(asked, returns):
    async def lose_history(world):
        await users.assembled(world)
        await finished(world, await taps.add(list(taps.feed.files)))
        backup.ledger = {key: each.value for key, each in world.ledger.entries.items()}
        await finished(world, await taps.drop(date(2025, 3, 5)))
        await asyncio.sleep(10)
        backup.disks = backup.unrestored = {place.id: contents(place) for place in world.places}
        return taps.record, having(world, max(each.file.name for each in taps.record.tile_files))

    async def story(world):
        await world.control.registry.update_datasets(lambda found: found.restored())
        change = Change(dataset=NAME, **asked)
        spec = Spec(inputs=(), options=InputOptions(), settings=Settings(rank=1), change=change)
        await world.control.registry.create_job(JobRecord(id="change", submitted_at=0, spec=spec))
        await asyncio.sleep(30)
        assert record_of(world).version == 1 and "cluster forget" in world.records["change"].reason
        for place in map(world.place, sorted(away)):
            place.start() if returns else await forget(world.control, place.machine, lose_files=True)
        await asyncio.sleep(90)
        assert world.records["change"].ended and (later.changes[-1] in record_of(world).changes) == returns

    taps, backup = Taps(first := World(0, MACHINES)), Backup.__new__(Backup)
    later, away = first.run(lose_history)
    backup.restore(story, late=away)


def test_a_restored_host_beside_hosts_without_nodes_takes_nothing_back():
    async def story(world):
        world.place(HOST).on_ledger_host = True
        world.place(HOST).start()
        await asyncio.sleep(60)
        assert record_of(world).version == 2 and await notes(world) == ""

    async def add_and_note_ledger(world):
        await add(world)
        ledger.update({key: each.value for key, each in world.ledger.entries.items()})

    ledger = {}
    backup = HostsBackup(add, add_and_note_ledger)
    backup.ledger = ledger
    backup.restore(story, late=[HOST])


def test_the_only_hosts_restore_is_noted_though_no_worker_has_saved_the_later_record():
    async def story(world):
        world.place(HOST).on_ledger_host = True
        world.place(HOST).start()
        await asyncio.sleep(60)
        assert "has gone back to version 1" in await notes(world)

    HostsBackup(add, begin).restore(story, late=[HOST])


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
