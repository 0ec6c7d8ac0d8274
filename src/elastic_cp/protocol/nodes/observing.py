"""Second opinions on silence. On a large cluster each node is also watched by two others.

A leader that is busy, or whose link is, misses heartbeats that were sent. Observers do not share its load,
and they always call the same nodes, so their connections are open.
"""

import asyncio
import logging
import zlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Member, Refused, Unreachable
from elastic_cp.protocol.core.tasks import Scope, now

OBSERVERS = 2
TICK_S = 0.25
CALL_EVERY_S = 0.5
MISSED_AFTER_S = 2.75
"""Since the last answer, on a clock that runs only while the observer itself does."""

log = logging.getLogger(__name__)


def assign_observers(members: Iterable[Member]) -> dict[str, list[Member]]:
    """By node id: the next in a ring that are on other machines. A node's coming or going changes few."""
    ring = sorted(members, key=lambda member: zlib.crc32(member.id.encode()))
    assigned = {}
    for place, subject in enumerate(ring):
        observers: dict[str, Member] = {}
        for step in range(1, len(ring)):
            if len(observers) == OBSERVERS:
                break
            if (other := ring[(place + step) % len(ring)]).machine != subject.machine:
                observers.setdefault(other.machine, other)
        assigned[subject.id] = list(observers.values())
    return assigned


@dataclass
class _Watch:
    silent_s: float | None = None
    """None before the first answer, which may take seconds on a path that was not in use."""
    is_gone: bool = False
    call: "asyncio.Task[None] | None" = None

    @property
    def is_missed(self) -> bool:
        return self.is_gone or (self.silent_s or 0.0) >= MISSED_AFTER_S


class Observing:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._watches: dict[m.Keeper, _Watch] = {}

    def missed(self) -> tuple[str, ...]:
        return tuple(subject.incarnation for subject, watch in self._watches.items() if watch.is_missed)

    async def run(self, pulse: Callable[[], m.Pulse], report: Callable[[], None]) -> None:
        """Calls `report` when a node is newly missed."""
        scope, ticked_at = Scope(), now()
        reported: tuple[str, ...] = ()
        try:
            while True:
                await asyncio.sleep(TICK_S if self._watches else pulse().patience_s / 2)
                passed_s, ticked_at = min(now() - ticked_at, 2 * TICK_S), now()
                self._assign(pulse().subjects)
                for subject, watch in self._watches.items():
                    if watch.silent_s is not None:
                        watch.silent_s += passed_s
                    is_due = watch.silent_s is None or watch.silent_s >= CALL_EVERY_S
                    if is_due and (watch.call is None or watch.call.done()):
                        watch.call = scope.spawn(self._call(subject, watch))
                    if watch.is_missed and subject.incarnation not in reported:
                        log.info("%s %s", subject.id, "has ended" if watch.is_gone else "does not answer")
                        report()
                reported = self.missed()
        finally:
            scope.close()

    def _assign(self, subjects: tuple[m.Keeper, ...]) -> None:
        for subject, watch in self._watches.items():
            if subject not in subjects and watch.call:
                watch.call.cancel()
        self._watches = {subject: self._watches.get(subject) or _Watch() for subject in subjects}

    async def _call(self, subject: m.Keeper, watch: _Watch) -> None:
        try:
            answer = await self._peers.call(subject.address, m.Probe())
        except (Unreachable, Refused) as error:
            watch.is_gone = isinstance(error, Unreachable) and error.gone
        else:
            watch.silent_s, watch.is_gone = 0.0, answer.incarnation != subject.incarnation
