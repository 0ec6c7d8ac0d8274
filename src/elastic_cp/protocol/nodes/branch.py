"""The nodes below one node in the tree, for which it vouches to the node above.

Silence is measured on a clock that runs only while this node does. It calls for heartbeats that are due.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from msgspec.structs import replace

from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Refused, Unreachable
from elastic_cp.protocol.core.tasks import Scope, now
from elastic_cp.protocol.nodes.busy_cores import Excuses
from elastic_cp.protocol.nodes.heartbeats import (
    INTERVAL_S,
    LATE_S,
    TICK_S,
    Heard,
    Heartbeat,
    Line,
    Pulse,
    Rouse,
)

log = logging.getLogger(__name__)


class Branch:
    def __init__(
        self, me: str, peers: Peers, pulse_for: Callable[[str], Pulse], changed: Callable[[], None]
    ) -> None:
        """`pulse_for` takes the version of the places that the receiver has."""
        self.children: frozenset[str] = frozenset()
        """By the tree. Any other sender is forgotten when it is late."""
        self._me, self._peers, self._pulse_for, self._changed = me, peers, pulse_for, changed
        self._heard, self._excuses = Heard(), Excuses(peers.ask_kernel)
        self._silent_s: dict[str, float] = {}
        self._places: dict[str, str] = {}
        self._has_any = asyncio.Event()

    def lines(self) -> list[Line]:
        """Each node once. While the tree changes, a sender may also be above this one, and echo the rest."""
        found: dict[str, Line] = {}
        for address in (address for address, silent_s in self._silent_s.items() if silent_s < LATE_S):
            lines = {line.member.address: line for line in self._heard.by_sender[address][1]}
            found |= {address: lines[address]} if self._me in lines else lines
        return list(found.values())

    def missed(self) -> list[str]:
        return [address for address, silent_s in self._silent_s.items() if silent_s >= LATE_S]

    def hear(self, heartbeat: Heartbeat) -> bool:
        address, before = heartbeat.address, self._heard.by_sender.get(heartbeat.address)
        if not self._heard.take(heartbeat):
            return False
        is_news = (
            self._silent_s.get(address, LATE_S) >= LATE_S or before is None or before[0] != heartbeat.serial
        )
        self._silent_s[address], self._places[address] = 0.0, heartbeat.places
        self._excuses.hear(address)
        self._has_any.set()
        if is_news:
            self._changed()
        return True

    async def run(self) -> None:
        scope, rousing = Scope(), dict[str, "asyncio.Task[None]"]()
        try:
            while await self._has_any.wait():
                began = now()
                await asyncio.sleep(TICK_S)
                for address, silent_s in list(self._silent_s.items()):
                    if INTERVAL_S <= silent_s < LATE_S and self._waits_for_a_core(address):
                        continue
                    self._silent_s[address] += min(now() - began, 2 * TICK_S)
                    if self._silent_s[address] >= LATE_S and address not in self.children:
                        del self._silent_s[address], self._heard.by_sender[address], self._places[address]
                        self._changed()
                    elif silent_s < LATE_S <= self._silent_s[address]:
                        log.info("%s is missed", address)
                        self._changed()
                    elif silent_s > 0 and address in self.children and address not in rousing:
                        rousing[address] = scope.spawn(self._rouse(address))
                rousing = {address: task for address, task in rousing.items() if not task.done()}
                if not self._silent_s:
                    self._has_any.clear()
        finally:
            scope.close()

    def _waits_for_a_core(self, address: str) -> bool:
        _, lines = self._heard.by_sender[address]
        return self._excuses.has_one(address, lines[0].member.pid, now())

    async def _rouse(self, address: str) -> None:
        serial, _ = self._heard.by_sender.get(address, (0, ()))
        rouse = Rouse(replace(self._pulse_for(self._places.get(address, "")), heard=serial), self._me)
        with contextlib.suppress(Refused, TimeoutError):
            try:
                async with asyncio.timeout(LATE_S):
                    self.hear(await self._peers.call(address, rouse))
            except Unreachable as error:
                if error.gone and self._silent_s.get(address, LATE_S) < LATE_S:
                    self._silent_s[address] = LATE_S
                    self._changed()
