"""The last release fills a cluster's folders and is stopped. Today's code starts on them."""

import contextlib
import json

import numpy as np
import pyarrow.csv
import pytest

from elastic_cp import Cluster, InputError, JobFailed, Result, verify
from tests.cli.running import MODES, run, taps
from tests.cluster.machines import Machines
from tests.cluster.waiting import eventually

LASTING = ("job", "state", "version", "loss", "fit", "rank", "modes", "shape", "nnz", "inputs")


class Desk:
    """A user of the release, with what it has told them."""

    def __init__(self, release, folder):
        self.release, self.folder, self.cluster = release, folder, None
        self.jobs, self.inputs = {}, {}
        (folder / "data").mkdir()
        for week in range(2):
            pyarrow.csv.write_csv(taps(week), folder / f"data/{week}.csv")

    def ask(self, *arguments, status=0):
        return self.release.run_json(*arguments, "--cluster", self.cluster, status=status)

    def submit(self, name, *options, week=0):
        self.inputs[name] = self.folder / f"data/{week}.csv"
        self.jobs[name] = self.ask("submit", self.inputs[name], *MODES, "--rank", 3, *options)["job"]
        return self.jobs[name]

    def submit_and_catch(self, name, *options, step):
        job = self.submit(name, "--seed", step, *options)
        eventually(lambda: self.ask("status", job)["version"])
        assert self.ask("export", job, "--out", self.folder / name)["converged"] is False
        return job

    def fill(self, running, step):
        self.ask("wait", self.submit("finished"), "--out", self.folder / "finished")
        self.release.run("delete", self.submit("deleted"), "--cluster", self.cluster)
        self.release.run("cancel", self.submit_and_catch("cancelled", step=3), "--cluster", self.cluster)
        self.submit_and_catch("running", *running, step=step)
        self.submit("queued", "--upload")
        self.submit("queued warm", "--warm-start", self.folder / "finished", week=1)
        self.told = {each["job"]: each for each in self.ask("jobs")}
        states = [each["state"] for each in self.told.values()]
        assert states == ["converged", "cancelled", "running", "queued", "queued"]
        self.versions = {name: self.ask("versions", self.jobs[name]) for name in ("finished", "running")}

    def check(self, cluster):
        jobs = {name: cluster.job(job) for name, job in self.jobs.items() if name != "deleted"}
        assert [each.job for each in cluster.jobs()] == list(self.told)
        with pytest.raises(InputError, match="was deleted"):
            cluster.job(self.jobs["deleted"])

        for name in ("finished", "cancelled"):
            now = json.loads(run("status", jobs[name].id, "--cluster", self.cluster, "--json").stdout)
            assert [now[key] for key in LASTING] == [self.told[jobs[name].id][key] for key in LASTING]
            assert_same(jobs[name].export(self.folder / f"{name} again"), Result(self.folder / name))
        with pytest.raises(JobFailed):
            jobs["cancelled"].wait()
        jobs["cancelled"].restart()

        self.results = {name: job.finish(self.folder / f"{name} now") for name, job in jobs.items()}
        for name, result in self.results.items():
            assert result.converged and verify(result, self.inputs[name]).agrees, name
            assert result.report().exists()
        for name, told in self.versions.items():
            kept = jobs[name].versions()[: len(told)]
            assert [{key: getattr(each, key) for key in told[0]} for each in kept] == told

        resumed = self.results["running"]
        assert resumed.loss <= self.versions["running"][-1]["loss"]
        assert sum(" nonzeros of " in event.text for event in resumed.summary.events) == 1
        assert self.results["queued"].fit == pytest.approx(self.results["finished"].fit, abs=1e-3)
        assert self.results["queued warm"].summary.warm_start.job == self.jobs["finished"]
        for job in jobs.values():
            job.delete()
        eventually(lambda: not list(self.folder.glob("**/files/*/*")))


def assert_same(now, before):
    for name in ("modes", "shape", "loss", "fit", "converged"):
        assert getattr(now, name) == getattr(before, name)
    assert np.array_equal(now.weights, before.weights)
    for mode in now.modes:
        assert (
            now.factor(mode).sort_by("label").to_pydict() == before.factor(mode).sort_by("label").to_pydict()
        )


def upgrade_a_local_cluster(release, folder, running, step):
    desk = Desk(release, folder)
    desk.cluster = folder / "cluster"
    release.run("cluster", "up", desk.cluster, "--nodes", 3)
    try:
        desk.fill(running, step)
    finally:
        release.run("cluster", "down", desk.cluster)
    with Cluster.up(desk.cluster) as cluster, contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        desk.check(cluster)
    return desk


def test_a_local_cluster(release, tmp_path):
    desk = upgrade_a_local_cluster(release, tmp_path, ("--loss", "gaussian", "--grid", "2x2x1x1"), step=5)
    assert len(desk.results["running"].summary.history) > 1


def test_machines_with_etcd(release, tmp_path):
    desk, machines = Desk(release, tmp_path), Machines(tmp_path, data_folders=[tmp_path / "data"])
    desk.cluster = tmp_path / "released.json"
    hosts = ",".join(machine.address for machine in machines)
    release.run("cluster", "init", desk.cluster, "--ledger", hosts, "--data-folder", tmp_path / "data")
    with contextlib.ExitStack() as stack:
        for machine in machines:
            stack.callback(machine.kill)
            machine.start_by_command(desk.cluster, **release.environment)
        eventually(lambda: all(machine.members() for machine in machines))
        eventually(lambda: sum(node["alive"] for node in desk.ask("status")["nodes"]) == 3)
        desk.fill((), step=3)
        for machine in machines:
            machine.kill()

        for machine in machines:
            machine.start_by_command(desk.cluster)
        with Cluster(desk.cluster) as cluster:
            eventually(lambda: sum(node.alive for node in cluster.nodes()) == 3)
            desk.check(cluster)
        assert desk.results["running"].fit == pytest.approx(desk.results["finished"].fit, abs=1e-3)
