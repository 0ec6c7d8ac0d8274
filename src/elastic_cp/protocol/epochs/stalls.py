"""When a stalled job is worth another epoch.

An epoch costs a write to the ledger, and may read all the input again. So a job that waits for a node, a
file or room watches for it, and one whose obstacle cannot be watched tries again ever more rarely.

Such a try proves nothing until it gets further than the last. Until then a job that keeps meeting an obstacle
goes on showing it, or each try would restart the clock of whoever waits for the stall to end.
"""

import asyncio
import math
from collections.abc import Awaitable

from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.tasks import first
from elastic_cp.protocol.epochs import fallbacks
from elastic_cp.protocol.epochs.view import Hindrance, JobWriter, Stall, View
from elastic_cp.protocol.storage.inventory import Inventory

LOOK_EVERY_S = 4.5
"""With the next epoch's start, a stall then clears within the promised 5 s."""
FIRST_RETRY_S = 5.0
LONGEST_RETRY_S = 60.0
LEAST_DOUBT_S = 3.0


class AwaitingHolders(Stall):
    def __init__(self, loss: str, left_s: float) -> None:
        super().__init__(loss)
        self.left_s = left_s


class Stalls:
    def __init__(self, writer: JobWriter) -> None:
        self._writer = writer
        self._retry_s = FIRST_RETRY_S
        self._reached: object = None
        """How far the job had come when it was last hindered."""
        self._reason = ""
        self._tried_at = self._doubted_for_s = 0.0
        """Of the latest try, by the job's own time."""
        self._room_bytes = math.inf
        self._free_bytes: fallbacks.Room = {}
        """When the latest try began."""

    def _tried_for_s(self) -> float:
        return self._writer.seconds() + self._writer.held_up_s()

    def note(self, reason: str, room_bytes: float = math.inf) -> None:
        """A try has been hindered. If by full disks, `room_bytes` is what two machines had left."""
        reached, time = _reached(self._writer.record), self._tried_for_s()
        if reached == self._reached:
            self._doubted_for_s = LEAST_DOUBT_S + 2 * (time - self._tried_at)
        else:
            self._retry_s, self._doubted_for_s = FIRST_RETRY_S, 0.0
        self._reached, self._reason, self._tried_at, self._room_bytes = reached, reason, time, room_bytes

    def expected(self, view: View) -> str | None:
        """The obstacle that the try in this view is likely to meet again."""
        if (
            not self._doubted_for_s
            or _reached(self._writer.record) != self._reached
            or self._tried_for_s() - self._tried_at >= self._doubted_for_s
        ):
            return None
        free = _free_at_first(view)
        if self._room_bytes == math.inf:
            return None if _has_any_grown(free, self._free_bytes) else self._reason
        return (
            None if fallbacks.has_grown(fallbacks.on_two_machines(free), self._room_bytes) else self._reason
        )

    async def wait_out(self, stall: Stall, view: View) -> None:
        """`view` is the one that met the stall."""
        members = view.cluster.members
        causes: list[Awaitable[None]] = [members.changed.until(lambda: members.generation != view.generation)]
        if view.opened:  # Otherwise there were too few nodes, and no file would help.
            causes.append(self._until_a_disk_is_back(view))
        if isinstance(stall, AwaitingHolders):
            causes.append(asyncio.sleep(stall.left_s))
        if not isinstance(stall, Hindrance):
            self._reached = None
        else:
            # A mended obstacle shows until the doubt is over, unless it is one of room.
            doubt_s = self._doubted_for_s if self._room_bytes == math.inf else 0.0
            causes.append(asyncio.sleep(max(FIRST_RETRY_S, min(self._retry_s, LONGEST_RETRY_S - doubt_s))))
            self._free_bytes = _free_at_first(view)
            causes.append(_until_room_appears(view, on_any=self._room_bytes == math.inf))
            causes += [stall.sign()] if stall.sign else []
            self._retry_s = min(2 * self._retry_s, LONGEST_RETRY_S)
        await first(*causes)
        self._tried_at = self._tried_for_s()

    async def _until_a_disk_is_back(self, view: View) -> None:
        await _until_a_copy_appears(view)
        self._doubted_for_s = 0.0


def _has_any_grown(room: fallbacks.Room, before: fallbacks.Room) -> bool:
    return any(fallbacks.has_grown(free, before.get(node, math.inf)) for node, free in room.items())


def _free_at_first(view: View) -> fallbacks.Room:
    return {node: opened.free_bytes for node, opened in view.opened.items()}


def _reached(record: JobRecord) -> object:
    """Changes with every piece of work that the ledger keeps."""
    searched = [(found.standings.generations, found.standings.done) for found in record.searches.values()]
    return record.layout is None, searched, record.version


async def _until_room_appears(view: View, *, on_any: bool) -> None:
    """Files need it on two machines, and spills on their own."""
    least, least_by_node = math.inf, _free_at_first(view)
    while True:
        room = fallbacks.on_two_machines(by_node := await fallbacks.measure(view.down, view.cluster.members))
        if fallbacks.has_grown(room, least) or (on_any and _has_any_grown(by_node, least_by_node)):
            return
        least = min(least, room)
        least_by_node = {node: min(free, least_by_node.get(node, free)) for node, free in by_node.items()}
        await asyncio.sleep(LOOK_EVERY_S)


async def _until_a_copy_appears(view: View) -> None:
    """A disk can come back under a node that never stopped, and a repair can move a file within reach."""
    members = view.cluster.members
    absent = [name for name, holders in view.inventory.holders.items() if not holders]  # Of a dataset.
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        if (await view.take_inventory()).adds_to(view.inventory):
            return
        found = await Inventory.for_files(view.down, members.alive(), absent, 2 * members.patience_s)
        if any(map(found.of, absent)):
            return
