"""Turns a disk that hangs into one that fails, which the rest of the protocol gets round."""

import asyncio
import errno
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from elastic_cp.protocol.ports import Disk
from elastic_cp.protocol.tasks import now

T = TypeVar("T")

FIRST_PATIENCE_S = 60.0
SLOWEST_BYTES_PER_S = 1e6


class WatchedDisk:
    """A Disk that refuses all work for as long as some is overdue.

    Overdue work that ends after all doubles the patience, so a disk that is only slow gets there in the end.
    """

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._patience_s = FIRST_PATIENCE_S
        self._deadlines: dict[asyncio.Task[Any], float] = {}
        self._writing_bytes = 0

    async def write(self, name: str, data: bytes | memoryview) -> None:
        await self._watch(lambda: self._disk.write(name, data), len(data))

    async def read(self, name: str) -> bytes | None:
        return await self._watch(lambda: self._disk.read(name))

    async def list(self, folder: str) -> list[str]:
        return await self._watch(lambda: self._disk.list(folder))

    async def delete(self, name: str) -> None:
        await self._watch(lambda: self._disk.delete(name))

    def path(self, name: str) -> str:
        return self._disk.path(name)

    def free_bytes(self) -> int:
        self._refuse_if_overdue()
        return self._disk.free_bytes()

    def _refuse_if_overdue(self) -> None:
        if self._deadlines and min(self._deadlines.values()) < now():
            raise _hung()

    async def _watch(self, start: Callable[[], Coroutine[Any, Any, T]], size_bytes: int = 0) -> T:
        self._refuse_if_overdue()
        self._writing_bytes += size_bytes
        patience_s = self._patience_s
        allowed_s = patience_s + self._writing_bytes / SLOWEST_BYTES_PER_S

        def ended(task: "asyncio.Task[T]") -> None:
            self._writing_bytes -= size_bytes
            deadline = self._deadlines.pop(task)
            if not task.cancelled() and not task.exception() and now() > deadline:
                self._patience_s = max(self._patience_s, 2 * patience_s)

        task = asyncio.create_task(start())
        self._deadlines[task] = now() + allowed_s
        task.add_done_callback(ended)
        await asyncio.wait([task], timeout=allowed_s)
        if not task.done():
            raise _hung()
        return task.result()


def _hung() -> OSError:
    return OSError(errno.EIO, "the disk does not answer")
