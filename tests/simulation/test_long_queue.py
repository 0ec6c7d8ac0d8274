"""Each look of a waiting job goes through the whole line, on the leader's one loop."""

import asyncio
from types import SimpleNamespace

import pytest

from elastic_cp.client.api.job import Job, look_at
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core.tasks import every, first
from elastic_cp.protocol.epochs.allocation import Allocation
from tests.simulation import users
from tests.simulation.scenarios import finished, request, training
from tests.simulation.test_full_disks import small_jobs
from tests.simulation.world import World


def test_the_jobs_far_back_in_a_burst_do_not_look_at_every_change(plant):
    looks = []

    @plant(Allocation, "take")
    def counted(take, allocation, claim):
        looks.append(claim)
        return take(allocation, claim)

    async def story(world):
        await users.assembled(world)
        for job in await every(users.submit(world, exchanges=2, submitter=f"u{at}") for at in range(50)):
            await finished(world, job)

    small_jobs(6).run(story)
    assert len(looks) < 50 * 50


async def watch(control, job, until):
    """As `Job.wait` does."""
    record = status = None
    while not (status and until(status)):
        record, status = await look_at(
            control, job, record, patient=bool(status and status.state == "stalled")
        )
    return status


async def watched_in_the_queue(world):
    ahead, job, began = await training(world, exchanges=200), await users.submit(world), world.now
    assert (await watch(world.control, job, lambda _: world.now > began + 3)).queue_place == 1
    return ahead, job


@pytest.mark.parametrize("fault", ["ledger", "leader", "all nodes", "cancel"])
def test_a_client_in_the_queue_learns_in_time_of(fault):
    async def story(world):
        await users.assembled(world)
        (_, job), began = await watched_in_the_queue(world), world.now
        if fault == "ledger":
            world.ledger.stranded += world.places
        elif fault == "cancel":
            await Control(*world.ports(world.client), world.client.wall_clock).cancel(job)
        elif fault == "leader":
            world.ledger.stranded += world.places
            world.leader.pause()
        else:
            for place in world.places:
                place.kill()
        status = await watch(world.control, job, lambda status: status.state != "queued")
        assert status.state == ("cancelled" if fault == "cancel" else "stalled") and world.now - began < 5

    World(0).run(story)


def test_it_learns_in_time_of_a_ledger_that_it_cannot_reach_itself(monkeypatch):
    """No status can be read then. `Job.wait` shows the silence of its look as a stall."""
    monkeypatch.setattr("elastic_cp.client.api.job.Errands", lambda: SimpleNamespace(put=lambda tell: tell()))

    async def story(world):
        await users.assembled(world)
        (_, job), began, silence = await watched_in_the_queue(world), world.now, asyncio.Event()
        world.ledger.stranded += [*world.places, world.client]
        waiting = Job(job, None, world.control, SimpleNamespace(run=lambda look, _: look))
        await first(waiting._look(silence.set), silence.wait())
        assert silence.is_set() and world.now - began < 5

    World(0).run(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a-burst-of-clients-waits-for-minutes")
def test_a_job_costs_the_leader_no_more_in_a_larger_burst():
    def requests_a_job(jobs):
        async def client(world, name):
            job = await users.submit(world, exchanges=2, submitter=name)
            await watch(Control(*world.ports(world.client)), job, lambda status: status.ended)

        async def story(world):
            await users.assembled(world)
            world.watchers.append(lambda seen: world.counts.update(looks=request("GetProgress")(seen)))
            await every(client(world, f"u{at}") for at in range(jobs))
            return world.counts["looks"] / jobs

        return small_jobs(3).run(story)

    assert requests_a_job(18) < 1.25 * requests_a_job(3)
