"""How long a client has waited without progress. Time for which it was itself suspended does not count."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Never, TypeVar

from elastic_cp.errors import Stalled
from elastic_cp.protocol.core import distance
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.registry import STALLED_AFTER_S, Explain
from elastic_cp.protocol.core.tasks import first, now

T = TypeVar("T")

_TICK_S = 0.25
_LONGEST_TICK_S = 1.0
_ASK_WHY_EVERY_S = 1.5


class Patience:
    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._awake_s = self._moved_at = 0.0

    @property
    def waited_s(self) -> float:
        return self._awake_s - self._moved_at

    @property
    def has_run_out(self) -> bool:
        return self.waited_s >= self._timeout_s

    def moved(self) -> None:
        self._moved_at = self._awake_s

    async def count(self) -> Never:
        """Time passes only while this runs."""
        while True:
            began = now()
            await asyncio.sleep(_TICK_S)
            self._awake_s += min(now() - began, _LONGEST_TICK_S)

    async def during(self, work: Awaitable[T]) -> T:
        return await first(work, self.count())

    async def within(self, call: Callable[[], Awaitable[T]], explain: Explain) -> T:
        """As `with_ledger`, but it counts, and does not wait for an attempt's end once it has run out."""
        why: list[str] = []

        async def keep_asking_why() -> Never:
            """Beforehand, since a silent host takes seconds to be sure of."""
            while True:
                await asyncio.sleep(_ASK_WHY_EVERY_S)
                why[:] = await explain()

        def least_s() -> float:
            return STALLED_AFTER_S + distance.allowance_s(STALLED_AFTER_S)

        async def run_out() -> Never:
            while not (self.has_run_out and self.waited_s >= least_s()):
                await asyncio.sleep(_TICK_S)
            raise Stalled("\n  ".join(["no answer from the ledger", *why]))

        return await self.during(first(self.with_ledger(call), run_out(), keep_asking_why()))

    async def with_ledger(self, call: Callable[[], Awaitable[T]]) -> T:
        """Repeats `call` while the ledger is away."""
        while True:
            try:
                return await call()
            except LedgerUnavailable as error:
                if self.has_run_out:
                    raise Stalled(str(error)) from None
            await asyncio.sleep(_TICK_S)
