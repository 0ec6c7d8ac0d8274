"""P1 and retention, on the files that were found on the disks."""

import math
from collections import defaultdict

from tests.faults.checker import zones
from tests.faults.checker.ledger import finals_among


def check(record, ledger, findings, clock_error_s):
    copies = copies_in(record)
    damaged = {name for fault in record["fault"] for name in fault.get("files", ())}
    for (job, version), commit in ledger.commits.items():
        needed_until = _last_known_as_latest(ledger.histories[job], version)
        for name, checksum in (commit["latest"]["files"] | commit["labels"]).items():
            made = [copy for copy in copies[name, checksum] if copy["t"] <= commit["t"] + clock_error_s]
            detail = f"job {job}, version {version}: {name} is on {[copy['machine'] for copy in made]}"
            findings.require(_machines(made) >= 2, "P1 a saved version is on two machines", detail)
            if name in commit["latest"]["files"] and commit["latest"]["repeats"] is None:
                zones.check_file(record, name, made, commit["t"], findings)
            if name not in damaged and _machines(made) >= 2:
                kept = [
                    copy for copy in copies[name, checksum] if copy["gone"] > needed_until - clock_error_s
                ]
                findings.require(_machines(kept) >= 2, "P1 the latest version is not cleaned up", detail)
    for job, history in ledger.histories.items():
        for name, checksum, t in _found_models(history):
            made = [copy for copy in copies[name, checksum] if copy["t"] <= t + clock_error_s]
            findings.require(_machines(made) >= 2, "a generation's models are on two machines", (job, name))
    if audits := {event["machine"]: event["files"] for event in record["audit"]}:
        _check_audits(record, ledger, audits, findings)


def surplus_versions(last, ledger, disks):
    """An ended job's version folders beyond those that it may keep. An export's hold excuses them."""
    saved = ledger.saved_by(last)
    if last["holds"] or last["state"] not in ("converged", "stopped", "cancelled", "failed"):
        return []
    kept = list(finals_among(saved).values())
    if saved and last["state"] in ("cancelled", "failed"):
        rivals = [each for each in reversed(saved) if each["rank"] == saved[-1]["rank"]]
        kept += [*saved[-2:], min(rivals, key=lambda each: each["objective"])]
    names = (
        name for files in disks for name in files if name.startswith(last["job"]) and "-version/" in name
    )
    return sorted(_folders(names) - _folders(name for each in kept for name in each["files"]))


def lasting_files(last, ledger):
    """Those of the latest version, of each rank's final one, and the labels."""
    manifests = [last["latest"], *finals_among(ledger.saved_by(last)).values()]
    return {name: each for manifest in manifests for name, each in manifest["files"].items()} | last["labels"]


def _folders(names):
    return {name.rpartition("/")[0] for name in names}


def _found_models(history):
    """Each file that the search committed, with its checksum and when that was first known."""
    first_seen = {}
    for event in history:
        for file in (file for search in event["searches"].values() for file in search["models"].items()):
            first_seen.setdefault(file, event["t"])
    return [(*file, t) for file, t in first_seen.items()]


def copies_in(record):
    """By name and checksum, each writing of a file, with when its node deleted it."""
    deletions = defaultdict(list)
    for event in record["deleted"]:
        deletions[event["node"], event["name"]].append(event["t"])
    copies = defaultdict(list)
    for event in record["stored"]:
        parts = event["name"].split("/")
        paths = ["/".join(parts[: depth + 1]) for depth in range(len(parts))]
        later = [t for path in paths for t in deletions.get((event["node"], path), ()) if t > event["t"]]
        copies[event["name"], event["checksum"]].append(event | {"gone": min(later, default=math.inf)})
    return copies


def _machines(copies):
    return len({copy["machine"] for copy in copies})


def _last_known_as_latest(history, version):
    """When the version's last revision was first seen.

    A writer that is paused sees its own revision late, perhaps when others have long seen the next version.
    """
    own = [event for event in history if event["latest"] and event["latest"]["version"] == version]
    later = [event["t"] for event in history if event["revision"] > own[-1]["revision"]]
    return min([max(event["t"] for event in own), *later])


def _check_audits(record, ledger, audits, findings):
    """An audit lists a machine's disk after the faults have been mended and the cluster has settled."""
    asked, audited_at = {event["job"] for event in record["delete"]}, record["audit"][0]["t"]
    for job in {event["job"] for event in record["delete"] if event["reply"] and event["t"] < audited_at}:
        left = [
            (machine, name) for machine, files in audits.items() for name in files if name.startswith(job)
        ]
        findings.require(not left, "a deleted job leaves no file", f"job {job}: {left[:3]}")
    for job in ledger.histories:
        last = ledger.at(job, audited_at)
        if job in asked or not last or not last["latest"]:
            continue
        if is_settled := record["audit"][0].get("is_settled"):
            surplus = surplus_versions(last, ledger, audits.values())
            findings.require(not surplus, "cleanup leaves only the kept versions", f"job {job}: {surplus}")
        for name, checksum in lasting_files(last, ledger).items():
            holders = [machine for machine, files in audits.items() if files.get(name) == checksum]
            findings.require(len(holders) >= 2, "P1 lost copies are replaced", f"{name} is on {holders}")
            if is_settled and not record["audit"][0].get("is_one_host"):
                findings.require(len(holders) >= 3, "P1 a third copy follows", f"{name} is on {holders}")
            if record["audit"][0].get("scrubbed"):
                rotten = [
                    machine for machine, files in audits.items() if files.get(name, checksum) != checksum
                ]
                findings.require(not rotten, "P1 no damaged copy is left", f"{name} is damaged on {rotten}")
