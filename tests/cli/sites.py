"""A cluster of real machines on loopback addresses, set up by the commands."""

import contextlib
import subprocess

from elastic_cp import Cluster
from tests.cli.running import COMMAND, run
from tests.cluster.subnets import loopback_subnet
from tests.cluster.waiting import eventually


@contextlib.contextmanager
def three_machines(folder, data_folder):
    """A cluster file, and its machines' processes. The first keeps the ledger."""
    subnet = loopback_subnet()
    path = folder / "cluster.json"
    run("cluster", "init", path, "--ledger", f"{subnet}.1", "--data-folder", data_folder)
    machines = []
    try:
        for number in (1, 2, 3):
            options = f"--nodes 1 --machine m{number} --address {subnet}.{number}".split()
            command = [*COMMAND, "node", "--cluster", path, "--data-dir", folder / f"m{number}", *options]
            machines.append(subprocess.Popen(command))
        with Cluster(path) as cluster:
            eventually(lambda: sum(node.alive for node in cluster.nodes()) == 3)
        yield path, machines
    finally:
        for machine in reversed(machines):
            machine.terminate()
            machine.wait()
