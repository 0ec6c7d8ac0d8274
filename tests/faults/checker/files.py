"""P1 and retention, on the files that were found on the disks."""

import math
from collections import defaultdict


def check(record, ledger, findings, clock_error_s):
    copies = _copies(record)
    damaged = {name for fault in record["fault"] for name in fault.get("files", ())}
    for (job, version), commit in ledger.commits.items():
        needed_until = _last_known_as_latest(ledger.histories[job], version)
        for name, checksum in (commit["latest"]["files"] | commit["labels"]).items():
            made = [copy for copy in copies[name, checksum] if copy["t"] <= commit["t"] + clock_error_s]
            detail = f"job {job}, version {version}: {name} is on {[copy['machine'] for copy in made]}"
            findings.require(_machines(made) >= 2, "P1 a saved version is on two machines", detail)
            if name not in damaged and _machines(made) >= 2:
                kept = [
                    copy for copy in copies[name, checksum] if copy["gone"] > needed_until - clock_error_s
                ]
                findings.require(_machines(kept) >= 2, "P1 the latest version is not cleaned up", detail)
    if audits := {event["machine"]: event["files"] for event in record["audit"]}:
        _check_audits(record, ledger, audits, findings)


def surplus_versions(last, disks):
    """An ended job's version folders, if there are more than it may keep. An export's hold excuses them."""
    kept = {"converged": 1, "stopped": 1, "cancelled": 3, "failed": 3}.get(last["state"])
    names = (
        name for files in disks for name in files if name.startswith(last["job"]) and "-version/" in name
    )
    folders = sorted({name.rpartition("/")[0] for name in names})
    return folders if kept and len(folders) > kept and not last["holds"] else []


def _copies(record):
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
    """A time before which nothing can have replaced the version: when its last revision was first seen."""
    return max(event["t"] for event in history if event["latest"] and event["latest"]["version"] == version)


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
            surplus = surplus_versions(last, audits.values())
            findings.require(not surplus, "cleanup leaves only the kept versions", f"job {job}: {surplus}")
        for name, checksum in (last["latest"]["files"] | last["labels"]).items():
            holders = [machine for machine, files in audits.items() if files.get(name) == checksum]
            findings.require(len(holders) >= 2, "P1 lost copies are replaced", f"{name} is on {holders}")
            if is_settled and not record["audit"][0].get("is_one_host"):
                findings.require(len(holders) >= 3, "P1 a third copy follows", f"{name} is on {holders}")
            if record["audit"][0].get("scrubbed"):
                rotten = [
                    machine for machine, files in audits.items() if files.get(name, checksum) != checksum
                ]
                findings.require(not rotten, "P1 no damaged copy is left", f"{name} is damaged on {rotten}")
