"""Lost large packets show within 5 s, whichever kind of message meets the loss first."""

import asyncio

import pytest

from elastic_cp.client.api.statuses import look_at
from elastic_cp.protocol.core import registry
from elastic_cp.protocol.core.records import Inputs
from tests.simulation import users
from tests.simulation.scenarios import finished, play, request, stalled, training
from tests.simulation.test_full_links import others_machine
from tests.simulation.world import World


def lose_large_packets_from(world, faulty):
    return world.wires.cut(faulty, [each for each in world.places if each not in faulty], urgent_pass=True)


def test_a_copy_does_not_try_every_keeper_first():
    async def story(world):
        job, faulty, mends = await users.submit(world, grid=(3, 2, 1)), others_machine(world), []
        blocks = world.wires._blocks  # Here the other messages fit small packets.
        world.wires._blocks = lambda flight, **how: (
            flight.kind in ("Put", "TryPath") and blocks(flight, **how)
        )
        await world.when(request("Prepare"), lambda _: mends.append(lose_large_packets_from(world, faulty)))
        await stalled(world, job, faulty[0].id, within_s=5)
        mends[0]()

    play(story, World(0, 6))


def test_a_call_down_the_tree_is_not_waited_for_twice():
    async def story(world):
        await asyncio.sleep(2)
        faulty = others_machine(world)
        others = [each for each in world.places if each not in faulty]
        mend = world.wires.cut(others, faulty, urgent_pass=True)
        await stalled(world, await users.submit(world), faulty[0].machine, within_s=5)
        mend()

    play(story, World(0, 3, 2, width=2))


@pytest.mark.parametrize("width", [None, 2])
def test_a_complaint_and_its_end_do_not_wait_for_the_next_heartbeat(width):
    """On full links, the queues need that time."""

    async def story(world):
        faulty, members = others_machine(world)[-1], world.leader.node._election.leader._members
        await training(world, exchanges=400, grid=(3, 2, 1))
        for _ in range(3):
            mend = lose_large_packets_from(world, [faulty])
            for is_cut in (True, False):
                while bool(faulty.node._peers.unreachable()) != is_cut:
                    await asyncio.sleep(0.01)
                await asyncio.sleep(0.15)
                assert bool(members.nodes[faulty.id].unreachable) == is_cut
                if is_cut:
                    mend()
            await asyncio.sleep(2.1)

    play(story, World(0, 3, 2, width=width))


def test_a_leader_of_whose_writes_only_the_small_renewals_arrive_shows_it_and_gives_way():
    async def story(world):
        job, faulty, ledger = await training(world, exchanges=40), world.leader, world.ledger
        send = ledger.request

        def lose_large_writes(place, answer, operation, *arguments):
            is_lost = place is faulty and any(key != "seat" for key, _ in ledger.writes(operation, arguments))
            ledger.stranded = [faulty] * is_lost
            send(place, answer, *((ledger.read, "any") if is_lost else (operation, *arguments)))

        ledger.request = lose_large_writes
        await world.when(request("SaveShards"))
        await asyncio.sleep(4.5)
        assert (await look_at(world.control, job))[1].state == "stalled"
        await finished(world, job)
        ledger.request, ledger.stranded = send, []

    play(story, World(0))


def test_a_long_list_of_files_that_is_slow_to_reach_the_ledger_touches_no_other_job(monkeypatch):
    encode = registry.encode  # Zlib ignores what follows its stream.
    monkeypatch.setattr(registry, "encode", lambda it: encode(it) + bytes(400_000 * isinstance(it, Inputs)))

    async def story(world):
        other, ledger, held = await training(world, exchanges=40), world.ledger, []
        send, leader = ledger.request, world.leader.node._election.leader

        def hold_lists(place, answer, operation, *arguments):
            if any(key.startswith("inputs/") for key, _ in ledger.writes(operation, arguments)):
                held.append((place, answer, operation, *arguments))
            else:
                send(place, answer, operation, *arguments)

        ledger.request = hold_lists
        job, stalls = await users.submit(world), []
        for _ in range(35):
            await asyncio.sleep(2)
            assert (await look_at(world.control, other))[1].state != "stalled"
            assert not getattr(await users.progress(world, other), "failure", None)
            stalls.append((await look_at(world.control, job))[1].state == "stalled")
        assert (any(stalls[:15]), all(stalls[25:])) == (False, True)
        assert world.leader.node._election.leader is leader
        ledger.request = send
        for write in held:
            send(*write)
        await finished(world, job)

    play(story, World(0))
