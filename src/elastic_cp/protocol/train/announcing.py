"""The head of a row tells the coordinator of the row's ready exchanges together.

Exchanges that arrive together are sealed in one step, so a batch has one answer. Each exchange joins one
batch, however often it is announced: in a later one it could wait for a step that needs its own successor.
"""

import asyncio

from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.epochs.session import Session

GATHER_S = 0.01
"""The longest that an exchange waits for the rest of its row."""


class Announcing:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._waiting: list[m.Announcement] = []
        self._latest: dict[int, tuple[int, asyncio.Task[m.Sealed]]] = {}
        """By block: the sequence number, and its batch's answer."""
        self._complete = asyncio.Event()

    async def announce(self, request: m.Announce) -> m.Sealed:
        block, sequence = request.exchange.block, request.exchange.sequence
        if block not in self._latest or self._latest[block][0] < sequence:
            waiting = self._waiting
            batch = self._latest[waiting[0].block][1] if waiting else self._session.scope.spawn(self._send())
            self._latest[block] = (sequence, batch)
            waiting.append(request.exchange)
            if len(waiting) >= request.row_blocks:
                self._complete.set()
        if self._latest[block][0] != sequence:
            raise Refused("stale", f"block {block} has moved on from exchange {sequence}")
        return (await self._session.scope.outcome(self._latest[block][1])).for_blocks([block])

    async def _send(self) -> m.Sealed:
        timer = asyncio.get_running_loop().call_later(GATHER_S, self._complete.set)
        await self._complete.wait()
        timer.cancel()
        self._complete.clear()
        batch, self._waiting, session = self._waiting, [], self._session
        return await session.peers.insist(session.opened.coordinator, m.Ready(session.epoch, tuple(batch)))
