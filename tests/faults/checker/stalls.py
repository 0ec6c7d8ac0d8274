"""P4: what a job says and does while a shard is out of reach."""

import math
from collections import defaultdict


def check(record, ledger, findings, clock_error_s, limit_s):
    statuses, owners, step_times = defaultdict(list), defaultdict(dict), {}
    for event in record["status"]:
        if event["reply"]:
            statuses[event["job"]].append(event)
    deleted_at = {event["job"]: event["t"] for event in reversed(record["delete"]) if event["reply"]}
    for event in record["start"]:
        owners[event["job"], event["epoch"]].setdefault(event["node"], event["t"])
    for event in record["step"]:
        step_times.setdefault((event["job"], event["epoch"], event["step"]), event["t"])

    for fault in record["fault"]:
        silent = set(fault.get("silent", ()))
        for (job, version), commit in ledger.commits.items():
            epoch, step = commit["latest"]["epoch"], commit["latest"]["step"]
            # A node that died comes back under its name, but never to the epochs that it served before.
            served = {node for node, t in owners[job, epoch].items() if "until" in fault or t < fault["t"]}
            if silent & served:
                stepped_at = step_times.get((job, epoch, step), 0)
                findings.require(
                    not (
                        fault["t"] + clock_error_s < stepped_at
                        and commit["t"] + clock_error_s < fault.get("until", math.inf)
                    ),
                    "P4 nothing is saved while a shard is unreachable",
                    f"job {job}, version {version}, during {fault['what']} at {fault['t']:.3f}",
                )
        for job in ledger.histories:
            then = ledger.at(job, fault["t"])
            if then and then["state"] == "running" and silent & _needed(then, owners):
                # A call that was under way can show the stall too, unless it may be showing an earlier one.
                since = ledger.running_since(job, fault["t"])
                later = [each for each in statuses[job] if each["began"] > since and each["t"] > fault["t"]]
                gone_at = deleted_at.get(job, math.inf)
                _check_told(fault, then, later, record["told"], gone_at, findings, limit_s)
                due_from = _majority_from(fault["t"], record["no majority"], limit_s or 0.0)
                _check_shown(fault, due_from, then, later, gone_at, findings, limit_s)
        if "lost" in fault:
            _check_total_loss(fault, statuses[fault["lost"]], record["export"], findings)
    for call in record["status"] if limit_s else ():
        _check_wait(call, record["told"], findings, limit_s)


def _needed(revision, owners):
    return {*owners[revision["job"], revision["epoch"]], revision.get("coordinator")}


def _check_told(fault, then, later, told, deleted_at, findings, limit_s):
    """From the fault itself, whatever the ledger does. A client whose call waits may be told that."""
    if limit_s is not None and later:
        shown = [event["t"] for event in later if not _misleads(event, then)]
        shown += [event["t"] for event in told if event["t"] > fault["t"]]
        end = min([*shown, fault.get("until", math.inf), deleted_at, later[-1]["t"]])
        detail = f"job {then['job']}: {end - fault['t']:.1f} s after {fault['what']} at {fault['t']:.3f}"
        findings.require(end - fault["t"] <= limit_s, f"P4 a client is told within {limit_s:g} s", detail)


def _check_wait(call, told, findings, limit_s):
    """Whatever the fault, no call for the status outlasts the limit without a word."""
    if call["t"] > (began := call["began"]) + limit_s:
        told_at = next((event["t"] for event in told if event["t"] > began), math.inf)
        findings.measured["seconds until a stall shows (a silent ledger)"].append(
            min(told_at, call["t"]) - began
        )
        rule = f"P4 a client is told within {limit_s:g} s"
        findings.require(told_at <= began + limit_s, rule, f"job {call['job']}, asked at {began:.3f}")


def _misleads(event, then):
    return event["reply"]["state"] == "running" and event["reply"]["epoch"] <= then["epoch"]


def _majority_from(t, outages, limit_s):
    """When the ledger next has a majority for as long as the limit. The job's own state is due from then."""
    for outage in outages:
        if outage["t"] < t + limit_s:
            t = max(t, outage["until"])
    return t


def _check_shown(fault, due_from, then, later, deleted_at, findings, limit_s):
    """Measures until a client is told anything but that the broken epoch is running."""

    def misleads(event):
        return _misleads(event, then)

    shown = next((event for event in later if not misleads(event)), None)
    # A pause that ends before it is noticed needs no stall.
    ended_first = "until" in fault and (shown is None or fault["until"] < shown["t"])
    if shown and not ended_first:
        what = fault["what"] + (", with no majority" if due_from > fault["t"] else "")
        findings.measured[f"seconds until a stall shows ({what})"].append(shown["t"] - fault["t"])
    if limit_s is not None and later:
        end = fault["until"] if ended_first else (shown or later[-1])["t"]
        # A client that is told of the job's deletion has been told that it is not running.
        end = min(end, max([deleted_at, *(event["t"] for event in later if misleads(event))]))
        detail = f"job {then['job']}: {end - fault['t']:.1f} s after {fault['what']} at {fault['t']:.3f}"
        findings.require(end - due_from <= limit_s, f"P4 a stall shows within {limit_s:g} s", detail)
        # One early answer must not excuse the rest, and a ledger without a majority excuses only silence.
        for event in later:
            if fault["t"] + limit_s < event["t"] < fault.get("until", math.inf):
                detail = f"job {then['job']} at {event['t']:.3f}, after {fault['what']} at {fault['t']:.3f}"
                findings.require(not misleads(event), "P4 a stall stays shown", detail)


def _check_total_loss(fault, statuses, exports, findings):
    def during(event):
        return fault["t"] < event["began"] and event["t"] < fault["until"]

    rule, job = "P4 with every holder lost, a job stalls and never answers", fault["lost"]
    seen = [event["reply"] for event in statuses if during(event)]
    findings.require(seen and seen[-1]["state"] == "stalled", rule, f"job {job} was last {seen[-1:]}")
    for status in seen:
        findings.require(not status["ended"] and status["version"] == seen[0]["version"], rule, str(status))
    for export in exports:
        if export["job"] == job and export["version"] is None and during(export):
            findings.require(not export["reply"], rule, f"job {job} exported at {export['t']:.3f}")
