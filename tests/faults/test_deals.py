"""Ranges of the blocks are assigned among the nodes that are left or come back, and more fail meanwhile."""

import pytest

from tests.faults import planted_node
from tests.faults.checker.center import KEPT
from tests.faults.record import Record
from tests.faults.scenario import scenario
from tests.faults.testbed import REASSIGNING, until

IN_A_ASSIGNMENT, IN_A_SAVE = ("GetRange", "Recall"), ("ReadToSave", "ScoreWhole")


def held_on_every_node(s, *, saves=False, **options):
    s.bed.switches.on("brake", *["no-saves"] * (not saves))
    job = s.submit(grid=None, **options)
    assert until(lambda: len(Record(s.bed.record)["held"]) >= len(s.bed.machines))
    return job, s.bed.machine_of(s.node("worker", but=["coordinator"])["id"])


def findings_after_kills(folder, loss, points, *, saves_before=False):
    with scenario(folder, environment=REASSIGNING) as s:
        job, machine = held_on_every_node(s, saves=saves_before, loss=loss)
        epoch = s.running(job)["epoch"]
        with s.bed.down([machine]):
            for point in points:
                s.bed.set_trap(point, "kill")
            if points == IN_A_SAVE:
                s.bed.switches.off("no-saves")
            s.running(job, epoch)
        s.finish(job)
    assert {f"kill at {point}" for point in points} <= s.findings.faults.keys()
    return s.findings


@pytest.mark.parametrize(("loss", "points"), [("poisson", IN_A_ASSIGNMENT), ("negative-binomial", IN_A_SAVE)])
def test_a_machine_goes_and_returns_and_nodes_are_killed_in_a_deal_or_its_save(tmp_path, loss, points):
    assert findings_after_kills(tmp_path, loss, points).checked[KEPT]


def test_nodes_are_killed_in_the_save_of_a_deal_that_follows_a_version(tmp_path):
    """The held step may be that version's, and then no row is fetched from a worker."""
    assert not findings_after_kills(tmp_path, "negative-binomial", IN_A_SAVE, saves_before=True).broken


def test_rows_that_reach_other_slices_are_caught(tmp_path):
    environment = REASSIGNING | {"FAULTS_PLANT": "ShiftedRange"}
    with scenario(tmp_path, 4, planted=True, entry=planted_node.ENTRY, environment=environment) as s:
        job, machine = held_on_every_node(s)
        with s.bed.down([machine]):
            s.finish(job)
    assert KEPT in s.findings.broken
