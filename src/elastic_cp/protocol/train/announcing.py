"""A node tells the one above it in the tree of the ready exchanges below it, together.

Exchanges that arrive together are sealed in one step, so a batch has one answer. Each announcement joins one
batch, however often it is made: in a later one it could wait for a step that needs its own successor.
"""

import asyncio

from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.train import messages as m

GATHER_S = 0.01
"""The longest that an exchange waits for the rest of its group."""


async def announce(
    session: Session, exchanges: tuple[m.Announcement, ...], heads: tuple[m.Head, ...]
) -> m.Sealed:
    if heads:
        return await session.peers.insist(heads[0].address, m.Announce(session.epoch, exchanges, heads))
    return await session.peers.insist(session.opened.coordinator, m.Ready(session.epoch, exchanges))


class Announcing:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._waiting: list[m.Announcement] = []
        self._latest: dict[int, tuple[int, asyncio.Task[m.Sealed]]] = {}
        """By block: the sequence number, and its batch's answer."""
        self._complete = asyncio.Event()

    async def announce(self, request: m.Announce) -> m.Sealed:
        block, sequence = request.exchanges[0].block, request.exchanges[0].sequence
        if block not in self._latest or self._latest[block][0] < sequence:
            waiting, scope = self._waiting, self._session.scope
            batch = (
                self._latest[waiting[0].block][1] if waiting else scope.spawn(self._send(request.heads[1:]))
            )
            self._latest |= {each.block: (each.sequence, batch) for each in request.exchanges}
            waiting += request.exchanges
            if len(waiting) >= request.heads[0].blocks:
                self._complete.set()
        if self._latest[block][0] != sequence:
            raise Refused("stale", f"block {block} has moved on from exchange {sequence}")
        sealed = await self._session.scope.outcome(self._latest[block][1])
        return sealed.for_blocks(each.block for each in request.exchanges)

    async def _send(self, heads: tuple[m.Head, ...]) -> m.Sealed:
        timer = asyncio.get_running_loop().call_later(GATHER_S, self._complete.set)
        await self._complete.wait()
        timer.cancel()
        self._complete.clear()
        batch, self._waiting = self._waiting, []
        return await announce(self._session, tuple(batch), heads)
