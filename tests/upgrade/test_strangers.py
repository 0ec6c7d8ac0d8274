"""A release and today's code each leave the other's cluster as it is."""

import contextlib
import sqlite3

import pytest

from elastic_cp import Cluster, generate
from elastic_cp.protocol.core import registry
from elastic_cp.protocol.core.ports import LedgerUnavailable
from tests.cluster.waiting import eventually


def stored(cluster):

    with contextlib.closing(sqlite3.connect(cluster / "ledger.sqlite")) as ledger:
        return dict(ledger.execute("SELECT key, value FROM entries WHERE key LIKE 'jobs/%'"))


@pytest.fixture
def job(release, tmp_path):
    """The release's cluster runs, and has this job, which was cancelled."""
    generate(tmp_path / "week", 200, 20)
    release.run("cluster", "up", tmp_path / "cluster", "--nodes", 2)
    try:
        on = ("--cluster", tmp_path / "cluster")
        job = release.run_json("submit", tmp_path / "week", "--rank", 2, "--seed", 3, *on)["job"]
        release.run("cancel", job, *on)
        yield job
    finally:
        release.run("cluster", "down", tmp_path / "cluster")


def test_an_earlier_client_rewrites_no_job(release, job, tmp_path):
    release.run("cluster", "down", folder := tmp_path / "cluster")
    with Cluster.up(folder) as cluster, contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        eventually(lambda: stored(folder)[f"jobs/{job}"][0] == registry.FORMAT)
        release.run("restart", job, "--cluster", folder, status=1)
        assert cluster.job(job).status().state == "cancelled"


def test_a_new_client_writes_nothing_that_an_earlier_leader_cannot_read(release, job, tmp_path, monkeypatch):
    monkeypatch.setattr("elastic_cp.protocol.access.control.LEDGER_PATIENCE_S", 3)
    with Cluster(tmp_path / "cluster") as cluster:
        for write in (cluster.job(job).restart, lambda: cluster.submit(tmp_path / "week", 2)):
            with pytest.raises(LedgerUnavailable, match="earlier release"):
                write()
    (value,) = stored(tmp_path / "cluster").values()
    assert value[0] == {"6a687fa": 2, "e85b66e": 3, "fe49e0b7": 4, "94699a4e": 5}.get(release.commit, 1)
    assert value[0] < registry.FORMAT
