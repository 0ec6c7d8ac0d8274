"""Faults strike a job among its settling passes, whose momentum no version holds."""

import pytest

from tests.faults.checker import Ledger
from tests.faults.checker.findings import Findings
from tests.faults.record import Record
from tests.faults.scenario import scenario
from tests.faults.testbed import until


def hold_while_settling(s, job, epoch):
    """Returns once the job is held, at a version that this epoch or a later one saved of a settling pass."""

    def is_saved():
        record = Record(s.bed.record)
        passes = {(event["epoch"], event["sequence"]) for event in record["sync pass"]}
        latest = Ledger(record, Findings()).histories.get(job, [{}])[-1].get("latest")
        return latest and latest["epoch"] >= epoch and (latest["epoch"], latest["sequences"][0]) in passes

    s.bed.switches.on("crawl")
    s.release()
    assert until(is_saved), s.clients.status(job)
    s.bed.switches.on("brake")
    s.bed.switches.off("crawl")


@pytest.mark.parametrize(
    ("loss", "method", "grid"),
    [
        ("poisson", "elastic", (4, 1, 1, 1)),
        ("poisson", "elastic", (2, 2, 1, 1)),
        ("poisson", "average", (4, 1, 1, 1)),
        ("gaussian", "elastic", (4, 1, 1, 1)),
    ],
    ids=["poisson before training", "poisson on a replicating grid", "poisson by a baseline", "gaussian"],
)
def test_an_owner_and_then_the_coordinator_are_killed_while_settling(tmp_path, loss, method, grid):
    with scenario(tmp_path, 4) as s:
        job, epoch = s.submit(loss=loss, method=method, grid=grid), 0
        for role, but in (("owner", ["coordinator"]), ("coordinator", [])):
            hold_while_settling(s, job, epoch)
            epoch = s.running(job)["epoch"]
            s.bed.kill_nodes([s.node(role, but)["id"]])
            epoch = s.running(job, epoch)["epoch"]
        s.finish(job)
    assert s.findings.seen[f"{loss}, resumed while settling"] >= 2
    assert s.findings.checked["a fit settles before it converges"]
