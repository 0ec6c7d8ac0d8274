"""A fit that counts a dataset's cells has the right tensor, whichever step a fault strikes."""

import asyncio
import functools
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.protocol.core import placement
from elastic_cp.protocol.epochs import allocation
from elastic_cp.protocol.load import cell_counts, cell_steps
from elastic_cp.protocol.windows import scans, size_estimate
from elastic_cp.tensor.sums import cells as cell_tables
from tests.simulation import inputs, users
from tests.simulation.dataset_users import Taps
from tests.simulation.feeds import Feed, feeds
from tests.simulation.scenarios import finished, request, spoil_files
from tests.simulation.test_tiny_jobs import count
from tests.simulation.world import World

FAULTS = {"power": lambda seen: seen.place.lose_power(), "damage": spoil_files("damaged")}


class FeedOfEvents(Feed):
    """Its long column is the transaction, which no fit has as a mode."""

    @property
    def options(self):
        return {"modes": ("transaction", *inputs.MODES, "time"), "count_rows": True}


@functools.cache
def events():
    (folder := Path(inputs.top(), "events")).mkdir()
    files = {
        str(folder / Path(path).name): [row._replace(count=1) for row in rows]
        for path, rows in feeds()[0].files.items()
    }
    for path, rows in files.items():
        pq.write_table(pa.Table.from_pylist([row._asdict() for row in rows]), path)
    return FeedOfEvents(files, False, "")


def fitted(strike, seed=0, limits=()):
    """The job's record. The checkers hold its blocks and its sums against the rows."""
    taps, records = Taps(world := World(seed, 4, 1), events()), []
    world.limits += [(cell_steps, "ROWS_A_COUNTER", 0), *limits]

    async def whole(world):
        await users.assembled(world)
        await finished(world, await taps.add(list(taps.feed.files)))
        struck = strike(world)
        records.append(await finished(world, await taps.fit(), 300))
        assert struck.done()
        for place in (place for place in world.places if not place.process):
            place.start()
        await taps.see_through()

    world.run(whole)
    return records[0]


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("step", ["CountCells", "SumCells", "OpenCells", "Build", "Work"])
def test_a_fault_in_any_step_changes_no_count(step, fault):
    assert fitted(lambda world: world.when(request(step), FAULTS[fault])).layout.grid.is_counted


def test_rows_with_too_many_cells_are_shuffled():
    limits = [(scans, "FEW_CELLS", 1), (scans, "CELLS_A_ROW", 1)]
    assert not fitted(lambda world: world.when(request("Shuffle")), 1, limits).layout.grid.is_counted


def test_a_lost_block_is_counted_again_in_tables_that_keep_the_bound():
    """The second count may find other files together on a node."""

    def strike(world):
        def lower_the_bound(_):
            patch.setattr(cell_counts, "cells_worth_counting", lambda *_: 0)
            patch.setattr(cell_tables, "FEW_CELLS", 0)
            patch.setattr(cell_tables, "MOST_ADDED_CELLS", 0)
            for place in world.places:
                place.lose_power()
            for place in world.places:
                place.start()

        counts.append(count(world, "request", ("Rebuild",)))
        return world.when(request("Work"), lower_the_bound)

    counts = []
    with pytest.MonkeyPatch.context() as patch:
        assert fitted(strike, limits=[(cell_steps, "ROWS_A_COUNTER", 10**9)]).layout.grid.is_counted
    assert counts[0]


def play_among_many(story, cells=10**4):
    """On a mesh of twelve machines, where the rows make a large job and their cells a small one."""
    taps = Taps(world := World(0, 12, 1, width=3), events())
    world.limits += [(cell_steps, "WIDEST", 3), (cell_steps, "ROWS_A_COUNTER", 0)]

    def guess(_, __):
        return cells

    async def whole(world):
        await users.assembled(world)
        await finished(world, await taps.add(list(taps.feed.files)))
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(size_estimate, "guessed_cells", guess)
            patch.setattr(
                allocation.Claim, "nodes_by_rows", property(lambda own: 1 if own.is_counted else 99)
            )
            patch.setattr(allocation, "ROWS_A_NODE", 10**9)
            patch.setattr(allocation, "ROWS_PER_SMALLEST_BLOCK", 10**9)
            await story(world, taps)
        await taps.see_through()

    world.run(whole)


def test_questions_run_side_by_side_and_enlist_only_the_nodes_that_fit_them():
    async def story(world, taps):
        opened, counted = (count(world, "request", (kind,)) for kind in ("Open", "CountCells"))
        jobs = [await taps.fit(), await taps.fit()]
        one, other = [await finished(world, job) for job in jobs]
        assert (one.epoch, other.epoch, len(one.machines), len(other.machines)) == (1, 1, 4, 4)
        assert {place.machine for _, place in opened} <= {*one.machines, *other.machines}
        assert len({*one.machines, *other.machines}) == 8 < len(counted)

    play_among_many(story)


