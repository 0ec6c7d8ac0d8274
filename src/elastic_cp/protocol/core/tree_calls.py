"""Calls down the tree. Those made together travel together, and so do their replies, or their sum.

The tree is only a shortcut. Whatever fails to get through on it is sent again directly, which every request
allows, so a lost node is still the coordinator's to give up. A link that fails is reported as a cut, and is
not tried again until a greeting gets through.

A sum names the calls that it answers, and comes whole or not at all. Only the others are sent again, so going
around a node counts nothing twice.
"""

import asyncio
import contextlib
import functools
import itertools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeAlias, TypeVar

import numpy as np
from msgspec.structs import astuple

from elastic_cp.protocol.core import codec, distance
from elastic_cp.protocol.core.peers import Caller, Peers, ask
from elastic_cp.protocol.core.ports import Member, Refused, Request, Unreachable
from elastic_cp.protocol.core.stored_format import pack, unpack
from elastic_cp.protocol.core.tasks import Scope, abandon, every, first, now
from elastic_cp.protocol.core.tree import Tree

T = TypeVar("T")
Path: TypeAlias = tuple[str, ...]
Encoded: TypeAlias = tuple[str, bytes]
"""A request, with its kind."""
Call: TypeAlias = tuple[Path, Encoded]
Replies: TypeAlias = list[bytes | None]
"""One for each call: encoded, or ADDED to an earlier one, or None if there is none."""

ADDED = b""
LINGER_S, LINGER_SHARE = 0.02, 0.25
"""An early reply waits for others this long, or this share of the time that it took."""


class Forward(Request[np.ndarray], frozen=True):
    """Asks a node to make calls. Answered when all are, or one has failed, with the replies not yet sent.

    Both ways are packed: what the calls of one phase have in common then travels once.
    """

    prompt = True
    calls: np.ndarray
    """The distinct requests; and for each call the way on from the callee, and its request's position."""
    adding: bool
    sender: tuple[str, str] | None
    """Its address and its name for these calls, if it wants replies as they come."""


class Replied(Request[None], frozen=True):
    prompt = True
    name: str
    replies: np.ndarray


class Forwarder:
    def __init__(self, me: Member, peers: Peers) -> None:
        self.peers, self.me = peers, me
        self._numbers = itertools.count()
        self._listeners: dict[str, Callable[[Replies], None]] = {}

    async def pass_down(
        self, calls: Sequence[Call], *, adding: bool = False, early: Callable[[Replies], None] | None = None
    ) -> Replies:
        """For calls whose paths begin alike."""
        positions: dict[Encoded, int] = {}
        onward = [(path[1:] or path, positions.setdefault(body, len(positions))) for path, body in calls]
        name = f"{self.me.incarnation} {next(self._numbers)}"
        bundle = Forward(pack((list(positions), onward)), adding, early and (self.me.address, name))
        if early:
            self._listeners[name] = early
        try:
            return unpack(await self.peers.call_or_avoid(calls[0][0][0], bundle), Replies)
        except (Unreachable, Refused):
            return [None] * len(calls)
        finally:
            self._listeners.pop(name, None)

    async def replied(self, request: Replied) -> None:
        if listener := self._listeners.get(request.name):
            listener(unpack(request.replies, Replies))

    async def forward(self, bundle: Forward) -> np.ndarray:
        """Ends at the first call that fails, since the others may be waiting for that one's work."""
        bodies, calls = unpack(bundle.calls, tuple[list[Encoded], list[tuple[Path, int]]])
        request = functools.cache(lambda at: codec.loads(bodies[at][1], Request.kinds[bodies[at][0]]))
        unsent: Replies = [None] * len(calls)
        began, missing = now(), set(range(len(calls)))
        arrived, ended = asyncio.Event(), asyncio.Event()

        def settle(indices: list[int], replies: Replies) -> None:
            for index, reply in zip(indices, replies, strict=True):
                if reply is not None:
                    unsent[index] = reply
                    missing.discard(index)
            arrived.set()

        async def call(indices: list[int]) -> None:
            (path, at), take = calls[indices[0]], functools.partial(settle, indices)
            with contextlib.suppress(Exception):  # Sent again directly, a request shows its caller the error.
                if len(path) == 1:
                    take([codec.dumps(await self.peers.call_or_avoid(path[0], request(at)))])
                else:
                    below = [(calls[index][0], bodies[calls[index][1]]) for index in indices]
                    take(await self.pass_down(below, adding=bundle.adding, early=bundle.sender and take))
            if not missing or not missing.isdisjoint(indices):
                ended.set()

        async def send_early(address: str, name: str) -> None:
            with contextlib.suppress(Unreachable, Refused):
                while await arrived.wait():
                    await asyncio.sleep(max(LINGER_S, LINGER_SHARE * (now() - began)))
                    arrived.clear()
                    await self.peers.call(address, Replied(name, pack(sent := list(unsent))))
                    unsent[:] = [None if old else reply for old, reply in zip(sent, unsent, strict=True)]

        groups = _grouped([path[0] if len(path) > 1 else None for path, _ in calls])
        tasks = [asyncio.create_task(call(indices)) for indices in groups]
        tasks += [asyncio.create_task(send_early(*bundle.sender))] if bundle.sender else []
        try:
            await ended.wait()
        finally:
            for task in tasks:
                abandon(task)
        return pack(_added(request(0), unsent) if bundle.adding else unsent)


