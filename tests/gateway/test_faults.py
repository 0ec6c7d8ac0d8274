"""Gateways that are killed, tokens that are revoked, and calls past the bounds."""

import asyncio
import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

import elastic_cp
from elastic_cp import Forbidden
from elastic_cp.client.remote import connection, wire
from elastic_cp.gateway import calls, gate
from elastic_cp.protocol.core.tokens import Token, digest_of
from tests.cli.running import ENDLESS, TAP_MODES, run
from tests.cluster.subnets import loopback_subnet
from tests.cluster.waiting import eventually
from tests.gateway.site import Gateway, week


def in_turn(site, who, *gateways):
    with mock.patch.object(connection.random, "randrange", lambda _: 0):
        return site.of(who, ",".join(each.address for each in gateways))


def job_count(site):
    return len(site.cluster.jobs())


@pytest.mark.parametrize("moment", ["uploading", "submitted", "waiting", "downloading"])
def test_a_killed_gateway_loses_nothing_and_its_client_goes_on(site, tmp_path, monkeypatch, moment):
    """The first gateway is killed when its client has got that far, before the client knows the outcome."""
    real = {name: getattr(connection, name) for name in ("_send_file", "_next_event", "_save")}

    def kill(now):
        if now == moment and doomed.process.poll() is None:
            doomed.process.kill()
            doomed.process.wait()
            raise connection._CutOff("killed")

    def next_event(url, response):
        event = real["_next_event"](url, response)
        kill("waiting" if event.status else "submitted" if event.reply and event.reply.form == "job" else "")
        return event

    monkeypatch.setattr(connection, "_next_event", next_event)
    monkeypatch.setattr(connection, "_send_file", lambda *own: (real["_send_file"](*own), kill("uploading")))
    monkeypatch.setattr(connection, "_save", lambda *own: (real["_save"](*own), kill("downloading")))
    before = job_count(site)
    with Gateway(site.folder / "cluster", tmp_path) as doomed:
        cluster = in_turn(site, "private-analyst", doomed, site.gateway)
        result = elastic_cp.fit(week(0), 3, tmp_path / "result", cluster=cluster, modes=TAP_MODES)
        assert doomed.process.poll() == -9
    assert elastic_cp.verify(result, week(0)).agrees and job_count(site) == before + 1
    eventually(lambda: not list(doomed.temporary.iterdir()))


def test_a_submission_that_broke_off_within_the_cluster_is_completed(site, tmp_path):
    """The gateway dies between the job's record and its files."""
    hook = tmp_path / "sitecustomize.py"
    hook.write_text(
        "import os\nfrom elastic_cp.protocol.access.uploader import Uploader\n"
        "Uploader.send_input = lambda *_: os._exit(9)\n"
    )
    before = job_count(site)
    with mock.patch.dict("os.environ", PYTHONPATH=str(tmp_path)):
        doomed = Gateway(site.folder / "cluster", tmp_path)
    with doomed:
        dataset = in_turn(site, "operator", doomed, site.gateway).dataset("broken")
        assert dataset.add(week(0), modes=TAP_MODES, no_key=True).rows == len(week(0))
        assert doomed.process.wait() == 9
    assert job_count(site) == before + 1


@pytest.mark.parametrize("step", ["Control._create", "Uploader.send_input", "Control.amend"])
def test_a_paused_gateway_that_wakes_spoils_nothing(site, tmp_path, monkeypatch, step):
    """It stops before that step of a submission, which its client then makes through another."""
    (tmp_path / "sitecustomize.py").write_text(
        "import os, signal\nfrom elastic_cp.protocol.access.control import Control, Uploader\n"
        f"def pause(*own, real={step}, **named):\n"
        f"    {step} = real\n"
        "    os.kill(os.getpid(), signal.SIGSTOP)\n"
        "    return real(*own, **named)\n"
        f"{step} = pause\n"
    )
    before = job_count(site)
    with mock.patch.dict("os.environ", PYTHONPATH=str(tmp_path)):
        paused = Gateway(site.folder / "cluster", tmp_path)
    with paused:
        monkeypatch.setattr(connection, "SILENCE_S", 3.0)
        cluster = in_turn(site, "private-analyst", paused, site.gateway)
        job = cluster.submit(week(0), 3, modes=TAP_MODES, where="fare=pass")
        job.wait()
        record = site.cluster.job(job.id)._record()
        paused.process.send_signal(signal.SIGCONT)
        eventually(lambda: all(own["outcome"] != "begun" for own in paused.entries()[-1:]))
    assert site.cluster.job(job.id)._record().lists == record.lists and job_count(site) == before + 1
    assert elastic_cp.verify(site.cluster.job(job.id).export(tmp_path / "result"), week(0)).agrees


def test_a_client_waits_for_its_only_gateway_to_return(site, tmp_path):
    stalls, seen = [], []
    place = "--listen", f"{loopback_subnet()}.1", "--port", 7391  # No other test takes it meanwhile.
    with Gateway(site.folder / "cluster", tmp_path, *place) as first, ThreadPoolExecutor() as pool:
        with mock.patch.dict("os.environ", ELASTIC_CP_TOKEN=site.tokens["analyst"]):
            cluster = elastic_cp.Cluster(first.address, on_stall=stalls.append)
        job = cluster.submit("dataset:taps", 3, modes=TAP_MODES, **ENDLESS)
        waiting = pool.submit(job.wait, on_status=seen.append)
        eventually(lambda: seen)
        first.process.kill()
        eventually(lambda: any("no answer from" in each for each in stalls))
        with Gateway(site.folder / "cluster", tmp_path, *place):
            job.cancel()
            assert "was cancelled" in str(waiting.exception())


