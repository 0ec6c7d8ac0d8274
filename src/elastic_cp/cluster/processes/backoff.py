"""How long to wait before restarting something that keeps ending."""

import time

FIRST_S = 0.25
LONGEST_S = 30.0
STEADY_S = 30.0
"""A run this long counts as a success, and the waits start over."""


class Backoff:
    def __init__(self, longest_s: float = LONGEST_S) -> None:
        self._longest_s = longest_s
        self._started = time.monotonic()
        self._wait_s = 0.0

    def after_end_s(self) -> float:
        now = time.monotonic()
        was_steady = now - self._started > STEADY_S
        self._wait_s = FIRST_S if was_steady else min(max(2 * self._wait_s, FIRST_S), self._longest_s)
        self._started = now + self._wait_s
        return self._wait_s
