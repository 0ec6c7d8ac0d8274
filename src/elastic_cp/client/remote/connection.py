"""Calls to a gateway over HTTP. A call that is cut off is repeated, at the next address if there is one."""

import contextlib
import functools
import http.client
import os
import random
import ssl
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

import msgspec
import urllib3
from msgspec.structs import replace

from elastic_cp.client.notes import warn
from elastic_cp.client.remote import link, wire
from elastic_cp.client.remote.wire import Call, Event, File, Hello, Reply
from elastic_cp.errors import ElasticError, Forbidden, InputError, Stalled

T = TypeVar("T")

PATIENCE_S = 30.0
SILENCE_S = 10 * wire.HEARTBEAT_S
_LONGEST_DRAIN_S = 60.0, 600.0
"""The bounds of the patience with an upload that is on its way, while its gateway answers other calls."""
_MOST_FRESH_STARTS = 4
_RETRY_S = 0.25
_LONGEST_LINE_BYTES = 1 << 28
_TRY_AGAIN = (429, 502, 503, 504)

Save = Callable[[File, Path], None]
"""Writes the next of a reply's files to that path."""


class _CutOff(Exception):
    def __init__(self, reason: str, wait_s: float = 0.0) -> None:
        super().__init__(reason)
        self.wait_s = wait_s


class _Distrusted(_CutOff):
    pass


