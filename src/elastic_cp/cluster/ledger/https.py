"""Posts over kept TLS connections. aiohttp's client would add a quarter of a second to every command.

A handshake outlives the post that began it, and later posts wait for it. If each began its own, hundreds of
machines would keep a member busy for ever with handshakes that their callers have given up. For the same
reason the answer to a cancelled post is still read, so that its connection can be used again.

A client also sends a member nothing more while it is late. Hundreds that repeated their calls would keep a
slow ledger slow for good, and the leader with it. See journal/a-crowd-that-never-collapses.md.
"""

import asyncio
import socket
import ssl
from collections import defaultdict
from typing import cast

import h11

from elastic_cp.cluster.network.sockets import split_address
from elastic_cp.cluster.network.tls import Tls
from elastic_cp.protocol.core import distance
from elastic_cp.protocol.core.tasks import Scope, Signal, now

READ_BYTES = 1 << 20
HANDSHAKE_S = 60.0
REPEAT_AFTER_S = 1.5
"""etcd has then replaced a paused leader, which loses what the others ask it."""
LATE_ANSWER_S = 10.0
"""After a post is cancelled."""
SILENT_HOST_S = 10
"""A handshake ends sooner if the member's kernel does not answer either."""


class NotSent(OSError):
    """No connection was made, so the request has had no effect. Its cause says why."""


class _Line(asyncio.Protocol):
    """Does its own TLS. uvloop's logs a fatal error for a connection that is given up as it opens."""

    stream: asyncio.Transport
    _greeted_at: float

    def __init__(self, tls: Tls) -> None:
        self.reader = asyncio.StreamReader()
        self.opened = asyncio.Event()
        """Also set if it has failed to."""
        self.began = now()
        self._tls = tls

    def write(self, data: bytes) -> None:
        if not self.stream.is_closing():
            self.stream.write(self._tls.encrypt(data))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.stream = cast(asyncio.Transport, transport)
        self._greeted_at = now()
        self._watch_host(True)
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
        if self._tls.is_established and not self.opened.is_set():
            distance.note_answer(now() - self._greeted_at)
            self._watch_host(False)
            self.opened.set()

    def connection_lost(self, exc: Exception | None) -> None:
        if exc is not None:
            self.reader.set_exception(exc)
        self.reader.feed_eof()
        self.opened.set()

    def _watch_host(self, is_on: bool) -> None:
        if not self.stream.is_closing():
            sock = self.stream.get_extra_info("socket")
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, is_on)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, SILENT_HOST_S // 3)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * SILENT_HOST_S * is_on)


class Poster:
    def __init__(self, tls: ssl.SSLContext) -> None:
        self._tls, self._exchanges = tls, Scope()
        self._unanswered: dict[str, dict[object, float]] = defaultdict(dict)
        """When each post began."""
        self._answered, self._turns = Signal(), defaultdict[str, asyncio.Lock](asyncio.Lock)
        """A gateway's hundreds of calls wait in order, and an answer wakes only the first."""
        self._idle: dict[str, list[_Line]] = defaultdict(list)
        self._opening: dict[str, list[_Line]] = defaultdict(list)

    async def post(self, address: str, target: str, body: bytes) -> tuple[int, bytes]:
        """The answer's status and body. Raises OSError."""
        async with self._turns[address]:
            while (wait_s := self._wait_s(address)) > 0:
                await self._answered.wait(wait_s)
        self._unanswered[address][key := object()] = now()

        def settle(_: object = None) -> None:
            del self._unanswered[address][key]
            self._answered.notify()

        try:
            line = await self._line(address)
        except BaseException:
            settle()
            raise
        exchange = self._exchanges.spawn(self._exchange(line, address, target, body))
        exchange.add_done_callback(settle)
        try:
            await asyncio.wait([exchange])
        except asyncio.CancelledError:
            timer = asyncio.get_running_loop().call_later(LATE_ANSWER_S, exchange.cancel)
            exchange.add_done_callback(lambda _: timer.cancel())
            raise
        if exchange.cancelled():
            raise ConnectionAbortedError("the connection was closed")
        return exchange.result()

    def _wait_s(self, address: str) -> float:
        """A client leaves a member alone the longer, the more of its posts are unanswered there."""
        began = self._unanswered[address].values()
        if not (began and distance.is_measured()):
            return 0.0
        return max(began) + REPEAT_AFTER_S * 2.0 ** (len(began) - 1) - now()

    async def _exchange(self, line: _Line, address: str, target: str, body: bytes) -> tuple[int, bytes]:
        http, status, parts, began = h11.Connection(h11.CLIENT), 0, [], now()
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
        distance.note_answer(now() - began)
        return status, b"".join(parts)

    def close(self) -> None:
        self._exchanges.close()
        self._exchanges = Scope()
        for lines in (*self._idle.values(), *self._opening.values()):
            while lines:
                lines.pop().stream.abort()

    async def _line(self, address: str) -> _Line:
        while True:
            while self._idle[address]:
                if not (line := self._idle[address].pop()).stream.is_closing():
                    return line
            try:
                if opened := await self._open(address):
                    return opened
            except OSError as error:
                raise NotSent(f"cannot connect: {error}") from error

    async def _open(self, address: str) -> _Line | None:
        """None if another post has taken it."""
        opening = self._opening[address]
        while opening and (opening[0].stream.is_closing() or now() - opening[0].began > HANDSHAKE_S):
            opening.pop(0).stream.abort()
        if opening:
            line = opening[0]
        else:
            host, port = split_address(address)
            line = _Line(Tls(self._tls, is_caller=True, host=host))
            await asyncio.get_running_loop().create_connection(lambda: line, host, port)
            opening.append(line)
        await line.opened.wait()
        if line.stream.is_closing():
            raise line.reader.exception() or ConnectionResetError("the connection ended as it opened")
        return opening.pop(opening.index(line)) if line in opening else None
