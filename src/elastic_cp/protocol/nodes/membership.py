"""The leader's view of which nodes are alive.

Silence is measured on a clock that runs only while the leader itself does, so a paused or starved leader
blames nobody. Most nodes are heard by way of the tree, and their neighbours in it give a second opinion.
A machine whose kernel answers no ping is not waited for. A wrong verdict costs time, never safety.

A group whose heartbeats come on time and bring no news is steady, and costs as much as one node.
"""

import functools
import logging
import math
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

from msgspec.structs import replace

from elastic_cp.protocol.core.mesh import Mesh, arrange, for_shuffles
from elastic_cp.protocol.core.ports import Member, cannot_tell
from elastic_cp.protocol.core.records import Roster
from elastic_cp.protocol.core.tasks import Signal, first
from elastic_cp.protocol.nodes.busy_cores import Excuses
from elastic_cp.protocol.nodes.heartbeats import INTERVAL_S, LATE_S, TICK_S, Line
from elastic_cp.protocol.nodes.speeds import Speeds, described
from elastic_cp.protocol.nodes.twins import Twin, are_twins, is_stand_in, stand_in, stands_for

T = TypeVar("T")

SUSPECT_AFTER_S = 3.0
"""A silence then shows as a stall, which is due within 5 s."""
SPARE_AFTER_S = 2.0
SILENCES_S = {1: SUSPECT_AFTER_S, 2: SPARE_AFTER_S}
"""After which a node is given up, by how many of these hold: a neighbour misses it, and its jobs can go on
without it at once, as after a takeover, which begins them again. With neither, it gets the patience."""
MARGIN = 1.5
"""Each is at least this many times the longest silence that has lately proved harmless."""
HARMLESS_REMEMBERED_S = 30.0
ASLEEP_AFTER_S = 2.0
"""A leader that stood still for so long vouches for no node until it hears from it again."""
PATIENCE_S = 4.0
PATIENCE_PER_NODE_S, MOST_PATIENCE_S = 1 / 128, 12.0
ROUND_S = INTERVAL_S + 2 * TICK_S
"""In which every heartbeat is due."""
CONGESTED_SHARE = 0.1
"""When more of the nodes than this are late together, the cause is more likely load than death."""
CONGESTED_PATIENCE = 3.0
FLAKY_LOSSES = 3
FLAKY_WINDOW_S = 120.0
SET_ASIDE_S = 30.0
LONGEST_SET_ASIDE_S = 600.0
LEFT_FOR_GOOD_S = 300.0
"""A machine that has handed everything over is then forgotten. One that only restarts keeps its place."""

log = logging.getLogger(__name__)


@dataclass
class Presence:
    member: Member
    heard_at: float
    alive: bool | None
    """None for a node from the roster that this leader has not heard from yet."""
    unreachable: dict[str, float] = field(default_factory=dict)
    """The addresses that the node cannot reach, and since when."""
    missed: tuple[str, ...] = ()
    """The addresses of its silent neighbours."""
    voucher: str = ""
    """The address from which it was last heard of."""
    joined_in: int = 0
    """The generation that began when it last came, returned, or could be used again."""
    gone_at: float = -math.inf
    losses: list[float] = field(default_factory=list)
    aside_until: float = 0.0
    aside_for_s: float = 0.0
    blamed_for_cut: bool = False
    """Why it was last set aside. The other reason is that it keeps being lost."""
    mended_cuts: dict[str, float] = field(default_factory=dict)
    """When the other end of a cut was last set aside in this node's favour, by its machine."""
    retired: set[str] = field(default_factory=set)
    """Earlier incarnations, whose late heartbeats mean nothing."""


