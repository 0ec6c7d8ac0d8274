"""Finding the leader, and becoming it.

The leader rewrites its lease in the ledger twice a second. A node takes the lease only if its heartbeats go
unanswered and it sees the lease's revision stand still for its length, by its own clock. Two nodes may both
believe that they lead; the epoch in each job's record keeps that harmless.
"""

import asyncio
import logging
import math
from collections.abc import Callable

from elastic_cp.protocol.core.messages import Heartbeat, Pulse
from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Host, Member, Refused, Unreachable
from elastic_cp.protocol.core.records import Lease
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.tasks import Signal, first, now
from elastic_cp.protocol.jobs.leader import Leader

RENEW_EVERY_S = 0.5
LEASE_IF_GONE_S = 1.25
"""When the leader's process is known to be gone, the lease only has to rule out a misleading refusal."""
LOOK_EVERY_S = 0.25
DEPOSED_S = 60.0
DEPUTYS_HEAD_START = 2.0
"""In heartbeat intervals. The deputy may be the last to miss the leader, by up to one."""
WAIT_FOR_CALL = 1.5
"""In patiences, from the last answer. A successor replaces a silent leader within one."""
SLOW_ANSWERS_ALLOWED = 4
"""A slow ledger delays any leader, so one that can be reached gets this many of its answers' time on top."""
FIRST_PULSE = Pulse(interval_s=0.5, patience_s=4.0, successor=True, fit_to_lead=True, catalog="")

log = logging.getLogger(__name__)


class Election:
    def __init__(
        self, host: Host, registry: Registry, peers: Peers, make_leader: Callable[[Lease], Leader]
    ) -> None:
        self.lease: Lease | None = None
        self.leader: Leader | None = None
        """Set while this node leads."""
        self.catalog_changed = Signal()
        self._me = host.me
        self._witness = host.witness
        self._registry = registry
        self._peers = peers
        self._make_leader = make_leader
        self._pulse = FIRST_PULSE
        self._prompted = Signal()
        self._caller: Lease | None = None
        """The lease of the last leader that called, until this node has tried it."""
        self._answered_at = -math.inf

    @property
    def pulse(self) -> Pulse:
        """The latest from any leader."""
        return self._pulse

    def look_again(self, caller: Lease | None) -> None:
        self._caller = caller or self._caller
        self._prompted.notify()

    async def run(self) -> None:
        watched, watched_since, led_until = -1, now(), -math.inf
        while True:
            self.lease, revision = await self._registry.lease()
            if revision != watched:
                watched, watched_since = revision, now()
            if self.lease is not None and self.lease.leader == self._me:
                await self._lead(self.lease, revision)
                led_until = now()
                continue
            lease_s = await self._follow(self.lease)
            await self._follow_callers()
            if now() - watched_since >= lease_s + self._deference_s(now() - led_until < DEPOSED_S):
                await self._registry.claim_lease(
                    Lease(self._me, self.lease.term + 1 if self.lease else 1), revision
                )
            else:
                # Every read is a write to etcd's log, so most nodes wait for a new leader to call them.
                await self._prompted.wait(LOOK_EVERY_S if self._pulse.successor else self._pulse.patience_s)

    def _deference_s(self, deposed: bool) -> float:
        """How long past the lease this node lets others go first: the deputy, and last whoever just led.

        Otherwise a machine that keeps crashing would keep leading, and two nodes that are cut off from each
        other would pass the lease between them for ever. A patience covers others that a slow ledger delays.
        """
        me, pulse, leader = self._me, self._pulse, self.lease.leader if self.lease else None
        waits = (
            (pulse.deputy not in (None, me.address), DEPUTYS_HEAD_START * pulse.interval_s),
            (leader is not None and leader.machine == me.machine, LEASE_IF_GONE_S),
            (leader is not None and leader.id == me.id, pulse.patience_s),
            (deposed, pulse.patience_s),
        )
        return sum(seconds for applies, seconds in waits if applies)

    async def _follow(self, lease: Lease | None) -> float:
        """Sends heartbeats while they are answered. Returns the lease that the leader then deserves."""
        if lease is None or lease.leader.id == self._me.id:
            return 0.0
        try:
            while (await self._beat(lease.leader)).fit_to_lead:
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
        while self.lease is not None and self._pulse.fit_to_lead and not self._pulse.successor:
            left_s = self._answered_at + WAIT_FOR_CALL * self._pulse.patience_s - now()
            if left_s <= 0:
                return
            if self._caller is None:
                await self._prompted.wait(left_s)
            caller, self._caller = self._caller, None
            if caller is not None and caller.term >= self.lease.term:
                self.lease = caller
                await self._follow(caller)

    def _slack_s(self) -> float:
        return SLOW_ANSWERS_ALLOWED * self._registry.slowness_s

    async def _beat(self, leader: Member) -> Pulse:
        # A slow answer is not given up on at once: a busy machine may need this long to connect.
        async with asyncio.timeout(self._pulse.patience_s / 3):
            pulse = await self._peers.call(leader.address, Heartbeat(self._me, self._peers.unreachable()))
        changed = pulse.catalog != self._pulse.catalog
        self._pulse, self._answered_at = pulse, now()
        self._peers.silence_s = pulse.patience_s * 3 / 4
        if pulse.position and pulse.fit_to_lead:  # Not the later of the two: an operator may give history up.
            self._witness.note(pulse.position)
        if changed:
            self.catalog_changed.notify()
        return pulse

    async def _lead(self, lease: Lease, revision: int) -> None:
        log.info("leading in term %d", lease.term)
        self.leader = self._make_leader(lease)
        self.leader.renewal_due_at += self._slack_s()
        try:
            await first(self.leader.run(), self._renew(self.leader, lease, revision), self._follow_myself())
        finally:
            self.leader = None
        log.info("no longer leading")

    async def _follow_myself(self) -> None:
        while True:
            try:
                await asyncio.sleep((await self._beat(self._me)).interval_s)
            except TimeoutError:
                continue

    async def _renew(self, leader: Leader, lease: Lease, revision: int) -> None:
        """Returns when another node has the lease."""
        while True:
            await asyncio.sleep(RENEW_EVERY_S)
            if leader.defends_lease() and (renewed := await self._registry.claim_lease(lease, revision)):
                revision = renewed
            else:
                found, revision = await self._registry.lease()
                if found != lease:
                    return
            leader.renewal_due_at = now() + self._slack_s()
