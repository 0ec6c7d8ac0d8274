"""The root of the tree: hears heartbeats, probes nodes that are late, and tells each node its place."""

import asyncio
import math
from collections.abc import Callable

from msgspec.structs import replace

from elastic_cp.protocol.core import placement, tree
from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Member, Unreachable
from elastic_cp.protocol.core.records import Lease
from elastic_cp.protocol.core.tasks import Scope, now
from elastic_cp.protocol.nodes import candidates
from elastic_cp.protocol.nodes.busy_cores import Excuses
from elastic_cp.protocol.nodes.heartbeats import INTERVAL_S, TICK_S, Heard, Heartbeat, Places, Pulse, Rouse
from elastic_cp.protocol.nodes.machine_pings import Vanishings
from elastic_cp.protocol.nodes.membership import ROUND_S, Membership


class Root:
    def __init__(
        self,
        lease: Lease,
        members: Membership,
        peers: Peers,
        all_stalled: Callable[[], bool],
        catalog: Callable[[], str],
    ) -> None:
        self.renewal_due_at = now()
        """When the ledger should next show that this node has the lease."""
        self.stood_still_s = 0.0
        """For how long this node has not run since then. That is no silence of the ledger's."""
        self._ticked_at = math.inf
        self.holds_until = -math.inf
        """Until when it defends the lease even if it hears only a minority."""
        self.ledger_hosts = b""
        self.candidates: tuple[str, ...] = ()
        self.tree, self._places, self._placed_generation = tree.Tree(), Places(), -1
        self._lease, self._members, self._peers = lease, members, peers
        self._all_stalled, self._catalog = all_stalled, catalog
        self._scope = Scope()
        members.excuses = Excuses(peers.ask_kernel)
        self._complaints: set[str] = set()
        """What heartbeats have reported as unreachable or missed since the last tick."""
        self._probing: set[Member] = set()
        self.vanishings = Vanishings(lease.leader, members, peers.pings, self._scope)
        self._heard = Heard()
        self._inherited = tree.Tree()
        """The last leader's."""

    @property
    def unrenewed_s(self) -> float:
        """For how long this node has run without the ledger's word."""
        return now() - self.renewal_due_at - self._stood_still_s()

    def _stood_still_s(self) -> float:
        """Also just after waking, when requests are answered before the next tick."""
        return self.stood_still_s + max(0.0, now() - max(self._ticked_at, self.renewal_due_at) - 2 * TICK_S)

    def is_in_a_minority(self) -> bool:
        """The leader that a split surprises sets itself aside, before it has given the others up."""
        return not self._members.hears_most or self._members.is_aside_for_cut(self._lease.leader)

    def defends_lease(self) -> bool:
        """If not, the lease is open to the nodes that cannot reach this one: they may be better placed."""
        members, me = self._members, self._lease.leader
        holds_on = now() < self.holds_until and len({node.machine for node in members.alive()}) > 1
        return (members.hears_most or holds_on) and not (
            members.is_aside(me) or self._all_stalled() or members.cannot_mend(me)
        )

    async def until_handing_over(self) -> None:
        while not self._should_hand_over():
            await self._members.changed.wait(TICK_S if self._members.slow else None)

    def _should_hand_over(self) -> bool:
        """Once the next leader would know that this one's machine is slow, if a quicker node is in line."""
        members, me = self._members, self._lease.leader
        if not (members.is_slow(me) and me.machine in members.roster.slow):
            return False
        return any(self._is_in_line(node) and not members.is_slow(node) for node in members.usable())

    async def run(self) -> None:
        """Gives up on silent nodes, and probes late ones: a process that is gone need not be waited for."""
        members = self._members
        present = [member for member in members.known() if member.id not in members.roster.absent]
        self._inherited = candidates.tree_of(members.known(), present)
        self._choose_candidates(self._inherited, present)
        members.tick(now())
        try:
            self._call_the_absent()
            while True:
                self._complaints.clear()
                self._probe_the_doubtful()
                await asyncio.sleep(TICK_S)
                self.stood_still_s, self._ticked_at = self._stood_still_s(), now()
                members.tick(now())
                self.vanishings.tick(self.tree)
                members.mend_cuts(self._lease.leader)
                self._place_nodes()
        finally:
            self._scope.close()

    def _call_the_absent(self) -> None:
        """The last leader may have lost them in a split. Only candidates would soon learn of this one."""
        known, absent = self._members.known(), self._members.roster.absent
        tops = set(candidates.tree_of(known, known).children(None))
        for member in known:
            if member.id in absent and member.address in tops:
                self._probing.add(member)
                self._scope.spawn(self._probe(member))

    def _probe_the_doubtful(self) -> None:
        members, parents = self._members, self._inherited.parents
        doubtful = members.worth_probing()
        if members.clock < ROUND_S:  # Those who speak to the root will bring the rest, unless they are lost.
            nobody = {None, *(members.nodes[node].member.address for node in members.absent())}
            doubtful = [e for e in doubtful if parents.get(e.address) in nobody or members.is_alive(e)]
        for member in doubtful:
            if member not in self._probing:
                self._probing.add(member)
                self._scope.spawn(self._probe(member))

    async def _probe(self, member: Member) -> None:
        try:
            async with asyncio.timeout(self._members.patience_s):
                rouse = Rouse(self._pulse(member, self._places.version), None)
                heartbeat = await self._peers.call(member.address, rouse)
            if heartbeat.lines and heartbeat.lines[0].member != member:
                self._members.gone(member)
            self.hear(heartbeat)
        except Unreachable as error:
            if error.gone:
                self._members.gone(member)
        finally:
            await asyncio.sleep(INTERVAL_S)
            self._probing.discard(member)

    def hear(self, heartbeat: Heartbeat) -> Pulse:
        _, before = self._heard.by_sender.get(heartbeat.address, (0, ()))
        if not (lines := self._heard.take(heartbeat)):
            return self._pulse(None, heartbeat.places)
        self._members.hear_all(lines, before)
        if lines is not before and (
            news := {a for line in lines for a in (*line.unreachable, *line.missed)} - self._complaints
        ):
            self._complaints |= news
            self._probe_the_doubtful()
        return replace(self._pulse(lines[0].member, heartbeat.places), heard=heartbeat.serial)

    def _pulse(self, receiver: Member | None, places: str) -> Pulse:
        members, me = self._members, self._lease.leader
        is_aside = receiver is not None and members.is_aside(receiver)
        # A node that was set aside for a cut may hold what the stalled jobs need, and lead better.
        may_hold_more = receiver is not None and self._all_stalled() and members.is_aside_for_cut(receiver)
        is_next = receiver is not None and self._is_in_line(receiver) and not self._is_passed_over(receiver)
        return Pulse(
            lease=self._lease,
            patience_s=members.patience_s,
            silence_s=members.silence_s,
            successor=is_aside or is_next,
            candidates=self.candidates,
            ledger_hosts=self.ledger_hosts,
            fit_to_lead=self.unrenewed_s < members.patience_s and not (members.is_aside(me) or may_hold_more),
            catalog="" if receiver in members.twins else self._catalog(),
            refuses=receiver.incarnation if receiver and members.refuses(receiver) else "",
            places=self._places if self._places.version not in ("", places) else None,
        )

    def _place_nodes(self) -> None:
        """Not before a new leader has heard who is there, so that the last one's tree brings it the news."""
        members = self._members
        if self._placed_generation != members.generation and (members.settled() or members.clock > ROUND_S):
            self._placed_generation = members.generation
            present = [
                *members.usable(),
                *(each.member for each in members.nodes.values() if each.alive is None),
            ]
            grown = candidates.tree_of(
                members.known(), [node for node in present if not members.is_slow(node)]
            )
            meshes = [] if placement.share_a_host(present) or not members.settled() else members.meshes()
            holders = placement.by_copyset(members.usable(), members.known()) if meshes else ()
            self.tree, self._places = grown, Places.of(grown, meshes, holders)
            self._choose_candidates(grown, present)

    def _choose_candidates(self, grown: tree.Tree, present: list[Member]) -> None:
        """Of those that speak to the root, since they notice its loss first."""
        tops = set(grown.children(None))
        able = [node for node in present if node.address in tops and not self._is_passed_over(node)]
        self.candidates = tuple(node.address for node in candidates.choose(able, self._lease.leader))

    def _is_in_line(self, node: Member) -> bool:
        is_few = len(self._members.nodes) <= candidates.COUNT + 1
        return is_few or node.address in self.candidates or node == self._lease.leader

    def _is_passed_over(self, node: Member) -> bool:
        return self._members.is_slow(node) or node.incarnation in self._members.roster.leaving
