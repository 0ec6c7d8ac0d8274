"""Starts hundreds of nodes together against three etcd members on one core, and counts what the ledger does.

    python benchmarks/joining.py [--nodes 512]

The nodes come first and the ledger 10 s later: once to be founded, and once as after a power cut. The ledger
gets the first core that this process may use, and the nodes the others. Prints a JSON line for each start.
"""

import argparse
import contextlib
import json
import os
import re
import tempfile
import time
from pathlib import Path

import ledger_hosts

from elastic_cp import Cluster
from elastic_cp.cluster.processes.launch import Launch, NodePlan, Plan
from elastic_cp.cluster.processes.parent_process import DEFAULT_ENTRY
from elastic_cp.errors import ElasticError

HEAD_START_S = 10
METRICS = {
    "requests": "grpc_server_started_total",
    "log_entries": "etcd_server_proposals_committed_total",
    "etcd_core_s": "process_cpu_seconds_total",
}


def ledger_counts(hosts):
    """Since the members started. Requests and core-seconds are those of all three."""
    pages = [host.ask("metrics") for host in hosts]
    return {
        name: round(sum(float(value) for value in re.findall(rf"^{metric}\S* (\S+)$", "".join(pages), re.M)))
        for name, metric in METRICS.items()
    }


def start(config, folder, count, core, limit_s):
    nodes = [
        NodePlan(id=f"m{i:04}", machine=f"m{i:04}", data_dir=str(folder / str(i)), nodes_on_host=count)
        for i in range(count)
    ]
    launch = Launch(Plan(cluster_file=str(config.path), nodes=nodes, ends_with_launcher=True), DEFAULT_ENTRY)
    try:
        launch.wait()
        time.sleep(HEAD_START_S)
        began, alive = time.monotonic(), 0
        with (
            ledger_hosts.running(config, ["taskset", "-c", str(core)]) as hosts,
            Cluster(config.path) as cluster,
        ):
            while alive < count and time.monotonic() < began + limit_s:
                time.sleep(0.5)
                with contextlib.suppress(ElasticError):
                    listed = cluster.nodes()
                    alive = sum(node.alive for node in listed) * any(node.roles for node in listed)
            return {"joined": alive, "seconds": round(time.monotonic() - began, 1)} | ledger_counts(hosts)
    finally:
        launch.stop()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, default=512)
    parser.add_argument("--limit-s", type=float, default=120)
    args = parser.parse_args()
    core, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        config = ledger_hosts.new_cluster(folder)
        committed = 0
        for kind in ("founding", "power cut"):
            figures = start(config, folder, args.nodes, core, args.limit_s)
            # Each member counts every entry since the founding.
            total = figures["log_entries"] // len(config.file.ledger_hosts)
            figures["log_entries"], committed = total - committed, total
            print(json.dumps({"start": kind, "nodes": args.nodes} | figures), flush=True)


if __name__ == "__main__":
    main()
