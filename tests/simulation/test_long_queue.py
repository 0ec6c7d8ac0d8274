"""What waiting jobs and their clients cost the leader, and what those clients learn in time."""

import asyncio
from collections import Counter

import pytest

from elastic_cp.client.api.statuses import look_at
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.allocation import Allocation
from elastic_cp.protocol.jobs.messages import HOLD_S
from tests.simulation import users
from tests.simulation.scenarios import finished, request, stalled, training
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


@pytest.mark.parametrize("fault", ["leader", "full disks"])
def test_a_stall_does_not_make_the_whole_queue_look(fault, plant):
    """Each look goes through all that are awake, and so kept a new leader from the jobs that it resumes."""
    looks = Counter()

    @plant(Allocation, "take")
    def counted(take, allocation, claim):
        looks[claim.record.id] += 1
        return take(allocation, claim)

    async def story(world):
        await users.assembled(world)
        jobs = [await users.submit(world, exchanges=200, submitter=f"u{at}") for at in range(60)]
        await asyncio.sleep(5)
        looks.clear()
        if fault == "leader":
            world.leader.kill()
        else:
            for place in world.places:
                place.platter.full = True
            await stalled(world, jobs[-1], "which is stalled")
            for place in world.places:
                place.platter.full = False
        await asyncio.sleep(10)
        assert world.records[jobs[-1]].state == "queued" and looks[jobs[-1]] <= 3

    small_jobs(4).run(story)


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


def test_it_learns_in_time_of_a_ledger_that_it_cannot_reach_itself():
    async def story(world):
        await users.assembled(world)
        (_, job), began = await watched_in_the_queue(world), world.now
        record = await world.control.job(job)
        world.ledger.stranded += [*world.places, world.client]
        _, status = await look_at(world.control, job, record)
        assert status.state == "stalled" and "ledger" in status.reason and world.now - began < 5

    World(0).run(story)


def test_a_job_costs_the_leader_no_more_in_a_larger_burst(plant):
    """But for the sign of life that each waiting client needs, to show a silent leader in time."""
    work = Counter()

    @plant(Allocation, "take")
    def counted(take, allocation, claim):
        work["looks"] += sum(not each.is_asleep for each in allocation._line.values())
        return take(allocation, claim)

    def cost_a_job(jobs):
        async def client(world, at):
            await asyncio.sleep(at / 20)
            began, job = world.now, await users.submit(world, exchanges=2, submitter=f"u{at}")
            await watch(Control(*world.ports(world.client)), job, lambda status: status.ended)
            work["requests"] -= (world.now - began) / HOLD_S

        async def story(world):
            await users.assembled(world)
            work.clear()
            world.watchers.append(lambda seen: work.update(requests=request("Look")(seen)))
            world.watchers.append(lambda seen: work.update(commits=seen.name == "head"))
            await every(client(world, at) for at in range(jobs))
            return {kind: count / jobs for kind, count in work.items()}

        return small_jobs(3).run(story)

    few, many = cost_a_job(3), cost_a_job(18)  # Looks grow until some jobs are far enough back to sleep.
    assert all(many[kind] < 1.25 * few[kind] for kind in ("requests", "commits")), (few, many)
    few, many = cost_a_job(48), cost_a_job(112)
    assert all(many[kind] < 1.25 * few[kind] for kind in few), (few, many)
