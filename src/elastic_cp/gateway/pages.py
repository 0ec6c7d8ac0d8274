"""What a browser gets. A page makes its calls as the commands do, under the same rules.

Every address is relative, and so is the cookie's path, since a proxy may serve the pages under a prefix.
"""

import asyncio
import base64
import dataclasses
import hashlib
import math
import re
import time
from collections.abc import Awaitable, Callable, Mapping
from typing import Any, TypeVar
from urllib.parse import quote

from aiohttp import web
from msgspec.structs import replace

from elastic_cp.client import notes
from elastic_cp.client.api import changes as changes_api
from elastic_cp.client.api.datasets import DatasetFacts
from elastic_cp.client.filters import conditions
from elastic_cp.client.monitor.dashboard import REFRESH_S, Detail, Snapshot, Snapshots
from elastic_cp.client.monitor.metrics import exposition, of_resources
from elastic_cp.client.pages.html_pages import CONTENT_POLICY, render
from elastic_cp.client.remote.wire import HELLO, Call, bearer_in
from elastic_cp.client.results.modes import label_text, numbering_of, time_of
from elastic_cp.client.status import Status
from elastic_cp.errors import ElasticError, Forbidden, InputError
from elastic_cp.gateway import rules, withholding
from elastic_cp.gateway.calls import Calls, status_of
from elastic_cp.gateway.gate import SignedOut
from elastic_cp.gateway.session import PAGE_PATIENCE_S, Session
from elastic_cp.protocol.core.datasets import PREFIX
from elastic_cp.protocol.core.tokens import Token

T = TypeVar("T")
_Page = Callable[[web.Request, Token], Awaitable[web.Response]]

_SCRIPT_HASH = base64.b64encode(hashlib.sha256(render("renew.js").encode()).digest()).decode()
POLICY = f"{CONTENT_POLICY}; script-src 'sha256-{_SCRIPT_HASH}'; connect-src 'self'; form-action 'self'"
"""Only the script that renews the page may run. Reloading it instead would clear the reader's selection."""
COOKIE = "elastic-cp-token"
_MOST_ROWS = 20_000
_LINKED = re.compile(r"fit|jobs/[\w-]+/(report|changes)", re.ASCII)


def status_page(now: Snapshot, **more: object) -> web.Response:
    return _page(render("dashboard.html", POLICY, now=now, refresh_s=REFRESH_S, **more))


def metrics_page(now: Snapshot) -> web.Response:
    text = exposition(now.jobs, now.nodes, reachable=now.trouble is None)
    text += of_resources(now.machines, now.datasets, now.seconds_left, now.fits_left)
    return web.Response(body=text.encode(), headers={"Content-Type": "text/plain; version=0.0.4"})


def _page(text: str, status: int = 200) -> web.Response:
    return web.Response(text=text, content_type="text/html", status=status)


def _plain(
    request: web.Request, title: str, holder: Token | None, error: ElasticError | None = None, **more: object
) -> web.Response:
    more |= {"root": "../" * (request.rel_url.raw_path.count("/") - 1), "here": request.path[1:]}
    text = render("gateway.html", POLICY, title=title, holder=holder, trouble=error and str(error), **more)
    return _page(text, status_of(error) if error else 200)


