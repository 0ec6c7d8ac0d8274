"""Calls through proxies and tunnels."""

import base64
import re
import signal
import threading

import pyarrow as pa
import pyarrow.csv
import pytest

from elastic_cp import InputError, Stalled
from elastic_cp.client.remote import connection, wire
from tests.cli.running import ENDLESS, TAP_MODES
from tests.gateway.relays import aside, certificate, copy, pass_on, relay
from tests.gateway.site import Gateway, week
from tests.gateway.test_faults import in_turn


@pytest.fixture
def large(tmp_path):
    pyarrow.csv.write_csv(pa.concat_tables(map(week, range(2))), path := tmp_path / "taps.csv")
    assert path.stat().st_size > 1 << 17
    return path


@pytest.fixture
def authority(tmp_path, monkeypatch):
    for name in ("https_proxy", "HTTPS_PROXY", "no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("ELASTIC_CP_AUTHORITY", str(path := tmp_path / "authority.pem"))
    return path


def by_name(gateway):
    return gateway.address.replace("127.0.0.1", "localhost")


def cutting(name, mark, attempts):
    """Ends each answer to that call just after the line that has the mark."""

    def handle(head, client, behind):
        if name not in head:
            return pass_on(head, client, behind)
        attempts.append(head), behind.sendall(head), aside(copy, client, behind)
        assert len(attempts) < 30
        for line in behind.makefile("rb"):
            client.sendall(line)
            if mark in line:
                return

    return handle


def test_an_export_that_is_always_cut_off_ends_and_says_why(site, tmp_path):
    (job := site.cluster.submit("dataset:taps", 2, modes=TAP_MODES)).wait()
    attempts = []
    proxy = relay(site.gateway, cutting(b"job.export", b'{"reply"', attempts))
    with proxy as address, pytest.raises(Stalled, match="does a proxy limit"):
        site.of("operator", address).job(job.id).export(tmp_path / "copy", stall_timeout=3)
    assert len(attempts) < 20


def test_a_wait_that_is_always_cut_off_goes_on(site):
    job, attempts = site.cluster.submit("dataset:taps", 2, modes=TAP_MODES, **ENDLESS), []

    def enough(_):
        if len(attempts) > 8:
            raise KeyboardInterrupt

    proxy = relay(site.gateway, cutting(b"job.wait", b'{"status"', attempts))
    with proxy as address, pytest.raises(KeyboardInterrupt):
        site.of("viewer", address).job(job.id).wait(stall_timeout=1, on_status=enough)
    job.delete()


def test_a_stalled_wait_that_is_always_cut_off_ends_with_its_reason(site):
    job, attempts = site.cluster.submit("dataset:taps", 2, modes=TAP_MODES, **ENDLESS), []

    def stalling(head, client, behind):
        if b"job.wait" not in head:
            return pass_on(head, client, behind)
        attempts.append(head), behind.sendall(head), aside(copy, client, behind)
        assert len(attempts) < 30
        for line in behind.makefile("rb"):
            client.sendall(line)
            if b'{"status"' in line:
                stall = b'{"stall":"no node answers"}\n'
                return client.sendall(b"\r\n%x\r\n%s\r\n" % (len(stall), stall))

    with relay(site.gateway, stalling) as address, pytest.raises(Stalled, match="no node answers"):
        site.of("viewer", address).job(job.id).wait(stall_timeout=1)
    job.delete()


def test_nginx_is_asked_not_to_hold_answers_back(site):
    assert site.call("viewer", "cluster.jobs").headers["X-Accel-Buffering"] == "no"


def test_an_upload_that_a_tunnel_holds_for_long_is_sent_once(site, large, monkeypatch):
    """The tunnel takes it at once, and passes it on after more than the silence that is allowed."""
    monkeypatch.setattr(connection, "SILENCE_S", 6.0)
    uploads = []

    def handle(head, client, behind):
        if b"/cluster.submit" in head:
            uploads.append(head)
            head += client.makefile("rb").read(int(re.search(rb"Length: (\d+)", head)[1]))
            threading.Event().wait(8)
        pass_on(head, client, behind)

    with relay(site.gateway, handle) as address:
        site.of("analyst", address).submit(large, 1, modes=["card", "station"]).wait()
    assert len(uploads) == 1


def test_a_gateway_that_falls_silent_in_an_upload_is_left(site, large, tmp_path, monkeypatch):
    monkeypatch.setattr(connection, "SILENCE_S", 2.0)
    monkeypatch.setattr(connection, "_LONGEST_DRAIN_S", (9999, 9999))
    real = connection._send_file
    with Gateway(site.folder / "cluster", tmp_path) as paused:
        pause = lambda *own: (paused.process.send_signal(signal.SIGSTOP), real(*own))  # noqa: E731
        monkeypatch.setattr(connection, "_send_file", pause)
        in_turn(site, "analyst", paused, site.gateway).submit(large, 1, modes=["card", "station"]).wait()


def test_a_proxy_that_refuses_an_uploads_size_is_named(site, large):
    def handle(head, client, behind):
        if b"/cluster.submit" not in head:
            return pass_on(head, client, behind)
        client.sendall(b"HTTP/1.1 413 Too Large\r\nContent-Length: 7\r\n\r\n<html>\n")
        client.makefile("rb").read()

    with (
        relay(site.gateway, handle) as address,
        pytest.raises(InputError, match="refuses an upload of this size"),
    ):
        site.of("analyst", address).submit(large, 1, modes=["card", "station"])


def test_https_proxy_is_followed_but_never_with_a_token_in_the_clear(site, authority, tmp_path, monkeypatch):
    heads = []

    def tunnel(head, client, behind):
        heads.append(head), client.sendall(b"HTTP/1.1 200 OK\r\n\r\n"), pass_on(b"", client, behind)

    own = "--certificate", certificate(tmp_path / "gateway.pem", authority)
    with Gateway(site.folder / "cluster", tmp_path, *own) as gateway, relay(gateway, tunnel) as proxy:
        monkeypatch.setenv("HTTPS_PROXY", proxy.replace("//", "//ann:p%40ss@"))
        monkeypatch.setenv("HTTP_PROXY", proxy)
        assert site.of("viewer", by_name(gateway)).datasets()
        assert heads[0].startswith(b"CONNECT localhost:") and base64.b64encode(b"ann:p@ss") in heads[0]
        with pytest.raises(InputError, match="cannot trust"):  # The certificate has another name.
            site.of("viewer", gateway.address).datasets()
        heads.clear()
        assert site.of("viewer").datasets()
        monkeypatch.setenv("NO_PROXY", "localhost")
        assert site.of("viewer", by_name(gateway)).datasets() and not heads


def test_a_gateway_whose_certificate_has_expired_is_passed_over(site, authority, tmp_path, monkeypatch):
    old, new = (certificate(tmp_path / f"{days}.pem", authority, days) for days in (-1, 1))
    monkeypatch.setattr(connection.random, "randrange", lambda _: 0)
    with (
        Gateway(site.folder / "cluster", tmp_path, "--certificate", old) as expired,
        Gateway(site.folder / "cluster", tmp_path, "--certificate", new) as sound,
    ):
        with pytest.warns(UserWarning, match="has expired"):
            assert site.of("viewer", f"{by_name(expired)},{by_name(sound)}").datasets()
        with pytest.raises(InputError, match="must renew"):
            site.of("viewer", by_name(expired)).datasets()


def test_only_the_scheme_bearer_holds_a_token(site):
    token, ask = site.tokens["viewer"], site.gateway.request
    assert ask("POST", "/v1/cluster.jobs", Authorization=f"bearer {token}").status == 200
    assert ask("GET", "/", Authorization="Basic YTpi", Cookie=f"elastic-cp-token={token}").status == 200


def test_an_earlier_releases_gateway_is_named(site):
    """It knows only a plain `hello`."""

    def handle(head, client, behind):
        said = "a gateway does not offer 'hello.dataset.delete'; it needs the cluster's own file and keys"
        line = wire.line_of(wire.Event(error=wire.Failure("Forbidden", said)))
        client.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: %d\r\n\r\n%s" % (len(line), line))
        client.makefile("rb").read()

    with relay(site.gateway, handle) as address, pytest.raises(InputError, match="of an earlier release"):
        site.of("operator", address).dataset("taps").delete()
