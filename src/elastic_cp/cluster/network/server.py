"""Calls over TCP: the answering side. Each request runs in its own task, whatever becomes of its caller."""

import asyncio
import contextlib
import logging
import socket
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

from elastic_cp.cluster.network import sockets
from elastic_cp.cluster.network.connection import Connection
from elastic_cp.cluster.network.frames import Kind, Message
from elastic_cp.errors import InputError
from elastic_cp.protocol.core import codec
from elastic_cp.protocol.core.ports import Refused, Request

Handler = Callable[[Request[Any]], Awaitable[Any]]

CALLER_SILENCE_S = 240.0
"""Callers judge silence. A server only has to free, some day, the connections of those that vanished."""

log = logging.getLogger(__name__)


@contextlib.asynccontextmanager
async def serve(
    listener: socket.socket, handler: Handler, key: bytes, tls: ssl.SSLContext | None = None
) -> AsyncIterator[None]:
    callers: set[_Caller] = set()
    tasks: set[asyncio.Task[None]] = set()
    if tls is not None:
        sockets.watch(listener, CALLER_SILENCE_S)  # Accepted sockets inherit these options.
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

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._callers.add(self)
        super().connection_made(transport)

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
            reply = await self._handler(codec.loads(message.body, Request.kinds[method]))
            await self.send(message.call, Kind.REPLY, b"", codec.buffers(reply))
            return
        except Refused as error:
            code, text = error.code, str(error)
        except InputError as error:
            code, text = "input", str(error)
        except (Exception, asyncio.CancelledError) as error:
            # A handler that awaited something cancelled must still answer, or its caller waits for ever.
            if isinstance(error, asyncio.CancelledError) and self.closed:
                raise
            log.exception("%s failed", method)
            code, text = "internal", f"{method} failed: {type(error).__name__}: {error}"
        text = text.encode(errors="backslashreplace").decode()  # A file's name need not be valid UTF-8.
        await self.send(message.call, Kind.REFUSAL, b"", codec.buffers((code, text)))
