"""The checker can fail: each of these bugs is planted in real nodes, and must be caught by its own rule."""

import pytest

from tests.faults import planted_node
from tests.faults.record import Record
from tests.faults.scenario import scenario
from tests.faults.testbed import IN_ROWS, until


@pytest.mark.parametrize(
    ("bug", "rules"),
    [
        ("DoubledExchange", {"P2 rows that are read hold each exchange once"}),
        ("PartialExchange", {"P2 rows that are read hold each exchange once"}),
        ("OneCopy", {"P1 a saved version is on two machines"}),
        ("MixedExport", {"P4 an export is one version's rows", "P3 the loss matches a recomputation"}),
        ("WrongFit", {"P3 the loss matches a recomputation"}),
    ],
)
def test_a_planted_bug_is_caught(tmp_path, bug, rules):
    options = {"entry": planted_node.ENTRY, "environment": {"FAULTS_PLANT": bug}}
    with scenario(tmp_path, 3, planted=True, **options) as played:
        played.finish(played.held_job())
    assert rules <= played.findings.broken.keys()


def test_a_planted_bug_in_the_relays_is_caught(tmp_path):
    environment = IN_ROWS | {"FAULTS_PLANT": "IncompleteSum"}
    with scenario(tmp_path, 6, planted=True, entry=planted_node.ENTRY, environment=environment) as played:
        job = played.held_job(grid=(6, 1, 1, 1))
        played.release()
        assert played.wait(job, lambda status: status["ended"])["state"] == "failed"  # By its own checks.
    assert played.findings.seen["sums of several exchanges"]
    assert "P2 rows that are read hold each exchange once" in played.findings.broken


@pytest.mark.parametrize(
    ("bug", "rule"),
    [
        ("NoRefit", "P2 lost private rows are refitted"),
        ("StaleRecall", "P1 recovery resumes from the latest saved version or a later step"),
    ],
)
def test_a_planted_bug_in_the_recovery_is_caught(tmp_path, bug, rule):
    options = {"entry": planted_node.ENTRY, "environment": {"FAULTS_PLANT": bug}}
    with scenario(tmp_path, 4, planted=True, **options) as played:
        played.bed.switches.on("brake")
        job = played.submit()
        assert until(lambda: len(Record(played.bed.record)["held"]) >= len(played.bed.machines))
        played.bed.kill_nodes([played.node("worker", but=["coordinator"])["id"]])
        played.finish(job)
    assert rule in played.findings.broken


@pytest.mark.parametrize("node", ["KeptChunks", "UncheckedEmptyChunks"])
def test_kept_chunks_fill_a_lost_block_and_those_without_their_rows_are_caught(tmp_path, node):
    options = {"entry": planted_node.ENTRY, "environment": {"FAULTS_PLANT": node}}
    with scenario(tmp_path, 4, planted=node != "KeptChunks", **options) as played:
        played.bed.set_trap("Build", "kill")
        played.finish(played.submit())
    assert "kill at Build" in played.findings.faults
    assert ("a partial tensor is never fitted" in played.findings.broken) == (node != "KeptChunks")


def test_chunks_without_their_rows_are_loaded_again_after_the_jobs_own_check(tmp_path):
    options = {"entry": planted_node.ENTRY, "environment": {"FAULTS_PLANT": "EmptyChunks"}}
    with scenario(tmp_path, 4, **options) as played:
        played.bed.set_trap("Build", "kill")
        played.finish(job := played.submit())
        events = [event.text for event in played.clients.cluster.job(job).logs()]
    assert "kill at Build" in played.findings.faults
    assert "stalled: FailedCheck" in events
