"""Calls over TCP: the calling side. Each peer gets one connection, and a second for urgent requests.

A third is opened to try the path while the first stands still.
"""

import asyncio
import contextlib
import itertools
import math
import resource
import socket
import ssl
import time
from collections.abc import Callable
from typing import Literal, TypeVar, cast

from elastic_cp.cluster.network import sockets
from elastic_cp.cluster.network.connection import Connection
from elastic_cp.cluster.network.frames import Kind, Message
from elastic_cp.errors import InputError
from elastic_cp.protocol.core import codec
from elastic_cp.protocol.core.ports import Refused, Request, Unreachable
from elastic_cp.protocol.core.starvation import LOOK_EVERY_S, Standstill, Verdict
from elastic_cp.protocol.core.tasks import now

T = TypeVar("T")

IDLE_S = 120.0
SWEEP_S = 2.0
PROMPT_RESET_S = 2.5
"""A later one is the peer giving up on its reply."""
OPENED_AT_ONCE, OPENING_GAP_S = 4, 0.01
"""Further connections begin this far apart. A short queue would drop most of a burst, and of its repeats."""
SPARE_FILES = 256
"""Of the limit on open files, connections leave this many, or half. 1,024 is too few for two to 512 nodes."""

_Lane = Literal["ordinary", "urgent", "trial"]


