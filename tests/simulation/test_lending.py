"""Loads on one host, whose chunks go through shared memory that is written again and again."""

import asyncio
import sys

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.load import shared_chunks, shuffle_steps, shuffler
from elastic_cp.tensor.scatter.arenas import Arena, Loan
from tests.simulation import users
from tests.simulation.network import Weather
from tests.simulation.scenarios import finished, play, request
from tests.simulation.test_loading import BLOCKS, GRID, nth, restart
from tests.simulation.world import World

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="only Linux has files in memory")


@pytest.fixture(autouse=True)
def _every_batch_is_lent_and_then_overwritten(monkeypatch, plant):
    monkeypatch.setattr(shared_chunks, "FEWEST_LENT_ROWS", 0)
    monkeypatch.setattr(shuffler, "SPLIT_ROWS", 1)
    monkeypatch.setattr(shuffle_steps, "FAILURES_EXPECTED_AFTER", 100)

    @plant(Arena, "clear")
    def overwritten(clear, arena):
        arena._memory[: arena._used] = 255
        clear(arena)


def one_host(seed):
    """With odd seeds, loans are passed on by other nodes."""
    return World(seed, BLOCKS, one_host=True, width=3 if seed % 2 else None)


def brings_a_loan(seen):
    return request("Deliver")(seen) and any(parcel.loan for parcel in seen.detail.request.parcels)


async def load(world, fault=lambda _: None):
    met = world.when(nth(brings_a_loan, world.random("moment").randint(1, 30)), fault)
    record = await finished(world, await users.submit(world, exchanges=2, grid=GRID), 300)
    assert met.done() and record.state == "converged"


async def load_in_bad_weather(world):
    world.when(request("Prepare"), lambda _: setattr(world.wires, "weather", Weather(0.02, 0.5, 0.2)))
    world.when(request("CountLabels"), lambda _: setattr(world.wires, "weather", Weather()))
    await load(world)


@pytest.mark.parametrize("seed", range(4))
def test_a_repeated_loan_is_dropped_although_its_arena_was_written_again(seed, plant):
    @plant(Loan, "copy")
    def compared(copy, loan):
        overwritten.append(set(chunk := copy(loan)) == {255})
        return chunk

    overwritten = []
    play(load_in_bad_weather, one_host(seed))
    assert any(overwritten)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("is_lender", [False, True])
@pytest.mark.parametrize("pause_s", [None, 0.5, 20])
def test_either_end_of_a_loan_is_killed_or_paused(seed, is_lender, pause_s):
    def fault(seen):
        victim = seen.detail.caller.place if is_lender else seen.place
        if pause_s is None:
            restart(victim)
        else:
            world.scheduler.after(pause_s, victim.pause())

    async def story(world):
        await load(world, fault)
        await asyncio.sleep(pause_s or 0)

    play(story, world := one_host(seed))


@pytest.mark.parametrize("seed", range(4))
def test_some_loans_cannot_be_read_after_others_were(seed, plant):
    @plant(Loan, "copy")
    def at_times(copy, loan):
        seen.append(draw.random() < 0.85)
        return copy(loan if seen[-1] else replace(loan, pid=0))

    draw, seen = (world := one_host(seed)).random("loans"), []
    play(load_in_bad_weather, world)
    assert not all(seen)
