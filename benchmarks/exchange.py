"""What one exchange of 1.56 MB costs each of many nodes on one machine: processor time, requests and bytes.

    python benchmarks/exchange.py 256 [--direct] [--method sync] [--kill]

Packed nodes share their cores and skip TLS, so their wall time says nothing of separate machines. The
coordinator's processor time is mostly heartbeats, and what is left after subtracting them is noise.
"""

import argparse
import json
import os
import signal
import tempfile
import time
from pathlib import Path

import counted_node
import exchange_node
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

import elastic_cp
from elastic_cp.cluster import local

RANK = 32
STATIONS = 12_177
IDLE_S = 12
FIGURES = ("cpu_ms", "requests", "mb_in", "mb_out")


def write_tensor(path: Path, blocks: int) -> None:
    """Just enough entries for a block to see most stations."""
    entries = np.arange(blocks * STATIONS)
    pq.write_table(pa.table({"rider": entries // 20, "station": entries % STATIONS}), path)


def counters(node) -> tuple[float, ...]:
    process = psutil.Process(node.pid)
    cpu, io = process.cpu_times(), process.io_counters()
    requests = counted_node.requests_of(node.data_dir)
    return 1e3 * (cpu.user + cpu.system), requests, io.read_chars / 1e6, io.write_chars / 1e6


def idle_rates(cluster: elastic_cp.Cluster) -> np.ndarray:
    """A second's heartbeats and greetings, which are no part of an exchange."""
    nodes = cluster.nodes()
    time.sleep(IDLE_S)  # For the first greetings, which open connections.
    before, began = np.array(list(map(counters, nodes))), time.monotonic()
    time.sleep(IDLE_S)
    return (np.array(list(map(counters, nodes))) - before) / (time.monotonic() - began)


def measure(cluster: elastic_cp.Cluster, job, rounds: int, idle: np.ndarray) -> dict:
    nodes = cluster.nodes()

    def after(exchanges: float) -> tuple[float, np.ndarray]:
        while (status := job.status()).exchanges < exchanges:
            assert not status.ended, status
            time.sleep(0.2)
        return status.exchanges, np.array(list(map(counters, nodes))) - idle * (time.monotonic() - began)

    began = time.monotonic()
    first, before = after(3)
    first_at = time.monotonic()
    last, later = after(first + rounds)
    wall_ms = round(1e3 * (time.monotonic() - first_at) / (last - first), 1)
    costs = (later - before) / (last - first)
    roles = [node.roles for node in cluster.nodes()]
    groups = {"median": np.median(costs, axis=0)}
    for role in ("owner", "coordinator"):
        groups[role] = np.median(costs[[role in each for each in roles]], axis=0)
    figures = {name: dict(zip(FIGURES, each.round(2).tolist(), strict=True)) for name, each in groups.items()}
    return {"owners": sum("owner" in each for each in roles), "wall_ms": wall_ms, **figures}


def recovery(cluster: elastic_cp.Cluster, job, path: Path) -> list[str]:
    """Kills an owner. Returns the coordinator's spans from the new epoch to the start of its workers."""
    while not any("every block is on" in event.text for event in job.logs()):
        time.sleep(1)
    nodes, epoch = cluster.nodes(), job.status().epoch
    os.kill(next(node.pid for node in nodes if "owner" in node.roles), signal.SIGKILL)
    while (status := job.status()).epoch == epoch or status.state != "running":
        time.sleep(0.2)
    time.sleep(3)
    job.cancel()
    job.trace(path)
    events = json.loads(path.read_text())["traceEvents"]
    began = max(event["ts"] for event in events if event["name"] == "recover")
    return [
        f"{(event['ts'] - began) / 1e3:6.0f} ms {event['name']}: {event['dur'] / 1e3:.0f} ms, {event['args']}"
        for event in sorted((event for event in events if event["ph"] == "X"), key=lambda event: event["ts"])
        if event["ts"] >= began and event["name"].startswith(("call", "write to the ledger", "seal"))
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("count", type=int)
    parser.add_argument("--direct", action="store_true", help="without relays and the tree")
    parser.add_argument("--one-host", action="store_true", help="do not pretend that hosts are separate")
    parser.add_argument("--method", default="elastic", help="sync exchanges behind a barrier")
    parser.add_argument("--kill", action="store_true", help="then show the calls of a recovery")
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument("--folder", type=Path, help="where the cluster's temporary folder goes")
    args = parser.parse_args()
    if args.one_host:
        os.environ["EXCHANGE_ON_ONE_HOST"] = "1"
    if args.direct:
        os.environ["EXCHANGE_DIRECTLY"] = "1"
    with (
        tempfile.TemporaryDirectory(dir=args.folder) as scratch,
        local.temporary(args.count, args.folder, entry=exchange_node.ENTRY) as folder,
        elastic_cp.Cluster(folder) as cluster,
    ):
        cluster.wait_for_nodes()
        write_tensor(data := Path(scratch, "taps.parquet"), args.count)
        idle = idle_rates(cluster)
        job = cluster.submit(data, RANK, modes=("rider", "station"), grid=(args.count, 1), method=args.method)
        print(json.dumps({"nodes": args.count, **measure(cluster, job, args.rounds, idle)}), flush=True)
        if args.kill:
            print(*recovery(cluster, job, Path(scratch, "trace.json")), sep="\n")


if __name__ == "__main__":
    main()
