"""Several submitters: whose job starts when, what priority passes, and what `status` says meanwhile."""

import asyncio
import itertools
import random
from datetime import date

import pytest

from elastic_cp.client.api.statuses import status_of
from elastic_cp.protocol.core.ports import Party
from elastic_cp.protocol.epochs import allocation, fairness
from tests.simulation import test_datasets, users
from tests.simulation.scenarios import finished, play, request, stalled, training
from tests.simulation.test_side_by_side import ENDLESS, LARGE, cancel_all, machines, queued, shared
from tests.simulation.world import World


async def status(world, job):
    return await status_of(world.control, world.records[job])


async def next_after(world, job):
    """Cancels it, and returns the one job that starts for that."""
    waiting = [each for each, record in world.records.items() if record.state == "queued"]
    await world.control.cancel(job)
    await asyncio.sleep(3)
    (started,) = (each for each in waiting if world.records[each].workers)
    return started


@shared(8)
async def test_submitters_take_turns_with_their_large_jobs(world):
    running = await training(world, submitter="a", **LARGE)
    a2, a3, b1, b2, c1 = [await users.submit(world, submitter=name, **LARGE) for name in "aabbc"]
    await asyncio.sleep(3)
    assert (await status(world, b1)).reason.startswith(f"waiting for job {running} of a to end")
    turns = [b1, c1, a2, b2, a3]
    assert [(await status(world, job)).queue_place for job in turns] == [1, 2, 3, 4, 5]
    assert [running := await next_after(world, running) for _ in turns] == turns
    await cancel_all(world)


@shared(4)
async def test_a_small_job_does_not_wait_for_another_submitters_twenty(world):
    parties = set()
    world.watchers.append(lambda seen: request("Open")(seen) and parties.add(seen.detail.request.party))
    many = [await users.submit(world, submitter="a", exchanges=ENDLESS) for _ in range(20)]
    small = await finished(world, await users.submit(world, submitter="b"), within_s=15)
    assert not small.waited_in and parties == {Party("a"), Party("b")}
    assert [job for job in many if world.records[job].workers] == many[:3]
    assert (
        await status(world, many[3])
    ).reason == "waiting for one of 3 jobs to end, 3 of them its submitter's"
    await cancel_all(world)


@shared(4)
async def test_a_slow_save_beside_a_job_with_priority_blames_no_machine(world):
    urgent = await training(world, priority=True, exchanges=ENDLESS)
    job = await training(world, exchanges=ENDLESS)
    world.wires.delays.append(lambda flight: flight.kind == "ScoreBlock" and 120.0)
    await stalled(world, urgent, "taking too long")
    await asyncio.sleep(15)
    assert world.records[job].state == "running"
    await world.control.cancel(urgent)
    await stalled(world, job, "taking too long")
    world.wires.delays.clear()
    await cancel_all(world)


@shared(4)
async def test_beside_a_job_with_priority_a_job_says_so_and_a_hung_write_shows_as_soon(world):
    urgent = await training(world, submitter="timer", priority=True, exchanges=ENDLESS)
    job = await training(world, exchanges=ENDLESS)
    said = [await status(world, each) for each in (urgent, job)]
    assert [(each.state, each.reason) for each in said] == [
        ("running", None),
        ("running", f"giving way to job {urgent} of timer, which has priority"),
    ]
    world.wires.delays.append(lambda flight: flight.kind == "SaveShards" and 120.0)
    await stalled(world, urgent, "taking too long")
    await asyncio.sleep(10)
    assert "taking too long" in world.records[job].reason
    world.wires.delays.clear()
    await cancel_all(world)


def middling_if_named(claim, rows=allocation.Claim.rows.fget):
    return rows(claim) + 10**6 * bool(claim.record.spec and claim.record.spec.name)


@shared(4, (allocation.Claim, "rows", property(middling_if_named)))
async def test_one_submitters_small_and_middling_jobs_do_not_wait_for_each_other(world):
    many = [await users.submit(world, exchanges=ENDLESS, name="middling") for _ in range(5)]
    assert not (await finished(world, await users.submit(world), within_s=15)).waited_in
    for _ in range(3):
        await training(world, exchanges=ENDLESS)
    await queued(world, exchanges=ENDLESS)
    assert await next_after(world, many[0]) == many[3]
    await cancel_all(world)


@shared(4)
async def test_a_full_node_goes_next_to_a_submitter_who_has_none_of_it(world):
    running = [await training(world, submitter=name, exchanges=ENDLESS) for name in "abcdef"]
    _, newcomer = [await queued(world, submitter=name, exchanges=ENDLESS) for name in "ag"]
    assert await next_after(world, running[1]) == newcomer
    await cancel_all(world)


@shared(10)
async def test_a_job_with_priority_starts_at_once_on_all_nodes(world):
    await training(world, exchanges=ENDLESS)
    await training(world, **LARGE)
    waiting = await queued(world, **LARGE)
    weekly = await training(world, priority=True, **LARGE)
    assert (len(machines(world, weekly)), world.records[waiting].state) == (10, "queued")
    await cancel_all(world)


@shared(8)
async def test_a_stream_of_jobs_with_priority_starves_nobody(world):
    urgent = [await training(world, priority=True, **LARGE)]
    usual = [await users.submit(world, **LARGE) for _ in range(2)]
    urgent += [await users.submit(world, priority=True, **LARGE) for _ in range(2 * fairness.MOST_PASSES + 2)]
    await asyncio.sleep(1)
    for passes, (job, following) in enumerate(itertools.pairwise(urgent)):
        await world.control.cancel(job)
        await users.until(world, lambda job=following: world.records[job].workers, within_s=3)
        assert [bool(world.records[job].workers) for job in usual] == [passes >= fairness.MOST_PASSES, False]
    await cancel_all(world)


def test_a_drop_and_an_erasure_do_not_wait_for_a_large_fit():
    async def story(world, taps):
        world.wires.delays.append(lambda flight: flight.kind == "OpenWindow" and 30.0)
        fits = [await taps.fit() for _ in range(2)]
        await asyncio.sleep(1)
        riders = [row.rider for row in next(iter(taps.feed.files.values()))[:3]]
        assert (await finished(world, await taps.erase(riders), within_s=5)).changed.erased
        assert (await finished(world, await taps.drop(date(2025, 3, 5)), within_s=5)).changed.dropped
        assert not any(world.records[job].ended for job in fits)
        world.wires.delays.clear()

    test_datasets.play(story)


@pytest.mark.parametrize("seed", range(6))
def test_each_submitters_jobs_start_in_order_and_all_end_though_the_leader_dies(seed):
    draw, world, starts = random.Random(seed), World(seed, 5), {}
    if seed % 2:
        world.rows_a_node = allocation.ROWS_A_NODE
    world.watchers.append(
        lambda _: starts.update({job: 0 for job, own in world.records.items() if own.workers})
    )

    async def story(world):
        jobs = []
        for count in range(14):
            name, priority = draw.choice("aaaabbc"), draw.random() < 0.2
            jobs.append(
                await users.submit(world, submitter=name, priority=priority, exchanges=draw.randint(2, 12))
            )
            await asyncio.sleep(draw.expovariate(4))
            if count == 10:
                (leader := world.leader).kill()
                leader.start()
        for job in jobs:
            await finished(world, job, within_s=180)
        for party in {world.records[job].party for job in jobs}:
            own = [job for job in jobs if world.records[job].party == party]
            assert [job for job in starts if job in own] == own

    play(story, world)
