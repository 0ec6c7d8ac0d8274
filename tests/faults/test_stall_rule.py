"""The rule on how soon a stall shows, for a job that is deleted during the fault, on made-up records."""

import pytest

from tests.faults.checker import stalls
from tests.faults.checker.findings import Findings
from tests.faults.checker.ledger import Ledger
from tests.faults.record import Record, Recorder

RUNNING = {"state": "running", "epoch": 1}


@pytest.mark.parametrize(
    ("deleted_at", "delete_succeeds", "last_running_at", "is_broken"),
    [(0.1, True, 0.05, False), (0.1, False, 0.05, True), (6.0, True, 0.05, True), (0.1, True, 7.0, True)],
    ids=["deleted at once", "the delete fails", "deleted late", "a slow call still says running"],
)
def test_only_a_prompt_delete_excuses_a_stall(
    tmp_path, deleted_at, delete_succeeds, last_running_at, is_broken
):
    write = Recorder(tmp_path, node="owner").write
    write("ledger", t=-1.0, job="job", revision=1, run=0, latest=None, **RUNNING)
    write("start", t=-1.0, job="job", epoch=1)
    write("fault", t=0.0, until=8.0, what="pause", silent=["owner"])
    write("status", began=0.01, t=last_running_at, job="job", reply=RUNNING)
    write("delete", t=deleted_at, job="job", reply=delete_succeeds or None)

    record, findings = Record(tmp_path), Findings()
    stalls.check(record, Ledger(record, findings), findings, clock_error_s=0.0, limit_s=5.0)
    assert findings.checked["P4 a stall shows within 5 s"] == 1
    assert bool(findings.broken) == is_broken
