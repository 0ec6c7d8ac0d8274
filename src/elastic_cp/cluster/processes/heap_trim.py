"""Keeps what the allocator holds on to from taking a node over its memory.

Freed pages are kept since fresh ones cost more than most work on them, but they can add up to 200 MB.
"""

import asyncio
from collections.abc import Callable
from pathlib import Path

from elastic_cp import resources
from elastic_cp.cluster.processes.own_memory import resident_bytes

TRIMMED_SHARE = 0.85
"""Of the node's memory. The rest is for what it takes between two looks."""
BUSY_S, IDLE_S = 0.05, 0.5
_SIZES = Path("/proc/self/statm")


async def keep_within(memory_bytes: int, is_needed: Callable[[], bool]) -> None:
    while _SIZES.exists():
        await asyncio.sleep(IDLE_S)
        while is_needed():
            if resident_bytes() > TRIMMED_SHARE * memory_bytes:
                await asyncio.to_thread(resources.trim_heap)
            await asyncio.sleep(BUSY_S)
