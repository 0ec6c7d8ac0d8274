"""Threads for work that must not hold up a node's event loop."""

import asyncio
import copy
import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from elastic_cp.cluster.processes.core_shares import CoreShares
from elastic_cp.cluster.processes.speedometer import Speedometer
from elastic_cp.protocol.core.ports import Party

T = TypeVar("T")

COMPUTE_NICENESS = 10
NICENESS_IF_OWED = {True: 7, None: COMPUTE_NICENESS, False: 19}
"""14 to 1 on Linux. With more, a thread that holds the interpreter's lock could hold up the event loop."""


class ThreadPools:
    """A Threads. Threads start only when needed, so an idle node has none."""

    def __init__(self) -> None:
        self.speedometer = Speedometer()
        self._compute = _by_niceness(64, "compute")
        self._quick = ThreadPoolExecutor(16, "quick")
        self._mounted = _by_niceness(1024, "mounted")
        self._shares = CoreShares(time.monotonic)
        self._party: Party | None = None

    def of(self, party: Party, job: str = "") -> "ThreadPools":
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
        is_owed = self._shares.is_owed(self._party) if self._party else None
        pool = pools[NICENESS_IF_OWED[is_owed]]
        return await asyncio.get_running_loop().run_in_executor(pool, self._measured, work)

    def _measured(self, work: Callable[[], T]) -> T:
        with self.speedometer.at_work():
            if self._party is None:
                return work()
            self._shares.begin(self._party)
            began = time.thread_time()
            try:
                return work()
            finally:
                self._shares.end(self._party, time.thread_time() - began)


def _by_niceness(threads: int, name: str) -> dict[int, ThreadPoolExecutor]:
    """A thread without privileges cannot take back a priority that it has given up."""
    return {
        niceness: ThreadPoolExecutor(threads, name, initializer=_lower_priority, initargs=(niceness,))
        for niceness in NICENESS_IF_OWED.values()
    }


def _lower_priority(niceness: int) -> None:
    if sys.platform == "linux":  # Elsewhere niceness belongs to the whole process.
        os.nice(niceness)
