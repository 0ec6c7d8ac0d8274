"""What the dashboard says. Its token gives no access to data, and a file may be named after a card."""

from msgspec.structs import replace

from elastic_cp.client.monitor.dashboard import Detail, take_snapshot
from elastic_cp.client.pages.rendering import render
from elastic_cp.client.results.summary import Event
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
