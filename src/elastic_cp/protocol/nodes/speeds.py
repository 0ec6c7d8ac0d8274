"""Which machines are slow. See journal/slow-machines.md.

A node's speed is how fast its core is, times the share of one that it gets while it has work. Ordinary work
shows that at no cost, but also counts the waits for a disk. So a machine that seems slow at its work only
*lags*. It is *slow* if it also is in a trial that needs nothing but the processor.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from elastic_cp.protocol.core.ports import Host, Member, Unreachable
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.nodes.heartbeat_sender import Following
from elastic_cp.protocol.nodes.messages import EnterSlow, GetSpeed

SLOW_SHARE, RECOVERED_SHARE = 0.4, 0.6
"""Of the usual speed. Sound machines differ by up to twice."""
PLAINLY_SLOW = 1 / 8
UNANSWERED = 0.04
"""The figure of a machine that has yet to end a trial."""
LEAST_MACHINES = 3
KEPT_WEIGHT = 0.7
LAGS_FOR_S = 5.0
TRY_EVERY_S = 10.0


class Starved(Unreachable):
    """The leader has asked to be replaced."""


async def tell_speed(host: Host, request: GetSpeed) -> float | None:
    if request.trial_s:
        return await host.threads.quick(lambda: host.speed(request.trial_s))
    return host.speed(0.0)


async def enter_slow(registry: Registry, following: Following, request: EnterSlow) -> bool:
    """A starved leader would take seconds more to stop leading, and to follow, so it counts as gone."""
    entry = {request.machine: request.share}
    await registry.update_roster(lambda roster: replace(roster, slow=entry | roster.slow))
    if request.share < PLAINLY_SLOW and following.lease and following.lease.term == request.term:
        following.failure = Starved("it is starved", gone=True)
        following.trouble.notify()
    return True


class Speeds:
    def __init__(self) -> None:
        self._latest: dict[str, tuple[Member, float]] = {}
        self._lagged_at: dict[str, float] = {}
        self._tried_at: dict[str, float] = {}
        self._asked_at: dict[str, float] = {}
        self.latest: dict[str, float] = {}
        """By machine: its share of the usual speed at ordinary work."""
        self.usual: dict[str, float] = {}
        """The same as a moving mean, over all jobs."""
        self.unheard: set[Member] = set()
        """Late with an answer, and not tried since. One that is given up meanwhile may return as slow."""
        self.lead_was_handed_over = False
        """Whether the last term's leader gave way to this one, for being slow."""
        self.leader_slow_at = -math.inf
        self.paces: dict[Member, float] = {}
        """Of those that have lately trained at an unusual pace, over the usual one."""

    def begin_asking(self, nodes: Sequence[Member], now: float, gap_s: float) -> bool:
        """False if other jobs have asked all these nodes lately. Each job would otherwise add its calls."""
        if is_due := any(now - self._asked_at.get(node.id, -math.inf) >= gap_s for node in nodes):
            self._asked_at |= dict.fromkeys((node.id for node in nodes), now)
        return is_due

    def note(self, speeds: Mapping[Member, float], now: float) -> None:
        """Of ordinary work. Nodes that wait for a slow one have none, so their earlier speeds count."""
        self._latest |= {node.id: (node, speed) for node, speed in speeds.items()}
        latest = dict(self._latest.values())
        if len({node.machine for node in latest}) >= LEAST_MACHINES:
            for machine, share in shares(speeds, latest).items():
                self.latest[machine] = share
                earlier = self.usual.get(machine, share)
                self.usual[machine] = KEPT_WEIGHT * earlier + (1 - KEPT_WEIGHT) * share
                self._lagged_at[machine] = now if share < SLOW_SHARE else -math.inf

    def lags(self, machine: str, now: float) -> bool:
        return now - self._lagged_at.get(machine, -math.inf) < LAGS_FOR_S

    def begin_trial(self, machine: str, now: float, every_s: float = TRY_EVERY_S) -> bool:
        """False if it has had one lately."""
        if is_due := now - self._tried_at.get(machine, -math.inf) >= every_s:
            self._tried_at[machine] = now
        return is_due

    def cancel_trial(self, machine: str) -> None:
        self._tried_at.pop(machine, None)


def shares(speeds: Mapping[Member, float], usual: Mapping[Member, float]) -> dict[str, float]:
    """By machine, its nodes' mean speed over the median of the `usual`."""
    by_machine, median = defaultdict(list), statistics.median(usual.values())
    for node, speed in speeds.items():
        by_machine[node.machine].append(speed / median if median else 1.0)
    return {machine: statistics.fmean(own) for machine, own in by_machine.items()}


def judged(slow: Mapping[str, float], tried: Mapping[str, float]) -> dict[str, float]:
    """The slow machines after a trial. Each keeps its first figure, which spares the ledger a write."""
    found = {machine: share for machine, share in tried.items() if share < SLOW_SHARE}
    kept = {name: share for name, share in slow.items() if tried.get(name, 0.0) < RECOVERED_SHARE}
    return kept | {name: share for name, share in found.items() if kept.get(name, UNANSWERED) == UNANSWERED}


def described(machine: str, share: float) -> str:
    if share == UNANSWERED:
        return f"{machine} hardly answers"
    return f"{machine} runs at {share:.0%} of the others' speed"
