"""Faults strike each stage: the search, training with momentum, the final refit, and the next rank."""

import pytest

from tests.faults.clients import RANKS
from tests.faults.record import Record
from tests.faults.scenario import audit, scenario
from tests.faults.testbed import until

VICTIMS = (("owner", ["coordinator"]), ("coordinator", []))


def is_held(s, switch, since):
    return any(event["by"] == switch and event["t"] > since for event in Record(s.bed.record)["held"])


def await_hold(s, switch, since=0.0):
    assert until(lambda: is_held(s, switch, since)), f"the job never came to {switch}"


def held_with_momentum(s, **options):
    """A job that is held at a step with momentum, and whose only version is of the step before."""
    s.bed.switches.on("momentum")
    since, job = s.bed.recorder.now(), s.submit(**options)
    assert not s.wait(job, lambda status: status["version"])["ended"]
    await_hold(s, "momentum", since)
    return job


def test_a_searcher_the_coordinator_and_then_all_are_killed_in_the_search(tmp_path):
    """Two searchers need three generations at least."""
    with scenario(tmp_path, 4) as s:
        for generation in (1, 2):
            s.bed.switches.on(f"generation-{generation}")
        job = s.submit(grid=(2, 1, 1, 1))
        await_hold(s, "generation-1")
        for role, but in (("worker", ["coordinator"]), ("coordinator", [])):
            epoch = s.running(job)["epoch"]
            s.bed.kill_nodes([s.node(role, but)["id"]])
            s.running(job, epoch)
        s.bed.switches.off("generation-1")
        await_hold(s, "generation-2")
        with s.bed.down(s.bed.machines):
            s.bed.switches.off("generation-2")
        s.finish(job)
    assert s.findings.seen["searches that went on after a failure"] >= 2


@pytest.mark.parametrize(
    ("loss", "method", "grid"),
    [
        ("poisson", "elastic", (4, 1, 1, 1)),
        ("poisson", "elastic", (2, 2, 1, 1)),
        ("poisson", "average", (4, 1, 1, 1)),
        ("gaussian", "elastic", (4, 1, 1, 1)),
    ],
    ids=["poisson", "poisson on a replicating grid", "poisson by a baseline", "gaussian"],
)
def test_an_owner_and_the_coordinator_are_killed_in_training_with_momentum(tmp_path, loss, method, grid):
    """A job for each, since a fit may come to rest before it has momentum again."""
    with scenario(tmp_path, 4, environment={"FAULTS_SAMPLE": "2000"}) as s:
        for role, but in VICTIMS:
            job = held_with_momentum(s, loss=loss, method=method, grid=grid)
            epoch = s.running(job)["epoch"]
            s.bed.kill_nodes([s.node(role, but)["id"]])
            s.running(job, epoch)
            s.bed.switches.off("momentum")
            s.finish(job)
    assert s.findings.seen["fits resumed from a step with momentum"] >= 2
    assert s.findings.checked["a fit converges only at rest"] == len(s.clients.submitted)


def test_an_owner_and_then_the_coordinator_are_killed_in_the_final_refit(tmp_path):
    with scenario(tmp_path, 4) as s:
        s.bed.switches.on("final-refit")
        job, since = s.submit(), 0.0
        for role, but in VICTIMS:
            await_hold(s, "final-refit", since)
            epoch = s.running(job)["epoch"]
            s.bed.kill_nodes([s.node(role, but)["id"]])
            since = s.bed.recorder.now()
            s.running(job, epoch)
        s.bed.switches.off("final-refit")
        s.finish(job)
    assert s.findings.seen["final refits that were resumed"]
    assert s.findings.checked["a fit converges only at rest"]


def test_nodes_are_killed_within_and_between_the_ranks_of_a_job(tmp_path):
    with scenario(tmp_path, 4) as s:
        s.bed.switches.on(between := f"rank-{RANKS[1]}")
        for point in ("KeepTrial", "EndSearch", "Apply"):
            s.bed.set_trap(point, "kill")
        job = s.submit(ranks=True)
        await_hold(s, between)
        with s.bed.down(s.bed.machines):
            s.bed.switches.off(between)
            s.bed.set_trap("committed", "kill")
        s.finish(job)
        versions = until(lambda: s.clients.versions(job))
        for last in {each["rank"]: each["version"] for each in versions}.values():
            assert s.clients.export(job, last, patience_s=120)
        audit(s.bed, thorough=True)
    assert {"kill at KeepTrial", "kill at EndSearch", "kill at committed"} <= s.findings.faults.keys()
    assert s.findings.checked["a fit converges only at rest"] == len(RANKS)
