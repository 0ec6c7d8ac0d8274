"""A change's saves, which outlast an epoch. Those under way turn to the replica holders of the next.

A refresh does not wait for the disks, so a node saves its files after it has answered for them, and serves
them from memory meanwhile. No dataset names such a file before it is saved.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import TypeAlias

from elastic_cp.model.block import Array
from elastic_cp.protocol.core.ports import Epoch, Refused, Request
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import Scope, Signal
from elastic_cp.protocol.storage.messages import ReplicaHolder

Save: TypeAlias = Callable[[Sequence[ReplicaHolder], int, Scope], Awaitable[Stored]]
"""`Store.save_bytes`, for one file."""


class AwaitSaves(Request[dict[str, Stored]], frozen=True):
    """Answered by name, once every file that the node has begun to save in that epoch is saved."""

    begun_in: Epoch


@dataclass
class _OfJob:
    replica_holders: Sequence[ReplicaHolder]
    copies: int
    copying: Scope = field(default_factory=Scope)
    """It ends when the replica holders change, since one that was given up may never answer."""
    scope: Scope = field(default_factory=Scope)
    saves: dict[Epoch, dict[str, asyncio.Task[Stored]]] = field(default_factory=dict)


class LateSaves:
    def __init__(self) -> None:
        self.unsaved: dict[str, Array] = {}
        self._writing: dict[str, Array] = {}
        self._by_job: dict[str, _OfJob] = {}
        self._freed = Signal()

    def held(self, name: str) -> Array | None:
        return self.unsaved.get(name, self._writing.get(name))

    @contextlib.contextmanager
    def writing(self, name: str) -> Iterator[None]:
        """Other machines may save a file before this one's disk has it. The fit still looks only here."""
        if (data := self.held(name)) is not None:
            self._writing[name] = data
        try:
            yield
        finally:
            self._writing.pop(name, None)

    def follow(self, job: str, replica_holders: Sequence[ReplicaHolder], copies: int) -> None:
        """At the start of each epoch."""
        own = self._by_job.setdefault(job, _OfJob(replica_holders, copies))
        if (own.replica_holders, own.copies) != (replica_holders, copies):
            own.copying.close()
            own.replica_holders, own.copies, own.copying = replica_holders, copies, Scope()

    async def save(self, job: str, save: Save) -> Stored:
        own = self._of(job)

        async def attempt(scope: Scope) -> Stored:
            return await save(own.replica_holders, own.copies, scope)

        while True:
            try:
                return await (scope := own.copying).run(attempt(scope))
            except Refused:
                if scope is own.copying:
                    raise

    async def begin(self, epoch: Epoch, name: str, data: Array, save: Save, most_bytes: int) -> None:
        """Waits only while the unsaved files take over `most_bytes`."""
        own = self._of(epoch.job)

        def let_go(_: object) -> None:
            del self.unsaved[name]
            self._freed.notify()

        self.unsaved[name], saves = data, own.saves.setdefault(epoch, {})
        saves[name] = own.scope.spawn(self.save(epoch.job, save))
        saves[name].add_done_callback(let_go)
        await self._freed.until(lambda: sum(map(len, self.unsaved.values())) <= most_bytes)

    async def await_saves(self, request: AwaitSaves) -> dict[str, Stored]:
        own = self._of(request.begun_in.job)
        saves = list(own.saves.get(request.begun_in, {}).items())
        return {name: await own.scope.outcome(task) for name, task in saves}

    def end(self, job: str) -> None:
        """Gives up what is still on its way, third copies too."""
        if own := self._by_job.pop(job, None):
            own.scope.close()
            own.copying.close()

    def _of(self, job: str) -> _OfJob:
        if job not in self._by_job:
            raise Refused("stale", "its files are no longer being saved")
        return self._by_job[job]
