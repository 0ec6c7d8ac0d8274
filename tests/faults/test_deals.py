"""Ranges of the blocks are dealt among the nodes that are left or come back, and more fail meanwhile."""

import pytest

from tests.faults import planted_node
from tests.faults.checker.center import KEPT
from tests.faults.record import Record
from tests.faults.scenario import scenario
from tests.faults.testbed import DEALING, until


def held_on_every_node(s, *, saves=False, **options):
    s.bed.switches.on("brake", *["no-saves"] * (not saves))
    job = s.submit(grid=None, **options)
    assert until(lambda: len(Record(s.bed.record)["held"]) >= len(s.bed.machines))
    return job, s.bed.machine_of(s.node("worker", but=["coordinator"])["id"])


@pytest.mark.parametrize(
    ("loss", "points", "saves"),
    [("poisson", ("GetRange", "Recall"), False), ("negative-binomial", ("ReadToSave", "ScoreWhole"), True)],
)
def test_a_machine_goes_and_returns_and_nodes_are_killed_in_a_deal_or_its_save(tmp_path, loss, points, saves):
    with scenario(tmp_path, environment=DEALING) as s:
        job, machine = held_on_every_node(s, saves=saves, loss=loss)
        epoch = s.running(job)["epoch"]
        with s.bed.down([machine]):
            for point in points:
                s.bed.set_trap(point, "kill")
            s.running(job, epoch)
        s.finish(job)
    assert {f"kill at {point}" for point in points} <= s.findings.faults.keys()
    assert s.findings.checked[KEPT] or saves  # Then the held step may be a version's.


def test_rows_that_reach_other_slices_are_caught(tmp_path):
    environment = DEALING | {"FAULTS_PLANT": "ShiftedRange"}
    with scenario(tmp_path, 4, planted=True, entry=planted_node.ENTRY, environment=environment) as s:
        job, machine = held_on_every_node(s)
        with s.bed.down([machine]):
            s.finish(job)
    assert KEPT in s.findings.broken
