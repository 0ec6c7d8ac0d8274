"""Backups of running machines, taken one by one while a dataset changes, and restored in another world."""

import asyncio
import secrets
from collections import Counter
from datetime import date

import pytest

from elastic_cp.errors import ElasticError
from elastic_cp.model.problem import Settings
from elastic_cp.protocol.access.backups import keep_files
from elastic_cp.protocol.access.datasets import dataset_states
from elastic_cp.protocol.changes.removal.undone import REPEATS_NOTE
from elastic_cp.protocol.core.datasets import Change
from elastic_cp.protocol.core.records import Spec
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.source import InputOptions
from tests.simulation import users
from tests.simulation.checkers import rest
from tests.simulation.checkers.datasets import version_files
from tests.simulation.dataset_users import Taps, stored_rows
from tests.simulation.scenarios import finished, followers, holders, scenario
from tests.simulation.stored_datasets import NAME, add, erase, held_by, names_of, record_of, state_of
from tests.simulation.test_dataset_upkeep import notes
from tests.simulation.world import World

MACHINES = 6


def put_back(place, files, *, is_marked=True):
    """As the manual's script does."""
    marks = {f"{name.split('/')[0]}/restored/mark": b"" for name in files if name.startswith("dataset-")}
    place.platter.become({})
    for name, data in (files | marks if is_marked else files).items():
        place.platter.sync(place.platter.put(name, data))


def contents(place):
    return {name: file.data for name, file in place.platter.files.items()}


def changing(**what):
    change = Change(dataset=NAME, **what)
    return Spec(inputs=(), options=InputOptions.for_new_job({}), settings=Settings(rank=1), change=change)


class Backup:
    unrestored = ()

    def __init__(self, seed, *, is_new=False, ledger_last=False):
        self.disks, self.versions = {}, {}
        self._taps = Taps(world := World(seed, MACHINES))
        self._paths, self._draw = list(self._taps.feed.files), world.random("backup")
        self._added = 0
        world.run(lambda world: self._take(world, is_new, ledger_last))

    async def _take(self, world, is_new, ledger_last):
        await users.assembled(world)
        if not is_new:
            await self._change(world, "add")
        await keep_files(world.control)
        order = self._draw.sample(world.places, MACHINES)
        order.insert(MACHINES if ledger_last else self._draw.randrange(MACHINES + 1), None)
        for place in order:
            if not ledger_last:
                await self._change(world, self._draw.choice(["add", "add", "drop", "erase", "repair", ""]))
            elif place is None:
                await self._change(world, "add")
                await self._change(world, "erase")
            await asyncio.sleep(self._draw.choice([0, 10]))
            if place:
                self.disks[place.id] = contents(place)
                self._erased = self._taps.checker.versions[-1].erased
            else:
                self.ledger = {key: each.value for key, each in world.ledger.entries.items()}

    async def _change(self, world, kind):
        taps, draw = self._taps, self._draw
        if kind == "add":
            self._added += 2
            await finished(world, await taps.add(self._paths[: self._added]))
        elif kind == "drop" and self._added:
            await finished(world, await taps.drop(date(2025, 3, draw.randrange(4, 7))))
        elif kind == "erase" and self._added:
            await finished(world, await taps.erase([draw.choice(taps.feed.files[self._paths[0]]).rider]))
        elif kind == "repair":
            (wiped := draw.choice(world.places)).kill()
            wiped.platter.become({})
            wiped.start()
            await asyncio.sleep(20)
        if taps.record:
            self.versions[taps.record.version] = version_files(taps.record).keys(), taps.record.rows_by_day

    def restore(self, story, *, late=(), after_s=60):
        world = World(0, MACHINES)

        def wrote(record):
            world.datasets.records[record.name] = self._restored[record.version] = record

        world.datasets.wrote, self._restored = wrote, {}
        world.datasets.deleting = lambda _: None
        for key, value in self.ledger.items():
            if not key.startswith("jobs/"):
                world.ledger.swap(key, 0, value, world.client)
        for place in world.places:
            put_back(place, self.disks[place.id], is_marked=place.id not in self.unrestored)

        async def whole(world):
            secrets.token_hex(1 << 20)  # Or a write could draw the token of one in the backup's world.
            for node in late:
                world.place(node).kill()
            await asyncio.sleep(after_s)
            await story(world)

        world.run(whole)

    def _rows_of(self, version):
        """Less the riders whose erasure was confirmed before the last machine's backup."""
        rows = (row for *_, row in self._taps.checker.versions[version].rows if row.rider not in self._erased)
        return Counter((row.rider, row.station, str(row.time.date())) for row in rows)

    async def check(self, world):
        record = world.datasets.records.get(NAME)
        if record and record.exists:
            restored = record
            if (job := world.records.get(record.changes[-1].job)) and REPEATS_NOTE in job.spec.notes:
                restored = self._restored[record.version - 1]
            lacked = self._erased - self._taps.checker.versions[restored.version].erased
            assert (restored is not record) == bool(lacked)
            stored = (stored_rows(world, record, own, with_cancelled=False) for own in record.tile_files)
            rows = Counter((rider, stop, str(day)) for own in stored for rider, stop, day in own)
            assert rows == self._rows_of(restored.version)
            assert record.rows_by_day == Counter(
                day_of(date.fromisoformat(day)) for *_, day in rows.elements()
            )
            assert (version_files(restored).keys(), restored.rows_by_day) == self.versions[restored.version]
            assert not rest.lost(world, version_files(record))
            state = await state_of(world)
            assert (state.copies.fewest, state.keeps_files) == (3, False)
            assert f"has gone back to version {restored.version}" in await notes(world)
            assert state.erasure, "none is complete before the operator's word"
            await finished(world, await world.control.submit(changing(reopens=True)))
            await asyncio.sleep(30)
            assert (await state_of(world)).erasure is None and "taps has gone back" not in await notes(world)
        return record and record.exists


