"""Tells a node that waits for a core from one that has failed. See journal/crowded-hosts.md.

Only its host's kernel knows. So whoever misses a node of the same host asks there, and does not count the
time for which the node waits. Repeats, detours and elections would only take more of the cores.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

from elastic_cp.protocol.core.ports import AskKernel
from elastic_cp.protocol.nodes.heartbeats import TICK_S

ENOUGH_CORE_S = 0.5
"""A node that has had so much since it was missed could have answered."""
LONGEST_EXCUSE_S = 30.0
RAREST_LOOKS_S = 2.0


class Excuses:
    def __init__(self, ask_kernel: AskKernel) -> None:
        self._ask_kernel = ask_kernel
        self._first: dict[str, tuple[float, float]] = {}
        """By address: when its present silence was first excused, and its processor time then."""

    def has_one(self, address: str, pid: int, now: float) -> bool:
        if (spent_s := self._ask_kernel(address, pid)) is None:
            return False
        since, spent_then_s = self._first.setdefault(address, (now, spent_s))
        return now - since < LONGEST_EXCUSE_S and spent_s - spent_then_s < ENOUGH_CORE_S

    def hear(self, address: str) -> bool:
        """Whether its silence had been excused."""
        return self._first.pop(address, None) is not None


@contextlib.asynccontextmanager
async def fair_timeout(
    seconds: float, is_excused: Callable[[float], bool], more_s: Callable[[], float] = float
) -> AsyncIterator[None]:
    """Counts only time in which this process runs. `is_excused` takes the seconds since it was last asked.

    `more_s` is asked once, when the time is up.
    """
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def look(since: float, left_s: float) -> None:
        nonlocal timer
        if is_excused(passed_s := loop.time() - since):
            pause_s = min(max(TICK_S, 2 * passed_s), RAREST_LOOKS_S)
        elif left_s <= TICK_S:
            return timeout.reschedule(loop.time() + more_s())
        else:
            left_s -= min(passed_s, 2 * TICK_S, left_s)
            pause_s = min(TICK_S, left_s)
        timer = loop.call_later(pause_s, look, loop.time(), left_s)

    async with asyncio.timeout(None) as timeout:
        timer = loop.call_later(min(TICK_S, seconds), look, loop.time(), seconds)
        try:
            yield
        finally:
            timer.cancel()