class Membership:
    def __init__(self, now: float, can_spare: Callable[[Member], bool] = lambda _: False) -> None:
        self._can_spare = can_spare
        self.nodes: dict[str, Presence] = {}
        self._steady: dict[str, tuple[float, list[Presence]]] = {}
        """By their voucher's address. The time stands for each one's `heard_at`."""
        self._watched: dict[str, Presence] = {}
        """All other nodes."""
        self._on_machine: dict[str, set[str]] = defaultdict(set)
        self.twins: dict[Member, Twin] = {}
        """Nodes that are heard, and not taken in because their machine's name is in use."""
        self._stand_ins: set[str] = set()
        """The ids of those that have been entered."""
        self._forgotten_at: dict[str, float] = {}
        """Nodes that were forgotten while they seemed alive. That may be old news, so they must prove it."""
        self.on_lost: Callable[[Member], None] = lambda _: None
        """Called as a live node is given up, before any job has acted on it."""
        self.excuses = Excuses(cannot_tell)
        self.roster = Roster()
        self.speeds = Speeds()
        self.slow: dict[str, float] = {}
        """As in the roster, which follows it."""
        self.changed = Signal()
        self.generation = 0
        """Rises whenever the nodes that are alive or usable change."""
        self.drain_serial = 0
        """Rises whenever a drain begins or is undone."""
        self.clock = 0.0
        self.takes_over = False
        """From a leader that it followed. A node that it has yet to hear is then not just starting."""
        self._ticked_at = now
        self._ticks = deque([(-math.inf, -math.inf)])
        """The time and the clock of each, from the last that is over SUSPECT_AFTER_S ago."""
        self._awake_from = self._excused_at = -math.inf
        self._set_aside_at = 0.0
        self._harmless = (0.0, 0.0)
        """The longest silence that a node has lately come back from, and when."""
        self._suspects: list[Member] = []

    @property
    def patience_s(self) -> float:
        return min(PATIENCE_S + PATIENCE_PER_NODE_S * len(self.nodes), MOST_PATIENCE_S)

    @property
    def silence_s(self) -> float:
        """After which any node is given up if a neighbour misses it too."""
        return self._allowed_s(SUSPECT_AFTER_S)

    def adopt(self, roster: Roster) -> None:
        """Takes in the ledger's roster: nodes to expect, to forget and to drain."""
        if roster == self.roster:
            return
        for node in self.roster.members.keys() - roster.members.keys():
            if node in self.nodes and not self.nodes[node].alive:
                del self.nodes[node], self._watched[node]
            elif node in self.nodes:
                self._forgotten_at[node] = self.clock
        for node, member in roster.members.items():
            self._forgotten_at.pop(node, None)
            if node not in self.nodes:
                self._enter(member, False if node in roster.absent else None)
        before, self.roster = self.roster, roster
        self._turn_out_twins()
        if not before.members:
            self.slow = roster.slow
        has_other_drains = (before.drained, before.leaving) != (roster.drained, roster.leaving)
        self.drain_serial += has_other_drains
        old, new = ((each.members.keys(), each.left, each.unwiped.keys()) for each in (before, roster))
        if has_other_drains or old != new:
            self._change()
        for presence in self.nodes.values():
            if before.is_drained(presence.member) and not roster.is_drained(presence.member):
                presence.joined_in = self.generation

    def enrolled(self, alive: Sequence[Member], roster: Roster, *, has_datasets: bool = False) -> Roster:
        """With those of these nodes that are still alive. The same object if that is no news."""
        forgotten = self._forgotten_at.keys() | (self.roster.members.keys() - roster.members.keys())
        new = [*filter(self.is_alive, alive), *filter(is_stand_in, self.known())]
        members = roster.members | {member.id: member for member in new if member.id not in forgotten}
        homes = {member.home for member in alive}
        gone = {node: each for node, each in members.items() if self._has_left(each, roster)}
        firsts = {each.machine: each for _, each in sorted(gone.items(), reverse=True) if has_datasets}
        unwiped = roster.unwiped | {each.id: each for each in firsts.values()}
        members = {
            node: each
            for node, each in members.items()
            if not (is_stand_in(each) and each.home in homes) and node not in gone
        }
        listed = {name for each in members.values() for name in (each.incarnation, each.machine)}
        running = {each.member.incarnation for each in self.nodes.values() if each.alive is not False}
        enrolled = replace(
            roster,
            members=members,
            absent=self.absent(),
            leaving=tuple(filter(running.__contains__, roster.leaving)),
            left=tuple(filter(listed.__contains__, roster.left)),
            unwiped={node: each for node, each in unwiped.items() if node not in members},
            slow={machine: share for machine, share in self.slow.items() if machine in listed},
        )
        return roster if enrolled == roster else enrolled

    def _has_left(self, member: Member, roster: Roster) -> bool:
        """One that the operator has drained is for the operator to forget."""
        presence = self.nodes.get(member.id)
        if presence is None or presence.alive is not False or member.incarnation not in roster.left:
            return False
        return self.clock - presence.heard_at > LEFT_FOR_GOOD_S and not roster.is_drained(member)

    def set_slow(self, slow: dict[str, float]) -> None:
        if changes := sorted(slow.keys() ^ self.slow.keys()):
            for machine in changes:
                log.info(
                    "%s", described(machine, slow[machine]) if machine in slow else f"{machine} has recovered"
                )
            self.slow = slow
            self._change()

    def is_slow(self, member: Member) -> bool:
        return member.machine in self.slow

    def hear_all(self, lines: Sequence[Line], before: Sequence[Line]) -> None:
        """A heartbeat's, and those of its sender's last. It drops a node only once that is late."""
        sender = lines[0].member.address
        self.excuses.hear(sender)
        if lines is before and sender in self._steady:
            self._steady[sender] = self.clock, self._steady[sender][1]
            return
        self._watch(sender)
        group = [presence for line in lines if (presence := self.hear(line, sender))]
        for line in set(before).difference(lines) if before is not lines else ():
            presence = self.nodes.get(line.member.id)
            if presence and presence.voucher == sender and all(line.member != each.member for each in lines):
                presence.heard_at = min(presence.heard_at, self.clock - LATE_S)
        if len(group) == len(lines) and not any(p.missed or p.unreachable or p.aside_until for p in group):
            self._steady[sender] = self.clock, group
            for presence in group:
                self._watched.pop(presence.member.id, None)

    def hear(self, line: Line, voucher: str) -> Presence | None:
        """None if the line is out of date."""
        member, unreachable, missed = line.member, line.unreachable, line.missed
        if not self.is_alive(member) and self._is_twin(member):
            return None
        presence = self._watching(self.nodes.get(member.id) or self._enter(member, None))
        is_hearsay = voucher != member.address
        if is_hearsay and (
            member.incarnation in presence.retired or self.clock - presence.gone_at < 2 * LATE_S
        ):
            return None
        if presence.member.incarnation != member.incarnation:
            if presence.alive and member.incarnation in presence.retired:
                return None
            presence.retired.add(presence.member.incarnation)
            self._lose(presence, "it has started again")
            presence.member, presence.gone_at = member, -math.inf
        elif presence.alive is not None and self.clock - presence.heard_at > ROUND_S:
            self._note_harmless(self.clock - presence.heard_at)
        presence.heard_at, presence.missed, presence.voucher = self.clock, missed, voucher
        self.excuses.hear(member.address)
        if unreachable or presence.unreachable:
            presence.unreachable = {peer: presence.unreachable.get(peer, self.clock) for peer in unreachable}
        if not presence.alive:
            log.info(
                "%s %s, at %s", member.id, "is back" if presence.alive is False else "joins", member.address
            )
            presence.alive = True
            self._change()
            presence.joined_in = self.generation
        return presence

    def gone(self, member: Member, why: str = "its process has ended") -> None:
        presence = self.nodes.get(member.id)
        if presence is not None and presence.member == member:
            presence.gone_at = self.clock
            self._lose(presence, why)

    def stop_expecting(self, member: Member) -> None:
        """The leader had waited for it in vain before it began to lead."""
        presence = self.nodes.get(member.id)
        if presence is not None and presence.member == member and presence.alive is None:
            self._lose(presence, "it was lost as the leader")

    def tick(self, now: float) -> None:
        passed_s, self._ticked_at = now - self._ticked_at, now
        self.clock += (step_s := min(passed_s, 2 * TICK_S))
        self._ticks.append((now, self.clock))
        while self._ticks[1][0] <= now - SUSPECT_AFTER_S:
            self._ticks.popleft()
        self._note_harmless(passed_s)
        if passed_s > ASLEEP_AFTER_S:
            log.info("the leader stood still for %.1f s", passed_s)
            self._awake_from = self.clock + TICK_S / 2  # Heartbeats read before the next tick may be old.
        self._excuse(step_s, now)
        if self.clock - self._excused_at < SUSPECT_AFTER_S:  # The leader was not paused, but crowded out too.
            self._awake_from = -math.inf
        for voucher in [voucher for voucher, (at, _) in self._steady.items() if self.clock - at > ROUND_S]:
            self._watch(voucher)
        hosts, missed = self._hosts, self._missed_from_other_hosts()
        congested = len(self.silent_for(SPARE_AFTER_S)) > max(2, CONGESTED_SHARE * len(self.nodes))
        patience_s = self.patience_s * (CONGESTED_PATIENCE if congested else 1)
        for presence in self._watched.values():
            silent_s, is_missed = self.clock - presence.heard_at, presence.member.address in missed
            if is_missed and presence.alive is None and not congested:
                self._lose(presence, "it fell silent before this leader began")
            elif presence.alive is not False and silent_s >= SPARE_AFTER_S:
                # Behind a silent node of another host, it may yet be finding its way to the leader.
                is_at_fault = is_missed or hosts.get(presence.voucher) == presence.member.host
                is_spared = is_at_fault and self._can_spare(presence.member)
                is_unheard = presence.alive is None or (is_at_fault and presence.heard_at < TICK_S)
                holds_all_up = self.takes_over and is_unheard
                grounds = 0 if congested else is_missed + (is_spared or holds_all_up)
                if silent_s >= (self._allowed_s(SILENCES_S[grounds]) if grounds else patience_s):
                    self._lose(presence, f"silent for {silent_s:.1f} s" + ", also to a neighbour" * is_missed)
            if 0 < presence.aside_until <= self.clock:
                presence.aside_until = 0.0
                self._change()
                presence.joined_in = self.generation
        self._judge_strangers()
        if (suspects := self.suspects()) != self._suspects:
            log.info("suspected of being down: %s", " ".join(member.id for member in suspects) or "none")
            self._suspects = suspects

    def silent_for(self, seconds: float) -> list[Member]:
        """Nodes that are late but not yet given up."""
        since = self.clock - seconds
        late = [p for p in self._watched.values() if p.alive is not False and p.heard_at < since]
        late += (p for heard_at, group in self._steady.values() if heard_at < since for p in group)
        return sorted((presence.member for presence in late), key=lambda member: member.id)

    def silent_machines(self, seconds: float) -> list[Member]:
        """The nodes of those machines of which none has been heard for so long, or at all."""
        late = dict.fromkeys([*self.silent_for(seconds), *self.expected()])
        own = (
            self.nodes.get(node)
            for machine in {each.machine for each in late}
            for node in self._on_machine[machine]
        )
        heard = {each.member.machine for each in own if each and each.alive and each.member not in late}
        return [member for member in late if member.machine not in heard]

    def expected(self) -> list[Member]:
        return [presence.member for presence in self._watched.values() if presence.alive is None]

    def suspects(self) -> list[Member]:
        """Those that are silent, also in the time that the leader has missed, and not given up yet."""
        is_crowded = self.clock - self._excused_at < SUSPECT_AFTER_S
        since = -math.inf if is_crowded else max(self._awake_from, self._ticks[0][1])
        return self.silent_for(min(SUSPECT_AFTER_S, max(self.clock - since, ROUND_S)))

    def may_be_down(self) -> bool:
        """Whether a node has missed a heartbeat."""
        return bool(self.silent_for(ROUND_S))

    def is_waking(self, now: float) -> bool:
        """Whether the leader has stood still, and has yet to hear who is there."""
        if now - self._ticked_at > ASLEEP_AFTER_S:
            return True
        awake_s = self.clock - self._awake_from
        return awake_s <= ROUND_S and bool(self.silent_for(awake_s))

    def worth_probing(self) -> list[Member]:
        """Nodes that may have ended, or may not know who leads."""
        reported = {item for each in self._watched.values() for item in (*each.missed, *each.unreachable)}
        return self.silent_for(ROUND_S) + [
            each.member
            for each in (self.nodes if reported else self._watched).values()
            if each.alive is None or (each.alive and each.member.address in reported)
        ]

    def settled(self) -> bool:
        """Whether every node of the roster has been heard from or given up."""
        is_judged = all(twin.is_refused or twin.is_successor for twin in self.twins.values())
        return is_judged and all(presence.alive is not None for presence in self._watched.values())

    def refuses(self, member: Member) -> bool:
        """Not before the next leader would know of it."""
        twin = self.twins.get(member)
        return twin is not None and twin.is_refused and self._stand_in_of(member) in self.roster.members

    @functools.cached_property
    def hears_most(self) -> bool:
        """Hearing one machine is never enough: nodes that are cut off may not have joined the roster."""
        heard = [presence.member.machine for presence in self.nodes.values() if presence.alive]
        expected = len(self.nodes) - len(self.roster.left)
        return not self.settled() or (2 * len(heard) >= expected and len(set(heard)) > 1)

    def is_alive(self, member: Member) -> bool:
        presence = self.nodes.get(member.id)
        return presence is not None and bool(presence.alive) and presence.member == member

    async def while_alive(self, member: Member, work: Awaitable[T]) -> T | None:
        """For a call to a node whose loss ends no epoch. None once that node is given up."""
        return await first(work, self.changed.until(lambda: not self.is_alive(member)))

    def is_usable(self, member: Member) -> bool:
        """As a first choice."""
        return self.is_alive(member) and not (self.is_aside(member) or self.roster.is_drained(member))

    def is_aside(self, member: Member) -> bool:
        return member.id in self.nodes and self.nodes[member.id].aside_until > 0

    def is_aside_for_cut(self, member: Member) -> bool:
        return self.is_aside(member) and self.nodes[member.id].blamed_for_cut

    def alive(self) -> list[Member]:
        return [self.nodes[node].member for node in sorted(self.nodes) if self.nodes[node].alive]

    def prompt(self) -> list[Member]:
        """The live nodes that are neither slow nor silent. Others are asked only if these cannot tell."""
        silent = set(self.silent_for(SPARE_AFTER_S))
        return [member for member in self.alive() if not (member in silent or self.is_slow(member))]

    def known(self) -> list[Member]:
        return [presence.member for presence in self.nodes.values()]

    def with_disks(self) -> list[Member]:
        """The nodes that an erasure waits for. Only the operator can know that a disk is gone."""
        return [*self.known(), *self.roster.unwiped.values()]

    def absent(self) -> tuple[str, ...]:
        return tuple(node for node in sorted(self.nodes) if self.nodes[node].alive is False)

    def staying(self) -> list[Member]:
        """The live nodes that are not drained. They say how many copies a file should have, and where."""
        return [member for member in self.alive() if not self.roster.is_drained(member)]

    def usable(self) -> list[Member]:
        """Nodes that may be given work and copies. Those set aside count only if too few others remain."""
        allowed = self.staying()
        trusted = [member for member in allowed if not self.is_aside(member)]
        enough = len({member.machine for member in trusted}) >= 2 and any(member.works for member in trusted)
        return trusted if enough else allowed

    def meshes(self) -> list[Mesh]:
        """Of the usable workers."""
        square = arrange(known := self.known(), self.usable())
        return list(dict.fromkeys([square, for_shuffles(known, square)]))

    def cuts(self, lasting_s: float) -> list[tuple[Member, Member]]:
        """Pairs of live nodes of which the first has been unable to reach the second for this long."""
        complaints = [
            (presence.member, address)
            for presence in self._watched.values()
            if presence.alive
            for address, since in presence.unreachable.items()
            if self.clock - since >= lasting_s
        ]
        if not complaints:
            return []
        by_address = {member.address: member for member in self.alive()}
        return [(member, by_address[address]) for member, address in complaints if address in by_address]

    def confirmed_cuts(self, lasting_s: float) -> list[tuple[Member, Member]]:
        """Those whose callee has been heard since the complaint, so that it is not simply down."""
        return [
            (caller, callee)
            for caller, callee in self.cuts(lasting_s)
            if self._watching(self.nodes[callee.id]).heard_at
            > self.nodes[caller.id].unreachable[callee.address]
        ]

    def mend_cuts(self, leader: Member) -> None:
        """Sets aside one end of each cut that lasts.

        That is the end which is cut off from more machines. In a tie it is the one for which more
        were lately set aside, since a node may meet its cuts one at a time. The leader is let off one.
        Then it is not the leader, and then the one that has been set aside more often.
        """
        while suspects := self._cut_from(self.patience_s):
            cut_from = self._cut_from(0.0)
            blame = {end: (cut_from[end], *self._past_blame(end, leader)) for end in suspects}
            worst = max(blame, key=blame.__getitem__)
            if any(map(self.is_aside, self.usable())):
                if self.clock - self._set_aside_at > 2 * self.patience_s:  # By now every cut has shown.
                    self._judge_again(worst, cut_from)
                return
            self._blame(worst)

    def cannot_mend(self, leader: Member) -> bool:
        """Whether the leader is cut off from a node that it has set aside, and cannot do without."""
        if not any(presence.aside_until for presence in self.nodes.values()):
            return False
        needed = set(filter(self.is_aside_for_cut, self.usable()))
        return bool(needed) and any(leader in cut and needed.intersection(cut) for cut in self.cuts(0.0))

    def _is_twin(self, member: Member) -> bool:
        namesakes = (self.nodes[node] for node in self._on_machine[member.machine] if node in self.nodes)
        rivals = [each for each in namesakes if are_twins(each.member, member)]
        was_refused = self._stand_in_of(member) is not None and not self._is_being_replaced(member, rivals)
        if not any(was_refused or each.alive is not False for each in rivals):
            self.twins.pop(member, None)
            return False
        twin = self.twins.setdefault(member, Twin(self.clock, self.clock))
        twin.heard_at = self.clock
        twin.is_successor = any(each.member.incarnation in self.roster.leaving for each in rivals)
        if twin.is_successor:
            twin.since = self.clock
        if was_refused:
            twin.is_refused = True
        elif not twin.is_refused and any(
            each.alive and self._watching(each).heard_at > twin.since + self.patience_s for each in rivals
        ):
            log.info("%s at %s is refused: another machine has its name", member.id, member.address)
            twin.is_refused = True
            self._enter(stand_in(member, self.nodes), False)
            self._change()
        return True

    def _is_being_replaced(self, twin: Member, rivals: Sequence[Presence]) -> bool:
        """Whether the operator has drained the first machine of this name, and it has stopped."""
        return twin.machine in self.roster.drained and all(each.alive is False for each in rivals)

    def _stand_in_of(self, member: Member) -> str | None:
        standing = sorted(node for node in self._stand_ins if node in self.nodes)
        return next((node for node in standing if stands_for(self.nodes[node].member, member)), None)

    def _turn_out_twins(self) -> None:
        """A new leader may hear a refused one before it has read the roster."""
        listed = self.roster.members
        for node, presence in list(self.nodes.items()) if self._stand_ins else ():
            twin = presence.member
            namesakes = (each for each in listed.values() if each.machine == twin.machine)
            if presence.alive and self._stand_in_of(twin) and any(are_twins(e, twin) for e in namesakes):
                self._watching(presence)
                del self.nodes[node], self._watched[node]
                self._forgotten_at.pop(node, None)
                if node in listed:
                    self._enter(listed[node], False if node in self.roster.absent else None)
                self._change()

    def _judge_strangers(self) -> None:
        """Lets go of twins that have fallen silent, and of forgotten nodes that are indeed gone."""
        for member in [
            member for member, twin in self.twins.items() if self.clock - twin.heard_at > self.patience_s
        ]:
            del self.twins[member]
            self._change()
        for node, forgotten_at in list(self._forgotten_at.items()):
            presence = self._watching(self.nodes[node])
            if not presence.alive:
                del self.nodes[node], self._watched[node]
            if not presence.alive or presence.heard_at > forgotten_at + self.patience_s:
                del self._forgotten_at[node]
                self._change()

    def _excuse(self, step_s: float, now: float) -> None:
        """This tick does not count against late nodes that wait for a core, nor those that they speak for."""
        since = self.clock - INTERVAL_S - TICK_S
        late = {
            p.member.address: p for p in self._watched.values() if p.alive is not False and p.heard_at < since
        }

        @functools.cache
        def waits(member: Member) -> bool:
            if has_one := self.excuses.has_one(member.address, member.pid, now):
                self._excused_at = self.clock
            return has_one

        for voucher, (heard_at, group) in self._steady.items():
            if heard_at < since and waits(group[0].member):
                self._steady[voucher] = heard_at + step_s, group
        for each in late.values():
            if waits(late.get(each.voucher, each).member) or waits(each.member):
                each.heard_at += step_s

    def _enter(self, member: Member, alive: bool | None) -> Presence:
        self._on_machine[member.machine].add(member.id)
        if is_stand_in(member):
            self._stand_ins.add(member.id)
        self.nodes[member.id] = self._watched[member.id] = Presence(member, self.clock, alive)
        return self.nodes[member.id]

    def _watch(self, voucher: str) -> None:
        heard_at, group = self._steady.pop(voucher, (0.0, []))
        for presence in group:
            presence.heard_at, self._watched[presence.member.id] = heard_at, presence

    def _watching(self, presence: Presence) -> Presence:
        if presence.member.id not in self._watched:
            self._watch(presence.voucher)
        return presence

    @functools.cached_property
    def _hosts(self) -> dict[str, str]:
        """By address."""
        return {each.member.address: each.member.host for each in self.nodes.values()}

    @functools.cached_property
    def _one_host(self) -> bool:
        return len(set(self._hosts.values())) <= 1

    def _missed_from_other_hosts(self) -> set[str]:
        """A neighbour on the same host shares the load that may be the cause."""
        return {
            address
            for each in self._watched.values()
            if each.missed and self.clock - each.heard_at < SUSPECT_AFTER_S
            for address in each.missed
            if self._hosts.get(address) != each.member.host
        }

    def _allowed_s(self, least_s: float) -> float:
        if self._one_host:
            return self.patience_s
        return min(max(least_s, MARGIN * self._harmless_s()), self.patience_s)

    def _harmless_s(self) -> float:
        silent_s, noted_at = self._harmless
        return silent_s if self.clock - noted_at < HARMLESS_REMEMBERED_S else 0.0

    def _note_harmless(self, silent_s: float) -> None:
        """A silence of over a patience was a failure, however it ended."""
        if self._harmless_s() <= silent_s < self.patience_s:
            self._harmless = (silent_s, self.clock)

    def _past_blame(self, end: Member, leader: Member) -> tuple[int, bool, float]:
        presence = self.nodes[end.id]
        lately = sum(self.clock - time < FLAKY_WINDOW_S for time in presence.mended_cuts.values())
        return max(0, lately - (end == leader)), end != leader, presence.aside_for_s

    def _blame(self, worst: Member) -> None:
        for cut in self.cuts(0.0):
            if worst in cut:
                other = cut[1 - cut.index(worst)]
                self.nodes[other.id].mended_cuts[worst.machine] = self.clock
        self._set_aside(self.nodes[worst.id], for_cut=True)

    def _judge_again(self, worst: Member, cut_from: dict[Member, int]) -> None:
        """Too many were set aside, so all are in use again. Their cuts now show who was wrongly blamed.

        A node may still meet only one of its cuts at a time, so those that were lately mended break a tie.
        """
        mended = defaultdict(set)
        for each in self.nodes.values():
            for machine, time in each.mended_cuts.items():
                if self.clock - time < FLAKY_WINDOW_S:
                    mended[machine].add(each.member.machine)
                    mended[each.member.machine].add(machine)

        def blame(member: Member) -> tuple[int, int]:
            return cut_from.get(member, 0), len(mended[member.machine])

        others = [member for member in self.usable() if member.machine != worst.machine]
        better = [member for member in others if blame(member) < blame(worst)]
        for member in filter(self.is_aside, better):
            self.nodes[member.id].aside_until = self.nodes[member.id].aside_for_s = 0.0
            self._change()
            self.nodes[member.id].joined_in = self.generation
        if better == others and not self.is_aside(worst):
            self._blame(worst)

    def _cut_from(self, lasting_s: float) -> dict[Member, int]:
        """The ends of cuts between usable nodes, and how many machines each is cut off from."""
        if not (cuts := self.cuts(lasting_s)):
            return {}
        usable, machines = set(self.usable()), defaultdict(set)
        for caller, callee in cuts:
            if caller in usable and callee in usable:
                machines[callee].add(caller.machine)
                machines[caller].add(callee.machine)
        return {end: len(far) for end, far in machines.items()}

    def _set_aside(self, presence: Presence, *, for_cut: bool) -> None:
        """The time doubles for each second chance that the node has wasted."""
        if not self._watching(presence).aside_until:
            presence.aside_for_s = min(2 * presence.aside_for_s or SET_ASIDE_S, LONGEST_SET_ASIDE_S)
        presence.aside_until = self.clock + presence.aside_for_s
        presence.blamed_for_cut = for_cut
        why = "a cut" if for_cut else "failing again and again"
        log.info("%s is set aside for %.0f s, for %s", presence.member.id, presence.aside_for_s, why)
        self._set_aside_at = self.clock
        self._change()

    def _lose(self, presence: Presence, why: str) -> None:
        if self._watching(presence).alive is False:
            return
        log.info("%s is given up: %s", presence.member.id, why)
        if presence.alive:
            self.on_lost(presence.member)
        if presence.alive and presence.member.incarnation not in self.roster.leaving:  # That is no failure.
            recent = [time for time in presence.losses if self.clock - time < FLAKY_WINDOW_S]
            presence.losses = [*recent, self.clock]
            if len(presence.losses) >= FLAKY_LOSSES:
                self._set_aside(presence, for_cut=False)
        presence.alive = False
        presence.unreachable, presence.missed = {}, ()
        self._change()

    def _change(self) -> None:
        self.generation += 1
        for derived in ("hears_most", "_hosts", "_one_host"):
            vars(self).pop(derived, None)
        self.changed.notify()
