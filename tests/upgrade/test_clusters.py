"""A release fills a cluster's folders and is stopped. Today's code starts on them."""

import contextlib
import glob
import json

import numpy as np
import pytest

from elastic_cp import Cluster, InputError, JobFailed, Result, generate, verify
from tests.cli.running import run
from tests.cluster.machines import Machines
from tests.cluster.waiting import eventually

LASTING = ("job", "state", "version", "loss", "fit", "rank", "modes", "shape", "nnz", "inputs")
RESTARTED = ("55dcf9d",)
"""The releases whose unfinished fits begin again."""


class Desk:
    """A user of the release, with what it has told them."""

    def __init__(self, release, folder):
        self.release, self.folder, self.cluster = release, folder, None
        self.jobs, self.inputs = {}, {}
        (folder / "data").mkdir()
        for week in range(2):
            generate(folder / f"data/{week}", 1000, 60, kind="neighbourhoods", week=week)

    def ask(self, *arguments, status=0):
        return self.release.run_json(*arguments, "--cluster", self.cluster, status=status)

    def submit(self, name, *options, week=0):
        self.inputs[name] = self.folder / f"data/{week}"
        self.jobs[name] = self.ask("submit", self.inputs[name], "--rank", 8, *options)["job"]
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
        loads = sum(" nonzeros of " in event.text for event in resumed.summary.events)
        assert loads == 1 + (self.release.commit in RESTARTED)
        assert self.results["queued"].fit > 0.99 * self.results["finished"].fit
        assert self.results["queued warm"].summary.warm_start.job == self.jobs["finished"]
        for job in jobs.values():
            job.delete()
        eventually(lambda: not glob.glob("**/files/*", root_dir=self.folder, recursive=True))


def assert_same(now, before):
    for name in ("modes", "shape", "loss", "fit", "converged"):
        assert getattr(now, name) == getattr(before, name)
    assert np.array_equal(now.weights, before.weights)
    for mode in now.modes:
        assert (
            now.factor(mode).sort_by("label").to_pydict() == before.factor(mode).sort_by("label").to_pydict()
        )


def test_a_local_cluster(release, tmp_path):
    desk = Desk(release, tmp_path)
    desk.cluster = tmp_path / "cluster"
    release.run("cluster", "up", desk.cluster, "--nodes", 3)
    try:
        desk.fill(("--loss", "gaussian", "--grid", "2x2x1x1"), step=5)
    finally:
        release.run("cluster", "down", desk.cluster)
    with Cluster.up(desk.cluster) as cluster, contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        desk.check(cluster)


def test_machines_with_etcd(release, tmp_path):
    desk, machines = Desk(release, tmp_path), Machines(tmp_path, data_folders=[tmp_path / "data"])
    desk.cluster = tmp_path / "released.json"
    hosts = ",".join(machine.address for machine in machines)
    release.run("cluster", "init", desk.cluster, "--ledger", hosts, "--data-folder", tmp_path / "data")
    with contextlib.ExitStack() as stack:
        for machine in machines:
            stack.callback(machine.kill)
            machine.start_by_command(desk.cluster, AS_SEPARATE_HOSTS="1", **release.environment)
        eventually(lambda: all(machine.members() for machine in machines))
        eventually(lambda: sum(node["alive"] for node in desk.ask("status")["nodes"]) == 3)
        desk.fill((), step=3)
        stored = f"""if True:
            import elastic_cp
            with elastic_cp.Cluster({str(desk.cluster)!r}) as cluster:
                print(cluster.job({desk.jobs["running"]!r})._record().layout.blocks)
        """
        eventually(lambda: release.python(stored).startswith("Folder"))
        for machine in machines:
            machine.kill()

        for machine in machines:
            machine.start_by_command(desk.cluster)
        with Cluster(desk.cluster) as cluster:
            eventually(lambda: sum(node.alive for node in cluster.nodes()) == 3)
            desk.check(cluster)
        assert desk.results["running"].fit > 0.98 * desk.results["queued"].fit
        # The stored blocks were used, so the input was not read again.
        before, after = Result(tmp_path / "running"), desk.results["running"]
        since = [event.text for event in after.summary.events[len(before.summary.events) :]]
        assert ("loading" in since) == (release.commit in RESTARTED)
