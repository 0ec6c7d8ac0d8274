"""The gateway's side of `wire.py`: it takes a call in, has a `Session` carry it out, and answers."""

import asyncio
import contextlib
import functools
import logging
import os
import secrets
import shutil
import time
import traceback
from collections.abc import Awaitable, Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import ContextVar, copy_context
from pathlib import Path
from typing import Any, TypeVar, cast

import tzdata
from aiohttp import web
from msgspec.structs import replace

from elastic_cp.client import notes
from elastic_cp.client.api.cluster import Cluster
from elastic_cp.client.remote import wire
from elastic_cp.client.remote.wire import Call, Event, Failure
from elastic_cp.errors import Busy, ElasticError, Forbidden, InputError
from elastic_cp.gateway import rules, tickets
from elastic_cp.gateway.audit import Audit, Unavailable, note_call
from elastic_cp.gateway.gate import MOST_CALLS, Gate, SignedOut, Throttled, TokenReader
from elastic_cp.gateway.headcounts import Headcounts
from elastic_cp.gateway.session import Session
from elastic_cp.protocol.core.dataset_states import DatasetState
from elastic_cp.protocol.core.tokens import Token

T = TypeVar("T")

LONGEST_CALL_BYTES = 8 << 20
"""Without its files."""
MOST_FILES, MOST_UPLOADED_BYTES = 20_000, 16 << 30
CLIENT_SILENCE_S = 60.0
_MOST_WAITING_EVENTS = 100

_listener: ContextVar[Callable[[Event], None] | None] = ContextVar("listener", default=None)
_log = logging.getLogger(__name__)


class TooLarge(InputError):
    pass


class _Abandoned(BaseException):
    """Ends a call's thread as an interrupt would, so its job goes on."""


def tell_stall(reason: str) -> None:
    """The `on_stall` of a gateway's cluster. It tells the client whose call waits."""
    if listener := _listener.get():
        listener(Event(stall=reason))


def status_of(error: ElasticError) -> int:
    kinds = {SignedOut: 401, Forbidden: 403, TooLarge: 413, InputError: 400, Throttled: 429, Unavailable: 503}
    return next((status for kind, status in kinds.items() if isinstance(error, kind)), 409)


