"""Files that a node saves after it has answered for them, so that a refresh need not wait for the disks.

The node serves such a file from memory meanwhile. No dataset names it before `AwaitSaves` is answered.
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from elastic_cp.model.block import Array
from elastic_cp.protocol.core.ports import Epoch, Refused, Request
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import Scope, Signal


class AwaitSaves(Request[dict[str, Stored]], frozen=True):
    """Answered by name, once every file that the node has begun to save in that epoch is saved."""

    begun_in: Epoch


@dataclass
class _OfEpoch:
    epoch: Epoch
    scope: Scope = field(default_factory=Scope)
    saves: dict[str, asyncio.Task[Stored]] = field(default_factory=dict)


class LateSaves:
    def __init__(self) -> None:
        self.unsaved: dict[str, Array] = {}
        self._by_job: dict[str, _OfEpoch] = {}
        self._freed = Signal()

    async def begin(
        self,
        epoch: Epoch,
        name: str,
        data: Array,
        save: Callable[[Scope], Awaitable[Stored]],
        most_bytes: int,
    ) -> None:
        """Waits only while the unsaved files take over `most_bytes`. The save outlasts the epoch."""
        if epoch.job not in self._by_job or self._by_job[epoch.job].epoch != epoch:
            self.end(epoch.job)
            self._by_job[epoch.job] = _OfEpoch(epoch)
        own = self._by_job[epoch.job]

        async def saved() -> Stored:
            return await save(own.scope)

        def let_go(_: object) -> None:
            del self.unsaved[name]
            self._freed.notify()

        self.unsaved[name], own.saves[name] = data, own.scope.spawn(saved())
        own.saves[name].add_done_callback(let_go)
        await self._freed.until(lambda: sum(map(len, self.unsaved.values())) <= most_bytes)

    async def await_saves(self, request: AwaitSaves) -> dict[str, Stored]:
        own = self._by_job.get(request.begun_in.job)
        if own is None or own.epoch != request.begun_in:
            raise Refused("stale", "its files are no longer being saved")
        return {name: await own.scope.outcome(task) for name, task in own.saves.items()}

    def end(self, job: str) -> None:
        """Gives up what is still on its way, third copies too."""
        if own := self._by_job.pop(job, None):
            own.scope.close()
