"""Threads for work that must not hold up a node's event loop."""

import asyncio
import os
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")

COMPUTE_NICENESS, SPARE_NICENESS = 10, 19


class ThreadPools:
    """A Threads. Threads start only when needed, so an idle node has none."""

    def __init__(self) -> None:
        self._compute = ThreadPoolExecutor(64, "compute", _lower_priority, (COMPUTE_NICENESS,))
        self._spare = ThreadPoolExecutor(16, "spare", _lower_priority, (SPARE_NICENESS,))
        self._quick = ThreadPoolExecutor(16, "quick")
        self._mounted = ThreadPoolExecutor(1024, "mounted", _lower_priority, (COMPUTE_NICENESS,))

    async def compute(self, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._compute, work)

    async def spare(self, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._spare, work)

    async def quick(self, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._quick, work)

    async def mounted(self, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._mounted, work)


def _lower_priority(niceness: int) -> None:
    if sys.platform == "linux":  # Elsewhere niceness belongs to the whole process.
        os.nice(niceness)
