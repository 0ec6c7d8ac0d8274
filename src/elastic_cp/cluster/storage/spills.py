"""Files for what does not fit in a node's memory.

They hold users' labels, and have no names, so the system removes them when they are closed or the node ends.
"""

import errno
import functools
import os
import queue
import tempfile
import threading
import weakref
from collections.abc import Callable
from concurrent import futures
from pathlib import Path
from typing import IO, TypeVar

from elastic_cp.cluster.storage import reserve
from elastic_cp.model.block import Array
from elastic_cp.protocol.core.watched_disk import FIRST_PATIENCE_S

T = TypeVar("T")

THREADS = 3
LOOKS = 20
"""Patience is counted in so many waits, so that a pause of the whole process uses up only one."""


class _File:
    def __init__(self, file: IO[bytes], disk: "SpillFolder") -> None:
        self._descriptor, self._disk = file.fileno(), disk

    def write(self, offset: int, data: Array) -> None:
        reserve.require_room(Path(self._disk.name), len(data), self._disk.reserve_bytes)
        done = 0
        while done < len(data):
            done += os.pwrite(self._descriptor, data.data[done:], offset + done)
            self._disk.steps += 1

    def read(self, offset: int, into: Array) -> None:
        done = 0
        while done < len(into):
            if not (count := os.preadv(self._descriptor, [into.data[done:]], offset + done)):
                raise OSError(errno.EIO, "the file is cut off")
            done += count
            self._disk.steps += 1


class SpillFolder:
    """A SpillDisk. Its threads start with the first spill, and only they wait for the disk."""

    def __init__(self, folder: Path, patience_s: float = FIRST_PATIENCE_S, reserve_bytes: int = 0) -> None:
        self.reserve_bytes = reserve_bytes
        self.name, self.steps, self._patience_s = str(folder), 0, patience_s
        self._waiting: queue.SimpleQueue[Callable[[], object]] = queue.SimpleQueue()
        """Unlike an executor, it may be used by a finalizer."""
        self._unstarted = threading.Semaphore(THREADS)

    def create(self) -> _File:
        opened = tempfile.TemporaryFile(buffering=0, dir=self.name, prefix=".writing-")  # noqa: SIM115
        file = _File(opened, self)
        weakref.finalize(file, self._waiting.put, opened.close).atexit = False
        return file

    def start(self, work: Callable[[], T]) -> Callable[[], T]:
        if self._unstarted.acquire(blocking=False):
            threading.Thread(target=self._serve, name="spill", daemon=True).start()
        future: futures.Future[T] = futures.Future()
        self._waiting.put(functools.partial(_fulfil, future, work))
        return functools.partial(self._result, future)

    def _result(self, future: futures.Future[T]) -> T:
        """A disk that gets anything done is slow, and not hung."""
        looks, steps = 0, self.steps
        while not (future.done() or futures.wait([future], self._patience_s / LOOKS).done):
            looks, steps = looks + 1 if steps == self.steps else 0, self.steps
            if looks >= LOOKS:
                raise OSError(errno.EIO, "the disk does not answer")
        return future.result()

    def _serve(self) -> None:
        while True:
            _fulfil(futures.Future(), self._waiting.get())


def _fulfil(future: futures.Future[T], work: Callable[[], T]) -> None:
    try:
        future.set_result(work())
    except Exception as error:
        future.set_exception(error)
