"""A refresh with a key waits for no disk until its commit, not even with its small files."""

import asyncio
from datetime import date

from elastic_cp.protocol.changes import head_start
from elastic_cp.protocol.storage.store import Store
from tests.simulation.feeds import feeds
from tests.simulation.test_head_start import play, refreshed
from tests.simulation.test_rounds import counted

SINCE = date(2025, 3, 3)


def with_cancelled_rows(taps):
    return taps.record.lost_files and any(own.cancelled for own in taps.record.tile_files)


def test_it_trains_before_any_new_file_is_saved_and_asks_for_no_list(plant):
    async def story(world, taps):
        counts = counted(world)

        @plant(Store, "_write")
        async def after_the_first_pass(write, store, name, data):
            while name.startswith(taps.record.id) and not counts["Stage"]:
                await asyncio.sleep(0.05)
            await write(store, name, data)

        assert (await refreshed(world, taps, SINCE)).epoch == 1
        assert with_cancelled_rows(taps) and not counts["SaveCancelled"]

    play(story, feeds(reverts=False)[1])


def test_a_file_is_read_from_memory_while_only_other_machines_have_it(plant):
    @plant(head_start, "give")
    async def no_head_start(*_):
        pass

    @plant(Store, "_write")
    async def own_disk_last(write, store, name, data):
        await asyncio.sleep(2.0 * (name in store.late.unsaved))
        await write(store, name, data)

    async def story(world, taps):
        world.wires.delays.append(lambda flight: flight.kind == "OpenWindow" and 0.5)
        assert (await refreshed(world, taps, SINCE)).epoch == 1 and with_cancelled_rows(taps)

    play(story, feeds(reverts=False)[1])
