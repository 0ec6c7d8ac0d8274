"""Real fits go on without a late block, whose latest proposal stands meanwhile."""

import pytest

from tests.faults import planted_terms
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
