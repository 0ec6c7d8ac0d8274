"""Threads for work that must not hold up a node's event loop."""

import asyncio
import copy
import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import TypeVar

from elastic_cp import libraries
from elastic_cp.cluster.processes.core_shares import CoreShares
from elastic_cp.cluster.processes.giving_way import GivingWay
from elastic_cp.cluster.processes.precedence import has_priority
from elastic_cp.cluster.processes.speedometer import Speedometer
from elastic_cp.protocol.core import timeline
from elastic_cp.protocol.core.ports import Party

T = TypeVar("T")

COMPUTE_NICENESS = 10
NICENESS_IF_OWED = {True: 7, None: COMPUTE_NICENESS, False: 19}
"""14 to 1 on Linux. With more, a thread that holds the interpreter's lock could hold up the event loop."""
URGENT_NICENESS = 3
"""Against native calls that are under way, and the host's other nodes."""


class ThreadPools:
    """A Threads. Threads start only when needed, so an idle node has none."""

    def __init__(self) -> None:
        self.speedometer = Speedometer()
        self._compute = _by_niceness(64, "compute")
        self._quick = ThreadPoolExecutor(16, "quick")
        self._mounted = _by_niceness(1024, "mounted")
        self._shares = CoreShares(time.monotonic)
        self._giving_way = GivingWay()
        self._party: Party | None = None

    def of(self, party: Party) -> "ThreadPools":
        own = copy.copy(self)
        own._party = party
        return own

    async def compute(self, work: Callable[[], T]) -> T:
        return await self._run(self._compute, work)

    async def quick(self, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._quick, work)

    async def mounted(self, work: Callable[[], T]) -> T:
        return await self._run(self._mounted, work)

    async def _run(self, pools: dict[int, ThreadPoolExecutor], work: Callable[[], T]) -> T:
        job = timeline.current()
        party = self._party or (job.party if job else None)
        niceness = NICENESS_IF_OWED[self._shares.is_owed(party) if party else None]
        if party:
            work = partial(self._booked, party, work)
        if job and job.party:
            work = partial(self._in_its_turn, job, work)
            if (goes_first := self._giving_way.goes_first(job, as_a_rule=True)) is not None:
                niceness = URGENT_NICENESS if has_priority(job) else NICENESS_IF_OWED[goes_first]
        return await asyncio.get_running_loop().run_in_executor(pools[niceness], self._measured, work)

    def _measured(self, work: Callable[[], T]) -> T:
        with self.speedometer.at_work():
            return work()

    def _in_its_turn(self, job: timeline.Timeline, work: Callable[[], T]) -> T:
        with self._giving_way.at_work(job):
            token = libraries.before_each_call.set(partial(self._giving_way.wait, job))
            try:
                self._giving_way.wait(job)
                return work()
            finally:
                libraries.before_each_call.reset(token)

    def _booked(self, party: Party, work: Callable[[], T]) -> T:
        self._shares.begin(party)
        began = time.thread_time()
        try:
            return work()
        finally:
            self._shares.end(party, time.thread_time() - began)


def _by_niceness(threads: int, name: str) -> dict[int, ThreadPoolExecutor]:
    """A thread without privileges cannot take back a priority that it has given up."""
    return {
        niceness: ThreadPoolExecutor(threads, name, initializer=_lower_priority, initargs=(niceness,))
        for niceness in (*NICENESS_IF_OWED.values(), URGENT_NICENESS)
    }


def _lower_priority(niceness: int) -> None:
    if sys.platform == "linux":  # Elsewhere niceness belongs to the whole process.
        os.nice(niceness)
