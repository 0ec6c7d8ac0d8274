"""The gateway's pages, followed as a browser follows them."""

import asyncio
import html
import re
import threading
from urllib.parse import urlencode, urljoin, urlsplit

import pytest
from aiohttp.test_utils import TestClient, TestServer

from elastic_cp import InputError
from elastic_cp.client import filters
from elastic_cp.client.monitor.dashboard import take_snapshot
from elastic_cp.client.remote import wire
from elastic_cp.client.status import too_few_machines
from elastic_cp.gateway import pages, server
from elastic_cp.gateway.audit import Audit
from tests.cli.running import TAP_MODES
from tests.cluster.waiting import eventually
from tests.gateway.site import week

FORM = {"Content_Type": "application/x-www-form-urlencoded"}


@pytest.fixture(scope="module")
def job(site):
    (job := site.cluster.submit("dataset:taps", 2, modes=TAP_MODES)).wait()
    return job


def page(site, path, who="analyst"):
    return html.unescape(site.gateway.request("GET", path, site.tokens.get(who)).body.decode())


@pytest.mark.parametrize("opened", ["/cp/", "/cp", "/cp/fit", "/cp/jobs/{}/report", "/cp/jobs/{}/changes"])
def test_under_a_prefix_the_token_and_its_cookie_stay_there(site, job, opened):
    def behind(path):
        assert re.match("/cp(/|$)", path)
        return path.removeprefix("/cp") or "/"

    form = page(site, behind(opened := opened.format(job.id)), None)
    action = urljoin(opened, re.search('action="(.*?)"', form)[1])
    body = urlencode(
        {"token": site.tokens["analyst"]} | dict(re.findall('name="(then)" value="(.*?)"', form))
    )
    answer = site.gateway.request("POST", behind(action), body=body, Referer=f"https://host{opened}", **FORM)
    scope = re.search("Path=([^;]+)", answer.headers["Set-Cookie"])
    assert (scope[1] if scope else action.rpartition("/")[0]) == "/cp"
    assert urljoin(action, answer.headers["Location"]) == opened + "/" * (opened == "/cp")
    opened += "/" * (opened == "/cp")
    for address in re.findall('(?:href|action)="(.*?)"', page(site, behind(opened))):
        behind(urlsplit(urljoin(opened, address)).path)


def test_signing_in_leads_to_no_other_site(site):
    body = urlencode({"token": site.tokens["viewer"], "then": "//elsewhere.invalid/"})
    assert site.gateway.request("POST", "/", body=body, **FORM).headers["Location"] == "./"


@pytest.mark.parametrize(
    ("entries", "said"),
    [
        ({"modes": "card,staton"}, "staton"),
        ({"where": "fare=studnet"}, "no row has the fare"),
        ({"since": "2031-01-06"}, "its dates are 2025-03-03 to"),
        ({"rank": "1000"}, "not 1000"),
        ({"time_limit": "-5"}, "at least 0, not -5"),
        ({"where": "tapped_at:date=2025-03-10..9999-12-31"}, "takes up to 20,000"),
    ],
)
def test_a_form_that_is_refused_says_why_and_keeps_its_entries(site, entries, said):
    form = {"dataset": "taps", "modes": ",".join(TAP_MODES), "rank": "2"} | entries
    answer = site.gateway.request("POST", "/fit", site.tokens["analyst"], urlencode(form), **FORM)
    if answer.status == 303:  # The load was slow to begin.
        eventually(lambda: said in page(site, "/"))
        return
    text = html.unescape(answer.body.decode())
    assert said in re.search('card alert">(.*)', text)[1] and all(
        f'value="{own}"' in text for own in entries.values()
    )


def test_only_its_submitter_reads_why_a_job_was_refused(site):
    job = site.of("private-analyst").submit("dataset:taps", 2, modes=["card", "C000007"])
    eventually(lambda: job.status().ended)
    eventually(lambda: "C000007" in page(site, "/", "private-analyst"))
    assert "C000007" not in page(site, "/", "viewer")


def test_each_dataset_has_its_own_form(site):
    site.cluster.dataset("trips").add(week(0), modes=["card", "fare"], no_key=True)
    assert 'href="?dataset=trips"' in page(site, "/fit")
    assert 'value="card,fare"' in page(site, "/fit?dataset=trips")


def test_a_page_waits_only_briefly_for_a_cluster_that_is_down(site, job):
    site.cluster.down()
    try:
        for name in ("report", "changes"):
            assert "That did not work" in page(site, f"/jobs/{job.id}/{name}")
    finally:
        site.cluster.up(site.folder / "cluster").close()


def test_the_status_page_has_the_note_on_one_machine(site, monkeypatch):
    nodes = site.cluster.nodes()[:1]
    monkeypatch.setattr(site.cluster, "nodes", lambda: nodes)
    assert take_snapshot(site.cluster).notes[0] == too_few_machines(nodes)[0]


def test_nothing_of_a_users_is_parsed_on_the_loop(site, tmp_path, monkeypatch):
    threads = []

    def noted(real):
        return lambda *own: threads.append(threading.current_thread()) or real(*own)

    monkeypatch.setattr(pages, "conditions", noted(pages.conditions))
    monkeypatch.setattr(wire, "parsed", noted(wire.parsed))

    async def ask():
        app = server.gateway(site.cluster, Audit(tmp_path / "audit"), tmp_path)
        async with TestClient(
            TestServer(app), headers={"Authorization": f"Bearer {site.tokens['analyst']}"}
        ) as client:
            await (await client.post("/fit", data={"where": "a"})).read()
            await (await client.post("/v1/cluster.jobs", data="{}")).read()

    asyncio.run(ask())
    assert len(threads) == 2 and threading.current_thread() not in threads


def test_a_range_is_measured_before_it_is_spelled_out(monkeypatch):
    def labels(text):
        return filters.conditions(text)[0]["labels"]

    assert labels("t:hour=3..5,1..4,4,9") == ["1", "2", "3", "4", "5", "9"]
    assert labels("t:month=2024-12..2025-02,2025-01") == ["2024-12-01", "2025-01-01", "2025-02-01"]
    assert labels("t:week=2025-03-03..2025-03-17,2025-03-10") == ["2025-03-03", "2025-03-10", "2025-03-17"]
    calls, real = [], filters._time
    monkeypatch.setattr(filters, "_time", lambda *own: calls.append(own) or real(*own))
    with pytest.raises(InputError, match="takes up to"):
        labels("t:date=2025-03-10..2125-12-31")
    assert len(calls) == 2


def test_the_page_of_changes_says_what_its_table_leaves_out(site, job):
    assert "Note: the table leaves out 1 of the labels of station" in page(site, f"/jobs/{job.id}/changes")
