"""The files with the hashes of lost rows, under faults, in feeds that never revert a correction."""

import asyncio
from datetime import date

import pytest

from elastic_cp.protocol.changes import lost_files
from elastic_cp.protocol.core.datasets import Change
from tests.simulation import dataset_users, feeds
from tests.simulation.__main__ import run_seed
from tests.simulation.scenarios import finished
from tests.simulation.stored_datasets import NAME, state_of
from tests.simulation.test_datasets import STORIES, assert_caught, play, side_by_side


@pytest.fixture(autouse=True)
def steady_feeds(monkeypatch):
    monkeypatch.setattr(dataset_users, "feeds", lambda: feeds.feeds(reverts=False))


@pytest.mark.parametrize("story", STORIES)
def test_no_promise_is_broken(story):
    async def with_hashes(world, taps):
        assert taps.record.lost_files
        await story(world, taps)

    play(with_hashes, side_by_side())


@pytest.mark.parametrize("first", [0, 10])
def test_random_faults_break_no_promise(first):
    results = (run_seed(seed, datasets=True) for seed in range(first, first + 10))
    assert {seed: failure for seed, _, _, failure in results if failure} == {}


def test_hashes_that_outlast_their_rows_are_caught(monkeypatch):
    def keep_all(dataset, *_, **__):
        return lost_files.Sorted(list(dataset.lost_files), [])

    monkeypatch.setattr(lost_files, "sorted_out", keep_all)
    assert_caught("D4: .* still has the hash")


@pytest.mark.parametrize("way", ["erase", "unload"])
def test_hashes_without_a_sound_copy_hold_up_only_adds_and_go_with_an_erasure_or_an_unload(way):
    async def story(world, taps):
        await asyncio.sleep(10)
        paths, lost = list(taps.feed.files), max(taps.record.lost_files, key=lambda own: own.rows)
        for file in world.written[lost.file.name]:
            file.damaged = True
        await finished(world, await taps.fit())
        job = await taps.add(paths)
        await asyncio.sleep(150)
        assert f"dataset unload NAME --week {lost.monday}" in world.records[job].reason
        assert (await state_of(world)).copies.damaged_weeks == (lost.monday,)
        await world.control.cancel(job)
        if way == "erase":
            await finished(world, await taps.erase([taps.feed.files[paths[0]][0].rider]), 200)
        else:
            change = Change(dataset=NAME, unloads=date(2024, 1, 1))
            await finished(world, await taps._submit((), {}, change=change), 200)
        assert lost.file.name not in {own.file.name for own in taps.record.lost_files}
        # Adds now ask before they replace a row of those days, so this one has the answer.
        assert taps.record.unhashed_before > lost.last_day
        change = Change(dataset=NAME, settled_before=lost.monday)
        await finished(world, await taps._submit(tuple(paths), taps.feed.options, change=change), 200)

    play(story)