class TcpNetwork:
    """A Network. Without `tls` it is for loopback, which cannot fall silent and so is not watched."""

    def __init__(self, key: bytes, tls: ssl.SSLContext | None = None) -> None:
        self.silence_s = 4.0
        self._key = key
        self._tls = tls
        self._lines: dict[tuple[str, _Lane], _Line] = {}
        self._opening_turn = asyncio.Lock()
        self._next_look: asyncio.TimerHandle | None = None
        self._next_sweep: asyncio.TimerHandle | None = None
        most_files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._most_lines = max(most_files - SPARE_FILES, most_files // 2)

    async def call(self, address: str, request: Request[T]) -> T:
        body, lane = codec.buffers(request), self._urgent_lane(address) if request.urgent else "ordinary"
        was_open, began = (address, lane) in self._lines, time.monotonic()
        line, reply = await self._attempt(address, lane, request, body)
        was_reset = reply is None and isinstance(line.failure, ConnectionResetError | BrokenPipeError)
        if was_reset and was_open and time.monotonic() - began < PROMPT_RESET_S:
            # The connection was to the machine's earlier life, which says nothing of the present one.
            line, reply = await self._attempt(address, lane, request, body)
        if reply is None:
            gone = isinstance(line.failure, ConnectionRefusedError)
            raise Unreachable(
                f"{address} is unreachable: {line.failure}", gone=gone, was_starved=line.was_starved
            )
        try:
            if reply.kind is Kind.REFUSAL:
                raise Refused(*codec.loads(reply.body, tuple[str, str]))
            return cast(T, codec.loads(reply.body, request.reply_type))
        except ValueError as error:
            raise Refused("internal", f"the reply to {type(request).__name__}: {error}") from error

    async def close(self) -> None:
        for pending in (self._next_sweep, self._next_look):
            if pending is not None:
                pending.cancel()
        self._next_sweep = self._next_look = None
        lines = list(self._lines.values())
        for line in lines:
            line.close(ConnectionError("the network was closed"))
        await asyncio.gather(*(line.connecting for line in lines), asyncio.sleep(0), return_exceptions=True)

    def _urgent_lane(self, address: str) -> _Lane:
        """Heartbeats go round their own connection while it is starved and other bytes still arrive."""
        own, other = self._lines.get((address, "urgent")), self._lines.get((address, "ordinary"))
        goes_round = own and other and own.stuck_looks > 1 and not other.stuck_looks
        return "ordinary" if goes_round else "urgent"

    async def _attempt(
        self, address: str, lane: _Lane, request: Request[T], body: list[memoryview]
    ) -> tuple["_Line", Message | None]:
        if (address, lane) not in self._lines and lane == "ordinary" and self._tls is not None:
            await self._wait_to_open(address)
        while (address, lane) not in self._lines and 0 < self._most_lines <= len(self._lines):
            await self._make_room()
        line = self._lines.get((address, lane)) or self._open(address, lane)
        if self._tls is not None and not line.is_watched:
            line.watch(self.silence_s)
            self._look_soon()
        return line, await line.call(request, body)

    async def _wait_to_open(self, address: str) -> None:
        async with self._opening_turn:
            latest = itertools.islice(reversed(self._lines.values()), OPENED_AT_ONCE)
            is_crowded = sum(line.is_opening for line in latest) == OPENED_AT_ONCE
            if is_crowded and (address, "ordinary") not in self._lines:
                await asyncio.sleep(OPENING_GAP_S)

    async def _make_room(self) -> None:
        if idle := [line for line in self._lines.values() if not line.waiting]:
            min(idle, key=lambda line: line.last_used).close(ConnectionError("too many connections"))
        await asyncio.sleep(0 if idle else 0.01)  # The loop closes a socket in its next turn.

    def _open(self, address: str, lane: _Lane) -> "_Line":
        try:
            line = _Line(self._key, self._tls, address, forget=lambda: self._lines.pop((address, lane)))
        except (OSError, InputError) as error:
            raise Unreachable(f"{address} is unreachable: {error}") from error
        self._lines[address, lane] = line
        if self._next_sweep is None:
            self._next_sweep = asyncio.get_running_loop().call_later(SWEEP_S, self._sweep)
        return line

    def _look_soon(self) -> None:
        if self._next_look is None:
            self._next_look = asyncio.get_running_loop().call_later(LOOK_EVERY_S, self._look)

    def _look(self) -> None:
        self._next_look = None
        watched = [each for each in self._lines.items() if each[1].is_watched]
        for (address, lane), line in reversed(watched):  # A trial is younger than the line that it is for.
            line.watch(self.silence_s)
            if line.take_proof() and (doubted := self._lines.get((address, "ordinary"))):
                doubted.standstill.prove_path()
            verdict = line.judge(self.silence_s)
            # A new trial is sooner than TCP's next repeat of a lost one.
            if verdict is Verdict.CUT or (lane == "trial" and line.stuck_looks > 1):
                line.was_starved = line.standstill.is_path_sound(self.silence_s)
                line.give_up()
            elif verdict is Verdict.DOUBTED and lane == "ordinary":
                self._try_path(address)
            self._look_soon()

    def _try_path(self, address: str) -> None:
        if (address, "trial") in self._lines or len(self._lines) < self._most_lines:
            with contextlib.suppress(Unreachable):
                trial = self._lines.get((address, "trial")) or self._open(address, "trial")
                trial.last_used = now()
                trial.watch(self.silence_s)
                trial.pad()

    def _sweep(self) -> None:
        loop = asyncio.get_running_loop()
        for line in list(self._lines.values()):
            if not line.waiting and loop.time() - line.last_used > IDLE_S:
                line.close(ConnectionError("the connection was idle"))
            elif not line.waiting:
                line.stop_watching()
        self._next_sweep = loop.call_later(SWEEP_S, self._sweep) if self._lines else None


class _Line(Connection):
    """An outgoing connection, and the calls that wait on it."""

    def __init__(self, key: bytes, tls: ssl.SSLContext | None, address: str, forget: Callable[[], object]):
        super().__init__(key, tls, is_caller=True)
        host, port = sockets.split_address(address)
        self._socket = socket.socket(sockets.family_of(host))
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._forget = forget
        self._loop = asyncio.get_running_loop()
        self._numbers = itertools.count()
        self._silence_s: float | None = None
        self.standstill = Standstill(now())
        self.is_watched, self.stuck_looks = False, 0
        self.waiting: dict[int, asyncio.Future[Message | None]] = {}
        self.last_used = self._loop.time()
        self.was_starved = False
        self.failure: BaseException | None = None
        self.connecting = self._loop.create_task(self._connect(host, port))
        self.connecting.add_done_callback(self._close_unused_socket)
        self._loop_owns_socket = False

    async def call(self, request: Request[T], body: list[memoryview]) -> Message | None:
        """The answer, or None if the connection ended first."""
        number = next(self._numbers)
        answer: asyncio.Future[Message | None] = self._loop.create_future()
        self.waiting[number] = answer
        try:
            await self.send(number, Kind.REQUEST, type(request).__name__.encode(), body, request)
            return await answer
        finally:
            del self.waiting[number]
            self.last_used = self._loop.time()

    def watch(self, silence_s: float) -> None:
        if silence_s != self._silence_s:
            if not self.is_watched:
                self.is_watched, self.standstill = True, Standstill(now())
            self._silence_s = silence_s
            with contextlib.suppress(OSError):  # The loop has closed it, and is about to say so.
                sockets.watch(self._socket, silence_s, is_judged=True)

    def judge(self, silence_s: float) -> Verdict:
        """It stands still while its bytes are stuck, and while the peer's kernel answers no probe."""
        state = self._state()
        moved_s_ago = max(self._moved_s_ago(state), state.quiet_s) if self._loop_owns_socket else math.inf
        self.stuck_looks = self.stuck_looks + 1 if moved_s_ago == math.inf else 0
        return self.standstill.judge(now(), moved_s_ago, silence_s)

    def give_up(self) -> None:
        """With a reset, or the kernel would go on sending what is about to be sent again."""
        with contextlib.suppress(OSError):
            sockets.reset_on_close(self._socket)
        self.close(TimeoutError("timed out"))

    def stop_watching(self) -> None:
        """Probing idle connections would cost a large cluster 100,000 packets a second."""
        is_settled = self.is_watched and not (self.is_opening or self._proving_from)
        if is_settled and not self._state().unacknowledged_bytes:
            self._silence_s, self.is_watched, self.stuck_looks = None, False, 0
            with contextlib.suppress(OSError):
                sockets.stop_probing(self._socket)

    def on_message(self, message: Message) -> None:
        if message.kind not in (Kind.REPLY, Kind.REFUSAL):
            raise ValueError("a server sent something other than an answer")
        answer = self.waiting.get(message.call)
        if answer is not None and not answer.done():
            answer.set_result(message)

    def on_close(self, reason: BaseException) -> None:
        self.failure = reason
        self._forget()
        self.connecting.cancel()
        for answer in self.waiting.values():
            if not answer.done():
                answer.set_result(None)

    async def _connect(self, host: str, port: int) -> None:
        try:
            await self._loop.sock_connect(self._socket, (host, port))
            self._loop_owns_socket = True
            await self._loop.create_connection(lambda: self, sock=self._socket)
        except OSError as error:
            self.close(error)

    def _close_unused_socket(self, _: object) -> None:
        if not self._loop_owns_socket:
            self._socket.close()
