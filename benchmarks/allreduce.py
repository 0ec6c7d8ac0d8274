"""Times the exchange of `--method sync` on a local cluster. `allreduce_peer.py` does the same for MPI.

Each worker trains once and then offers that proposal again and again, so a round is all exchange: staging,
the coordinator's step, the merge and the read. Saving goes on as usual. Prints one JSON object for each
number of processes and payload, with the times of one worker's rounds.
"""

import argparse
import dataclasses
import json
import os
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np
import psutil

from elastic_cp.cluster import local, parent
from elastic_cp.protocol.core.numerics import GENERALIZED_CP
from elastic_cp.protocol.node import Node

RANK = 32
WARM_UP_ROUNDS = 20


class Repeating:
    def __init__(self, replica, rounds: int, times_file: Path | None) -> None:
        self.score = replica.score
        self._replica, self._rounds, self._times_file = replica, rounds, times_file
        self._outcome = None
        self._times = []

    def train(self, plan, factors, stopped):
        self._times.append(time.perf_counter())
        if self._outcome is None:
            proposals, report = self._replica.train(plan, factors, stopped)
            self._outcome = proposals, msgspec.structs.replace(report, probe=None)
        if self._times_file and len(self._times) == WARM_UP_ROUNDS + self._rounds:
            np.save(self._times_file, np.diff(self._times)[WARM_UP_ROUNDS:])
        return self._outcome


def serve(rounds: int, times_file: Path) -> None:
    def make_replica(problem, index, block, margins):
        replica = GENERALIZED_CP.make_replica(problem, index, block, margins)
        return Repeating(replica, rounds, times_file if index == problem.blocks - 1 else None)

    parent.main(lambda host: Node(host, dataclasses.replace(GENERALIZED_CP, make_replica=make_replica)))


def measure(processes: int, stations: int, rounds: int, owners: int | None) -> dict:
    from elastic_cp import Cluster

    rows = np.arange(10 * stations)
    table = {"rider": rows // 2, "station": rows % stations, "hour": rows % 168, "fare": rows % 9}
    with tempfile.TemporaryDirectory() as work:
        times_file = Path(work, "times.npy")
        entry = (os.path.abspath(__file__), "serve", str(rounds), str(times_file))
        with local.temporary(processes, Path(work), entry=entry) as folder, Cluster(folder) as cluster:
            cluster.wait_for_nodes()
            job = cluster.submit(table, RANK, method="sync", grid=[processes, 1, 1, 1], owners=owners)
            nodes, samples = [psutil.Process(node.pid) for node in cluster.nodes()], []
            while len(samples) < 2 or not times_file.exists():
                time.sleep(0.25)
                if (status := job.status()).ended:
                    raise SystemExit(f"the job ended early: {status.reason}")
                if status.exchanges > WARM_UP_ROUNDS:
                    samples.append([status.exchanges, *(sum(node.cpu_times()[:2]) for node in nodes)])
            job.cancel()
        low, median, high = np.percentile(np.load(times_file) * 1000, [10, 50, 90]).round(3)
    counted, *cpu_s = np.subtract(samples[-1], samples[0])
    cpu_ms = np.sort(1000 * np.array(cpu_s) / counted).round(2)
    report = {
        "processes": processes,
        "cores": len(os.sched_getaffinity(0)),
        "payload_bytes": 4 * RANK * (stations + 168 + 9),
    }
    report["cpu_ms"] = {
        "all_nodes": cpu_ms.sum().round(2),
        "median_node": np.median(cpu_ms).round(2),
        "busiest": cpu_ms[-3:].tolist(),
    }
    return report | {"median_ms": median, "p10_ms": low, "p90_ms": high}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--processes", type=int, nargs="+", default=[8, 16])
    parser.add_argument("--stations", type=int, nargs="+", default=[1200, 12_000])
    parser.add_argument("--rounds", type=int, default=1000)
    parser.add_argument("--owners", type=int, help="of shared rows; default: the job's own choice")
    args = parser.parse_args()
    for processes in args.processes:
        for stations in args.stations:
            print(json.dumps(measure(processes, stations, args.rounds, args.owners)), flush=True)


if __name__ == "__main__":
    if sys.argv[1:2] == ["serve"]:
        serve(int(sys.argv[2]), Path(sys.argv[3]))
    else:
        main()
