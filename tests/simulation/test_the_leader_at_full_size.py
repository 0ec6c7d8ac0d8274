"""A whole leader with 512 machines of 16 nodes, a year of nightly adds and 400,000 erased riders.

Two nights have rows, which the nodes read, store and erase. The year's other files are empty on their disks:
the leader counts, places and names them, and the nodes pass over them.
"""

import asyncio
import gc
import math
from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace

from elastic_cp.protocol import node
from elastic_cp.protocol.changes import rewriter
from elastic_cp.protocol.changes.add import add_steps
from elastic_cp.protocol.core import bounds, stored_format
from elastic_cp.protocol.core.mesh import Mesh
from elastic_cp.protocol.jobs import rebalancer
from elastic_cp.protocol.storage.store import Store
from elastic_cp.tensor.stored import erasures
from tests.simulation import full_size, users
from tests.simulation.dataset_users import Taps
from tests.simulation.disk import File
from tests.simulation.stored_datasets import NAME
from tests.simulation.test_a_year_at_full_size import CORES, ERASED, MACHINES, year_on
from tests.simulation.world import World

LARGEST_VALUE = 0.95 * bounds.VALUE_BYTES
MOST_BYTES = 150e6
"""To and from the leader, for one job with the upkeep beside it. The digests take 24 MB each time."""
MOST_LINES = 12e6
"""About 100 for each file. Work for each pair of nodes would take 67 million."""
RIDER, FIRST_STRANGER = 7, 10**7


@pytest.fixture
def world():
    """Without the checkers of records, which go through every file at each write.

    Sizes are not refused, so that one erasure can stand for twenty. The meter judges all later values.
    """
    world = World(0, 3)
    world.checker.wrote = world.datasets.deleting = lambda _: None
    world.datasets.wrote = lambda record: world.datasets.records.update({record.name: record})
    world.limits += [(bounds, "SUBMITTED_BYTES", math.inf), (bounds, "VALUE_BYTES", math.inf)]
    usual = gc.get_threshold()
    gc.set_threshold(2_000_000, 1000)
    yield world
    gc.set_threshold(*usual)


@pytest.fixture
def empty(world, plant):
    """The names of the files that nodes pass over. They also share each handout, without the strangers."""
    names, handouts, plans = set(), {}, {}

    def with_rows(files):
        return tuple(own for own in files if getattr(own, "tiles", own).file.name not in names)

    @plant(rewriter.Rewriting, "rewrite")
    def rewrite(work, role, asked):
        return work(role, replace(asked, replaced=with_rows(asked.replaced), others=with_rows(asked.others)))

    @plant(rewriter.Rewriting, "find_erased")
    def find_erased(work, role, asked):
        return work(role, replace(asked, files=with_rows(asked.files)))

    @plant(add_steps, "_stored_vocabularies")
    def vocabularies(work, view, dataset):
        return work(view, replace(dataset, tile_files=with_rows(dataset.tile_files)))

    @plant(stored_format, "unpack")
    def unpack_places_once(work, packed, kind):
        if kind != tuple[dict[int, str], Mesh, list[str]]:
            return work(packed, kind)
        if (key := stored_format.checksum(packed)) not in handouts:
            handouts[key] = work(packed, kind)
        return handouts[key]

    @plant(node, "pass_on")
    def pass_on(work, session, asked):
        handouts.setdefault(asked.checksum, asked.packed)
        return work(session, replace(asked, packed=asked.packed[:0]))

    @plant(rewriter, "received")
    async def received(work, session, handout, kind):
        if handout.enclosed:
            return await work(session, handout, kind)
        if handout not in plans:
            plan = stored_format.unpack(handouts[handout.checksum], kind)
            is_erasure = names and not plan.form.pieces
            listed = {"rider": erasures.digests([str(RIDER)], plan.salt)} if is_erasure else {}
            plans[handout] = replace(plan, erased=listed)
        return plans[handout]

    @plant(Store, "_list")
    async def list_at_once(work, store, *paths):
        if len(paths) == 1:
            return await work(store, *paths)
        found = defaultdict(list)
        for name in world.wires.by_address[store._host.me.address].platter.files:
            folder, _, last = name.rpartition("/")
            found[folder].append(last)
        return {path: found.get(path, []) for path in paths}

    return names


async def put_a_year_behind(world, dataset, places, empty):
    year, by_id = year_on([each.member for each in places], dataset.id), {each.id: each for each in places}
    for file in year.current_files():
        empty.add(file.name)
        for place in map(by_id.get, file.stored.holders):
            place.platter.files[file.name] = File(place, file.name, b"")

    def change(old):
        files, days = old.tile_files + year.tile_files, Counter(old.rows_by_day) + Counter(year.rows_by_day)
        return replace(old, tile_files=files, rows_by_day=dict(days))

    await world.control.registry.update_dataset(NAME, change)


@pytest.mark.timeout(1800)
def test_an_add_an_erasure_and_the_start_of_a_fit(world, empty, plant):
    taps, opened, plans = Taps(world, feed=0), [], []
    world.watchers.remove(taps.checker)
    (first, first_rows), (second, second_rows), *_ = taps.feed.files.items()

    @plant(node, "open_window")
    async def open_window(work, session, *arguments):
        opened.append(session.host.me.id)
        await asyncio.Future()

    @plant(rebalancer, "plan")
    async def plan(work, *arguments):
        plans.append(await work(*arguments))
        return plans[-1]

    async def changed(job):
        await world.when(lambda _: world.records[job].ended)
        assert world.records[job].state == "converged", world.records[job].reason
        return world.records[job].changed

    async def story(world):
        await users.assembled(world)
        await changed(await taps.add([first]))
        await changed(await taps.erase(range(FIRST_STRANGER, FIRST_STRANGER + ERASED)))
        meter = full_size.Meter(world)

        def assert_bounded():
            assert meter.bytes.total() < MOST_BYTES, meter.bytes
            assert max(meter.steps.values()) < MOST_LINES
            assert meter.largest_value < LARGEST_VALUE
            meter.bytes.clear()

        places = await full_size.grow(world, MACHINES, CORES)
        await put_a_year_behind(world, taps.record, places, empty)
        plans.clear()
        assert_bounded()
        assert (await changed(await taps.add([second]))).rows_read == len(second_rows)
        assert_bounded()
        erased = (await changed(await taps.erase([RIDER]))).erased
        assert erased == sum(row.rider == RIDER for row in first_rows + second_rows) > 0
        assert_bounded()
        await taps.fit()
        await world.when(lambda _: len(opened) == len(world.places) - 1 and plans)
        assert set(opened) == {place.id for place in world.places} - {world.leader.id}
        assert len(await world.control.nodes()) == len(world.places)
        assert_bounded()

    world.run(story)
