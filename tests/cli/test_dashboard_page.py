"""What the dashboard says. Its token gives no access to data, and a file may be named after a card."""

import asyncio
import base64
import hashlib
import html
import re

import pytest
from aiohttp.test_utils import TestClient, TestServer
from msgspec.structs import replace

from elastic_cp.client.monitor.dashboard import Detail, take_snapshot
from elastic_cp.client.pages.html_pages import render
from elastic_cp.client.results.summary import Event
from elastic_cp.gateway.server import dashboard, token_for
from tests.cli.running import ENDLESS
from tests.cli.test_later_input import week
from tests.tensor.reading_support import write

TROUBLE = "no usable node can read /srv/C0000042.csv, which is on m4"


def test_no_path_is_shown(cluster, tmp_path, monkeypatch):
    job = cluster.submit(write(tmp_path / "C0000042.csv", week()), 1, name="a\u202eb")
    stalled = replace(job.wait(), state="stalled", reason=TROUBLE, ended=False)
    monkeypatch.setattr(cluster, "jobs", lambda: [stalled, replace(stalled, state="queued")])
    monkeypatch.setattr(type(job), "logs", lambda _: [Event(0.0, "failure", TROUBLE)])
    page = render("dashboard.html", now=take_snapshot(cluster), refresh_s=1)
    assert "no usable node can read" in page and "C0000042" not in page
    assert page.count("\u202e") == page.count("<bdi>a\u202eb</bdi>") > 0


def test_a_job_that_is_recovering_has_not_recovered(cluster, tmp_path):
    status, failures = (
        cluster.submit(write(tmp_path / "a.csv", week()), 1).wait(),
        [Event(0.0, "failure", "")],
    )
    assert not Detail(replace(status, state="loading", phase="recover"), None, failures).has_recovered
    assert Detail(replace(status, state="running", phase="train"), None, failures).has_recovered


def test_a_job_that_is_deleted_meanwhile_is_no_trouble(cluster, tmp_path, monkeypatch):
    job = cluster.submit(write(tmp_path / "a.csv", week()), 1)
    listed = [job.wait()]
    job.delete()
    monkeypatch.setattr(cluster, "jobs", lambda: listed)
    now = take_snapshot(cluster)
    assert now.trouble is None and len(now.nodes) == 3


def text_of(cluster):
    return re.sub("<.*?>", "", render("dashboard.html", now=take_snapshot(cluster), refresh_s=1))


def test_a_list_that_stops_says_how_much_it_leaves_out(cluster, tmp_path, monkeypatch):
    job = cluster.submit(write(tmp_path / "a.csv", week()), 1)
    ended = job.wait()
    monkeypatch.setattr(cluster, "jobs", lambda: [ended, *[replace(ended, state="queued", ended=False)] * 53])
    monkeypatch.setattr(type(job), "logs", lambda _: [Event(0.0, "failure", "lost")] * 10)
    assert re.findall(r"And (\d+) more", text_of(cluster)) == ["33", "2", "4"]


def test_the_job_that_ended_last_has_a_card_however_early_it_began(cluster, tmp_path):
    path = write(tmp_path / "a.csv", week())
    long = cluster.submit(path, 1, **ENDLESS)
    long.cancel()
    for _ in range(3):
        cluster.submit(path, 1).wait()
    long.restart()
    long.cancel()
    assert take_snapshot(cluster).details[0].status.job == long.id


def test_what_is_down_has_a_banner_and_nodes_are_in_the_order_of_their_numbers(cluster, monkeypatch):
    node, down = cluster.nodes()[0], ("m10-0", "m10-1", "m9-0", "m9-1", "m2-1")
    ids = [f"m{machine}-{number}" for machine in (1, 10, 100, 2, 9) for number in range(2)]
    nodes = [replace(node, id=id, machine=id[:-2], alive=id not in down) for id in ids]
    monkeypatch.setattr(cluster, "nodes", lambda: nodes)
    text = text_of(cluster)
    assert "2 machines are down: m9, m10." in text and "1 node is down: m2-1." in text
    assert re.findall(r"(m\d+)-0", text.partition("Roles")[2]) == ["m9", "m10", "m1", "m2", "m100"]


def test_the_first_fit_of_its_kind_has_a_time_left_within_its_limit(cluster, tmp_path, monkeypatch):
    ended = cluster.submit(write(tmp_path / "a.csv", week()), 1).wait()
    first = replace(ended, state="running", ended=False, phase="train", ranks=(1,), nnz=10**9, name="new")
    paces = {}

    def left_s(spent_s, residual, **more):
        told = {"pass_seconds": 10.0, "residual": residual} if residual else {}
        monkeypatch.setattr(
            cluster, "jobs", lambda: [replace(first, fit_seconds=spent_s, controller=told, **more)]
        )
        return take_snapshot(cluster, {}, paces).fits_left[first.job]

    assert left_s(1.0, None, phase="search") > 0 and "s left" in text_of(cluster)
    falling = [left_s(100.0 + 10 * period, 2.0 ** (8 - period)) for period in range(5)]
    assert falling[1:] == pytest.approx([80, 70, 60, 50])  # With a last period, after it has converged.
    assert left_s(150.0, 8.0, time_limit=160.0) == 10 and "about 10.0 s left" in text_of(cluster)


def test_a_fit_has_as_long_left_as_the_last_like_it_took(cluster, tmp_path, monkeypatch):
    ended = cluster.submit(write(tmp_path / "a.csv", week()), 1).wait()
    assert 0 < ended.fit_seconds < ended.ended_at - ended.submitted_at
    running = replace(ended, state="running", ended=False, phase="train", fit_seconds=20.0)
    queued = replace(running, state="queued", reason="waiting for memory")
    jobs = [replace(ended, fit_seconds=50.0), replace(ended, fit_seconds=99.0, ranks=(2,)), running, queued]
    monkeypatch.setattr(cluster, "jobs", lambda: jobs)
    assert take_snapshot(cluster).fits_left == {running.job: 30.0}
    assert re.search(r"(?s)waiting for memory.*about 30\S* s left", text_of(cluster))


def test_the_policy_admits_the_script_that_renews_the_page_and_no_other(cluster):
    async def served():
        async with TestClient(TestServer(dashboard(cluster))) as client:
            answer = await client.get("/", params={"token": token_for(cluster.config)})
            return answer.headers["Content-Security-Policy"], await answer.text()

    policy, page = asyncio.run(served())
    (script,) = re.findall("(?s)<script.*?>(.*?)</script>", page)
    source = f"script-src 'sha256-{base64.b64encode(hashlib.sha256(script.encode()).digest()).decode()}';"
    assert source in policy and source in html.unescape(page)
