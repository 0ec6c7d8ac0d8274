"""Erasures that came after the backup, on machines that have kept their disks."""

import asyncio
from datetime import date

import pytest

from elastic_cp.protocol.access.backups import keep_files
from elastic_cp.protocol.access.overview import delete_job
from elastic_cp.protocol.core import consenting
from tests.simulation import users
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished, scenario
from tests.simulation.stored_datasets import NAME, add, erase, on_disks, state_of
from tests.simulation.test_backups_beside_changes import contents, put_back
from tests.simulation.test_dataset_upkeep import notes
from tests.simulation.test_going_back import Backup
from tests.simulation.test_operators_steps import go_back_unseen_over
from tests.simulation.world import World


def carried_over(files):
    """As the manual's script does."""
    for name, data in files.items():
        dataset, folder, own = name.split("/")
        if folder in ("records", "undone") or own == "notes":
            yield f"{dataset}/undone/{own}{f'-{folder}' * (own == 'notes')}", data


class Restore:
    def __init__(self, seed):
        self.world = World(seed, 4, 1)
        self.taps = Taps(self.world)
        self.paths = sorted(self.taps.feed.files)[:4]
        self.riders = sorted({row.rider for row in self.taps.feed.files[self.paths[0]]})[:2]

    async def play(self, disks="carried", stop_after_s=10):
        """An add, the backup, two erasures around a drop, and the restore."""
        world, taps = self.world, self.taps
        await users.assembled(world)
        await finished(world, await taps.add(self.paths[:2]))
        await keep_files(world.control)
        backup, saved = Backup(world), {place: contents(place) for place in world.places}
        record = taps.record
        await keep_files(world.control, undo=disks != "kept")
        await finished(world, await taps.erase(self.riders[:1]))
        await finished(world, await taps.drop(date(2025, 3, 4)))
        await finished(world, await taps.erase(self.riders[1:]))
        await asyncio.sleep(stop_after_s)
        for place in world.places:
            place.kill()
            if disks == "carried":
                put_back(place, saved[place] | dict(carried_over(contents(place))))
            elif disks == "meant":
                put_back(place, saved[place] | contents(place) | {f"{record.id}/undone/meant": b""})
        backup.restore_ledger()
        world.datasets.records[NAME] = record
        taps.checker.go_back_to(record.version, self.riders)
        if disks == "kept":
            await consenting.give(world.control.registry, is_loss_known=True)

    def start(self):
        for place in self.world.places:
            place.start()

    async def assert_gone(self, fit):
        """The checker compares every version's rows, and every fit's, with its own."""
        world, taps = self.world, self.taps
        assert (await finished(world, fit)).layout.dataset.version == taps.record.erased_in == 2
        assert taps.record.before is None and "has gone back" in await notes(world)
        await finished(world, await taps.add(self.paths))
        assert taps.checker.versions[-1].erased == set(self.riders)
        await asyncio.sleep(40)
        assert (await state_of(world)).erasure is None
        assert not any("/undone/" in name for place in world.places for name in place.platter.files)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("disks", ["carried", "kept"])
def test_an_erasure_outlives_the_restore_of_an_earlier_backup_and_a_drop_does_not(disks, seed):
    async def story(world):
        await restore.play(disks)
        fit = await restore.taps.fit()
        restore.start()
        await restore.assert_gone(fit)

    (restore := Restore(seed)).world.run(story)


def test_nothing_passes_for_right_until_they_are_repeated():
    async def story(world):
        await restore.play()
        for place in world.places:
            place.platter.full = True
        restore.start()
        fit = await restore.taps.fit()
        await asyncio.sleep(30)
        (leader := world.leader).kill()
        leader.start()
        await asyncio.sleep(30)
        assert (await state_of(world)).erasure and not world.records[fit].pin
        assert (why := (await world.control.progress(fit)).failure) and why in await notes(world)
        for place in world.places:
            place.platter.full = False
        await users.until(world, lambda: world.records[fit].ended, 600)
        await restore.assert_gone(fit)

    (restore := Restore(0)).world.run(story)


def test_a_mistaken_erasure_is_undone_on_the_operators_word():
    async def story(world):
        await restore.play("meant")
        restore.start()
        await asyncio.sleep(150)
        assert (await finished(world, await restore.taps.fit())).layout.dataset.version == 1

    (restore := Restore(0)).world.run(story)


@scenario()
async def test_an_erasure_lists_the_files_that_the_ledger_does_not_know(world):
    await go_back_unseen_over(world, add, bookmarks=False)
    stray = min(on_disks(world)).partition("/")[0]
    await add(world)
    assert not (await state_of(world)).jobs_before_erasure
    await erase(world)
    assert (await state_of(world)).jobs_before_erasure == (stray,)
    await delete_job(world.control, stray)
    assert not (await state_of(world)).jobs_before_erasure


@pytest.mark.xfail(strict=True, reason="the erasure is confirmed before its record is on the disks")
def test_an_erasure_just_before_the_machines_stopped_is_repeated():
    async def story(world):
        await restore.play(stop_after_s=0)
        restore.start()
        await asyncio.sleep(60)
        await finished(world, await restore.taps.add(restore.paths))
        assert restore.taps.checker.versions[-1].erased == set(restore.riders)

    (restore := Restore(0)).world.run(story)
