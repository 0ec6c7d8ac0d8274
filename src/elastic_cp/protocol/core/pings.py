"""Tells a machine that has vanished from one that is only busy. See journal/machines-that-go-and-come.md.

A late heartbeat proves little, since the node's process must run to send one. A ping is answered by the
machine's kernel, however busy or paused its nodes are. Each ping is a packet of its own, so a full queue
would have to drop them all.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

from elastic_cp.protocol.core.ports import Unreachable
from elastic_cp.protocol.core.tasks import abandon, now

GAP_S = 0.05
DOUBT_AFTER_S = 0.1
LEAST_SILENCE_S = 0.5
MARGIN = 4.0
"""A silence must last this many times as long as any answer has lately taken."""
REMEMBERED_S = 30.0
AGAIN_AFTER_S = 0.2


class Vanished(Unreachable):
    """Not even the peer's kernel answers."""


class Pings:
    def __init__(self, ping: Callable[[str], Awaitable[None]]) -> None:
        self._ping = ping
        self._slowest = (0.0, -math.inf)
        """How long an answer has taken, and when it came."""

    async def until_silent(
        self, address: str, on_doubt: Callable[[], None], least_s: float = LEAST_SILENCE_S
    ) -> float:
        """Returns for how long the machine has been."""
        while await self._is_answered(address, on_doubt, least_s):
            await asyncio.sleep(AGAIN_AFTER_S)
        return self._allowed_s(least_s)

    def note_delay(self, seconds: float) -> None:
        """A machine that was there took so long to show it."""
        if seconds >= self._slowest_s():
            self._slowest = seconds, now()

    async def _is_answered(self, address: str, on_doubt: Callable[[], None], least_s: float) -> bool:
        """Time is counted in pings, so it stands still while this process does."""
        pings: list[asyncio.Future[None]] = []
        try:
            while (waited_s := GAP_S * len(pings)) < self._allowed_s(least_s):
                if waited_s >= DOUBT_AFTER_S:
                    on_doubt()
                pings.append(asyncio.ensure_future(self._ping(address)))
                answered, _ = await asyncio.wait(pings, timeout=GAP_S, return_when=asyncio.FIRST_COMPLETED)
                if answered:
                    self.note_delay(waited_s)
                    return True
            return False
        finally:
            for ping in pings:
                abandon(ping)

    def _allowed_s(self, least_s: float) -> float:
        return max(least_s, MARGIN * self._slowest_s())

    def _slowest_s(self) -> float:
        seconds, noted_at = self._slowest
        return seconds if now() - noted_at < REMEMBERED_S else 0.0
