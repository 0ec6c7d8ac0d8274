"""Connections that are opened before a job or a failure needs them.

A new leader needs four with every node. Each costs it milliseconds of TLS, which add up to many seconds
on a large cluster. So the leader names the node that is next in line, and all others greet
it now and then. Each node also greets the leader, and its row and column of the mesh, so that a job's
first bytes find their connections open, and any tunnel under them awake. Only speed depends on this.
"""

import asyncio
import zlib
from collections.abc import Callable, Sequence

from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.peers import Peers, ask
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.tasks import every

MOST_NODES_WITHOUT = 32
GREET_EVERY = 2.0
"""In patiences. The nodes' turns are spread over this time, and so are their handshakes."""


def is_needed(members: Sequence[Member]) -> bool:
    return len(members) > MOST_NODES_WITHOUT and not placement.share_a_host(members)


def choose_deputy(usable: Sequence[Member], leader: Member) -> Member | None:
    """Who is to lead next: the node that is least likely to be an owner, or to share its core with etcd."""
    others = [member for member in usable if member.machine != leader.machine]
    others = [member for member in others if not member.on_ledger_host] or others
    return placement.spread(others)[-1] if others and is_needed(usable) else None


class Standby:
    def __init__(self, me: Member, peers: Peers, pulse: Callable[[], m.Pulse]) -> None:
        self._me = me
        self._peers = peers
        self._pulse = pulse

    async def keep_greeting(self) -> None:
        turn = zlib.crc32(self._me.id.encode()) / 2**32
        while True:
            await asyncio.sleep(turn * GREET_EVERY * self._pulse().patience_s)
            pulse = self._pulse()
            greetings = [self._send(address, m.Greet()) for address in pulse.neighbours]
            for address in filter(None, (pulse.leader, pulse.deputy)):
                greetings.append(self._greet_twice(address, back=self._me.address))
            await every(greetings)
            await asyncio.sleep((1 - turn) * GREET_EVERY * pulse.patience_s)

    async def answer(self, request: m.Greet | m.GreetUrgently) -> None:
        if isinstance(request, m.Greet) and request.back is not None:
            await self._greet_twice(request.back)

    async def _greet_twice(self, address: str, back: str | None = None) -> None:
        await every([self._send(address, m.Greet(back)), self._send(address, m.GreetUrgently())])

    async def _send(self, address: str, greeting: m.Greet | m.GreetUrgently) -> None:
        await ask(self._peers, address, greeting, self._pulse().patience_s)
