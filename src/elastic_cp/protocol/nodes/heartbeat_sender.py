"""A node's heartbeats, and what their answers say of the leader. They never wait for the ledger.

They go to the node's parent in the tree, and speak for all below it. As a rule the parent calls for them,
which wakes the node once. It sends its own when it has news or is not called, and while the parent is silent
also to the leader.
"""

import asyncio
import contextlib
import functools
import logging
import math
import random
from collections.abc import Awaitable

from msgspec.structs import replace

from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.pings import Vanished
from elastic_cp.protocol.core.ports import Member, Refused, Unreachable, fail_together
from elastic_cp.protocol.core.records import Lease
from elastic_cp.protocol.core.tasks import Signal, every, first, now
from elastic_cp.protocol.nodes.branch import Branch
from elastic_cp.protocol.nodes.busy_cores import Excuses, fair_timeout
from elastic_cp.protocol.nodes.heartbeats import (
    INTERVAL_S,
    LATE_S,
    TICK_S,
    Heartbeat,
    Line,
    Neighbours,
    Places,
    Pulse,
    Rouse,
    WhoLeads,
)
from elastic_cp.protocol.nodes.twins import NameTaken

GRACE_S = 0.5
"""An answer that is this much later than the next heartbeat is overdue."""
PING_AFTER_S = 0.1
GATHER_S = 0.05
"""News from below waits this long for more."""

log = logging.getLogger(__name__)


