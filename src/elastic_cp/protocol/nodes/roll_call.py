"""How a client stops waiting for a paused node, which never answers: when the leader has given it up."""

import asyncio
from collections.abc import Awaitable, Callable

from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.tasks import now

CHECK_NODES_S = 2.0


class RollCall:
    """For calls to nodes that were alive when it was made. All who wait share each question to the leader."""

    def __init__(self, alive: Callable[[], Awaitable[list[Member]]]) -> None:
        self._ask = alive
        self._asking = asyncio.Lock()
        self._asked_at = now()
        self._alive: set[str] | None = None

    async def until_lost(self, incarnation: str) -> None:
        while self._alive is None or incarnation in self._alive:
            await asyncio.sleep(CHECK_NODES_S)
            async with self._asking:
                if now() - self._asked_at > CHECK_NODES_S / 2:
                    self._alive = {member.incarnation for member in await self._ask()}
                    self._asked_at = now()
