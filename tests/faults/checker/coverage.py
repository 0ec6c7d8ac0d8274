"""What a long run must have met, since a promise that no fault tested has not been checked."""

import itertools

from tests.faults.tensors import KIND_FOR_LOSS
from tests.faults.workload import METHODS

RULE = "the run covers every case"


def check(record, ledger, findings):
    recomputed = {(event["job"], event["reply"]["version"]) for event in record["export"] if event["reply"]}
    met = set()
    for submit in record["submit"]:
        job, options = submit["reply"], submit["options"]
        if any((job, version) in recomputed for version in _after_recovery(ledger.histories.get(job, ()))):
            cases = [options["loss"], options.get("method", "elastic")]
            cases += [key for key in ("upload", "warm", "ranks") if options[key]]
            met.update(cases)
            findings.seen.update(f"{case}, recovered" for case in cases)
    for case in (*KIND_FOR_LOSS, *METHODS, "upload", "warm", "ranks"):
        findings.require(case in met, RULE, f"no {case} job was exported after a recovery")
    for case in (
        "jobs submitted beside another",
        "faults under several running jobs",
        "exports during cleanup",
        "jobs last seen converged",
        "epochs resumed from memory",
    ):
        findings.require(findings.seen[case], RULE, f"no {case}")
    if record["feed"]:
        findings.require(findings.seen["changes under a fault"], RULE, "no change of a dataset met a fault")
    findings.require(findings.checked["a deleted job leaves no file"], RULE, "no audit followed a delete")


def _after_recovery(history):
    """The versions of later epochs than the first one that stalled with a saved version."""
    later = list(
        itertools.dropwhile(lambda event: event["state"] != "stalled" or not event["latest"], history)
    )
    saved = [event["latest"] for event in later if event["latest"]]
    return {latest["version"] for latest in saved if latest["epoch"] > saved[0]["epoch"]}
