"""Threads for work that must not hold up a node's event loop."""

import asyncio
import os
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from elastic_cp.cluster.processes.speedometer import Speedometer

T = TypeVar("T")

COMPUTE_NICENESS = 10


class ThreadPools:
    """A Threads. Threads start only when needed, so an idle node has none."""

    def __init__(self) -> None:
        self.speedometer = Speedometer()
        self._compute = ThreadPoolExecutor(64, "compute", initializer=_lower_priority)
        self._quick = ThreadPoolExecutor(16, "quick")
        self._mounted = ThreadPoolExecutor(1024, "mounted", initializer=_lower_priority)

    async def compute(self, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._compute, self._measured, work)

    async def quick(self, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._quick, work)

    async def mounted(self, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._mounted, self._measured, work)

    def _measured(self, work: Callable[[], T]) -> T:
        with self.speedometer.at_work():
            return work()


def _lower_priority() -> None:
    if sys.platform == "linux":  # Elsewhere niceness belongs to the whole process.
        os.nice(COMPUTE_NICENESS)
