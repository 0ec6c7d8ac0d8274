"""Jobs on one window share what is opened. The world's checkers compare each job's entries with the feed."""

import asyncio
from datetime import date

import pytest

from elastic_cp.protocol.jobs import upkeep
from elastic_cp.protocol.load import opener
from elastic_cp.protocol.windows import shared
from tests.simulation.scenarios import finished
from tests.simulation.stored_datasets import state_of
from tests.simulation.test_datasets import play


@pytest.fixture
def opened(monkeypatch):
    requests, open_block = [], opener.open_block
    monkeypatch.setattr(opener, "open_block", lambda *given: requests.append(given[-1]) or open_block(*given))
    return requests


async def openings(world, opened, *fits):
    """For each block."""
    before = len(opened)
    records = [await finished(world, job) for job in [await fit for fit in fits]]
    return (len(opened) - before) / records[0].layout.grid.blocks


def test_a_window_is_opened_once_until_its_rows_change(opened):
    async def story(world, taps):
        assert await openings(world, opened, taps.fit(), taps.fit(), taps.fit()) == 1
        assert await openings(world, opened, taps.fit(since=date(2025, 3, 4))) == 1
        assert await openings(world, opened, taps.fit()) == 0
        await finished(world, await taps.add(list(taps.feed.files)))
        assert await openings(world, opened, taps.fit()) == 1

    play(story)


def test_a_window_outlasts_the_sweeps_that_follow_an_add(opened):
    async def story(world, taps):
        assert await openings(world, opened, taps.fit()) == 1
        await asyncio.sleep(2 * upkeep.AUDIT_EVERY_S)
        assert await openings(world, opened, taps.fit()) == 0

    play(story)


def test_no_window_outlasts_an_erasure(opened, monkeypatch):
    async def story(world, taps):
        await openings(world, opened, taps.fit())
        assert all(each._kept for each in tables)
        await finished(world, await taps.erase([next(iter(taps.feed.files.values()))[0].rider]))
        while (await state_of(world)).erasure:
            await asyncio.sleep(1)
        assert not any(each._kept for each in tables)

    tables, get = [], shared.SharedWindows.get
    monkeypatch.setattr(shared.SharedWindows, "get", lambda own, *more: tables.append(own) or get(own, *more))
    play(story)


def test_windows_give_way_when_memory_runs_short(opened, monkeypatch):
    async def story(world, taps):
        await openings(world, opened, taps.fit())
        with monkeypatch.context() as short:
            short.setattr(shared, "SHARE_IN_USE", 0)
            await asyncio.sleep(2 * shared.LOOK_EVERY_S)
        assert await openings(world, opened, taps.fit()) == 1

    play(story)


def test_a_job_on_one_day_is_as_large_as_that_day():
    async def story(world, taps):
        record = await finished(world, await taps.fit(since=date(2025, 3, 4), until=date(2025, 3, 4)))
        sources = (await world.control.inputs(record)).sources
        kept = record.layout.problem.totals.nnz + record.layout.repeats
        assert kept <= sum(own.file.rows for own in sources) <= kept + len(sources) < taps.record.rows

    play(story)
