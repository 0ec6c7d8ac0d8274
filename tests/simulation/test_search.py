"""A failure in the search costs the lost searchers' trials, and a time limit cuts trials short."""

import asyncio
from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace

from elastic_cp.model.training.budget import REFIT_SHARE
from elastic_cp.protocol.core import registry
from elastic_cp.protocol.core.ports import Entry
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.load import copies
from elastic_cp.protocol.search import generation_steps
from elastic_cp.protocol.search.messages import RunTrial
from elastic_cp.protocol.train import epoch_start
from elastic_cp.protocol.train.messages import Work
from elastic_cp.protocol.train.shard_server import Serving
from elastic_cp.protocol.train.versions import Versions
from tests.simulation import counting, users
from tests.simulation.scenarios import finished, followers, holders, play, reply, request, written
from tests.simulation.world import World

GRID = (2, 1, 1)
"""Two searchers need three generations at least."""
BLOCKS = 6
TRIAL_MS = 8000


async def after_a_generation(world):
    """A job that has just written its first, and the list that gets the number of each later trial's."""
    job, generations = await users.submit(world, exchanges=2, grid=GRID), []
    await world.when(written(lambda record: record.searches))

    def note(seen):
        if request("RunTrial")(seen):
            generations.append(seen.detail.request.generation)

    world.watchers.append(note)
    return job, generations


@pytest.mark.parametrize("moment", [request("RunTrial"), reply("RunTrial"), request("Put"), reply("Put")])
@pytest.mark.parametrize("victims", ["the node", "the coordinator", "all"])
def test_a_failure_in_the_search_costs_one_generation_at_most(victims, moment):
    async def story(world):
        job, generations = await after_a_generation(world)
        seen = await world.when(moment)
        struck = {"the node": [seen.place], "the coordinator": [world.leader], "all": world.places}[victims]
        before = world.records[job]
        standings = before.searches[before.rank].standings
        assert not standings.done
        for place in struck:
            place.lose_power()
        generations.clear()
        await asyncio.sleep(1)
        for place in struck:
            place.start()
        assert (await finished(world, job)).epoch > before.epoch
        assert min(generations) >= standings.generations, "a generation is run again"

    play(story, World(0))


@pytest.mark.parametrize("flaw", ["damaged", "unreadable"])
def test_a_search_whose_models_are_lost_begins_again(flaw):
    async def story(world):
        job, generations = await after_a_generation(world)
        await asyncio.sleep(0.1)
        (found,) = world.records[job].searches.values()
        for name in (model.name(0) for model in found.models):
            for place in holders(world, name):
                setattr(place.platter.files[name], flaw, True)
        followers(world)[0].kill()
        assert (await finished(world, job)).state == "converged"
        assert 0 in generations

    play(story, World(0))


@pytest.mark.parametrize("lost", ["winner", "labels"])
@pytest.mark.parametrize("with_the_workers", [False, True])
def test_training_goes_on_from_memory_when_what_it_began_with_is_lost(lost, with_the_workers, monkeypatch):
    """Before its first version. It begins again only if the workers have lost their rows too."""
    monkeypatch.setattr(Versions, "wants_pin", lambda _: False)

    async def story(world):
        job, asked = await users.submit(world, exchanges=12, grid=(BLOCKS, 1, 1)), []
        await world.when(lambda seen: request("Apply")(seen) and seen.detail.request.step == 4)
        record = world.records[job]
        folder = record.searches[record.rank].models[0] if lost == "winner" else record.layout.dictionaries
        for place in holders(world, folder.name(0)):
            place.platter.become({n: file for n, file in place.platter.files.items() if n != folder.name(0)})
        world.watchers.append(lambda seen: seen.what == "request" and asked.append(seen.detail.request))
        for place in world.places if with_the_workers else followers(world)[:1]:
            place.kill()
            place.start()
        assert (await finished(world, job)).state == "converged"
        began_at = next(each.step for each in asked if isinstance(each, Work))
        assert (began_at == 0) == with_the_workers
        assert any(isinstance(each, RunTrial) for each in asked) == (with_the_workers and lost == "winner")

    play(story, World(0, BLOCKS))


