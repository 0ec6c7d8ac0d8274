"""The rules on how soon a stall shows, and on what may cause one, on made-up records."""

import pytest

from tests.faults.checker import neighbours, stalls
from tests.faults.checker.findings import Findings
from tests.faults.checker.ledger import Ledger
from tests.faults.record import Record, Recorder

RUNNING = {"state": "running", "epoch": 1}


def paused_owner(folder, until):
    """Returns the function that adds to the record."""
    write = Recorder(folder, node="owner").write
    write("ledger", t=-1.0, job="job", revision=1, run=0, latest=None, kept=[], holds={}, **RUNNING)
    write("start", t=-1.0, job="job", epoch=1)
    write("fault", t=0.0, what="pause", silent=["owner"])
    if until:
        write("woke", t=until, began=0.0)
    return write


def is_found_broken(folder):
    record, findings = Record(folder), Findings()
    stalls.check(record, Ledger(record, findings), findings, clock_error_s=0.0, limit_s=5.0)
    assert findings.checked["P4 a stall shows within 5 s"] == 1
    return bool(findings.broken)


@pytest.mark.parametrize(
    ("deleted_at", "delete_succeeds", "last_running_at", "is_broken"),
    [(0.1, True, 0.05, False), (0.1, False, 0.05, True), (6.0, True, 0.05, True), (0.1, True, 7.0, True)],
    ids=["deleted at once", "the delete fails", "deleted late", "a slow call still says running"],
)
def test_only_a_prompt_delete_excuses_a_stall(
    tmp_path, deleted_at, delete_succeeds, last_running_at, is_broken
):
    write = paused_owner(tmp_path, until=8.0)
    write("status", began=0.01, t=last_running_at, job="job", reply=RUNNING)
    write("delete", t=deleted_at, job="job", reply=delete_succeeds or None)
    assert is_found_broken(tmp_path) == is_broken


@pytest.mark.parametrize(
    ("outages", "last_running_at", "shown_at", "is_broken"),
    [
        pytest.param([], 0.1, 10.5, True, id="no outage"),
        pytest.param([(-3, 10)], 0.1, 10.5, False, id="shown when the majority returns"),
        pytest.param([(0, 4), (6, 10)], 0.1, 10.5, False, id="a short return"),
        pytest.param([(0, 10)], 0.1, 15.5, True, id="shown long after the return"),
        pytest.param([(0, 10)], 7.0, 10.5, True, id="running during the outage"),
        pytest.param([(-9, -1)], 0.1, 5.5, True, id="an earlier outage"),
        pytest.param([(5.5, 10)], 0.1, 10.5, True, id="an outage after the limit"),
    ],
)
def test_a_ledger_without_a_majority_excuses_only_silence_while_it_lasts(
    tmp_path, outages, last_running_at, shown_at, is_broken
):
    write = paused_owner(tmp_path, until=30.0)
    for began, until in outages:
        write("no majority", t=began, until=until)
        write("told", t=max(began, 0) + 2.5)
    write("status", began=last_running_at - 0.05, t=last_running_at, job="job", reply=RUNNING)
    write("status", began=last_running_at, t=shown_at, job="job", reply={"state": "stalled", "epoch": 1})
    assert is_found_broken(tmp_path) == is_broken


@pytest.mark.parametrize(("told_at", "is_broken"), [(4.9, False), (5.1, True), (-0.1, True)])
def test_a_ledger_without_a_majority_does_not_excuse_telling_nothing(tmp_path, told_at, is_broken):
    write = paused_owner(tmp_path, until=30.0)
    write("no majority", t=0.0, until=10.0)
    write("told", t=told_at)
    write("status", began=0.1, t=10.2, job="job", reply={"state": "stalled", "epoch": 1})
    assert is_found_broken(tmp_path) == is_broken


@pytest.mark.parametrize(("shown_at", "is_broken"), [(4.9, False), (5.1, True)])
def test_a_coordinator_that_owns_no_shard_is_held_to_the_limit(tmp_path, shown_at, is_broken):
    write = Recorder(tmp_path, node="leader").write
    fields = {"job": "job", "revision": 1, "run": 0, "latest": None, "kept": [], "holds": {}}
    write("ledger", t=-1.0, coordinator="leader", **fields, **RUNNING)
    write("fault", t=0.0, what="pause", silent=["leader"], until=30.0)
    write("status", began=0.1, t=shown_at, job="job", reply={"state": "stalled", "epoch": 1})
    assert is_found_broken(tmp_path) == is_broken


def test_a_call_that_waits_out_an_outage_must_not_then_say_running(tmp_path):
    write = paused_owner(tmp_path, until=30.0)
    write("no majority", t=0.0, until=10.0)
    write("told", t=2.6)
    write("status", began=0.1, t=10.2, job="job", reply=RUNNING)
    write("status", began=10.2, t=10.5, job="job", reply={"state": "stalled", "epoch": 1})
    assert is_found_broken(tmp_path)


@pytest.mark.parametrize(("answered_at", "is_broken"), [(4.9, False), (5.1, True)])
def test_a_slow_call_must_not_say_running_after_the_limit_although_another_showed_the_stall(
    tmp_path, answered_at, is_broken
):
    write = paused_owner(tmp_path, until=30.0)
    write("status", began=2.9, t=3.0, job="job", reply={"state": "stalled", "epoch": 1})
    write("status", began=2.0, t=answered_at, job="job", reply=RUNNING)
    assert is_found_broken(tmp_path) == is_broken


@pytest.mark.parametrize(("until", "is_broken"), [(8.0, False), (None, True)], ids=["it wakes", "it dies"])
def test_an_epoch_may_run_again_only_if_its_trapped_owner_wakes(tmp_path, until, is_broken):
    write = paused_owner(tmp_path, until)
    write("status", began=2.9, t=3.0, job="job", reply={"state": "stalled", "epoch": 1})
    write("status", began=8.1, t=8.2, job="job", reply=RUNNING)
    assert is_found_broken(tmp_path) == is_broken


@pytest.mark.parametrize(("struck_at", "is_broken"), [(1.9, False), (2.01, True)])
def test_a_stall_is_blamed_on_the_jobs_own_machine_from_when_that_is_struck(tmp_path, struck_at, is_broken):
    write = Recorder(tmp_path, node="owner", machine="own").write
    common = {"job": "job", "epoch": 1, "run": 0, "latest": None, "kept": [], "holds": {}}
    write("opened", t=-1.0, **common)
    write("ledger", t=-1.0, revision=1, state="running", coordinator="owner", **common)
    write("ledger", t=2.0, revision=2, state="stalled", reason="lost owner", **common)
    write("fault", t=0.0, what="kill", silent=["another job's"])
    write("fault", struck_at=struck_at, t=2.03, until=9.0, what="machine down", silent=["owner"])
    record, findings = Record(tmp_path), Findings()
    neighbours.check(record, Ledger(record, findings), findings)
    assert findings.checked[neighbours.RULE] == 1
    assert bool(findings.broken) == is_broken
