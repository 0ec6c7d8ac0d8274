"""Which of a node's jobs compute while the others stand still. See journal/fair-shares.md.

Jobs with priority go before the rest, and far smaller jobs before larger ones, even before those with
priority. Every node judges by the same sizes, so a job has all its nodes at the same moments. Each of these
rights is to a share of the time, so no stream of jobs starves another.
"""

from collections.abc import Sequence
from typing import Protocol, TypeVar

from elastic_cp.protocol.core.ports import Party
from elastic_cp.protocol.epochs.fairness import FAR_SMALLER, is_smaller

RESUME_S = 0.1
"""A right that is used up is not used again for less than this."""


class Job(Protocol):
    party: Party | None
    rows: int


JobT = TypeVar("JobT", bound=Job)


class _Right:
    """To pass others for a share of the time, and for so long at a stretch."""

    def __init__(self, share: float, stretch_s: float) -> None:
        self._share = share
        self._left_s = self._most_s = stretch_s * (1 - share)
        self._at, self._is_used, self._is_used_up = 0.0, False, False

    def use(self, is_wanted: bool, now: float) -> bool:
        self._left_s += (now - self._at) * (self._share - self._is_used)
        self._left_s = min(max(self._left_s, -RESUME_S), self._most_s)
        self._is_used_up = self._left_s <= RESUME_S * self._is_used_up
        self._at, self._is_used = now, is_wanted and not self._is_used_up
        return self._is_used


class Precedence:
    def __init__(self) -> None:
        self._of_priority, self._before_priority = _Right(19 / 20, 4.0), _Right(1 / 5, 5.0)
        self._of_smaller = _Right(2 / 3, 10.0)

    def first(self, jobs: Sequence[JobT], now: float) -> list[JobT]:
        """Of the jobs that have work."""
        urgent = [job for job in jobs if job.party and job.party.priority]
        usual = [job for job in jobs if job not in urgent]
        brief = [
            job for job in usual if all(is_smaller(job.rows, own.rows, FAR_SMALLER**2) for own in urgent)
        ]
        is_passed = self._before_priority.use(bool(urgent and brief), now)
        passes = self._of_priority.use(bool(urgent and usual), now)
        if urgent and usual and not passes:
            return usual
        chosen = brief if is_passed else urgent or usual
        least = min((job.rows for job in chosen), default=0)
        smallest = [job for job in chosen if not is_smaller(least, job.rows)]
        larger = [job for job in chosen if job not in smallest]
        return smallest if self._of_smaller.use(bool(larger), now) or not larger else larger
