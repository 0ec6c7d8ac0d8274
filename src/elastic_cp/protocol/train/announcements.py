"""A node tells the one above it in the tree of the ready exchanges below it, with the sum of their reports.

Exchanges that arrive together are sealed in one step, so a batch has one answer. Each announcement joins one
batch, however often it is made: in a later one it would count twice, and could wait for a step that needs
its own successor.
"""

import asyncio

from elastic_cp.model.control.tally import Tally
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.train import messages as m

GATHER_S, GATHER_SHARE = 0.01, 0.05
"""An exchange waits for the rest of its group this long at most, or this share of its period."""


async def announce(session: Session, ready: m.Ready, heads: tuple[m.Head, ...]) -> m.Sealed:
    if heads:
        return await session.peers.insist(heads[0].address, m.Announce(ready, heads))
    return await session.peers.insist(session.opened.coordinator, ready)


class Announcing:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._waiting: list[m.Ready] = []
        self._sending: asyncio.Task[m.Sealed]
        self._latest: dict[int, tuple[int, asyncio.Task[m.Sealed]]] = {}
        """By block: the sequence number, and its batch's answer."""
        self._unanswered = 0
        self._complete = asyncio.Event()

    async def announce(self, request: m.Announce) -> m.Sealed:
        ready, scope = request.ready, self._session.scope
        block, sequence = next(iter(ready.exchanges.items()))
        if block not in self._latest or self._latest[block][0] < sequence:
            if not self._waiting:
                gather_s = max(GATHER_S, GATHER_SHARE * ready.tally.longest_s)
                self._sending = scope.spawn(self._send(request.heads[1:], gather_s))
            self._latest |= {each: (number, self._sending) for each, number in ready.exchanges.items()}
            self._waiting.append(ready)
            self._unanswered += len(ready.exchanges)
            if self._unanswered >= request.heads[0].blocks:
                self._complete.set()
        if self._latest[block][0] != sequence:
            raise Refused("stale", f"block {block} has moved on from exchange {sequence}")
        return (await scope.outcome(self._latest[block][1])).for_blocks(ready.exchanges)

    async def _send(self, heads: tuple[m.Head, ...], gather_s: float) -> m.Sealed:
        timer = asyncio.get_running_loop().call_later(gather_s, self._complete.set)
        await self._complete.wait()
        timer.cancel()
        self._complete.clear()
        batch, self._waiting = self._waiting, []
        exchanges = {block: sequence for each in batch for block, sequence in each.exchanges.items()}
        tally, sent_bytes = Tally.add([each.tally for each in batch]), sum(each.sent_bytes for each in batch)
        sealed = await announce(self._session, m.Ready(batch[0].epoch, exchanges, tally, sent_bytes), heads)
        self._unanswered -= len(exchanges)
        return sealed