@pytest.mark.parametrize("seed", range(2))
def test_a_job_cancelled_before_its_search_is_read_back_does_not_go_on(seed, plant):
    """The search's last write lands unanswered. The record that is read back has lost the models."""
    world, served = World(seed), []

    @plant(epoch_start, "serve")
    async def noted(serve, view, *more):
        served.append(view.writer.record.state)
        return await serve(view, *more)

    def ends_the_search(record):
        return record.state == "running" and any(each.standings.done for each in record.searches.values())

    def lands_unanswered(key, value):
        if key.startswith("jobs/") and ends_the_search(registry.decode(Entry(value, 0), JobRecord)):
            world.ledger.landings.clear()
            world.ledger.stranded.append(world.leader)
            return 0.001

    async def story(world):
        leader = world.leader
        world.ledger.landings.append(lands_unanswered)
        job = await users.submit(world, exchanges=2, grid=GRID)
        await world.when(written(ends_the_search))
        await world.control.cancel(job)
        world.ledger.stranded.remove(leader)
        await asyncio.sleep(10)
        assert world.records[job].state == "cancelled" and not served

    play(story, world)


def test_a_search_that_forgets_its_generations_is_caught(plant):
    @plant(generation_steps, "search")
    async def forgetful(search, view, *more):
        view.writer._claim.record = replace(view.writer.record, searches={})
        await search(view, *more)

    with pytest.raises(AssertionError, match="run again"):
        test_a_failure_in_the_search_costs_one_generation_at_most("the node", request("RunTrial"))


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
        job = await users.submit(world, period_ms=TRIAL_MS, time_limit_s=3.0 / (1 - REFIT_SHARE))
        await asyncio.sleep(2.5)
        assert signals and not any(stopped() for stopped in signals)
        await asyncio.sleep(1)
        assert all(stopped() for stopped in signals)
        record = await finished(world, job)
        assert record.state == "stopped" and record.version
        assert record.searches[counting.RANK].standings.generations == 1

    play(story, World(0, 4))


def test_the_survivors_search_on_while_a_lost_block_is_brought_back(monkeypatch):
    back, bring_back = [], copies.bring_back

    async def slowly(view, layout):
        await asyncio.sleep(2)
        back.append(await bring_back(view, layout))

    monkeypatch.setattr(copies, "bring_back", slowly)

    async def story(world):
        job = await users.submit(world, exchanges=1, grid=(BLOCKS, 1, 1))
        await world.when(request("RunTrial"))
        await asyncio.sleep(0.15)
        (lost := followers(world)[0]).kill()
        await world.when(written(lambda record: record.epoch > 1 and record.searches))
        assert not back and world.records[job].state == "stalled"
        await finished(world, job)
        assert back
        lost.start()

    play(story, World(0, BLOCKS))


@pytest.mark.parametrize("is_wide", [True, False])
def test_one_owner_of_a_wide_tensor_fetches_what_was_found_for_the_others(is_wide, monkeypatch):
    monkeypatch.setattr(epoch_start, "is_wide", lambda _: is_wide)
    first_rows, fetch, fetching, asked_for = Serving.first_rows, Session.first_rows, defaultdict(set), []

    async def noted(self, asked):
        asked_for.append(asked)
        return await first_rows(self, asked)

    async def fetched(self, file):
        fetching[file.name].add(self.host.me)
        return await fetch(self, file)

    monkeypatch.setattr(Serving, "first_rows", noted)
    monkeypatch.setattr(Session, "first_rows", fetched)

    async def story(world):
        job = await users.submit(world, exchanges=2, grid=GRID, owners=2)
        assert (await finished(world, job)).state == "converged"

    play(story, World(0))
    assert len(asked_for) > 1
    assert all(each.labels for each in asked_for)
    (found,) = {each.file.name for each in asked_for}
    assert len(fetching[found]) == (1 if is_wide else len(asked_for))
