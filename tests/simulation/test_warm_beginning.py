"""A warm start is checked and served beside the saving of its layout. No fault in between changes its fit."""

import asyncio

import numpy as np
import pytest

from elastic_cp.model.search import continuation, samples, tournament
from elastic_cp.model.search.earlier import Earlier
from elastic_cp.protocol.epochs import stragglers
from elastic_cp.protocol.load import sums
from tests.simulation import counting, users
from tests.simulation.scenarios import finished, followers, play, reply, request, written
from tests.simulation.test_rounds import counted
from tests.simulation.world import World


def warm_job(world, **spec):
    earlier = Earlier((1.0,) * counting.RANK, 1.0)
    return users.submit(world, warm=True, earlier=earlier, **spec)


@pytest.fixture(params=[False, True], ids=["unchanged", "changed"])
def has_changed(request, monkeypatch):
    """The simulator's model only counts exchanges."""
    monkeypatch.setattr(continuation, "counted", lambda *_: continuation.Counted(np.ones(1), 1, 1, 0))
    monkeypatch.setattr(continuation, "judge", lambda *_: ((), request.param))
    monkeypatch.setattr(samples, "is_searched", lambda _: True)
    return request.param


@pytest.fixture(autouse=True)
def slow_sums(plant):
    @plant(sums, "save")
    async def late(save, *arguments):
        await asyncio.sleep(1)
        return await save(*arguments)


def test_the_check_does_not_wait_for_the_sums_and_training_does(has_changed):
    async def story(world):
        counts, served, job = counted(world), world.when(reply("Serve")), await warm_job(world)
        await served
        await asyncio.sleep(0.3)
        checks = counts["Continue"]
        assert checks and not (world.records[job].layout or counts["Work"] or counts["RunTrial"])
        record = await finished(world, job)
        assert (record.epoch, counts["Continue"], bool(counts["RunTrial"])) == (1, checks, has_changed)
        assert record.searches[record.rank].standings.done

    play(story, World(0))


MOMENTS = {
    "checking": request("Continue"),
    "served": reply("Serve"),
    "laid out": written(lambda job: job.layout),
    "training": request("Work"),
}


@pytest.mark.parametrize("victim", ["leader", "worker"])
@pytest.mark.parametrize("moment", MOMENTS)
def test_a_loss_costs_only_time(has_changed, moment, victim):
    async def story(world):
        place = world.leader if victim == "leader" else followers(world)[0]
        killed, job = world.when(MOMENTS[moment], lambda _: place.lose_power()), await warm_job(world)
        await killed
        await asyncio.sleep(3)
        place.start()
        assert (await finished(world, job, 120)).state == "converged"

    play(story, World(0))


def test_the_first_nodes_pass_the_earlier_rows_on(has_changed):
    async def story(world):
        passed = world.when(lambda seen: request("FetchFirstRows")(seen) and seen.detail.request.is_of_a_peer)
        job = await warm_job(world, grid=(8, 1, 1))
        await passed
        assert (await finished(world, job)).epoch == 1

    play(story, World(0, 8))


def test_a_machine_that_has_been_slow_checks_nothing(has_changed):
    async def story(world):
        slow, checkers = followers(world)[0], set()
        world.leader.node._election.leader._members.speeds.usual[slow.machine] = 0.5
        world.watchers.append(lambda seen: request("Continue")(seen) and checkers.add(seen.place))
        await finished(world, await warm_job(world, grid=(8, 1, 1)))
        assert checkers and slow not in checkers

    world = World(0, 8)
    world.limits += [(stragglers, "MOST_SHUNNED", 0.25), (samples, "LEAST_COUNTED", 1)]
    world.limits.append((tournament, "MOST_SEARCHERS", 6))
    play(story, world)
