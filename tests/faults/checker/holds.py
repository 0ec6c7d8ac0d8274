"""Cleanup spares a version for as long as an export needs it: the hold, the ledger's list, and the files."""

import itertools
import math
from collections import defaultdict

KEPT_VERSIONS = 2
HOLD_S = 600.0
"""After so long, the hold of a client that has gone may be dropped."""
SPARED = "cleanup spares a version that is being exported"


def check(record, ledger, findings, clock_error_s):
    versions = defaultdict(set)  # A version that repeats an earlier one has its folder.
    for (_, version), commit in ledger.commits.items():
        for name in commit["latest"]["files"]:
            versions[name.rpartition("/")[0]].add(version)
    histories, removals = _histories(record, clock_error_s), _removals(record)
    # Ordinary nodes record neither the ledger nor their disks.
    for export in (export for export in record["export"] if export["job"] in ledger.histories):
        job, reads = export["job"], export["trace"]["reads"]
        name = f"job {job}, the export begun at {export['began']:.3f}"
        if export["reply"]:
            read = [_version_read(export, read, versions[folder]) for folder, read in reads.items()]
            findings.require(read == [export["reply"]["version"]], "an export holds its version", name)
        for folder, read in reads.items():
            version, history = _version_read(export, read, versions[folder]), histories[job]
            key = _check_held(export, version, read, findings, name)
            until = export["t"]
            if key:
                until = _check_hold(export, key, version, read, history, findings, name, clock_error_s)
            removed = removals[folder] + removals[job]
            _check_spared(version, until, history, removed, findings, name, clock_error_s)
            if export["reply"] and version and _met_cleanup(export, folder, version, record, ledger):
                findings.seen["exports during cleanup"] += 1


def _met_cleanup(export, folder, version, record, ledger):
    """Only a delayed export counts. Any other is over before a sweep could take its files."""
    ends = [
        min(wait["t"], export["trace"]["reads"][folder]["until"])
        for wait in record["slow render"]
        if wait["name"].startswith(f"{folder}/") and export["began"] < wait["began"] < wait["t"] < export["t"]
    ]
    newer = [e["t"] for (job, n), e in ledger.commits.items() if job == export["job"] and n > version]
    return any(sum(t < end for t in newer) >= KEPT_VERSIONS for end in ends)


def _histories(record, clock_error_s):
    """Each job's revisions, as nodes or exports first saw them, with what clients had `asked` by then."""
    seen = [(event["job"], event) for event in record["ledger"]]
    seen += [(export["job"], each) for export in record["export"] for each in export["trace"]["revisions"]]
    calls, revisions = defaultdict(list), defaultdict(dict)
    for call in record["restart"] + record["delete"]:
        calls[call["job"]].append(call)
    for job, event in sorted(seen, key=lambda pair: (pair[1]["revision"], pair[1]["t"])):
        asked = {call["kind"] for call in calls[job] if call["began"] < event["t"] + clock_error_s}
        revisions[job].setdefault(event["revision"], event | {"asked": asked})
    return {job: list(each.values()) for job, each in revisions.items()}


def _removals(record):
    """By a version's folder, or by job for all of its files. A damaged file may go at any time."""
    damaged = {name for fault in record["fault"] for name in fault.get("files", ())}
    removals = defaultdict(list)
    for event in record["deleted"]:
        if event["name"] not in damaged:
            removals["/".join(event["name"].split("/")[:2])].append(event)
    return removals


def _version_read(export, read, candidates):
    """Of the versions that share a folder, the one that the export held, or else the last."""
    last, added = _holds_before(export, read)
    return max(candidates & {last["holds"].get(key) for key in added} or candidates, default=None)


def _holds_before(export, read):
    """The last revision that the export saw before the read, and the keys of the holds that it had added."""
    before = [each for each in export["trace"]["revisions"] if each["t"] <= read["began"]]
    swaps = export["trace"]["swaps"]
    added = {swap["adds"] for swap in swaps if swap["adds"] and swap["t"] <= read["began"]}
    return before[-1], added


def _check_held(export, version, read, findings, name):
    """Returns the key of the export's hold. The last version of a job that has succeeded needs none."""
    last, added = _holds_before(export, read)
    key = next((key for key in added if last["holds"].get(key) == version), None)
    is_final = last["state"] in ("converged", "stopped") and last["kept"][-1:] == [version]
    findings.require(key or is_final, "an export holds its version", f"{name}: version {version}")
    return key


def _check_hold(export, key, version, read, history, findings, name, clock_error_s):
    """Returns when the export let go of the version, or when its last request ended if that was later."""
    releases = [swap for swap in export["trace"]["swaps"] if key not in swap["holds"]]
    released_at = min((swap["t"] for swap in releases if swap["t"] > read["began"]), default=export["t"])
    findings.require(released_at >= read["until"], "an export lets go only when it has its files", name)
    for before, after in itertools.pairwise(history):
        detail = f"{name}: version {version}, in revision {after['revision']}"
        if after["holds"].get(key) == version:
            findings.require(version in after["kept"], SPARED, detail)
        elif key in before["holds"]:
            is_released = any(
                swap["replaces"] == before["revision"]
                or (swap["replaces"] is None and swap["t"] < after["t"] + clock_error_s)
                for swap in releases
            )
            has_expired = after["t"] + clock_error_s > max(export["t"], export["began"] + HOLD_S)
            findings.require(
                is_released or has_expired or _gives_up(before, after),
                "a hold ends only by its own export",
                detail,
            )
    return max(released_at, read["until"])


def _check_spared(version, until, history, removals, findings, name, clock_error_s):
    """Only a restart or a delete may take the version sooner, and only once the ledger has it."""
    dropped_at = given_up_at = math.inf
    for before, after in itertools.pairwise(history):
        if version in before["kept"] and version not in after["kept"]:
            if _gives_up(before, after):
                given_up_at = min(each["t"] for each in history if each["revision"] >= after["revision"])
            else:
                dropped_at = after["t"]
    detail = f"{name}: the ledger dropped version {version}"
    findings.require(dropped_at + clock_error_s >= until, SPARED, detail)
    early = [event["node"] for event in removals if event["t"] + clock_error_s < min(until, given_up_at)]
    findings.require(not early, SPARED, f"{name}: version {version} was removed from {early[:3]}")


def _gives_up(before, after):
    """The ledger's word is not enough, or a job that restarted itself would excuse its own cleanup."""
    is_deleted, is_restarted = after["is_deleted"], after["run"] > before["run"]
    return (is_deleted and "delete" in after["asked"]) or (is_restarted and "restart" in after["asked"])
