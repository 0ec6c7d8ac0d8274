"""What a standing cluster promises its users: the queue's order, and warm starts."""

import math

import numpy as np


def check(record, ledger, findings):
    submits = {event["reply"]: event for event in record["submit"] if event["reply"]}
    _check_queue(record, ledger, submits, findings)
    _check_warm_starts(record, submits, findings)


def _check_queue(record, ledger, submits, findings):
    """A job may be passed until it is listed, and once it has had a turn, but never in between.

    A turn is the write that gives a job its workers, which is sent once the one before has landed.
    """
    listed_at = {event["job"]: event["t"] for event in reversed(record["listed"])}
    first_turns = {
        job: next((event["t"] for event in history if event["workers"] or event["state"] != "queued"), None)
        for job, history in ledger.histories.items()
    }
    deleted = {event["job"] for event in record["delete"]}
    for job, submit in submits.items():
        started = next((event for event in ledger.histories.get(job, ()) if event["workers"]), None)
        for earlier, before in submits.items():
            if started and max(before["t"], listed_at.get(earlier, math.inf)) < submit["began"]:
                turn = first_turns[earlier]
                had_turn = earlier in deleted if turn is None else turn < started["t"]
                findings.require(had_turn, "jobs start in order", f"job {job} passed {earlier}")
        if started and any(_is_active(ledger.at(other, submit["t"])) for other in submits if other != job):
            findings.seen["jobs submitted beside another"] += 1
    waited = {event["job"] for event in record["status"] if event["reply"] and event["reply"]["queue_place"]}
    findings.seen["jobs that waited for nodes"] += len(waited)


def _is_active(revision):
    return revision and revision["state"] in ("loading", "running", "stalled")


def _check_warm_starts(record, submits, findings):
    results = {
        (event["job"], event["reply"]["version"]): event["reply"]
        for event in record["export"]
        if event["reply"]
    }
    for (job, version), result in results.items():
        if not (origin := submits[job]["options"]["warm"]):
            continue
        earlier, name = results[tuple(origin)], f"job {job}, version {version}"
        findings.require(result["warm_start"] == list(origin), "a warm start names its origin", name)
        # The long mode is left out, since its labels change from week to week.
        cosines = np.prod([_cosines(earlier, result, mode) for mode in (1, 2, 3)], axis=0)
        same = np.average(np.diag(cosines), weights=earlier["weights"])
        others = np.average(
            (cosines.sum(axis=1) - np.diag(cosines)) / (len(cosines) - 1), weights=earlier["weights"]
        )
        findings.measured["cosine of a warm start's same-numbered components"].append(same)
        findings.require(same > others, "a warm start keeps the components' order", f"{name}: {same:.2f}")


def _cosines(first, second, mode):
    _, *rows = np.intersect1d(first["labels"][mode], second["labels"][mode], return_indices=True)
    columns = [result["factors"][mode][each] for result, each in zip((first, second), rows, strict=True)]
    left, right = (each / np.maximum(np.linalg.norm(each, axis=0), 1e-30) for each in columns)
    return left.T @ right
