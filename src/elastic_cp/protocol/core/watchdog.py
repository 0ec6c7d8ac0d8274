"""Stops waiting for work that cannot be interrupted and may never end, such as a read from a dead disk."""

import asyncio
import math
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any, TypeVar

from elastic_cp.protocol.core.tasks import now

T = TypeVar("T")

SLOWEST_BYTES_PER_S = 1e6
"""For the extra time that a write gets."""
REMEMBERED_PATIENCES = 100
"""A raised patience lapses once it has not been needed for this many times its length."""

OnStep = Callable[[str], None]
"""Work calls it, from any thread, with the name of its next step. Each step gets the whole patience."""


class Overdue(Exception):
    """The message is the name of the step."""


@dataclass
class _Step:
    name: str
    deadline: float


class Watchdog:
    """Overdue work that ends after all doubles the patience, so slow work gets there in the end."""

    def __init__(self, first_patience_s: float) -> None:
        self._first_patience_s = self._raised_s = first_patience_s
        self._needed_at = -math.inf
        self._steps: dict[asyncio.Task[Any], _Step] = {}

    @property
    def patience_s(self) -> float:
        if now() > self._needed_at + REMEMBERED_PATIENCES * self._raised_s:
            self._raised_s = self._first_patience_s
        return self._raised_s

    def relax(self) -> None:
        """The caller has seen that work is quick again."""
        self._raised_s = self._first_patience_s

    def overdue(self) -> list[tuple[str, float]]:
        """The steps that are still under way after their deadlines: their names, and how late they are."""
        time = now()
        return [(step.name, time - step.deadline) for step in self._steps.values() if step.deadline <= time]

    async def watch(
        self,
        start: Callable[[OnStep], Coroutine[Any, Any, T]],
        name: str = "",
        *,
        least_s: float = 0.0,
        extra_s: float = 0.0,
    ) -> T:
        """Raises Overdue if a step outlasts the patience, or `least_s`, by `extra_s`. The work goes on."""
        clock, patience_s = asyncio.get_running_loop().time, max(self.patience_s, least_s)
        step = _Step(name, clock() + patience_s + extra_s)

        def on_step(name: str) -> None:
            late_s = clock() - step.deadline
            if late_s + patience_s > self._first_patience_s:
                self._needed_at = clock()
            if late_s >= 0:
                self._raised_s = max(self._raised_s, 2 * patience_s)
            step.name, step.deadline = name, clock() + patience_s + extra_s

        def ended(task: "asyncio.Task[T]") -> None:
            del self._steps[task]
            if not task.cancelled() and not task.exception():
                on_step(name)

        task = asyncio.create_task(start(on_step))
        self._steps[task] = step
        task.add_done_callback(ended)
        while not task.done():
            if (left_s := step.deadline - clock()) <= 0:
                raise Overdue(step.name)
            await asyncio.wait([task], timeout=left_s)
        return task.result()
