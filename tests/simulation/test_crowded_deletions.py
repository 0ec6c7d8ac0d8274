"""All deletions of an hour's jobs write one page of the ledger."""

import asyncio

import pytest

from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.tasks import every
from tests.simulation import users
from tests.simulation.scenarios import play
from tests.simulation.test_job_service import count_ledger_calls
from tests.simulation.world import World


async def ended_jobs(world, count):
    jobs = [await users.submit(world) for _ in range(count)]
    await every(map(world.control.cancel, jobs))
    return jobs


def test_a_crowds_deletions_go_together_and_none_goes_past_the_leader(plant):
    drafts = []

    @plant(Registry, "_commit")
    def counted(commit, registry, draft, pending):
        drafts.extend(key for key in draft.values if key.startswith("deleted/"))
        return commit(registry, draft, pending)

    async def story(world):
        jobs = await ended_jobs(world, 64)
        world.ledger.latency_s, calls = 0.1, count_ledger_calls(world)
        await every(map(world.control.delete, jobs))
        world.ledger.latency_s = 0.002
        assert len(drafts) <= 4 and not any(key[:2] == (True, "commit") for key in calls)

    play(story, World(0))


@pytest.mark.parametrize("is_listed", [False, True])
def test_a_job_that_its_client_has_just_deleted_is_not_unknown_to_the_leader(is_listed):
    """The leader has the page from before, and reads the job's key afterwards."""

    async def story(world):
        first, second = await ended_jobs(world, 2)
        registry = world.leader.node._election._registry

        async def at_the_leader(work):
            await asyncio.wait([task := world.leader.process.create_task(work)])
            return task.result()

        registry.mirror._on_void = lambda: None
        await world.control.ledger_registry.delete_jobs([first])
        await at_the_leader(registry.confirm())
        assert await at_the_leader(registry.deleted_among([first, second])) == [first]
        await world.control.ledger_registry.delete_jobs([second])
        if is_listed:
            await at_the_leader(registry.mirror.listing("jobs/"))
        assert await at_the_leader(registry.mirror.peek(f"jobs/{second}")) is None
        assert await at_the_leader(registry.deleted_among([second])) == [second]

    play(story, World(0))
