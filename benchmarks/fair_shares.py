"""A small job, and a fit with priority, each alone and then behind another submitter's many middling jobs.

    python benchmarks/fair_shares.py CLUSTER DATA

Submitters differ by their login names, so a release without `--submitter` can be timed too.
"""

import argparse
import os
import statistics
import time
from pathlib import Path
from typing import Any

import elastic_cp

JOBS = {"small": (2_000, 100, 4), "middling": (40_000, 400, 16), "weekly": (60_000, 400, 16)}
"""Riders, stations and rank."""


def log_in_afresh() -> None:
    """So that no run is judged by what an earlier one has used."""
    os.environ["LOGNAME"] = f"analyst-{time.time_ns()}"


def submit(cluster: elastic_cp.Cluster, data: Path, kind: str, **options: Any) -> elastic_cp.Job:
    return cluster.submit(data / kind, JOBS[kind][2], seed=1, **options)


def seconds(cluster: elastic_cp.Cluster, data: Path, kind: str, **options: Any) -> float:
    log_in_afresh()
    began = time.monotonic()
    if (state := submit(cluster, data, kind, **options).wait().state) != "converged":
        raise SystemExit(f"the {kind} job ended as {state}")
    return time.monotonic() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cluster", help="a cluster file, or a local cluster's folder")
    parser.add_argument("data", type=Path, help="where the inputs are generated and kept")
    parser.add_argument("--kind", choices=("small", "weekly"), default="small")
    parser.add_argument("--priority", action="store_true")
    parser.add_argument("--behind", type=int, default=20, help="middling jobs")
    parser.add_argument("--repeats", type=int, default=5)
    args = parser.parse_args()
    for kind, (riders, stations, _) in JOBS.items():
        if not (args.data / kind).exists():
            elastic_cp.generate(args.data / kind, riders, stations, seed=1)
    options = {"priority": True} if args.priority else {}
    alone, behind = [], []
    with elastic_cp.Cluster(args.cluster) as cluster:
        seconds(cluster, args.data, "small")  # The nodes' first job pays for imports.
        for repeat in range(args.repeats):
            alone.append(seconds(cluster, args.data, args.kind, **options))
            log_in_afresh()
            many = [submit(cluster, args.data, "middling") for _ in range(args.behind)]
            time.sleep(repeat)  # So that it meets them in different phases.
            behind.append(seconds(cluster, args.data, args.kind, **options))
            print(f"alone {alone[-1]:.2f} s, behind {args.behind} jobs {behind[-1]:.2f} s", flush=True)
            for job in reversed(many):
                job.delete()
            time.sleep(2)
    ratios = [each / statistics.median(alone) for each in behind]
    print(f"against alone: median {statistics.median(ratios):.2f}, worst {max(ratios):.2f}")


if __name__ == "__main__":
    main()
