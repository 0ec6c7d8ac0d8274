"""A client's way to the leader.

The ledger names the first leader. While that is late, its candidates are asked who leads. The ledger is
asked again only if they cannot tell, so that a takeover does not bring all clients down on it.
"""

import asyncio
import contextlib
import functools
import math
import random
from collections.abc import Awaitable, Callable, Mapping
from typing import TypeVar

from elastic_cp.errors import ElasticError, InputError
from elastic_cp.protocol.core import distance
from elastic_cp.protocol.core.peers import Greet, ask
from elastic_cp.protocol.core.ports import (
    AskKernel,
    Entry,
    Ledger,
    LedgerUnavailable,
    Network,
    Refused,
    Request,
    Unreachable,
)
from elastic_cp.protocol.core.records import Lease
from elastic_cp.protocol.core.registry import LEASE_KEY, Registry, new_token
from elastic_cp.protocol.core.tasks import first, now
from elastic_cp.protocol.jobs.messages import ReadKey
from elastic_cp.protocol.nodes.busy_cores import Excuses, fair_timeout
from elastic_cp.protocol.nodes.heartbeats import WhoLeads

T = TypeVar("T")

LATE_S = 1.0
"""An answer that is so late makes the client look for another leader, or read the ledger itself."""
REPEAT_S = 0.25
NODES_CANNOT_TELL_S = 2.5
LEASE_KEPT_S = 0.5
PEEK_S = 0.4
LEAST_TIMEOUT_S = 0.75
"""What the leader gets, however much of the time the ledger has taken."""
SILENCE_KEPT_S = 2.0
UNLED_KEPT_S = 5.0
CONNECTED_FOR_S = 100.0
TRIPS_TO_THE_LEADER = 9
"""Three to peek at the lease, four to connect and ask, and two to spare."""


