"""Which of a node's jobs compute while the others stand still. See journal/fair-shares.md.

Jobs with priority go before the rest, and far smaller jobs before larger ones. Those that are passed get the
end of each second, and more of it the longer that goes on, so no stream of jobs starves another.
A job waits for its slowest node. So all judge by the same sizes, and take the same moments by their clocks.
"""

from collections.abc import Sequence
from typing import Protocol, TypeVar

from elastic_cp.protocol.core.ports import Party
from elastic_cp.protocol.epochs.fairness import SHARE_BESIDE_PRIORITY, is_smaller

LEAST_SHARE, MOST_SHARE = 0.03, 1 / 3
"""Of a node's time, for the jobs that are passed."""
HALF_LIFE_S = 3.0
"""For so long they have the least. What they lack of the most then halves in as long."""


class Job(Protocol):
    party: Party | None
    rows: int


JobT = TypeVar("JobT", bound=Job)


def has_priority(job: Job) -> bool:
    return bool(job.party and job.party.priority)


class _Passing:
    def __init__(self) -> None:
        self._at, self._is_on = 0.0, False
        self._lately = 0.0
        """The part of the recent time in which some passed others."""

    def choose(
        self, passing: list[JobT], jobs: Sequence[JobT], now: float, moment: float, most_share: float
    ) -> list[JobT]:
        passed = [job for job in jobs if job not in passing]
        kept = 0.5 ** ((now - self._at) / HALF_LIFE_S)
        self._lately = kept * self._lately + (1 - kept) * self._is_on
        self._at, self._is_on = now, bool(passing and passed)
        share = max(LEAST_SHARE, most_share * (2 * self._lately - 1))
        return passed if self._is_on and moment >= 1 - share else passing or passed


class Precedence:
    def __init__(self) -> None:
        self._by_priority, self._by_size = _Passing(), _Passing()

    def first(self, jobs: Sequence[JobT], now: float, moment: float) -> list[JobT]:
        """Of the jobs that have work. `moment` is within the wall clock's second."""
        urgent = list(filter(has_priority, jobs))
        # Several with priority halve each other, so keeping the rest out no longer makes any of them quick.
        most_share = MOST_SHARE if len(urgent) > 1 else SHARE_BESIDE_PRIORITY
        jobs = self._by_priority.choose(urgent, jobs, now, moment, most_share)
        least = min((job.rows for job in jobs), default=0)
        return self._by_size.choose(
            [job for job in jobs if not is_smaller(least, job.rows)], jobs, now, moment, MOST_SHARE
        )
