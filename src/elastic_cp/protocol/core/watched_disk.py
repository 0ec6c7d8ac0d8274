"""Turns a disk that hangs into one that fails, which the rest of the protocol gets round."""

import errno
import math
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from elastic_cp.protocol.core.ports import Disk
from elastic_cp.protocol.core.tasks import now
from elastic_cp.protocol.core.watchdog import SLOWEST_BYTES_PER_S, OnStep, Overdue, Watchdog

T = TypeVar("T")

FIRST_PATIENCE_S = 60.0
DISTRUST_S = 60.0
"""How long a failed write counts. A disk that is read-only or over its quota still reports free bytes."""


class WatchedDisk:
    """A Disk that refuses all work for as long as some is overdue.

    Work that ends late doubles the patience, since the disk may only be slow. That is taken back once a write
    is so quick that the late ones would now end in time: then the disk had hung.
    """

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._of_writes, self._of_others = Watchdog(FIRST_PATIENCE_S), Watchdog(FIRST_PATIENCE_S)
        self._writing_bytes = 0
        self._late_bytes = 0
        """The most that were being written when a write began that was not quick."""
        self._failed_at = -math.inf

    async def write(self, name: str, data: bytes | memoryview) -> None:
        async def timed() -> None:
            began, at_once = now(), self._writing_bytes
            await self._disk.write(name, data)
            self._judge_pace(now() - began, len(data), at_once)

        try:
            await self._watch(timed, len(data), self._of_writes)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                self._failed_at = now()
            raise
        self._failed_at = -math.inf

    async def read(self, name: str, offset: int = 0, size: int = -1) -> bytes | None:
        return await self._watch(lambda: self._disk.read(name, offset, size))

    async def list(self, folder: str) -> list[str]:
        return await self._watch(lambda: self._disk.list(folder))

    async def delete(self, name: str) -> None:
        await self._watch(lambda: self._disk.delete(name))

    def path(self, name: str) -> str:
        return self._disk.path(name)

    async def free_bytes(self) -> int:
        return 0 if now() - self._failed_at < DISTRUST_S else await self._watch(self._disk.free_bytes)

    def _judge_pace(self, took_s: float, size_bytes: int, at_once_bytes: int) -> None:
        late = self._late_bytes
        if took_s >= FIRST_PATIENCE_S:
            self._late_bytes = max(late, at_once_bytes)
        elif took_s * late <= size_bytes * (FIRST_PATIENCE_S + late / SLOWEST_BYTES_PER_S):
            self._late_bytes = 0
            self._of_writes.relax()

    def _refuse_if_overdue(self) -> None:
        if self._of_writes.overdue() or self._of_others.overdue():
            raise _hung()

    async def _watch(
        self, start: Callable[[], Coroutine[Any, Any, T]], size_bytes: int = 0, by: Watchdog | None = None
    ) -> T:
        async def work(_: OnStep) -> T:
            try:
                return await start()
            finally:
                self._writing_bytes -= size_bytes

        self._refuse_if_overdue()
        self._writing_bytes += size_bytes
        try:
            return await (by or self._of_others).watch(
                work, extra_s=self._writing_bytes / SLOWEST_BYTES_PER_S
            )
        except Overdue:
            raise _hung() from None


def _hung() -> OSError:
    return OSError(errno.EIO, "the disk does not answer")
