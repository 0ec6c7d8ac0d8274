"""Who has lately had less than their share of a node's cores. See journal/fair-shares.md."""

import threading
from collections.abc import Callable
from dataclasses import dataclass

from elastic_cp.protocol.core.ports import Party

HALF_LIFE_S = 5.0
PRESENT_FOR_S = 1.0
"""A job is still there between two pieces of its work."""
FORGOTTEN_AFTER_S = 60.0
MOST_OWED = 2
"""A piece of work keeps its priority until it ends. Behind ten others it would get a 140th of a core."""


@dataclass
class _Account:
    seen_at: float
    spent_s: float = 0.0
    """Of processor time, as it counted at `seen_at`."""
    calls: int = 0

    def lately_s(self, now: float) -> float:
        return float(self.spent_s * 0.5 ** ((now - self.seen_at) / HALF_LIFE_S))

    def is_within(self, seconds: float, now: float) -> bool:
        return self.calls > 0 or now - self.seen_at < seconds


class CoreShares:
    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock, self._lock = clock, threading.Lock()
        self._accounts: dict[Party, _Account] = {}

    def begin(self, party: Party) -> None:
        self._book(party, 1, 0.0)

    def end(self, party: Party, spent_s: float) -> None:
        self._book(party, -1, spent_s)

    def is_owed(self, party: Party) -> bool | None:
        """None while it has the node to itself, or would stand still if it gave way to all who are owed."""
        with self._lock:
            now, accounts = self._clock(), self._accounts.items()
            self._accounts = {who: own for who, own in accounts if own.is_within(FORGOTTEN_AFTER_S, now)}
            spent = {party: 0.0} | {
                who: own.lately_s(now)
                for who, own in accounts
                if who == party or (who.priority == party.priority and own.is_within(PRESENT_FOR_S, now))
            }
        mean_s = sum(spent.values()) / len(spent)
        owed = {who for who, own in spent.items() if own <= mean_s}
        return None if len(spent) == 1 or (party not in owed and len(owed) > MOST_OWED) else party in owed

    def _book(self, party: Party, calls: int, spent_s: float) -> None:
        with self._lock:
            now = self._clock()
            old = self._accounts.get(party, _Account(now))
            self._accounts[party] = _Account(now, old.lately_s(now) + spent_s, old.calls + calls)
