"""P1 and D1 where there are zones: a file is committed within one only if no other was up."""

RULE = "P1, D1 a file is committed in two zones, if two are up"
NOTICED_WITHIN_S = 5.0


def check_file(record, name, copies, committed_at, findings):
    zones = {copy.get("zone") for copy in copies}
    if not (zones and all(zones)):
        return
    findings.seen["files committed within one zone"] += len(zones) == 1
    is_spread = len(zones) > 1 or _zones_up(record, committed_at) <= zones
    findings.require(is_spread, RULE, f"{name} was only in zone {min(zones)} at {committed_at:.3f}")


def _zones_up(record, t):
    """Those that a client was last shown as up, unless a fault may have changed that."""
    answers = (each for each in reversed(record["nodes"]) if each["reply"] and each["t"] < t - 1)
    if (answer := next(answers, None)) is None:
        return set()
    for fault in record["fault"]:
        if (
            fault.get("struck_at", fault["t"]) < t
            and answer["began"] < fault.get("until", fault["t"]) + NOTICED_WITHIN_S
        ):
            return set()
    nodes = answer["reply"]
    return {node["zone"] for node in nodes if node["alive"] and not (node["drained"] or node["catching_up"])}
