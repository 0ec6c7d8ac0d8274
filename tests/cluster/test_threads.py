import asyncio
import os
import sys
import threading
import time
from collections import Counter
from types import SimpleNamespace

import pytest

from elastic_cp import libraries
from elastic_cp.cluster.processes import giving_way
from elastic_cp.cluster.processes.core_shares import CoreShares
from elastic_cp.cluster.processes.precedence import LEAST_SHARE, Precedence
from elastic_cp.cluster.processes.threads import ThreadPools
from elastic_cp.protocol.core.ports import Party
from elastic_cp.protocol.core.timeline import Timelines, note_size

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
    ],
)
def test_a_core_is_shared_by_submitter(jobs, share_of_the_first):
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


def test_a_submitter_does_not_give_way_to_a_crowd():
    shares = CoreShares(lambda: 0.0)
    verdicts = []
    for party, spent_s in [(BUSY, 1.0), *((Party(name), 0.1) for name in "abc")]:
        shares.begin(party)
        shares.end(party, spent_s)
        verdicts.append(shares.is_owed(BUSY))
    assert verdicts == [None, False, False, None] and shares.is_owed(Party("a"))


JOBS = {
    name: SimpleNamespace(name=name, party=WEEKLY if "weekly" in name else BUSY, rows=rows)
    for name, rows in {
        "day": 10**6,
        "other day": 2 * 10**6,
        "week": 10**7,
        "weekly": 10**8,
        "other weekly": 10**8,
    }.items()
}


@pytest.mark.parametrize(
    "shares",
    [
        {"day": 1, "other day": 1},
        {"day": 2 / 3, "other day": 2 / 3, "week": 1 / 3},
        {"weekly": 5 / 6, "week": 1 / 6},
        {"weekly": 2 / 3, "other weekly": 2 / 3, "day": 1 / 3},
        {"weekly": 5 / 6, "day": 1 / 6 - LEAST_SHARE, "week": LEAST_SHARE},
    ],
)
def test_the_first_job_computes_at_once_and_in_the_long_run_starves_no_other(shares):
    precedence, jobs = Precedence(), [JOBS[name] for name in shares]
    ticks = (tick / 100 for tick in range(3_000))
    turns = [[job.name for job in precedence.first(jobs, now, now % 1)] for now in ticks]
    assert sum(jobs[0].name in turn and "week" not in turn for turn in turns[:300]) >= 285
    del turns[:1_000]
    had = Counter(name for turn in turns for name in turn)
    assert {name: had[name] / len(turns) for name in shares} == pytest.approx(shares, abs=0.02)


def test_a_large_job_stands_still_for_a_small_one_unless_that_does_not_compute(monkeypatch):
    threads, timelines, done = ThreadPools(), Timelines(time.time), []
    monkeypatch.setattr(giving_way, "IDLE_SHARE", 0.0)
    monkeypatch.setattr(Precedence, "first", lambda _, jobs, *times: [min(jobs, key=lambda job: job.rows)])
    native = SimpleNamespace(visit=lambda: done.append("large") or 0)

    async def compute(job, rows, work):
        with timelines.recording(job):
            note_size(BUSY, rows)
            return await threads.compute(work)

    async def scenario(patience_s):
        is_under_way, has_come, has_visited = (threading.Event() for _ in range(3))

        def large():
            is_under_way.set()
            has_come.wait()
            libraries.call(native, "visit")
            has_visited.set()

        def small():
            has_come.set()
            has_visited.wait(patience_s)
            done.append("small")

        running = asyncio.ensure_future(compute("large", 10**9, large))
        await threads.quick(is_under_way.wait)
        await asyncio.gather(running, compute("small", 1, small))

    asyncio.run(scenario(0.3))
    monkeypatch.setattr(giving_way, "IDLE_SHARE", 0.5)
    asyncio.run(scenario(60))
    assert done == ["small", "large", "large", "small"]
