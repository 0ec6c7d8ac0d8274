"""What a node spent its time on, by job. It is always on, and a span costs a few microseconds.

    with span("pack", shard=3) as details:
        details["bytes"] = ...

`span` works in any coroutine that handles one of a job's requests or belongs to its coordinator, and in the
tasks that these start. Elsewhere, as in a thread, it records nothing.
"""

import contextlib
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import TypeAlias

import msgspec

from elastic_cp.protocol.core.ports import Party, Request

KEPT_JOBS = 4
SPANS_OF_OLDER_JOBS = 20_000
"""Small jobs run side by side and leave few, so a node remembers more of them."""
KEPT_SPANS = 1000
"""The latest of each name, so that thousands of exchanges do not push the loading out."""

Details: TypeAlias = dict[str, int | float | str | bool]


class TimedSpan(msgspec.Struct, frozen=True, array_like=True, gc=False):
    name: str
    start: float
    end: float
    """By the node's wall clock."""
    cpu_s: float
    """Of the whole process meanwhile, which tells waiting from being busy."""
    details: Details


class NodeTimeline(msgspec.Struct, frozen=True):
    now: float
    """By the node's wall clock."""
    spans: list[TimedSpan]
    node: str
    """Who answers. It may have taken over the address of the one that was asked."""


class GetTimeline(Request[NodeTimeline], frozen=True):
    job: str


class Timeline:
    """One node's record of one job."""

    def __init__(self, clock: Callable[[], float]) -> None:
        self.clock = clock
        self.party: Party | None = None
        self.rows = 0
        """Of the whole job, or 0 until the node knows. These two decide whose work is done first."""
        self.by_name: dict[str, deque[TimedSpan]] = defaultdict(lambda: deque(maxlen=KEPT_SPANS))


_current: ContextVar[Timeline | None] = ContextVar("timeline", default=None)


class Timelines:
    """A node's records of its latest jobs."""

    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock = clock
        self._by_job: dict[str, Timeline] = {}

    @contextlib.contextmanager
    def recording(self, job: str) -> Iterator[None]:
        timeline = self._by_job[job] = self._by_job.pop(job) if job in self._by_job else self._begin()
        token = _current.set(timeline)
        try:
            yield
        finally:
            with contextlib.suppress(ValueError):  # The garbage collector closes coroutines in any context.
                _current.reset(token)

    def _begin(self) -> Timeline:
        room = SPANS_OF_OLDER_JOBS
        for job in list(self._by_job)[-KEPT_JOBS::-1]:
            room -= 1 + sum(map(len, self._by_job[job].by_name.values()))
            if room < 0:
                del self._by_job[job]
        return Timeline(self._clock)

    def spans(self, job: str) -> list[TimedSpan]:
        timeline = self._by_job.get(job)
        return [each for spans in timeline.by_name.values() for each in spans] if timeline else []


def current() -> Timeline | None:
    """Of the job that the calling coroutine works for."""
    return _current.get()


def note_size(party: Party | None, rows: int) -> None:
    """Later figures are nearer the truth only if they are smaller: rows are dropped and summed."""
    if timeline := current():
        timeline.party = party or timeline.party
        timeline.rows = min(rows or timeline.rows, timeline.rows or rows)


@contextlib.contextmanager
def span(name: str, **details: int | float | str) -> Iterator[Details]:
    """Work that fails or is cancelled is recorded too, with the error's type."""
    timeline = _current.get()
    if timeline is None:
        yield details
        return
    start, cpu_s = timeline.clock(), time.process_time()
    try:
        yield details
    except BaseException as error:
        details["ended_by"] = type(error).__name__
        raise
    finally:
        timed = TimedSpan(name, start, timeline.clock(), time.process_time() - cpu_s, details)
        timeline.by_name[name].append(timed)
