"""Erasures that came after the backup, on machines that have kept their disks."""

import asyncio
from datetime import date

import pytest

from elastic_cp.errors import Stalled
from elastic_cp.protocol.access.backups import keep_files
from elastic_cp.protocol.access.datasets import delete_dataset
from elastic_cp.protocol.access.machine_removal import forget
from elastic_cp.protocol.access.windows import find_window
from elastic_cp.protocol.changes.removal import receipts
from elastic_cp.protocol.core import loss_consent
from elastic_cp.protocol.core.datasets import Change
from tests.simulation import users
from tests.simulation.checkers import rest
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished, scenario
from tests.simulation.stored_datasets import NAME, add, erase, on_disks, state_of
from tests.simulation.test_backups_beside_changes import contents, put_back
from tests.simulation.test_dataset_sums import OPTIONS, by_station, summed
from tests.simulation.test_dataset_upkeep import notes
from tests.simulation.test_going_back import Backup
from tests.simulation.test_operators_steps import go_back_unseen_over
from tests.simulation.world import World

NEW_DISKS = {"one new": 1, "all new": 4}


def receipts_on(place):
    return {name: data for name, data in contents(place).items() if "/erasures/" in name}


class Restore:
    def __init__(self, seed, machines=4):
        self.world = World(seed, machines, 1)
        self.taps = Taps(self.world)
        self.before = {}
        self.paths = sorted(self.taps.feed.files)[:4]
        self.riders = sorted({row.rider for row in self.taps.feed.files[self.paths[0]]})[:2]

    async def play(self, disks="carried", stop_after_s=10, then=None):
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
        if then:
            await then(self)
        await asyncio.sleep(stop_after_s)
        for at, place in enumerate(world.places):
            place.kill()
            self.before[place] = contents(place)
            if at < NEW_DISKS.get(disks, 0):
                put_back(place, saved[place])
            elif disks == "carried" or disks in NEW_DISKS:
                put_back(place, saved[place] | receipts_on(place))
            elif disks == "meant":
                put_back(place, saved[place] | contents(place) | {f"{record.id}/erasures/meant": b""})
        self.saved = saved
        backup.restore_ledger()
        world.datasets.records[NAME] = record
        taps.checker.go_back_to(record.version, self.riders)
        if disks == "kept":
            await loss_consent.give(world.control.registry, is_loss_known=True)

    def start(self):
        for place in self.world.places:
            place.start()

    async def reopen(self):
        await finished(self.world, await self.taps._submit((), {}, change=Change(dataset=NAME, reopens=True)))

    async def reopen_for(self, fit):
        """The version that the fit then reads. It must have waited for the word."""
        await asyncio.sleep(40)
        assert not self.world.records[fit].pin and "has gone back" in await notes(self.world)
        await self.reopen()
        return (await finished(self.world, fit)).layout.dataset.version

    async def assert_gone(self, fit):
        """The checker compares every version's rows, and every fit's, with its own."""
        world, taps = self.world, self.taps
        assert await self.reopen_for(fit) == 3 and taps.record.erased_in == 2 and taps.record.before is None
        await finished(world, await taps.add(self.paths))
        assert taps.checker.versions[-1].erased == set(self.riders)
        for job in set((await state_of(world)).jobs_before_erasure) - world.records.keys():
            await world.control.delete(job)  # The ledger has lost it, and `keep-files` kept its lists.
        await asyncio.sleep(40)
        assert (await state_of(world)).erasure is None
        assert [len(receipts_on(place)) for place in world.places] == [1] * 4 and not rest.litter(world)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("disks", ["carried", "kept", "one new"])
def test_an_erasure_outlives_the_restore_of_an_earlier_backup_and_a_drop_does_not(disks, seed):
    async def story(world):
        await restore.play(disks)
        fit = await restore.taps.fit()
        restore.start()
        await restore.assert_gone(fit)

    (restore := Restore(seed)).world.run(story)


@pytest.mark.parametrize("seed", range(4))
def test_a_word_that_comes_before_the_erasures_are_repeated_lets_no_rider_through(seed):
    async def story(world):
        await restore.play()
        fit = await restore.taps.fit()
        restore.start()
        await restore.reopen()
        assert (await finished(world, fit)).layout.dataset.version >= restore.taps.record.erased_in > 0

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
        assert (why := (await users.progress(world, fit)).failure) and why in await notes(world)
        for place in world.places:
            place.platter.full = False
        await users.until(world, lambda: restore.taps.record.erased_in, 600)
        await restore.assert_gone(fit)

    (restore := Restore(0)).world.run(story)


def test_a_mistaken_erasure_is_undone_on_the_operators_word():
    async def story(world):
        await restore.play("meant")
        restore.start()
        await asyncio.sleep(150)
        assert await restore.reopen_for(await restore.taps.fit()) == 2 and not restore.taps.record.erased_in

    (restore := Restore(0)).world.run(story)


