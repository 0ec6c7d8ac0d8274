"""A job's timeline."""

import itertools
from collections import Counter, defaultdict
from unittest import mock

from msgspec.structs import replace

from elastic_cp.protocol.access import job_trace
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, scenario, training


def bars(trace):
    """By process and lane."""
    lanes = defaultdict(list)
    for event in trace["traceEvents"]:
        if event["ph"] == "X":
            lanes[event["pid"], event["tid"]].append(event)
    return lanes


@scenario()
async def test_an_ended_job_shows_every_exchange_within_its_phase_whatever_the_clocks_say(world):
    followers(world)[0].wall_skew_s = 1000.0
    record = await finished(world, await users.submit(world, grid=(4, 1, 1)))
    lanes = bars(await job_trace.trace(world.control, record.id))
    for lane in lanes.values():
        assert all(one["ts"] + one["dur"] <= other["ts"] for one, other in itertools.pairwise(lane))
    exchanges = [bar for lane in lanes.values() for bar in lane if bar["name"] == "exchange"]
    assert Counter(bar["args"]["block"] for bar in exchanges) == dict(enumerate(record.latest.sequences))
    (train,) = (bar for bar in lanes[1, 1] if bar["name"] == "train")
    assert all(train["ts"] < bar["ts"] < train["ts"] + train["dur"] + 20_000 for bar in exchanges)


@scenario()
async def test_no_time_falls_outside_a_phase_when_the_coordinator_is_lost(world):
    job, leader = await training(world), world.leader
    leader.kill()
    record = await finished(world, job)
    trace = await job_trace.trace(world.control, job)
    phases = bars(trace)[1, 1]
    assert [0] + [bar["ts"] + bar["dur"] for bar in phases[:-1]] == [bar["ts"] for bar in phases]
    assert (
        abs(record.submitted_at + (phases[-1]["ts"] + phases[-1]["dur"]) / 1e6 - record.events[-1].time) < 0.1
    )
    assert {"submit", "shuffle", "train", "takeover", "recover", "save"} <= {bar["name"] for bar in phases}
    assert trace["metadata"]["missing_nodes"] == [leader.id]


@scenario()
async def test_a_node_whose_address_another_has_taken_is_missing(world):
    record = await finished(world, await users.submit(world, grid=(4, 1, 1)))
    nodes, whole = await world.control.nodes(), bars(await job_trace.trace(world.control, record.id))
    gone = replace(nodes[0], member=replace(nodes[0].member, id="gone"), alive=False)
    with mock.patch.object(world.control, "nodes", return_value=[gone, *nodes]):
        trace = await job_trace.trace(world.control, record.id)
    assert trace["metadata"]["missing_nodes"] == ["gone"] and bars(trace).keys() == whole.keys()
