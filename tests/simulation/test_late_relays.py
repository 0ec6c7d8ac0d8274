"""A shuffle between machines reads ahead of its sending, and goes around a relay that is late."""

from collections import Counter

import pytest

from elastic_cp.protocol.load import shuffle_steps, shuffler
from tests.simulation import counting, users
from tests.simulation.scenarios import finished, followers, play
from tests.simulation.test_loading import requests
from tests.simulation.world import World

LATE_S = 6.0


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("late", ["relay", "destination"])
def test_parcels_go_around_a_late_relay_but_not_around_a_late_destination(monkeypatch, late, seed):
    monkeypatch.setattr(counting, "RANK", 17)

    async def story(world):
        reader = followers(world)[seed]
        world.input_holders = [[reader.machine]] * 4
        sent, slow = requests(world, "Deliver"), []

        def delay(flight):
            if flight.kind != "Deliver":
                return 0
            is_relayed = flight.caller.place is not reader
            if not slow and (is_relayed if late == "destination" else flight.request.name):
                slow.append(flight.callee)
            is_held = is_relayed if late == "destination" else flight.request.name
            return LATE_S * bool(is_held and flight.callee in slow)

        world.wires.delays.append(delay)
        record = await finished(world, await users.submit(world, grid=(16, 1, 1), exchanges=2))
        from_reader = (each.request for each in sent if each.caller.place is reader)
        times = Counter(
            (own.block, own.stretches[0].piece, own.stretches[0].start)
            for each in from_reader
            for own in each.parcels
        )
        assert slow and record.epoch == 1
        if late == "relay":
            assert record.seconds["shuffle"] < LATE_S / 2
        else:
            assert record.seconds["shuffle"] > LATE_S and set(times.values()) == {1}

    play(story, World(seed, 16, width=4))


@pytest.mark.parametrize("has_room", [True, False])
def test_a_node_reads_ahead_as_far_as_it_has_room(monkeypatch, has_room):
    monkeypatch.setattr(shuffle_steps, "BUNDLE_ROWS", 1)
    monkeypatch.setattr(shuffler, "MOST_UNSENT_SHARE", 0.05 if has_room else -1)

    async def story(world):
        world.input_holders = [[followers(world)[0].machine]] * 4
        world.wires.delays.append(lambda flight: 2.0 * (flight.kind == "Deliver"))
        seen = requests(world, "Shuffle", "Deliver")
        await finished(world, await users.submit(world, exchanges=2))
        early = seen[: [each.kind for each in seen].index("Deliver")]
        assert len([each for each in early if each.request.orders]) == (4 if has_room else 2)

    play(story, World(0, 4))
