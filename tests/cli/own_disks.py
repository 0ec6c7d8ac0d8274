"""Real machines that each see a folder of their own under one path, which needs no mounts.

The path leads through `/proc/self/cwd`, and each machine runs in its own folder. All have one host name.
"""

import contextlib
import os
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp import Cluster
from elastic_cp.cluster.processes import parent
from elastic_cp.protocol.node import Node
from tests.cluster import spread_node
from tests.cluster.machines import Machines
from tests.cluster.waiting import eventually

OWN = Path("/proc/self/cwd")
MODES = ["card", "stop", "fare"]
ROWS = 300


def write_part(path, seed):
    draw = np.random.default_rng(seed)
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({mode: draw.integers(0, 12, ROWS) for mode in MODES}), path)


class Site:
    """The first machine keeps the ledger."""

    def __init__(self, folder, count):
        self.data = folder / "data"
        self.disks = [folder / f"disk-{number}" for number in range(count)]
        for disk in (self.data, *self.disks):
            disk.mkdir(parents=True)
        entry = ("-m", __name__)
        self.machines = Machines(folder, count, ledgers=1, data_folders=[self.data, OWN], entry=entry)

    def start(self, number):
        self.machines[number].start(OWN_DISK=str(self.disks[number]))

    def until_running(self, count):
        eventually(lambda: sum(node.alive for node in self.cluster.nodes()) == count)

    @contextlib.contextmanager
    def without(self, number):
        self.machines[number].kill()
        try:
            self.until_running(len(self.machines) - 1)
            yield
        finally:
            self.start(number)
            self.until_running(len(self.machines))

    @contextlib.contextmanager
    def running(self):
        try:
            for number in range(len(self.machines)):
                self.start(number)
            self.machines.wait_ready()
            with Cluster(self.machines.path) as self.cluster:
                self.until_running(len(self.machines))
                yield self
        finally:
            self.machines.__exit__()


def _node_in_its_folder(host):
    os.chdir(os.environ["OWN_DISK"])
    return Node(host)


if __name__ == "__main__":
    spread_node.spread_jobs()
    parent.main(_node_in_its_folder)