def test_no_old_disk_has_an_undone_erasure_repeated_however_late_it_comes():
    async def story(world):
        await restore.play("meant")
        restore.start()
        await asyncio.sleep(60)
        await restore.reopen()
        await finished(world, await restore.taps.add(restore.paths))
        for place in world.places[:3]:
            place.kill()
            old = {name: data for name, data in restore.before[place].items() if "/erasures/" in name}
            put_back(place, contents(place) | old, is_marked=False)
            place.start()
            await asyncio.sleep(40)
        assert (await finished(world, await restore.taps.fit())).layout.dataset.version == 3
        assert not restore.taps.record.erased_in and all(len(receipts_on(own)) == 1 for own in world.places)

    (restore := Restore(0)).world.run(story)


@scenario()
async def test_an_erasure_lists_the_files_that_the_ledger_does_not_know(world):
    await go_back_unseen_over(world, add, bookmarks=False)
    stray = min(on_disks(world)).partition("/")[0]
    await add(world)
    assert not (await state_of(world)).jobs_before_erasure
    await erase(world)
    assert (await state_of(world)).jobs_before_erasure == (stray,)
    await world.control.delete(stray)
    assert not (await state_of(world)).jobs_before_erasure


def test_an_erasure_just_before_the_machines_stopped_is_repeated():
    async def story(world):
        await restore.play(stop_after_s=0)
        restore.start()
        await asyncio.sleep(60)
        await finished(world, await restore.taps.add(restore.paths))
        assert restore.taps.checker.versions[-1].erased == set(restore.riders)

    (restore := Restore(0)).world.run(story)


@pytest.mark.parametrize("holders_are_lost", [False, True])
def test_stubs_tell_of_a_large_receipt_that_only_a_few_machines_have(holders_are_lost):
    async def story(world):
        await restore.play()
        holders = [place for place in world.places if any(receipts_on(place).values())]
        assert len(holders) == 2 and all(map(receipts_on, world.places))
        for place in holders if holders_are_lost else ():
            put_back(place, {name: own for name, own in contents(place).items() if "/erasures/" not in name})
        fit = await restore.taps.fit()
        restore.start()
        if not holders_are_lost:
            return await restore.assert_gone(fit)
        await asyncio.sleep(40)
        assert "dataset reopen taps" in await notes(world) and not world.records[fit].pin

    restore = Restore(0)
    restore.world.limits += [(receipts, "LEAST_COPIES", 2), (receipts, "BYTES_OF_COPIES", 0)]
    restore.world.run(story)


async def delete(restore):
    salt = restore.taps.record.salt
    await delete_dataset(restore.world.control, NAME)
    await asyncio.sleep(40)
    assert not any(salt in data for place in restore.world.places for data in contents(place).values())


def test_an_erasure_outlives_the_deletion_of_its_dataset():
    async def story(world):
        await restore.play(then=delete)
        fit = await restore.taps.fit()
        restore.start()
        await restore.assert_gone(fit)

    (restore := Restore(0)).world.run(story)


async def begin_again(restore):
    await delete(restore)
    await finished(restore.world, await restore.taps.add(restore.paths[:2]))
    await finished(restore.world, await restore.taps.erase(restore.riders))


@pytest.mark.parametrize(
    ("disks", "then", "word"),
    [("all new", None, "erase"), ("all new", None, "reopen"), ("carried", begin_again, "reopen")],
)
def test_where_the_disks_cannot_tell_no_fit_begins_until_the_operator_does(disks, then, word):
    async def story(world):
        await restore.play(disks, then=then)
        fit = await (taps := restore.taps).fit()
        restore.start()
        await asyncio.sleep(40)
        (leader := world.leader).kill()
        leader.start()
        await asyncio.sleep(40)
        assert (await state_of(world)).erasure and not world.records[fit].pin
        assert "dataset reopen taps" in (why := (await users.progress(world, fit)).failure)
        assert why in await notes(world)
        for rider in restore.riders if word == "erase" else ():  # No erasure tells that it is the last.
            await finished(world, await taps.erase([rider]))
            await asyncio.sleep(40)
            assert not world.records[fit].pin
        await restore.reopen()
        assert (await finished(world, fit)).layout.dataset.version == taps.record.version
        await asyncio.sleep(40)
        assert not (await state_of(world)).erasure and not await notes(world)

    (restore := Restore(0)).world.run(story)


@pytest.mark.parametrize("case", ["empty", "empty, restored twice", "forgotten", "empty beside a kept disk"])
def test_a_machine_that_starts_empty_or_is_forgotten_does_not_vouch_for_the_erasures(case):
    """The first two machines had the receipts. The third was off during the erasures."""

    async def story(world):
        await restore.play()
        (first, second, third), taps = world.places, restore.taps
        # The script of an earlier release marks a new disk, and that mark must still be swept.
        new_disk = restore.saved[first] | {f"{taps.record.id}/erasures/new-disk": b""}
        put_back(first, {} if "kept" in case else new_disk)
        put_back(second, {})
        put_back(third, {} if case in ("empty", "empty, restored twice") else restore.saved[third])
        backup, record = Backup(world), taps.record
        for place in (first, third) if case == "forgotten" else world.places:
            place.start()
        await asyncio.sleep(40)
        if case == "forgotten":
            await forget(world.control, second.machine)
        if "twice" in case:
            for place in world.places:
                place.kill()
            put_back(first, new_disk)
            backup.restore_ledger()
            world.datasets.records[NAME] = record
            await loss_consent.give(world.control.registry, is_loss_known=True)
            restore.start()
        fit = await taps.fit()
        await asyncio.sleep(40)
        (leader := world.leader).kill()
        leader.start()
        await asyncio.sleep(40)
        assert not world.records[fit].pin and "dataset reopen taps" in await notes(world)
        await finished(world, await taps.erase(restore.riders))
        await restore.reopen()
        assert (await finished(world, fit)).layout.dataset.version == taps.record.version
        await asyncio.sleep(40)
        assert not any("new-disk" in name for place in world.places for name in receipts_on(place))

    (restore := Restore(0, machines=3)).world.run(story)


