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


@contextlib.asynccontextmanager
async def serve(
    listener: socket.socket, handler: Handler, key: bytes, tls: ssl.SSLContext | None = None
) -> AsyncIterator[None]:
    callers: set[_Caller] = set()
    tasks: set[asyncio.Task[None]] = set()
    if tls is not None:
        sockets.watch(listener, CALLER_SILENCE_S, CALLER_SILENCE_S)  # Accepted sockets inherit these options.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    server = await asyncio.get_running_loop().create_server(
        lambda: _Caller(key, tls, handler, callers, tasks),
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
        tasks: set[asyncio.Task[None]],
    ):
        super().__init__(key, tls, is_caller=False)
        self._handler = handler
        self._callers = callers
        self._tasks = tasks
        self._is_watched = tls is None  # Loopback loses nothing.
        self._replying = 0
        self._is_ordinary = False
        self._standstill = Standstill(now())

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._callers.add(self)
        super().connection_made(transport)
        self._watch()  # A certificate takes a large packet too.

    def on_close(self, reason: BaseException) -> None:
        self._callers.discard(self)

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
            for other in self._neighbours():
                other._standstill.prove_path()
        # A caller that is paused keeps its connection.
        moved_s_ago = 0.0 if state.is_unread else self._moved_s_ago(state)
        verdict = self._standstill.judge(now(), moved_s_ago, REPLY_SILENCE_S)
        if verdict is Verdict.DOUBTED:
            self._try_path()
        if verdict is Verdict.CUT:
            sockets.reset_on_close(self._stream.get_extra_info("socket"))
            self.close(TimeoutError("a reply does not get through"))
        elif state.unacknowledged_bytes or self._replying or self.is_opening or self._padded_from:
            asyncio.get_running_loop().call_later(LOOK_EVERY_S, self._look)
        else:
            self._is_watched = False

    def _neighbours(self) -> list["_Caller"]:
        """The connections from the same machine that carry no heartbeats, which padding must not hold up."""
        host = self._host("peername")
        return [other for other in self._callers if other._is_ordinary and other._host("peername") == host]

    def _try_path(self) -> None:
        """A server cannot call back, so it pads an idle connection."""
        neighbours = self._neighbours()
        idle = (other for other in neighbours if not other._state().unacknowledged_bytes)
        if not any(other._padded_from for other in neighbours) and (trial := next(idle, None)):
            trial.pad()
            trial._watch()