def test_a_table_is_dropped_at_once_or_else_when_its_time_is_up():
    def tables(world):
        nodes = (place.node for place in world.places if place.process)
        return sum(len(node._handlers[cell_counts.SumCells].__self__._tables) for node in nodes)

    async def story(world, taps):
        await finished(world, await taps.fit())
        assert not tables(world)
        struck = world.when(request("SumCells"), lambda _: world.leader.kill())
        await finished(world, await taps.fit())
        assert struck.done() and tables(world)
        await asyncio.sleep(cell_counts.HELD_S)
        assert not tables(world)
        next(place for place in world.places if not place.process).start()

    play_among_many(story)


@pytest.mark.parametrize("fault", ["lose_power", "kill", "pause", "cut"])
@pytest.mark.parametrize("step", ["CountCells", "SumCells"])
def test_a_question_outlasts_a_node_that_only_counts_for_it(step, fault):
    async def story(world, taps):
        def is_at_an_outsider(seen):
            used = {world.leader.machine, *world.records[job].machines}
            return request(step)(seen) and seen.place.machine not in used

        job = await taps.fit()
        place = (await world.when(is_at_an_outsider)).place
        others = [each for each in world.places if each not in (place, world.leader)]
        undo = world.wires.cut(others, [place]) if fault == "cut" else getattr(place, fault)()
        record = await finished(world, job, 30)
        assert record.layout.grid.is_counted and record.epoch > 1
        (undo or place.start)()

    play_among_many(story)


def test_a_question_with_far_more_cells_than_guessed_takes_its_share_again():
    async def story(world, taps):
        record = await finished(world, await taps.fit())
        assert (record.epoch, record.layout.grid.is_counted) == (2, True)

    play_among_many(story, cells=1)


def test_a_question_that_must_be_shuffled_after_all_gets_the_nodes_with_its_rows(monkeypatch):
    async def story(world, taps):
        monkeypatch.setattr(cell_counts, "cells_worth_counting", lambda *_: 0)
        record = await finished(world, await taps.fit())
        assert (record.layout.grid.is_counted, len(record.machines)) == (False, 12)
        assert not any(event.kind == "failure" for event in record.events)

    play_among_many(story)


def test_the_leader_calls_only_the_top_of_a_tree_to_find_a_questions_files():
    """A call to each holder would open a connection to each."""

    async def story(world, taps):
        callees = set()

        def note(flight):
            if (
                flight.kind == "ListFolders"
                and flight.caller.place is world.leader
                and flight.request.starts[0]
            ):
                callees.add(flight.callee)
            return 0.0

        listed = count(world, "request", ("ListFolders",))
        world.wires.delays.append(note)
        await finished(world, await taps.fit())
        assert len(callees) <= 3 < 8 < len({place for _, place in listed})

    play_among_many(story)


@pytest.mark.parametrize("fault", ["lose_power", "pause"])
def test_a_question_finds_its_files_past_a_node_that_fails_to_pass_the_listing_on(fault):
    async def story(world, taps):
        def is_at_an_outsider(seen):
            used = {world.leader.machine, *world.records[job].machines}
            return request("Forward")(seen) and len(used) > 1 and seen.place.machine not in used

        job = await taps.fit()
        place = (await world.when(is_at_an_outsider)).place
        undo = getattr(place, fault)()
        record = await finished(world, job, 60)
        assert record.layout.grid.is_counted
        assert not any("no live node has a copy" in event.text for event in record.events)
        (undo or place.start)()

    play_among_many(story)


def test_a_leader_that_can_be_spared_neither_counts_cells_nor_passes_them_on():
    async def story(world, taps):
        asked = count(world, "request", ("CountCells", "SumCells"))
        with mock.patch.object(placement, "NODES_A_SPARE", 12):
            await finished(world, await taps.fit())
        assert {place for _, place in asked} == set(world.places) - {world.leader}

    play_among_many(story)


def test_questions_at_once_are_counted_by_different_holders(monkeypatch):
    async def story(world, taps):
        monkeypatch.setattr(cell_steps, "ROWS_A_COUNTER", 10**9)
        monkeypatch.setattr(cell_steps, "COUNT_S", 1000)
        for job in [await taps.fit(), await taps.fit()]:
            await finished(world, job)
        assert len(chosen) == 2 and chosen[0] and chosen[0].isdisjoint(chosen[1])

    def noted(*arguments, choose=cell_steps._files_by_node):
        chosen.append(set(found := choose(*arguments)))
        return found

    chosen = []
    monkeypatch.setattr(cell_steps, "_files_by_node", noted)
    play_among_many(story)
