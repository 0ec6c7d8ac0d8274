"""A node's heartbeats, and what their answers say of the leader. They never wait for the ledger."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable

from elastic_cp.protocol.core.messages import Heartbeat, Pulse
from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Host, Refused, Unreachable
from elastic_cp.protocol.core.records import Lease
from elastic_cp.protocol.core.tasks import Signal, first, now

FIRST_PULSE = Pulse(interval_s=0.5, patience_s=4.0, successor=False, fit_to_lead=True, catalog="")
GRACE_S = 0.5
"""An answer that is this much later than the next heartbeat is overdue."""
DEPUTYS_INTERVAL_S = 0.25

log = logging.getLogger(__name__)


class Following:
    def __init__(self, host: Host, peers: Peers, missed: Callable[[], tuple[str, ...]]) -> None:
        """`missed` gives the incarnations that this node observes and does not hear."""
        self.lease: Lease | None = None
        self.pulse = FIRST_PULSE
        """The latest from any leader."""
        self.failure: Refused | Unreachable | TimeoutError | None = None
        """Of the last heartbeat to the lease's holder."""
        self.fit_at = -math.inf
        """When a leader last answered that it is fit to lead."""
        self.catalog_changed = Signal()
        self.trouble = Signal()
        self._host = host
        self._peers = peers
        self._missed = missed
        self._new_lease = asyncio.Event()
        self._hurry = asyncio.Event()
        self._heard_at = -math.inf
        self._answered: Lease | None = None

    @property
    def has_joined(self) -> bool:
        return self.pulse is not FIRST_PULSE

    @property
    def interval_s(self) -> float:
        return DEPUTYS_INTERVAL_S if self.pulse.deputy == self._host.me.address else self.pulse.interval_s

    @property
    def silent_s(self) -> float:
        """Since the lease's holder last answered, or else since this node learned of it."""
        return now() - self._heard_at

    @property
    def saw_leader_end(self) -> bool:
        """Whether the lease's holder used to answer, and now its port refuses or it denies that it leads."""
        failure = self.failure
        is_gone = isinstance(failure, Unreachable) and failure.gone
        denies = isinstance(failure, Refused) and failure.code == "stale"
        return self._answered == self.lease and (is_gone or denies)

    def calm_for_s(self) -> float:
        """For how much longer the leader is beyond doubt."""
        if self.lease is None or self.failure or not self.pulse.fit_to_lead:
            return 0.0
        return max(0.0, self.interval_s + GRACE_S - self.silent_s)

    def follow(self, lease: Lease | None) -> None:
        if lease != self.lease:
            self.lease, self.failure, self._heard_at = lease, None, now()
            self._new_lease.set()
            if lease is not None:
                log.info("%s leads in term %d", lease.leader.id, lease.term)

    def hurry(self) -> None:
        """Sends the next heartbeat at once."""
        self._hurry.set()

    async def run(self) -> None:
        while True:
            self._new_lease.clear()
            if self.lease is None:
                await self._new_lease.wait()
            else:
                await first(self._new_lease.wait(), self._keep_beating(self.lease))

    async def _keep_beating(self, lease: Lease) -> None:
        while True:
            self._hurry.clear()
            began, failure = now(), None
            try:
                self._take(await self._beat(lease), lease)
            except (Refused, Unreachable, TimeoutError) as error:
                failure = error
            if lease != self.lease:
                return
            if failure and not self.failure:
                log.info("no answer from the leader %s (%s)", lease.leader.id, str(failure) or "timed out")
            elif self.failure and not failure:
                log.info("the leader %s answers", lease.leader.id)
            self.failure = failure
            if not self.calm_for_s():
                self.trouble.notify()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(max(GRACE_S / 2, began + self.interval_s - now())):
                    await self._hurry.wait()

    async def _beat(self, lease: Lease) -> Pulse:
        heartbeat = Heartbeat(self._host.me, self._peers.unreachable(), self._missed())
        # A slow answer is not given up on at once: a busy machine may need this long to connect.
        async with asyncio.timeout(self.pulse.patience_s / 3):
            return await self._peers.call(lease.leader.address, heartbeat)

    def _take(self, pulse: Pulse, lease: Lease) -> None:
        changed = pulse.catalog != self.pulse.catalog
        self.pulse, self._answered = pulse, lease
        self._peers.silence_s = pulse.patience_s * 3 / 4
        if lease == self.lease:
            self._heard_at = now()
        if pulse.fit_to_lead:
            self.fit_at = now()
        if changed:
            self.catalog_changed.notify()
