"""How fast a node works: the share of a core that it gets while it has work, times a core's speed."""

import contextlib
import threading
import time
import timeit
import zlib
from collections.abc import Iterator

LEAST_WORK_S = 0.1
_TRIAL_BYTES = 1 << 20
"""A checksum of so many frees the interpreter's lock for the event loop."""


class Speedometer:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._threads = 0
        self._clocks = _clocks()
        self._worked_s = self._processor_s = 0.0

    @contextlib.contextmanager
    def at_work(self) -> Iterator[None]:
        self._count(1)
        try:
            yield
        finally:
            self._count(-1)

    def read(self, trial_s: float) -> float | None:
        """A `Host.speed`."""
        if trial_s:
            return _try(trial_s)
        self._count(0)
        with self._lock:
            if self._worked_s < LEAST_WORK_S:
                return None
            share = self._processor_s / self._worked_s
            self._worked_s = self._processor_s = 0.0
        return _speed(share)

    def _count(self, more_threads: int) -> None:
        with self._lock:
            (wall_s, processor_s), self._clocks = self._clocks, _clocks()
            if self._threads:
                self._worked_s += self._clocks[0] - wall_s
                self._processor_s += self._clocks[1] - processor_s
            self._threads += more_threads


def _try(seconds: float) -> float:
    (wall_s, processor_s), data = _clocks(), bytes(_TRIAL_BYTES)
    while (took_s := time.monotonic() - wall_s) < seconds:
        zlib.crc32(data)
    return _speed((time.process_time() - processor_s) / took_s)


def _speed(share: float) -> float:
    """The quickest of a few brief sums is one that was not interrupted."""
    return min(1.0, share) / min(timeit.repeat(lambda: sum(range(3000)), number=1, repeat=5))


def _clocks() -> tuple[float, float]:
    return time.monotonic(), time.process_time()
