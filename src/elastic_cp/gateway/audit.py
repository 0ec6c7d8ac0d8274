"""The audit record: a line before and after whatever is done for a token, and one for each refusal."""

import asyncio
import contextlib
import os
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass
from pathlib import Path

from aiohttp import web

from elastic_cp import submissions
from elastic_cp.client.remote import wire
from elastic_cp.errors import Busy
from elastic_cp.gateway.privacy import words_in
from elastic_cp.protocol.core.datasets import PREFIX
from elastic_cp.protocol.core.tokens import Token

REFUSALS = {
    400: "InputError",
    401: "SignedOut",
    403: "Forbidden",
    413: "TooLarge",
    429: "Throttled",
    503: "Unavailable",
}
"""By HTTP's status, the outcome that is recorded."""
UNCOUNTED_A_SECOND = 10
"""Lines for a token's refusals that its own rate does not bound, and for those of all strangers together."""
_NAMED = ("id", "more", "age", "name", "role", "private_labels", "before", "week", "dry_run")
"""Of a change. Other values may be labels."""


class Unavailable(Busy):
    """This gateway cannot serve now, though another may."""


@dataclass
class _Request:
    entry: dict[str, object]
    """What is known of it so far."""
    has_failure: bool = False
    """Whether the record has that already."""


_request: ContextVar[_Request] = ContextVar("request")


def note_token(token: Token) -> None:
    if request := _request.get(None):
        request.entry |= {"token": token.name, "private_labels": token.sees_labels}


def note_call(name: str, call: wire.Call) -> None:
    """The record gets the names of all arguments, and only values that are never labels."""
    given, is_a_fit = call.arguments, "data" in call.arguments
    values = {own: str(given[own])[:1000] for own in _NAMED if own in given and not is_a_fit}
    inputs = words_in([given[own] for own in given if wire.KINDS.get(own) == "input"])
    datasets = (word[:200] for word in sorted(inputs) if word.startswith(PREFIX))
    _request.get().entry |= {
        "call": name.removeprefix(f"{wire.HELLO}.")[:100],
        "of": call.of[:200] or str(given.get("dataset", ""))[:200] or next(datasets, None),
        "arguments": {own[:100]: values.get(own) for own in list(given)[:100] if given[own]},
    }


class Audit:
    """Lines of JSON. The file is opened for each, so it can be rotated, or shared on one host."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._second, self._uncounted, self._left_out = 0, Counter[object](), 0

    def record(self, entry: dict[str, object] | None = None) -> None:
        """It blocks until the line is durable. Without an entry it only tries the file."""
        stamp = {"time": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())}
        try:
            self.path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            with open(self.path, "ab", 0, opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
                line = wire.line_of(stamp | entry) if entry else b""
                if file.write(line) < len(line):
                    raise OSError(0, "the disk is full")
                if self.path.is_file():
                    os.fsync(file.fileno())
        except OSError as error:
            raise Unavailable(f"the gateway cannot write its audit record: {error.strerror}", 5.0) from None

    @contextlib.contextmanager
    def around(self, *, is_audited: bool) -> Iterator[None]:
        """For a call's thread. Nothing is done unless its first line is durable."""
        request, outcome = _request.get(), "done"
        if is_audited:
            self.record(request.entry | {"outcome": "begun"})
        with submissions.collected() as jobs:
            try:
                yield
            except BaseException as error:
                outcome = type(error).__name__.lstrip("_")
                request.has_failure |= is_audited and isinstance(error, Exception)
                raise
            finally:
                if is_audited:
                    with contextlib.suppress(Unavailable):
                        self.record(request.entry | {"outcome": outcome, "jobs": jobs})

    @web.middleware
    async def middleware(
        self, request: web.Request, handler: Callable[[web.Request], Awaitable[web.StreamResponse]]
    ) -> web.StreamResponse:
        """Records whichever answer is a refusal."""
        _request.set(_Request({"token": None, "from": request.remote}))
        note_call(request.match_info.get("name") or f"{request.method} {request.path}", wire.Call())
        try:
            response = await handler(request)
        except web.HTTPException as answer:
            await self.note_answer(answer.status)
            raise
        await self.note_answer(response.status)
        return response

    async def note_answer(self, status: int) -> None:
        """A handler that sends its answer itself calls this first."""
        if status not in REFUSALS or (request := _request.get()).has_failure:
            return
        request.has_failure, entry = True, request.entry | {"outcome": REFUSALS[status]}
        if entry["token"] is None or status in (429, 503):
            if self._second != (second := int(time.monotonic())):
                self._second, self._uncounted = second, Counter()
            self._uncounted[entry["token"]] += 1
            if self._uncounted[entry["token"]] > UNCOUNTED_A_SECOND:
                self._left_out += 1
                return
        if self._left_out:
            entry["left_out"], self._left_out = self._left_out, 0
        with contextlib.suppress(Unavailable):
            await asyncio.to_thread(self.record, entry)
