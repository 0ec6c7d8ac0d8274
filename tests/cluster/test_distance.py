"""A client's waits allow for its round trips, in virtual time."""

import asyncio
from types import SimpleNamespace

import pytest

from elastic_cp.protocol.access.control import ASK_TIMEOUT_S, Control
from elastic_cp.protocol.access.overview import unended_jobs
from elastic_cp.protocol.core import distance
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Entry
from elastic_cp.protocol.jobs.messages import GetOverview, JobList, ListJobs, ListNodes, NodeStatus, Overview
from tests.cluster.test_ledger_waits import LEADER, SEAT, SILENT, VirtualBridge

ANSWERS = {
    ListNodes: [NodeStatus(LEADER, True, catching_up=False)],
    GetOverview: Overview((), ("a",), ()),
    ListJobs: JobList([], ()),
}


@pytest.mark.parametrize("trip_s", [0.001, 0.15, 0.3, 0.6, 1.2])
def test_a_sound_cluster_looks_the_same_from_any_distance(trip_s):
    async def read(_):
        """It connects to two members in turn."""
        distance.note_answer(await asyncio.sleep(2 * trip_s, trip_s))
        return await asyncio.sleep(8 * trip_s, Entry(SEAT, 1))

    async def peek(_):
        distance.note_answer(await asyncio.sleep(2 * trip_s, trip_s))
        return await asyncio.sleep(trip_s, Entry(SEAT, 1))

    async def status():
        distance.measure(asyncio.get_running_loop())
        network = SimpleNamespace(call=lambda _, request: asyncio.sleep(5 * trip_s, ANSWERS[type(request)]))
        ledger = SimpleNamespace(read=read, peek=peek, scan=lambda _: asyncio.sleep(10 * trip_s, {}))
        control = Control(network, ledger, on_stall=stalls.append)
        return await asyncio.gather(control.nodes(), unended_jobs(control))

    stalls = []
    assert VirtualBridge().run(status()) == [ANSWERS[ListNodes], ([], ["a"])] and not stalls


@pytest.mark.parametrize(("is_client", "answers_s"), [(True, []), (True, [3, 0.01, 3]), (False, [0.6])])
def test_slow_answers_lengthen_no_wait_of_a_near_client_or_a_node(is_client, answers_s):
    async def wait():
        if is_client:
            distance.measure(asyncio.get_running_loop())
        for each in answers_s:
            distance.note_answer(each)
        return await ask(SILENT, LEADER.address, ListNodes(), ASK_TIMEOUT_S)

    assert (clock := VirtualBridge()).run(wait()) is None
    assert clock.now == pytest.approx(ASK_TIMEOUT_S, abs=0.01)