class Calls:
    """`scratch` is this gateway's own folder, which goes when it ends."""

    def __init__(self, cluster: Cluster, audit: Audit, scratch: Path) -> None:
        self.gate = Gate(TokenReader(cluster))
        self._cluster, self._audit, self._scratch = cluster, audit, scratch
        self._counts = Headcounts(cluster._control)
        self._threads = ThreadPoolExecutor(MOST_CALLS, "call")
        self._work_in: dict[Path, Future[Any]] = {}
        self._uploading_bytes = 0

    def shown_datasets(self, datasets: Sequence[DatasetState]) -> list[DatasetState]:
        return self._cluster._run(self._counts.shown(datasets))

    async def answer(self, request: web.Request) -> web.StreamResponse:
        name, response = request.match_info["name"], web.StreamResponse()
        response.content_type = "application/x-ndjson"
        secret = wire.bearer_in(request.headers)

        async def send(data: bytes) -> None:
            async with asyncio.timeout(CLIENT_SILENCE_S):
                await response.prepare(request)
                await response.write(data)

        try:
            try:
                token = await self.gate.holder(secret)
                with self.gate.place(token), self.folder() as folder:
                    await self._answer(request, secret, token, name, folder, send)
            except ElasticError as error:
                await self._audit.note_answer(status_of(error))
                if not response.prepared:
                    response.set_status(status_of(error))
                    if isinstance(error, Busy):
                        response.headers["Retry-After"] = f"{max(1, error.retry_after_s):.0f}"
                elif isinstance(error, Unavailable):  # The client repeats a call that is cut off.
                    return response
                await send(wire.line_of(Event(error=Failure.of(error))))
        except (ConnectionError, TimeoutError):
            if request.transport:
                request.transport.abort()
        return response

    async def _answer(
        self,
        request: web.Request,
        secret: str,
        token: Token,
        name: str,
        folder: Path,
        send: Callable[[bytes], Awaitable[None]],
    ) -> None:
        line = await (body := _Body(request)).line()
        call = await self.aside(lambda: _call_in(name, line))
        work: Callable[[Session], tickets.Answer] = Session.run
        if name.partition(".")[0] == wire.HELLO:
            hello = functools.partial(self.hello, token, name.partition(".")[2], call)
            name, call, work = wire.HELLO, Call(), lambda _: (wire.Reply("value", hello()), [])
        rules.admitted_arguments(token, rules.admit(token, name), call.arguments)  # Before any file is taken.
        if call.files and not token.has_role("analyst"):
            raise Forbidden("a viewer's token cannot send files")
        with self._room_for(call):
            for file in call.files:
                await self._receive(body, secret, file, folder)
        events, uploads = asyncio.Queue[Event | None](), os.fsencode(folder / wire.UPLOADS)
        with self.begun(token, name, call, folder, work, events) as running:
            running.add_done_callback(lambda _: events.put_nowait(None))
            event: Event | None = Event()
            while event:
                try:
                    event = await asyncio.wait_for(events.get(), wire.HEARTBEAT_S)
                except TimeoutError:
                    event = Event()
                await self.gate.holder(secret)
                if event:
                    await send(wire.line_of(event).replace(uploads, b""))
            reply, paths = running.result()
        await send(wire.line_of(Event(reply=reply)).replace(uploads, b""))
        for path in paths:
            with path.open("rb") as source:
                while chunk := source.read(wire.CHUNK_BYTES):
                    try:
                        await self.gate.holder(secret)
                    except ElasticError as error:  # A message would pass for a part of the file.
                        await self._audit.note_answer(status_of(error))
                        raise ConnectionAbortedError from None
                    await send(chunk)

    async def aside(self, work: Callable[[], T]) -> T:
        """For reading what a user has sent, during which the loop must serve everybody else."""
        return await asyncio.wrap_future(self._threads.submit(copy_context().run, work))

    def hello(self, token: Token, name: str, call: Call) -> wire.Hello:
        """It blocks. A call that the token may not make is refused when it comes, and recorded then."""
        ticket: str | float = time.time()
        if name in wire.TICKETED and token.has_role(rules.RULES[name].role):
            ticket = self._cluster._run(tickets.issue(self._cluster._control, token, name, call))
        return wire.Hello(token.name, token.role, token.sees_labels, ticket, tzdata.__version__)

    @contextlib.contextmanager
    def folder(self) -> Iterator[Path]:
        """For one call. It is made when it is first needed."""
        folder = self._scratch / secrets.token_hex(8)
        try:
            yield folder
        finally:
            if work := self._work_in.pop(folder, None):  # A submission goes on, though its client has gone.
                work.add_done_callback(lambda _: self._remove(folder))
            else:
                self._remove(folder)

    def _remove(self, folder: Path) -> None:
        if folder.exists():
            self._threads.submit(shutil.rmtree, folder, ignore_errors=True)

    @contextlib.contextmanager
    def _room_for(self, call: Call) -> Iterator[None]:
        size = sum(file.size for file in call.files)
        if size > MOST_UPLOADED_BYTES or len(call.files) > MOST_FILES:
            raise TooLarge(
                f"a gateway takes up to {MOST_FILES:,} files and {MOST_UPLOADED_BYTES >> 30} GiB a call; an "
                "operator can put more in a data folder, and say --no-upload"
            )
        if size and size > shutil.disk_usage(self._scratch).free // 2 - self._uploading_bytes:
            raise TooLarge(f"the gateway's disk has no room for {size:,} bytes now")
        self._uploading_bytes += size
        try:
            yield
        finally:
            self._uploading_bytes -= size

    async def _receive(self, body: "_Body", secret: str, file: wire.File, folder: Path) -> None:
        path = wire.within(folder, file.name)
        if file.name.startswith(("fetched-", "written")):
            raise InputError(f"{file.name!r} is no name for a file that is sent")
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            with path.open("xb") as target:
                while left := file.size - target.tell():
                    await self.gate.holder(secret)
                    if not target.write(await body.read(min(left, wire.CHUNK_BYTES))):
                        raise InputError("the call has fewer bytes than its files need")
            os.utime(path, ns=(file.mtime_ns, file.mtime_ns))
        except (ConnectionError, TimeoutError):
            raise
        except (OSError, UnicodeError, RecursionError) as error:
            cause = getattr(error, "strerror", "its name is unusable")
            raise InputError(f"the gateway cannot keep {file.name[:200]!a}: {cause}") from None

    @contextlib.contextmanager
    def begun(
        self,
        token: Token,
        name: str,
        call: Call,
        folder: Path,
        work: Callable[[Session], T],
        events: asyncio.Queue[Event | None] | None = None,
    ) -> Iterator[asyncio.Future[T]]:
        """Runs `work` on a thread, which is told to end when the block does."""
        loop, is_wanted, latest = asyncio.get_running_loop(), True, Event()

        def pass_on(event: Event) -> None:
            if event.warning:
                event = replace(event, warning=(event.warning[0], session.told(event.warning[1])))
            if events and is_wanted and (event.warning or events.qsize() < _MOST_WAITING_EVENTS):
                loop.call_soon_threadsafe(events.put_nowait, event)

        def tell(event: Event) -> None:
            nonlocal latest
            if not is_wanted:
                raise _Abandoned
            if event != latest:  # A client shows the last status again at each heartbeat.
                pass_on(latest := event)

        session: Session

        def once(cluster: Cluster, name: str, call: Call) -> tickets.Answer:
            nonlocal session
            session = Session(cluster, self._counts, token, name, call, folder, tell)
            return session.run()

        def run() -> T:
            nonlocal session
            session = Session(self._cluster, self._counts, token, name, call, folder, tell)
            if rules.RULES[name].is_audited:  # A page's other calls are only its means.
                note_call(name, call)
            _listener.set(pass_on)
            notes.listener.set(lambda text, kind: pass_on(Event(warning=(kind.__name__, text))))
            try:
                with self._audit.around(is_audited=rules.admit(token, name).is_audited):
                    if name not in wire.TICKETED:
                        return work(session)
                    cluster = tickets.with_ticket(self._cluster, token, name, call)
                    return cast(T, tickets.answered(cluster, name, call, functools.partial(once, cluster)))
            except (Unavailable, Forbidden):  # Their texts are the gateway's own.
                raise
            except ElasticError as error:
                raise replace(Failure.of(error), message=session.told(str(error))).error() from None
            except _Abandoned:
                raise ElasticError("the call was abandoned") from None
            except Exception as error:  # Its text may quote the input.
                stack = "".join(traceback.format_tb(error.__traceback__))
                _log.error("%s of %s raised %s\n%s", name, token.name, type(error).__name__, stack)
                if isinstance(error, TypeError | AttributeError):
                    raise InputError(f"an argument of {name} is missing, or of the wrong type") from None
                raise ElasticError(f"the gateway failed with {type(error).__name__}; see its log") from None

        self._work_in[folder] = thread = self._threads.submit(copy_context().run, run)
        running = asyncio.wrap_future(thread)
        try:
            yield running
        finally:
            is_wanted = False
            running.cancel()
            if not thread.done():  # It ends only at its next event, and counts until then.
                leave = self.gate.occupy(token)
                thread.add_done_callback(lambda _: loop.call_soon_threadsafe(leave))


class _Body:
    """A request's. aiohttp's own lines are too short for a call's."""

    def __init__(self, request: web.Request) -> None:
        self._content, self._ahead = request.content, b""

    async def read(self, most: int) -> bytes:
        """Empty at its end."""
        async with asyncio.timeout(CLIENT_SILENCE_S):
            chunk = self._ahead or await self._content.read(most)
        self._ahead = chunk[most:]
        return chunk[:most]

    async def line(self) -> bytes:
        line, is_whole = bytearray(), b""
        while not is_whole and (chunk := await self.read(wire.CHUNK_BYTES)):
            own, is_whole, self._ahead = chunk.partition(b"\n")
            line += own
            if len(line) > LONGEST_CALL_BYTES:
                raise TooLarge(f"a call takes up to {LONGEST_CALL_BYTES >> 20} MiB, besides its files")
        return bytes(line)


def _call_in(name: str, line: bytes) -> Call:
    try:
        note_call(name, call := wire.parsed(line or b"{}", Call))
    except ValueError as error:
        raise InputError(f"the call is malformed: {error}") from None
    return call
