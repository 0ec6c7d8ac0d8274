"""A machine that is told to stop hands over its work and its last copies."""

import asyncio

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.access.machine_removal import forget
from elastic_cp.protocol.core.dataset_states import Pending
from elastic_cp.protocol.core.placement import copysets
from elastic_cp.protocol.core.records import Roster
from elastic_cp.protocol.jobs import upkeep
from elastic_cp.protocol.jobs.drains import Drains
from elastic_cp.protocol.nodes.heartbeats import Line
from elastic_cp.protocol.nodes.membership import LEFT_FOR_GOOD_S, Membership
from tests.simulation import inputs, users
from tests.simulation.checkers import rest
from tests.simulation.checkers.records import kept_files
from tests.simulation.scenarios import (
    finished,
    followers,
    holders,
    play,
    request,
    scenario,
    stalled,
    training,
)
from tests.simulation.stored_datasets import add, erase, held_by, names_of, on_disks, state_of
from tests.simulation.world import World


async def reclaim(world, machine):
    in_the_way = await users.give_notice(world, machine)
    for place in world.on(machine):
        place.kill()
        place.platter.become({})
    return in_the_way


async def reclaim_a_triple(world):
    """Some files are on these three alone."""
    triple = next(t for t in copysets(world.roster.members.values()) if world.leader.machine not in t)
    assert await asyncio.gather(*(reclaim(world, machine) for machine in triple)) == [[]] * 3
    assert not any(rest.lost(world, kept_files(record)) for record in world.records.values()), "files lost"


@scenario(machines=6)
async def test_three_machines_leave_a_training_job_without_a_stall(world):
    job = await training(world, exchanges=60, grid=(6, 1, 1))
    await reclaim_a_triple(world)
    assert not [event for event in (await finished(world, job)).events if event.kind == "failure"]


async def three_leave_a_result(world):
    job = await users.submit(world, grid=(6, 1, 1))
    await finished(world, job)
    await asyncio.sleep(30)  # Just after a job, the leader may look at a drain only once it has copied.
    world.wires.delays.append(lambda flight: flight.kind in ("Copy", "Get") and 1.0)
    await reclaim_a_triple(world)
    await users.export(world, job)


def test_a_result_outlives_all_its_holders():
    play(three_leave_a_result, World(0, 6))


@pytest.mark.parametrize("seed", range(4))
def test_leaving_before_the_copies_are_made_is_caught(plant, monkeypatch, seed):
    """A notice that comes during a repair's turn waits for its end. A long turn would so hide the bug."""
    monkeypatch.setattr(upkeep, "TURN_S", 0.1)
    play(three_leave_a_result, World(seed, 6))
    plant(Drains, "_files_on")(lambda *_: None)
    with pytest.raises(AssertionError, match="files lost"):
        play(three_leave_a_result, World(seed, 6))


@scenario(machines=5)
async def test_a_load_that_has_only_begun_is_cut_anew_for_those_that_stay(world):
    world.wires.delays.append(lambda flight: flight.kind == "Deliver" and 2.0)
    job = await users.submit(world)
    await world.when(request("Shuffle"))
    assert await asyncio.gather(*(reclaim(world, each.machine) for each in followers(world)[:2])) == [[], []]
    record = await finished(world, job)
    assert record.layout.grid.blocks == 3 and not [each for each in record.events if each.kind == "failure"]


@scenario()
async def test_a_machine_that_starts_again_is_not_drained(world):
    place = followers(world)[0]
    assert await reclaim(world, place.machine) == []
    place.start()
    await asyncio.sleep(3)
    assert place.id in (await finished(world, await users.submit(world))).workers
    assert (world.roster.leaving, world.roster.left) == ((), ())


@scenario()
async def test_machines_that_all_stop_together_do_not_wait_for_each_other(world):
    await finished(world, await users.submit(world))
    began = world.now
    await asyncio.gather(*(users.give_notice(world, place.machine) for place in world.places))
    assert world.now - began < 2
    for place in world.places:
        place.kill()
        place.start()


