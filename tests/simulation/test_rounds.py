"""A load waits for few rounds of calls, and its last node leaves only its own part to do."""

import asyncio
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.core import homes, placement
from elastic_cp.protocol.epochs import allocation, stragglers
from elastic_cp.protocol.jobs import rebalancer
from elastic_cp.protocol.load import shuffle_steps
from elastic_cp.protocol.load.shuffler import Shuffler
from tests.simulation import scenarios, users
from tests.simulation.checkers import Violation
from tests.simulation.scenarios import finished, followers, reply, request
from tests.simulation.test_datasets import play
from tests.simulation.test_placement import cluster
from tests.simulation.test_refresh import refresh
from tests.simulation.world import World


def counted(world):
    """The requests that nodes get from now on, by kind."""
    counts = Counter()
    world.watchers.append(lambda seen: counts.update([seen.name] * (seen.what == "request")))
    return counts


def with_many_ranges(machines=8, **options):
    world = World(0, machines, **options)
    world.limits += [(allocation, "ROWS_PER_SMALLEST_BLOCK", 1), (placement, "NODES_A_SPARE", 4)]
    return world


def test_a_refresh_opens_one_epoch_and_hashes_its_files_in_the_shuffle():
    async def story(world, taps):
        counts, record = counted(world), await finished(world, await refresh(taps))
        assert (record.epoch, counts["Open"]) == (1, len(followers(world)))
        assert counts["Shuffle"] and not counts["HashFiles"]

    play(story)


async def repeat_a_chunk_of_the_add_in_the_fit(world, taps):
    delivered, job = world.when(request("Deliver", at=followers(world)[0])), await refresh(taps)
    flight = (await delivered).detail
    world.wires.delays.append(lambda own: own.kind == "OpenWindow" and 1.0)
    await world.when(reply("Rewrite"))
    await world.when(reply("Prepare", at=flight.callee))
    world.wires._repeat(flight)
    assert (await finished(world, job)).epoch == 1


def test_a_late_chunk_of_the_add_does_not_reach_the_fit():
    play(repeat_a_chunk_of_the_add_in_the_fit)


def test_one_that_does_is_caught(plant):
    @plant(Shuffler, "deliver")
    async def take_any(_, shuffler, asked):
        await shuffler._take([own for own in asked.parcels if own.block in shuffler._drafts.by_block])

    with pytest.raises(Violation):
        play(repeat_a_chunk_of_the_add_in_the_fit)


def test_the_others_offer_and_save_their_labels_while_one_block_is_still_opened():
    async def story(world, taps):
        late, counts = followers(world)[-1], counted(world)
        world.wires.delays.append(lambda own: own.kind == "OpenWindow" and own.callee is late and 2.0)
        job = await taps.fit(grid=(len(world.places), 1, 1))
        await world.when(request("OpenWindow", at=late))
        before = counts["Offers"]
        assert counts["Put"] and counts["GetSums"]
        await finished(world, job)
        assert before > 3 * (counts["Offers"] - before)

    play(story, World(0, 8))


@pytest.mark.parametrize("changes_leader", [False, True])
def test_each_block_is_opened_where_its_files_lie(changes_leader):
    async def story(world, taps):
        if changes_leader:
            (old := world.leader).kill()
            await users.until(world, lambda: world.leader is not old)
            old.start()
            await asyncio.sleep(3 * rebalancer.CALM_S)
        counts, record = counted(world), await finished(world, await taps.fit())
        assert record.layout.grid.blocks == 7 and counts["OpenWindow"] == 7 and not counts["GetParts"]
        counts.clear()
        await finished(world, await refresh(taps))
        assert counts["Rewrite"] == counts["OpenWindow"] == 7

    play(story, with_many_ranges())


@pytest.mark.parametrize("seed", range(20))
def test_homes_are_unburdened_and_a_new_leader_changes_two_at_most(seed):
    draw = random.Random(seed)
    nodes = cluster(draw.randint(64, 600), 1)
    for at in draw.sample(range(len(nodes)), 3):
        nodes[at] = replace(nodes[at], on_ledger_host=True)
    leaders = draw.sample(nodes, 2)
    orders = [homes.in_order(draw.sample(nodes, len(nodes)), nodes, leader) for leader in leaders]
    for leader, order in zip(leaders, orders, strict=True):
        assert len(set(order)) == len(order) == len(nodes) - min(4, len(nodes) // placement.NODES_A_SPARE)
        assert set(order) <= set(placement.unburdened(nodes, leader))
    assert sum(one != other for one, other in zip(*orders, strict=True)) <= 2


def test_a_machine_that_has_been_slow_passes_no_rows_on():
    async def story(world):
        slow, relayed = followers(world)[0], Counter()

        def note(seen):
            if request("Deliver")(seen):
                relayed[seen.place] += len(seen.detail.request.parcels) > 1

        slow.slowness = 2
        await finished(world, await users.submit(world, exchanges=20, grid=(8, 1, 1)))
        assert not world.roster.slow
        world.watchers.append(note)
        await finished(world, await users.submit(world, grid=(8, 1, 1)))
        assert relayed.total() and not relayed[slow]

    world = World(0, 9, width=3)
    world.measures_speeds = True
    world.limits += [(stragglers, "MOST_SHUNNED", 0.25), (shuffle_steps, "MOST_DIRECT_NODES", 0)]
    scenarios.play(story, world)
