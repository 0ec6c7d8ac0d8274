"""Calls down the tree. Those that are made together travel together, and so do their replies.

The tree is only a shortcut. Whatever fails to get through on it is sent again directly, which every request
allows, so a lost node is still the coordinator's to give up. A link that fails is reported as a cut, and is
not tried again until a greeting gets through.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any, TypeAlias, TypeVar

import numpy as np

from elastic_cp.protocol.core import codec, packing
from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Member, Refused, Request, Unreachable
from elastic_cp.protocol.core.tasks import abandon, now
from elastic_cp.protocol.core.tree import Tree

T = TypeVar("T")
Path: TypeAlias = tuple[str, ...]
Batch: TypeAlias = object | None
"""Calls with the same one are answered together. With None, a call waits for no other's reply."""
Replies: TypeAlias = dict[int, np.ndarray]
"""Encoded, by the number of the call."""

LINGER_S, LINGER_SHARE = 0.02, 0.25
"""An early reply waits for others this long, or this share of the time that it took."""


class Forward(Request[Replies], frozen=True):
    """Asks a node to make calls. Answered when all are, or one has failed, with the replies not yet sent."""

    requests: tuple[tuple[str, np.ndarray], ...]
    """Each one's kind, and its encoding."""
    calls: tuple[tuple[int, Path, int], ...]
    """A number, the way on from the callee, and the position of the request."""
    sender: tuple[str, str] | None
    """Its address and incarnation, if it wants replies as they come."""


class Replied(Request[None], frozen=True):
    incarnation: str
    replies: Replies


@dataclass
class _Call:
    number: int
    path: Path
    request: Request[Any]
    reply: "asyncio.Future[np.ndarray | None]"


class Forwarder:
    def __init__(self, me: Member, peers: Peers) -> None:
        self.peers, self.me = peers, me
        self._numbers = itertools.count()
        self._waiting: dict[int, _Call] = {}
        self._unsent: dict[tuple[str, Batch], list[_Call]] = {}
        self._sending: set[asyncio.Task[None]] = set()

    async def pass_down(self, path: Path, request: Request[Any], batch: Batch) -> np.ndarray | None:
        """The encoded reply, or None if it did not get through."""
        call = _Call(next(self._numbers), path[1:], request, asyncio.get_running_loop().create_future())
        if (path[0], batch) not in self._unsent:
            self._sending.add(task := asyncio.create_task(self._send(path[0], batch)))
            task.add_done_callback(self._sending.discard)
        self._unsent.setdefault((path[0], batch), []).append(call)
        self._waiting[call.number] = call
        try:
            return await call.reply
        finally:
            del self._waiting[call.number]

    async def replied(self, request: Replied) -> None:
        if request.incarnation == self.me.incarnation:
            self._settle(request.replies)

    async def forward(self, bundle: Forward) -> Replies:
        """Ends at the first call that fails, since the others may be waiting for that one's work."""
        requests = [codec.loads(body.data, Request.kinds[kind]) for kind, body in bundle.requests]
        began, replies, left = now(), {}, len(bundle.calls)
        arrived, ended, batch = asyncio.Event(), asyncio.Event(), None if bundle.sender else object()

        async def call(number: int, path: Path, position: int) -> None:
            nonlocal left
            try:
                if (reply := await self._reach(path, requests[position], batch)) is not None:
                    replies[number], left = reply, left - 1
                    arrived.set()
                    if left:
                        return
            except Exception:  # Sent again directly, the request shows its caller the error.
                pass
            ended.set()

        async def send_early(address: str, incarnation: str) -> None:
            with contextlib.suppress(Unreachable, Refused):
                while await arrived.wait():
                    await asyncio.sleep(max(LINGER_S, LINGER_SHARE * (now() - began)))
                    arrived.clear()
                    await self.peers.call(address, Replied(incarnation, sent := dict(replies)))
                    for number in sent:
                        del replies[number]

        tasks = [asyncio.create_task(call(*each)) for each in bundle.calls]
        tasks += [asyncio.create_task(send_early(*bundle.sender))] if bundle.sender else []
        try:
            await ended.wait()
        finally:
            for task in tasks:
                abandon(task)
        return replies

    async def _reach(self, path: Path, request: Request[Any], batch: Batch) -> np.ndarray | None:
        if len(path) > 1:
            return await self.pass_down(path, request, batch)
        return packing.as_array(codec.dumps(await self.peers.call_or_avoid(path[0], request)))

    async def _send(self, hop: str, batch: Batch) -> None:
        calls = self._unsent.pop((hop, batch))
        distinct = {id(call.request): call.request for call in calls}
        positions = {key: position for position, key in enumerate(distinct)}
        answer: asyncio.Future[Replies] | None = None
        try:
            bundle = Forward(
                tuple(
                    (type(each).__name__, packing.as_array(codec.dumps(each))) for each in distinct.values()
                ),
                tuple((call.number, call.path or (hop,), positions[id(call.request)]) for call in calls),
                (self.me.address, self.me.incarnation) if batch is None else None,
            )
            answer = asyncio.ensure_future(self.peers.call_or_avoid(hop, bundle))
            wanted = asyncio.ensure_future(asyncio.wait([call.reply for call in calls]))
            await asyncio.wait([answer, wanted], return_when=asyncio.FIRST_COMPLETED)
            if answer.done() and not answer.exception():
                self._settle(answer.result())
        finally:
            if answer:
                abandon(answer)
            for call in calls:
                if not call.reply.done():
                    call.reply.set_result(None)

    def _settle(self, replies: Replies) -> None:
        for number, reply in replies.items():
            if (call := self._waiting.get(number)) and not call.reply.done():
                call.reply.set_result(reply)


class Downward:
    """The leader's way to call the nodes of one tree."""

    def __init__(self, forwarder: Forwarder, tree: Tree) -> None:
        self.tree = tree
        self._forwarder = forwarder
        self._speakers = set(tree.parents.values()) - {forwarder.me.address}

    async def call(self, address: str, request: Request[T]) -> T:
        """One attempt."""
        return await self._call(address, request, self._forwarder.peers.call, None)

    async def insist(self, address: str, request: Request[T], batch: Batch = None) -> T:
        return await self._call(address, request, self._forwarder.peers.insist, batch)

    async def _call(
        self,
        address: str,
        request: Request[T],
        directly: Callable[[str, Request[T]], Awaitable[T]],
        batch: Batch,
    ) -> T:
        path = self.tree.path(self._forwarder.me.address, address)
        if path[0] in self._speakers:
            encoded = await self._forwarder.pass_down(path, request, batch)
            if encoded is not None:
                reply: T = codec.loads(encoded.data, request.reply_type)
                return reply
        return await directly(address, request)
