"""Failures that the simulator or a fault test once found."""

import asyncio

from tests.simulation import users
from tests.simulation.checkers import rest
from tests.simulation.faults import Faults
from tests.simulation.scenarios import finished, followers, holders, request, scenario, training
from tests.simulation.world import World


@scenario()
async def test_uploads_outlive_the_loss_of_their_holders_one_by_one(world):
    job = await users.submit(world, upload=True)
    upload = (await world.control.cancel(job)).uploads[0]
    for holder in upload.stored.holders:
        world.place(holder).lose_power()
        await asyncio.sleep(20)
    await world.control.restart(job)
    await finished(world, job)


@scenario()
async def test_a_copy_that_goes_missing_while_all_nodes_stay_up_is_replaced(world):
    record = await finished(world, await users.submit(world))
    await asyncio.sleep(10)
    name = record.latest.shards.name(0)
    del holders(world, name)[0].platter.files[name]
    await users.eventually(world, rest.wanting_copies)


@scenario()
async def test_listing_does_not_wait_for_a_drained_node_that_dies(world):
    drained = followers(world)[0]
    await world.control.drain(drained.id)
    world.when(request("ListInputs", at=drained), lambda _: drained.lose_power())
    await finished(world, await users.submit(world))


@scenario()
async def test_a_leader_that_keeps_crashing_loses_its_seat(world):
    job, crashing = await training(world), world.leader
    while world.records[job].state != "converged" and world.now < 60:
        crashing.kill()
        crashing.start()
        await asyncio.sleep(1)
    assert world.records[job].state == "converged"


@scenario()
async def test_a_leader_that_hears_all_and_reaches_none_gives_way(world):
    job, mute = await training(world), world.leader
    mend = world.wires.cut([mute], followers(world), replies_pass=True)
    record = await finished(world, job)
    assert record.coordinator != mute.id
    mend()


@scenario(machines=2)
async def test_a_cut_that_no_other_crew_avoids_does_not_spin_through_epochs(world):
    job = await training(world)
    mend = world.wires.cut([world.leader], followers(world), replies_pass=True)
    await asyncio.sleep(60)
    assert world.records[job].state == "stalled"
    assert world.records[job].epoch < 10
    mend()


@scenario(machines=6)
async def test_the_leader_stays_when_most_nodes_are_dead(world):
    leader = world.leader
    for place in followers(world)[:4]:
        place.kill()
    await asyncio.sleep(60)
    assert (await world.control.book.seat())[0].term == 1
    assert world.leader is leader


def test_a_first_leader_that_is_cut_off_before_anyone_joins_gives_way():
    async def story(world):
        await finished(world, await users.submit(world))

    def isolate(seen):
        Faults(world, None).isolate(seen.place)

    world = World(0)
    world.when(lambda seen: seen.name == "seat", isolate)
    world.run(story)


@scenario(machines=3, nodes_a_machine=2)
async def test_the_leader_does_not_blame_itself_for_one_unreachable_machine(world):
    leader = world.leader
    far = world.on(next(place.machine for place in world.places if place.machine != leader.machine))
    mend = world.wires.cut([leader], far, replies_pass=True)
    await finished(world, await users.submit(world))
    assert world.leader is leader
    mend()
