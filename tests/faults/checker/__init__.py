"""Holds a record against the promises. It reads nothing but the record.

The only product code that it runs is the arithmetic of one step, `merge` and `combine`. Which parts go into
which step of which shard, and every loss, it works out for itself.
"""

from tests.faults.checker import (
    answers,
    center,
    coverage,
    datasets,
    files,
    holds,
    neighbours,
    readers,
    route,
    search,
    service,
    stalls,
)
from tests.faults.checker.findings import Findings
from tests.faults.checker.ledger import Ledger


def check(record, *, clock_error_s=0.0, stall_limit_s=None, is_long=False):
    """`clock_error_s` is how far the recording hosts' clocks may differ. A long run must cover every case."""
    findings = Findings()
    ledger = Ledger(record, findings)
    centers = center.check(record, ledger, findings)
    files.check(record, ledger, findings, clock_error_s)
    datasets.check(record, findings, clock_error_s)
    readers.check(record, ledger, findings)
    answers.check(record, centers, findings)
    search.check(record, ledger, findings, clock_error_s)
    route.check(record, ledger, findings)
    stalls.check(record, ledger, findings, clock_error_s, stall_limit_s)
    service.check(record, ledger, findings)
    neighbours.check(record, ledger, findings)
    holds.check(record, ledger, findings, clock_error_s)
    if is_long and ledger.histories:
        coverage.check(record, ledger, findings)
    for crash in record["crash"]:
        findings.require(False, "P5 no internal error", f"in {crash['request']}: {crash['trace']}")
    findings.faults.update(fault["what"] for fault in record["fault"])
    return findings
