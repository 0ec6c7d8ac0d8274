"""When vanishing machines leave a dataset with last copies, new epochs of jobs wait for its repair.

A thread's priority cannot do that: it gives a copy no part of a link, a disk or a quota of processor time.
"""

from elastic_cp.protocol.core.tasks import Signal, now

LONGEST_WAIT_S = 15.0
"""From each count that finds any. A large dataset on thin links may need hours."""


class LastCopies:
    def __init__(self) -> None:
        self._until: dict[str, float] = {}
        self._changed = Signal()

    def note_found(self, dataset: str) -> None:
        self._until[dataset] = now() + LONGEST_WAIT_S

    def note_repaired(self, dataset: str) -> None:
        self._until.pop(dataset, None)
        self._changed.notify()

    async def give_way(self) -> None:
        while self._until and (left_s := max(self._until.values()) - now()) > 0:
            await self._changed.wait(left_s)
