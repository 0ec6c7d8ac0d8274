"""Runs the protocol's coroutines for callers that are not asynchronous."""

import asyncio
import concurrent.futures
import contextlib
import os
import queue
import socket
import threading
from collections.abc import Callable, Coroutine, Iterator
from typing import Any, TypeVar

import uvloop

from elastic_cp.errors import ElasticError

T = TypeVar("T")

Errands = queue.SimpleQueue[Callable[[], object] | None]
"""Users' callbacks. They run on the caller's thread, since the loop could not answer what they ask."""

_CLEANUP_PATIENCE_S = 10.0


class _Loop(uvloop.Loop):
    async def getaddrinfo(self, host: Any, port: Any, **hints: int) -> Any:
        """Without libuv's threads. Once they have started, every forked child crashes when it exits."""
        try:
            return socket.getaddrinfo(host, port, **hints | {"flags": socket.AI_NUMERICHOST})
        except socket.gaierror:
            return await asyncio.to_thread(socket.getaddrinfo, host, port, **hints)


class Bridge:
    """An event loop on a thread of its own, so that it also serves notebooks, which run a loop already."""

    def __init__(self) -> None:
        self._loop = _Loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="elastic-cp", daemon=True)
        self._thread.start()
        self._owner = os.getpid()

    def run(self, work: Coroutine[Any, Any, T], errands: Errands | None = None) -> T:
        """If the caller is interrupted, the work is cancelled and cleans up before the interrupt goes on."""
        self._check_usable(work)
        ended = threading.Event()

        async def tracked() -> T:
            try:
                return await work
            finally:
                ended.set()

        future: concurrent.futures.Future[T] = asyncio.run_coroutine_threadsafe(tracked(), self._loop)
        try:
            if errands is not None:
                future.add_done_callback(lambda _: errands.put(None))
                for errand in iter(errands.get, None):
                    errand()
            return future.result()
        finally:
            if future.cancel():
                ended.wait(_CLEANUP_PATIENCE_S)

    @contextlib.contextmanager
    def meanwhile(self, work: Coroutine[Any, Any, None]) -> Iterator[None]:
        """Runs `work` until the block ends. Nothing may depend on its outcome."""
        self._check_usable(work)
        future = asyncio.run_coroutine_threadsafe(work, self._loop)
        try:
            yield
        finally:
            future.cancel()

    def _check_usable(self, work: Coroutine[Any, Any, Any]) -> None:
        if os.getpid() != self._owner:
            complaint = "this Cluster is the parent process's; a forked process must open one of its own"
        elif self._loop.is_closed():
            complaint = "this Cluster has been closed; open it again, and get its jobs with `job(id)`"
        else:
            return
        work.close()
        raise ElasticError(complaint)

    def close(self) -> None:
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