def test_two_empty_disks_beside_two_old_ones_raise_a_doubt():
    async def story(world):
        await restore.play()
        for at, place in enumerate(world.places):
            put_back(place, restore.saved[place] if at < 2 else {})
        fit = await restore.taps.fit()
        restore.start()
        await asyncio.sleep(40)
        return world.records[fit].pin

    restore = Restore(0)
    assert not restore.world.run(story)


def test_the_outage_of_a_machine_that_joined_after_the_restore_raises_no_doubt():
    async def story(world):
        await restore.play()
        put_back(world.places[1], {})
        restore.start()
        await restore.reopen_for(await restore.taps.fit())
        (late := world.add_place("late")).start()
        await asyncio.sleep(40)
        late.kill()
        await asyncio.sleep(40)
        fit = await restore.taps.fit()
        await asyncio.sleep(40)
        assert world.records[fit].pin and "dataset reopen" not in await notes(world)

    (restore := Restore(0, machines=2)).world.run(story)


def test_a_small_dataset_is_reopened_beside_machines_that_have_nothing_of_it():
    async def story(world):
        await users.assembled(world)
        await finished(world, await restore.taps.add(restore.paths[:1]))
        for number in range(8):
            world.add_place(f"late{number}").start()
        await asyncio.sleep(20)
        for place in world.places:
            place.kill()
            put_back(place, contents(place))
        assert sum(not any("dataset-" in name for name in contents(own)) for own in world.places) >= 2
        restore.start()
        await asyncio.sleep(40)
        assert restore.taps.record.restored_in
        await restore.reopen_for(await restore.taps.fit())

    (restore := Restore(0, machines=3)).world.run(story)


@pytest.mark.parametrize("case", ["one empty", "one new beside unrestored ones"])
def test_one_lost_disk_hides_no_erasure(case):
    async def story(world):
        await restore.play("one new")
        first, *others = world.places
        if case == "one empty":
            put_back(first, {})
        else:
            for place in others:
                put_back(place, restore.saved[place] | receipts_on(place), is_marked=False)
            put_back(others[0], contents(others[0]))
        fit = await restore.taps.fit()
        restore.start()
        await restore.assert_gone(fit)

    (restore := Restore(0)).world.run(story)


@pytest.mark.parametrize("disks", ["all new", "carried"])
def test_who_reads_without_a_job_gets_no_erased_rider_either(disks):
    async def story(world):
        await restore.play(disks)
        restore.start()
        for read in (summed(world), find_window(world.control, NAME, OPTIONS)):
            with pytest.raises(Stalled, match="dataset reopen taps"):
                await read
        if disks == "all new":
            await finished(world, await restore.taps.erase(restore.riders))
        await restore.reopen()
        sums = await summed(world)
        assert (last := restore.taps.checker.versions[-1]).erased and sums == by_station(last)

    (restore := Restore(0)).world.run(story)


def test_disks_that_are_replaced_after_a_deletion_get_its_receipt():
    async def replace_disks(restore):
        await delete(restore)
        await finished(restore.world, await restore.taps.add(restore.paths[:2]))
        for place in restore.world.places[1:]:
            place.kill()
            put_back(place, {})
            place.start()
            await asyncio.sleep(60)

    async def story(world):
        await restore.play("one new", then=replace_disks)
        fit = await restore.taps.fit()
        restore.start()
        assert await restore.reopen_for(fit) == 3 and restore.taps.record.erased_in == 2
        assert restore.taps.checker.versions[-1].erased == set(restore.riders)

    (restore := Restore(0, machines=3)).world.run(story)


def test_an_erasure_is_not_confirmed_without_its_receipt():
    async def story(world):
        await users.assembled(world)
        await finished(world, await (taps := restore.taps).add(restore.paths[:1]))
        job = await taps.erase(restore.riders)
        await world.when(lambda _: taps.record.erased_in, lambda _: fill(True))
        await asyncio.sleep(20)
        assert world.records[job].state == "stalled" and "receipt" in world.records[job].reason
        fill(False)
        await finished(world, job)
        assert sum(bool(receipts_on(place)) for place in world.places) >= 2

    def fill(is_full):
        for place in restore.world.places:
            place.platter.full = is_full

    (restore := Restore(0)).world.run(story)
