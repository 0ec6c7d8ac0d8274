"""The one allowance that a client's waits make for its distance from the cluster.

A wait is stated for a client nearby, and a distant one adds two round trips. A wait that may begin with
connecting lasts at least for the round trips that this takes. The quickest answer that the client has had
tells their length, since no fault makes an answer quicker.
Nodes measure nothing, so their waits stay as stated.
"""

import asyncio
import contextlib
import math
import weakref
from collections.abc import AsyncIterator

TRIPS = 2
CONNECTING_TRIPS = 12
"""Enough to connect to two ledger members, one after the other, and to ask each."""
NEAR_S = 0.05
"""The stated waits have room for such round trips."""

_quickest_s = weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, float]()


def measure(loop: asyncio.AbstractEventLoop) -> None:
    """From now on, for the client that this loop serves."""
    _quickest_s.setdefault(loop, math.inf)


def is_measured() -> bool:
    """Whether the running loop serves a client."""
    return asyncio.get_running_loop() in _quickest_s


def note_answer(took_s: float) -> None:
    if (loop := asyncio.get_running_loop()) in _quickest_s:
        _quickest_s[loop] = min(_quickest_s[loop], took_s)


def allowance_s(stated_s: float, least_trips: int = CONNECTING_TRIPS) -> float:
    trip_s = _quickest_s.get(asyncio.get_running_loop(), math.inf)
    return max(TRIPS * trip_s, least_trips * trip_s - stated_s) if NEAR_S < trip_s < math.inf else 0.0


async def sleep(seconds: float, least_trips: int = CONNECTING_TRIPS) -> None:
    """With the allowance as it is by then, since a first wait begins before any answer."""
    await asyncio.sleep(seconds)
    if more_s := allowance_s(seconds, least_trips):
        await asyncio.sleep(more_s)


@contextlib.asynccontextmanager
async def timeout(seconds: float | None) -> AsyncIterator[None]:
    """As `asyncio.timeout`, and ends when `sleep` would."""
    loop = asyncio.get_running_loop()
    is_stretched = seconds is not None and loop in _quickest_s
    async with asyncio.timeout(None if is_stretched else seconds) as limit:
        with contextlib.ExitStack() as cleanup:
            if is_stretched:
                stated_s = seconds or 0.0
                timer = loop.call_later(
                    stated_s, lambda: limit.reschedule(loop.time() + allowance_s(stated_s))
                )
                cleanup.callback(timer.cancel)
            yield