class Downward:
    """The leader's way to call the nodes of one tree."""

    def __init__(self, forwarder: Forwarder, tree: Tree) -> None:
        self.tree, self.leader = tree, forwarder.me
        self._forwarder, self._peers = forwarder, forwarder.peers
        self._speakers = set(tree.parents.values()) - {forwarder.me.address}
        self._path = functools.cache(functools.partial(tree.path, forwarder.me.address))
        self._unsent: dict[str, list[tuple[Path, Request[Any], asyncio.Future[bytes | None]]]] = {}
        self._sending = Scope()

    async def call(self, address: str, request: Request[T]) -> T:
        """One attempt."""
        return await self._call(address, request, self._peers.call)

    async def insist(self, address: str, request: Request[T]) -> T:
        """It travels with the calls of the same moment, and waits for none of their replies."""
        return await self._call(address, request, self._peers.insist)

    async def all(self, calls: Sequence[tuple[str, Request[T]]], *, adding: bool = False) -> list[T]:
        """Insists on each. The replies, in order; or with `adding` a few sums, which hold each reply once."""
        paths, replies = [self._path(address) for address, _ in calls], dict[int, T]()

        async def directly(index: int) -> None:
            replies[index] = await self._peers.insist(*calls[index])

        async def through(indices: list[int]) -> None:
            encoded = _encoded([(paths[index], calls[index][1]) for index in indices])
            found = dict(zip(indices, await self._forwarder.pass_down(encoded, adding=adding), strict=True))
            for index, got in found.items():
                if got:
                    replies[index] = codec.loads(got, calls[index][1].reply_type)
            await every(directly(index) for index, got in found.items() if got is None)

        await self._by_groups(paths, through, directly)
        return [replies[index] for index in sorted(replies)]

    async def enter_all(
        self, addresses: Sequence[str], request: Request[T], into: dict[int, T | None]
    ) -> None:
        """Asks each once, with one task a group. Outcomes are entered by position as they come."""
        paths, body = list(map(self._path, addresses)), (type(request).__name__, codec.dumps(request))

        async def directly(index: int) -> None:
            into[index] = await ask(self._peers, addresses[index], request, None)

        async def through(indices: list[int]) -> None:
            def settle(found: Replies) -> None:
                for index, got in zip(indices, found, strict=True):
                    if got:
                        into[index] = codec.loads(got, request.reply_type)

            settle(await self._forwarder.pass_down([(paths[at], body) for at in indices], early=settle))
            await every(directly(index) for index in indices if index not in into)

        await self._by_groups(paths, through, directly)

    async def _by_groups(
        self,
        paths: Sequence[Path],
        through: Callable[[list[int]], Awaitable[None]],
        directly: Callable[[int], Awaitable[None]],
    ) -> None:
        hops = [path[0] if path[0] in self._speakers else None for path in paths]
        await every(through(group) if hops[group[0]] else directly(group[0]) for group in _grouped(hops))

    async def _call(
        self, address: str, request: Request[T], directly: Callable[[str, Request[T]], Awaitable[T]]
    ) -> T:
        path = self._path(address)
        if path[0] in self._speakers:
            if path[0] not in self._unsent:
                self._sending.spawn(self._send(path[0]))
            answer = asyncio.get_running_loop().create_future()
            self._unsent.setdefault(path[0], []).append((path, request, answer))
            if encoded := await answer:
                reply: T = codec.loads(encoded, request.reply_type)
                return reply
        return await directly(address, request)

    async def _send(self, hop: str) -> None:
        paths, requests, answers = zip(*self._unsent.pop(hop), strict=True)

        def settle(replies: Replies) -> None:
            for answer, reply in zip(answers, replies, strict=True):
                if reply is not None and not answer.done():
                    answer.set_result(reply)

        async def send() -> None:
            calls = _encoded(list(zip(paths, requests, strict=True)))
            settle(await self._forwarder.pass_down(calls, early=settle))

        try:
            await first(send(), asyncio.wait(answers))
        finally:
            settle([b""] * len(answers))  # Their callers go directly.


async def outcomes(
    caller: Caller, addresses: Sequence[str], request: Request[T], timeout_s: float
) -> dict[int, T | None]:
    """As `ask` for each, by position. Those that have neither answered nor failed in time are left out."""
    found = dict[int, T | None]()

    async def enter(index: int) -> None:
        found[index] = await ask(caller, addresses[index], request, None)

    with contextlib.suppress(TimeoutError):
        async with distance.timeout(timeout_s):
            if isinstance(caller, Downward):
                await caller.enter_all(addresses, request, found)
            else:
                await every(map(enter, range(len(addresses))))
    return found


async def ask_each(
    caller: Caller, nodes: Sequence[Member], request: Request[T], timeout_s: float
) -> list[T | None]:
    """As `ask` for each."""
    found = await outcomes(caller, [node.address for node in nodes], request, timeout_s)
    return list(map(found.get, range(len(nodes))))


def _grouped(hops: Sequence[str | None]) -> list[list[int]]:
    """The positions of each hop. One of None is a group by itself."""
    groups = defaultdict(list)
    for index, hop in enumerate(hops):
        groups[hop or index].append(index)
    return list(groups.values())


def _encoded(calls: Sequence[tuple[Path, Request[Any]]]) -> list[Call]:
    """Requests that were made of the same objects are encoded once."""
    keys = [(type(request), *map(id, astuple(request))) for _, request in calls]
    distinct = {key: request for key, (_, request) in zip(keys, calls, strict=True)}
    bodies = {key: (type(request).__name__, codec.dumps(request)) for key, request in distinct.items()}
    return [(path, bodies[key]) for key, (path, _) in zip(keys, calls, strict=True)]


def _added(request: Request[Any], replies: Replies) -> Replies:
    terms = [codec.loads(reply, request.reply_type) for reply in replies if reply]
    total = iter([codec.dumps(request.add(terms))] if terms else [])
    return [reply and next(total, ADDED) for reply in replies]
