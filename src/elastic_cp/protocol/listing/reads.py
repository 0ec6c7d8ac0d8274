"""A node's side of reads of the input that hang, or that meet a fault of a disk."""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import TypeVar

from elastic_cp import libraries
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import Host, Refused
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import now
from elastic_cp.protocol.core.watchdog import OnStep, Overdue, Watchdog

T = TypeVar("T")

FIRST_PATIENCE_S = 30.0
"""For one step of a read: a file's header, a batch of rows, or 16 MB of text."""
FIRST_RETRY_S = 120.0
_BY_A_FAULT = ", by a fault on "


class WatchedReads:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._watchdog = Watchdog(FIRST_PATIENCE_S)
        self._mounts, self._remounted_at = dict(host.mounts()), -math.inf

    @property
    def patience_s(self) -> float:
        return self._watchdog.patience_s

    def hung(self) -> tuple[str, ...]:
        """The files and patterns whose reads hang, and are not yet worth another try.

        A read may never end although a new one would work. But each try may cost a thread for good, so the
        time between them doubles, unless something has been mounted anew.
        """
        mounts, overdue, late_s = self._host.mounts(), self._watchdog.overdue(), defaultdict(list)
        if any(self._mounts.get(point, mount) != mount for point, mount in mounts.items()):
            self._remounted_at = now()
        # While a read hangs, a mount that has gone is remembered, since it may be about to return.
        self._mounts = (self._mounts if overdue else {}) | dict(mounts)
        for path, seconds in overdue:
            if now() - seconds - FIRST_PATIENCE_S > self._remounted_at - 1.0:  # It began after the remount.
                late_s[path].append(seconds)
        return tuple(path for path, late in late_s.items() if min(late) < max(FIRST_RETRY_S, max(late) / 2))

    async def watched(self, path: str, work: Callable[[OnStep], T], patience_s: float = 0.0) -> T:
        """Runs work that begins by reading `path`. Refuses if it hangs, and waits at least `patience_s`."""

        async def start(on_step: OnStep) -> T:
            def step(path: str) -> None:
                libraries.give_way()
                on_step(path)

            return await self._host.threads.mounted(lambda: work(step))

        try:
            return await self._watchdog.watch(start, path, least_s=patience_s)
        except Overdue as overdue:
            raise self.hangs(str(overdue)) from None

    def refuse_if_hung(self, sources: Sequence[Source]) -> None:
        """A request that was refused on the tree is sent again directly, and must not wait twice."""
        if hung := set(self.hung()).intersection(source.name for source in sources):
            raise self.hangs(min(hung))

    def hangs(self, path: str) -> Refused:
        return Refused("hung", f"reading {path} hangs on {self._host.me.machine}")


def fault_text(error: InputError, machine: str) -> str:
    return f"{error}{_BY_A_FAULT}{machine}"


def machine_at_fault(refusal: Refused) -> str | None:
    """The machine whose disk or mount failed a read, if that is what the refusal says."""
    _, found, machine = str(refusal).rpartition(_BY_A_FAULT)
    return machine if found and refusal.code == "unseen" else None
