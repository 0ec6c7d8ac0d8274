"""The time limit also bounds a predictive fit that is measured on the model's own rows."""

import pytest

from elastic_cp.protocol.train.predictive_scores import GRACE_S
from elastic_cp.protocol.train.versions import SLOWEST_SAVE_BASE_S
from tests.simulation import users
from tests.simulation.scenarios import finished, scenario


@pytest.fixture(autouse=True)
def by_own_rows(monkeypatch):
    monkeypatch.setattr("elastic_cp.model.prediction.held_out.is_fitted_afresh", lambda problem: False)


async def with_delays(world, **seconds):
    world.wires.delays.append(lambda flight: seconds.get(flight.kind, False))
    began, job = world.now, await users.submit(world, exchanges=10**6, time_limit_s=5)
    record = await finished(world, job)
    world.wires.delays.clear()
    return world.now - began, record


@scenario()
async def test_the_result_does_not_wait_long_for_it(world):
    seconds, record = await with_delays(world, CrossValidate=15.0)
    assert (
        seconds < 5 + GRACE_S + 4 and record.state == "stopped" and record.latest.predictive_interval is None
    )
    assert any("no predictive fit" in event.text for event in record.events)


@scenario()
async def test_it_is_not_given_up_while_the_result_waits_for_its_score(world):
    _, record = await with_delays(world, ScoreBlock=2 * GRACE_S)
    assert record.latest.predictive_interval is not None


@scenario()
async def test_without_a_limit_it_is_hurried_before_the_save_would_count_as_stalled(world):
    asked = []
    world.wires.delays.append(lambda flight: flight.kind == "CrossValidate" and asked.append(flight.request))
    await finished(world, await users.submit(world))
    assert asked[0].time_left_s is not None and GRACE_S < asked[0].time_left_s < SLOWEST_SAVE_BASE_S
