"""The leader's pings, by which it gives up a machine that has vanished without waiting out its silence.

As a rule only machines whose heartbeats are overdue get any. After a loss more are likely, so then all do.
Those behind a speaker that is overdue get none. A leader that is briefly busy would else ping hundreds.
"""

import asyncio
import math

from elastic_cp.protocol.core.pings import LEAST_SILENCE_S, Pings
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.tasks import Scope, now
from elastic_cp.protocol.core.tree import Tree
from elastic_cp.protocol.nodes.heartbeats import INTERVAL_S, TICK_S
from elastic_cp.protocol.nodes.membership import Membership

OVERDUE_S = INTERVAL_S + TICK_S / 2
ALERT_FOR_S, MOST_ALERT_MACHINES = 60.0, 32
ALERT_SILENCE_S = 0.25


class Vanishings:
    def __init__(self, me: Member, members: Membership, pings: Pings, scope: Scope) -> None:
        self._me, self._members, self._pings, self._scope = me, members, pings, scope
        self._pinging: dict[str, asyncio.Task[None]] = {}
        self._doubted_at: dict[str, float] = {}
        self._silent_from: dict[Member, float] = {}
        """Of the nodes that were lately given up."""
        self._alert_until = -math.inf

    def expect_more(self) -> None:
        self._alert_until = now() + ALERT_FOR_S

    def are_expected(self) -> bool:
        return now() < self._alert_until

    def tick(self, tree: Tree) -> None:
        for node, since in list(self._silent_from.items()):
            if now() - since > self._members.patience_s:
                del self._silent_from[node]
            elif self._members.is_alive(node):  # The verdict was hasty, so the next ones take longer.
                self._pings.note_delay(now() - self._silent_from.pop(node))
                self._alert_until = -math.inf
        due, silence_s = self._due(tree)
        for machine in [machine for machine in self._pinging if machine not in due]:
            self._pinging.pop(machine).cancel()
            self._doubted_at.pop(machine, None)
        for machine, node in due.items():
            if machine not in self._pinging or self._pinging[machine].done():
                self._pinging[machine] = self._scope.spawn(self._ping(node, silence_s))

    def _due(self, tree: Tree) -> tuple[dict[str, Member], float]:
        """A node of each machine that is to be pinged, and the silence that is allowed."""
        members = self._members
        if self.are_expected() and len(alive := self._others(members.alive())) <= MOST_ALERT_MACHINES:
            return self._others(members.expected()) | alive, ALERT_SILENCE_S
        overdue = self._others(members.silent_machines(OVERDUE_S))
        if not (overdue and self._are_few(len(overdue))):
            return {}, LEAST_SILENCE_S
        late = {node.address for node in overdue.values()}
        due = {
            machine: node for machine, node in overdue.items() if tree.parents.get(node.address) not in late
        }
        return due, LEAST_SILENCE_S

    def _others(self, nodes: list[Member]) -> dict[str, Member]:
        return {node.machine: node for node in nodes if node.host != self._me.host}

    def _are_few(self, machines: int) -> bool:
        """If most are silent, it is the leader that is cut off."""
        nodes = (each.member for each in self._members.nodes.values() if each.alive is not False)
        return 2 * machines <= len({node.machine for node in nodes})

    async def _ping(self, node: Member, least_s: float) -> None:
        def doubt() -> None:
            self._doubted_at[node.machine] = now()

        silent_s = await self._pings.until_silent(node.address, doubt, least_s)
        if self._are_few(sum(now() - at < TICK_S for at in self._doubted_at.values())):
            for each in self._members.silent_machines(silent_s - TICK_S / 2):
                if each.machine == node.machine:
                    self._members.gone(each, "its machine answers no ping")
                    self._silent_from[each] = now() - silent_s
                    self.expect_more()
