"""Posts over kept TLS connections. aiohttp's client would add a quarter of a second to every command."""

import asyncio
import ssl
from collections import defaultdict
from typing import cast

import h11

from elastic_cp.cluster.network.sockets import split_address
from elastic_cp.cluster.network.tls import Tls

READ_BYTES = 1 << 20


class NotSent(OSError):
    """No connection was made, so the request has had no effect. Its cause says why."""


class _Line(asyncio.Protocol):
    """Does its own TLS. uvloop's logs a fatal error for a connection that is given up as it opens."""

    stream: asyncio.Transport

    def __init__(self, tls: Tls) -> None:
        self.reader = asyncio.StreamReader()
        self.opened = asyncio.Event()
        """Also set if it has failed to."""
        self._tls = tls

    def write(self, data: bytes) -> None:
        if not self.stream.is_closing():
            self.stream.write(self._tls.encrypt(data))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.stream = cast(asyncio.Transport, transport)
        self.data_received(b"")

    def data_received(self, data: bytes) -> None:
        try:
            self.reader.feed_data(self._tls.decrypt(data))
        except ssl.SSLError as error:
            self.reader.set_exception(error)
        if self._tls.has_ended or self.reader.exception():
            self.stream.abort()
        elif not self.stream.is_closing():
            self.stream.write(self._tls.output())
        if self._tls.is_established:
            self.opened.set()

    def connection_lost(self, exc: Exception | None) -> None:
        if exc is not None:
            self.reader.set_exception(exc)
        self.reader.feed_eof()
        self.opened.set()


class Poster:
    def __init__(self, tls: ssl.SSLContext) -> None:
        self._tls = tls
        self._idle: dict[str, list[_Line]] = defaultdict(list)

    async def post(self, address: str, target: str, body: bytes) -> tuple[int, bytes]:
        """The answer's status and body. Raises OSError. A cancelled post ends its connection."""
        line = await self._line(address)
        http, status, parts = h11.Connection(h11.CLIENT), 0, []
        headers = [("Host", address), ("Content-Length", str(len(body)))]
        try:
            request = h11.Request(method="POST", target=target, headers=headers)
            line.write(http.send(request) + http.send(h11.Data(body)) + http.send(h11.EndOfMessage()))
            while not isinstance(event := http.next_event(), h11.EndOfMessage):
                if event is h11.NEED_DATA:
                    http.receive_data(await line.reader.read(READ_BYTES))
                elif isinstance(event, h11.Response):
                    status = event.status_code
                elif isinstance(event, h11.Data):
                    parts.append(event.data)
        except h11.RemoteProtocolError as error:
            raise ConnectionError("the connection ended without a whole answer") from error
        finally:
            if http.their_state is h11.DONE:
                self._idle[address].append(line)
            else:
                line.stream.abort()
        return status, b"".join(parts)

    def close(self) -> None:
        for lines in self._idle.values():
            while lines:
                lines.pop().stream.abort()

    async def _line(self, address: str) -> _Line:
        while self._idle[address]:
            if not (line := self._idle[address].pop()).stream.is_closing():
                return line
        try:
            return await self._open(*split_address(address))
        except OSError as error:
            raise NotSent(f"cannot connect: {error}") from error

    async def _open(self, host: str, port: int) -> _Line:
        line = _Line(Tls(self._tls, is_caller=True, host=host))
        await asyncio.get_running_loop().create_connection(lambda: line, host, port)
        try:
            await line.opened.wait()
        except asyncio.CancelledError:
            line.stream.abort()
            raise
        if line.stream.is_closing():
            raise line.reader.exception() or ConnectionResetError("the connection ended as it opened")
        return line
