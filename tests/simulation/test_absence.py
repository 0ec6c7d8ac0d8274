"""A loaded job does not wait for a machine that is away, and loses nothing when that machine returns."""

import asyncio
import itertools

import pytest

from elastic_cp.protocol.core import placement
from elastic_cp.protocol.epochs import allocation
from elastic_cp.protocol.storage import inventory
from tests.simulation import inputs, users
from tests.simulation.scenarios import finished, followers, holders, play, request, role, training, written
from tests.simulation.test_checkers import assert_caught
from tests.simulation.test_loading import requests
from tests.simulation.world import World

BLOCKS = 8
RUNS_AGAIN_S = 6.0
PERIOD_S = 0.3


async def loaded(world, **options):
    """Each input file is on one machine's disk alone."""
    world.input_holders = [[place.machine] for place in world.places[: inputs.FILE_COUNT]]
    options = {"exchanges": 40, "period_ms": int(1000 * PERIOD_S), "grid": (BLOCKS, 1, 1)} | options
    job = await users.submit(world, **options)
    await world.when(written(lambda record: record.layout and record.layout.loaded))
    return job


@pytest.mark.parametrize(("fault", "width"), [("lose_power", None), ("pause", None), ("pause", 3)])
@pytest.mark.parametrize("victim", [0, 1, 4, 7])
def test_a_holder_takes_over_the_block_and_the_machine_returns_unnoticed(victim, fault, width):
    async def story(world):
        job, away = await loaded(world, exchanges=60), [world.leader, *followers(world)][victim]
        moves, epoch, began = requests(world, "Shuffle", "Get"), world.records[job].epoch, world.now
        resume = getattr(away, fault)()
        await world.when(written(lambda record: record.epoch > epoch and record.state == "running"))
        assert world.now - began < RUNS_AGAIN_S
        travelled = [each for each in moves if each.kind == "Shuffle" or "-blocks/" in each.request.name]
        assert not travelled, "the block went to a node without a copy"

        await asyncio.sleep(5)
        states, steps, term = set(), [], world.lease.term
        world.watchers.append(written(lambda record: states.add(record.state)))
        world.watchers.append(lambda seen: request("Apply")(seen) and steps.append(world.now))
        (resume or away.start)()
        await finished(world, job)
        assert states == {"running", "converged"} and world.lease.term == term
        assert max(later - earlier for earlier, later in itertools.pairwise(steps)) < 5 * PERIOD_S

    play(story, World(0, BLOCKS, width=width))


@pytest.mark.parametrize("seed", range(2))
def test_four_failures_in_six_seconds_are_mended_without_the_lost_machines(seed):
    async def story(world):
        job, draw = await loaded(world, exchanges=60, warm=bool(seed)), world.random("victims")
        await world.when(request("Apply"))
        (owner := await role(world, "owner")).kill()
        others = draw.sample([place for place in followers(world) if place is not owner], 3)
        await asyncio.sleep(2)
        resume = others.pop().pause()
        await asyncio.sleep(2)
        (coordinator := world.leader).kill()
        await asyncio.sleep(2)
        (worker := next(place for place in others if place is not world.leader)).lose_power()
        await asyncio.sleep(RUNS_AGAIN_S)
        epoch = world.records[job].epoch
        assert world.records[job].state == "running" and (await finished(world, job)).epoch == epoch
        resume()
        for place in (owner, coordinator, worker):
            place.start()

    play(story, World(seed, 12, width=3))


def test_lost_blocks_go_to_spare_nodes_of_which_the_leader_is_one():
    async def story(world):
        async def workers():
            return [node.member.id for node in await world.control.nodes() if "worker" in node.roles]

        job = await training(world, exchanges=60)
        await users.until(world, lambda: world.records[job].layout.loaded)
        before, epoch = await workers(), world.records[job].epoch
        assert world.records[job].layout.grid.blocks == len(before) == 6 and world.leader.id not in before
        lost = [world.place(node) for node in before[::3]]
        for place in lost:
            place.lose_power()
        await world.when(written(lambda record: record.latest.epoch > epoch))
        assert len(await workers()) == len(before)
        for place in lost:
            place.start()

    world = World(0, 8)
    world.limits += [(placement, "NODES_A_SPARE", 4), (allocation, "ROWS_PER_SMALLEST_BLOCK", 1)]
    play(story, world)


async def lose_the_warm_starts_first_holders(world):
    job = await loaded(world, warm=True, period_ms=2000, exchanges=4)
    lost = holders(world, world.records[job].warm_start.rows.name(0))[:2]
    for place in lost:
        place.lose_power()
    await finished(world, job)
    for place in lost:
        place.start()


@pytest.mark.parametrize("seed", range(2))
def test_a_loaded_job_outlives_two_holders_of_its_warm_start(seed):
    play(lose_the_warm_starts_first_holders, World(seed, BLOCKS))


# Planted bugs.


def test_a_job_that_says_loaded_before_its_warm_start_has_a_third_copy(plant):
    @plant(inventory, "repair")
    def cold(repair, caller, files, *rest):
        return repair(caller, {name: file for name, file in files.items() if "/warm/" not in name}, *rest)

    assert_caught("warm/0 is on fewer than 3 machines", lose_the_warm_starts_first_holders, BLOCKS)


def test_a_block_that_is_placed_without_regard_to_its_copies(plant):
    @plant(placement, "place_blocks")
    def anywhere(place_blocks, count, workers, in_memory, _):
        return place_blocks(count, workers, in_memory, {})

    with pytest.raises(AssertionError, match="without a copy"):
        for victim in (0, 1, 4, 7):
            test_a_holder_takes_over_the_block_and_the_machine_returns_unnoticed(victim, "pause", None)