class Pages:
    def __init__(self, calls: Calls, snapshots: Snapshots) -> None:
        self._calls, self._snapshots = calls, snapshots

    def routes(self) -> list[web.RouteDef]:
        pages: dict[str, _Page] = {
            "/": self._status,
            "/metrics": self._metrics,
            "/fit": self._fit_form,
            "/jobs/{job}/report": self._report,
            "/jobs/{job}/changes": self._changes,
        }
        return [
            *(web.get(path, self._signed_in(page), allow_head=False) for path, page in pages.items()),
            web.post("/fit", self._signed_in(self._fit)),
            *(web.post(path, self._sign_in) for path in ("/", "/sign-in")),
            web.get("/sign-in", self._signed_in(self._status), allow_head=False),
            web.post("/sign-out", self._sign_out),
        ]

    def _signed_in(self, page: _Page) -> Callable[[web.Request], Awaitable[web.Response]]:
        async def guarded(request: web.Request) -> web.Response:
            secret, token = bearer_in(request.headers) or request.cookies.get(COOKIE, ""), None
            try:
                with self._calls.gate.place(token := await self._calls.gate.holder(secret)):
                    response = await page(request, token)
                await self._calls.gate.holder(secret)
                return response
            except SignedOut as error:
                (response := _plain(request, "Sign in", None, error if secret else None)).set_status(401)
                return response
            except ElasticError as error:
                refresh_s = REFRESH_S * (page == self._status)  # It recovers by itself.
                return _plain(request, "That did not work", token, error, refresh_s=refresh_s)

        return guarded

    async def _sign_in(self, request: web.Request) -> web.Response:
        form = await request.post()
        secret, then = (str(form.get(name, "")).strip() for name in ("token", "then"))
        then, scope = then if _LINKED.fullmatch(then) else "", ""  # A browser then takes the form's folder.
        try:
            await self._calls.gate.holder(secret)
        except ElasticError as error:
            return _plain(request, "Sign in", None, error, then=then)
        seen = re.sub(r"\w+://[^/]*|[?#].*", "", request.headers.get("Referer", ""))
        if seen and not (then or seen.endswith(("/", "/sign-in", "/metrics", "/report", "/changes"))):
            scope = quote(seen, "/%")  # A proxy serves `/cp` as `/cp/`, and that folder is the whole host.
            then = scope.rpartition("/")[2] + "/"
        response = _to(then)
        is_secure = request.secure or request.headers.get("Origin", "").startswith("https:")
        response.set_cookie(COOKIE, secret, path=scope, httponly=True, samesite="Strict", secure=is_secure)
        return response

    async def _sign_out(self, _: web.Request) -> web.Response:
        (response := _to("")).del_cookie(COOKIE, path="")
        return response

    async def _snapshot(self, token: Token) -> Snapshot:
        now = await self._snapshots.latest()

        def with_reason(job: Status) -> Status:
            is_told = job.job in now.refusals and job.submitter == token.name
            return replace(job, reason=now.refusals[job.job]) if is_told else job

        details = [dataclasses.replace(own, status=with_reason(own.status)) for own in now.details]
        now = dataclasses.replace(now, details=details)
        if token.sees_labels:
            return now
        details = [
            Detail(status, own.curve if status.nnz else None, withholding.shown_events(own.failures))
            for own in now.details
            for status in [withholding.shown_status(token, own.status)]
        ]
        jobs = [withholding.shown_status(token, each) for each in now.jobs]
        datasets = await asyncio.to_thread(self._calls.shown_datasets, now.datasets)
        return dataclasses.replace(now, jobs=jobs, details=details, datasets=datasets)

    async def _status(self, request: web.Request, token: Token) -> web.Response:
        has_all = "all" in request.query
        return status_page(await self._snapshot(token), holder=token, root="", has_all=has_all)

    async def _metrics(self, _: web.Request, token: Token) -> web.Response:
        return metrics_page(await self._snapshot(token))

    async def _run(self, token: Token, name: str, call: Call, work: Callable[[Session], T]) -> T:
        with (
            self._calls.folder() as folder,
            self._calls.begun(token, name, call, folder, work) as running,
        ):
            return await running

    async def _value(self, token: Token, name: str, call: Call) -> Any:
        return (await self._run(token, name, call, Session.run))[0].value

    async def _report(self, request: web.Request, token: Token) -> web.Response:
        job = request.match_info["job"]
        return _page(await self._run(token, "job.export", Call(job), lambda session: session.report(job)))

    async def _changes(self, request: web.Request, token: Token) -> web.Response:
        def compare(session: Session) -> dict[str, Any]:
            result, changes = session.compared(job)
            choices = [*result.exported_modes, changes_api.COMPONENT]
            shown: dict[str, Any] = {
                "choices": choices,
                "by": request.query.get("by", choices[0]),
                "rows": [],
                "notes": (told := list[str]()),
            }
            notes.listener.set(lambda text, _: told.append(session.told(text)))
            try:
                table = changes(shown["by"])
            except InputError as error:
                return shown | {"error": InputError(session.told(str(error)))}
            sides = {"after": changes_api.AFTER_DATES, "before": changes_api.BEFORE_DATES}
            dates = {
                side: table.schema.metadata[key.encode()].decode().split(",") for side, key in sides.items()
            }
            by, rows = shown["by"], table.to_pylist()
            if by in result.modes and (part := time_of(result, by)):
                for row in (row for row in rows if (row["label"] or "").isdecimal()):
                    row["label"] = label_text(int(row["label"]), part, numbering_of(result, by))
            least = float(table.schema.metadata[changes_api.LEAST_CHANGE.encode()])
            return shown | dates | {"rows": rows, "least": max(least, 0.01) if math.isfinite(least) else None}

        job = request.match_info["job"]
        found = await self._run(token, "job.export", Call(job), compare)
        title = f"What changed in job {job}"
        return await self._calls.aside(lambda: _plain(request, title, token, most_rows=_MOST_ROWS, **found))

    async def _fit_form(
        self,
        request: web.Request,
        token: Token,
        form: Mapping[str, str] | None = None,
        error: ElasticError | None = None,
    ) -> web.Response:
        rules.admit(token, "cluster.submit")
        names = [each.name for each in await self._value(token, "cluster.datasets", Call())]
        datasets = [await self._value(token, "dataset.show", Call(name)) for name in names]
        named = (form or request.query).get("dataset")
        chosen = next((own for own in datasets if own.name == named), datasets[0] if datasets else None)
        form = form or (_suggested(chosen) if chosen else {})
        hello = await self._run(
            token, HELLO, Call(), lambda _: self._calls.hello(token, "cluster.submit", Call())
        )
        shown = {"datasets": datasets, "chosen": chosen, "form": form, "ticket": hello.ticket}
        return _plain(request, "Start a fit", token, error, **shown)

    async def _fit(self, request: web.Request, token: Token) -> web.Response:
        form = {name: str(value).strip() for name, value in (await request.post()).items()}
        try:
            job = await self._value(
                token, "cluster.submit", await self._calls.aside(lambda: _submission(form))
            )
            await self._await_the_load(token, job)
        except ElasticError as error:
            return await self._fit_form(request, token, form, error)
        return _to("")

    async def _await_the_load(self, token: Token, job: str) -> None:
        """Only the nodes can find fault with some entries. If that takes long, the status page tells."""
        deadline = time.monotonic() + PAGE_PATIENCE_S
        while time.monotonic() < deadline:
            status = await self._value(token, "job.status", Call(job))
            if status.bad_input:
                raise InputError(status.reason)
            if status.state not in ("queued", "loading"):
                return
            await asyncio.sleep(0.2)


def _to(page: str) -> web.Response:
    return web.Response(status=303, headers={"Location": f"./{page}"})


def _suggested(dataset: DatasetFacts) -> dict[str, str]:
    modes = (f"{own}:hour-of-week" if own == dataset.dated_by else own for own in dataset.columns)
    return {"modes": ",".join(modes), "rank": "12"}


def _submission(form: Mapping[str, str]) -> Call:
    """With the form's ticket, so that a second click starts no second fit, though other entries do."""
    if "@" in (where := form.get("where", "")):
        raise Forbidden("a filter's labels cannot come from a file here; list them, or use the command")
    given: dict[str, Any] = {name: form[name] for name in ("since", "until", "name") if form.get(name)}
    given |= {"data": {"paths": [PREFIX + form.get("dataset", "")]}, "where": conditions(where) or None}
    given["modes"] = [each.strip() for each in form["modes"].split(",")] if form.get("modes") else None
    try:
        given["rank"] = [int(each) for each in form.get("rank", "").split(",")]
        given["time_limit"] = float(form["time_limit"]) if form.get("time_limit") else None
    except ValueError:
        raise InputError("the rank and the time limit take numbers") from None
    return Call("", {name: value for name, value in given.items() if value is not None}, form.get("ticket"))
