"""Refusals in the audit record, and what calls that run side by side must not share."""

import asyncio
import contextlib
import io
import json
import threading
import warnings
from unittest import mock

import pytest
from aiohttp import ClientError, web
from aiohttp.test_utils import TestClient, TestServer

from elastic_cp.client import notes
from elastic_cp.client.remote import wire
from elastic_cp.gateway import audit, calls, gate, server
from elastic_cp.gateway.session import Session

FORM = {"Content_Type": "application/x-www-form-urlencoded"}
LARGE = json.dumps({"files": [{"name": "a", "size": calls.MOST_UPLOADED_BYTES + 1}]})
REFUSED = {
    "unknown": ((None, "dataset.delete", "SignedOut"), "/v1/hello.dataset.delete", "{}", {}),
    "role": (("viewer", "dataset.delete", "Forbidden"), "/v1/dataset.delete", "{}", {}),
    "large": (("operator", "dataset.add", "TooLarge"), "/v1/dataset.add", LARGE, {}),
    "malformed": (("analyst", "cluster.submit", "InputError"), "/v1/cluster.submit", "[", {}),
    "form": (("viewer", "cluster.submit", "Forbidden"), "/fit", "dataset=taps&rank=3", FORM),
    "entries": (("analyst", "POST /fit", "Forbidden"), "/fit", "dataset=taps&rank=3&where=a%3D@b", FORM),
    "large form": (("analyst", "POST /fit", "TooLarge"), "/fit", "rank=" + "3" * 100_000, FORM),
    "sign-in": ((None, "POST /sign-in", "SignedOut"), "/sign-in", "token=wrong", FORM),
    "other site": ((None, "POST /fit", "Forbidden"), "/fit", "", {"Origin": "null"}),
}


@pytest.mark.parametrize("case", REFUSED)
def test_each_refusal_has_one_line(site, case):
    (line, path, body, headers), before = REFUSED[case], len(site.gateway.entries())
    assert (
        site.gateway.request("POST", path, site.tokens.get(line[0], "wrong"), body, **headers).status >= 400
    )
    assert [(own["token"], own["call"], own["outcome"]) for own in site.gateway.entries()[before:]] == [line]


def served(app, story):
    async def run():
        async with TestClient(TestServer(app)) as client:
            await story(client)

    asyncio.run(run())


def test_strangers_lines_are_bounded_and_the_rest_are_counted(tmp_path, monkeypatch):
    monkeypatch.setattr(audit, "time", mock.Mock(wraps=audit.time, monotonic=(clock := mock.Mock())))
    record = audit.Audit(tmp_path / "audit")

    async def refuse(_):
        raise web.HTTPUnauthorized

    async def story(client):
        for clock.return_value in [1.0] * (audit.UNCOUNTED_A_SECOND + 5) + [2.0]:
            await client.get("/")

    (app := web.Application(middlewares=[record.middleware])).router.add_get("/", refuse)
    served(app, story)
    counts = [json.loads(line).get("left_out") for line in record.path.read_text().splitlines()]
    assert counts == [None] * audit.UNCOUNTED_A_SECOND + [5]


def test_a_note_reaches_its_call_whatever_the_filters_of_warnings_say(site, tmp_path, monkeypatch):
    async def story(client):
        answer = await client.post("/v1/cluster.jobs", headers=bearer(site, "operator"))
        assert b'"warning": ["UserWarning", "a note"]' in await answer.read()

    monkeypatch.setattr(Session, "run", lambda _: notes.warn("a note") or (wire.Reply("value"), []))
    with warnings.catch_warnings(action="ignore"):
        served(server.gateway(site.cluster, audit.Audit(tmp_path / "audit"), tmp_path), story)


def test_an_abandoned_call_keeps_its_place_until_its_thread_ends(site, tmp_path, monkeypatch):
    may_end, left = threading.Event(), []

    async def status(client):
        async with client.post("/v1/cluster.jobs", headers=bearer(site, "viewer")) as answer:
            return answer.status

    async def story(client):
        assert await status(client) == 200  # With a heartbeat, after which the client goes.
        while not left:
            await asyncio.sleep(0.05)
        assert await status(client) == 429
        may_end.set()
        while await status(client) == 429:
            await asyncio.sleep(0.05)

    async def answer(*arguments, real=calls.Calls.answer):
        try:
            return await real(*arguments)
        finally:
            left.append(True)

    monkeypatch.setattr(gate, "MOST_CALLS_A_TOKEN", 1)
    monkeypatch.setattr(calls.Calls, "answer", answer)
    monkeypatch.setattr(Session, "run", lambda _: may_end.wait() and (wire.Reply("value"), []))
    try:
        served(server.gateway(site.cluster, audit.Audit(tmp_path / "audit"), tmp_path), story)
    finally:
        may_end.set()


def test_a_token_that_is_revoked_amid_its_files_leaves_a_line(site, tmp_path, monkeypatch):
    async def holder(self, secret, real=gate.Gate.holder):
        if opened:
            raise gate.SignedOut("revoked")
        return await real(self, secret)

    async def story(client):
        with contextlib.suppress(ClientError):
            await (await client.post("/v1/cluster.jobs", headers=bearer(site, "viewer"))).read()

    opened, record = [], audit.Audit(tmp_path / "audit")
    file = mock.Mock(open=lambda _: opened.append(True) or io.BytesIO(b"rows"))
    monkeypatch.setattr(gate.Gate, "holder", holder)
    monkeypatch.setattr(Session, "run", lambda _: (wire.Reply("value"), [file]))
    served(server.gateway(site.cluster, record, tmp_path), story)
    assert json.loads(record.path.read_text())["outcome"] == "SignedOut"


def bearer(site, name):
    return {"Authorization": f"Bearer {site.tokens[name]}"}
