"""A second running machine with a name that is in use, as a clone has."""

import subprocess

from elastic_cp import Cluster
from tests.cli.running import COMMAND
from tests.cli.sites import three_machines
from tests.cluster.waiting import eventually


def test_the_second_is_refused_and_waited_for_until_it_has_its_own_name(tmp_path):
    with three_machines(tmp_path, tmp_path) as (path, machines), Cluster(path) as cluster:

        def states():
            return {node.machine: node.alive for node in cluster.nodes()}

        first = next(node for node in cluster.nodes() if node.machine == "m3")
        address = first.address.rpartition(".")[0] + ".4"
        command = [
            *COMMAND,
            "node",
            "--cluster",
            path,
            "--data-dir",
            tmp_path / "clone",
            "--address",
            address,
        ]
        ended = subprocess.run(
            [*command, "--machine", "m3", "--nodes", "2"], capture_output=True, timeout=120
        )
        assert ended.returncode == 2 and b"another running machine is named m3" in ended.stderr
        eventually(lambda: states() == {"m1": True, "m2": True, "m3": True, f"m3@{address}": False})
        assert [node.pid for node in cluster.nodes() if node.machine == "m3"] == [first.pid]

        machines.append(subprocess.Popen([*command, "--machine", "m4", "--nodes", "1"]))
        eventually(lambda: states() == dict.fromkeys(("m1", "m2", "m3", "m4"), True))


def test_a_second_at_the_same_address_and_folder_is_told_apart_by_its_port(tmp_path):
    with three_machines(tmp_path, tmp_path) as (path, _), Cluster(path) as cluster:
        address, _, port = cluster.nodes()[2].address.rpartition(":")
        (tmp_path / "m3").rename(tmp_path / "out of sight")
        options = f"--nodes 1 --machine m3 --address {address} --port {int(port) + 100}".split()
        command = [*COMMAND, "node", "--cluster", path, "--data-dir", tmp_path / "m3", *options]
        assert subprocess.run(command, capture_output=True, timeout=120).returncode == 2
        assert [node.machine for node in cluster.nodes() if not node.alive] == [f"m3@{address}"]


def test_a_machine_that_has_moved_is_taken_in(tmp_path):
    with three_machines(tmp_path, tmp_path) as (path, machines), Cluster(path) as cluster:
        address = cluster.nodes()[0].address.rpartition(".")[0] + ".4"
        machines[2].terminate()
        options = f"--nodes 1 --machine m3 --address {address}".split()
        command = [*COMMAND, "node", "--cluster", path, "--data-dir", tmp_path / "moved", *options]
        machines.append(subprocess.Popen(command))
        eventually(
            lambda: [n.alive for n in cluster.nodes() if n.address.startswith(f"{address}:")] == [True]
        )
        assert [node.machine for node in cluster.nodes()] == ["m1", "m2", "m3"]
