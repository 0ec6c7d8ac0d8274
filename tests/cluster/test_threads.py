import asyncio
import os
import sys
import threading

import pytest

from elastic_cp.cluster.processes.core_shares import CoreShares
from elastic_cp.cluster.processes.threads import ThreadPools
from elastic_cp.protocol.core.ports import Party

BUSY, OTHER, WEEKLY = Party("busy"), Party("other"), Party("timer", priority=True)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux gives each thread a priority")
def test_long_work_is_niced_and_does_not_hold_up_quick_work():
    threads, release, normal = ThreadPools(), threading.Event(), os.nice(0)

    async def scenario():
        long = asyncio.gather(*(threads.compute(lambda: release.wait() and os.nice(0)) for _ in range(70)))
        await asyncio.sleep(0)
        assert await threads.quick(lambda: os.nice(0)) == normal
        release.set()
        assert set(await long) == {min(normal + 10, 19)} and os.nice(0) == normal

    asyncio.run(scenario())


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux gives each thread a priority")
def test_a_newcomer_computes_before_a_submitter_who_has_had_the_node():
    threads, release, normal = ThreadPools(), threading.Event(), os.nice(0)

    async def scenario():
        assert await threads.of(BUSY).compute(lambda: sum(range(10**6)) and os.nice(0)) == min(
            normal + 10, 19
        )
        began = threading.Event()
        long = asyncio.ensure_future(threads.of(BUSY).compute(lambda: began.set() or release.wait()))
        await threads.quick(began.wait)
        found = [await threads.of(party).mounted(lambda: os.nice(0)) for party in (OTHER, BUSY)]
        release.set()
        await long
        assert found == [min(normal + 7, 19), 19]

    asyncio.run(scenario())


@pytest.mark.parametrize(
    ("jobs", "share_of_the_first"),
    [
        ([OTHER, BUSY, BUSY, BUSY], 1 / 2),
        ([OTHER, Party("third"), BUSY, BUSY, BUSY], 1 / 3),
        ([WEEKLY, OTHER], 4 / 5),
        ([WEEKLY, BUSY, BUSY, BUSY], 4 / 5),
    ],
)
def test_a_core_is_shared_by_submitter_and_priority_leaves_some(jobs, share_of_the_first):
    """The scheduler here gives a thread that is owed time 14 times as much."""
    now, spent = 0.0, []
    shares = CoreShares(lambda: now)
    for _ in range(1000):
        weights = [14 if shares.is_owed(party) else 1 for party in jobs]
        now += 0.1
        for party, weight in zip(jobs, weights, strict=True):
            shares.begin(party)
            shares.end(party, 0.1 * weight / sum(weights))
        spent.append(weights[0] / sum(weights))
    assert sum(spent) / len(spent) == pytest.approx(share_of_the_first, abs=0.02)
    now += 2
    assert not any(map(shares.is_owed, jobs))
