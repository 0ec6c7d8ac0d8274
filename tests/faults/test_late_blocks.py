"""Real fits go on without a late block, whose latest proposal stands meanwhile."""

from tests.faults.scenario import scenario
from tests.faults.testbed import IN_ROWS


def test_standing_proposals_are_replayed_exactly_through_relays(tmp_path):
    with scenario(tmp_path, 4, environment=IN_ROWS | {"FAULTS_LATE_S": "0.4"}) as s:
        for loss in ("gaussian", "negative-binomial"):
            s.finish(s.submit(loss=loss, grid=(8, 1, 1, 1)))
    assert s.findings.seen["late proposals that stood"] and s.findings.seen["sums of several exchanges"]
    assert s.findings.checked["a fit converges only at rest"] == 2
