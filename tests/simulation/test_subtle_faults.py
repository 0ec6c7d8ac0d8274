"""Faults that leave a node looking healthy to the leader."""

import asyncio

from elastic_cp.protocol.core import placement
from elastic_cp.protocol.jobs import upkeep
from tests.simulation import users
from tests.simulation.checkers import rest
from tests.simulation.scenarios import (
    finished,
    followers,
    holders,
    play,
    request,
    scenario,
    spoil_a_copy_at_rest,
    spoil_files,
    stalled,
    training,
)
from tests.simulation.world import World


def unmount_at(world, kind, machines):
    return world.when(request(kind), lambda _: world.unmounted.extend(machines))


@scenario()
async def test_a_machine_that_loses_the_shared_folder_fails_no_job(world):
    unmount_at(world, "Prepare", [place.machine for place in followers(world)[:2]])
    assert (await finished(world, await users.submit(world))).layout.epoch == 2


@scenario()
async def test_nor_does_one_that_loses_it_just_after_the_listing(world):
    unmount_at(world, "Describe", [place.machine for place in followers(world)[:2]])
    assert (await finished(world, await users.submit(world))).layout.epoch == 1


@scenario()
async def test_input_that_no_machine_has_any_longer_fails_the_job_at_once(world):
    world.when(request("Prepare"), lambda _: setattr(world, "is_input_deleted", True))
    job = await users.submit(world)
    await asyncio.sleep(3)
    record = world.records[job]
    assert (record.state, record.bad_input, record.epoch) == ("failed", True, 1)
    assert "vanished" in record.reason
    await world.control.delete(job)


@scenario()
async def test_a_share_that_all_machines_lose_stalls_the_job_until_one_has_it(world):
    unmount_at(world, "Prepare", [place.machine for place in world.places])
    job = await users.submit(world)
    await stalled(world, job, "is not mounted")
    world.unmounted.pop()
    await finished(world, job)


@scenario()
async def test_a_job_waits_for_the_absent_holder_of_a_file_that_the_other_has_lost(world):
    blind, absent = followers(world)[:2]
    world.input_holders = [[blind.machine, absent.machine]] * 4
    unmount_at(world, "Prepare", [blind.machine])
    world.when(request("Prepare"), lambda _: absent.kill())
    job = await users.submit(world)
    await stalled(world, job, "no usable node can read")
    world.unmounted.clear()
    await finished(world, job)


@scenario(one_host=True)
async def test_a_hung_disk_counts_as_a_failed_one(world):
    resume = followers(world)[0].platter.hang()
    await finished(world, await users.submit(world, upload=True), within_s=90)
    resume()


@scenario(machines=2)
async def test_a_disk_that_is_taken_for_hung_and_is_only_slow_gets_more_time(world):
    job, slow = await users.submit(world, exchanges=1, grid=(1, 1, 1), owners=1), followers(world)[0]
    slow.platter.delay_s = lambda: 50.0
    await finished(world, job, within_s=1200)
    del slow.platter.delay_s
    await asyncio.sleep(100)


@scenario()
async def test_a_node_with_a_failed_disk_lets_go_of_a_finished_jobs_memory(world):
    job, broken = await training(world), followers(world)[0]
    broken.platter.broken = True
    await finished(world, job)
    await users.eventually(world, rest.leaked_epochs, within_s=5)
    broken.platter.broken = False


@scenario()
async def test_an_upload_on_a_bad_sector_is_read_from_its_other_holder(world):
    world.when(request("Describe"), spoil_files("unreadable"))
    await finished(world, await users.submit(world, upload=True))


def test_a_copy_on_a_bad_sector_is_replaced(monkeypatch):
    monkeypatch.setattr(upkeep, "SCRUB_EVERY_S", 30.0)

    async def story(world):
        name = await spoil_a_copy_at_rest(world, "unreadable")
        await asyncio.sleep(upkeep.SCRUB_EVERY_S + upkeep.AUDIT_EVERY_S + 10)
        assert sum(not place.platter.files[name].unreadable for place in holders(world, name)) == 3

    play(story, World(0, 4, 1))


@scenario(machines=12)
async def test_an_owner_that_reaches_the_leader_and_no_keeper_is_set_aside(world):
    job = await training(world, exchanges=30, grid=(1, 1, 1), owners=12)
    replica_holders = placement.replica_holders([place.member for place in world.places])
    owner = next(
        world.place(node.member.id)
        for node in await world.control.nodes()
        if node.roles == ("owner",) and world.leader.member not in replica_holders[node.member.id]
    )
    mend = world.wires.cut([owner], [p for p in followers(world) if p is not owner], replies_pass=True)
    await finished(world, job)
    mend()


@scenario()
async def test_a_drained_leader_outlives_the_loss_of_all_others_during_a_repair(world):
    for _ in range(3):
        await finished(world, await users.submit(world, exchanges=2))
    await world.control.drain(world.leader.id)
    others = followers(world)
    await world.when(request("ListFolders"))
    world.leader.platter.delay_s = lambda: 150.0
    for place in others:
        place.kill()
    await asyncio.sleep(20)
    del world.leader.platter.delay_s
    for place in others:
        place.start()


@scenario()
async def test_a_ledger_slower_than_the_lease_does_not_keep_deposing_leaders(world):
    job = await training(world)
    world.ledger.latency_s = 3.0
    assert (await finished(world, job, within_s=600)).epoch <= 4
    world.ledger.latency_s = 0.002


SUCCESSORS = 5
"""Among 40 machines, in groups of 9."""


@scenario(machines=40)
async def test_a_large_cluster_changes_its_leader_without_a_rush_on_the_ledger(world):
    job, askers, ask = await training(world), set(), world.ledger.request
    world.ledger.request = lambda place, *rest: (askers.add(place), ask(place, *rest))
    (lost := world.leader).kill()
    await finished(world, job, within_s=30)
    assert len(askers & set(world.places)) <= SUCCESSORS + 1
    lost.start()


@scenario(machines=40)
async def test_a_large_cluster_outlives_its_leader_and_all_successors(world):
    job = await users.submit(world, exchanges=2)
    await finished(world, job)
    lost = [world.leader, *(place for place in followers(world) if place.node._following.pulse.successor)]
    assert SUCCESSORS <= len(lost) <= SUCCESSORS + 1
    for place in lost:
        place.kill()
    await finished(world, await users.submit(world, exchanges=2), within_s=30)
    for place in lost:
        place.start()
