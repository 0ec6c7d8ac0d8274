"""Fetches an export's first files while the last version is still being scored and committed.

They stay in memory. An export takes them only for the very rows and scales that its manifest names, so a
version that is never committed is never seen.
"""

import asyncio
import contextlib

from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.parts import Files, Parts
from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.tasks import abandon
from elastic_cp.protocol.nodes.roll_call import RollCall

MOST_BYTES = 64 << 20
"""Of saved shards. About what one link carries in the 0.4 s before the commit."""
LOOK_EVERY_S = 0.15
LOOK_WHILE_SAVING_S = 0.03


class HeadStart:
    def __init__(self) -> None:
        self._fetching: dict[object, asyncio.Task[Files | None]] = {}
        self._is_late = False
        """The export has begun to fetch for itself."""

    async def run(self, control: Control, job: str) -> None:
        """Until it is cancelled, which should be after the export."""
        seen, self._is_late = None, False
        try:
            while True:
                progress = None
                with contextlib.suppress(LedgerUnavailable):
                    progress = await control.progress(job)
                    if progress and progress.ending and progress.ending != seen:
                        await self._begin(control, job, seen := progress.ending)
                is_near = progress and progress.phase == "save" and not progress.ending
                await asyncio.sleep(LOOK_WHILE_SAVING_S if is_near else LOOK_EVERY_S)
        finally:
            self._drop()

    async def take(self, parts: Parts, shard: int) -> Files | None:
        self._is_late, fetching = True, self._fetching.pop(parts.identity(shard), None)
        return await fetching if fetching else None

    async def _begin(self, control: Control, job: str, ending: m.Ending) -> None:
        self._drop()
        if (layout := (await control.job(job)).layout) is None:
            return
        if len(ending.shards.files) != layout.sharding.count or len(ending.norms) != len(layout.schema.modes):
            return  # The job has been restarted meanwhile.
        parts, room = Parts(control, layout, ending.shards, ending.norms), MOST_BYTES
        inventory, roll_call = await parts.as_recorded(), RollCall(control.alive)
        for shard in sorted(parts.wanted(), key=parts.is_long):
            if (room := room - ending.shards.files[shard].size) < 0 or self._is_late:
                return
            if holders := inventory.of(ending.shards.name(shard)):
                fetching = asyncio.create_task(parts.fetch(shard, holders[0], inventory, roll_call))
                self._fetching[parts.identity(shard)] = fetching

    def _drop(self) -> None:
        while self._fetching:
            abandon(self._fetching.popitem()[1])
