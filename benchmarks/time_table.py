"""Prints where a job's time went: when its machines ended each stage, what they did, and why some were last.

    python benchmarks/time_table.py TRACE [USE]

TRACE is from `elastic-cp trace` or `separate_machines.py --traces`. USE has each machine's record by
`machine_use.py`, and needs one node a machine. Without it, only a node's processor time is known.

Shares are of the time of the stage's machines, from its first start until nine tenths had ended. A machine
waits "for data" while it is idle within its own part, and "for others" before and after. The last column has
the seconds by which the last hundredth differ from the median machine, and their time for a pass over its.
"""

import argparse
import gzip
import json
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np
from machine_use import Use

STAGES = {
    "Read and shuffle": ["Shuffle"],
    "Write the week": ["Rewrite"],
    "Open the window": ["open ahead", "OpenWindow", "OpenCells"],
    "Labels and blocks": ["Build"],
    "Save labels and sums": ["SaveDictionaries", "SaveSums"],
    "Search or warm check": ["RunTrial", "Continue"],
    "Pass": ["train"],
    "Save and score": ["SaveShards", "ScoreBlock"],
    "Export": ["Render"],
}
PASSES_APART = 4
"""The first passes get a row each, and the others share one."""


class Part(NamedTuple):
    """One node's part in a stage."""

    start: float
    end: float
    cpu_s: float


def parts_by_stage(events: list[dict]) -> dict[str, dict[str, Part]]:
    nodes = {event["pid"]: event["args"]["name"] for event in events if event["name"] == "process_name"}
    stage_of = {name: stage for stage, names in STAGES.items() for name in names}
    bars, passes = defaultdict(lambda: defaultdict(list)), defaultdict(int)
    for bar in sorted((event for event in events if event["ph"] == "X"), key=lambda bar: bar["ts"]):
        if bar["pid"] > 1 and (stage := stage_of.get(bar["name"])):
            if stage == "Pass":
                passes[bar["pid"]] += 1
                stage = f"Pass {passes[bar['pid']]}" if passes[bar["pid"]] <= PASSES_APART else "Later passes"
            bars[stage][nodes[bar["pid"]]].append(bar)
    return {stage: {node: _part(own) for node, own in by_node.items()} for stage, by_node in bars.items()}


def _part(bars: list[dict]) -> Part:
    """A span's processor time is its whole process's, so spans that overlap count only once."""
    reached, cpu_s = 0, 0.0
    for bar in bars:
        end = bar["ts"] + bar["dur"]
        cpu_s += bar["args"]["cpu_ms"] / 1e3 * max(0, end - max(reached, bar["ts"])) / max(1, bar["dur"])
        reached = max(reached, end)
    return Part(bars[0]["ts"] / 1e6, reached / 1e6, cpu_s)


class Machines:
    def __init__(self, folder: Path, submitted_at: float) -> None:
        self._records = {}
        for path in folder.glob("*.csv.gz"):
            rows = np.loadtxt(path, delimiter=",")
            self._records[path.name.removesuffix(".csv.gz")] = (
                rows[:, 0] - submitted_at,
                rows[:, 1:].cumsum(0),
            )

    def use(self, node: str, start: float, end: float) -> Use:
        """In seconds and megabytes."""
        times, sums = self._records[node.rpartition("-")[0]]
        return Use(*(np.diff(np.interp([start, max(start, end)], times, own))[0] / 1e3 for own in sums.T))


def shares(parts: dict[str, Part], start: float, until: float, machines: Machines | None) -> list[str]:
    if machines is None:
        inside = np.array([max(0, min(own.end, until) - own.start) for own in parts.values()])
        busy = inside * [min(1, own.cpu_s / max(1e-6, own.end - own.start)) for own in parts.values()]
        seconds = [busy.sum(), (inside - busy).sum(), len(parts) * (until - start) - inside.sum()]
    else:
        whole = Use(*np.sum([machines.use(node, start, until) for node in parts], 0))
        for_data = sum(machines.use(node, own.start, min(own.end, until)).idle for node, own in parts.items())
        seconds = [*whole[:5], for_data, whole.idle - for_data]
    return [f"{max(0, own) / sum(seconds):.0%}" for own in seconds]


def why_last(parts: dict[str, Part], pass_s: dict[str, float], machines: Machines | None) -> str:
    def causes(node: str) -> list[float]:
        own = parts[node]
        use = machines and machines.use(node, own.start, own.end)
        taken_s = use.others + use.stolen if use else 0.0
        return [own.start, own.cpu_s, taken_s, own.end - own.start - own.cpu_s - taken_s]

    last = sorted(parts, key=lambda node: parts[node].end)[-max(1, len(parts) // 100) :]
    excess = np.mean([causes(node) for node in last], 0) - np.median([causes(node) for node in parts], 0)
    named = zip(("began late", "computed", "lost the core", "waited"), excess, strict=True)
    said = ", ".join(f"{cause} {seconds:.1f}" for cause, seconds in named if seconds >= 0.05)
    passes = [pass_s[node] for node in last if node in pass_s]
    return (
        f"{said}; passes ×{np.mean(passes) / np.median([*pass_s.values()]):.1f}" if said and passes else said
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("trace", type=Path)
    parser.add_argument("use", type=Path, nargs="?")
    args = parser.parse_args()
    data = args.trace.read_bytes()
    trace = json.loads(gzip.decompress(data) if args.trace.suffix == ".gz" else data)
    stages, submitted_at = parts_by_stage(trace["traceEvents"]), trace["metadata"]["submitted_at"]
    machines = args.use and Machines(args.use, submitted_at)
    pass_s = {node: own.cpu_s for node, own in stages.get("Pass 2", {}).items()}
    uses = [
        "Computing",
        *["Kernel", "Tunnel, etcd", "Disk", "Stolen"] * bool(machines),
        "For data",
        "For others",
    ]
    head = ["Stage", "Nodes", "From", "Half", "90%", "Last", *uses, "The last ones"]
    rows = [head, ["---"] * len(head)]
    for stage, parts in stages.items():
        start = min(own.start for own in parts.values())
        ends = np.percentile([own.end for own in parts.values()], [50, 90, 100])
        figures = [str(len(parts)), *(f"{time:.1f}" for time in (start, *ends))]
        rows.append(
            [stage, *figures, *shares(parts, start, ends[1], machines), why_last(parts, pass_s, machines)]
        )
    print(*(f"| {' | '.join(row)} |" for row in rows), sep="\n")
    if "command" in trace:
        began, ended = (time - submitted_at for time in trace["command"])
        print(f"\nThe command ran from {began:.1f} to {ended:.1f}.")
        if machines:
            mean = Use(*np.mean([machines.use(node, began, ended) for node in pass_s], 0))
            print("A worker's mean, in s and MB:", *(f"{k} {own:.1f}" for k, own in mean._asdict().items()))


if __name__ == "__main__":
    main()
