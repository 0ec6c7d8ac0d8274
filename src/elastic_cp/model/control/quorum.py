"""How long a round of work waits for those who are late."""

import math
from collections.abc import Collection, Iterable, Mapping

QUORUM, QUORUM_OF_WORK = 0.75, 0.7
"""Once this part of the members is ready, with that part of the work, the rest get a grace and no more."""


class Quorum:
    def __init__(self, members: int, grace: float) -> None:
        """`grace` is a part of the time that the quorum took."""
        self._grace = grace
        self.behind: set[int] = set()
        """Members that missed the latest round, or came to it a round late. Nobody waits for them."""
        self._work = [1.0] * members
        self.absent: set[int] = set()
        """From the latest round."""
        self._excused: set[int] = set()
        """They count toward no quorum until they have been ready once."""
        self.began_at: float | None = None
        self._reached_at: float | None = None

    def close_at(self, ready: Collection[int], now: float, work: float = QUORUM_OF_WORK) -> float:
        """When to end the round if nobody else becomes ready."""
        members = len(self._work)
        if len(ready) == members:
            return now
        counted = (
            {*range(members)}.difference(self._excused).union(ready) if self._excused else range(members)
        )
        if self.began_at is None or len(ready) < QUORUM * len(counted):
            return math.inf
        if self._reached_at is None:
            if sum(self._work[member] for member in ready) < work * sum(
                self._work[member] for member in counted
            ):
                return math.inf
            self._reached_at = now
        if len(self.behind.union(ready)) == members:
            return now
        return self._reached_at + self._grace * (self._reached_at - self.began_at)

    def go_on(self, work: Iterable[float], latest: Collection[int], now: float) -> None:
        """From another's latest round, which had these members."""
        self._work = list(work)
        self.close({member: self._work[member] for member in latest}, now)

    def excuse(self, members: Collection[int]) -> None:
        self._excused.update(members)
        self.behind.update(members)

    def begin(self, now: float) -> None:
        self.began_at, self._reached_at = now, None

    def close(self, work: Mapping[int, float], now: float) -> None:
        """Ends a round with these members, who did so much, and begins the next."""
        for member, amount in work.items():
            self._work[member] = amount
        absent = set(range(len(self._work))) - work.keys()
        self.behind, self.absent = absent | self.absent, absent
        self._excused &= absent
        self.begin(now)
