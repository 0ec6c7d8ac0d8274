"""Turns a disk that hangs into one that fails, which the rest of the protocol gets round."""

import asyncio
import errno
import math
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

import msgspec

from elastic_cp.protocol.core.ports import Disk, Request
from elastic_cp.protocol.core.tasks import now
from elastic_cp.protocol.core.watchdog import SLOWEST_BYTES_PER_S, OnStep, Overdue, Watchdog

T = TypeVar("T")

FIRST_PATIENCE_S = 60.0
DISTRUST_S = 60.0
"""How long a failed write counts. A disk that is read-only or over its quota still reports free bytes."""
SILENT_S = 7.5
"""A disk that has answered nothing for so long is asked for no listing or room, so only one caller waits."""
WAKING_S = 0.25
"""For the answer to come, if it was the process that stood still."""


class DiskWait(msgspec.Struct, frozen=True, array_like=True):
    writing_s: float
    """How long its oldest write has been under way."""
    silent_s: float
    """How long it has answered nothing, although it was asked for a listing or its room."""
    is_hung: bool
    """Whether a write has outlasted the first patience. Only those who have no other way wait longer."""


class GetDiskWait(Request[DiskWait], frozen=True):
    """Answered without the disk, so it tells a slow one from a full link."""

    urgent = True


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
        self._failed_at = self._answered_at = -math.inf
        self._writes: list[tuple[float, int]] = []
        """When each that is under way began, and the bytes that were then being written."""
        self._questions: list[float] = []
        """The same times for listings and the like."""

    async def tell_wait(self, _: GetDiskWait) -> DiskWait:
        time, writes = now(), self._writes
        is_hung = any(time - began >= FIRST_PATIENCE_S + size / SLOWEST_BYTES_PER_S for began, size in writes)
        return DiskWait(time - writes[0][0] if writes else 0.0, self._silent_s(), is_hung)

    async def write(self, name: str, data: bytes | memoryview) -> None:
        async def timed() -> None:
            began, at_once = now(), self._writing_bytes
            self._writes.append((began, at_once))
            try:
                await self._disk.write(name, data)
            finally:
                self._writes.remove((began, at_once))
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

    async def read_extents(self, name: str, extents: Sequence[tuple[int, int]]) -> bytes | memoryview | None:
        return await self._watch(lambda: self._disk.read_extents(name, extents))

    async def list(self, folder: str) -> list[str]:
        return await self._ask(lambda: self._disk.list(folder))

    async def delete(self, name: str) -> None:
        await self._watch(lambda: self._disk.delete(name))

    def path(self, name: str) -> str:
        return self._disk.path(name)

    async def free_bytes(self) -> int:
        return 0 if now() - self._failed_at < DISTRUST_S else await self._ask(self._disk.free_bytes)

    def _silent_s(self) -> float:
        return now() - max(self._questions[0], self._answered_at) if self._questions else 0.0

    async def _ask(self, start: Callable[[], Coroutine[Any, Any, T]]) -> T:
        async def timed() -> T:
            self._questions.append(began := now())
            try:
                return await start()
            finally:
                self._questions.remove(began)

        if self._silent_s() >= SILENT_S:
            await asyncio.sleep(WAKING_S)
            if self._silent_s() >= SILENT_S:
                raise _hung()
        return await self._watch(timed)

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
                self._answered_at = now()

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
