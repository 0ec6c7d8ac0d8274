"""What a job does while it cannot go on, and how it comes out of that."""

import asyncio

import pytest

from elastic_cp.client.api.statuses import look_at, status_of
from elastic_cp.protocol.train import lost_versions
from tests.simulation import users
from tests.simulation.scenarios import (
    finished,
    followers,
    lose_every_holder_of_a_shard,
    play,
    request,
    role,
    scenario,
    stalled,
    training,
    written,
)
from tests.simulation.world import World


async def resumed(world, job, within_s):
    await users.until(world, lambda: world.records[job].state != "stalled", within_s)


async def drop_the_workers_rows(world, job):
    """The job would go on from them in place of a lost version."""
    for place in filter(lambda place: place.node, world.places):
        place.node._roles[job].session.kept.clear()
    await asyncio.sleep(lost_versions.HOLDERS_AWAITED_S + 1)


async def is_quiet(world, job):
    """Whether nothing is written to the job's record for five minutes, once it has settled."""
    await asyncio.sleep(40)
    serial = world.records[job].serial
    await asyncio.sleep(300)
    return world.records[job].serial == serial


@scenario(machines=4)
async def test_a_node_that_reaches_the_leader_and_no_holder_is_set_aside(world):
    """It is the only node without a block, so each epoch would give it the one that was lost."""
    leader, others = world.leader, followers(world)
    leader.platter.full = True
    job = await training(world, exchanges=60, grid=(2, 2, 1))
    await users.until(world, lambda: world.records[job].layout.loaded)
    spare = world.add_place("spare")
    mend = world.wires.cut([spare], others, replies_pass=True)
    spare.start()
    await asyncio.sleep(1)
    others[0].kill()
    await stalled(world, job, "spare.0 cannot reach")
    await finished(world, job, within_s=60)
    leader.platter.full = False
    mend()


@scenario(machines=6)
async def test_a_job_that_waits_for_a_holder_writes_nothing_and_resumes_at_once(world):
    job, absent = await lose_every_holder_of_a_shard(world)
    await drop_the_workers_rows(world, job)
    assert await is_quiet(world, job)
    absent[0].start()
    await resumed(world, job, within_s=3)


@scenario(machines=2)
async def test_a_job_that_waits_for_a_second_machine_writes_nothing(world):
    job, absent = await training(world), followers(world)[0]
    absent.kill()
    await stalled(world, job, "two machines")
    assert await is_quiet(world, job)
    absent.start()
    await resumed(world, job, within_s=3)


@scenario(machines=2)
async def test_a_stall_ends_when_a_disk_comes_back_under_a_running_node(world):
    job, restarted = await training(world), followers(world)[0]
    for place in world.places:
        place.platter.broken = True
    restarted.kill()
    restarted.start()
    await stalled(world, job, "no live node has a copy")
    await drop_the_workers_rows(world, job)
    assert await is_quiet(world, job)
    for place in world.places:
        place.platter.broken = False
    await resumed(world, job, within_s=7)


@scenario(machines=2)
async def test_a_load_that_finds_the_disks_full_is_repeated_ever_more_rarely(world):
    world.leader.platter.full = True
    job = await users.submit(world)
    await asyncio.sleep(300)
    assert (await stalled(world, job, "No space left")).epoch < 12
    world.leader.platter.full = False
    await finished(world, job, within_s=80)


@scenario()
async def test_status_does_not_say_running_before_a_new_coordinator_has_written_the_stall(world):
    job = await training(world)
    before, lost = world.records[job], world.leader
    lost.kill()
    await world.when(written(lambda record: record.epoch > before.epoch))
    status = await status_of(world.control, before)
    assert (status.state, status.reason) == ("stalled", "the coordinator was lost")
    lost.start()


@scenario()
async def test_status_that_a_recovery_overtakes_does_not_say_that_the_broken_epoch_runs(world):
    job = await training(world, exchanges=60)
    before, lost = world.records[job], await role(world, "owner")
    lost.kill()
    await world.when(written(lambda record: record.epoch > before.epoch and record.state == "running"))
    assert (await status_of(world.control, before)).epoch > before.epoch
    lost.start()


@scenario()
async def test_a_leader_that_wakes_before_an_owner_does_not_say_running(world):
    job = await training(world, exchanges=60)
    owner = await role(world, "owner")
    world.ledger.stranded.extend(world.places)  # So that no other node takes the lease.
    wake_owner, wake_leader = owner.pause(), world.leader.pause()
    await asyncio.sleep(10)
    wake_leader()
    for _ in range(10):
        progress = await users.progress(world, job)
        assert owner.id in progress.failure
        await asyncio.sleep(0.2)
    wake_owner()
    world.ledger.stranded.clear()


@pytest.mark.parametrize("ledger_s", [0.0, 1.0, 2.5])
def test_a_client_hears_of_a_paused_leader_in_4_seconds_although_the_ledger_is_held_up_too(ledger_s):
    async def story(world):
        job, began, ask = await training(world, exchanges=60), world.now, world.ledger.request
        world.ledger.stranded.extend(world.places)  # So that no other node takes the lease.
        world.ledger.request = lambda *asked: world.scheduler.after(
            max(0, began + ledger_s - world.now), ask, *asked
        )
        resume = world.leader.pause()
        _, status = await look_at(world.control, job)
        assert status.state == "stalled" and world.now - began < 4
        world.ledger.stranded.clear()
        resume()

    play(story, World(0))


@scenario()
async def test_a_job_that_is_deleted_behind_its_coordinators_back_is_no_internal_error(world):
    job = await users.submit(world)
    await world.when(request("Prepare"))
    world.wires.delays.append(lambda flight: {"Nudge": 10.0, "Open": 2.5}.get(flight.kind))
    (lost := followers(world)[0]).kill()
    await stalled(world, job, "lost")
    await world.control.ledger_registry.delete_jobs([job])
    await asyncio.sleep(5)
    world.wires.delays.clear()
    lost.start()


@scenario()
async def test_silent_nodes_do_not_hold_up_the_status_of_a_queued_job(world):
    await training(world, exchanges=60)
    job = await users.submit(world)
    await asyncio.sleep(1)
    wakes = [place.pause() for place in world.places]
    status = await asyncio.wait_for(status_of(world.control, world.records[job]), 1)
    assert status.state == "queued"
    _, status = await look_at(world.control, job, patient=True)
    assert (status.state, status.reason) == ("stalled", "no node of the cluster is running")
    for wake in wakes:
        wake()
