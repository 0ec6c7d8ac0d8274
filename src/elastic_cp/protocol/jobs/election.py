"""Finding the leader, and becoming it.

The leader rewrites its lease in the ledger twice a second. A node takes the lease only if its heartbeats go
unanswered and it sees the lease's revision stand still for its length, by its own clock. The first in line
does not wait if it has seen the leader end. Two nodes may both believe that they lead; the epoch in each
job's record keeps that harmless. A leader ends when the ledger goes back, and no node leads twice in a term.

A leader that hears under half of the nodes gives the lease up. If several in a row have, there may be no such
side, and each then holds on for twice as long as the last, so that any work fits into a term.

Only the leader's few candidates watch the lease. Every other node asks them who leads. It turns to the ledger
only at its start, or if no candidate answers, or if there has been no fit leader for long. Then it asks one
cheap question at a time, at random moments and ever more rarely, so that they cannot swamp it.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import random
from collections.abc import Awaitable, Callable
from typing import Never

from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.pings import Vanished
from elastic_cp.protocol.core.ports import Bookmark, LedgerUnavailable, Member, Network, Refused, Unreachable
from elastic_cp.protocol.core.records import Lease
from elastic_cp.protocol.core.registry import STALLED_AFTER_S, Registry
from elastic_cp.protocol.core.tasks import beside, first, first_found, now
from elastic_cp.protocol.jobs.leader import Leader
from elastic_cp.protocol.jobs.witness import A_RENEWAL, Witness
from elastic_cp.protocol.nodes.heartbeat_sender import GRACE_S, Following
from elastic_cp.protocol.nodes.heartbeats import INTERVAL_S, Probe, Pulse, WhoLeads
from elastic_cp.protocol.nodes.speeds import Starved

RENEW_EVERY_S = 0.5
LEASE_IF_GONE_S = 1.25
"""When the leader's process is known to be gone, the lease only has to rule out a misleading refusal."""
LEASE_IF_VANISHED_S = 0.7
"""One renewal is missed, so it is not merely the path to the leader that is cut."""
LOOK_EVERY_S = 0.25
RAREST_LOOKS_S = 4.0
DEPOSED_S = 60.0
WAIT_FOR_CALL = 1.5
"""In patiences, from the last answer. A successor replaces a silent leader within one."""
NEWCOMERS_LEASE = 2.0
"""In patiences. A leader that is silent to a newcomer may be shaking hands with hundreds of others."""
SLOW_ANSWERS_ALLOWED = 4
"""A slow ledger delays any leader, so one that can be reached gets this many of its answers' time on top."""
MOST_OVERTAKING_RENEWALS = 40
"""Of an overdue write. A renewal fits a small packet, so it also gets over a path that loses large ones."""
DEAF_WAIT = 4.0
"""In patiences, for a node that nobody could follow. By then one of another machine has taken the lease."""
TERMS_TO_FIND_A_MAJORITY = 4
CANDIDATES_CHANCE_S = 30.0
"""Without a fit leader for so long, they may all be cut off from the ledger, and other nodes not."""
ASK_CANDIDATE_S = 1.0
READ_HOSTS_EVERY_S = 2.0
FIRST_HOLD_S, MOST_HOLD_DOUBLINGS = 30.0, 5

log = logging.getLogger(__name__)


