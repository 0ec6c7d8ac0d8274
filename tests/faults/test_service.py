"""A standing cluster's jobs, losses and methods, each with a failure on the way."""

import pytest

from tests.faults.scenario import scenario
from tests.faults.tensors import KIND_FOR_LOSS
from tests.faults.testbed import until

LOSSES = list(KIND_FOR_LOSS)
METHODS = ("elastic", "tied", "average", "sync")


@pytest.mark.parametrize(
    "jobs",
    [
        [("poisson", method) for method in METHODS[1:]],
        *([(loss, METHODS[LOSSES.index(loss) % 4]) for loss in LOSSES[start::3]] for start in (1, 2, 3)),
    ],
    ids=lambda jobs: "-".join(map(":".join, jobs)),
)
def test_each_loss_and_method_recovers_from_a_lost_owner(tmp_path, jobs):
    with scenario(tmp_path, 3) as s:
        for loss, method in jobs:
            job = s.held_job(loss=loss, method=method, grid=(2, 2, 1, 1))
            epoch = s.running(job)["epoch"]
            s.bed.kill_nodes([s.node("owner")["id"]])
            version = s.running(job, epoch)["version"]
            s.release()
            s.wait(job, lambda status, version=version: status["version"] > version)
            assert s.clients.cancel(job) and s.clients.export(job, patience_s=120)
    assert s.findings.checked["P1 recovery resumes from the latest saved version or a later step"]


def test_queued_jobs_uploads_and_warm_starts_survive_a_restart_in_order(tmp_path):
    with scenario(tmp_path, 4) as s:
        earlier = s.finish(s.submit())
        jobs = [s.held_job(seed=1), s.submit(week=1, warm_start=earlier), s.submit(week=1, upload=True)]
        assert [s.clients.status(job)["state"] for job in jobs[1:]] == ["queued", "queued"]
        with s.bed.down(s.bed.machines):
            s.release()
        for job in jobs:
            s.finish(job)
        ends = [s.clients.cluster.job(job).logs()[-1].time for job in jobs]
    assert ends == sorted(ends)


def test_a_deleted_job_goes_from_a_machine_that_returns_later(tmp_path):
    with scenario(tmp_path, 4) as s:
        done = s.submit(upload=True)
        s.finish(done)
        running, away = s.held_job(seed=1), s.bed.machines[3]
        with s.bed.down([away]):
            assert {name.split("/")[0] for name in s.bed.files()[away.name]} == {done, running}
            assert s.clients.delete(done) and s.clients.delete(running)
            assert not s.clients.export(done)
    assert s.findings.checked["a deleted job leaves no file"] == 2


def test_machines_are_drained_and_join_during_a_job(tmp_path):
    with scenario(tmp_path) as s:
        leaving, joining = s.bed.machines[3:]
        with s.bed.down([joining]):
            done = s.submit()
            s.finish(done)
            job = s.held_job(seed=1)
        s.clients.cluster.drain(leaving.name)
        s.release()

        def is_safe():
            return any(node["safe_to_stop"] for node in s.clients.nodes() if node["machine"] == leaving.name)

        assert until(is_safe)
        with s.bed.emptied(leaving):
            s.finish(job)
            assert s.clients.export(done, patience_s=120)


def test_failures_under_another_job_cost_a_queued_one_no_place(tmp_path):
    """Two jobs share the failures, since one that met all ten could rightly rest and let the next pass."""
    with scenario(tmp_path, 5, nodes=3) as s:
        running, relief, first = s.held_job(), s.submit(seed=3), s.submit(seed=1)
        victims = [node["id"] for node in s.clients.nodes() if "coordinator" not in node["roles"]]
        while (epoch := s.clients.status(first)["epoch"]) < 10:
            if epoch >= 5 and running != relief:
                assert s.clients.cancel(running)
                s.wait(running := relief, lambda status: status["version"])
                continue
            s.bed.kill_nodes([victims.pop()])
            s.wait(first, lambda status, epoch=epoch: status["epoch"] > epoch)
            s.running(running)
        assert s.clients.status(first)["state"] == "queued"
        second = s.submit(seed=2)
        assert s.clients.cancel(running)
        s.release()
        s.wait(second, lambda status: status["version"])
        assert s.clients.cancel(second)
        s.wait(first, lambda status: status["version"])
        assert s.clients.cancel(first) and s.clients.export(first, patience_s=120)
