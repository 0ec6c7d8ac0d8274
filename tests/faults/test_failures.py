"""Processes and machines fail under a job, while clients read and export. The checker judges each record."""

import json
import signal
import time

import pytest

from tests.faults.local_testbed import LocalTestbed
from tests.faults.record import Record
from tests.faults.scenario import scenario
from tests.faults.testbed import IN_ROWS

RESUMED = "P1 recovery resumes from the latest saved version or a later step"


def test_a_worker_an_owner_the_coordinator_and_then_all_are_killed(tmp_path):
    with scenario(tmp_path) as s:
        job = s.held_job(grid=(5, 1, 1, 1))
        for role, but in (
            ("worker", ["owner", "coordinator"]),
            ("owner", ["coordinator"]),
            ("coordinator", []),
        ):
            epoch = s.running(job)["epoch"]
            s.bed.kill_nodes([s.node(role, but)["id"]])
            epoch = s.running(job, epoch)["epoch"]
        with s.bed.down(s.bed.machines):
            s.release()
        s.finish(job)
    assert s.findings.checked[RESUMED]


def test_an_owner_is_paused_for_30_seconds(tmp_path):
    with scenario(tmp_path) as s:
        job = s.held_job()
        owner = s.node("owner", but=["coordinator"])["id"]
        with s.bed.paused_nodes([owner]):
            wakes_at = time.monotonic() + 30
            s.release()
            s.finish(job)
            other = s.held_job(seed=1)
            time.sleep(max(0, wakes_at - time.monotonic()))
        s.finish(other)
        stalls = [event.text for event in s.clients.cluster.job(job).logs() if "stalled" in event.text]
    assert any(owner in text and "shard" in text for text in stalls), stalls


@pytest.mark.parametrize("method", ["elastic", "sync"])
def test_an_owner_is_killed_between_the_parts_of_an_exchange_and_of_a_step(tmp_path, method):
    with scenario(tmp_path) as s:
        s.bed.switches.on("brake")
        s.bed.set_trap("Stage", "kill")
        job = s.submit(method=method, grid=(2, 2, 1, 1))
        assert s.bed.trapped("Stage", "kill")
        s.wait(job, lambda status: status["version"])
        for point in ("Stage", "Apply"):
            s.bed.set_trap(point, "kill")
        s.release()
        assert s.bed.trapped("Stage", "kill") and s.bed.trapped("Apply", "kill")
        s.finish(job)
    assert s.findings.seen["exchanges dropped when partly staged"] and s.findings.checked[RESUMED]


def test_relays_and_heads_of_rows_are_killed(tmp_path):
    with scenario(tmp_path, 6, environment=IN_ROWS) as s:
        job = s.held_job(grid=(6, 1, 1, 1))
        for point in ("Collect", "Announce"):
            s.bed.set_trap(point, "kill")
        s.release()
        assert s.bed.trapped("Collect", "kill") and s.bed.trapped("Announce", "kill")
        s.finish(job)
    assert s.findings.seen["sums of several exchanges"]


@pytest.mark.parametrize(
    "points",
    [
        ("Describe", "Shuffle", "Offers"),
        ("Deliver", "SaveDictionaries", "Build"),
        ("GetExcerpt", "RunTrial", "KeepTrial"),
        ("EndSearch", "Serve", "CrossValidate"),
        ("SaveShards", "ScoreBlock", "Confirm"),
        ("commit", "committed", "Render"),
    ],
    ids="-".join,
)
def test_nodes_are_killed_while_loading_searching_saving_scoring_and_exporting(tmp_path, points):
    with scenario(tmp_path) as s:
        for point in points:
            s.bed.set_trap(point, "kill")
        s.finish(s.submit())
    assert {f"kill at {point}" for point in points} <= s.findings.faults.keys()


