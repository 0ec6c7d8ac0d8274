"""Splits of the network whose sides all reach the ledger."""

import asyncio
import itertools

import pytest

from tests.simulation import users
from tests.simulation.scenarios import finished, play, training
from tests.simulation.world import World


def split(world, *sizes):
    """The leader is on the first side. Returns the sides, and the function that mends the split."""
    places = iter(sorted(world.places, key=lambda place: place is not world.leader))
    sides = [list(itertools.islice(places, size)) for size in sizes]
    mends = [world.wires.cut(one, other) for one, other in itertools.permutations(sides, 2)]
    return sides, lambda: [mend() for mend in mends]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("sizes", [(2, 2, 2), (3, 3, 1), (1, 2, 1, 1)])
def test_a_job_ends_although_no_side_has_half_of_the_nodes(sizes, seed):
    """Each of its periods is longer than a leader lasts that gives the lease up at once."""

    async def story(world):
        _, mend = split(world, *sizes)
        await asyncio.sleep(10)
        await finished(world, await users.submit(world, exchanges=3, period_ms=20_000), within_s=900)
        mend()

    play(story, World(seed, sum(sizes)))


@pytest.mark.parametrize("seed", range(2))
def test_the_side_with_most_nodes_gets_the_lease_and_keeps_it(seed):
    async def story(world):
        sides, mend = split(world, 2, 2, 5)
        await users.until(world, lambda: world.leader in sides[-1], 30)
        await asyncio.sleep(20)
        lease = world.lease
        await asyncio.sleep(200)
        assert world.lease == lease and world.leader in sides[-1]
        mend()

    play(story, World(seed, 9))


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("sizes", [(2, 2, 2), (3, 3, 3), (2, 2, 2, 2)])
def test_the_first_turn_comes_after_four_changes_of_leader(sizes, seed):
    async def story(world):
        job = await training(world, exchanges=10**6)
        term, (_, mend) = world.lease.term, split(world, *sizes)
        await users.until(world, lambda: world.lease.term > term)
        await world.control.cancel(job)  # Or the sides that lack its files would rightly pass the lease on.
        await users.until(world, lambda: world.lease.term == term + 4)
        await asyncio.sleep(30)
        assert world.lease.term == term + 4
        await users.until(world, lambda: world.lease.term > term + 4, within_s=15)
        mend()

    play(story, World(seed, sum(sizes)))
