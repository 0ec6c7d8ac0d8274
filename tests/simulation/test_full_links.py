"""A full link costs time and stalls no job, and hides no fault."""

import math
import os
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

import pytest

from elastic_cp.protocol.core import budget, starvation
from tests.simulation import users
from tests.simulation.links import Links, Stream
from tests.simulation.scenarios import finished, followers, play, request, stalled, written
from tests.simulation.world import World

BYTES_PER_S = 1e6
QUEUES_S = (0.005, 0.05, 3.0)
EXTRA_BYTES = {
    "Deliver": (300_000, 0),
    "Put": (300_000, 0),
    "Get": (0, 300_000),
    "Stage": (20_000, 0),
    "Read": (0, 20_000),
    "StageAndRead": (20_000, 20_000),
}


def thin_world(queue_s, seed=0):
    world = World(seed, machines=4, nodes_a_machine=4)
    packet_bytes = 1500 if queue_s < 0.05 else 8192  # Jumbo frames are quicker to simulate.
    world.wires.links = Links(world, BYTES_PER_S, queue_s, packet_bytes, EXTRA_BYTES)
    return world


async def fit_without_a_stall(world):
    stall = world.when(written(lambda record: record.state == "stalled"))
    job = await users.submit(world, exchanges=2, grid=(8, 1, 1))
    await users.until(world, lambda: stall.done() or world.records[job].ended, 300)
    assert not stall.done(), f"stalled: {stall.result().detail.reason}"
    assert world.records[job].epoch == 1


@pytest.mark.parametrize("queue_s", QUEUES_S)
def test_a_job_on_full_links_never_stalls(queue_s):
    play(fit_without_a_stall, world := thin_world(queue_s))
    assert max(world.wires.links.busy_s.values()) > 10 and world.wires.links.longest_wait_s < 0.5


@pytest.mark.parametrize("queue_s", QUEUES_S)
def test_it_does_without_the_budget_and_the_trial_of_a_path(queue_s):
    world = thin_world(queue_s)
    world.limits += [(budget, "LEAST_BYTES", math.inf), (starvation, "DOUBTED_SHARE", math.inf)]
    with pytest.raises(AssertionError, match="stalled: "):
        play(fit_without_a_stall, world)


def test_a_heartbeat_that_full_queues_drop_four_times_stalls_no_job(monkeypatch):
    """As a queue of 5 ms can by chance. It does the same to the node's answer to the leader's probe."""
    transmit, drops = Stream._transmit, {}

    def unlucky(stream, packet, *waits):
        stream._is_cut = lambda urgent: False
        if stream._urgent and stream._process in drops and len(drops[stream._process][stream]) < 4:
            earlier = drops[stream._process][stream]
            if not earlier or earlier[0] is packet:
                earlier.append(packet)
                stream._is_cut = lambda urgent: True
        transmit(stream, packet, *waits)

    async def story(world):
        node = others_machine(world)[0].process
        world.when(request("Deliver"), lambda _: drops.update({node: defaultdict(list)}))
        await fit_without_a_stall(world)
        assert {len(each) for each in drops[node].values()} == {4}

    monkeypatch.setattr(Stream, "_transmit", unlucky)
    play(story, thin_world(0.05))


def digest():
    play(fit_without_a_stall, world := thin_world(0.05))
    return world.digest.hexdigest()


def test_a_seed_gives_the_same_run_under_any_temporary_folder(tmp_path):
    (deep := tmp_path / ("long" * 50)).mkdir()
    there = subprocess.check_output(
        [sys.executable, "-c", f"from {__name__} import digest; print(digest())"],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"TMPDIR": str(deep)},
        text=True,
    )
    assert there.strip() == digest()


def test_a_job_beside_the_repair_of_a_lost_machines_copies_never_stalls():
    async def story(world):
        await fit_without_a_stall(world)
        for place in (lost := others_machine(world)):
            place.kill()
        await world.when(lambda seen: seen.name == "Copy" and len(world.roster.absent) == len(lost))
        await fit_without_a_stall(world)
        for place in lost:
            place.start()

    play(story, thin_world(0.05))


def others_machine(world):
    return world.on(next(each for each in followers(world) if each.machine != world.leader.machine).machine)


@pytest.mark.parametrize("fault", ["cut", "large packets", "pause"])
def test_a_fault_shows_within_five_seconds_while_the_links_are_full(fault):
    async def story(world):
        job, faulty = await users.submit(world, exchanges=2, grid=(8, 1, 1)), others_machine(world)
        await users.until(world, lambda: max(world.wires.links.busy_s.values()) > 2)
        others = [place for place in world.places if place not in faulty]
        if fault == "pause":
            mends = [place.pause() for place in faulty]
        else:
            mends = [world.wires.cut(others, faulty, urgent_pass=fault == "large packets")]
        await stalled(world, job, faulty[0].machine, within_s=5)
        world.wires.links = None
        for mend in mends:
            mend()
        await finished(world, job, within_s=300)

    play(story, thin_world(0.05))
