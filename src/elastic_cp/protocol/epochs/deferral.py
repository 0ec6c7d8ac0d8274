"""Changes to a job's record that wait for its next write. See journal/nodes-that-pay.md.

A tiny job ends within seconds, and to begin it again costs less than to save each of its stages. So for a
while its coordinator keeps the layout and the states to itself, and saves neither its search nor a version.
If the leader is lost meanwhile, the next one finds a job that has only just begun.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.protocol.core.records import Event, JobRecord
from elastic_cp.protocol.core.tasks import now

UNSAVED_S = 3.0
"""Ten times what it takes to save all the stages, on a slow disk."""


class _Deferred(NamedTuple):
    change: Callable[[JobRecord], JobRecord]
    events: list[Event]
    """Its own, with the times at which they happened."""
    tokens: set[str]
    """Of the writes that have carried it. One that got no answer may have landed."""


class Deferral:
    def __init__(self) -> None:
        self._until = -math.inf
        self._deferred: list[_Deferred] = []

    def begin(self) -> None:
        self._until = now() + UNSAVED_S

    def end(self) -> None:
        self._until = -math.inf

    @property
    def lasts(self) -> bool:
        return now() < self._until

    @property
    def is_overdue(self) -> bool:
        return bool(self._deferred) and not self.lasts

    def add(self, old: JobRecord, change: Callable[[JobRecord], JobRecord]) -> JobRecord:
        """Returns the changed record."""
        new = change(old)
        self._deferred.append(_Deferred(change, [own for own in new.events if own not in old.events], set()))
        return new

    def applied(self, record: JobRecord, token: str) -> JobRecord:
        """The ledger's record with the changes that it lacks, for the write with this token."""
        for change, events, tokens in self._deferred:
            tokens.add(token)
            if tokens.isdisjoint(record.writes):
                record = replace(change(record), events=record.events).with_event(*events)
        return record

    def clear(self) -> list[Event]:
        """Once they are written. Returns their events."""
        written, self._deferred = self._deferred, []
        return [event for each in written for event in each.events]
