"""Tells a connection that is starved by a full link from one whose path is cut.

A full queue can drop the same packet many times, and TCP then waits ever longer. To close that connection
would send its messages again whole, into the same queue. So one that stands still is first doubted, and its
path is tried with large packets on another connection. It is kept for as long as those get through.
"""

import enum

LOOK_EVERY_S = 0.25
DOUBTED_SHARE = 0.4
"""Of the silence that is allowed. More than lies between two of the kernel's probes."""
STARVED_SILENCES = 5
"""After so many a connection is closed though its path is sound, as when a firewall has forgotten it."""


class Verdict(enum.Enum):
    SOUND = enum.auto()
    DOUBTED = enum.auto()
    CUT = enum.auto()


class Standstill:
    """One connection's. Its clock runs only while the process does, which may itself be the cause."""

    def __init__(self, now: float) -> None:
        self._looked_at = now
        self._still_s = self._unproven_s = 0.0

    def prove_path(self) -> None:
        self._unproven_s = 0.0

    def is_path_sound(self, silence_s: float) -> bool:
        return self._unproven_s < silence_s

    def judge(self, now: float, moved_s_ago: float, silence_s: float) -> Verdict:
        """`moved_s_ago` may be infinite if nothing has moved since the last look."""
        passed_s, self._looked_at = min(now - self._looked_at, 2 * LOOK_EVERY_S), now
        self._still_s = min(self._still_s + passed_s, moved_s_ago)
        self._unproven_s = min(self._unproven_s + passed_s, self._still_s)
        if not self.is_path_sound(silence_s) or self._still_s >= STARVED_SILENCES * silence_s:
            return Verdict.CUT
        return Verdict.DOUBTED if self._unproven_s >= DOUBTED_SHARE * silence_s else Verdict.SOUND
