"""A view is judged by the nodes as they are now, and whatever holds it up shows in every state."""

import asyncio

from tests.simulation import users
from tests.simulation.scenarios import finished, followers, request, scenario, stalled, training, written


def members(world):
    return world.leader.node._election.leader._members


@scenario(machines=6)
async def test_a_node_that_is_set_aside_while_the_share_is_written_gets_no_work(world):
    victim = followers(world)[0]
    mend = world.wires.cut([victim], followers(world)[1:3])

    def set_aside(_):
        members(world)._set_aside(members(world).nodes[victim.id], for_cut=True)

    writing = world.when(written(lambda record: victim.id in record.workers), set_aside)
    job = await users.submit(world, grid=(3, 2, 1), upload=True)
    await writing
    assert victim.id not in (await finished(world, job, within_s=25)).workers
    mend()


@scenario(machines=4)
async def test_a_job_that_has_yet_to_be_listed_shows_a_cut(world):
    mend = world.wires.cut([world.leader], followers(world)[:1], replies_pass=True)
    job = await users.submit(world)
    assert not (await stalled(world, job, "cannot reach", within_s=6)).layout
    await finished(world, job)
    mend()


@scenario(machines=4)
async def test_a_job_that_has_yet_to_be_listed_shows_a_paused_node(world):
    paused, wakes = followers(world)[0], []
    pausing = world.when(request("Open"), lambda _: wakes.append(paused.pause()))
    job = await users.submit(world)
    await pausing
    await stalled(world, job, paused.id, within_s=5)
    wakes[0]()


@scenario(machines=5)
async def test_a_job_leaves_a_drained_machine_that_is_cut_off(world):
    """It would leave at its next save, which the cut keeps from coming."""
    job = await training(world, exchanges=60, method="sync", grid=(5, 1, 1), owners=5)
    await users.until(world, lambda: world.records[job].layout.loaded)
    await world.when(written(lambda record: record.id == job))
    faulty, *others = followers(world)
    mend = world.wires.cut([faulty], others)
    await asyncio.sleep(0.5)
    await world.control.drain(faulty.id)
    await users.until(world, lambda: faulty.id not in world.records[job].workers, 15)
    await finished(world, job)
    mend()


@scenario(machines=5)
async def test_a_machine_whose_large_replies_are_lost_shows_as_cut_off_and_is_left(world):
    wires, faulty = world.wires, followers(world)[0]
    deliver = wires._return

    def deliver_if_small(flight, sent_at, reply):
        is_large = isinstance(reply, bytes) and len(reply) > 100 and not flight.request.urgent
        if is_large and flight.callee is faulty and flight.caller.place is not world.client:
            wires._retransmit(deliver_if_small, flight, sent_at, reply)
        else:
            deliver(flight, sent_at, reply)

    wires._return = deliver_if_small
    job = await users.submit(world)
    await stalled(world, job, f"cannot reach {faulty.id}", within_s=10)
    await finished(world, job)
    del wires._return