class Election:
    def __init__(
        self,
        me: Member,
        registry: Registry,
        following: Following,
        make_leader: Callable[[Lease], Leader],
        network: Network,
        bookmark: Bookmark | None = None,
        ledger_hosts: Callable[[], Awaitable[bytes]] | None = None,
    ) -> None:
        self._ledger_hosts = ledger_hosts
        self.leader: Leader | None = None
        """Set while this node leads."""
        self._me = me
        self._registry = registry
        self._following = following
        self._make_leader = make_leader
        self._network = network
        self._witness = Witness(registry, bookmark)
        self._random = random.Random(me.incarnation)
        self._turn = self._random.random()
        """Its place among nodes that would otherwise all act at once."""
        self._led_until = -math.inf
        self._led_in = 0
        """The last term in which it led."""
        self._deaf_under: Lease | None = None
        """Its holder is a live neighbour, and this node could call neither that nor itself."""

    async def run(self) -> None:
        while True:
            while (calm_s := self._calm_for_s()) > 0:
                self._deaf_under = None
                if self._following.pulse.successor and self._witness.is_due():
                    await first(self._following.trouble.wait(calm_s), self._witness.look())
                else:
                    await self._following.trouble.wait(calm_s)
            if won := await self._contest():
                await self._witness.before_leading(won[1])
                lease, revision, replaced = won
                with beside(self._witness.note_term(lease.term, *replaced) if replaced else asyncio.sleep(0)):
                    await self._lead(lease, revision)

    def _calm_for_s(self) -> float:
        """For how much longer this node leaves the ledger alone."""
        following, pulse = self._following, self._following.pulse
        if following.lease is not None and following.lease.leader == self._me:
            return 0.0
        if pulse.successor:
            return following.calm_for_s()
        # The others wait for the new leader to call them. An unfit leader may have no better successor.
        patiences = WAIT_FOR_CALL * pulse.fit_to_lead + self._turn / 2
        return max(following.calm_for_s(), following.fit_at + patiences * pulse.patience_s - now())

    async def _contest(self) -> tuple[Lease, int, tuple[Lease | None, int] | None] | None:
        """None when another leads well. Else its own lease and revision, and if known those before."""
        following, began = self._following, now()
        watched, watched_since, stagger_s, complaint = -1, began, 0.0, None
        while not self._calm_for_s():
            if await self._is_left_to_candidates():
                await asyncio.sleep(self._pause_s(now() - began, 0.0))
                continue
            due_in_s, followed = 0.0, following.lease
            try:
                lease, revision = await self._look()
                await self._witness.compare_with_disk()
            except LedgerUnavailable as error:
                if complaint is None:
                    log.info("%s", complaint := str(error))
            else:
                if lease is not None and lease.leader == self._me and lease.term > self._led_in:
                    return lease, revision, None
                if following.lease != followed:  # A leader has called meanwhile.
                    continue
                following.follow(lease)
                is_outlived = (
                    watched not in (-1, revision) and following.silent_s > following.pulse.patience_s
                )
                if lease and lease.leader.machine == self._me.machine and (is_outlived or self._deaf_under):
                    self._deaf_under = None if await self._can_be_called() else lease
                if revision != watched:
                    watched, watched_since = revision, now()
                    # Whoever has had to wait was not alone in that.
                    stagger_s = (
                        0 if following.pulse.successor else self._turn * min(now() - began, RAREST_LOOKS_S)
                    )
                if self._calm_for_s():
                    return None
                due_in_s = self._due_in_s(now() - watched_since - stagger_s)
                if due_in_s <= 0 and not following.excuses_leader():
                    mine = Lease(self._me, self._next_term(lease))
                    if claimed := await self._registry.claim_lease(mine, revision):
                        return mine, claimed, (lease, revision)
                    if now() - began < LOOK_EVERY_S:  # The winner can be followed at once.
                        continue
            await asyncio.sleep(self._pause_s(now() - began, due_in_s))
        return None

    async def _is_left_to_candidates(self) -> bool:
        """Whether one is there to see to the lease. This node follows any later leader that it knows of."""
        following, pulse = self._following, self._following.pulse
        if pulse.successor or not pulse.candidates or now() - following.fit_at > CANDIDATES_CHANCE_S:
            return False
        if following.lease is None or following.lease.leader.id == self._me.id:
            return False
        if following.lease == pulse.lease and following.silent_s < pulse.patience_s:
            return True  # The leader is only unfit, and still names its candidates.

        async def hear(turn: int, address: str) -> Pulse | None:
            await asyncio.sleep(turn * LOOK_EVERY_S)
            answer = await ask(self._network, address, WhoLeads(), ASK_CANDIDATE_S)
            return answer if answer and answer.successor else None

        in_turn = self._random.sample(pulse.candidates, len(pulse.candidates))
        answer = await first_found(itertools.starmap(hear, enumerate(in_turn)))
        if answer and answer.lease and following.lease and answer.lease.term > following.lease.term:
            following.follow(answer.lease)
        return answer is not None

    async def _can_be_called(self) -> bool:
        return await ask(self._network, self._me.address, Probe(), RENEW_EVERY_S) is not None

    def _next_term(self, lease: Lease | None) -> int:
        """Also above those that a ledger which has gone back no longer knows, since nodes still do."""
        known = (lease, self._following.pulse.lease)
        return 1 + max([self._led_in, *(each.term for each in known if each)])

    async def _look(self) -> tuple[Lease | None, int]:
        return await (
            self._registry.lease() if self._following.pulse.successor else self._registry.peek_lease()
        )

    def _pause_s(self, waited_s: float, due_in_s: float) -> float:
        if self._following.pulse.successor:
            return min(LOOK_EVERY_S, due_in_s) if due_in_s > 0 else LOOK_EVERY_S
        if due_in_s > 0:
            return min(due_in_s, RAREST_LOOKS_S)
        return min(max(LOOK_EVERY_S, waited_s / 2), RAREST_LOOKS_S) * self._random.uniform(0.5, 1.5)

    def _due_in_s(self, stood_still_s: float) -> float:
        """Until this node may take a lease whose revision has stood still for so long."""
        following, pulse = self._following, self._following.pulse
        lease, failure = following.lease, following.failure
        deference_s = self._deference_s()
        # If a firewall feigned it, this happens once: the next leader will not have answered this node.
        if following.saw_leader_end and pulse.successor and not deference_s:
            return 0.0
        stood_still_s -= deference_s
        if lease is None or lease.leader.id == self._me.id:
            return -stood_still_s
        if isinstance(failure, Unreachable) and failure.gone:
            return LEASE_IF_GONE_S - stood_still_s
        if (
            isinstance(failure, Vanished)
            and (lease_s := LEASE_IF_VANISHED_S + self._slack_s()) < pulse.silence_s / 2
        ):
            return lease_s - stood_still_s
        if isinstance(failure, Refused):
            return LEASE_IF_GONE_S + self._slack_s() - stood_still_s
        if not pulse.fit_to_lead and following.silent_s < INTERVAL_S + GRACE_S:
            return pulse.patience_s * 2 / 3 + self._slack_s() - stood_still_s
        silence_s = NEWCOMERS_LEASE * pulse.patience_s if following.is_newcomer else pulse.silence_s
        return max(silence_s * 2 / 3 - stood_still_s, silence_s - following.silent_s)

    def _deference_s(self) -> float:
        """How long past the lease this node lets others go first, so that whoever just led goes last.

        Otherwise a machine that keeps crashing would keep leading, and two nodes that are cut off from each
        other would pass the lease between them for ever. A patience covers others that a slow ledger delays.
        """
        me, pulse, lease = self._me, self._following.pulse, self._following.lease
        is_neighbour = lease is not None and lease.leader.machine == me.machine
        waits = (
            (is_neighbour, LEASE_IF_GONE_S),
            (is_neighbour and lease == self._deaf_under, DEAF_WAIT * pulse.patience_s),
            (lease is not None and lease.leader.id == me.id, pulse.patience_s),
            (now() - self._led_until < DEPOSED_S, pulse.patience_s),
        )
        return sum(seconds for applies, seconds in waits if applies)

    def _slack_s(self) -> float:
        return SLOW_ANSWERS_ALLOWED * self._registry.slowness_s

    async def _lead(self, lease: Lease, revision: int) -> None:
        following = self._following
        has_ended = isinstance(following.failure, Unreachable) and following.failure.gone
        is_silent = isinstance(following.failure, Vanished) or following.silent_s >= following.pulse.silence_s
        is_lost = (has_ended or is_silent) and following.lease != lease
        predecessor = following.lease.leader if following.lease and is_lost else None
        has_resigned = isinstance(following.failure, Starved) or (following.saw_leader_end and not is_lost)
        resigned = following.lease.leader if following.lease and has_resigned else None
        leader = self._make_leader(lease)
        self.leader, self._led_in = leader, lease.term
        leader.root.renewal_due_at += self._slack_s()
        following.follow(lease)
        following.leads = True
        following.hurry()
        try:
            lost = await first(
                leader.run(predecessor, resigned, takes_over=following.pulse.lease is not None),
                self._renew(leader, lease, revision),
                self._hand_over(leader),
                *([_tell_ledger_hosts(leader, self._ledger_hosts)] if self._ledger_hosts else []),
            )
        finally:
            self.leader, self._led_until, following.leads = None, now(), False
        if lost:
            await self._witness.report(lost, leader.rollback)

    async def _hand_over(self, leader: Leader) -> None:
        await asyncio.sleep(max(0.0, self._led_until + DEPOSED_S - now()))
        await leader.root.until_handing_over()
        log.info("giving up the lead, since this machine is slow")

    async def _renew(self, leader: Leader, lease: Lease, revision: int) -> str | None:
        """Returns when another node leads, or should; or what the ledger lacks, if it has gone back."""
        is_counted, overtaking = False, 0
        while True:
            await asyncio.sleep(RENEW_EVERY_S)
            overtaking = overtaking + 1 if self._registry.has_lost_write(STALLED_AFTER_S) else 0
            if overtaking > MOST_OVERTAKING_RENEWALS:
                log.info("giving up the lead, since only its renewals reach the ledger")
                return None
            if not is_counted and leader.root.is_in_a_minority():
                hold_s, is_counted = _hold_s(await self._registry.count_minority(lease.term)), True
                leader.root.holds_until = now() + hold_s
            if leader.root.defends_lease() and (renewed := await self._registry.claim_lease(lease, revision)):
                revision = renewed
            else:
                known, (found, revision) = revision, await self._registry.lease()
                if found != lease or revision < known:
                    self._following.follow(found)
                    return A_RENEWAL if revision < known else None
            leader.heard_from_ledger()
            self._witness.remember(lease, revision, leader.rollback)
            leader.root.renewal_due_at, leader.root.stood_still_s = now() + self._slack_s(), 0.0


async def _tell_ledger_hosts(leader: Leader, read: Callable[[], Awaitable[bytes]]) -> Never:
    """Machines learn of a replaced host from their nodes' heartbeats."""
    while True:
        with contextlib.suppress(LedgerUnavailable):
            leader.root.ledger_hosts = await read()
        await asyncio.sleep(READ_HOSTS_EVERY_S)


def _hold_s(minority_terms: int) -> float:
    doublings = minority_terms - TERMS_TO_FIND_A_MAJORITY - 1
    return 0.0 if doublings < 0 else FIRST_HOLD_S * 2.0 ** min(doublings, MOST_HOLD_DOUBLINGS)
