"""A tiny job: the few nodes and writes that it takes, and failures while it has saved nothing."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.epochs import allocation, deferral
from tests.simulation import counting, users
from tests.simulation.__main__ import run_seed
from tests.simulation.scenarios import finished, play, request, written
from tests.simulation.seeds import CROWDED_FROM, TINY, ZONED_FROM
from tests.simulation.test_datasets import play as play_with_a_dataset
from tests.simulation.world import World

QUICK = {"exchanges": 2, "period_ms": 20}


def tiny_world(machines=8):
    world = World(0, machines)
    world.rows_a_node, world.has_tiny_jobs = allocation.ROWS_A_NODE, True
    return world


def count(world, what, names=("",)):
    """Counts those happenings from now on, by the first part of their name and by place."""
    seen = Counter()
    world.watchers.append(
        lambda each: (
            each.what == what
            and each.name.startswith(names)
            and seen.update([(each.name.partition("/")[0], each.place)])
        )
    )
    return seen


async def cost_of(world, submission):
    """The ended job, and its writes to the ledger and to the disks, with any that follow its end."""
    await asyncio.sleep(10)
    swaps, files = count(world, "swap", ("jobs/", "inputs/")), count(world, "write")
    record = await finished(world, await submission)
    await asyncio.sleep(10)
    return record, swaps.total(), files.total()


@pytest.mark.parametrize("machines", [3, 40])
def test_a_fit_of_a_dataset_takes_four_writes_nine_files_and_at_most_six_nodes(machines):
    async def story(world, taps):
        opened = count(world, "request", ("Open",))
        record, writes, files = await cost_of(world, taps.fit())
        assert (record.state, record.epoch, record.layout.grid.blocks) == ("converged", 1, 1)
        assert writes <= 4 and files <= 9 and len({place for _, place in opened}) <= 6
        assert all(len(file.holders) == 3 for file in record.files().values())
        assert record.searches[counting.RANK].standings.done

    play_with_a_dataset(story, tiny_world(machines))


@pytest.mark.parametrize("machines", [3, 8])
def test_a_fit_of_files_takes_five_writes(machines):
    async def story(world):
        record, writes, files = await cost_of(world, users.submit(world, **QUICK))
        assert record.state == "converged" and writes <= 5 and files <= 9

    play(story, tiny_world(machines))


def test_a_lone_one_searches_on_four_nodes_and_many_take_a_node_each():
    async def story(world):
        trials = count(world, "request", ("RunTrial",))
        await finished(world, await users.submit(world, **QUICK))
        assert len(trials) == 4
        for _ in range(8):
            await users.submit(world, exchanges=100)
        await asyncio.sleep(10)
        running = [each for each in world.records.values() if each.state == "running"]
        assert [len(each.workers) for each in running[-3:]] == [1, 1, 1]
        assert len(running) == 8 and len({node for each in running for node in each.workers}) >= 7

    play(story, tiny_world())


def test_one_that_takes_longer_saves_its_search_and_its_versions():
    async def story(world):
        job, began = await users.submit(world, exchanges=6, period_ms=3100), world.now
        searched = world.when(written(lambda record: record.searches and not record.version))
        await world.when(written(lambda record: record.state == "running" and record.layout))
        assert world.now - began < deferral.UNSAVED_S + 1
        await searched
        assert (await finished(world, job)).version > 1

    play(story, tiny_world(3))


@pytest.mark.parametrize("moment", ["Open", "OpenWindow", "Build", "KeepTrial", "Work", "SaveShards"])
@pytest.mark.parametrize("victim", ["the node", "the coordinator"])
def test_it_begins_again_on_one_version_of_a_dataset_that_changes_meanwhile(victim, moment):
    """The checkers hold its tensor against the version that it names."""

    async def story(world, taps):
        job, struck = await taps.fit(), []

        def strike(seen):
            struck.append(seen.place if victim == "the node" else world.leader)
            struck[0].kill()

        await world.when(request(moment), strike)
        add = await taps.add(list(taps.feed.files))
        record = await finished(world, job)
        assert (
            record.state == "converged"
            and record.said
            and record.pin.version == record.layout.dataset.version
        )
        struck[0].start()
        await finished(world, add)

    play_with_a_dataset(story, tiny_world(5))


@pytest.mark.parametrize("datasets", [False, True])
@pytest.mark.parametrize("kind", [CROWDED_FROM, CROWDED_FROM + ZONED_FROM])
def test_random_faults_break_no_promise(kind, datasets):
    results = (run_seed(kind + seed, datasets=datasets) for seed in TINY[:12])
    assert {seed: failure for seed, _, _, failure in results if failure} == {}


@pytest.mark.parametrize("nodes_a_spare", [12, 13])
def test_among_many_a_small_job_avoids_machines_that_have_been_slower(nodes_a_spare):
    async def story(world):
        first = await finished(world, await users.submit(world, **QUICK))
        world.leader.node._election.leader._members.speeds.usual |= dict.fromkeys(first.machines, 0.7)
        await asyncio.sleep(allocation.CROWDED_FOR_S)
        second = await finished(world, await users.submit(world, **QUICK))
        assert set(first.workers).isdisjoint(second.workers) == (nodes_a_spare == 12)

    (world := tiny_world(12)).limits.append((placement, "NODES_A_SPARE", nodes_a_spare))
    play(story, world)


def test_a_deferred_change_is_made_once_and_not_lost_after_a_write_that_landed_unanswered():
    stored, own = JobRecord(id="job", submitted_at=0, spec=None), deferral.Deferral()
    known = own.add(stored, lambda record: replace(record, state="loading", rereads=record.rereads + 1))
    stored = replace(own.applied(stored, "unanswered"), writes=("unanswered",))
    own.add(known, lambda record: replace(record, state="running"))
    written = own.applied(stored, "next")
    assert (written.state, written.rereads) == ("running", 1)
