"""Finding the leader, and becoming it.

The leader rewrites its seat in the ledger twice a second. A node takes the seat only if its heartbeats go
unanswered and it sees the seat's revision stand still for a lease, by its own clock. Two nodes may both
believe that they lead; the epoch in each job's record keeps that harmless.
"""

import asyncio
import logging
import math
from collections.abc import Callable

from elastic_cp.protocol.core.registry import Book
from elastic_cp.protocol.jobs.leader import Leader
from elastic_cp.protocol.core.messages import Heartbeat, Pulse
from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Member, Refused, Unreachable
from elastic_cp.protocol.core.records import Seat
from elastic_cp.protocol.core.tasks import Signal, first, now

RENEW_EVERY_S = 0.5
LEASE_IF_GONE_S = 1.25
"""When the leader's process is known to be gone, the lease only has to rule out a misleading refusal."""
LOOK_EVERY_S = 0.25
DEPOSED_S = 60.0
HEIRS_HEAD_START = 2.0
"""In heartbeat intervals. The heir may be the last to miss the leader, by up to one."""
WAIT_FOR_CALL = 1.5
"""In patiences, from the last answer. A successor replaces a silent leader within one."""
SLOW_ANSWERS_ALLOWED = 4
"""A slow ledger delays any leader, so one that can be reached gets this many of its answers' time on top."""
FIRST_PULSE = Pulse(interval_s=0.5, patience_s=4.0, successor=True, fit_to_lead=True, catalog="")

log = logging.getLogger(__name__)


class Election:
    def __init__(self, me: Member, book: Book, peers: Peers, make_leader: Callable[[Seat], Leader]) -> None:
        self.seat: Seat | None = None
        self.leader: Leader | None = None
        """Set while this node leads."""
        self.catalog_changed = Signal()
        self._me = me
        self._book = book
        self._peers = peers
        self._make_leader = make_leader
        self._pulse = FIRST_PULSE
        self._prompted = Signal()
        self._caller: Seat | None = None
        """The seat of the last leader that called, until this node has tried it."""
        self._answered_at = -math.inf

    @property
    def pulse(self) -> Pulse:
        """The latest from any leader."""
        return self._pulse

    def look_again(self, caller: Seat | None) -> None:
        self._caller = caller or self._caller
        self._prompted.notify()

    async def run(self) -> None:
        watched, watched_since, led_until = -1, now(), -math.inf
        while True:
            self.seat, revision = await self._book.seat()
            if revision != watched:
                watched, watched_since = revision, now()
            if self.seat is not None and self.seat.leader == self._me:
                await self._lead(self.seat, revision)
                led_until = now()
                continue
            lease_s = await self._follow(self.seat)
            await self._follow_callers()
            if now() - watched_since >= lease_s + self._deference_s(now() - led_until < DEPOSED_S):
                await self._book.claim_seat(Seat(self._me, self.seat.term + 1 if self.seat else 1), revision)
            else:
                # Every read is a write to etcd's log, so most nodes wait for a new leader to call them.
                await self._prompted.wait(LOOK_EVERY_S if self._pulse.successor else self._pulse.patience_s)

    def _deference_s(self, deposed: bool) -> float:
        """How long past the lease this node lets others go first: the heir, and last whoever just led.

        Otherwise a machine that keeps crashing would keep leading, and two nodes that are cut off from each
        other would pass the seat between them for ever. A patience covers others that a slow ledger delays.
        """
        me, pulse, leader = self._me, self._pulse, self.seat.leader if self.seat else None
        waits = (
            (pulse.heir not in (None, me.address), HEIRS_HEAD_START * pulse.interval_s),
            (leader is not None and leader.machine == me.machine, LEASE_IF_GONE_S),
            (leader is not None and leader.id == me.id, pulse.patience_s),
            (deposed, pulse.patience_s),
        )
        return sum(seconds for applies, seconds in waits if applies)

    async def _follow(self, seat: Seat | None) -> float:
        """Sends heartbeats while they are answered. Returns the lease that the leader then deserves."""
        if seat is None or seat.leader.id == self._me.id:
            return 0.0
        try:
            while (await self._beat(seat.leader)).fit_to_lead:
                await self._prompted.wait(self._pulse.interval_s)
            return self._pulse.patience_s * 2 / 3 + self._slack_s()
        except Unreachable as error:
            if error.gone:
                return LEASE_IF_GONE_S
        except Refused:
            return LEASE_IF_GONE_S + self._slack_s()
        except TimeoutError:
            pass
        return self._pulse.patience_s * 2 / 3

    async def _follow_callers(self) -> None:
        """Leaves the ledger to the successors for a while, since it cannot answer all nodes at once."""
        while self.seat is not None and self._pulse.fit_to_lead and not self._pulse.successor:
            left_s = self._answered_at + WAIT_FOR_CALL * self._pulse.patience_s - now()
            if left_s <= 0:
                return
            if self._caller is None:
                await self._prompted.wait(left_s)
            caller, self._caller = self._caller, None
            if caller is not None and caller.term >= self.seat.term:
                self.seat = caller
                await self._follow(caller)

    def _slack_s(self) -> float:
        return SLOW_ANSWERS_ALLOWED * self._book.slowness_s

    async def _beat(self, leader: Member) -> Pulse:
        # A slow answer is not given up on at once: a busy machine may need this long to connect.
        async with asyncio.timeout(self._pulse.patience_s / 3):
            pulse = await self._peers.call(leader.address, Heartbeat(self._me, self._peers.unreachable()))
        changed = pulse.catalog != self._pulse.catalog
        self._pulse, self._answered_at = pulse, now()
        self._peers.silence_s = pulse.patience_s * 3 / 4
        if changed:
            self.catalog_changed.notify()
        return pulse

    async def _lead(self, seat: Seat, revision: int) -> None:
        log.info("leading in term %d", seat.term)
        self.leader = self._make_leader(seat)
        self.leader.renewal_due_at += self._slack_s()
        try:
            await first(self.leader.run(), self._renew(self.leader, seat, revision), self._follow_myself())
        finally:
            self.leader = None
        log.info("no longer leading")

    async def _follow_myself(self) -> None:
        while True:
            try:
                await asyncio.sleep((await self._beat(self._me)).interval_s)
            except TimeoutError:
                continue

    async def _renew(self, leader: Leader, seat: Seat, revision: int) -> None:
        """Returns when another node has the seat."""
        while True:
            await asyncio.sleep(RENEW_EVERY_S)
            if leader.defends_seat() and (renewed := await self._book.claim_seat(seat, revision)):
                revision = renewed
            else:
                found, revision = await self._book.seat()
                if found != seat:
                    return
            leader.renewal_due_at = now() + self._slack_s()
