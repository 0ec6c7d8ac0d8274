"""A simulated cluster of thousands of production nodes, and a meter on its leader's event loop.

Only the first machines' nodes run their own duties. The rest answer requests, and their heartbeats are made
for them, as the tree would sum them up. Their timers alone would take seconds for each simulated one.
"""

import asyncio
import sys
from collections import Counter, defaultdict

from elastic_cp.protocol.core import tree
from elastic_cp.protocol.nodes.heartbeats import INTERVAL_S, Heartbeat, Line
from tests.simulation.world import Place


class QuietPlace(Place):
    async def _live(self, node, process):
        pass


async def grow(world, machines, cores):
    """Returns the new places, once the roster has them."""
    leader, names = world.leader, (f"worker-{number}" for number in range(machines))
    added = [QuietPlace(world, f"{name}.{core}", name) for name in names for core in range(cores)]
    world.places += added
    for place in added:
        place.start()
    members, groups = [place.member for place in added], defaultdict(list)
    grown = tree.grow(members, members)
    for path, member in sorted((grown.path("", each.address), each) for each in members):
        groups[path[0]].append(Line(member))

    def beat(is_first=False):
        for top, lines in groups.items():
            leader.node._election.leader.root.hear(Heartbeat(top, 1, tuple(lines) if is_first else None, ""))
        leader.process.call_later(INTERVAL_S, beat)

    leader.process.call_soon(beat, True)
    while len(world.roster.members) < len(world.places):
        await asyncio.sleep(0.1)
    return added


class Meter:
    """A step is one turn of the leader's event loop. It is measured in lines of Python."""

    def __init__(self, world):
        self.steps, self.largest_value, self.bytes = Counter(), 0, Counter()
        self._world, self._leader, self._turn = world, world.leader, 0
        process, threads, wires = self._leader.process, self._leader.threads, world.wires
        soon, later, run, carry = process.call_soon, process.call_later, threads._run, wires._carry
        process.call_soon = lambda *call, **more: soon(self._measure, self._turn + 1, *call, **more)
        process.call_later = lambda delay_s, *call, **more: later(delay_s, self._measure, 1, *call, **more)
        threads._run = lambda work, typical_s: run(lambda: sys.settrace(None) or work(), typical_s)
        wires._carry = lambda *message: self._weigh(*message) or carry(*message)
        world.watchers.append(self._notice)

    def _measure(self, turn, callback, *arguments):
        lines = 0

        def count(*_):
            nonlocal lines
            lines += 1
            return count

        self._turn = turn
        sys.settrace(count)
        try:
            callback(*arguments)
        finally:
            sys.settrace(None)
            self._turn = 0
            self.steps[self._world.now, turn] += lines

    def _weigh(self, flight, reply, _):
        if self._leader in (flight.caller.place, flight.callee):
            self.bytes[flight.kind] += len(reply if isinstance(reply, bytes) else flight.body)

    def _notice(self, seen):
        if seen.what == "swap":
            self.largest_value = max(self.largest_value, len(self._world.ledger.read(seen.name).value))
