"""Which of a node's jobs compute while the others stand still. See journal/fair-shares.md.

Jobs with priority go before the rest, and far smaller jobs before larger ones. Those that are passed get the
end of each second, and more of it the longer that goes on, so no stream of jobs starves another.
A job waits for its slowest node. So all judge by the same sizes, and take the same moments by their clocks.
"""

from collections.abc import Sequence
from typing import Protocol, TypeVar

from elastic_cp.protocol.core.ports import Party
from elastic_cp.protocol.epochs.fairness import LEAST_SHARE, is_smaller


class Job(Protocol):
    party: Party | None
    rows: int


JobT = TypeVar("JobT", bound=Job)


def has_priority(job: Job) -> bool:
    return bool(job.party and job.party.priority)


class _Passing:
    def __init__(self, most_share: float, half_life_s: float) -> None:
        self._most_share, self._half_life_s = most_share, half_life_s
        self._at, self._is_on = 0.0, False
        self._lately = 0.0
        """The part of the recent time in which some passed others."""

    def choose(self, passing: list[JobT], jobs: Sequence[JobT], now: float, moment: float) -> list[JobT]:
        passed = [job for job in jobs if job not in passing]
        kept = 0.5 ** ((now - self._at) / self._half_life_s)
        self._lately = kept * self._lately + (1 - kept) * self._is_on
        self._at, self._is_on = now, bool(passing and passed)
        share = max(LEAST_SHARE, self._most_share * (2 * self._lately - 1))
        return passed if self._is_on and moment >= 1 - share else passing or passed


class Precedence:
    def __init__(self) -> None:
        self._by_priority, self._by_size = _Passing(1 / 5, 60.0), _Passing(1 / 3, 10.0)

    def first(self, jobs: Sequence[JobT], now: float, moment: float) -> list[JobT]:
        """Of the jobs that have work. `moment` is within the wall clock's second."""
        jobs = self._by_priority.choose(list(filter(has_priority, jobs)), jobs, now, moment)
        least = min((job.rows for job in jobs), default=0)
        return self._by_size.choose(
            [job for job in jobs if not is_smaller(least, job.rows)], jobs, now, moment
        )
