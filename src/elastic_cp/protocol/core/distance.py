"""The one allowance that a client's waits make for its distance from the cluster.

A wait is stated for a client nearby. Connecting, greeting and asking take a distant one many round trips
more. The quickest answer that it has had tells their length, since no fault makes an answer quicker.
Nodes measure nothing, so their waits stay as stated.
"""

import asyncio
import contextlib
import math
import weakref
from collections.abc import AsyncIterator

TRIPS = 16
"""Enough to connect to two ledger members and the leader, one after another, and to ask each."""
NEAR_S = 0.05
"""The stated waits have room for such round trips."""

_quickest_s = weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, float]()


def measure(loop: asyncio.AbstractEventLoop) -> None:
    """From now on, for the client that this loop serves."""
    _quickest_s.setdefault(loop, math.inf)


def note_answer(took_s: float) -> None:
    if (loop := asyncio.get_running_loop()) in _quickest_s:
        _quickest_s[loop] = min(_quickest_s[loop], took_s)


def allowance_s() -> float:
    trip_s = _quickest_s.get(asyncio.get_running_loop(), math.inf)
    return TRIPS * (trip_s - NEAR_S) if NEAR_S < trip_s < math.inf else 0.0


async def sleep(seconds: float) -> None:
    """With the allowance as it is by then, since a first wait begins before any answer."""
    await asyncio.sleep(seconds)
    if more_s := allowance_s():
        await asyncio.sleep(more_s)


@contextlib.asynccontextmanager
async def timeout(seconds: float | None) -> AsyncIterator[None]:
    """As `asyncio.timeout`, and ends when `sleep` would."""
    loop = asyncio.get_running_loop()
    is_stretched = seconds is not None and loop in _quickest_s
    async with asyncio.timeout(None if is_stretched else seconds) as limit:
        with contextlib.ExitStack() as cleanup:
            if is_stretched:
                timer = loop.call_later(seconds or 0, lambda: limit.reschedule(loop.time() + allowance_s()))
                cleanup.callback(timer.cancel)
            yield
