"""A file that is written to while it is read is never fitted as a mixture."""

from unittest import mock

import pytest

from elastic_cp.protocol.load import notes
from elastic_cp.tensor.input import batch_reader, stamps
from elastic_cp.tensor.source import Batch
from tests.simulation import inputs, users
from tests.simulation.scenarios import (
    finished,
    followers,
    play,
    reply,
    request,
)
from tests.simulation.world import World

ALL = range(inputs.FILE_COUNT)


@pytest.mark.parametrize(("changes", "readings"), [(0, 1), (1, 2), (100, 3)])
def test_input_that_is_written_to_behind_its_time_is_read_again(changes, readings, monkeypatch):
    """The last case is a file system whose change times never stand still."""
    epochs = set()
    monkeypatch.setattr(stamps, "stamp", lambda path: (1, 1, min(len(epochs), changes)))

    def note_reading(seen):
        if reply("Shuffle")(seen):
            assert not any(order.start for order in seen.detail.request.orders)
            epochs.add(seen.detail.request.epoch)

    async def story(world):
        world.watchers.append(note_reading)
        await finished(world, await users.submit(world))
        assert len(epochs) == readings

    play(story, World(0, 4, 1))


@pytest.mark.parametrize("column", ["values", 0, 1])
@pytest.mark.parametrize("is_put_back", [False, True])
def test_a_third_reading_of_input_that_is_written_to_is_not_fitted(column, is_put_back, monkeypatch):
    """If the change is put back, the file ends as it began, and only the rows that were read show it."""
    shuffles, asked = [], []
    monkeypatch.setattr(stamps, "stamp", lambda path: (1, 1, len(shuffles)))

    def note(seen):
        if reply("Shuffle")(seen):
            shuffles.append(seen.detail.request.epoch)
        elif request("FindRewritten")(seen):
            asked.append(seen.detail.request.epoch)

    def read_piece(*arguments):
        is_changed = len(set(asked)) == (2 if is_put_back else 3)
        for batch in as_stored(*arguments):
            labels = [each[::-1] if mode == column else each for mode, each in enumerate(batch.labels)]
            yield Batch(labels, batch.values + (column == "values")) if is_changed else batch

    async def story(world):
        nonlocal as_stored
        world.watchers.append(note)
        as_stored = batch_reader.read_piece
        with mock.patch.object(batch_reader, "read_piece", read_piece):
            job = await users.submit(world)
            await users.until(world, lambda: world.records[job].ended)
        record = world.records[job]
        assert record.bad_input and "keeps changing" in record.reason and not record.layout
        await world.control.delete(job)

    as_stored = None
    play(story, World(0, 4, 1))


def test_a_rewrite_is_noticed_although_its_reader_was_lost(monkeypatch):
    writes = []
    monkeypatch.setattr(stamps, "stamp", lambda path: (1, 1, len(writes) * ("day-0" in path)))

    async def story(world):
        await users.assembled(world)
        reader, *others = followers(world)
        world.input_holders = [[reader.machine], *[[others[0].machine]] * 3]
        job = await users.submit(world)
        await world.when(request("FindRewritten", at=reader), lambda _: writes.append(reader.kill()))
        reader.start()
        return (await finished(world, job)).rereads

    assert World(0, 4, 1).run(story)


@pytest.mark.parametrize("moment", ["Shuffle", "FindRewritten"])
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("later", "rereads"), [((1, 1, 1), 0), ((1, 1, 2), 1), (None, 0)], ids=["same", "rewritten", "unreadable"]
)
def test_a_lost_readers_rows_are_kept_unless_their_files_changed(moment, seed, later, rereads, monkeypatch):
    """Nodes note nothing that outlasts the loss, as if the lost one had read all."""
    losses = []
    monkeypatch.setattr(stamps, "stamp", lambda path: later if losses else (1, 1, 1))

    async def without_notes(*_):
        return None

    monkeypatch.setattr(notes, "find_rewritten", without_notes)

    async def story(world):
        await users.assembled(world)
        reader = followers(world)[0]
        job = await users.submit(world)
        seen = reply(moment) if moment == "Shuffle" else request(moment, at=reader)
        await world.when(seen, lambda _: losses.append(reader.kill()))
        return (await finished(world, job)).rereads

    assert World(seed, 4, 1).run(story) == rereads


def test_a_rewrite_is_noticed_although_one_of_two_holders_was_lost_for_good(monkeypatch):
    losses = []
    monkeypatch.setattr(stamps, "stamp", lambda path: (1, 1, len(losses)))

    async def without_notes(*_):
        return None

    monkeypatch.setattr(notes, "find_rewritten", without_notes)

    async def story(world):
        await users.assembled(world)
        reader, other, *_ = followers(world)
        world.input_holders = [[reader.machine, other.machine]] * inputs.FILE_COUNT
        job = await users.submit(world)
        await world.when(request("FindRewritten", at=reader), lambda _: losses.append(reader.kill()))
        return (await finished(world, job)).rereads

    assert World(0, 4, 1).run(story)


def test_a_rewrite_is_noticed_although_its_reader_was_lost_in_the_third_reading(monkeypatch):
    writes = set()
    monkeypatch.setattr(stamps, "stamp", lambda path: (1, 1, min(len(writes), 3) * ("day-0" in path)))

    async def story(world):
        await users.assembled(world)
        reader, *others = followers(world)
        world.input_holders = [[reader.machine], *[[others[0].machine]] * 3]

        def is_third(seen):
            if request("FindRewritten", at=reader)(seen):
                writes.add(seen.detail.request.epoch)
            return len(writes) == 3

        job = await users.submit(world)
        await world.when(is_third, lambda _: reader.kill())
        reader.start()
        return (await finished(world, job)).rereads

    assert World(0, 4, 1).run(story) == 3


@pytest.mark.parametrize(("later", "rereads"), [((1, 1, 1), 0), ((1, 1, 2), 1), (None, 1)])
def test_new_machines_judge_a_shared_folder_once_those_that_listed_it_are_gone(later, rereads, monkeypatch):
    losses = []
    monkeypatch.setattr(stamps, "stamp", lambda path: later if losses else (1, 1, 1))

    async def without_notes(*_):
        return None

    monkeypatch.setattr(notes, "find_rewritten", without_notes)

    def replace_the_followers(world):
        for place in followers(world):
            losses.append(place.kill())
            world.add_place(f"new-{place.machine}").start()

    async def story(world):
        await users.assembled(world)
        job = await users.submit(world)
        await world.when(request("FindRewritten"), lambda _: replace_the_followers(world))
        return (await finished(world, job)).rereads

    assert World(0, 4, 1).run(story) == rereads
