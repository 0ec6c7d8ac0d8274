"""What a time limit counts, and what it does not wait for."""

import asyncio

import pytest

from elastic_cp.protocol.train.predictive_scores import GRACE_S
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, request, scenario, stalled

ENDLESS = 10**6


@scenario()
async def test_a_job_that_waits_for_a_machine_keeps_its_time(world):
    absent = followers(world)[0]
    world.input_holders = [[place.machine] for place in world.places]
    world.when(request("Shuffle", at=absent), lambda _: absent.lose_power())
    job = await users.submit(world, time_limit_s=60)
    await stalled(world, job, ".parquet")
    await asyncio.sleep(100)
    absent.start()
    record = await finished(world, job)
    assert record.state == "converged" and sum(record.seconds.values()) < 60


@pytest.fixture(autouse=True)
def fitted_afresh(monkeypatch):
    monkeypatch.setattr("elastic_cp.model.prediction.held_out.is_fitted_afresh", lambda problem: True)


async def seconds_with_a_slow_fit_afresh(world, ranks):
    world.wires.delays.append(lambda flight: flight.kind == "FitAfresh" and 15.0)
    began, job = world.now, await users.submit(world, exchanges=ENDLESS, ranks=ranks, time_limit_s=5)
    record = await finished(world, job)
    world.wires.delays.clear()
    return world.now - began, record


@scenario()
async def test_the_result_does_not_wait_long_for_the_fit_behind_the_predictive_fit(world):
    seconds, record = await seconds_with_a_slow_fit_afresh(world, ranks=1)
    assert (
        seconds < 5 + GRACE_S + 4 and record.state == "stopped" and record.latest.predictive_interval is None
    )
    assert any("no predictive fit" in event.text for event in record.events)


@scenario()
async def test_nor_does_that_of_several_ranks(world):
    seconds, record = await seconds_with_a_slow_fit_afresh(world, ranks=2)
    assert seconds < 5 + 2 * (GRACE_S + 4) and record.state == "stopped"
    assert any("cannot tell it from rank" in event.text for event in record.events)


@scenario()
async def test_versions_are_saved_while_the_fit_behind_the_predictive_fit_goes_on(world):
    world.wires.delays.append(lambda flight: flight.kind == "FitAfresh" and 200.0)
    record = await finished(world, await users.submit(world, exchanges=ENDLESS, ranks=2, time_limit_s=30))
    world.wires.delays.clear()
    assert record.history[0].seconds < 15
