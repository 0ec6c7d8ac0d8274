"""Real fits go on without a late block, whose latest proposal stands meanwhile."""

import pytest

from tests.faults import planted_terms
from tests.faults.checker import check
from tests.faults.checker.center import ONCE
from tests.faults.record import Record
from tests.faults.scenario import scenario
from tests.faults.testbed import IN_ROWS


def test_standing_proposals_are_replayed_exactly_through_relays(tmp_path):
    with scenario(tmp_path, 4, environment=IN_ROWS | {"FAULTS_LATE_S": "0.4"}) as s:
        for loss in ("gaussian", "negative-binomial"):
            s.finish(s.submit(loss=loss, grid=(8, 1, 1, 1)))
    assert s.findings.seen["late proposals that stood"] and s.findings.seen["sums of several exchanges"]
    assert s.findings.checked["a fit converges only at rest"] == 2


@pytest.mark.parametrize("times", ["0", "2"])
def test_a_standing_proposal_that_is_doubled_or_partly_left_out_is_caught(tmp_path, times):
    environment = {"FAULTS_LATE_S": "2", "FAULTS_PLANT": times}
    with scenario(tmp_path, 3, planted=True, entry=planted_terms.ENTRY, environment=environment) as s:
        s.wait(s.submit(loss="gaussian", grid=(8, 1, 1, 1)), lambda status: status["version"])
    assert "P2 rows that are read hold each exchange once" in s.findings.broken


def test_a_lost_block_joins_workers_that_go_on_and_its_absence_is_caught(tmp_path):
    """Such an epoch need not begin with every block, so the rules for its end must do."""
    with scenario(tmp_path) as s:
        job = s.held_job(grid=(5, 1, 1, 1))
        epoch = s.running(job)["epoch"]
        s.bed.kill_nodes([s.node("worker", but=["owner", "coordinator"])["id"]])
        s.running(job, epoch)
        s.finish(job)
    record = Record(s.bed.record)
    late = next(work for work in record["work"] if work["is_late"])
    assert s.findings.seen["blocks that joined late"]
    for step in record["step"]:
        if step["step"] >= late["step"]:
            step["exchanges"] = [each for each in step["exchanges"] if each[0] != late["block"]]
    broken = check(record).broken
    assert "the last step refits every block" in broken and ONCE not in broken
    for step in record["step"]:  # One block alone inherits no guess, so a small error is none of that.
        if step["step"] >= late["step"] and step["rule"]["mass"] is not None:
            step["rule"]["mass"] = 1.01 * step["rule"]["mass"]
    assert ONCE in check(record).broken
