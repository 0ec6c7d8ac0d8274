"""Labels that are fetched during a fit change what an export sends, and never what its files hold."""

import asyncio
import functools
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.model.problem import Settings
from elastic_cp.model.search.earlier import Earlier
from elastic_cp.protocol.access import export_files
from elastic_cp.protocol.access.early_labels import EarlyLabels
from elastic_cp.protocol.core.records import Spec
from elastic_cp.protocol.core.tasks import beside
from elastic_cp.protocol.train import earlier_version
from elastic_cp.tensor import factor_files
from elastic_cp.tensor.source import InputOptions
from tests.simulation import counting, inputs, real_fits, users
from tests.simulation.scenarios import followers
from tests.simulation.world import World

RANK, RIDERS, BLOCKS = 3, 240, 4


@pytest.fixture(autouse=True)
def _small_fits_are_large(monkeypatch):
    monkeypatch.setattr(earlier_version, "LEAST_SLICES", 0)
    monkeypatch.setattr(factor_files, "GROUP_ROWS", 25)
    monkeypatch.setattr(counting, "numerics", real_fits.numerics)


@functools.cache
def folder(week):
    """Each week replaces a tenth of the riders, and gives a fifth another pattern."""
    (parent := Path(inputs.top(), f"sparse-{week}")).mkdir()
    kinds = {
        rider: (rider + week * (rider % 5 == 0)) % RANK for rider in range(24 * week, 24 * week + RIDERS)
    }
    rows = [
        (f"rider {rider}", 2 * kind + station, kind, 5 + rider % 7 + station)
        for rider, kind in kinds.items()
        for station in range(2)
    ]
    return inputs.written(parent, rows)


def submit(world, week, earlier=None):
    spec = Spec(
        inputs=(folder(week),),
        options=InputOptions(modes=inputs.MODES),
        settings=Settings(rank=RANK),
        known_folders=world.known_folders([folder(week)]),
        grid=(BLOCKS, 1, 1),
        earlier=earlier and Earlier((1.0,) * RANK, 0.0, (), False, earlier),
    )
    return world.control.submit(spec, ())


async def exported(world, job, labels):
    """Each file's rows by label, and how many pieces it was written in."""
    tables, pieces = {}, []

    async def write(path, *data):
        tables[path] = (
            pq.ParquetFile(pa.BufferReader(b"".join(data))).read(use_threads=False).sort_by("label")
        )
        pieces.append(len(data))

    await export_files.export(world.control, job, None, export_files.Destination(write, labels=labels), 60.0)
    return tables, pieces


def fetched_early(seed, meanwhile, room=1 << 20, omit=()):
    """The number of shards whose labels came early, and that of the files which were made with them."""

    async def story(world):
        await users.assembled(world)
        first = await submit(world, 0)
        await users.until(world, lambda: world.records[first].ended, 400)
        job, early = await submit(world, 1, first), EarlyLabels(world.control, omit, room)
        await users.until(world, lambda: world.records[job].layout)
        early.heed(world.records[job])
        with beside(early.run()):
            await meanwhile(world, first)
            await users.until(world, lambda: world.records[job].ended, 400)
        count = len(early.held)
        (tables, pieces), (plain, _) = await exported(world, job, early.held), await exported(world, job, {})
        assert tables == plain and not early.held
        return count, sum(own > 1 for own in pieces)

    world = World(seed, BLOCKS)
    world.checker = mock.Mock()  # It judges the model that counts exchanges.
    return world.run(story)


def test_every_private_file_is_made_with_them():
    assert fetched_early(0, lambda *_: asyncio.sleep(0)) == (BLOCKS, BLOCKS)


def test_no_answer_stays_in_memory_for_its_count_of_members(monkeypatch):
    """An array of an answer is a view, which would keep the whole file."""
    made, make = [], export_files.Parts
    monkeypatch.setattr(export_files, "Parts", lambda *given: made.append(make(*given)) or made[-1])
    fetched_early(0, lambda *_: asyncio.sleep(0))
    tallies = [tally for parts in made for own in parts._tallies.values() for tally in own]
    assert tallies and all(tally.flags.owndata for tally in tallies)


@pytest.mark.parametrize("options", [{"room": 0}, {"omit": ["rider"]}])
def test_none_is_fetched_without_room_or_for_an_omitted_mode(options):
    assert fetched_early(0, lambda *_: asyncio.sleep(0), **options) == (0, 0)


def test_files_come_whole_once_the_earlier_job_is_deleted():
    async def delete(world, earlier):
        await asyncio.sleep(0.5)
        await world.control.delete(earlier)
        await asyncio.sleep(60)

    assert fetched_early(0, delete) == (BLOCKS, 0)


@pytest.mark.parametrize("seed", range(6))
def test_a_failure_leaves_the_same_rows(seed):
    async def fail(world, _):
        chance = world.random("early labels")
        await asyncio.sleep(chance.choice([0.0, 0.002, 0.01, 0.5]))
        (victim := chance.choice([world.leader, *followers(world)])).lose_power()
        await asyncio.sleep(chance.choice([0.1, 8.0]))
        victim.start()

    fetched_early(seed, fail)
