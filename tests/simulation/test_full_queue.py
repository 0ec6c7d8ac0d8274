"""A long or full queue under faults. See journal/bugs/a-long-queue-under-faults.md."""

import asyncio
import contextlib
from datetime import date

import pytest

from elastic_cp.errors import Busy
from elastic_cp.protocol.core import bounds
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.epochs.allocation import Allocation
from elastic_cp.protocol.jobs import messages as m
from elastic_cp.protocol.jobs.edits import Restart
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, stalled
from tests.simulation.test_datasets import play
from tests.simulation.test_full_disks import small_jobs
from tests.simulation.world import World

BOUND = 3


def test_a_job_costs_a_new_leader_no_more_in_a_longer_queue(plant):
    looks = []

    @plant(Allocation, "take")
    def counted(take, allocation, claim):
        looks.append(sum(not each.is_asleep for each in allocation._line.values()))
        return take(allocation, claim)

    def looks_a_job(jobs):
        async def story(world):
            await users.assembled(world)
            for at in range(jobs):
                await users.submit(world, exchanges=200, submitter=f"u{at}")
            await asyncio.sleep(5)
            looks.clear()
            world.leader.kill()
            await asyncio.sleep(10)
            return sum(looks) / jobs

        return small_jobs(4).run(story)

    assert looks_a_job(120) < 1.25 * looks_a_job(40)


def test_without_a_second_machine_the_queue_shows_it_and_spends_no_epoch():
    async def story(world):
        await users.assembled(world)
        jobs = [await users.submit(world, exchanges=200, submitter=f"u{at}") for at in range(50)]
        await asyncio.sleep(5)
        waiting = {job: own.epoch for job in jobs if (own := world.records[job]).state == "queued"}
        for place in (away := followers(world)):
            place.kill()
        for job in waiting:
            await stalled(world, job, "needs nodes on two machines")
        assert waiting and all(world.records[job].epoch == epoch for job, epoch in waiting.items())
        for place in away:
            place.start()
        await users.until(world, lambda: world.records[jobs[-1]].state == "queued")

    small_jobs(4).run(story)


def test_a_change_far_back_in_its_datasets_line_costs_no_listing_and_no_write(plant):
    listings = []

    @plant(Registry, "unended_jobs")
    def counted(read, registry):
        listings.append(None)
        return read(registry)

    async def story(world, taps):
        world.wires.delays.append(lambda flight: flight.kind == "Open" and 3.0)
        jobs = [await taps.drop(date(2025, 3, 4)) for _ in range(60)]
        await asyncio.sleep(1)
        listings.clear()
        await asyncio.sleep(5)
        assert len(listings) < 4 * 5 * 12
        world.wires.delays.clear()
        assert len((await finished(world, jobs[-1])).events) < 20

    play(story)


def with_a_full_queue(story):
    async def whole(world):
        await users.assembled(world)
        for _ in range(BOUND):
            await users.submit(world, exchanges=400)
        await story(world)

    world = World(0)
    world.limits.append((bounds, "MOST_UNENDED_JOBS", BOUND))
    world.run(whole)


def test_a_job_that_is_refused_as_busy_never_appears():
    """The way to the leader mends while the client's own commit is still on its way to the ledger."""

    async def story(world):
        mends, known, is_refused = [world.wires.cut([world.client], world.places)], set(world.records), False

        def delay_the_commit(key, _value):
            if key.startswith("jobs/") and key.removeprefix("jobs/") not in known:
                while mends:
                    mends.pop()()
                return 10.0
            return None

        world.ledger.landings.append(delay_the_commit)
        try:
            await users.submit(world)
        except Busy:
            is_refused = True
        await asyncio.sleep(20)
        assert not is_refused or all(world.records[job].deleted for job in world.records.keys() - known)

    with_a_full_queue(story)


def test_the_bound_holds_for_a_client_that_is_cut_off_from_the_leader():
    async def story(world):
        world.scheduler.after(10, world.wires.cut([world.client], world.places))
        for _ in range(5):
            with contextlib.suppress(Busy):
                await users.submit(world)
        assert sum(not record.ended for record in world.records.values()) <= BOUND

    with_a_full_queue(story)


def test_a_refused_job_is_not_created_by_its_first_attempt_when_there_is_room_again():
    async def story(world):
        late, known = [10.0], set(world.records)
        world.wires.delays.append(lambda flight: flight.kind == "Submit" and late and late.pop())
        world.scheduler.after(1, lambda: world.ledger.stranded.append(world.leader))
        with pytest.raises(Busy):
            await users.submit(world)
        world.ledger.stranded.clear()
        await world.control.cancel(min(known))
        await asyncio.sleep(20)
        assert world.records.keys() == known

    with_a_full_queue(story)


def test_a_queue_that_has_emptied_is_not_full_to_a_client_without_a_leader():
    async def story(world):
        for job in list(world.records):
            await world.control.cancel(job)
        await asyncio.sleep(5)
        for place in world.places:
            place.kill()
        await users.submit(world)

    with_a_full_queue(story)


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_the_bound_holds_for_a_restart(is_cut_off):
    async def story(world):
        await world.control.cancel(job := min(world.records))
        last = await users.submit(world)
        if is_cut_off:
            world.scheduler.after(10, world.wires.cut([world.client], world.places))
        with pytest.raises(Busy, match="try again"):
            await world.control.restart(job)
        assert sum(not record.ended for record in world.records.values()) <= BOUND
        assert not (await world.control.restart(last)).ended, "it has its place already"
        await world.control.cancel(last)
        await asyncio.sleep(15)
        assert not (await world.control.restart(job)).ended

    with_a_full_queue(story)


def test_a_refused_restart_is_not_made_by_its_first_attempt_when_there_is_room_again():
    async def story(world):
        await world.control.cancel(job := min(world.records))
        last, late = await users.submit(world), [20.0]
        world.wires.delays.append(lambda flight: flight.kind == "Amend" and late and late.pop())
        with pytest.raises(Busy):
            await world.control.restart(job)
        await world.control.cancel(last)
        await asyncio.sleep(20)
        assert world.records[job].state == "cancelled"

    with_a_full_queue(story)


def test_the_list_keeps_a_job_that_a_client_restarts_while_the_leader_shortens_it(plant):
    """The leader has the new list and the old record, and learns of the write before it commits."""

    async def story(world):
        await users.assembled(world)
        await world.control.cancel(job := await users.submit(world))
        registry, read = world.leader.node._election._registry, Registry._unended
        registry.mirror._others.clear()
        await m.Amend(job, Restart(0.0, 0), "token").carry_out(world.control.ledger_registry)

        @plant(Registry, "_unended")
        async def slowly(_, own, draft):
            unended = await read(own, draft)
            await own.confirm()
            return unended

        await asyncio.wait([world.leader.process.create_task(registry.shorten_the_list(0))])
        assert job in await world.control.ledger_registry.unended_jobs()

    World(0).run(story)
