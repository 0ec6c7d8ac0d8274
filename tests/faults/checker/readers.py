"""P3 and P5 as clients see them: nothing that any client has been told is ever taken back."""

import itertools
import math
from collections import defaultdict

SUCCEEDED = ("converged", "stopped")


def check(record, ledger, findings):
    calls = defaultdict(list)
    for kind in ("status", "versions", "export", "cancel", "restart", "delete"):
        for event in record[kind]:
            calls[event["job"]].append(event)
    for job, events in calls.items():
        events.sort(key=lambda event: event["t"])
        answered = [event for event in events if event["reply"] is not None]
        told = [event for event in answered if event["kind"] != "delete"]
        restarts = [event for event in events if event["kind"] == "restart"]
        _check_order(job, told, restarts, findings)
        _check_given_up(job, told, restarts, findings)
        _check_losses(job, told, ledger, findings)
        _check_ending(job, events, ledger, findings)
    for submit in record["submit"]:
        if submit["reply"]:
            options = submit["options"]
            findings.seen.update([options["loss"], options.get("method", "elastic")])
            findings.seen.update(name for name in ("upload", "warm", "ranks") if options[name])
    for event in record["gave up"]:
        findings.require(
            False, "P5 every job ends once the faults stop", f"job {event['job']}: {event['last']}"
        )


def _version(event):
    reply = event["reply"]
    if event["kind"] == "versions":
        return reply[-1]["version"] if reply else 0
    return reply["version"] or 0


def _check_order(job, told, restarts, findings):
    """Across all clients: a call that begins after another has ended sees its version or a later one.

    It may see none only if a restart can have given up all that had been seen.
    """
    newest, ended, last_seen = 0, 0, -math.inf
    spans = [[each["began"], _done_by(each)] for each in restarts]
    for event in sorted(told, key=lambda event: event["began"]):
        while told[ended]["t"] < event["began"]:
            if _version(told[ended]):
                last_seen = max(last_seen, told[ended]["began"])
            newest, ended = max(newest, _version(told[ended])), ended + 1
        detail = f"job {job}: {event['kind']} at {event['t']:.3f} gave {_version(event)}"
        if event["kind"] == "export" and event["version"] is not None:
            findings.require(_version(event) == event["version"], "P3 an export is the version asked", detail)
        else:
            is_in_order = _version(event) >= newest
            if not (is_in_order or _version(event)):
                for span in spans:
                    if span[0] < event["t"] and last_seen < span[1]:
                        is_in_order, span[1] = True, min(span[1], event["t"])  # It has landed by now.
                        break
            findings.require(is_in_order, "P3 versions never go back", f"{detail} < {newest}")
        if event["kind"] == "versions":
            pairs = itertools.pairwise(line["version"] for line in event["reply"])
            findings.require(all(old < new for old, new in pairs), "P3 versions are listed in order", detail)


def _done_by(restart):
    """One that the ledger did not answer may land at any time. One that was refused gave nothing up."""
    if restart["reply"] is not None:
        return restart["t"]
    return math.inf if "ledger" in restart["error"] else -math.inf


def _check_given_up(job, told, restarts, findings):
    for restart in (each for each in restarts if each["reply"] is not None):
        given_up = max((_version(event) for event in told if event["t"] < restart["began"]), default=0)
        for event in (each for each in told if each["began"] > restart["t"]):
            lines = event["reply"] if event["kind"] == "versions" else [event["reply"]]
            is_new = all(line["version"] is None or line["version"] > given_up for line in lines)
            detail = f"job {job}: {event['kind']} at {event['t']:.3f}"
            findings.require(is_new, "a restart gives up its versions", detail)


def _check_losses(job, told, ledger, findings):
    """With the recomputation of exports, this ties every reported fit of a version to its factors."""
    first = {}
    for event in told:
        for line in event["reply"] if event["kind"] == "versions" else [event["reply"]]:
            if line["version"] is None or line["loss"] is None:
                continue
            said, detail = (line["loss"], line["fit"]), f"job {job}, version {line['version']}"
            if line["version"] not in first:
                first[line["version"]] = said
                findings.require(all(map(math.isfinite, said)), "a fit is finite", detail)
                if ledger.histories:
                    commit = ledger.commits.get((job, line["version"]))
                    saved = commit and commit["latest"]["loss"] == line["loss"]
                    findings.require(saved, "P3 readers see only saved versions", detail)
            findings.require(first[line["version"]] == said, "P3 a version has one fit", detail)


def _last_of_each_rank(events, but):
    """As far as clients were told, for a job of several. Its result may repeat an earlier rank's version."""
    listed = (line for event in events if event["kind"] == "versions" for line in event["reply"] or ())
    last = {rank: n for n, rank in sorted((line["version"], line["rank"]) for line in listed) if n != but}
    return last.values() if len(last) > 1 else ()


def _check_ending(job, events, ledger, findings):
    deletes = [event for event in events if event["kind"] == "delete"]
    delete_began = min((event["began"] for event in deletes), default=math.inf)
    deleted_at = min((event["t"] for event in deletes if event["reply"]), default=math.inf)
    statuses = [event for event in events if event["kind"] == "status" and event["reply"]]
    success = next((event for event in statuses if event["reply"]["state"] in SUCCEEDED), None)
    if statuses:
        findings.seen[f"jobs last seen {statuses[-1]['reply']['state']}"] += 1
        failure = next((event["reply"] for event in statuses if event["reply"]["state"] == "failed"), None)
        findings.require(not failure, "P5 faults fail no job", f"job {job}: {failure and failure['reason']}")
    for event in events:
        detail = f"job {job}: {event['kind']} at {event['t']:.3f}"
        if event["began"] > deleted_at:
            findings.require(event["reply"] is None, "a deleted job is gone", detail)
        elif event["t"] < delete_began:
            lost = event["error"] and any(text in event["error"] for text in ("no job", "was deleted"))
            findings.require(not lost, "P5 an accepted job is never lost", detail)
        if success and event["kind"] == "status" and event["reply"] and event["began"] > success["t"]:
            same = all(event["reply"][field] == success["reply"][field] for field in ("state", "version"))
            findings.require(same, "P3 a result is final", detail)
        if event["kind"] == "export" and event["reply"] and event["reply"]["converged"] and success:
            final = (success["reply"]["state"], success["reply"]["version"])
            commit = ledger.commits.get((job, event["reply"]["version"]))
            ends_a_rank = commit and commit["latest"]["outcome"] == "converged"
            if not ledger.histories:
                ends_a_rank = event["reply"]["version"] in _last_of_each_rank(events, but=final[1])
            findings.require(
                ends_a_rank or final == ("converged", event["reply"]["version"]),
                "P4 only the last version converged",
                detail,
            )