def test_nodes_are_killed_under_jobs_of_one_block_that_have_saved_nothing(tmp_path):
    with scenario(tmp_path, environment={"FAULTS_FEW_NODES": "1", "FAULTS_PACE_S": "0"}) as s:
        s.finish(s.submit())
        for point in (None, "KeepTrial", "SaveShards", "commit"):
            if point:
                s.bed.set_trap(point, "kill")
            result = s.finish(s.submit(grid=None, owners=None))
            assert json.loads((result / "result.json").read_text())["grid"] == [1, 1, 1, 1]
    assert {"kill at KeepTrial", "kill at SaveShards", "kill at commit"} <= s.findings.faults.keys()


def test_a_coordinator_wakes_from_a_pause_with_a_commit_in_hand(tmp_path):
    with scenario(tmp_path) as s:
        s.bed.switches.on("brake")
        s.bed.set_trap("commit", "pause")
        job = s.submit()
        sleeper = s.bed.trapped("commit", "pause")
        s.wait(job, lambda status: status["version"])
        resumed_at = s.bed.recorder.now()
        s.bed.resume_nodes([sleeper])
        s.finish(job)
    (pause,) = (fault for fault in Record(s.bed.record)["fault"] if fault["what"] == "pause at commit")
    assert pause["t"] < resumed_at < pause["until"]


def test_an_owner_is_killed_while_a_trap_has_it_paused(tmp_path):
    with scenario(tmp_path) as s:
        job = s.held_job()
        s.bed.set_trap("Apply", "pause")
        s.release()
        owner = s.bed.trapped("Apply", "pause")
        s.bed.kill_nodes([owner])
        s.finish(job)
    (pause,) = (fault for fault in Record(s.bed.record)["fault"] if fault["what"] == "pause at Apply")
    assert pause["silent"] == [owner] and "until" not in pause


def test_ledger_members_are_killed_and_paused(tmp_path):
    with scenario(tmp_path) as s:
        job = s.held_job()
        with s.bed.ledger_signalled([s.bed.machines.leader()], signal.SIGSTOP) as members:
            assert members
            s.finish(job)
        job = s.held_job(seed=1)
        with s.bed.ledger_signalled(s.bed.machines[:2], signal.SIGSTOP):
            s.release()
            time.sleep(5)
        with s.bed.ledger_signalled(s.bed.machines[:3], signal.SIGKILL) as members:
            assert len(members) == 3
        s.finish(job)


def test_without_a_majority_of_the_ledger_status_fails_and_the_job_outlasts_that(tmp_path):
    with scenario(tmp_path) as s:
        job = s.held_job()
        with s.bed.ledger_signalled(s.bed.machines[:2], signal.SIGSTOP):
            s.release()
            assert s.clients.status(job) is None
        s.finish(job)


def test_a_worker_cannot_reach_an_owner(tmp_path):
    with scenario(tmp_path) as s:
        job = s.held_job(grid=(5, 1, 1, 1))
        worker, owner = s.node("worker", but=["owner", "coordinator"]), s.node("owner", but=["coordinator"])
        with s.bed.cut([(s.bed.machine(worker["machine"]), s.bed.machine(owner["machine"]))]):
            s.release()
            s.finish(job)
        events = [event.text for event in s.clients.cluster.job(job).logs()]
    assert any("cannot reach" in text for text in events), events


def test_a_local_cluster_rebuilds_a_lost_block_from_the_input(tmp_path):
    with scenario(tmp_path, 4, kind=LocalTestbed) as s:
        job = s.held_job()
        with s.bed.emptied(s.bed.machine(s.node("owner")["machine"])):
            s.finish(job)
    assert s.findings.checked[RESUMED]


def test_a_job_whose_coordinator_cannot_answer_or_be_replaced_shows_as_stalled(tmp_path):
    with scenario(tmp_path, 3) as s:
        job = s.held_job()
        with s.bed.paused_nodes([member.id for member in s.bed.members()]):
            s.stalled(job, "no answer from the coordinator")
        s.finish(job)
