"""Has a node's threads stand still while jobs that go first have work.

A thread's priority cannot do that, since a thread of any priority takes the interpreter's lock, and keeps
the event loop busy. A thread stands still before its work, and before each call of native code.
"""

import contextlib
import threading
import time
from collections import Counter
from collections.abc import Iterator

from elastic_cp.cluster.processes.precedence import Job, Precedence

LINGER_S = 0.01
"""A job still has work for so long after a piece of it, since the next comes by way of the event loop."""
LOOK_EVERY_S = 0.01
IDLE_FOR_S, IDLE_SHARE = 0.2, 0.1
"""If the process computes no more, those that go first wait for something else, such as a disk."""


class GivingWay:
    def __init__(self) -> None:
        self._lock, self._precedence = threading.Lock(), Precedence()
        self._calls = Counter[Job]()
        self._ended_at: dict[Job, float] = {}
        self._free_until = 0.0

    @contextlib.contextmanager
    def at_work(self, job: Job) -> Iterator[None]:
        with self._lock:
            self._calls[job] += 1
        try:
            yield
        finally:
            with self._lock:
                self._calls -= Counter([job])
                self._ended_at[job] = time.monotonic()

    def goes_first(self, job: Job) -> bool | None:
        """None while no job goes before another."""
        with self._lock:
            now = time.monotonic()
            self._ended_at = {each: at for each, at in self._ended_at.items() if now - at < LINGER_S}
            jobs = list({job, *self._calls, *self._ended_at})
            first = self._precedence.first(jobs, now)
        return None if len(first) == len(jobs) else job in first

    def wait(self, job: Job) -> None:
        if self.goes_first(job) is not False:
            return
        since, spent_s = time.monotonic(), time.process_time()
        while self.goes_first(job) is False and (now := time.monotonic()) > self._free_until:
            if now - since > IDLE_FOR_S:
                if time.process_time() - spent_s < IDLE_SHARE * (now - since):
                    self._free_until = now + 4 * IDLE_FOR_S
                since, spent_s = now, time.process_time()
            time.sleep(LOOK_EVERY_S)
