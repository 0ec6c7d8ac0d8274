"""Calls over TCP: the answering side. Each request runs in its own task, whatever becomes of its caller."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

from elastic_cp.cluster.network import sockets
from elastic_cp.cluster.network.connection import Connection
from elastic_cp.cluster.network.frames import Kind, Message
from elastic_cp.protocol.core import codec
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.refusals import refusal_of
from elastic_cp.protocol.core.starvation import LOOK_EVERY_S, Standstill, Verdict
from elastic_cp.protocol.core.tasks import now

Handler = Callable[[Request[Any]], Awaitable[Any]]

CALLER_SILENCE_S = 240.0
"""Callers judge silence. A server only has to free, some day, the connections of those that vanished."""
REPLY_SILENCE_S = 3.0
"""How long a reply may be stuck. Its caller cannot judge that: a path that loses only large packets still
answers its probes."""
SMALL_PACKET_BYTES = 256
"""A path that loses these loses the answers to the probes too, so the caller can judge it."""
MOST_PADDINGS = 4
"""On their way to one machine. Where large packets are lost, each costs a connection."""


@contextlib.asynccontextmanager
async def serve(
    listener: socket.socket, handler: Handler, key: bytes, tls: ssl.SSLContext | None = None
) -> AsyncIterator[None]:
    callers: set[_Caller] = set()
    doubted: set[_Caller] = set()
    tasks: set[asyncio.Task[None]] = set()
    if tls is not None:
        sockets.watch(listener, CALLER_SILENCE_S)  # Accepted sockets inherit these options.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    server = await asyncio.get_running_loop().create_server(
        lambda: _Caller(key, tls, handler, callers, doubted, tasks),
        sock=listener,
        backlog=sockets.BACKLOG,
    )
    try:
        yield
    finally:
        server.close()
        for caller in list(callers):
            caller.close(ConnectionError("the server stopped"))
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, asyncio.sleep(0), return_exceptions=True)


class _Caller(Connection):
    def __init__(
        self,
        key: bytes,
        tls: ssl.SSLContext | None,
        handler: Handler,
        callers: set["_Caller"],
        doubted: set["_Caller"],
        tasks: set[asyncio.Task[None]],
    ):
        super().__init__(key, tls, is_caller=False)
        self._handler = handler
        self._callers, self._doubted = callers, doubted
        self._tasks = tasks
        self._is_watched = tls is None  # Loopback loses nothing.
        self._replying = 0
        self._is_ordinary = self._is_padded = False
        self._proving_bytes = self._stuck_bytes = 0
        """The size of the write that is to prove the path, and of the packet that waits for a proof."""
        self._standstill = Standstill(now())

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._callers.add(self)
        super().connection_made(transport)
        self._watch()  # A certificate takes a large packet too.

    def on_close(self, reason: BaseException) -> None:
        self._callers.discard(self)
        self._doubted.discard(self)

    def on_message(self, message: Message) -> None:
        if message.kind is not Kind.REQUEST:
            raise ValueError("a caller sent something other than a request")
        task = asyncio.create_task(self._answer(message))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _answer(self, message: Message) -> None:
        method = message.method.decode(errors="replace")
        try:
            request = codec.loads(message.body, Request.kinds[method])
            self._is_ordinary = not request.urgent
            reply = await self._handler(request)
            await self._reply(message.call, Kind.REPLY, reply, request)
            return
        except (Exception, asyncio.CancelledError) as error:
            # A handler that awaited something cancelled must still answer, or its caller waits for ever.
            if isinstance(error, asyncio.CancelledError) and self.closed:
                raise
            refusal = refusal_of(error, method)
        await self._reply(message.call, Kind.REFUSAL, (refusal.code, str(refusal)))

    async def _reply(self, call: int, kind: Kind, value: object, request: Request[Any] | None = None) -> None:
        self._watch()
        self._replying += 1
        try:
            await self.send(call, kind, b"", codec.buffers(value), request)
        finally:
            self._replying -= 1

    def _write_raw(self, data: bytes) -> None:
        if len(data) > SMALL_PACKET_BYTES and self._proving_from in (None, self._written_bytes):
            self._proving_from, self._proving_bytes = self._written_bytes, len(data)
        super()._write_raw(data)

    def _watch(self) -> None:
        if not self._is_watched:
            self._is_watched, self._standstill = True, Standstill(now())
            asyncio.get_running_loop().call_later(LOOK_EVERY_S, self._look)

    def _look(self) -> None:
        """Resets a connection whose replies cannot get through, so that its calls fail."""
        if self.closed or self._stream is None or self._stream.is_closing():
            return
        state = self._state()
        if self.take_proof():
            self._is_padded = False
            for other in self._doubted:
                if other.machine == self.machine and other._stuck_bytes <= self._proving_bytes:
                    other._standstill.prove_path()
        moved_s_ago = self._moved_s_ago(state)
        if state.is_unread or state.unacknowledged_bytes <= SMALL_PACKET_BYTES:
            moved_s_ago = 0.0  # The caller is paused, or can judge for itself.
        verdict = self._standstill.judge(now(), moved_s_ago, REPLY_SILENCE_S)
        self._doubted.discard(self)
        if verdict is Verdict.DOUBTED:
            self._stuck_bytes = min(state.unacknowledged_bytes, state.packet_bytes)
            self._doubted.add(self)
            self._try_path()
        if verdict is Verdict.CUT:
            sockets.reset_on_close(self._stream.get_extra_info("socket"))
            self.close(TimeoutError("a reply does not get through"))
        elif (
            state.unacknowledged_bytes or self._replying or self.is_opening or self._proving_from is not None
        ):
            asyncio.get_running_loop().call_later(LOOK_EVERY_S, self._look)
        else:
            self._is_watched = False

    def _neighbours(self) -> list["_Caller"]:
        """The connections from the same machine that carry no heartbeats, which padding must not hold up."""
        return [other for other in self._callers if other._is_ordinary and other.machine == self.machine]

    def _try_path(self) -> None:
        """A server cannot call back, so it pads an idle connection, and another if that padding is lost."""
        neighbours = self._neighbours()
        idle = (other for other in neighbours if not other._state().unacknowledged_bytes)
        if sum(other._is_padded for other in neighbours) < MOST_PADDINGS and (trial := next(idle, None)):
            trial._is_padded = True
            trial.pad()
            trial._watch()
