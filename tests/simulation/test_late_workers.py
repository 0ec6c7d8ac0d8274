"""The survivors of a failure train on, and a lost block joins them late. See journal/late-blocks.md."""

import asyncio
from unittest import mock

import numpy as np
import pytest

from elastic_cp.protocol.load.block_store import Keeping
from elastic_cp.protocol.train import inheritance, live_center, versions
from elastic_cp.protocol.train.worker import Working
from tests.simulation import users
from tests.simulation.checkers import Violation
from tests.simulation.faults import Faults
from tests.simulation.scenarios import finished, followers, play, request, role, training
from tests.simulation.world import World

BLOCKS = 6
GRID = (BLOCKS, 1, 1)


def watch_work(world, plant):
    orders = []

    @plant(Working, "work")
    async def noting(work, working, order):
        orders.append(order)
        await work(working, order)

    return orders


async def loaded(world, **options):
    job = await training(world, grid=GRID, **{"exchanges": 30} | options)
    await users.until(world, lambda: world.records[job].layout.loaded)
    return job


@pytest.mark.parametrize("width", [None, 2])
@pytest.mark.parametrize("victim", ["worker", "owner", "coordinator"])
def test_the_others_exchange_while_a_lost_block_is_away(victim, width, plant):
    @plant(inheritance, "inherit")
    async def judged(inherit, session, order):
        await inherit(session, order)
        if len(order.heirs) == 1:
            for counts in session.periods.by_block[order.block].counts.values():
                held.append(set(np.flatnonzero(counts[:, 1 : 1 + BLOCKS].any(axis=0))) == {order.block})

    @plant(Keeping, "fetch_blocks")
    async def slowly(fetch, *arguments):
        await asyncio.sleep(2)
        await fetch(*arguments)

    async def story(world):
        job = await loaded(world)
        orders = watch_work(world, plant)
        await asyncio.sleep(0.1)
        (world.leader if victim == "coordinator" else await role(world, victim)).kill()
        await users.until(world, lambda: any(order.is_late for order in orders))
        (late,) = (order for order in orders if order.is_late)
        assert sum(order.goes_on for order in orders) == BLOCKS - 1 and held and all(held)
        assert late.step > orders[0].step + 3 and world.records[job].state == "running"
        await finished(world, job)

    held = []
    play(story, World(0, BLOCKS, width=width))


def test_a_period_runs_on_through_a_failure():
    async def story(world):
        job = await loaded(world, exchanges=8, period_ms=6000)
        await world.when(request("Apply"))
        began = world.now
        await asyncio.sleep(4)
        followers(world)[0].kill()
        await world.when(lambda seen: request("Ready")(seen))
        assert world.now - began < 6.5
        await finished(world, job, 120)

    play(story, World(0, BLOCKS))


def test_a_failure_in_the_last_save_has_only_the_lost_block_refitted(plant):
    async def story(world):
        job = await users.submit(world, grid=GRID, exchanges=20)
        lost = followers(world)[0]
        await world.when(request("CountCopies", at=lost), lambda _: lost.kill())
        orders = watch_work(world, plant)
        assert (await finished(world, job)).version == 1
        assert len(orders) == BLOCKS and sum(order.plan is not None for order in orders) == 1

    world = World(0, BLOCKS)
    world.limits.append((versions, "FIRST_SAVE_AFTER_S", 1000.0))
    play(story, world)


def test_a_finished_block_is_not_refitted_again_while_the_save_waits_for_another(plant):
    async def story(world):
        job = await users.submit(world, grid=GRID, exchanges=2, period_ms=3000)
        first, second, *_ = followers(world)
        await world.when(request("CountCopies", at=first), lambda _: first.kill())
        await world.when(request("BackUp"))
        await asyncio.sleep(1)
        second.kill()
        orders = watch_work(world, plant)
        await finished(world, job)
        assert len({order.block for order in orders if order.plan}) == 1

    world = World(0, BLOCKS + 2)
    world.limits.append((versions, "FIRST_SAVE_AFTER_S", 1000.0))
    play(story, world)


@pytest.mark.parametrize("seed", range(16))
def test_late_blocks_amid_random_faults(seed):
    async def story(world):
        draw = world.random("story")
        faults = Faults(world, "m4", subtle=seed % 3 == 0)
        job = await users.submit(world, grid=GRID, exchanges=draw.randint(3, 12), period_ms=900)
        await users.until(world, lambda: world.records[job].layout)
        faults.plan(draw.choice((4, 8, 12)), 15.0)
        await asyncio.sleep(15)
        await faults.stop()

    play(story, World(seed, 5 + seed % 4, width=2 if seed % 4 == 1 else None))


async def a_step_is_not_read(world):
    """One worker's exchange is in the center, and the failure keeps it from learning so."""
    job = await loaded(world)
    behind, lost, *_ = followers(world)
    delayed = []
    world.wires.delays.append(
        lambda flight: flight.kind == "Read" and flight.caller.place is behind and (delayed.append(1) or 1.0)
    )
    await users.until(world, lambda: delayed)
    await asyncio.sleep(0.3)
    lost.kill()
    await asyncio.sleep(1)
    world.wires.delays.clear()
    await finished(world, job)


def test_a_worker_that_has_not_read_its_last_step_starts_anew():
    play(a_step_is_not_read, World(0, BLOCKS))


def test_a_worker_that_goes_on_from_another_exchange_is_caught(plant):
    plant(live_center, "_last")(lambda *_: mock.ANY)
    with pytest.raises(Violation, match="P2"):
        play(a_step_is_not_read, World(0, BLOCKS))


def test_a_replacement_takes_a_second_block_off_a_survivor_and_nobody_else_starts_anew(plant):
    async def story(world):
        job = await loaded(world, exchanges=60)
        followers(world)[0].kill()
        await asyncio.sleep(2)
        orders, new = watch_work(world, plant), world.add_place("new")
        new.start()
        await asyncio.wait_for(world.when(request("Work", at=new)), 3)
        await finished(world, job)
        assert sum(order.goes_on for order in orders) == BLOCKS - 1
        assert not any(order.refit for order in orders)

    play(story, World(0, BLOCKS))
