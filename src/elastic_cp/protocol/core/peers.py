"""Calls to other nodes, and the record of which cannot be reached, which heartbeats report as cuts.

A peer counts as unreachable from a call that fails until a greeting gets through, or the tries end.
A first attempt that was starved on a sound path does not count.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable
from typing import Any, Protocol, TypeVar

from elastic_cp.errors import InputError
from elastic_cp.protocol.core import distance
from elastic_cp.protocol.core.pings import Pings
from elastic_cp.protocol.core.ports import Host, Refused, Request, Unreachable
from elastic_cp.protocol.core.refusals import refusal_of
from elastic_cp.protocol.core.tasks import abandon, now

T = TypeVar("T")

FIRST_RETRY_S = 0.05
LONGEST_RETRY_S = 0.5
CUT_SILENCES = 4
TRIAL_BYTES = 10_000
"""More than a jumbo frame holds."""

log = logging.getLogger(__name__)


class Greet(Request[None], frozen=True):
    """Opens a connection, or keeps it from falling idle."""


class GreetUrgently(Request[None], frozen=True):
    """The same for the connection of urgent requests."""

    urgent = True


class TryPath(Request[bytes], frozen=True):
    """Shows that large packets get through both ways, which a greeting does not."""

    padding: bytes = bytes(TRIAL_BYTES)


class Caller(Protocol):
    """A client's network, or a node's peers."""

    async def call(self, address: str, request: Request[T]) -> T: ...


async def ask(caller: Caller, address: str, request: Request[T], timeout_s: float | None) -> T | None:
    """One attempt. None if the peer does not answer in time or refuses, unless it refuses the input."""
    try:
        async with distance.timeout(timeout_s):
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
        self.pings, self.ask_kernel = Pings(host.ping), host.ask_kernel
        self._failing: dict[object, str] = {}
        self._avoided: dict[str, asyncio.Task[None]] = {}
        self.on_gone: Callable[[], None] = lambda: None
        """Called when a peer that `insist` is trying to reach turns out to have ended."""
        self.on_change: Callable[[], None] = lambda: None
        """Called when `unreachable` changes."""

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
        except Exception as error:
            raise refusal_of(error, type(request).__name__) from None
        return reply

    async def call_or_avoid(self, address: str, request: Request[T]) -> T:
        """One attempt, for a caller that has another way. After a silence, fails at once for a while."""
        if address in self._avoided:
            raise Unreachable(f"{address} did not answer lately")
        return await self.call_or_report(address, request)

    async def call_or_report(self, address: str, request: Request[T]) -> T:
        """One attempt. A silence is reported at once, since each other way may be as long in failing."""
        try:
            return await self.call(address, request)
        except Unreachable as error:
            if not error.gone and address not in self._avoided:
                self._avoided[address] = asyncio.create_task(self._avoid(address, error))
            raise

    async def press(self, address: str, request: Request[T]) -> T:
        """Insists until the leader has had time to judge the cut. For a peer whose loss ends no epoch."""
        return await self.insist(address, request, CUT_SILENCES * self.silence_s)

    async def insist(self, address: str, request: Request[T], for_s: float = math.inf) -> T:
        """Repeats until there is an answer or a refusal. Giving up on a peer is the coordinator's call."""
        delay_s, until = FIRST_RETRY_S, now() + for_s
        key, greeting, was_gone = object(), None, False
        try:
            while True:
                try:
                    return await self.call(address, request)
                except Unreachable as error:
                    if now() > until:
                        raise
                    if key not in self._failing and address not in self.unreachable():
                        log.info("repeating %s: %s", type(request).__name__, error)
                    if greeting is not None or not error.was_starved:
                        self._report(key, address)
                    if error.gone and not was_gone:
                        was_gone = True
                        self.on_gone()
                await asyncio.sleep(delay_s)
                delay_s = min(2 * delay_s, LONGEST_RETRY_S)
                if greeting is None or greeting.done():
                    greeting = asyncio.create_task(self._greet(key, address, delay_s, urgent=request.urgent))
        finally:
            self._take_back(key)
            if greeting is not None:
                abandon(greeting)

    async def _avoid(self, address: str, error: Unreachable) -> None:
        if not error.was_starved:
            self._report(error, address)
        with contextlib.suppress(Unreachable, Refused):
            await self.press(address, TryPath())
        self._take_back(error)
        del self._avoided[address]

    def _report(self, key: object, address: str) -> None:
        is_news, self._failing[key] = address not in self._failing.values(), address
        if is_news:
            self.on_change()

    def _take_back(self, key: object) -> None:
        if (address := self._failing.pop(key, None)) and address not in self._failing.values():
            self.on_change()

    async def _greet(self, key: object, address: str, delay_s: float, *, urgent: bool) -> None:
        """A repeat may rightly wait long for its answer. A greeting after it shows that it got through.

        It is repeated too, or one that is lost would leave a sound path reported for all of that wait.
        """
        greeting: Request[Any] = GreetUrgently() if urgent else TryPath()
        with contextlib.suppress(Refused):
            while key in self._failing:
                try:
                    await self.call(address, greeting)
                    self._take_back(key)
                except Unreachable:
                    await asyncio.sleep(delay_s)
                    delay_s = min(2 * delay_s, LONGEST_RETRY_S)

    def unreachable(self) -> tuple[str, ...]:
        """Peers whose calls have failed and have not got through since."""
        return tuple(sorted(set(self._failing.values())))
