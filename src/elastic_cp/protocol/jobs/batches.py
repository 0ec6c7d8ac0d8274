"""Requests that all write one key of the ledger go into one transaction, in the order in which they came.

Side by side, each commit would send all the others back to their beginning.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, Generic, TypeVar

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.tasks import first

R = TypeVar("R")
T = TypeVar("T")


class Batches(Generic[R, T]):
    def __init__(self, commit: Callable[[list[R]], Awaitable[Sequence[T | InputError]]]) -> None:
        """`commit` gives each request's outcome, and must be safe to repeat."""
        self._commit, self._turn = commit, asyncio.Lock()
        self._waiting: deque[tuple[R, float, asyncio.Future[T]]] = deque()

    async def outcome(self, request: R, share: float) -> T:
        """It takes that `share` of a transaction."""
        own: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._waiting.append((request, share, own))
        try:
            async with self._turn:
                while not own.done():
                    await self._commit_some()
            return own.result()
        finally:
            own.cancel()

    async def _commit_some(self) -> None:
        """If this is cancelled, the next caller takes them."""
        while self._waiting[0][2].done():
            self._waiting.popleft()
        batch, filled = dict[asyncio.Future[T], R](), 0.0
        for request, share, own in (each for each in self._waiting if not each[2].done()):
            if (filled := filled + share) > 1 and batch:
                break
            batch[own] = request
        # A batch must not be written for clients who have gone.
        gone = asyncio.wait(batch, return_when=asyncio.FIRST_COMPLETED)
        found: Any = await first(self._commit(list(batch.values())), gone)
        for own, its in zip(batch, found, strict=True) if isinstance(found, list) else ():
            if not own.done():
                own.set_exception(its) if isinstance(its, InputError) else own.set_result(its)
