"""Calls to other nodes, repeated until they are answered."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable
from typing import Any, Protocol, TypeVar

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import Host, Refused, Request, Unreachable
from elastic_cp.protocol.core.tasks import now

T = TypeVar("T")

FIRST_RETRY_S = 0.05
LONGEST_RETRY_S = 0.5

log = logging.getLogger(__name__)


class Caller(Protocol):
    """A client's network, or a node's peers."""

    async def call(self, address: str, request: Request[T]) -> T: ...


async def ask(caller: Caller, address: str, request: Request[T], timeout_s: float) -> T | None:
    """One attempt. None if the peer does not answer in time or refuses, unless it refuses the input."""
    try:
        async with asyncio.timeout(timeout_s):
            return await caller.call(address, request)
    except (Unreachable, TimeoutError):
        return None
    except Refused as refusal:
        if refusal.code == "input":
            raise InputError(str(refusal)) from None
        return None


class Peers:
    """A node's view of the network. Calls to the node itself skip the socket and copy nothing."""

    def __init__(self, host: Host, handle: Callable[[Request[Any]], Awaitable[Any]]) -> None:
        self._host = host
        self._handle = handle
        self._failing: dict[object, tuple[str, float]] = {}

    @property
    def silence_s(self) -> float:
        return self._host.network.silence_s

    @silence_s.setter
    def silence_s(self, seconds: float) -> None:
        self._host.network.silence_s = seconds

    async def call(self, address: str, request: Request[T]) -> T:
        """One attempt."""
        if address != self._host.me.address:
            return await self._host.network.call(address, request)
        try:
            reply: T = await self._handle(request)
        except InputError as error:
            raise Refused("input", str(error)) from None
        return reply

    async def insist(self, address: str, request: Request[T], for_s: float = math.inf) -> T:
        """Repeats until there is an answer or a refusal. Giving up on a peer is the coordinator's call.

        `for_s` is for peers that may be outside the view, whose loss would not end the epoch.
        """
        delay_s, until = FIRST_RETRY_S, now() + for_s
        key = object()
        try:
            while True:
                try:
                    return await self.call(address, request)
                except Unreachable as error:
                    if now() > until:
                        raise
                    if key not in self._failing and address not in self.unreachable():
                        log.info("repeating %s: %s", type(request).__name__, error)
                    self._failing[key] = (address, now())
                await asyncio.sleep(delay_s)
                delay_s = min(2 * delay_s, LONGEST_RETRY_S)
        finally:
            self._failing.pop(key, None)

    def unreachable(self) -> tuple[str, ...]:
        """Peers whose calls have failed and have not got through since.

        A repeat that has been out for longer than the network's silence did get through: it is only waiting
        for its answer.
        """
        since = now() - self.silence_s - 2 * LONGEST_RETRY_S
        return tuple(sorted({address for address, failed_at in self._failing.values() if failed_at > since}))