def test_a_revoked_token_stops_at_every_gateway_also_within_a_call(site, tmp_path):
    site.tokens["leaver"], seen = site.cluster.add_token("leaver", "analyst"), []
    with Gateway(site.folder / "cluster", tmp_path) as second, ThreadPoolExecutor() as pool:
        job = site.of("leaver").submit("dataset:taps", 3, modes=TAP_MODES, **ENDLESS)
        try:
            waiting = pool.submit(site.of("leaver", second.address).job(job.id).wait, on_status=seen.append)
            eventually(lambda: seen)
            run("token", "revoke", "leaver", "--cluster", site.folder / "cluster")
            time.sleep(gate.TRUSTED_S)  # A slower host only makes it later, so this cannot fail by chance.
            for address in (site.gateway.address, second.address):
                with pytest.raises(Forbidden, match="revoked"):
                    site.of("leaver", address).jobs()
            assert isinstance(waiting.exception(), Forbidden) and not site.cluster.job(job.id).status().ended
        finally:
            site.cluster.delete(job.id)
    assert gate.TRUSTED_S + wire.HEARTBEAT_S < 5


TOKEN = Token(name="ann", role="analyst", added_at=0, digest=digest_of("secret"))


def test_a_gateway_that_cannot_read_the_tokens_trusts_none(monkeypatch):
    ledger_answers, clock = threading.Event(), mock.Mock(return_value=0.0)
    monkeypatch.setattr(gate, "time", mock.Mock(monotonic=clock))

    async def story():
        own = gate.Gate(lambda: ledger_answers.wait() and [TOKEN])
        ledger_answers.set()
        assert await own.holder("secret") == TOKEN
        ledger_answers.clear()
        clock.return_value = gate.TRUSTED_S + 0.01
        try:
            with pytest.raises(gate.Unavailable):
                await own.holder("secret")
        finally:
            ledger_answers.set()
        assert await own.holder("secret") == TOKEN

    asyncio.run(story())


def test_a_tokens_rate_and_its_calls_at_once_are_bounded(monkeypatch):
    monkeypatch.setattr(gate, "time", mock.Mock(monotonic=(clock := mock.Mock(return_value=0.0))))
    own, other = gate.Gate(list), Token(name="bob", role="viewer", added_at=0, digest="")

    def admitted(token, held):
        with pytest.raises(gate.Throttled):
            for count in range(10 * gate.BURST):  # noqa: B007
                held.append(place := own.place(token))
                place.__enter__()
                if token is TOKEN:
                    place.__exit__(None, None, None)
        return count

    assert (admitted(TOKEN, []), admitted(other, [])) == (gate.BURST, gate.MOST_CALLS_A_TOKEN)
    clock.return_value = 2.0
    assert admitted(TOKEN, []) == 2 * gate.CALLS_A_SECOND


@pytest.mark.parametrize(
    ("body", "status"),
    [
        (b" " * (calls.LONGEST_CALL_BYTES + 1), 413),
        (json.dumps({"files": [{"name": "a", "size": calls.MOST_UPLOADED_BYTES + 1}]}), 413),
        (json.dumps({"files": [{"name": "a", "size": 0}] * (calls.MOST_FILES + 1)}), 413),
        (json.dumps({"files": [{"name": "a", "size": 5}]}), 400),
        (json.dumps({"files": [{"name": "a", "size": -1}]}), 400),
        (json.dumps({"files": [{"name": "a" * 300, "size": 0}]}), 400),
        (json.dumps({"ticket": 1e300}), 400),
        (json.dumps({"arguments": {"data": {"paths": []}, "rank": {}}}), 400),
        (json.dumps({"arguments": {"data": {"paths": ["dataset:taps"]}, "rank": 1, "public": 7}}), 400),
        (b"[" * 100_000, 400),
        (b"\xff", 400),
    ],
    ids=lambda own: str(own)[:50],
)
def test_a_call_that_is_too_large_or_malformed_is_refused(site, body, status):
    answer = site.gateway.request("POST", "/v1/cluster.submit", site.tokens["analyst"], body)
    assert status in (answer.status, 400 * (b'"InputError"' in answer.body and answer.status == 200))
    assert site.call("analyst", "hello").status == 200


def test_nothing_is_done_that_cannot_be_recorded(site, tmp_path):
    with Gateway(site.folder / "cluster", tmp_path) as gateway:
        gateway.audit.unlink()
        gateway.audit.mkdir()
        answer = gateway.request("POST", "/v1/dataset.delete", site.tokens["operator"], '{"of": "taps"}')
    assert b'"reply"' not in answer.body and site.cluster.dataset("taps").show().rows


def test_a_request_from_another_site_is_refused(site):
    form = {"Content_Type": "application/x-www-form-urlencoded"}
    signed_in = site.gateway.request("POST", "/sign-in", body=f"token={site.tokens['analyst']}", **form)
    cookie, *flags = signed_in.headers["Set-Cookie"].split("; ")
    assert {"HttpOnly", "SameSite=Strict"} <= set(flags) and signed_in.headers["Location"] == "./"
    fit, before = (
        {"body": "dataset=taps&rank=1&ticket=" + repr(time.time()), "Cookie": cookie} | form,
        job_count(site),
    )
    for foreign in ({"Origin": "http://127.0.0.1:1"}, {"Origin": "null"}, {"Sec_Fetch_Site": "same-site"}):
        assert site.gateway.request("POST", "/fit", **fit, **foreign).status == 403
    assert site.gateway.request("POST", "/v1/cluster.jobs", Cookie=cookie).status == 401
    assert site.gateway.request("GET", f"/?token={site.tokens['analyst']}").status == 401
    assert job_count(site) == before
    for _ in range(2):  # A double click.
        assert site.gateway.request("POST", "/fit", **fit, Origin=site.gateway.address).status == 303
    assert job_count(site) == before + 1
