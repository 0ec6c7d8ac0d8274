"""A standing cluster's jobs, losses and methods, each with a failure on the way."""

import itertools

import numpy as np
import pytest

from elastic_cp.protocol.epochs.allocation import MOST_SMALL_JOBS_A_NODE
from elastic_cp.tensor.source import InputOptions
from tests.cli.on_nodes import margin_on_nodes
from tests.faults.checker import neighbours
from tests.faults.record import Record
from tests.faults.scenario import scenario
from tests.faults.tensors import KIND_FOR_LOSS, MODES, make, riders_for
from tests.faults.testbed import IN_ROWS, LEDGER_HOSTS, until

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


def assert_start_in_order(s, running, waiting):
    """As each running job makes room, the next starts and the rest go on waiting."""
    for n, job in enumerate(waiting):
        for other in waiting[n:]:
            s.waiting(other)
        assert s.clients.cancel(running[n])
        s.wait(job, lambda status: status["version"])
        assert all(s.clients.status(other)["state"] == "queued" for other in waiting[n + 1 :])


def test_queued_jobs_uploads_and_warm_starts_survive_a_restart_in_order(tmp_path):
    with scenario(tmp_path, 4) as s:
        earlier = s.finish(s.submit())
        running = [s.held_job(seed=seed) for seed in range(MOST_SMALL_JOBS_A_NODE)]
        waiting = [s.waiting(s.submit(week=1, warm_start=earlier)), s.waiting(s.submit(week=1, upload=True))]
        epoch = s.running(running[-1])["epoch"]
        with s.bed.down(s.bed.machines):
            pass
        s.running(running[-1], epoch)
        assert_start_in_order(s, running, waiting)
        for job in (running[-1], *waiting):
            s.finish(job)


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


def test_failures_under_other_jobs_cost_a_queued_one_no_place(tmp_path):
    """Two sets of jobs share the failures, since one that met all ten could rightly let the next pass."""
    with scenario(tmp_path, 4) as s:
        running = [s.held_job(seed=seed) for seed in range(MOST_SMALL_JOBS_A_NODE)]
        *relief, first = (s.waiting(s.submit(seed=seed)) for seed in range(MOST_SMALL_JOBS_A_NODE + 1))
        while (epoch := s.clients.status(first)["epoch"]) < 10:
            if epoch >= 5 and running != relief:
                assert_start_in_order(s, running, running := relief)
                continue
            s.bed.kill_nodes([s.node("coordinator")["id"]])
            s.wait(first, lambda status, epoch=epoch: status["epoch"] > epoch and status["queue_place"])
            for job in running:
                s.running(job)
        assert_start_in_order(s, running, [first, s.submit(seed=9)])
        assert all(s.clients.cancel(job) for job in s.clients.live[:])
        assert s.clients.export(first, patience_s=120)


def test_a_paused_machine_stalls_a_job_that_does_not_use_the_node_that_speaks_for_it(tmp_path):
    """Above 32 nodes a machine's first node speaks for the rest, which are given up last."""
    with scenario(tmp_path, 8, nodes=5) as s:
        jobs = [s.held_job(seed=seed, grid=(12, 1, 1, 1)) for seed in range(2)]
        leader, owners = s.node("coordinator")["machine"], Record(s.bed.record)["start"]
        for job in jobs:
            s.running(job)
        users = {job: {event["node"] for event in owners if event["job"] == job} for job in jobs}
        job, machine = next(
            (job, machine)
            for job, machine in itertools.product(jobs, s.bed.machines[LEDGER_HOSTS:])
            if machine.name != leader
            and f"{machine.name}-0" not in users[job]
            and any(member.id in users[job] for member in machine.members())
        )
        with s.bed.paused(machine):
            s.stalled(job, f"no answer from {machine.name}")
        for job in jobs:
            s.finish(job)


def test_a_failure_disturbs_only_the_job_on_that_machine(tmp_path):
    with scenario(tmp_path, 12, environment=IN_ROWS) as s:
        struck, spared = s.held_job(), s.held_job(seed=1)
        before = s.running(spared)
        for fault in (s.bed.paused, lambda machine: s.bed.down([machine])):
            status, leader = s.running(struck), s.node("coordinator")["machine"]
            with fault(s.bed.machine(min(set(status["machines"]) - {*before["machines"], leader}))):
                s.running(struck, status["epoch"])
        assert s.clients.status(spared)["epoch"] == before["epoch"]
        s.finish(struck)
        s.finish(spared)
    assert s.findings.checked[neighbours.RULE] >= 2


def test_a_sum_beside_a_job_outlives_a_paused_leader(tmp_path):
    with scenario(tmp_path, 6) as s:
        job = s.held_job()
        with s.bed.paused(s.bed.machine(s.node("coordinator")["machine"])):
            options = InputOptions(modes=MODES, value="value")
            margin = margin_on_nodes(
                s.clients.cluster, list(s.clients.status(job)["inputs"]), options, MODES, ["hour"]
            )
        s.finish(job)
    tensor = make("counts", riders_for(1), week=0)
    wanted = np.bincount(tensor["coordinates"][:, MODES.index("hour")], tensor["values"])
    assert dict(zip(map(int, margin.labels[0].to_list()), margin.sums, strict=True)) == dict(
        enumerate(wanted)
    )