class LeaderLink:
    def __init__(self, network: Network, registry: Registry, ask_kernel: AskKernel) -> None:
        self.lease: Lease | None = None
        self.candidates: tuple[str, ...] = ()
        """The addresses of nodes that would know the next leader."""
        self.node_heard_at = -math.inf
        """When one of them last answered."""
        self._network, self._registry, self._excuses = network, registry, Excuses(ask_kernel)
        self._revision, self._read_at, self._answered_at = 0, -math.inf, -math.inf
        self._doubted_since, self._unled_until = math.inf, -math.inf
        self._peeking = asyncio.Lock()
        self._silence = 0, 0.0
        """The lease's revision when its leader last gave no answer, and until when that counts."""

    @functools.cached_property
    def _random(self) -> random.Random:
        return random.Random(new_token())

    @property
    def is_unled(self) -> bool:
        """Whether it has just been found that no leader can speak for the ledger."""
        return now() < self._unled_until

    @property
    def is_silent(self) -> bool:
        """Whether the leader has just let a whole wait pass, and has not renewed its lease since."""
        return self._revision == self._silence[0] and now() < self._silence[1]

    def note_unled(self) -> None:
        self._unled_until = now() + UNLED_KEPT_S
        self._doubt()

    def note_vouched(self) -> None:
        self._unled_until, self._doubted_since = -math.inf, math.inf

    def timeout(self, seconds: float, spent_s: float = 0.0) -> contextlib.AbstractAsyncContextManager[None]:
        """For work that needs the leader. Its wait for a core, and the client's distance, do not count.

        `spent_s` of the time have just gone by.
        """
        left_s = max(seconds - spent_s, min(seconds, LEAST_TIMEOUT_S))

        def allowance_s() -> float:
            if now() - self._answered_at < CONNECTED_FOR_S:
                return distance.allowance_s(seconds, 0)
            overdue_s = spent_s + left_s - seconds
            return max(0.0, distance.allowance_s(seconds, TRIPS_TO_THE_LEADER) - overdue_s)

        return fair_timeout(left_s, self._is_excused, allowance_s)

    async def until_late(self, failed: asyncio.Event, seconds: float = LATE_S) -> None:
        """Returns when a second way to the answer should be tried too."""
        with contextlib.suppress(TimeoutError):
            async with fair_timeout(seconds, self._is_excused, lambda: distance.allowance_s(seconds, 0)):
                await failed.wait()

    def _is_excused(self, _: float) -> bool:
        leader = self.lease.leader if self.lease else None
        return leader is not None and self._excuses.has_one(leader.address, leader.pid, now())

    async def connect(self) -> None:
        """One quiet attempt, beside whatever the caller does before its first request."""
        with contextlib.suppress(ElasticError):
            async with self._peeking:
                self._note_lease(*await self._registry.peek_lease())
            if self.lease:
                await ask(self._network, self.lease.leader.address, Greet(), LATE_S)

    async def insist(
        self, request: Request[T], failed: asyncio.Event | None = None, *, held_s: float = 0.0
    ) -> T:
        """Repeats the request until a leader answers, which may hold it for `held_s` first.

        `failed` is set once an attempt has failed, or there is no leader to try.
        """
        failed = failed or asyncio.Event()
        while True:
            lease = self.lease
            outcome = await first(
                self._keep_trying(lease, request, failed), self._until_replaced(held_s, failed)
            )
            if outcome is not None:
                return outcome

    async def ask(self, registry: Registry, request: Request[T], timeout_s: float) -> T | None:
        """One attempt at each leader. One that was silent, and has not renewed its lease, is left out."""
        due_at, asked = now() + timeout_s, None
        while True:
            if (
                self.lease is None or self._doubted_since < math.inf
            ) and now() - self._read_at > LEASE_KEPT_S:
                await self._read_lease(registry)
            if self.lease is None or self.lease == asked or self.is_silent:
                return None
            began, asked, was_only_late = now(), self.lease, False
            with contextlib.suppress(TimeoutError):
                async with self.timeout(max(due_at - began, LEAST_TIMEOUT_S)):
                    if (answer := await self._try(asked, request)) is not None:
                        return answer
                was_only_late = self._excuses.hear(asked.leader.address)
            self._doubt()
            if now() - began >= LEAST_TIMEOUT_S and not was_only_late:
                if now() - self._read_at > LEASE_KEPT_S:
                    await self._read_lease(registry)
                if self.lease == asked:
                    self._silence = self._revision, now() + SILENCE_KEPT_S

    async def _try(self, lease: Lease, request: Request[T], *, insists: bool = False) -> T | None:
        try:
            answer = await self._network.call(lease.leader.address, request)
        except Unreachable:
            return None
        except Refused as refusal:
            if refusal.code == "input":
                raise InputError(str(refusal)) from None
            if refusal.code == "internal" and insists:  # A repeat would meet it again.
                raise ElasticError(str(refusal)) from None
            return None
        self._excuses.hear(lease.leader.address)
        self._answered_at = now()
        if not self.is_unled:
            self._doubted_since = math.inf
        return answer

    async def _keep_trying(self, lease: Lease | None, request: Request[T], failed: asyncio.Event) -> T | None:
        if lease is None:
            await asyncio.Future()
        assert lease is not None
        while (answer := await self._try(lease, request, insists=True)) is None:
            self._doubt()
            failed.set()
            await self._pause(REPEAT_S)
        return answer

    async def _until_replaced(self, held_s: float, failed: asyncio.Event) -> None:
        known = self.lease
        if known is not None and self._doubted_since == math.inf:
            await self.until_late(failed, held_s + LATE_S)
        self._doubt()

        async def keep_looking(look: Callable[[], Awaitable[None]], every_s: float) -> None:
            while self.lease == known:
                await look()
                if self.lease == known:
                    await self._pause(every_s)

        async def ask_the_ledger() -> None:
            has_waited = now() - self._doubted_since > NODES_CANNOT_TELL_S
            if (has_waited or not self.candidates) and now() - self._read_at > LEASE_KEPT_S / 2:
                with contextlib.suppress(LedgerUnavailable):
                    await self._read_lease(self._registry)
            if self.lease is None:
                failed.set()

        await first(keep_looking(self._ask_a_node, REPEAT_S), keep_looking(ask_the_ledger, LEASE_KEPT_S))

    async def _ask_a_node(self) -> None:
        """It keeps to one that answers, since each other would cost a connection."""
        if not self.candidates:
            return
        if (
            pulse := await ask(self._network, address := self.candidates[0], WhoLeads(), LEAST_TIMEOUT_S)
        ) is None:
            self.candidates = tuple(each for each in self.candidates if each != address)
            return
        self.node_heard_at = now()
        if pulse.lease and (self.lease is None or pulse.lease.term > self.lease.term):
            self._follow(pulse.lease)

    def learn_candidates(self, addresses: tuple[str, ...]) -> None:
        if set(addresses) != set(self.candidates):
            self.candidates = tuple(self._random.sample(addresses, len(addresses)))

    async def _read_lease(self, registry: Registry) -> None:
        read_at = self._read_at

        async def peek() -> tuple[Lease | None, int]:
            async with self._peeking:
                if self._read_at > read_at:
                    return self.lease, self._revision
                with contextlib.suppress(LedgerUnavailable):
                    if (found := await registry.peek_lease())[0]:
                        self._note_lease(*found)
                        return found
            return await registry.lease()

        async def read_later() -> tuple[Lease | None, int]:
            """A peek waits for one member, which may be paused."""
            await distance.sleep(PEEK_S, 4)
            return await registry.lease()

        self._note_lease(*await first(peek(), read_later()))

    def _note_lease(self, lease: Lease | None, revision: int) -> None:
        self._revision, self._read_at = revision, now()
        self._follow(lease)

    def _follow(self, lease: Lease | None) -> None:
        if lease != self.lease:
            self.lease, self._answered_at = lease, -math.inf
            self.note_vouched()

    def _doubt(self) -> None:
        self._doubted_since = min(self._doubted_since, now())

    async def _pause(self, seconds: float) -> None:
        await asyncio.sleep(seconds * self._random.uniform(0.5, 1.5))


class LedgerThroughLeader:
    """A Ledger whose reads the leader answers, unless it is late."""

    def __init__(self, ledger: Ledger, link: LeaderLink) -> None:
        self._ledger, self._link = ledger, link

    async def read(self, key: str) -> Entry | None:
        if key == LEASE_KEY or self._link.is_unled:
            return await self._ledger.read(key)
        failed = asyncio.Event()

        async def from_the_leader() -> Entry | None:
            value, revision = await self._link.insist(ReadKey(key), failed)
            return Entry(value, revision) if revision else None

        async def from_the_ledger() -> Entry | None:
            if not self._link.is_silent:
                await self._link.until_late(failed)
            return await self._ledger.read(key)

        return await first(from_the_leader(), from_the_ledger())

    async def peek(self, key: str) -> Entry | None:
        return await self._ledger.peek(key)

    async def scan(self, prefix: str) -> dict[str, Entry]:
        return await self._ledger.scan(prefix)

    async def revisions(self, prefix: str) -> dict[str, int]:
        return await self._ledger.revisions(prefix)

    async def swap(self, key: str, revision: int, value: bytes) -> int | None:
        return await self._ledger.swap(key, revision, value)

    async def commit(
        self, expected: Mapping[str, int], values: Mapping[str, bytes | None]
    ) -> dict[str, int] | None:
        return await self._ledger.commit(expected, values)

    async def close(self) -> None:
        await self._ledger.close()
