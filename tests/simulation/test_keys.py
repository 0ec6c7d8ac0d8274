"""Jobs and sums on a feed with corrections, whose last rows by key are the usual tensor, under any faults."""

import functools
import random
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.protocol.load import shuffler
from elastic_cp.tensor.repeats import superseded
from elastic_cp.tensor.scatter.placed import Placed
from elastic_cp.tensor.source import InputOptions
from tests.simulation import inputs, users
from tests.simulation.__main__ import run_seed
from tests.simulation.scenarios import finished, followers, play, request, training
from tests.simulation.test_checkers import assert_caught
from tests.simulation.test_loading import nth, requests, restart
from tests.simulation.world import World

IN_BUCKETS, APART = ("rider", "tap"), ("tap",)
GRID = (4, 1, 1)


@pytest.fixture(scope="module")
def feed():
    """An earlier version of a row lies in an earlier file, or earlier in the same one."""
    rng, files = random.Random(0), [[] for _ in range(inputs.FILE_COUNT)]
    for tap, row in enumerate(inputs.ROWS):
        while rng.random() < 0.3:
            files[rng.randint(0, tap % len(files))].append((row[0], rng.choice([row[1], "gone"]), 9, 77, tap))
        files[tap % len(files)].append((*row, tap))
    folder = Path(tempfile.mkdtemp(dir=inputs.top()))
    for day, rows in enumerate(files):
        columns = zip((*inputs.MODES, "count", "tap"), zip(*rows, strict=True), strict=True)
        pq.write_table(pa.table(dict(columns)), folder / f"day-{day}.parquet")
    return str(folder)


@pytest.fixture
def keyed(feed, monkeypatch):
    monkeypatch.setattr(inputs, "folder", lambda: feed)
    monkeypatch.setattr(shuffler, "SPLIT_ROWS", 1)
    monkeypatch.setattr(shuffler, "ABSORB_BYTES", 400)
    cut = inputs._cut

    def cut_with_keys(batches):
        for batch in batches:
            rows, start = np.arange(batch.rows_read), 0
            for some in cut([batch]):
                yield Placed(batch).only((start <= rows) & (rows < (start := start + some.rows_read))).batch

    monkeypatch.setattr(inputs, "_cut", cut_with_keys)
    return lambda key: monkeypatch.setattr(users, "InputOptions", functools.partial(InputOptions, key=key))


@pytest.mark.parametrize("key", [IN_BUCKETS, APART], ids="-".join)
@pytest.mark.parametrize("first", [500, 510, 1_000_000_500])
def test_random_faults_break_no_promise(keyed, key, first):
    keyed(key)
    assert {seed: failure for seed, _, _, failure in map(run_seed, range(first, first + 10)) if failure} == {}


@pytest.mark.parametrize("leader", [False, True])
@pytest.mark.parametrize(
    ("key", "kind", "number"),
    [
        *(
            (key, *point)
            for key in (IN_BUCKETS, APART)
            for point in [("Deliver", 6), ("CountLabels", 1), ("Offers", 2)]
        ),
        (APART, "GetSuperseded", 1),
        (APART, "GetSuperseded", 9),
    ],
)
def test_a_node_that_is_lost_at_any_stage_changes_no_count(keyed, key, kind, number, leader):
    async def story(world):
        victim = world.leader if leader else followers(world)[0]
        world.when(nth(request(kind), number), lambda _: restart(victim))
        layout = (await finished(world, await users.submit(world, exchanges=2, grid=GRID))).layout
        assert layout.epoch > 1
        assert layout.superseded == sum(file.rows for file in inputs.all_files()) - len(inputs.ROWS)

    keyed(key)
    play(story, World(0, 4))


def test_keys_that_were_settled_before_a_failure_are_not_sent_again(keyed):
    async def story(world):
        flights, victim = requests(world, "Deliver"), followers(world)[0]
        world.when(request("GetSuperseded"), lambda _: restart(victim))
        await finished(world, await users.submit(world, exchanges=2, grid=GRID))
        again = [each for each in flights if each.request.of_keys and each.request.epoch.number > 1]
        assert len({parcel.block for each in again for parcel in each.request.parcels}) == 1

    keyed(APART)
    play(story, World(0, 4))


@pytest.mark.parametrize("key", [IN_BUCKETS, APART], ids="-".join)
def test_a_block_without_copies_is_built_again_from_the_feed(keyed, key):
    async def story(world):
        job = await training(world, exchanges=40, grid=GRID)
        rebuilds = requests(world, "Rebuild")
        restart(followers(world)[0])
        await finished(world, job)
        assert rebuilds

    keyed(key)
    play(story, World(0, 4, one_host=True))


@pytest.mark.parametrize("kind", ["ScatterKeys", "GetRows", "SettleKeys"])
def test_a_sum_begins_again_when_a_node_with_its_keys_is_lost(keyed, kind):
    async def story(world):
        await users.assembled(world)
        scatters = requests(world, "ScatterKeys")
        world.when(request(kind), lambda seen: restart(seen.place))
        await users.check_margin(world)
        assert len({each.request.wanted.name for each in scatters}) > 1

    keyed(APART)
    play(story, World(0, 4))


def test_readers_that_do_not_ask_which_rows_are_superseded_are_caught(keyed, plant):
    @plant(shuffler.Shuffler, "_superseded")
    async def none(*_):
        return superseded.NONE

    keyed(APART)
    assert_caught("loading: ")
