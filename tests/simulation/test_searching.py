"""A failure during the search costs the lost searcher's trial, and a time limit cuts trials short."""

import asyncio
from collections import Counter

import pytest

from tests.simulation import counting, users
from tests.simulation.scenarios import finished, followers, play, request, written
from tests.simulation.world import World

BLOCKS = 6
TRIAL_MS = 8000


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("victim", ["follower", "coordinator"])
def test_survivors_keep_their_samples_and_their_trials(victim, fault, monkeypatch):
    trials, run = [], counting.Searcher.run

    def noted(self, trial, parent, stopped):
        trials.append((self, trial))
        return run(self, trial, parent, stopped)

    monkeypatch.setattr(counting.Searcher, "run", noted)

    async def story(world):
        job = await users.submit(world, exchanges=1, period_ms=TRIAL_MS, grid=(BLOCKS, 1, 1))
        await world.when(request("RunTrial"))
        began = world.now
        await asyncio.sleep(1)
        lost = world.leader if victim == "coordinator" else followers(world)[0]
        resume = getattr(lost, fault)()
        await world.when(written(lambda record: record.searches))
        assert world.records[job].epoch > 1 and world.now - began < TRIAL_MS / 1000 + 1
        await finished(world, job, within_s=200)
        assert len({each for each, _ in trials}) == BLOCKS
        assert set(Counter(trial.seed for _, trial in trials).values()) == {1}
        (resume or lost.start)()

    play(story, World(0, BLOCKS))


def test_a_time_limit_stops_the_trials_and_still_gives_a_result(monkeypatch):
    signals, run = [], counting.Searcher.run

    def noted(self, trial, parent, stopped):
        signals.append(stopped)
        return run(self, trial, parent, stopped)

    monkeypatch.setattr(counting.Searcher, "run", noted)

    async def story(world):
        job = await users.submit(world, period_ms=TRIAL_MS, time_limit_s=3.0)
        await asyncio.sleep(2.5)
        assert signals and not any(stopped() for stopped in signals)
        await asyncio.sleep(1)
        assert all(stopped() for stopped in signals)
        record = await finished(world, job)
        assert record.state == "stopped" and record.version
        assert record.searches[counting.RANK].standings.generations == 1

    play(story, World(0, 4))
