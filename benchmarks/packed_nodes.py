"""Many nodes on one machine: the time to start, idle memory and, given an input, what a verified fit costs.

    python benchmarks/packed_nodes.py 64 256 512 1000 [--input FOLDER]

Prints one JSON line for each count.
"""

import argparse
import itertools
import json
import math
import statistics
import tempfile
import time
from pathlib import Path

import counted_node
import psutil

import elastic_cp
from elastic_cp.cluster import local

RANK = 32


def cpu_seconds(pid: int) -> float:
    times = psutil.Process(pid).cpu_times()
    return times.user + times.system


def private_mb(nodes) -> list[float]:
    return [psutil.Process(node.pid).memory_full_info().uss / 1e6 for node in nodes]


def measure_idle(cluster: elastic_cp.Cluster, idle_s: float) -> dict:
    nodes = cluster.nodes()
    before = sum(cpu_seconds(node.pid) for node in nodes)
    time.sleep(idle_s)
    spent = sum(cpu_seconds(node.pid) for node in nodes) - before
    memory = private_mb(nodes)
    return {
        "idle_cores": round(spent / idle_s, 2),
        "idle_mb": round(statistics.median(memory), 1),
        "idle_mb_most": round(max(memory), 1),
    }


def measure_fit(cluster: elastic_cp.Cluster, data: Path, seed: int) -> dict:
    nodes = cluster.nodes()
    (coordinator,) = (node for node in nodes if "coordinator" in node.roles)
    requests_before = {node.id: counted_node.requests_of(node.data_dir) for node in nodes}
    cpu_before, began = cpu_seconds(coordinator.pid), time.perf_counter()
    states = ["queued"]
    job = cluster.submit(data, RANK, seed=seed)
    job.wait(on_status=lambda status: states.append(status.state))
    seconds, cpu = time.perf_counter() - began, cpu_seconds(coordinator.pid) - cpu_before
    requests = {node.id: counted_node.requests_of(node.data_dir) - requests_before[node.id] for node in nodes}
    # Connections outlive their last call by minutes, so the count at the end is near the peak.
    descriptors = [psutil.Process(node.pid).num_fds() for node in nodes]
    with tempfile.TemporaryDirectory() as scratch:
        result = job.export(Path(scratch, "result"))
        verified = elastic_cp.verify(result, data).agrees
    summary = result.summary
    return {
        "seconds": round(seconds, 1),
        "load_s": round(summary.seconds["load"], 1),
        "converged": summary.converged,
        "verified": verified,
        "fit": round(summary.fit, 4),
        "workers": math.prod(summary.grid),
        "exchanges": round(summary.exchanges),
        "coordinator_cores": round(cpu / seconds, 2),
        "requests": sum(requests.values()),
        "coordinator_requests": requests[coordinator.id],
        "descriptors": sum(descriptors),
        "descriptors_most": max(descriptors),
        "stalls": [state for state, _ in itertools.groupby(states)].count("stalled"),
        "failures": sum(event.kind == "failure" for event in summary.events),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("counts", type=int, nargs="+")
    parser.add_argument("--input", type=Path, help="what to fit")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--folder", type=Path, help="where the cluster's temporary folder goes")
    parser.add_argument("--idle-s", type=float, default=3.0)
    args = parser.parse_args()
    for count in args.counts:
        began = time.perf_counter()
        with (
            local.temporary(count, args.folder, entry=counted_node.ENTRY) as folder,
            elastic_cp.Cluster(folder) as cluster,
        ):
            cluster.wait_for_nodes()
            figures = {"nodes": count, "up_s": round(time.perf_counter() - began, 1)}
            figures |= measure_idle(cluster, args.idle_s)
            if args.input:
                figures |= measure_fit(cluster, args.input, args.seed)
        print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
