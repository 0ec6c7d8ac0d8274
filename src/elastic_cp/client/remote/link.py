"""One request to a gateway: its address, its certificate, and any proxy on the way. urllib3 speaks HTTP."""

import contextlib
import io
import ipaddress
import os
import socket
import ssl
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator, Mapping
from typing import Any
from urllib.parse import unquote, urlsplit

import urllib3
from urllib3.connection import HTTPConnection, HTTPSConnection, ProxyConfig

from elastic_cp.client.remote import wire
from elastic_cp.errors import InputError

_CONNECT_S = 3.0


def checked(url: str) -> str:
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


def tls() -> ssl.SSLContext:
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


def proxy_for(url: str) -> urllib3.util.Url | None:
    """By `HTTPS_PROXY` and `NO_PROXY`, or the system's settings. A token in the clear goes to no proxy."""
    parts, named = urlsplit(url), urllib.request.getproxies().get("https")
    if not named or parts.scheme == "http" or urllib.request.proxy_bypass(parts.netloc):
        return None
    with contextlib.suppress(urllib3.exceptions.LocationParseError):
        proxy = urllib3.util.parse_url(named if "://" in named else f"http://{named}")
        if proxy.scheme in ("http", "https") and proxy.host:
            return proxy._replace(port=proxy.port or (443 if proxy.scheme == "https" else 80))
    raise InputError("HTTPS_PROXY takes http://HOST:PORT or https://HOST:PORT")


def to(url: str, context: ssl.SSLContext | None) -> HTTPConnection:
    """It is not connected yet. A proxy only tunnels, so it sees neither the token nor the data."""
    parts, proxy = urlsplit(url), proxy_for(url)
    host = parts.hostname or ""
    if parts.scheme == "http" or context is None:
        return HTTPConnection(host, parts.port or 80, timeout=_CONNECT_S)
    port, common = parts.port or 443, dict[str, Any](timeout=_CONNECT_S, ssl_context=context)
    common["assert_hostname"] = None if context.check_hostname else False
    if proxy is None:
        return HTTPSConnection(host, port, **common)
    config = ProxyConfig(None, False, None, None)
    link = HTTPSConnection(
        str(proxy.host).strip("[]"), proxy.port, proxy=proxy, proxy_config=config, **common
    )
    headers = urllib3.make_headers(proxy_basic_auth=proxy.auth and unquote(proxy.auth))
    link.set_tunnel(host, port, headers, proxy.scheme or "http")
    return link


@contextlib.contextmanager
def watched(
    link: HTTPConnection, answers: Callable[[], bool], silence_s: float
) -> Iterator[Callable[[], None]]:
    """Cuts the link once nothing has moved for `silence_s`, and the gateway `answers` no other call either.

    A tunnel may take megabytes at once and pass them on slowly. The gateway cannot say so meanwhile, since
    nginx stops passing an upload on once its answer begins. The block calls what it gets when bytes move.
    """
    is_over, heard_at = threading.Event(), time.monotonic()

    def renew() -> None:
        nonlocal heard_at
        heard_at = time.monotonic()

    def watch(twin: socket.socket) -> None:
        with twin, contextlib.suppress(OSError):
            while not is_over.wait(wire.HEARTBEAT_S):
                if time.monotonic() - heard_at > wire.HEARTBEAT_S and answers():
                    renew()
                elif time.monotonic() - heard_at > silence_s and not is_over.is_set():
                    return twin.shutdown(socket.SHUT_RDWR)

    assert link.sock
    twin = socket.fromfd(link.sock.fileno(), socket.AF_INET, socket.SOCK_STREAM)  # TLS is for one thread.
    threading.Thread(target=watch, args=[twin], daemon=True).start()
    try:
        yield renew
    finally:
        is_over.set()


class _Arriving(io.RawIOBase):
    def __init__(self, response: urllib3.HTTPResponse) -> None:
        self._response = response

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        chunk = self._response.read1(len(buffer))
        buffer[: len(chunk)] = chunk
        return len(chunk)


class Answer:
    """Its `body` gives a line as soon as that has come, where a response would wait for a full buffer."""

    def __init__(self, response: urllib3.HTTPResponse) -> None:
        self.status, self.reason = response.status, response.reason
        self.body = io.BufferedReader(_Arriving(response), 1 << 16)