class Following:
    def __init__(self, me: Member, peers: Peers) -> None:
        self.lease: Lease | None = None
        self.pulse = Pulse()
        """The latest from any leader."""
        self.neighbours, self._places = Neighbours(), Places()
        self.failure: Refused | Unreachable | TimeoutError | None = None
        """Of the last heartbeat to the lease's holder."""
        self.fit_at = -math.inf
        """When a leader last answered that it is fit to lead."""
        self.leads = False
        self.catalog_changed = Signal()
        self.trouble = Signal()
        self.branch = Branch(me.address, peers, self._pulse_for, self.hurry)
        self._me = me
        self._peers, peers.on_change = peers, self._hurry_soon
        self._new_lease = asyncio.Event()
        self._hurry = asyncio.Event()
        self._pause: asyncio.Timeout | None = None
        """Until the next heartbeat."""
        self._heard_at = self._given_at = -math.inf
        self._leaders_followed = 0
        self._answered: Lease | None = None
        self._had_answered: Lease | None = None
        """The same before the last heartbeat was sent. A node denies that it leads until it has begun to."""
        self._reached: Lease | None = None
        """Its holder has answered a heartbeat, and has not called since one failed."""
        self._is_in_doubt = False
        self._silent_parent: str | None = None
        self._lines: tuple[Line, ...] = ()
        self._serial = random.Random(me.incarnation).getrandbits(48)
        self._acknowledged: dict[tuple[str, bool], int] = {}
        self._excuses = Excuses(peers.ask_kernel)
        self._pids: dict[str, int] = {}
        """Of its parents, by address."""

    @property
    def is_newcomer(self) -> bool:
        """One that two leaders have not answered is cut off, and may have to lead in their place."""
        return self.pulse.lease is None and self._leaders_followed < 3

    @property
    def parent(self) -> str | None:
        """None if that is the leader."""
        return None if self.leads else self.neighbours.parent

    @property
    def above(self) -> str | None:
        """Whom to ask in the leader's place."""
        return None if self.parent == self._silent_parent else self.parent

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
        return self._had_answered == self.lease and (is_gone or denies)

    def calm_for_s(self) -> float:
        """For how much longer the leader is beyond doubt."""
        if self.lease is None or self.failure or self._is_in_doubt or not self.pulse.fit_to_lead:
            return 0.0
        return max(0.0, INTERVAL_S + GRACE_S - self.silent_s)

    def excuses_leader(self) -> bool:
        """Its silence may have passed while this node got no core either, and so could not ask the kernel."""
        is_silent = self.silent_s > INTERVAL_S + GRACE_S
        return self.lease is not None and is_silent and self._excuse(self.lease.leader.address, 0.0)

    def follow(self, lease: Lease | None) -> None:
        if lease != self.lease:
            self.lease, self.failure, self._heard_at = lease, None, now()
            self._new_lease.set()
            if lease is not None:
                self._leaders_followed += 1
                log.info("%s leads in term %d", lease.leader.id, lease.term)

    def hurry(self) -> None:
        """Sends the next heartbeat at once."""
        self._hurry.set()

    def _hurry_soon(self) -> None:
        """Failures come in groups, and one epoch can mend all that the leader hears of together."""
        asyncio.get_running_loop().call_later(GATHER_S, self.hurry)

    async def hear(self, heartbeat: Heartbeat) -> Pulse:
        """From below."""
        return replace(
            self._pulse_for(heartbeat.places), heard=heartbeat.serial * self.branch.hear(heartbeat)
        )

    async def who_leads(self, _: WhoLeads) -> Pulse:
        pulse = replace(self._pulse_for(self._places.version), successor=self.pulse.successor or self.leads)
        # A candidate learns of a new leader from the ledger, before that one has answered it.
        return pulse if pulse.lease == self.lease else replace(pulse, lease=self.lease, age_s=self.silent_s)

    async def roused(self, request: Rouse) -> Heartbeat:
        """The parent's call stands for a heartbeat, as long as all is well."""
        from_leader = request.sender is None
        if request.sender is not None:
            self._pids[request.sender] = request.pulse.pid
        self._take(request.pulse, from_leader=from_leader)
        if isinstance(self.failure, Vanished):  # Only the way to it is cut.
            self.failure, self._reached = Unreachable(str(self.failure)), None
        is_well = not from_leader and request.sender == self.above and not self._is_out_of_touch()
        if is_well and self._pause and not self._pause.expired():
            self._pause.reschedule(now() + INTERVAL_S + TICK_S / 2)
        elif not is_well:
            self.hurry()
        return self._heartbeat(request.pulse.heard, to_leader=from_leader)

    def _is_out_of_touch(self) -> bool:
        return now() - self._given_at > self.pulse.patience_s

    def _pulse_for(self, version: str) -> Pulse:
        places = None if self._places.version in ("", version) else self._places
        age_s = now() - self._given_at
        return replace(self.pulse, age_s=age_s, successor=False, places=places, pid=self._me.pid)

    async def run(self) -> None:
        while True:
            if self.pulse.refuses == self._me.incarnation:
                raise NameTaken(f"another running machine is named {self._me.machine}")
            self._new_lease.clear()
            if self.lease is None:
                await self._new_lease.wait()
            else:
                await first(self._new_lease.wait(), self._keep_beating(self.lease))

    async def _keep_beating(self, lease: Lease) -> None:
        while lease == self.lease and self.pulse.refuses != self._me.incarnation:
            self._hurry.clear()
            began, parent, beats = now(), self.parent, list[Awaitable[None]]()
            if parent is not None:
                beats.append(self._beat_parent(parent))
            if self.above is None or self._is_out_of_touch():
                beats.append(self._beat_leader(lease))
            await (every(beats) if len(beats) > 1 else beats[0])
            if not self.calm_for_s():
                self.trouble.notify()
            with contextlib.suppress(TimeoutError):
                try:
                    async with asyncio.timeout(max(GRACE_S / 2, began + INTERVAL_S - now())) as self._pause:
                        await self._hurry.wait()
                finally:
                    self._pause = None
                await asyncio.sleep(began + GATHER_S - now())

    async def _beat_parent(self, parent: str) -> None:
        try:
            await self._beat(parent, LATE_S - INTERVAL_S, to_leader=False)
        except (Refused, Unreachable, TimeoutError):
            if self._silent_parent != parent:
                log.info("no answer from %s, above this node", parent)
                self.hurry()
            self._silent_parent = parent
        else:
            self._silent_parent = None

    async def _beat_leader(self, lease: Lease) -> None:
        failure, had_answered = None, self._answered
        try:
            # A slow answer is not given up on at once: a busy machine may need this long to connect.
            beat = self._beat(lease.leader.address, self.pulse.patience_s / 3, to_leader=True)
            is_in_line = self.pulse.successor and self._reached == lease and not self.leads
            await (first(beat, self._fail_if_vanished(lease.leader)) if is_in_line else beat)
        except (Refused, Unreachable, TimeoutError) as error:
            failure = error
        finally:
            self._is_in_doubt = False
        if lease != self.lease:
            return
        if failure and not self.failure:
            log.info("no answer from the leader %s (%s)", lease.leader.id, str(failure) or "timed out")
        elif self.failure and not failure:
            log.info("the leader %s answers", lease.leader.id)
        self.failure, self._reached = failure, self._reached if failure else lease
        self._had_answered = had_answered

    async def _fail_if_vanished(self, leader: Member) -> None:
        def doubt() -> None:
            self._is_in_doubt = True
            self.trouble.notify()

        await asyncio.sleep(PING_AFTER_S)
        await self._peers.pings.until_silent(leader.address, doubt)
        raise Vanished("its machine answers no ping")

    async def _beat(self, address: str, timeout_s: float, *, to_leader: bool) -> None:
        heartbeat = self._heartbeat(self._acknowledged.pop((address, to_leader), None), to_leader=to_leader)
        async with fair_timeout(timeout_s, functools.partial(self._excuse, address)):
            pulse = await self._peers.call(address, heartbeat)
        self._excuses.hear(address)
        if not to_leader:
            self._pids[address] = pulse.pid
        self._acknowledged[address, to_leader] = pulse.heard
        if pulse.heard != heartbeat.serial:
            self.hurry()
        self._take(pulse, from_leader=to_leader)

    def _excuse(self, address: str, seconds: float) -> bool:
        """If it waits for a core. A leader on another host could not know that, and would miss all below."""
        assert self.lease is not None
        me, leader = self._me, self.lease.leader
        pid = leader.pid if address == leader.address else self._pids.get(address)
        is_near = leader.host == me.host or fail_together([leader.address, me.address])
        if not (pid and is_near and self._excuses.has_one(address, pid, now())):
            return False
        # Any other node turns to the leader only when its silence is long.
        self._heard_at = min(now(), self._heard_at + seconds) if self.pulse.successor else now()
        return True

    def _heartbeat(self, acknowledged: int | None, *, to_leader: bool) -> Heartbeat:
        missed = (*self.branch.missed(), *([self.parent] if self.parent and self.above is None else []))
        lines = (Line(self._me, self._peers.unreachable(), missed), *self.branch.lines())
        if lines != self._lines:
            self._lines, self._serial = lines, self._serial + 1
        unknown = None if acknowledged == self._serial else lines
        return Heartbeat(self._me.address, self._serial, unknown, self._places.version, to_leader)

    def _take(self, pulse: Pulse, *, from_leader: bool) -> None:
        lease, known, given_at = pulse.lease, self.lease, now() - pulse.age_s
        if lease is None or (known and lease.term < known.term) or (self.leads and lease != known):
            return
        if lease == self.pulse.lease and given_at < self._given_at:
            return
        self.follow(lease)
        has_news = pulse.catalog != self.pulse.catalog
        self.pulse, self._given_at, self._heard_at = pulse, given_at, max(self._heard_at, given_at)
        self._peers.silence_s = pulse.patience_s * 3 / 4
        if from_leader:
            self._answered = lease
        elif self.parent is not None:
            self.failure = None
        if pulse.fit_to_lead:
            self.fit_at = given_at
        if pulse.places is not None and pulse.places.version != self._places.version:
            self._places, self.neighbours = pulse.places, pulse.places.around(self._me.address)
            self.branch.children = frozenset(self.neighbours.children)
        if has_news:
            self.catalog_changed.notify()
