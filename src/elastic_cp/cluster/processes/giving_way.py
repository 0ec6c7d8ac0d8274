"""Has a node's threads stand still while jobs that go first have work.

A thread's priority cannot do that, since a thread of any priority takes the interpreter's lock, and keeps
the event loop busy. A thread stands still before its work, and before each call of native code.
"""

import contextlib
import threading
import time
from collections import Counter
from collections.abc import Iterator

from elastic_cp.cluster.processes.precedence import Job, Precedence, has_priority
from elastic_cp.model.training import turns

LINGER_S = {False: 0.25, True: 1.0}
"""By priority, how long a job still has work after a piece of it. Calls that others begin delay its next."""
LOOK_EVERY_S = 0.025
RELEASE_EVERY_S = 0.03
"""One thread at a time. Each runs on to its next native call, so together they would outlast a brief lull."""
IDLE_FOR_S, IDLE_SHARE = 1.0, 0.1
"""If the process computes no more, those that go first wait for something else, such as a disk."""


class GivingWay:
    def __init__(self) -> None:
        self._lock, self._precedence = threading.Lock(), Precedence()
        self._calls = Counter[Job]()
        self._lingers_until: dict[Job, float] = {}
        self._next_release = 0.0
        self._alone_until = 0.0
        """A job that is alone asks only now and then, since asking costs more than many a native call."""

    @contextlib.contextmanager
    def at_work(self, job: Job) -> Iterator[None]:
        with self._lock:
            self._calls[job] += 1
            self._alone_until = 0.0
        try:
            yield
        finally:
            with self._lock:
                self._calls -= Counter([job])
                self._lingers_until[job] = time.monotonic() + LINGER_S[has_priority(job)]

    def goes_first(self, job: Job, *, as_a_rule: bool = False) -> bool | None:
        """None while no job goes before another. `as_a_rule` leaves out the moments that the others get."""
        with self._lock:
            now = time.monotonic()
            self._lingers_until = {each: end for each, end in self._lingers_until.items() if now < end}
            jobs = list({job, *self._calls, *self._lingers_until})
            first = self._precedence.first(jobs, now, 0.0 if as_a_rule else time.time() % 1)
        return None if len(first) == len(jobs) else job in first

    def wait(self, job: Job) -> None:
        if time.monotonic() < self._alone_until:
            return
        with self._lock:
            if {*self._calls, *self._lingers_until} <= {job}:
                self._alone_until = time.monotonic() + LOOK_EVERY_S
        if self.goes_first(job) is False:
            with turns.lent():
                self._stand_still(job)

    def _stand_still(self, job: Job) -> None:
        since, spent_s = time.monotonic(), time.process_time()
        while self.goes_first(job) is False or time.monotonic() < self._next_release:
            if (now := time.monotonic()) - since > IDLE_FOR_S:
                if time.process_time() - spent_s < IDLE_SHARE * (now - since):
                    self._pass_over_the_first()
                since, spent_s = now, time.process_time()
            time.sleep(LOOK_EVERY_S)
        self._next_release = time.monotonic() + RELEASE_EVERY_S

    def _pass_over_the_first(self) -> None:
        """Until their next piece of work, since this one may hang for good."""
        with self._lock:
            jobs = list(self._calls)
            first = self._precedence.first(jobs, time.monotonic(), 0.0)
            for job in first if len(first) < len(jobs) else ():
                del self._calls[job]
