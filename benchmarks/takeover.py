"""Times recoveries among hundreds of nodes that use TLS and etcd, and take each other for separate hosts.

    python benchmarks/takeover.py INPUT [--nodes 512] [--with-deputy]

The coordinator is killed, then five workers, then an owner; then a worker and the next coordinator are
paused. It needs root and `etcd`: the nodes that may lead or own rows get a high priority, which stands in
for a core of their own. INPUT needs 5,000 rows a node.
"""

import argparse
import contextlib
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from elastic_cp import Cluster
from elastic_cp.cluster import parent
from elastic_cp.cluster.launch import Launch, NodePlan, Plan
from elastic_cp.cluster.setup import init

OWNERS = 4
"""Every worker connects to each, and all those handshakes share this machine's cores."""
PRIORITY = -15
SETTLE_S = 25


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
        time.sleep(0.1)
    return status


def time_recovery(job, name, victims, how=signal.SIGKILL):
    epoch, began = job.status().epoch, time.monotonic()
    for node in victims:
        os.kill(node.pid, how)
    until(job, lambda status: status.state == "stalled" or status.epoch > epoch)
    stalled_s = time.monotonic() - began
    resumed = until(job, lambda status: status.epoch > epoch and status.state == "running" and status.phase)
    until(job, lambda status: status.phase == "train" and status.exchanges > resumed.exchanges)
    print(
        f"{name}: stalled after {stalled_s:.1f} s, a step after {time.monotonic() - began:.1f} s", flush=True
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("input", type=Path)
    parser.add_argument("--nodes", type=int, default=512)
    parser.add_argument("--with-deputy", action="store_true", help="kill the deputy with the coordinator")
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        running_cluster(Path(folder), args.input, args.nodes) as cluster,
    ):

        def having(*roles):
            return [node for node in cluster.nodes() if node.alive and set(roles) <= set(node.roles)]

        everyone = having()
        for node in [*everyone[: 4 * OWNERS], *everyone[-2:], *having("coordinator")]:
            os.setpriority(os.PRIO_PROCESS, node.pid, PRIORITY)
        time.sleep(SETTLE_S)
        job = cluster.submit([args.input], rank=32, owners=OWNERS, seed=1, method="tied")
        until(job, lambda status: status.version)
        time.sleep(8)
        time_recovery(job, "coordinator", having("coordinator") + everyone[-1:] * args.with_deputy)
        time_recovery(job, "five workers, at once", having("worker")[args.nodes // 2 :: 3][:5])
        time.sleep(10)
        time_recovery(job, "owner", having("owner")[:1])
        for role in ("worker", "coordinator"):
            time.sleep(10)
            time_recovery(job, f"{role}, paused", having(role)[-1:], signal.SIGSTOP)


if __name__ == "__main__":
    if sys.argv[1:]:
        main()
    else:  # Started by `Launch`, as the nodes' parent.
        socket.gethostname = lambda: f"host-{os.getpid()}"
        parent.main()
