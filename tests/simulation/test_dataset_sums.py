"""A margin of a dataset is of one whole version, whatever happens while the nodes sum it."""

import asyncio
from collections import Counter
from datetime import date
from functools import partial

import pytest

from elastic_cp.model.problem import Settings
from elastic_cp.protocol.query.census import inspect_dataset
from elastic_cp.protocol.query.scheduler import run_query
from elastic_cp.tensor.source import InputOptions
from tests.simulation import inputs, users
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished, play, request, spoil_files
from tests.simulation.stored_datasets import NAME
from tests.simulation.world import World

OPTIONS = InputOptions.for_new_job({"modes": inputs.MODES})
FAULTS = {"power": lambda seen: seen.place.lose_power(), "damage": spoil_files("damaged")}


def by_station(contents):
    sums = Counter()
    for *_, row in contents.rows:
        sums[row.station] += row.count
    return sums


async def summed(world):
    margin = await users.margin_of(world, f"dataset:{NAME}", OPTIONS, ["station"])
    return Counter(dict(zip(margin.labels[0].to_list(), margin.sums.tolist(), strict=True)))


def with_a_dataset(story, seed):
    async def whole(world):
        for paths in (list(taps.feed.files)[:3], list(taps.feed.files)):
            await finished(world, await taps.add(paths))
        await story(world, taps)
        for place in (place for place in world.places if not place.process):
            place.start()
        await taps.see_through()

    taps = Taps(world := World(seed, 4, 1))
    play(whole, world)


@pytest.mark.parametrize("fault", FAULTS)
def test_a_sum_outlives_a_fault(fault):
    async def story(world, taps):
        struck = world.when(request("SumBy"), FAULTS[fault])
        assert await summed(world) == by_station(taps.checker.versions[-1]) and struck.done()

    with_a_dataset(story, 0)


@pytest.mark.parametrize("fault", FAULTS)
def test_a_census_outlives_a_fault(fault):
    async def story(world, taps):
        struck, work = (
            world.when(request("TakeCensus"), FAULTS[fault]),
            partial(inspect_dataset, Settings(rank=2)),
        )
        found = await run_query(world.control, [f"dataset:{NAME}"], OPTIONS, work)
        assert found.rows_read == len(taps.checker.versions[-1].rows) and struck.done()

    with_a_dataset(story, 1)


def test_sums_beside_a_drop_are_of_one_version_each():
    async def story(world, taps):
        found, job = [await summed(world)], await taps.drop(date(2025, 3, 12))
        while not world.records[job].ended or taps.record.retired:
            found.append(await summed(world))
            await asyncio.sleep(0.05)
        found.append(await summed(world))
        before, after = map(by_station, taps.checker.versions[-2:])
        assert before != after and found == [before] * found.count(before) + [after] * found.count(after)
        assert (found[0], found[-1]) == (before, after)

    with_a_dataset(story, 2)
