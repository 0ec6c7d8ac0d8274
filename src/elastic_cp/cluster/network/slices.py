"""Work on the event loop that comes in bursts, spread over its turns so that heartbeats pass in between."""

import asyncio
import time
from collections import deque
from collections.abc import Callable

SLICE_S = 0.02


class Slices:
    def __init__(self) -> None:
        self._steps: deque[Callable[[], None]] = deque()

    def add(self, step: Callable[[], None]) -> None:
        if not self._steps:
            asyncio.get_running_loop().call_soon(self._run)
        self._steps.append(step)

    def _run(self) -> None:
        until = time.monotonic() + SLICE_S
        try:
            while self._steps and time.monotonic() < until:
                self._steps.popleft()()
        finally:
            if self._steps:
                asyncio.get_running_loop().call_soon(self._run)
