"""Keeps what the allocator holds on to from taking a node over its memory.

Freed pages are kept since fresh ones cost more than most work on them, but they can add up to 200 MB.
"""

import asyncio
import time
from collections.abc import Callable
from pathlib import Path

from elastic_cp import resources
from elastic_cp.cluster.processes.own_memory import resident_bytes

TRIMMED_SHARE = 0.85
"""Of the node's memory. The rest is for what it takes between two looks."""
BUSY_S, IDLE_S = 0.05, 0.5
_SIZES = Path("/proc/self/statm")
COLLECTING_SHARE, GROWN_BYTES = 0.005, 64 << 20


async def keep_within(memory_bytes: int, is_needed: Callable[[], bool]) -> None:
    while _SIZES.exists():
        await asyncio.sleep(IDLE_S)
        while is_needed():
            if resident_bytes() > TRIMMED_SHARE * memory_bytes:
                await asyncio.to_thread(resources.trim_heap)
            await asyncio.sleep(BUSY_S)


class Collector:
    """Gives freed memory back to the system, which walks the whole heap on the event loop.

    So it gets only COLLECTING_SHARE of the time, and is put off until then, unless the process has grown.
    """

    def __init__(self) -> None:
        self._left_bytes, self._due_at = 0, 0.0
        self._put_off: asyncio.TimerHandle | None = None

    def release_memory(self) -> None:
        wait_s = self._due_at - time.monotonic()
        if wait_s <= 0 or resident_bytes() >= self._left_bytes + GROWN_BYTES:
            self._collect()
        elif self._put_off is None:
            self._put_off = asyncio.get_running_loop().call_later(wait_s, self._collect)

    def _collect(self) -> None:
        if self._put_off:
            self._put_off.cancel()
        self._put_off, began = None, time.thread_time()
        resources.release_memory()
        self._left_bytes = resident_bytes()
        self._due_at = time.monotonic() + (time.thread_time() - began) / COLLECTING_SHARE
