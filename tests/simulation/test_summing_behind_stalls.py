"""A sum for `anomalies` needs no disk, so jobs that are stalled on full disks must not hold it for ever."""

import asyncio
import contextlib

import pytest

from elastic_cp.errors import STALL_TIMEOUT_S, ElasticError
from tests.simulation import users
from tests.simulation.scenarios import play, stalled, training
from tests.simulation.test_full_disks import fill
from tests.simulation.world import World

PATIENCE_S = STALL_TIMEOUT_S + 30


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a loan waits without end behind stalled jobs")
def test_a_sum_behind_a_stalled_job_is_made_or_names_the_stall():
    ended = []

    async def story(world):
        job = await training(world, exchanges=10**6, period_ms=2000)
        fill(world.places)
        await stalled(world, job, "No space left")
        with contextlib.suppress(TimeoutError):
            try:
                await asyncio.wait_for(users.check_margin(world), PATIENCE_S)
            except ElasticError as error:
                assert "stalled" in str(error)
            ended.append(True)
        assert world.records[job].state == "stalled"
        fill(world.places, False)
        await world.control.cancel(job)
        await users.check_margin(world)

    play(story, World(0, 3))
    if not ended:
        raise TimeoutError("the sum still waits, and has said nothing")
