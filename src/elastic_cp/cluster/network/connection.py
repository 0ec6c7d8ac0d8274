"""One authenticated connection that carries whole messages, with back-pressure."""

import asyncio
import logging
import ssl
from collections.abc import Sequence
from typing import cast

from elastic_cp.cluster.network import frames
from elastic_cp.cluster.network.frames import Kind, Message
from elastic_cp.cluster.network.handshake import Handshake
from elastic_cp.cluster.network.tls import Tls

HANDSHAKE_S = 60.0
"""Long, because a machine packed with nodes may not run one for many seconds."""

log = logging.getLogger(__name__)


class Connection(asyncio.Protocol):
    """Subclasses say what happens when it is trusted, when a message arrives and when it ends."""

    def __init__(self, key: bytes, tls: ssl.SSLContext | None, *, is_caller: bool) -> None:
        self._key = key
        self._tls = Tls(tls, is_caller=is_caller) if tls else None
        self._is_caller = is_caller
        self._stream: asyncio.Transport | None = None
        self._handshake: Handshake | None = None
        self._deadline: asyncio.TimerHandle | None = None
        self._assembler = frames.Assembler()
        self._turn = asyncio.Lock()
        self._room: asyncio.Future[None] | None = None
        """Pending while nothing may be written: before the handshake ends, and when the peer lags."""
        self.closed = False
        self.pause_writing()

    def on_message(self, message: Message) -> None:
        """A ValueError from here drops the connection."""
        raise NotImplementedError

    def on_close(self, reason: BaseException) -> None:
        raise NotImplementedError

    async def send(self, call: int, kind: Kind, method: bytes, body: Sequence[memoryview]) -> None:
        """Returns when all is handed over or the connection has closed. Safe to cancel."""
        has_begun = False
        try:
            for frame in frames.split(call, kind, method, body):
                if has_begun:
                    await asyncio.sleep(0)
                if self._room is not None or self._turn.locked():
                    await self._wait_for_room()
                if self.closed:
                    return
                self._write(frame)
                has_begun = True
        except asyncio.CancelledError:
            if has_begun:
                self._write(*frames.split(call, Kind.ABANDON, b"", ()))
            raise

    def close(self, reason: BaseException) -> None:
        if self.closed:
            return
        self.closed = True
        if self._deadline is not None:
            self._deadline.cancel()
        if self._stream is not None:
            self._stream.abort()
        self.resume_writing()
        self.on_close(reason)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._stream = cast(asyncio.Transport, transport)
        if self.closed:
            self._stream.abort()
            return
        self._handshake = Handshake(self._key, self._channel(transport), is_caller=self._is_caller)
        self._deadline = asyncio.get_running_loop().call_later(
            HANDSHAKE_S, self.close, TimeoutError("the handshake took too long")
        )
        if self._tls is None:
            self._write(self._handshake.opening())
        else:
            self._decrypt(self._tls, b"")

    def data_received(self, data: bytes) -> None:
        try:
            if self._tls is not None:
                data = self._decrypt(self._tls, data)
            while data and self._handshake is not None:
                data = self._shake_hands(self._handshake, data)
            if not self.closed:
                for message in self._assembler.feed(data):
                    self.on_message(message)
        except (ValueError, ssl.SSLError) as error:
            log.warning("dropped a connection: %s", error)
            self.close(error)

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(exc or ConnectionError("the peer closed the connection"))

    def pause_writing(self) -> None:
        if self._room is None and not self.closed:
            self._room = asyncio.get_running_loop().create_future()

    def resume_writing(self) -> None:
        if self._room is not None:
            self._room.set_result(None)
            self._room = None

    async def _wait_for_room(self) -> None:
        # The lock is first come, first served, so a small message waits for one frame of each large one.
        async with self._turn:
            while self._room is not None:
                await asyncio.shield(self._room)

    def _decrypt(self, tls: Tls, data: bytes) -> bytes:
        was_established = tls.is_established
        data = tls.decrypt(data)
        self._write_raw(tls.output())
        if tls.is_established and not was_established and self._handshake is not None:
            self._write(self._handshake.opening())
        return data

    def _write(self, data: bytes) -> None:
        if not self.closed:
            self._write_raw(self._tls.encrypt(data) if self._tls else data)

    def _write_raw(self, data: bytes) -> None:
        if data and self._stream is not None and not self._stream.is_closing():
            self._stream.write(data)

    def _shake_hands(self, handshake: Handshake, data: bytes) -> bytes:
        answer, rest = handshake.feed(data)
        self._write(answer)
        if handshake.done:
            assert self._deadline is not None
            self._deadline.cancel()
            self._handshake = self._deadline = None
            self.resume_writing()
        return rest

    def _channel(self, transport: asyncio.BaseTransport) -> bytes:
        if self._tls is not None:
            return b"tls"  # TLS stops relays itself, and the two ends may see different addresses.
        ends = [transport.get_extra_info("sockname"), transport.get_extra_info("peername")]
        return repr(ends if self._is_caller else ends[::-1]).encode()
