"""One authenticated connection that carries whole messages, with back-pressure."""

import asyncio
import logging
import math
import ssl
import weakref
from collections.abc import Sequence
from typing import Any, cast

from elastic_cp.cluster.network import frames, sockets
from elastic_cp.cluster.network.frames import Kind, Message
from elastic_cp.cluster.network.handshake import Handshake
from elastic_cp.cluster.network.slices import Slices
from elastic_cp.cluster.network.tls import Tls
from elastic_cp.protocol.core.budget import SMALL_BYTES, Backlog, Budget, is_bulk, is_prompt
from elastic_cp.protocol.core.inbound import RECENT_S
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.tasks import now

HANDSHAKE_S = 60.0
"""Long, because a machine packed with nodes may not run one for many seconds."""

_shared = weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, tuple[Budget, Slices]]()
"""By all of a process's connections, whichever end opened them."""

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
        self._budget: Budget | None = None
        """Only if the peer is on another machine."""
        self._packet_bytes = self._written_bytes = self._acknowledged_bytes = 0
        self._deferred = b""
        self.machine = ""
        self._told_at = -math.inf
        self._wants_padding = self._has_sent = False
        self._proving_from: int | None = None
        """Where a write begins whose arrival will show that the path carries large packets."""
        self.closed = False
        self.pause_writing()

    @property
    def is_opening(self) -> bool:
        return self._stream is None or self._handshake is not None

    def on_message(self, message: Message) -> None:
        """A ValueError from here drops the connection."""
        raise NotImplementedError

    def on_close(self, reason: BaseException) -> None:
        raise NotImplementedError

    async def send(
        self, call: int, kind: Kind, method: bytes, body: Sequence[memoryview], request: Request[Any] | None
    ) -> None:
        """Returns when all is handed over or the connection has closed. Safe to cancel."""
        if self._room is not None:  # It may not know yet where the peer is.
            await self._wait_for_room()
        # Not a connection for bulk that a heartbeat merely goes round by.
        if request and request.urgent and self._stream and not (self._has_sent or self._stream.is_closing()):
            sockets.repeat_steadily(self._stream.get_extra_info("socket"))
        self._has_sent = True
        size = sum(map(len, body)) if self._budget else 0
        budget = self._budget if size and request and is_bulk(request, size) else None
        has_begun = False
        try:
            for frame in frames.split(call, kind, method, body, self._frame_bytes if budget else None):
                if has_begun:
                    await asyncio.sleep(0)
                if self._room is not None or self._turn.locked():
                    await self._wait_for_room()
                if budget and request and not self.closed:
                    await budget.spend(self, len(frame), prompt=is_prompt(request, size))
                    self._tell_the_time()
                if self.closed:
                    return
                self._write(frame)
                has_begun = True
        except asyncio.CancelledError:
            if has_begun:
                self._write(*frames.split(call, Kind.ABANDON, b"", ()))
            raise

    def backlog(self) -> Backlog:
        """A small rest does not count, since its acknowledgement may be delayed."""
        state = self._state()
        left_bytes = state.unacknowledged_bytes if state.unacknowledged_bytes > SMALL_BYTES else 0
        return Backlog(left_bytes, state.least_round_trip_s, state.is_unread)

    def pad(self) -> None:
        """Tries the path with a full packet, now or after the handshake, unless one is on its way."""
        self._wants_padding = self.is_opening
        if not self._wants_padding and self._proving_from is None:
            self._proving_from = self._written_bytes
            padding = memoryview(bytes(self._state().packet_bytes))
            self._write(*frames.split(frames.NO_CALL, Kind.PADDING, b"", [padding]))

    def take_proof(self) -> bool:
        """True once for each such write, when its first packet has arrived."""
        if self._proving_from is None or self._stream is None or self._stream.is_closing():
            return False
        left_bytes = self._state().unacknowledged_bytes
        has_moved = self._written_bytes - left_bytes > self._proving_from
        if has_moved:
            self._proving_from = None
        return has_moved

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
        budget, self._slices = _shared.setdefault(asyncio.get_running_loop(), (Budget(), Slices()))
        self.machine = self._host("peername")
        if self._tls is not None and self._host("sockname") != self.machine:
            self._budget = budget
        self._handshake = Handshake(self._key, self._channel(transport), is_caller=self._is_caller)
        self._deadline = asyncio.get_running_loop().call_later(
            HANDSHAKE_S, self.close, TimeoutError("the handshake took too long")
        )
        if self._tls is None:
            self._write(self._handshake.opening())
        else:
            self._decrypt(self._tls, b"")

    def data_received(self, data: bytes) -> None:
        if self._tls is None or self._tls.is_established:
            if self._budget and self._stream and len(data) > SMALL_BYTES:
                sockets.acknowledge(self._stream.get_extra_info("socket"))
            self._receive(data)
            return
        # A handshake takes milliseconds, and a load begins with two for each of hundreds of peers.
        if not self._deferred:
            self._slices.add(self._receive_deferred)
        self._deferred += data
        if len(self._deferred) > frames.MAX_FRAME_BYTES:
            self.close(ValueError("the handshake is too long"))

    def _receive_deferred(self) -> None:
        data, self._deferred = self._deferred, b""
        if not self.closed:
            self._receive(data)

    def _receive(self, data: bytes) -> None:
        try:
            if self._tls is not None:
                data = self._decrypt(self._tls, data)
            while data and self._handshake is not None:
                data = self._shake_hands(self._handshake, data)
            if not self.closed:
                for message in self._assembler.feed(data):
                    if message.kind is Kind.TIME and self._budget:
                        self._budget.inbound.hear(self.machine, message.call / 1e6)
                    elif message.kind not in (Kind.TIME, Kind.PADDING):
                        self.on_message(message)
        except (ValueError, ssl.SSLError) as error:
            log.warning("dropped a connection: %s", error)
            self.close(error)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._deferred:  # It may say why.
            self._receive_deferred()
        self.close(exc or ConnectionError("the peer closed the connection"))

    def pause_writing(self) -> None:
        if self._room is None and not self.closed:
            self._room = asyncio.get_running_loop().create_future()

    def resume_writing(self) -> None:
        if self._room is not None:
            self._room.set_result(None)
            self._room = None

    def _host(self, end: str) -> str:
        address = self._stream and self._stream.get_extra_info(end)
        return str(address[0]) if address else ""

    def _tell_the_time(self) -> None:
        if (time := now()) - self._told_at > RECENT_S / 4:
            self._told_at = time
            self._write(*frames.split(int(time * 1e6), Kind.TIME, b"", ()))

    def _frame_bytes(self) -> int:
        assert self._budget is not None
        return min(max(self._budget.frame_bytes(self), 2 * self._packet_bytes), frames.MAX_FRAME_BYTES)

    def _state(self) -> sockets.TcpState:
        """With the bytes that the loop has yet to give to the kernel."""
        if self._stream is None or self._stream.is_closing():
            return sockets.TcpState()
        state = sockets.state(sock := self._stream.get_extra_info("socket"))
        if state.suits_reno and state.unacknowledged_bytes:
            sockets.leave_bbr(sock)
        self._packet_bytes = state.packet_bytes
        if kept_bytes := self._stream.get_write_buffer_size():
            return state._replace(unacknowledged_bytes=state.unacknowledged_bytes + kept_bytes)
        return state

    def _moved_s_ago(self, state: sockets.TcpState) -> float:
        """Infinite if bytes are on their way, and none has arrived since it was last asked."""
        before = self._acknowledged_bytes
        self._acknowledged_bytes = self._written_bytes - state.unacknowledged_bytes
        if not state.unacknowledged_bytes:
            return 0.0
        return state.quiet_s if self._acknowledged_bytes > before else math.inf

    async def _wait_for_room(self) -> None:
        # The lock is first come, first served, so a small message waits for one frame of each large one.
        async with self._turn:
            while self._room is not None:
                await asyncio.shield(self._room)

    def _decrypt(self, tls: Tls, data: bytes) -> bytes:
        was_established = tls.is_established
        data = tls.decrypt(data)
        if tls.has_ended:
            raise ssl.SSLEOFError("the peer ended the session")
        self._write_raw(tls.output())
        if tls.is_established and not was_established and self._handshake is not None:
            self._write(self._handshake.opening())
        return data

    def _write(self, data: bytes) -> None:
        if not self.closed:
            self._write_raw(self._tls.encrypt(data) if self._tls else data)

    def _write_raw(self, data: bytes) -> None:
        if data and self._stream is not None and not self._stream.is_closing():
            self._written_bytes += len(data)
            self._stream.write(data)

    def _shake_hands(self, handshake: Handshake, data: bytes) -> bytes:
        answer, rest = handshake.feed(data)
        self._write(answer)
        if handshake.done:
            assert self._deadline is not None
            self._deadline.cancel()
            self._handshake = self._deadline = None
            self.resume_writing()
            if self._wants_padding:
                self.pad()
        return rest

    def _channel(self, transport: asyncio.BaseTransport) -> bytes:
        if self._tls is not None:
            return b"tls"  # TLS stops relays itself, and the two ends may see different addresses.
        ends = [transport.get_extra_info("sockname"), transport.get_extra_info("peername")]
        return repr(ends if self._is_caller else ends[::-1]).encode()
