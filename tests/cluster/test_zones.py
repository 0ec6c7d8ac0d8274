"""Zones on real processes, with TLS and etcd."""

import contextlib

import pyarrow.parquet as pq

from elastic_cp import Cluster, verify
from tests.cli.running import TAP_MODES, run, run_json, taps
from tests.cluster.machines import Machines
from tests.cluster.waiting import eventually


@contextlib.contextmanager
def started(machines, zones):
    with contextlib.ExitStack() as stack:
        stack.push(machines)
        for machine, zone in zip(machines, zones, strict=True):
            machine.start_by_command(machines.path, "--zone", zone)
        machines.wait_ready()
        yield


def test_a_result_outlives_one_zone_of_three(tmp_path):
    """By their names alone, the machines of zone a would be a triple."""
    (data := tmp_path / "data").mkdir()
    pq.write_table(taps(), data / "taps.parquet")
    machines, zones = Machines(tmp_path, 9, data_folders=[data]), "abcabcabc"
    with started(machines, zones), Cluster(machines.path) as cluster:
        eventually(lambda: sum(node.alive for node in cluster.nodes()) == 9)
        shown = run_json("status", "--cluster", machines.path)
        assert "".join(node["zone"] for node in shown["nodes"]) == zones
        assert not [note for note in shown["notes"] if "zone" in note]
        head, first, *_ = run("status", "--cluster", machines.path).stdout.splitlines()
        assert (head.split()[2], first.split()[2]) == ("ZONE", "a")

        job = cluster.submit(data, 3, modes=TAP_MODES, grid=(9, 1, 1, 1))
        assert job.wait().state == "converged"
        for machine in machines[::3]:
            machine.kill()
        result = job.export(tmp_path / "result")
        assert result.converged and verify(result, data).agrees and result.report().exists()


def test_status_warns_of_a_ledger_that_is_mostly_in_one_zone(tmp_path):
    with started(machines := Machines(tmp_path, nodes=0), "aba"):
        shown = run("status", "--cluster", machines.path).stdout
        assert "note: zone a has 2 of the ledger's 3 hosts" in shown
