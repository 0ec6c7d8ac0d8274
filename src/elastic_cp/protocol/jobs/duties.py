"""Keeps a fault in one of the leader's duties, such as one job's repair, from ending the leader.

The next leader would meet the same record, so the whole cluster would stand still.
"""

import logging
import math
from collections.abc import Awaitable, Callable
from typing import TypeVar

T = TypeVar("T")

log = logging.getLogger(__name__)


class Duties:
    def __init__(self) -> None:
        self.troubles: dict[str, str] = {}
        """By duty, for those whose last turn failed."""

    async def turn(self, duty: str, work: Awaitable[T]) -> T | None:
        """None if it fails."""
        try:
            outcome = await work
        except Exception as error:
            if self.troubles.get(duty) != (text := ascii(error)):
                log.exception("%s failed", duty)
            self.troubles[duty] = text
            return None
        self.troubles.pop(duty, None)
        return outcome


class Rota:
    """When one duty is next due for each job or dataset: on a new occasion, or when its last turn said."""

    def __init__(self, duties: Duties, clock: Callable[[], float], again_s: float) -> None:
        """A turn that fails is tried again after `again_s`."""
        self._duties, self._clock, self._again_s = duties, clock, again_s
        self._under_way: set[str] = set()
        self._last: dict[str, tuple[object, float]] = {}

    def is_due(self, key: str, occasion: object) -> bool:
        last, due_at = self._last.get(key, (None, 0.0))
        return key not in self._under_way and (last != occasion or self._clock() >= due_at)

    def rests(self, key: str, occasion: object) -> bool:
        """Whether only a new occasion would make it due."""
        return key not in self._under_way and self._last.get(key) == (occasion, math.inf)

    def make_due(self, key: str) -> None:
        """Also after a turn that is under way, which may have looked too early."""
        self._last.pop(key, None)

    async def turn(self, key: str, occasion: object, duty: str, work: Callable[[], Awaitable[float]]) -> None:
        """The work returns when it is due without a new occasion."""
        self._under_way.add(key)
        self._last[key] = occasion, 0.0
        wait_s = await self._duties.turn(duty, work())
        self._under_way.discard(key)
        if key in self._last:
            self._last[key] = occasion, self._clock() + (self._again_s if wait_s is None else wait_s)
