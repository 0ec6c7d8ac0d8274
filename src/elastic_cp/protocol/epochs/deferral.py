"""Changes to a job's record that wait for its next write. See journal/nodes-that-pay.md.

A tiny job ends within seconds, and to begin it again costs less than to save each of its stages. So for a
while its coordinator keeps the layout and the states to itself, and saves neither its search nor a version.
If the leader is lost meanwhile, the next one finds a job that has only just begun.
"""

import math

from msgspec.structs import replace

from elastic_cp.protocol.core.records import Event, JobRecord
from elastic_cp.protocol.core.tasks import now

UNSAVED_S = 3.0
"""Ten times what it takes to save all the stages, on a slow disk."""


class Deferral:
    def __init__(self) -> None:
        self._until = -math.inf
        self._fields: dict[str, tuple[object, object]] = {}
        """By name, the value in the ledger and the new one."""
        self._events: list[Event] = []

    def begin(self) -> None:
        self._until = now() + UNSAVED_S

    def end(self) -> None:
        self._until = -math.inf

    @property
    def lasts(self) -> bool:
        return now() < self._until

    @property
    def is_overdue(self) -> bool:
        return bool(self._fields or self._events) and not self.lasts

    def add(self, old: JobRecord, new: JobRecord) -> JobRecord:
        """Notes how they differ, and returns the new one."""
        self._events += (event for event in new.events if event not in old.events)
        for name in JobRecord.__struct_fields__:
            if name != "events" and getattr(new, name) is not getattr(old, name):
                stored = self._fields[name][0] if name in self._fields else getattr(old, name)
                self._fields[name] = stored, getattr(new, name)
        return new

    def applied(self, record: JobRecord) -> JobRecord:
        """The ledger's record with the changes. It has them already if an unanswered write has landed."""
        due = {name: new for name, (old, new) in self._fields.items() if getattr(record, name) == old}
        for event in self._events:
            record = record if event in record.events else record.with_event(event)
        return replace(record, **due)

    def clear(self) -> list[Event]:
        """Once they are written. Returns their events."""
        events, self._fields, self._events = self._events, {}, []
        return events
