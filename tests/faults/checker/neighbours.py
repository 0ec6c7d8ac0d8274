"""Jobs side by side: a machine's failure concerns those that use it, and all of them use the leader's."""

import itertools
import math
from collections import defaultdict

RULE = "a failure disturbs only the jobs that used the machine"
NOTICED_WITHIN_S = 5.0


def check(record, ledger, findings):
    machine_of = {event["node"]: event["machine"] for event in record["opened"] + record["ledger"]}
    used = defaultdict(set)
    for event in record["opened"]:
        used[event["job"], event["epoch"]].add(event["machine"])
    first_work = {}
    for event in sorted(record["work"], key=lambda each: each["t"]):
        first_work.setdefault((event["job"], event["epoch"]), event["t"])

    def misses(fault, revision):
        """Of a fault that silences nobody, such as a cut, the record does not say whom it concerns."""
        job, epoch = revision["job"], revision["epoch"]
        needed = used[job, epoch] | {machine_of[revision["coordinator"]]}
        first = next(each for each in ledger.histories[job] if each["epoch"] == epoch)
        trains_on = first["state"] != "stalled" and (job, epoch - 1) in first_work  # As a planned epoch opens
        if trains_on and _start(fault) < first_work.get((job, epoch), math.inf):
            needed |= used[job, epoch - 1]
        return fault.get("silent") and not needed & {machine_of.get(node) for node in fault["silent"]}

    for fault in record["fault"]:
        found = (ledger.at(job, _start(fault)) for job in ledger.histories)
        running = [then for then in found if then and then["state"] == "running"]
        findings.seen["faults under several running jobs"] += len(running) > 1
        for then in (then for then in running if misses(fault, then)):
            others = (each for each in record["fault"] if _end(each) > _start(fault))
            until = min([_end(fault), *(_start(each) for each in others if not misses(each, then))])
            if until > _start(fault):
                history = ledger.histories[then["job"]]
                later = [
                    each for each in history if each["revision"] > then["revision"] and each["t"] < until
                ]
                epoch = itertools.takewhile(lambda each, then=then: _is_unmoved(each, then), later)
                reasons = [each["reason"] for each in epoch if each["state"] == "stalled"]
                detail = f"job {then['job']}, after {fault['what']} at {fault['t']:.3f}: {reasons[:1]}"
                findings.require(not reasons, RULE, detail)


def _start(fault):
    """A machine's first process may be missed before its last has ended."""
    return fault.get("struck_at", fault["t"])


def _end(fault):
    return fault.get("until", fault["t"]) + NOTICED_WITHIN_S


def _is_unmoved(revision, then):
    """An epoch that begins with no stall was planned, and may use other machines."""
    return revision["epoch"] == then["epoch"] or revision["state"] == "stalled"
