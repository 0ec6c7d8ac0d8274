"""Sends items to any node: directly, or by way of a mesh, so that a node talks only to its row and column."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Generic, TypeVar

from elastic_cp.protocol.core.mesh import Mesh
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.session import Session

T = TypeVar("T")

GATHER_S = 0.02
"""Several senders' items arrive in this time. Passed on singly, each would cost more than its bytes do."""


def grouped(items: Iterable[T], address_of: Callable[[T], str]) -> dict[str, list[T]]:
    by_address = defaultdict(list)
    for item in items:
        by_address[address_of(item)].append(item)
    return by_address


class Post(Generic[T]):
    """Every method returns once the items have been taken at their destinations."""

    def __init__(
        self,
        session: Session,
        mesh: Mesh | None,
        destination_of: Callable[[T], str],
        wrap: Callable[[tuple[T, ...]], Request[None]],
        shunned: Iterable[str] = (),
    ) -> None:
        self._session = session
        self._mesh = mesh
        self.shunned = set(shunned)
        """Relays that are slow, or have been late."""
        self._destination_of = destination_of
        self._wrap = wrap
        self._turns: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._gathering: dict[str, tuple[list[T], asyncio.Task[None]]] = {}

    async def send(self, items: Iterable[T]) -> None:
        await every(self._call(address, some) for address, some in self.by_hop(items).items())

    def by_hop(self, items: Iterable[T]) -> dict[str, list[T]]:
        def next_hop(item: T) -> str:
            to = self._destination_of(item)
            return self._mesh.next_hop(self._session.host.me.address, to, self.shunned) if self._mesh else to

        return grouped(items, next_hop)

    def own(self, items: Iterable[T]) -> list[T]:
        return [item for item in items if self._destination_of(item) == self._session.host.me.address]

    async def pass_on(self, items: Iterable[T], messages: list[asyncio.Task[None]] | None = None) -> None:
        """Forwards those that are not this node's own. `messages` gets a task for each destination.

        What arrives for a node within a moment, or while a message to it is under way, goes together. Only
        last hops wait like this, and they wait for no other hop, so the waits form no cycle.
        """
        onward = grouped(items, self._destination_of)
        onward.pop(self._session.host.me.address, None)
        messages = [] if messages is None else messages
        for address, some in onward.items():
            if address not in self._gathering:
                self._gathering[address] = [], self._session.scope.spawn(self._send_gathered(address))
            gathered, message = self._gathering[address]
            gathered += some
            messages.append(message)
        for message in messages:
            await self._session.scope.outcome(message)

    async def _send_gathered(self, address: str) -> None:
        await asyncio.sleep(GATHER_S)
        async with self._turns[address]:
            await self._call(address, self._gathering.pop(address)[0])

    async def _call(self, address: str, items: list[T]) -> None:
        await self._session.peers.insist(address, self._wrap(tuple(items)))
