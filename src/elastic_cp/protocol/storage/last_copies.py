"""When vanishing machines leave a dataset with last copies, all jobs wait for its repair.

A thread's priority cannot do that: it gives a copy no part of a link, a disk or a quota of processor time.
"""

import asyncio
import logging
from collections.abc import Callable

from elastic_cp.protocol.core.tasks import Signal, now

STANDSTILL_S = 60.0
"""Jobs wait for second copies for as long as one arrives this often."""
THIRD_COPIES_S = 15.0
FEW_MACHINES = 16
"""Among so few, the next two losses may well take both copies. So jobs then wait for the third ones."""
BRIEF_S = 0.5
"""A repair that takes no longer stops no job that is at work, and is no stall."""

log = logging.getLogger(__name__)


class LastCopies:
    def __init__(self) -> None:
        self._until: dict[str, float] = {}
        """By the dataset's title: when jobs go on."""
        self._lone: dict[str, set[str]] = {}
        """And its files that have one copy. They stay after a try in vain, so that the next stops no job."""
        self._changed = Signal()

    def note_found(self, dataset: str, files: set[str]) -> None:
        if files and dataset not in self._lone:
            log.info("jobs wait, since %s has files on only one machine", dataset)
            self._hold(dataset, STANDSTILL_S)
        self._lone[dataset] = files

    def are_in(self, dataset: str) -> bool:
        return dataset in self._lone

    def note_copy(self, dataset: str, file: str) -> None:
        if self._lone.get(dataset):
            self._lone[dataset].discard(file)
            self._hold(dataset, STANDSTILL_S)

    def note_tried(self, dataset: str, machines: int) -> None:
        if self._lone.get(dataset):
            self._hold(dataset, 0.0)
        elif self._lone.pop(dataset, None) is not None and self._until.get(dataset, 0.0) > now():
            self._hold(dataset, THIRD_COPIES_S * (machines <= FEW_MACHINES))

    def note_repaired(self, dataset: str, *, is_deleted: bool) -> None:
        if is_deleted:
            self._lone.pop(dataset, None)
        self._until.pop(dataset, None)
        self._changed.notify()

    def why(self, *, is_at_work: bool = False) -> str | None:
        """If jobs must wait. One that is at work does not stop for third copies."""
        held = sorted(dataset for dataset, until in self._until.items() if until > now())
        for dataset in filter(self.are_in, held):
            return f"waiting for the repair of {dataset}, which has files on only one machine"
        if held and not is_at_work:
            return f"waiting for the repair of {held[0]}, which lacks third copies"
        return None

    async def give_way(self, show: Callable[[str], None]) -> None:
        began = now()
        while why := self.why():
            if now() - began >= BRIEF_S:
                show(why)
            await self._changed.wait(BRIEF_S)

    async def until_lasting(self) -> str:
        """Returns why a job at work must stop."""
        while True:
            await self._changed.until(lambda: self.why(is_at_work=True))
            await asyncio.sleep(BRIEF_S)
            if why := self.why(is_at_work=True):
                return why

    def _hold(self, dataset: str, seconds: float) -> None:
        self._until[dataset] = now() + seconds
        self._changed.notify()
