"""A new leader goes on with the unended jobs while it reads the ended ones, which may take a minute."""

import asyncio

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.access import overview, sights
from elastic_cp.protocol.access.datasets import dataset_states
from elastic_cp.protocol.jobs.upkeep import Upkeep
from tests.simulation import users
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished, followers, play, training
from tests.simulation.world import World

LISTING_S = 60.0


def with_a_slow_listing(story, world=None):
    """The story gets the ids of a job that has converged and of one that was cancelled."""

    async def whole(world):
        done = (await finished(world, await users.submit(world, exchanges=2))).id
        await world.control.cancel(cancelled := await users.submit(world))
        await finished(world, await users.submit(world, exchanges=2))
        send = world.ledger.request

        def slowly(place, answer, operation, *arguments):
            is_listing = operation == world.ledger.scan and arguments == ("jobs/",)
            world.scheduler.after(LISTING_S * is_listing, send, place, answer, operation, *arguments)

        world.ledger.request = slowly
        await story(world, done, cancelled)
        world.ledger.request = send

    play(whole, world or World(0))


async def replace_the_leader(world):
    (old := world.leader).kill()
    await asyncio.sleep(3)
    old.start()
    return world.now


def test_jobs_go_on_and_begin_before_the_history_is_read():
    async def story(world, done, _):
        running, since = await training(world), await replace_the_leader(world)
        await finished(world, running)
        await finished(world, await users.submit(world, exchanges=2))
        added = await finished(world, await taps.add(sorted(taps.feed.files)[:1]))
        await world.control.delete(added.id)
        assert (await sights.look(world.control, done)).record.state == "converged"
        nodes = await world.control.nodes()
        assert all(node.catching_up for node in nodes) and world.now - since < LISTING_S / 2
        await asyncio.sleep(LISTING_S)
        assert not any(node.catching_up for node in await world.control.nodes())
        assert [record.id for record in await users.jobs(world)] == [
            job for job in world.records if job != added.id
        ]

    taps = Taps(world := World(0))
    with_a_slow_listing(story, world)


@pytest.mark.parametrize("after_s", [0, 3])
def test_the_status_needs_no_history(after_s):
    async def story(world, *_):
        added = await finished(world, await taps.add(sorted(taps.feed.files)[:1]))
        await world.control.delete(added.id)
        running, old = await training(world), world.leader
        old.kill()
        await asyncio.sleep(after_s)
        began, (seen, notes) = world.now, await overview.unended_jobs(world.control)
        assert [each.record.id for each in seen] == [running]
        assert not after_s or any("ended jobs" in note for note in notes)
        assert [state.name for state in await dataset_states(world.control)] == ["taps"]
        assert world.now - began < 2
        old.start()

    taps = Taps(world := World(0))
    with_a_slow_listing(story, world)


def test_a_restarted_job_is_found_and_a_deleted_one_does_not_return():
    async def story(world, done, cancelled):
        await replace_the_leader(world)
        await world.control.restart(cancelled)
        since = await replace_the_leader(world)
        await finished(world, cancelled)
        await world.control.delete(done)
        assert world.now - since < LISTING_S / 2
        await asyncio.sleep(LISTING_S)
        assert done not in {record.id for record in await users.jobs(world)}

    with_a_slow_listing(story)


def test_a_stall_shows_in_time_after_a_long_listing():
    async def story(world, *_):
        await replace_the_leader(world)
        await asyncio.sleep(LISTING_S)
        job = await training(world, exchanges=40)
        world.ledger.stranded += world.places
        await asyncio.sleep(5)
        assert "ledger" in ((await users.progress(world, job)).failure or "")
        world.ledger.stranded.clear()
        await finished(world, job)

    with_a_slow_listing(story)


def test_a_job_that_a_client_deletes_during_a_listing_is_not_taken_for_lost():
    """The leader has just read the page of deleted jobs, for another reason."""

    async def story(world):
        job, send = (await finished(world, await users.submit(world, exchanges=2))).id, world.ledger.request

        async def delete_first(*request):
            await world.control.registry.deleted_among([job])
            await world.control.ledger_registry.delete_jobs([job])
            send(*request)

        def late(*request):
            if request[2] == world.ledger.revisions and request[3:] == ("jobs/",):
                world.ledger.request = send
                world.client.process.create_task(delete_first(*request))
            else:
                send(*request)

        world.ledger.request = late
        await world.control.ledger_registry.update_job(job, lambda record: replace(record, one_host=True))
        await asyncio.sleep(15)
        assert world.records[job].deleted and not (await world.control.registry.rollback()).lost

    play(story, World(0))


def test_a_running_job_is_repaired_before_the_rest_of_the_history_when_a_node_is_lost(plant):
    turns = []

    @plant(Upkeep, "_repair")
    async def slowly(repair, upkeep, record):
        turns.append(record.id)
        await asyncio.sleep(2 * record.ended)
        return await repair(upkeep, record)

    async def story(world):
        await users.assembled(world)
        for _ in range(12):
            await world.control.cancel(await users.submit(world))
        job, lost = await training(world, exchanges=400), followers(world)[:2]
        await asyncio.sleep(30)
        for place in lost:
            turns.clear()
            place.kill()
            await asyncio.sleep(8)
            assert job in turns

    World(0, 6).run(story)
