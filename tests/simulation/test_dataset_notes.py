"""Recognizing a dataset's files, and what goes on when its notes are lost or it is deleted."""

import asyncio
import cProfile
from datetime import date

import numpy as np

from elastic_cp.errors import InputError
from elastic_cp.model.problem import Settings
from elastic_cp.protocol.access.datasets import delete_dataset
from elastic_cp.protocol.access.erased_filter import without_erased
from elastic_cp.protocol.changes.add import file_order, identity
from elastic_cp.protocol.changes.notes import Added
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.records import Source, Spec
from elastic_cp.protocol.listing.reads import fault_text
from elastic_cp.protocol.load.reader import Reader
from elastic_cp.tensor.factor_files import EarlierRows
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import InputFile, InputOptions
from tests.simulation import users
from tests.simulation.scenarios import finished
from tests.simulation.stored_datasets import NAME
from tests.simulation.test_datasets import play


def test_erasures_and_drops_go_on_without_the_notes_and_hold_when_those_are_back():
    async def story(world, taps):
        await asyncio.sleep(10)
        paths, copies = list(taps.feed.files), world.written[taps.record.notes.name]
        for file in copies:
            file.damaged = True
        for row in taps.feed.files[paths[-1]][:2]:
            await finished(world, await taps.erase([row.rider]), 200)
        await finished(world, await taps.drop(date(2025, 3, 5)), 200)
        job = await taps.add(paths)
        await asyncio.sleep(20)
        assert world.records[job].state == "stalled"
        copies[0].damaged = False  # As from a backup.
        await finished(world, job, 300)
        assert taps.record.addendum is None

    play(story)


def test_a_warm_start_lacks_a_rider_who_was_erased_while_the_notes_were_away():
    async def story(world, taps):
        await asyncio.sleep(10)
        copies, riders = (
            world.written[taps.record.notes.name],
            sorted({row.rider for row in first_rows(taps)})[:2],
        )
        for file in copies:
            file.damaged = True
        await finished(world, await taps.erase(riders[:1]), 200)
        for file in copies:
            file.damaged = False
        rows = {"rider": EarlierRows(Labels.from_strings(list(map(str, riders))), np.ones((2, 1)))}
        spec = Spec(inputs=(), options=InputOptions(), settings=Settings(rank=1))
        _, sent, _ = await without_erased(world.control, taps.record, spec, rows, None)
        assert taps.record.addendum and sent["rider"].labels.to_list() == [str(riders[1])]

    def first_rows(taps):
        return next(iter(taps.feed.files.values()))

    play(story)


def test_an_add_stalls_and_changes_nothing_while_every_copy_of_the_notes_is_lost():
    """Only the notes tell who was erased."""

    async def story(world, taps):
        await asyncio.sleep(10)
        for file in world.written[taps.record.notes.name]:
            file.damaged = True
        version, job = taps.record.version, await taps.add(list(taps.feed.files))
        await asyncio.sleep(120)
        assert world.records[job].state == "stalled" and "notes" in world.records[job].reason
        assert taps.record.version == version
        world.written[taps.record.notes.name][0].damaged = False
        await users.until(world, lambda: world.records[job].state != "stalled", 60)
        await finished(world, job)

    play(story)


def test_a_fit_that_was_accepted_outlives_its_dataset():
    async def story(world, taps):
        job = await taps.fit()
        await delete_dataset(world.control, NAME)
        assert (await finished(world, job)).state == "converged"

    play(story)


def test_an_add_compares_touched_files_though_a_machine_cannot_read_them(plant, monkeypatch):
    async def story(world, taps):
        monkeypatch.setattr(identity, "_is_touched", lambda *_: True)
        faulty = []

        @plant(Reader, "_stored")
        def fail_on_one_machine(read, reader, source, on_step):
            faulty.append(machine := reader._host.me.machine)
            if machine == faulty[0]:
                raise Refused("unseen", fault_text(InputError(f"{source.file.path}: I/O error"), machine))
            return read(reader, source, on_step)

        assert (await finished(world, await taps.add(list(taps.feed.files)))).changed.files_passed_over == 3
        assert len(set(faulty)) > 1

    play(story)


def calls_after_a_move(count):
    """So many hourly files have moved, and as many are new."""

    def file(root, hour):
        path = f"/{root}/{hour // 24:03}/{hour % 24:02}/taps.csv"
        return InputFile(path=path, size=1, mtime_ns=0, fingerprint=str(hour), pieces=1, rows=1)

    added = [Added(file("old", hour), str(hour), file("old", hour).path) for hour in range(count)]
    sources = [Source(file("new", hour)) for hour in range(2 * count)]
    with cProfile.Profile() as profile:
        listing = identity._Listing("taps", added, sources, ())
        digests = {own.file.path: own.file.fingerprint for own in listing.to_hash()[0]}
        listing.pair(listing.copies(digests, {}))
        moved = identity.relocated(added, listing.recognized(digests, {}))
        assert file_order.ranks(moved).tolist() == list(range(count))
    assert [own.file for own in moved] == [file("new", hour) for hour in range(count)]
    return sum(own.callcount for own in profile.getstats())


def test_the_work_of_ordering_grows_only_as_the_files_do():
    assert calls_after_a_move(1600) < 5 * calls_after_a_move(400)
