"""How a step reaches the nodes: as a call, or with the answer to a node's own worker; and through rows."""

from collections import defaultdict

import pytest

from elastic_cp.protocol.core.mesh import arrange
from tests.simulation import users
from tests.simulation.network import Weather
from tests.simulation.scenarios import finished, play, request, role, scenario, training
from tests.simulation.world import World

TRAINING = {
    *("Open", "Serve", "Work", "Forward", "Stage", "StageAndRead", "Read", "RelayFirst", "Announce", "Ready"),
    *("Apply", "Collect", "SaveShards", "ScoreBlock", "ReadPinned", "RelayPinned", "Confirm"),
}


@scenario()
async def test_a_step_that_a_worker_carries_waits_for_the_calls_before_it(world):
    job, owner = await training(world, exchanges=40, grid=(4, 1, 1)), await role(world, "owner")
    epoch = world.records[job].epoch

    def delay_s(flight):
        if flight.kind == "Ready" and flight.caller.place is owner:
            return 0.05  # Too late for the others' step, so this block gets one of its own.
        return flight.kind == "Apply" and flight.callee is owner and 0.1

    world.wires.delays.append(delay_s)
    assert (await finished(world, job)).epoch == epoch


@scenario(machines=6)
async def test_behind_a_barrier_only_the_owners_of_shared_rows_are_called(world):
    job, called = await training(world, method="sync", grid=(6, 1, 1), owners=2), set()
    owners = {node.member.id for node in await world.control.nodes() if "owner" in node.roles}
    world.wires.delays.append(lambda flight: flight.kind == "Apply" and called.add(flight.callee.id))
    await finished(world, job)
    assert called == owners


def watch_peers(world):
    """Collects, by node, the peers that it calls or is called by for a job."""
    peers = defaultdict(set)

    def note(seen):
        if seen.what == "request" and seen.name in TRAINING:
            peers[seen.place].add(seen.detail.caller.place)
            peers[seen.detail.caller.place].add(seen.place)

    world.watchers.append(note)
    return peers


@scenario(machines=9, width=3)
async def test_in_rows_each_node_talks_to_its_row_and_column_alone(world):
    """And the leader to the first of each row."""
    peers = watch_peers(world)
    await finished(world, await users.submit(world, grid=(8, 1, 1)))
    members = [place.member for place in world.places]
    mesh = arrange(members, members)
    for place, others in peers.items():
        in_tree = (
            set(world.places[::3])
            if place is world.leader
            else {world.leader}
            if place in world.places[::3]
            else set()
        )
        assert {other.member.address for other in others - in_tree} <= set(mesh.peers(place.member.address))


@scenario(machines=6, width=3)
async def test_repeated_and_late_messages_count_once_in_rows(world):
    job = await training(world, grid=(6, 1, 1))
    world.wires.weather = Weather(lost=0.005, repeated=0.5, late=0.02)
    await finished(world, job, within_s=180)
    world.wires.weather = Weather()


@pytest.mark.parametrize("kind", ["Stage", "Announce", "Collect", "Forward", "RelayPinned"])
def test_a_relay_or_head_dies_with_the_work_of_its_row(kind):
    async def story(world):
        def reads_through_a_follower(seen):
            near = {seen.place.member.address, world.leader.member.address} if request("Work")(seen) else None
            return near and set().union(*seen.detail.request.relays.values()) - near

        # Only a block that the pinned step leaves out reads its rows from the pin.
        world.when(reads_through_a_follower, lambda seen: setattr(seen.place, "slowness", 3))
        job = await training(world, grid=(6, 1, 1))
        await world.when(
            lambda seen: request(kind)(seen) and seen.place is not world.leader,
            lambda seen: seen.place.kill(),
        )
        assert (await finished(world, job)).epoch > 1

    play(story, World(0, 6, width=3))
