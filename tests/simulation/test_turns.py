"""Refreshes, restores and filling disks in any mix: nothing waits for ever, and no erased rider is read."""

import asyncio
from datetime import date

import pytest

from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.datasets import Change
from tests.simulation import users
from tests.simulation.checkers import turns
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished, followers, written
from tests.simulation.stored_datasets import NAME, add, state_of
from tests.simulation.test_backups_beside_changes import contents, put_back
from tests.simulation.test_dataset_upkeep import notes
from tests.simulation.test_datasets import play
from tests.simulation.test_going_back import Backup, consent
from tests.simulation.test_partial_restores import HostsBackup, nothing
from tests.simulation.test_refresh import refresh, slow_disks
from tests.simulation.test_undone_erasures import Restore, receipts_on
from tests.simulation.world import World

MONDAY = date(2025, 3, 3)


def leave_room(world, free_bytes):
    for place in world.places:
        place.platter.free_bytes = lambda: free_bytes


@pytest.mark.parametrize("seed", range(24))
def test_some_job_goes_on_or_the_operator_is_told_what_to_do(seed):
    async def submit_some():
        for kind in draw.choices(["refresh", "refresh", "add", "drop", "fit"], k=draw.randrange(1, 4)):
            await {
                "refresh": lambda: taps.refresh(paths, MONDAY),
                "add": lambda: taps.add(paths[: draw.randrange(2, len(paths))]),
                "drop": lambda: taps.drop(MONDAY),
                "fit": taps.fit,
            }[kind]()

    async def restore():
        if draw.random() < 0.5:
            await submit_some()
        for place in world.places:
            place.kill()
        backup, saved, record = Backup(world), {own: contents(own) for own in world.places}, taps.record
        for place in world.places:
            place.start()
        await finished(world, await taps.erase(riders))
        await turns.follow_advice(world, {})
        for place in world.places:
            place.kill()
            put_back(place, saved[place] | receipts_on(place))
        backup.restore_ledger()
        world.datasets.records[NAME] = record
        taps.checker.go_back_to(record.version, riders)
        for place in world.places:
            place.start()

    async def make_room():
        """A drop must get its turn first."""
        drop = await taps.drop(MONDAY)
        await users.until(world, lambda: world.records[drop].ended, turns.PATIENCE_S)
        leave_room(world, 10**12)

    async def story(world):
        await users.assembled(world)
        await finished(world, await taps.add(paths[:2]))
        await asyncio.sleep(10)
        if seed % 3:
            await restore()
        if seed % 3 != 1:
            leave_room(world, 1)
        await submit_some()
        reopen = Change(dataset=NAME, reopens=True)
        remedies = {"dataset reopen": lambda: taps._submit((), {}, change=reopen), "much free": make_room}
        await turns.follow_advice(world, remedies)

    taps = Taps(world := World(seed, 4, 1))
    draw, paths = world.random("turns"), sorted(taps.feed.files)
    riders = [taps.feed.files[paths[0]][0].rider]
    world.run(story)


def test_a_fit_that_comes_before_the_restored_machines_waits_for_the_word():
    async def story(world):
        await restore.play("all new")
        empty, restored = world.places[:1] + world.places[3:], world.places[1:3]
        for place in empty:
            put_back(place, {})
            place.start()
        fit = await restore.taps.fit()
        await asyncio.sleep(30)
        for place in restored:
            place.start()
        await asyncio.sleep(60)
        assert world.records[fit].reason is None, "the stall for its files would hide what it now waits for"
        assert (
            not world.records[fit].layout and "dataset reopen" in (await users.progress(world, fit)).failure
        )

    (restore := Restore(0)).world.run(story)


def test_the_note_names_the_backups_version_after_an_erasure_was_repeated():
    async def story(world):
        await restore.play()
        restore.start()
        await asyncio.sleep(60)
        assert restore.taps.record.version == 2 and "gone back to version 1;" in await notes(world)
        assert (await state_of(world)).restored_in == 1

    (restore := Restore(0)).world.run(story)


@pytest.mark.parametrize(("restored", "waits"), [(1, False), (2, True)])
def test_only_most_ledger_hosts_can_vouch_for_one_that_was_restored(restored, waits):
    """The third may have been down since the backup."""

    async def story(world):
        for place in map(world.place, hosts):
            place.on_ledger_host = True
        for place in map(world.place, hosts[::-1]):
            place.start()
        await asyncio.sleep(60)
        assert ("has gone back" in await notes(world)) == waits

    backup, hosts = HostsBackup(add, nothing), ["m0.0", "m1.0", "m2.0"]
    backup.unrestored = backup.disks.keys() - hosts[:restored]
    backup.restore(story, late=hosts)


def test_one_stale_machine_does_not_vouch_beside_ledger_hosts_without_nodes():
    async def story(world):
        world.place("m0.0").on_ledger_host = True
        for place in world.places:
            place.start()
        await asyncio.sleep(60)
        assert "has gone back" in await notes(world)

    backup = HostsBackup(add, nothing)
    backup.disks["m0.0"] = max(
        backup.disks.values(), key=lambda disk: any("/records/" in own for own in disk)
    )
    backup.unrestored = {"m0.0"}
    backup.restore(story, late=list(backup.disks))


def test_a_restored_machine_that_goes_down_before_the_first_sweep_holds_nothing_up():
    async def story(world):
        await restore.play("all new")
        await world.control.registry.update_rollback(lambda old: old.noticed("a job", old))
        restore.start()
        await asyncio.sleep(20)
        await notes(world)
        followers(world)[0].kill()
        await asyncio.sleep(20)
        await consent(world)
        await restore.reopen()

    (restore := Restore(0)).world.run(story)


def test_a_refresh_that_was_cancelled_before_its_commit_is_listed_by_the_next_erasure():
    async def story(world, taps):
        slow_disks(world, 5)
        job = await refresh(taps)
        await world.when(written(lambda record: record.id == job and record.layout))
        await world.control.cancel(job)
        world.wires.delays.clear()
        rider = next(iter(taps.feed.files.values()))[0].rider
        erasure = await finished(world, await taps.erase([rider]))
        assert erasure.changed.version == world.records[job].layout.dataset.version
        assert job in (await state_of(world)).jobs_before_erasure

    play(story)


def test_a_receipt_keeps_the_format_that_earlier_releases_read():
    async def story(world, taps):
        await finished(world, await taps.erase([next(iter(taps.feed.files.values()))[0].rider]))
        stored = [data for place in world.places for data in receipts_on(place).values() if data]
        assert {stored_format.HEADER.unpack_from(data)[1] for data in stored} == {4}

    play(story)


def test_a_fit_that_had_loaded_before_the_backup_waits_for_the_word():
    async def story(world):
        await users.assembled(world)
        await finished(world, await taps.add(sorted(taps.feed.files)[:2]))
        fit = await taps.fit()
        await world.when(written(lambda record: record.id == fit and record.layout))
        for place in world.places:
            place.kill()
            put_back(place, contents(place))
            place.start()
        await asyncio.sleep(60)
        assert not world.records[fit].ended
        assert "dataset reopen" in (await users.progress(world, fit)).failure
        await finished(world, await taps._submit((), {}, change=Change(dataset=NAME, reopens=True)))
        assert (await finished(world, fit, 120)).state == "converged"

    taps = Taps(world := World(0, 4, 1))
    world.run(story)
