"""On a large cluster, a recovery finds its connections open."""

import asyncio
from collections import Counter

from elastic_cp.client.api.job import status_of
from elastic_cp.protocol.access.exporting import keep_connected
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, role, scenario, training, written

MACHINES = 40
BLOCKS = 8
A_ROUND_OF_GREETINGS_S = 20


def watch_connections(world):
    """The set that collects (caller, callee, urgent), for which real nodes keep a connection each."""
    seen = set()

    def note(happening):
        if happening.what == "request" and happening.detail.caller.place is not world.client:
            seen.add((happening.detail.caller.place, happening.place, happening.detail.request.urgent))

    world.watchers.append(note)
    return seen


def deputy_of(world):
    return world.wires.by_address[world.leader.node._following.pulse.deputy]


async def long_job(world):
    """One that has been training for a round of greetings, and the connections that were used meanwhile."""
    job = await training(world, exchanges=200, owners=3, grid=(BLOCKS, 1, 1))
    seen = watch_connections(world)
    await asyncio.sleep(A_ROUND_OF_GREETINGS_S)
    return job, set(seen)


async def connections_of_a_recovery(world, job):
    seen, epoch = watch_connections(world), world.records[job].epoch
    await world.when(written(lambda record: record.latest.epoch > epoch))
    await world.control.cancel(job)
    return seen


@scenario(machines=MACHINES)
async def test_the_deputy_takes_over_on_open_connections(world):
    job, earlier = await long_job(world)
    lost, deputy = world.leader, deputy_of(world)
    lost.lose_power()
    opened = await connections_of_a_recovery(world, job) - earlier
    assert world.leader is deputy
    assert not [connection for connection in opened if deputy in connection]
    lost.start()


@scenario(machines=MACHINES)
async def test_a_lost_owners_rows_go_to_a_node_that_the_workers_are_connected_to(world):
    job, earlier = await long_job(world)
    (lost := await role(world, "owner")).kill()
    opened = await connections_of_a_recovery(world, job) - earlier
    callers = Counter(callee for _, callee, _ in opened)
    assert max(callers.values(), default=0) < BLOCKS / 2
    lost.start()


@scenario(machines=MACHINES)
async def test_another_successor_takes_over_when_the_deputy_goes_with_the_leader(world):
    job = await training(world)
    lost = [world.leader, deputy_of(world)]
    for place in lost:
        place.kill()
    await users.until(world, lambda: world.leader not in lost, within_s=4)
    await finished(world, job, within_s=30)
    assert deputy_of(world) not in lost
    for place in lost:
        place.start()


@scenario(machines=MACHINES, one_host=True)
async def test_nodes_on_one_host_keep_no_connections_for_later(world):
    await finished(world, await users.submit(world, exchanges=2))
    await asyncio.sleep(10)
    seen = watch_connections(world)
    await asyncio.sleep(A_ROUND_OF_GREETINGS_S)
    assert {callee for _, callee, _ in seen} == {world.leader}


@scenario()
async def test_status_shows_a_stall_that_the_coordinator_has_yet_to_write(world):
    job = await training(world, exchanges=60)
    paused = followers(world)[0]
    resume = paused.pause()
    await asyncio.sleep(2)
    world.ledger.stranded.append(world.leader)
    await asyncio.sleep(1.4)
    assert world.records[job].state == "running"
    status = await status_of(world.control, world.records[job])
    assert (status.state, paused.id in status.reason) == ("stalled", True)
    world.ledger.stranded.clear()
    resume()


@scenario(machines=MACHINES)
async def test_a_waiting_client_connects_to_every_node_and_hears_of_the_end_at_once(world):
    job, greeted = await training(world, exchanges=20, grid=(BLOCKS, 1, 1)), set()

    def note(happening):
        if happening.what == "request" and happening.detail.caller.place is world.client:
            greeted.add(happening.place)

    world.watchers.append(note)
    connecting = asyncio.create_task(keep_connected(world.control))
    ending = asyncio.ensure_future(world.when(written(lambda record: record.ended)))
    ending.add_done_callback(lambda _: ended_at.append(world.now))
    ended_at = []
    while not (record := await world.control.job(job)).ended:
        await world.control.await_change(record, 60)
    connecting.cancel()
    assert len(greeted) == MACHINES and world.now - ended_at[0] < 1