def test_machines_that_have_left_do_not_put_the_leader_in_a_minority():
    async def story(world):
        await asyncio.gather(*(reclaim(world, place.machine) for place in followers(world)[:4]))
        await asyncio.sleep(10)
        assert world.leader.node._election.leader.root.defends_lease()

    play(story, World(0, 7))


def test_a_successor_of_the_same_name_waits_for_a_machine_that_is_stopping():
    async def story(world):
        old, members = replace(world.places[0].member, home="here"), Membership(0.0)
        new = replace(old, incarnation="new", address="elsewhere:0", home="elsewhere")
        members.adopt(Roster({old.id: old}, leaving=(old.incarnation,)))
        for tick in range(200):
            members.tick(tick / 4)
            for member in (old, new)[tick >= 100 :]:
                members.hear(Line(member), member.address)
            assert members.settled()
        assert members.known() == members.alive() == [new]

    play(story, World(0))


def test_a_machine_that_has_left_is_forgotten_unless_it_may_have_input():
    async def story(world):
        plain, with_input = (place.machine for place in followers(world)[:2])
        world.input_holders = [[with_input]] * inputs.FILE_COUNT
        assert [await reclaim(world, machine) for machine in (plain, with_input)] == [[], []]
        await asyncio.sleep(LEFT_FOR_GOOD_S + 60)
        machines = {member.machine for member in world.roster.members.values()}
        assert with_input in machines and plain not in machines

    play(story, World(0, 5))


@scenario(machines=5)
async def test_neither_a_waiting_job_nor_the_repairs_turn_holds_up_a_stop(world):
    with_input, *others = followers(world)
    world.input_holders = [[with_input.machine]] * inputs.FILE_COUNT
    with_input.kill()
    await stalled(world, await users.submit(world), "may hold input")
    for place in others:
        assert await users.give_notice(world, place.machine, 1.0) == []
        place.kill()
        place.start()
    with_input.start()


async def stop_a_holder(world):
    """Its disk stays as it is."""
    await add(world)
    place = next(place for place in followers(world) if held_by(place))
    assert await users.give_notice(world, place.machine) == []
    place.kill()
    return place


async def until_forgotten(world, place):
    await users.until(world, lambda: place.id not in world.roster.members, LEFT_FOR_GOOD_S + 60)


@pytest.mark.parametrize(("is_erased_first", "returns"), [(True, True), (False, True), (False, False)])
def test_an_erasure_is_pending_on_a_machine_that_has_left(is_erased_first, returns):
    async def story(world):
        place = await stop_a_holder(world)
        earlier = names_of(world)
        for step in [erase(world), until_forgotten(world, place)][:: 1 if is_erased_first else -1]:
            await step
        await asyncio.sleep(40)
        assert held_by(place) & earlier and (await state_of(world)).erasure == Pending((), (place.machine,))
        if returns:
            place.start()
        else:
            place.platter.become({})
            await forget(world.control, place.machine)
        async with asyncio.timeout(60):
            while (await state_of(world)).erasure:
                await asyncio.sleep(0.05)
        assert not on_disks(world) & earlier and not world.roster.unwiped

    play(story, World(0, 5))


@scenario(machines=6)
async def test_the_last_copies_come_back_with_a_machine_that_was_forgotten(world):
    place = await stop_a_holder(world)
    name = min(held_by(place) & names_of(world))
    for other in [each for each in holders(world, name) if each is not place]:
        other.kill()
        other.platter.become({})
        other.start()
    await until_forgotten(world, place)
    await asyncio.sleep(10)
    assert holders(world, name) == [place] and (await state_of(world)).copies.fewest == 0
    place.start()
    await users.until(world, lambda: len(holders(world, name)) >= 3, 60)
