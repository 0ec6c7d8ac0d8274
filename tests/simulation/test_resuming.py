"""A recovery resumes from the workers' memory, and loses only what died."""

import asyncio

import pytest

from elastic_cp.model.training.momentum import Momentum
from elastic_cp.protocol.train import versions
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, play, request, role, scenario, training, written
from tests.simulation.world import World

BLOCKS = 6


def watch_work(world):
    """The list that collects the orders of every later epoch to blocks on other nodes than their caller."""
    orders, begun = [], {job: record.epoch for job, record in world.records.items()}

    def note(seen):
        if request("Work")(seen) and (order := seen.detail.request).epoch.number > begun[order.epoch.job]:
            orders.append(order)

    world.watchers.append(note)
    return orders


def without_intermediate_versions(world):
    world.limits.append((versions, "FIRST_SAVE_AFTER_S", 1000.0))
    return world


async def after_exchanges(world, job, count):
    while (progress := await users.progress(world, job)) is None or progress.exchanges < count:
        await asyncio.sleep(0.05)
    return progress.exchanges


@pytest.mark.parametrize("width", [None, 3])
@pytest.mark.parametrize("fault", ["kill", "lose_power", "pause"])
@pytest.mark.parametrize("victim", ["worker", "owner", "coordinator"])
def test_survivors_keep_their_work_without_any_version(victim, fault, width):
    async def story(world):
        job = await users.submit(world, exchanges=30, grid=(BLOCKS, 1, 1), method="sync")
        done = await after_exchanges(world, job, 15)
        lost = world.leader if victim == "coordinator" else await role(world, victim)
        await asyncio.sleep(0.1)  # Within a period, so that every block has read the last step.
        orders = watch_work(world)
        resume = getattr(lost, fault)()
        assert (await finished(world, job)).version == 1
        assert min(order.sequence for order in orders) >= done
        assert len({order.block for order in orders if order.refit}) <= 1
        (resume or lost.start)()

    play(story, without_intermediate_versions(World(0, BLOCKS, width=width)))


@pytest.mark.parametrize("diverges", [False, True])
def test_survivors_keep_their_momentum_unless_the_fit_goes_back(diverges, plant):
    async def story(world):
        job = await users.submit(world, grid=(BLOCKS, 1, 1), method="sync", divergences=int(diverges))
        if not diverges:
            await after_exchanges(world, job, 3)
            await asyncio.sleep(0.1)
            followers(world)[0].kill()
        await finished(world, job)

    taken = []
    plant(Momentum, "take_over")(lambda _, new, earlier: taken.append(earlier))
    play(story, without_intermediate_versions(World(0, BLOCKS)))
    assert len(set(taken)) == (0 if diverges else BLOCKS - 1)


def test_a_fit_ends_although_nodes_keep_failing_between_any_two_versions():
    async def story(world):
        job, draw = await users.submit(world, exchanges=75, grid=(BLOCKS, 1, 1)), world.random("victims")
        await after_exchanges(world, job, 15)
        began = world.now
        while not world.records[job].ended:
            assert world.now - began < 100
            (victim := draw.choice(followers(world))).kill()
            victim.start()
            await asyncio.sleep(2.0)
        assert world.records[job].epoch > 11 and world.records[job].version == 1

    play(story, without_intermediate_versions(World(0, 24)))


@scenario(machines=BLOCKS)
async def test_with_every_worker_gone_the_latest_version_is_resumed(world):
    job = await training(world, grid=(BLOCKS, 1, 1))
    await asyncio.sleep(0.7)
    orders, latest = watch_work(world), world.records[job].latest
    for place in world.places:
        place.kill()
        place.start()
    await finished(world, job)
    # Work may move to nodes that came back late, in a further epoch.
    assert {order.step for order in orders if order.epoch == orders[0].epoch} == {latest.step}
    assert all(order.step >= latest.step and not order.refit for order in orders)


@scenario()
async def test_rows_that_diverged_are_not_resumed(world):
    job = await users.submit(world, divergences=1)
    await world.when(written(lambda record: record.setbacks))
    orders, latest = watch_work(world), world.records[job].latest
    await finished(world, job)
    assert {order.step for order in orders} == {latest.step}


@scenario(machines=BLOCKS)
async def test_a_grid_without_private_rows_resumes_from_memory_too(world):
    job = await training(world, exchanges=30, grid=(3, 2, 1), method="sync")
    await world.when(written(lambda record: record.version == 2))
    await asyncio.sleep(0.8)
    orders, latest = watch_work(world), world.records[job].latest
    followers(world)[0].kill()
    await finished(world, job)
    assert all(order.step > latest.step and not order.refit for order in orders)
