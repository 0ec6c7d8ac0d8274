"""When a stalled job is worth another epoch.

An epoch costs a write to the ledger, and may read all the input again. So a job that waits for a node or a
file only watches for it, and one whose obstacle cannot be watched tries again ever more rarely.
"""

import asyncio

from elastic_cp.protocol.core.tasks import first
from elastic_cp.protocol.epochs.view import Hindrance, Stall, View

LOOK_EVERY_S = 5.0
FIRST_RETRY_S = 5.0
LONGEST_RETRY_S = 60.0


class Stalls:
    def __init__(self) -> None:
        self._retry_s = FIRST_RETRY_S

    def reset(self) -> None:
        self._retry_s = FIRST_RETRY_S

    async def wait_out(self, stall: Stall, view: View) -> None:
        """`view` is the one that met the stall."""
        members = view.cluster.members
        causes = [members.changed.until(lambda: members.generation != view.generation)]
        if view.opened:  # Otherwise there were too few nodes, and no file would help.
            causes.append(_until_a_copy_appears(view))
        if isinstance(stall, Hindrance):
            causes.append(asyncio.sleep(self._retry_s))
            self._retry_s = min(2 * self._retry_s, LONGEST_RETRY_S)
        await first(*causes)


async def _until_a_copy_appears(view: View) -> None:
    """A disk can come back under a node that never stopped, and a repair can move a file within reach."""
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        if (await view.take_inventory()).adds_to(view.inventory):
            return
