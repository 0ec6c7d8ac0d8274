"""Calls to a gateway over HTTP. A call that is cut off is repeated, at the next address if there is one."""

import contextlib
import functools
import http.client
import ipaddress
import os
import random
import socket
import ssl
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from elastic_cp.client.remote import wire
from elastic_cp.client.remote.wire import Call, Event, File, Hello, Reply
from elastic_cp.errors import ElasticError, Forbidden, InputError, Stalled

T = TypeVar("T")

PATIENCE_S = 30.0
SILENCE_S = 10 * wire.HEARTBEAT_S
_CONNECT_S = 3.0
_RETRY_S = 0.25
_LONGEST_LINE_BYTES = 1 << 28
_TRY_AGAIN = (429, 502, 503, 504)

Save = Callable[[File, Path], None]
"""Writes the next of a reply's files to that path."""


class _CutOff(Exception):
    def __init__(self, reason: str, wait_s: float = 0.0) -> None:
        super().__init__(reason)
        self.wait_s = wait_s


class Connection:
    """It keeps no socket between calls, so threads and forked processes may share it."""

    def __init__(self, addresses: str, on_stall: Callable[[str], None] | None = None) -> None:
        self.addresses, self._on_stall = addresses, on_stall
        self._urls = [_checked(each.strip()) for each in addresses.split(",")]
        self._turn = random.randrange(len(self._urls))
        self._token = os.environ.get(wire.TOKEN_VARIABLE, "").strip()
        if not (self._token.isascii() and self._token.isprintable() and self._token):
            raise Forbidden(f"set {wire.TOKEN_VARIABLE} to the token that `elastic-cp token add` printed")
        self._tls = _tls() if any(urlsplit(url).scheme == "https" for url in self._urls) else None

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
        """Raises Stalled once no gateway has served for `patience_s`."""
        call = replace(call, files=[File.at(path, own) for own, path in files.items()])
        failures, failing_since = 0, 0.0
        while True:
            url = self._urls[(turn := self._turn) % len(self._urls)]
            try:
                with self._sent(url, name, call, files) as response:
                    while not (event := _next_event(url, response)).reply:
                        failures = 0
                        if event.stall and self._on_stall:
                            self._on_stall(event.stall)
                        on_event(event)
                    return on_reply(event.reply, functools.partial(_save, url, response))
            except _CutOff as cut:
                failing_since = failing_since if failures else time.monotonic()
                failures, self._turn = failures + 1, turn + 1
                call = replace(call, attempt=call.attempt + 1)
                if failures % len(self._urls):
                    continue
                if time.monotonic() - failing_since >= patience_s:
                    raise Stalled(str(cut)) from None
                if self._on_stall and failures > len(self._urls):
                    self._on_stall(str(cut))
                time.sleep(max(cut.wait_s, _RETRY_S) * random.uniform(1, 2))

    @contextlib.contextmanager
    def _sent(
        self, url: str, name: str, call: Call, files: Mapping[str, Path]
    ) -> Iterator[http.client.HTTPResponse]:
        parts, line = urlsplit(url), wire.line_of(call)
        link = (
            http.client.HTTPSConnection(parts.netloc, timeout=_CONNECT_S, context=self._tls)
            if parts.scheme == "https"
            else http.client.HTTPConnection(parts.netloc, timeout=_CONNECT_S)
        )
        size = len(line) + sum(file.size for file in call.files)
        headers = {"Authorization": f"Bearer {self._token}", "Content-Length": str(size)}
        with contextlib.closing(link):
            with _cut_off_at(url):
                link.connect()
                link.sock.settimeout(SILENCE_S)
                link.request("POST", parts.path + wire.ROOT + name, line, headers)
                with contextlib.suppress(
                    ConnectionError, ssl.SSLEOFError
                ):  # It may have refused, and says why.
                    for file in call.files:
                        _send_file(link.sock, file, files[file.name])
                response = link.getresponse()
            with response:
                yield response


def _as_hello(reply: Reply, _: Save) -> Hello:
    return msgspec.convert(reply.value, Hello)


def _checked(url: str) -> str:
    try:
        parts = urlsplit(url)
        is_plain = (
            parts.hostname and parts.port != 0 and not (parts.username or parts.query or parts.fragment)
        )
    except ValueError:
        is_plain = False
    if not (wire.is_address(url) and is_plain):
        raise InputError("--cluster takes a gateway as https://HOST:PORT, or several with commas between")
    if parts.scheme == "http" and not _is_loopback(parts.hostname or ""):
        raise InputError(f"{url} would get your token in the clear; off loopback, say https://")
    return url.rstrip("/")


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _tls() -> ssl.SSLContext:
    """A cluster's own authority signs only for that cluster, and names only its ledger's hosts."""
    authority = os.environ.get(wire.AUTHORITY_VARIABLE) or None
    try:
        context = ssl.create_default_context(cafile=authority)
    except OSError as error:
        raise InputError(f"{wire.AUTHORITY_VARIABLE}: cannot use {authority}: {error}") from None
    signers = context.get_ca_certs()
    context.check_hostname = not (authority and signers and all(map(_is_a_clusters, signers)))
    return context


def _is_a_clusters(authority: Mapping[str, object]) -> bool:
    return "'elastic-cp authority " in str(authority["subject"])


@contextlib.contextmanager
def _cut_off_at(url: str) -> Iterator[None]:
    try:
        yield
    except ssl.SSLCertVerificationError as error:
        raise InputError(
            f"cannot trust {url}: {error.verify_message}. If the cluster or your own authority signed its "
            f"certificate, set {wire.AUTHORITY_VARIABLE} to a copy of the authority's, such as authority.pem"
        ) from None
    except (OSError, http.client.HTTPException) as error:
        raise _CutOff(f"no answer from {url} ({getattr(error, 'strerror', None) or error})") from None


def _send_file(link: socket.socket, file: File, path: Path) -> None:
    for chunk in _chunks(file, path):
        link.sendall(chunk)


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


def _next_event(url: str, response: http.client.HTTPResponse) -> Event:
    with _cut_off_at(url):
        line = response.readline(_LONGEST_LINE_BYTES)
    try:
        event = wire.parsed(line, Event)
    except ValueError:
        if response.status in _TRY_AGAIN or (response.status == 200 and not line.endswith(b"\n")):
            raise _CutOff(f"no answer from {url}") from None
        raise ElasticError(
            f"{url} is no gateway of this release: it answers {response.status} {response.reason}"
        ) from None
    if event.error and response.status in _TRY_AGAIN:
        raise _CutOff(event.error.message, event.error.retry_after_s)
    if event.error:
        raise event.error.error()
    return event


def _save(url: str, response: http.client.HTTPResponse, file: File, path: Path) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as target:
        while left := file.size - target.tell():
            with _cut_off_at(url):
                if not (chunk := response.read(min(left, wire.CHUNK_BYTES))):
                    raise ConnectionError("its answer broke off")
            target.write(chunk)
        target.flush()
        os.fsync(target.fileno())
