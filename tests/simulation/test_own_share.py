"""On many machines, a failure before the first step costs the lost block's work, and nobody else's."""

import asyncio
from collections import Counter

import pytest

from elastic_cp.model.search import samples
from elastic_cp.protocol.assignment import range_assignment
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.epochs import allocation
from elastic_cp.protocol.load import copies, grid_choice
from elastic_cp.protocol.search import stand_ins
from tests.simulation import test_datasets, users
from tests.simulation.by_slice import reassigning
from tests.simulation.scenarios import finished, followers, play, request, written
from tests.simulation.test_loading import requests
from tests.simulation.world import World

MACHINES = 8


def as_if_many(world, nodes_a_spare=4):
    world.limits += [
        (placement, "NODES_A_SPARE", nodes_a_spare),
        (allocation, "ROWS_PER_SMALLEST_BLOCK", 1),
        (allocation, "ROWS_A_NODE", 1),
        (range_assignment, "LEAST_ENTRIES", 1),
        (grid_choice, "FINE_BLOCK_ROWS", 1),
        (grid_choice, "FEW_NODES", 4),
        (range_assignment, "FEW_SLICES", 0.4),
    ]
    return world


@pytest.mark.parametrize("kind", ["OpenWindow", "Build", "RunTrial"])
def test_a_datasets_lost_block_is_opened_on_an_idle_node_and_no_other_again(kind, monkeypatch):
    monkeypatch.setattr(range_assignment, "LEAST_GAIN", 5)  # So few rows are never even.

    async def story(world, taps):
        opened, works = requests(world, "OpenWindow"), requests(world, "Work")
        struck = world.when(request(kind))
        job = await taps.fit()
        epoch = (await struck).detail.request.epoch.number
        lost = next(each.callee for each in opened if each.callee is not world.leader)
        lost.lose_power()
        record = await finished(world, job)
        assert record.epoch == epoch + 1 and record.layout.grid.blocks == MACHINES - 1
        assert set(Counter(each.callee for each in opened).values()) == {1} or kind == "OpenWindow"
        assert set(Counter(each.callee for each in works).values()) == {1}
        lost.start()

    test_datasets.play(story, as_if_many(World(0, MACHINES)))


def test_a_load_of_files_keeps_its_grid_and_a_spare_goes_before_the_leader():
    async def story(world):
        plans, works = requests(world, "Prepare"), requests(world, "Work")
        job = await users.submit(world)
        await world.when(request("Shuffle"))
        working = plans[0].request.destinations.values()
        (lost := next(each for each in followers(world) if each.member.address in working)).lose_power()
        await finished(world, job)
        assert len({each.request.form.grid for each in plans}) == 1
        assert len({each.callee for each in works} - {world.leader}) == len(working)
        lost.start()

    play(story, as_if_many(reassigning(World(0, MACHINES))))


def test_a_short_fit_does_not_pause_to_relieve_one_node_of_a_second_block():
    async def story(world):
        job = await users.submit(world, exchanges=3)
        await world.when(request("RunTrial"))
        (lost := followers(world)[0]).lose_power()
        record = await finished(world, job)
        assert record.epoch == 2 and record.layout.grid.blocks == MACHINES
        lost.start()

    play(story, as_if_many(reassigning(World(0, MACHINES)), nodes_a_spare=64))


def test_a_warm_start_is_checked_and_searched_while_a_lost_block_is_away(monkeypatch, plant):
    monkeypatch.setattr(samples, "COUNTED", 10)
    monkeypatch.setattr(samples, "ALIKE", 5)
    monkeypatch.setattr(stand_ins, "LEAST_ENTRIES", 0)
    back = []

    @plant(copies, "bring_back")
    async def slowly(bring_back, *arguments):
        await asyncio.sleep(3)
        back.append(await bring_back(*arguments))

    async def story(world):
        job, lost = await users.submit(world, warm=True), followers(world)[0]
        await world.when(written(lambda record: record.layout), lambda _: lost.lose_power())
        await world.when(written(lambda record: record.searches))
        assert world.records[job].epoch > 1 and not back
        await finished(world, job)
        lost.start()

    play(story, as_if_many(reassigning(World(0, MACHINES)), nodes_a_spare=64))
