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

from elastic_cp.errors import ElasticError
from elastic_cp.protocol.core import distance

T = TypeVar("T")

Errands = queue.SimpleQueue[Callable[[], object] | None]
"""Users' callbacks. They run on the caller's thread, since the loop could not answer what they ask."""

_CLEANUP_PATIENCE_S = 10.0
_CLOSED = "this Cluster has been closed; open it again, and get its jobs with `job(id)`"
_FORKED = "this Cluster is the parent process's; a forked process must open one of its own"


def _new_loop() -> asyncio.AbstractEventLoop:
    import uvloop  # A gateway's client lacks it.

    class Loop(uvloop.Loop):
        async def getaddrinfo(self, host: Any, port: Any, **hints: int) -> Any:
            """Without libuv's threads. Once they have started, every forked child crashes when it exits."""
            try:
                return socket.getaddrinfo(host, port, **hints | {"flags": socket.AI_NUMERICHOST})
            except socket.gaierror:
                return await asyncio.to_thread(socket.getaddrinfo, host, port, **hints)

    return Loop()


class Bridge:
    """An event loop on a thread of its own, so that it also serves notebooks, which run a loop already."""

    def __init__(self) -> None:
        self._loop = _new_loop()
        distance.measure(self._loop)
        self._thread = threading.Thread(target=self._loop.run_forever, name="elastic-cp", daemon=True)
        self._thread.start()
        self._owner, self._is_closed, self._starting = os.getpid(), False, threading.RLock()
        self._running: set[concurrent.futures.Future[Any]] = set()

    def run(self, work: Coroutine[Any, Any, T], errands: Errands | None = None) -> T:
        """If the caller is interrupted, the work is cancelled and cleans up before the interrupt goes on."""
        ended = threading.Event()

        async def tracked() -> T:
            try:
                return await work
            finally:
                ended.set()

        future = self._start(work, tracked)
        try:
            if errands is not None:
                future.add_done_callback(lambda _: errands.put(None))
                for errand in iter(errands.get, None):
                    errand()
            return future.result()
        except concurrent.futures.CancelledError:
            if self._is_closed:
                raise ElasticError(_CLOSED) from None
            raise
        finally:
            if future.cancel() and not self._is_closed:
                ended.wait(_CLEANUP_PATIENCE_S)

    @contextlib.contextmanager
    def meanwhile(self, work: Coroutine[Any, Any, None]) -> Iterator[None]:
        """Runs `work` until the block ends. Nothing may depend on its outcome."""
        future = self._start(work, lambda: work)
        try:
            yield
        finally:
            future.cancel()

    def begin(self, work: Coroutine[Any, Any, None]) -> None:
        """Runs `work` until it ends, or the bridge closes. Nothing may depend on its outcome."""
        self._start(work, lambda: work)

    def _start(
        self, work: Coroutine[Any, Any, T], wrapped: Callable[[], Coroutine[Any, Any, T]]
    ) -> concurrent.futures.Future[T]:
        if is_ours := os.getpid() == self._owner:
            with self._starting:
                if not self._is_closed:
                    self._running.add(future := asyncio.run_coroutine_threadsafe(wrapped(), self._loop))
                    future.add_done_callback(self._running.discard)
                    return future
        work.close()
        raise ElasticError(_CLOSED if is_ours else _FORKED)

    def close(self, last: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Other threads that are in `run` get an error. `last` runs once none of them can start more work."""
        with self._starting:
            self._is_closed = True
        for future in self._running.copy():
            future.cancel()
        try:
            asyncio.run_coroutine_threadsafe(last(), self._loop).result()
        finally:
            self._loop.call_soon_threadsafe(self._loop.call_soon, self._loop.stop)  # After what it cancelled.
            self._thread.join()
            self._loop.close()
