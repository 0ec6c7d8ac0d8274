"""Times four recoveries among nodes that use TLS and etcd, and take each other for separate hosts.

    python benchmarks/failures.py INPUT [--nodes 64] [--phase search|train]

An owner is killed, another is paused for 30 s, the coordinator is killed, and 1% of the workers are killed.
The answer is verified. It needs root and `etcd`: the nodes that may lead or own rows get a high priority,
which stands in for a core of their own. INPUT needs 5,000 rows a node.
"""

import argparse
import contextlib
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from elastic_cp import Cluster, verify
from elastic_cp.cluster.processes import parent
from elastic_cp.cluster.processes.launch import Launch, NodePlan, Plan
from elastic_cp.cluster.setup import init
from elastic_cp.model.search import tournament

OWNERS = 4
"""Every worker connects to each, and all those handshakes share this machine's cores."""
PRIORITY = -15
SETTLE_S = 12
GAP_S = 2
PAUSE_S = 30
PHASES = {"search": {}, "train": {"method": "tied", "period": 1, "batch": 256, "time_limit": 45}}
"""With the options that make each last long enough."""


@contextlib.contextmanager
def running_cluster(folder, data_folder, count):
    config = init(folder / "cluster.json", ["127.0.0.1:9380"], [data_folder], 9400)
    command = [sys.executable, "-m", "elastic_cp", "node", "--cluster", config.path, "--nodes", "0"]
    ledger = subprocess.Popen(
        ["nice", f"-n{PRIORITY}", *command, "--data-dir", folder / "ledger", "--address", "127.0.0.1"],
        stderr=subprocess.DEVNULL,
    )
    nodes = [
        NodePlan(id=f"m{i:04}", machine=f"m{i:04}", data_dir=str(folder / str(i)), nodes_on_host=count)
        for i in range(count)
    ]
    launch = Launch(Plan(cluster_file=str(config.path), nodes=nodes, ends_with_launcher=True), [__file__])
    try:
        launch.wait()
        with Cluster(config.path) as cluster:
            os.nice(PRIORITY)
            while sum(node.alive for node in cluster.nodes()) < count:
                time.sleep(1)
            yield cluster
    finally:
        launch.stop()
        ledger.terminate()
        ledger.wait()


def until(job, condition):
    while not condition(status := job.status()):
        if status.ended:
            raise SystemExit("the job ended before all failures; give it a larger input")
        time.sleep(0.05)
    return status


def time_recovery(job, phase, name, victims, how):
    epoch, began = job.status().epoch, time.monotonic()
    for node in victims:
        os.kill(node.pid, how)
        if how == signal.SIGSTOP:
            threading.Timer(PAUSE_S, os.kill, (node.pid, signal.SIGCONT)).start()
    until(job, lambda status: status.state == "stalled" or status.epoch > epoch)
    stalled_s = time.monotonic() - began
    resumed = until(job, lambda new: new.epoch > epoch and new.state == "running" and new.phase in PHASES)
    line = f"{name}: stalled after {stalled_s:.2f} s, running after {time.monotonic() - began:.2f} s"
    if phase == "train":
        until(job, lambda status: status.phase == "train" and status.exchanges > resumed.exchanges)
        line += f", a step after {time.monotonic() - began:.2f} s"
    print(f"{line}, in {resumed.phase}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("input", type=Path)
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--phase", choices=PHASES, default="train")
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        running_cluster(Path(folder), args.input, args.nodes) as cluster,
    ):

        def having(role):
            nodes = [node for node in cluster.nodes() if node.alive and role in node.roles]
            return [node for node in nodes if ("coordinator" in node.roles) == (role == "coordinator")]

        everyone = cluster.nodes()
        for node in [*everyone[: 4 * OWNERS], *everyone[-2:], *having("coordinator")]:
            os.setpriority(os.PRIO_PROCESS, node.pid, PRIORITY)
        time.sleep(SETTLE_S)
        job = cluster.submit([args.input], rank=32, owners=OWNERS, seed=1, **PHASES[args.phase])
        until(job, lambda status: status.phase == args.phase)
        for name, victims, how in (
            ("an owner, killed", lambda: having("owner")[:1], signal.SIGKILL),
            ("an owner, paused", lambda: having("owner")[:1], signal.SIGSTOP),
            ("the coordinator, killed", lambda: having("coordinator"), signal.SIGKILL),
            ("1% of the workers, killed", lambda: having("worker")[args.nodes // 3 :: 100], signal.SIGKILL),
        ):
            time.sleep(GAP_S)
            time_recovery(job, args.phase, name, victims(), how)
        job.wait()
        print(*(event.text for event in job.logs() if event.kind == "failure"), sep="\n")
        result = job.export(Path(folder, "result"))
        print(f"fit {result.summary.fit:.5f}, verified: {verify(result, args.input).agrees}")


if __name__ == "__main__":
    if sys.argv[1:]:
        main()
    else:  # Started by `Launch`, as the nodes' parent.
        socket.gethostname = lambda: f"host-{os.getpid()}"
        tournament.MOST_SEARCHERS = len(os.sched_getaffinity(0))  # Each would have a core of its own.
        parent.main()