@pytest.mark.parametrize("seed", range(12))
def test_a_restore_has_a_whole_confirmed_version_in_whatever_order_the_backups_were_taken(seed):
    async def story(world):
        assert await backup.check(world) or is_new

    (backup := Backup(seed, is_new=(is_new := seed % 3 == 0))).restore(story)


@pytest.mark.parametrize("late", [(), ("m0.0", "m2.0", "m5.0")])
def test_a_log_that_is_later_than_every_disk_goes_back_to_the_version_that_was_kept(late):
    async def story(world):
        for node in late:
            world.place(node).start()
        await asyncio.sleep(60)
        assert record_of(world).version == 1 and await backup.check(world)

    (backup := Backup(0, ledger_last=True)).restore(story, late=late)


def test_a_drop_that_is_given_as_the_restored_machines_start_holds_and_leaves_the_dataset_whole():
    async def story(world):
        spec = changing(before=(monday := date(2025, 3, 3)))
        await finished(world, await world.control.submit(spec))
        await asyncio.sleep(60)
        assert record_of(world).before == monday and not rest.lost(world, version_files(record_of(world)))

    Backup(1, ledger_last=True).restore(story, after_s=0)  # Seed 0 would draw the same job id in both worlds.


def test_a_dataset_that_only_the_log_has_is_not_restored_and_status_says_so():
    async def story(world):
        assert await dataset_states(world.control) == []
        assert await notes(world) == (
            "the restored backup has no dataset taps; if it should exist, add its files again"
        )

    Backup(0, is_new=True, ledger_last=True).restore(story)


@scenario()
async def test_a_dataset_that_begins_during_a_backup_keeps_its_files(world):
    await keep_files(world.control)
    await add(world)
    before = {place: held_by(place) for place in world.places}
    await erase(world)
    await asyncio.sleep(60)
    assert all(held <= held_by(place) for place, held in before.items())
    assert (await state_of(world)).keeps_files
    await keep_files(world.control, undo=True)


@scenario(machines=3)
async def test_one_restored_machine_is_no_rollback_and_ends_no_backup(world):
    await add(world)
    await asyncio.sleep(10)
    backups = {place: contents(place) for place in world.places}
    await erase(world)
    await asyncio.sleep(10)
    await keep_files(world.control)
    for place in world.places:
        place.kill()
        put_back(place, backups[place])
        place.start()
        await asyncio.sleep(30)
        assert ((state := await state_of(world)).restored_in, state.keeps_files) == (None, True)
    await keep_files(world.control, undo=True)


@scenario(machines=9)
async def test_keep_files_fails_while_a_dataset_lacks_files_and_lets_no_backup_begin(world):
    def marks():
        return sum(any("/kept/" in name for name in place.platter.files) for place in world.places)

    await add(world)
    held = (holders(world, name) for name in sorted(names_of(world)))
    for place in (lost := next(each for each in held if {*each} <= {*followers(world)})):
        place.kill()
    await asyncio.sleep(10)
    with pytest.raises(ElasticError, match="would not be whole: dataset taps has files that are on no"):
        await keep_files(world.control)
    assert marks() == 0
    for place in lost:
        place.start()
    await asyncio.sleep(5)
    await keep_files(world.control)
    assert marks() == 9
    await keep_files(world.control, undo=True)
    await users.until(world, lambda: not marks(), 15)