class Connection:
    """It keeps no socket between calls, so threads and forked processes may share it."""

    def __init__(self, addresses: str, on_stall: Callable[[str], None] | None = None) -> None:
        self.addresses, self._on_stall = addresses, on_stall
        self._urls = [link.checked(each.strip()) for each in addresses.split(",")]
        self._turn = random.randrange(len(self._urls))
        self._token = os.environ.get(wire.TOKEN_VARIABLE, "").strip()
        if not (self._token.isascii() and self._token.isprintable() and self._token):
            raise Forbidden(f"set {wire.TOKEN_VARIABLE} to the token that `elastic-cp token add` printed")
        self._tls = link.tls() if any(urlsplit(url).scheme == "https" for url in self._urls) else None

    def hello(self, name: str, call: Call, patience_s: float) -> Hello:
        return self.call(f"{wire.HELLO}.{name}", call, {}, patience_s, lambda _: None, _as_hello)

    def call(
        self,
        name: str,
        call: Call,
        files: Mapping[str, Path],
        patience_s: float,
        on_event: Callable[[Event], None],
        on_reply: Callable[[Reply, Save], T],
    ) -> T:
        """Raises Stalled after `patience_s` without progress.

        An answer that begins is progress, until several in a row were cut off with their work lost.
        """
        call = replace(call, files=[File.at(path, own) for own, path in files.items()])
        failures, failing_since, fresh_starts, distrusted = 0, 0.0, 0, dict[str, str]()
        while True:
            url, has_begun, goes_on = self._urls[(turn := self._turn) % len(self._urls)], False, False
            stall: str | None = None
            try:
                with self._sent(url, name, call, files, patience_s) as answer:
                    while True:
                        event, has_begun = _next_event(url, answer), True
                        if event.reply:
                            for reason in distrusted.values():
                                warn(reason)
                            goes_on = False
                            return on_reply(event.reply, functools.partial(_save, url, answer))
                        if event.status:  # A job outlasts its call, unless it answers a question.
                            goes_on = not event.status.ended and wire.TICKETED.get(name) != "question"
                            stall = event.status.reason if event.status.state == "stalled" else None
                        if event.stall and self._on_stall:
                            self._on_stall(event.stall)
                        stall = event.stall or stall  # A repeat starts the gateway's own clock anew.
                        on_event(event)
            except _CutOff as cut:
                if isinstance(cut, _Distrusted):
                    distrusted[url] = str(cut)
                    if distrusted.keys() == set(self._urls):
                        raise InputError(str(cut)) from None
                fresh_starts = 0 if goes_on and not stall else fresh_starts + has_begun
                if not failures or (has_begun and fresh_starts <= _MOST_FRESH_STARTS):
                    failures, failing_since = 0, time.monotonic()
                failures, self._turn = failures + 1, turn + 1
                call = replace(call, attempt=call.attempt + 1)
                if failures % len(self._urls):
                    continue
                reason = stall or str(cut)
                if fresh_starts > _MOST_FRESH_STARTS and not stall:
                    reason += f", and {fresh_starts} answers broke off; does a proxy limit a request's time?"
                if time.monotonic() - failing_since >= patience_s:
                    raise Stalled(reason) from None
                if self._on_stall and failures > len(self._urls):
                    self._on_stall(reason)
                time.sleep(max(cut.wait_s, _RETRY_S) * random.uniform(1, 2))

    @contextlib.contextmanager
    def _sent(
        self, url: str, name: str, call: Call, files: Mapping[str, Path], patience_s: float = 0.0
    ) -> Iterator[link.Answer]:
        line, request = wire.line_of(call), link.to(url, self._tls)
        size = len(line) + sum(file.size for file in call.files)
        headers = {"Authorization": f"Bearer {self._token}", "Content-Length": str(size)}
        with contextlib.closing(request):
            with _cut_off_at(url), contextlib.ExitStack() as upload:
                request.connect()
                socket, request.timeout, on_progress = request.sock, SILENCE_S, lambda: None
                if size > 1 << 16:
                    request.timeout = sorted([patience_s, *_LONGEST_DRAIN_S])[1]
                    answers = functools.partial(self._answers, url)
                    silence_s = SILENCE_S * (1 + call.attempt // len(self._urls))  # The link may be full.
                    on_progress = upload.enter_context(link.watched(request, answers, silence_s))
                # It may have refused, and says why.
                with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
                    path = urlsplit(url).path + wire.ROOT + name
                    request.request("POST", path, line, headers, preload_content=False)
                    for file in call.files:
                        _send_file(request.send, file, files[file.name], on_progress)
                response = request.getresponse()
                assert socket
                socket.settimeout(SILENCE_S)
            with response:
                yield link.Answer(response)

    def _answers(self, url: str) -> bool:
        with contextlib.suppress(_CutOff, ElasticError), self._sent(url, wire.HELLO, Call(), {}) as answer:
            return answer.status in (200, 429)
        return False


def _as_hello(reply: Reply, _: Save) -> Hello:
    return msgspec.convert(reply.value, Hello)


@contextlib.contextmanager
def _cut_off_at(url: str) -> Iterator[None]:
    def place() -> str:
        return f"{url} through the proxy {proxy.netloc}" if (proxy := link.proxy_for(url)) else url

    try:
        yield
    except ssl.SSLCertVerificationError as error:
        advice = (
            "Its operator must renew the certificate"
            if "expired" in str(error)
            else "If the cluster or your own authority signed its certificate, set "
            f"{wire.AUTHORITY_VARIABLE} to a copy of the authority's, such as authority.pem"
        )
        raise _Distrusted(f"cannot trust {place()}: {error.verify_message.rstrip('.')}. {advice}") from None
    except (OSError, http.client.HTTPException, urllib3.exceptions.HTTPError) as error:
        cause = error.__cause__ or error
        raise _CutOff(f"no answer from {place()} ({getattr(cause, 'strerror', None) or cause})") from None


def _send_file(
    send: Callable[[bytes], None], file: File, path: Path, on_progress: Callable[[], None]
) -> None:
    for chunk in _chunks(file, path):
        send(chunk)
        on_progress()


def _chunks(file: File, path: Path) -> Iterator[bytes]:
    """The last is held back if the file has changed, so that the gateway never has all of a mixture."""
    try:
        with path.open("rb") as source:
            for start in range(0, file.size, wire.CHUNK_BYTES):
                chunk = source.read(min(wire.CHUNK_BYTES, file.size - start))
                if File.at(path, file.name) != file:
                    raise InputError(f"{path}: the file changed while it was sent")
                yield chunk
    except OSError as error:
        raise InputError(f"{path}: cannot be read ({error.strerror})") from None


def _next_event(url: str, answer: link.Answer) -> Event:
    with _cut_off_at(url):
        line = answer.body.readline(_LONGEST_LINE_BYTES)
    try:
        event = wire.parsed(line, Event)
    except ValueError:
        if answer.status in _TRY_AGAIN or (answer.status == 200 and not line.endswith(b"\n")):
            raise _CutOff(f"no answer from {url}") from None
        said = f"{url} answers {answer.status} {answer.reason}"
        if answer.status == 413:
            raise InputError(f"{said}: a proxy before the gateway refuses an upload of this size") from None
        raise ElasticError(
            f"{said}, as no gateway does; check the address, and any proxy before it"
        ) from None
    if event.error and answer.status in _TRY_AGAIN:
        raise _CutOff(event.error.message, event.error.retry_after_s)
    if event.error and event.error.message.startswith(f"a gateway does not offer '{wire.HELLO}."):
        raise InputError(f"{url} is of an earlier release; have it upgraded, or use that release's client")
    if event.error:
        raise event.error.error()
    return event


def _save(url: str, answer: link.Answer, file: File, path: Path) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as target:
        while left := file.size - target.tell():
            with _cut_off_at(url):
                if not (chunk := answer.body.read(min(left, wire.CHUNK_BYTES))):
                    raise ConnectionError("its answer broke off")
            target.write(chunk)
        target.flush()
        os.fsync(target.fileno())
