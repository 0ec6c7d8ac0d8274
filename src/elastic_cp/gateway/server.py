"""The HTTP server of `serve`, and of `dashboard`, which has only its status page and its metrics."""

import asyncio
import contextlib
import hmac
import ipaddress
import os
import socket
import ssl
import warnings
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from aiohttp import web

from elastic_cp.client.api.cluster import Cluster
from elastic_cp.client.monitor.dashboard import Snapshots
from elastic_cp.client.remote import wire
from elastic_cp.client.scratch import working_folder
from elastic_cp.cluster import local
from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.gateway import calls, pages
from elastic_cp.gateway.audit import Audit, Unavailable
from elastic_cp.protocol.core.tasks import beside
from elastic_cp.resources import work_folder

_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": f"{pages.POLICY}; frame-ancestors 'none'",
    "Referrer-Policy": "no-referrer",
    "X-Accel-Buffering": "no",  # Or nginx holds the heartbeats back.
    "X-Content-Type-Options": "nosniff",
}
_LARGEST_FORM_BYTES = 1 << 16
_Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


class Place(NamedTuple):
    listen: str
    port: int
    certificate: Path | None


def token_for(config: ClusterConfig) -> str:
    """Derived one way from the cluster's secret, so it opens the dashboard and nothing else."""
    return hmac.new(config.secret, b"elastic-cp dashboard 1", "sha256").hexdigest()[:32]


def dashboard(cluster: Cluster) -> web.Application:
    token, snapshots = token_for(cluster.config).encode(), Snapshots(cluster)

    async def page(request: web.Request) -> web.Response:
        offered = request.query.get("token") or wire.bearer_in(request.headers)
        if not hmac.compare_digest(offered.encode(errors="replace"), token):
            raise web.HTTPUnauthorized(headers={"WWW-Authenticate": "Bearer"}, text="the token is needed\n")
        now = await snapshots.latest()
        return pages.status_page(now) if request.path == "/" else pages.metrics_page(now)

    return _application([web.get("/", page), web.get("/metrics", page)], _HEADERS)


def gateway(cluster: Cluster, audit: Audit, scratch: Path) -> web.Application:
    own = calls.Calls(cluster, audit, scratch)
    routes = [web.post(wire.ROOT + "{name}", own.answer), *pages.Pages(own, Snapshots(cluster)).routes()]
    # Under `no-referrer` a browser would not say which site a form is from.
    app = _application(routes, _HEADERS | {"Referrer-Policy": "same-origin"})
    app.middlewares.extend([audit.middleware, _only_from_this_site])
    return app


def _application(routes: list[web.RouteDef], headers: dict[str, str]) -> web.Application:
    async def add_headers(_: web.Request, response: web.StreamResponse) -> None:
        response.headers.update(headers)

    app = web.Application(client_max_size=_LARGEST_FORM_BYTES, handler_args={"auto_decompress": False})
    app.on_response_prepare.append(add_headers)
    app.add_routes(routes)
    return app


@web.middleware
async def _only_from_this_site(request: web.Request, handler: _Handler) -> web.StreamResponse:
    """Another site may link to the status page. A cookie also goes to other ports, so it proves nothing."""
    site, origin = request.headers.get("Sec-Fetch-Site"), request.headers.get("Origin")
    is_ours = (
        site in ("same-origin", "none") if site else not origin or urlsplit(origin).netloc == request.host
    )
    is_a_link = (request.method, request.path, request.headers.get("Sec-Fetch-Mode")) == (
        "GET",
        "/",
        "navigate",
    )
    if not (is_ours or is_a_link):
        raise web.HTTPForbidden(text="a request from another site is refused; type the address yourself\n")
    return await handler(request)


def serve(cluster: Path, place: Place, audit: Path | None, announce: Callable[[str], None]) -> None:
    """Runs until the process is interrupted."""
    state = Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"))
    record = Audit((audit or state / "elastic-cp" / "audit.jsonl").absolute())
    try:
        record.record()
    except Unavailable as error:
        raise InputError(f"{record.path}: {error}; name another file with --audit") from None
    warnings.simplefilter("ignore")  # Those of libraries may quote the input.
    with working_folder(work_folder()) as scratch:
        lines = "gateway: {}", f"audit:   {record.path}"
        _serve(cluster, lambda connected: gateway(connected, record, scratch), place, lines, announce)


def serve_dashboard(cluster: Path, place: Place, announce: Callable[[str], None]) -> None:
    page = f"page:    {{}}/?token={token_for(ClusterConfig.load(cluster))}"
    lines = page, "metrics: {}/metrics, with that token as a bearer token"
    _serve(cluster, dashboard, place, lines, announce)


def _serve(
    cluster: Path,
    make: Callable[[Cluster], web.Application],
    place: Place,
    lines: tuple[str, ...],
    announce: Callable[[str], None],
) -> None:
    """The `lines` are announced with the address in place of `{}`."""
    config = ClusterConfig.load(cluster)
    listen, port, certificate = place
    try:
        family, _, _, _, address = socket.getaddrinfo(listen, port, type=socket.SOCK_STREAM)[0]
        tls = tls_for(config, certificate, ipaddress.ip_address(address[0]).is_loopback)
        listener = socket.create_server(address, family=family)
    except OSError as error:
        raise InputError(f"cannot listen on {listen}, port {port}: {error.strerror}") from error
    host = f"[{listen}]" if ":" in listen else listen
    for line in lines:
        announce(line.replace("{}", f"{'https' if tls else 'http'}://{host}:{listener.getsockname()[1]}"))
    is_due = True
    with contextlib.closing(listener):
        while is_due:
            with Cluster(cluster, on_stall=calls.tell_stall) as connected:
                is_due = _run(listener, tls, make(connected), connected.config)


def _run(
    listener: socket.socket, tls: ssl.SSLContext | None, app: web.Application, config: ClusterConfig
) -> bool:
    """Returns whether it has ended because another local cluster runs in the place of its own."""
    is_replaced = False

    def end() -> None:
        raise web.GracefulExit

    async def watch() -> None:
        nonlocal is_replaced
        while config.is_local and not is_replaced:
            await asyncio.sleep(wire.HEARTBEAT_S)
            with contextlib.suppress(ElasticError, OSError):  # A restore is under way.
                if is_replaced := await asyncio.to_thread(_is_replaced, config):
                    asyncio.get_running_loop().call_soon(end)

    async def watching(_: web.Application) -> AsyncIterator[None]:
        with beside(watch()):
            yield

    app.cleanup_ctx.append(watching)
    web.run_app(
        app,
        sock=listener.dup(),
        ssl_context=tls,
        access_log=None,
        print=None,
        backlog=1024,
        shutdown_timeout=1,
    )
    return is_replaced


def _is_replaced(config: ClusterConfig) -> bool:
    return ClusterConfig.load(config.path).key != config.key and bool(local.running(config.path))


def tls_for(config: ClusterConfig, certificate: Path | None, on_loopback: bool) -> ssl.SSLContext | None:
    if certificate is None and on_loopback:
        return None
    if certificate is None and config.is_local:
        raise InputError("off loopback it needs TLS; a local cluster needs --certificate for that")
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        if certificate:
            context.load_cert_chain(certificate)
        else:
            context.load_cert_chain(config.keys.certificate, config.keys.private_key)
    except OSError as error:
        raise InputError(f"cannot use {certificate or config.keys.certificate}: {error}") from error
    return context
