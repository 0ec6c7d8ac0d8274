"""Runs the protocol's coroutines for callers that are not asynchronous."""

import asyncio
import concurrent.futures
import contextlib
import threading
from collections.abc import Coroutine, Iterator
from typing import Any, TypeVar

import uvloop

from elastic_cp.errors import ElasticError

T = TypeVar("T")

_CLEANUP_PATIENCE_S = 10.0


class Bridge:
    """An event loop on a thread of its own, so that it also serves notebooks, which run a loop already."""

    def __init__(self) -> None:
        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="elastic-cp", daemon=True)
        self._thread.start()

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        """If the caller is interrupted, the work is cancelled and cleans up before the interrupt goes on."""
        if self._loop.is_closed():
            work.close()
            raise ElasticError("this Cluster has been closed; open it again, and get its jobs with `job(id)`")
        ended = threading.Event()

        async def tracked() -> T:
            try:
                return await work
            finally:
                ended.set()

        future: concurrent.futures.Future[T] = asyncio.run_coroutine_threadsafe(tracked(), self._loop)
        try:
            return future.result()
        finally:
            if future.cancel():
                ended.wait(_CLEANUP_PATIENCE_S)

    @contextlib.contextmanager
    def meanwhile(self, work: Coroutine[Any, Any, None]) -> Iterator[None]:
        """Runs `work` until the block ends. Nothing may depend on its outcome."""
        future = asyncio.run_coroutine_threadsafe(work, self._loop)
        try:
            yield
        finally:
            future.cancel()

    def close(self) -> None:
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
