"""When vanishing machines leave a dataset with last copies, all jobs wait for its repair.

A thread's priority cannot do that: it gives a copy no part of a link, a disk or a quota of processor time.
"""

import asyncio
import logging
import math

from elastic_cp.protocol.core.tasks import Signal, now

THIRD_COPIES_S = 15.0
FEW_MACHINES = 16
"""Jobs wait for second copies however long those take. Among few machines, where the next two losses may well
take both, they then wait so long for the rest of the repair."""
BRIEF_S = 0.5
"""A repair that takes no longer stops no job that is at work, and is no stall."""

log = logging.getLogger(__name__)


class LastCopies:
    def __init__(self) -> None:
        self._until: dict[str, float] = {}
        """By the dataset's title."""
        self._changed = Signal()

    def note_found(self, dataset: str) -> None:
        log.info("jobs wait, since %s has files on only one machine", dataset)
        self._until[dataset] = math.inf
        self._changed.notify()

    def are_in(self, dataset: str) -> bool:
        return self._until.get(dataset) == math.inf

    def note_copied(self, dataset: str, machines: int) -> None:
        """Each has been tried once. What cannot be copied holds up no job."""
        if self.are_in(dataset):
            self._until[dataset] = now() + THIRD_COPIES_S * (machines <= FEW_MACHINES)
            self._changed.notify()

    def note_repaired(self, dataset: str) -> None:
        self._until.pop(dataset, None)
        self._changed.notify()

    async def give_way(self) -> None:
        while self._until and (left_s := max(self._until.values()) - now()) > 0:
            await self._changed.wait(min(left_s, THIRD_COPIES_S))

    async def until_lasting(self) -> str:
        """Returns why jobs must wait."""
        while True:
            await self._changed.until(lambda: any(map(self.are_in, self._until)))
            await asyncio.sleep(BRIEF_S)
            if names := sorted(filter(self.are_in, self._until)):
                return f"waiting for the repair of {names[0]}, which has files on only one machine"
