"""Zones on real processes, with TLS and etcd."""

import contextlib
import itertools

import pyarrow.parquet as pq

from elastic_cp import Cluster, verify
from tests.cli.running import run, run_json
from tests.cluster.machines import Machines
from tests.cluster.waiting import eventually

RAW_MODES = ["card", "station", "time:hour-of-week", "fare"]


@contextlib.contextmanager
def started(machines, zones):
    with contextlib.ExitStack() as stack:
        stack.push(machines)
        for machine, zone in zip(machines, zones, strict=True):
            machine.start_by_command(machines.path, "--zone", zone)
        machines.wait_ready()
        yield


def test_a_result_outlives_one_zone_of_three(tmp_path):
    """The weekly fit, from raw taps to a report. Zone a is lost with its disks and a ledger host.

    By their names alone, its machines would be a triple.
    """
    data, feed = tmp_path / "data", ("--late", 0.02, "--repeated", 0.02, "--corrected", 0.02)
    for week in "01":
        run("generate", data / week, "--raw", "--riders", 1000, "--stations", 30, "--week", week, *feed)
    machines, zones = Machines(tmp_path, 9, data_folders=[data]), "abcabcbca"
    with started(machines, zones), Cluster(machines.path) as cluster:
        eventually(lambda: sum(node.alive for node in cluster.nodes()) == 9)
        shown = run_json("status", "--cluster", machines.path)
        assert "".join(node["zone"] for node in shown["nodes"]) == zones
        assert not [note for note in shown["notes"] if "zone" in note]
        head, first, *_ = run("status", "--cluster", machines.path).stdout.splitlines()
        assert (head.split()[2], first.split()[2]) == ("ZONE", "a")

        earlier = cluster.submit(data / "0", 3, modes=RAW_MODES, key="transaction")
        assert earlier.wait().state == "converged"
        job = cluster.submit(data / "1", warm_start=earlier.export(tmp_path / "before"), grid=(9, 1, 1, 1))
        assert job.wait().state == "converged"
        for machine in itertools.compress(machines, (zone == "a" for zone in zones)):
            machine.kill()
            machine.wipe()
        result = job.export(tmp_path / "result")
        assert result.converged and verify(result, data / "1").agrees and result.report().exists()
        rows = pq.read_table(sorted((data / "1").glob("*.parquet")))["transaction"]
        assert result.summary.total == len(rows.unique()) < len(rows)
        assert verify(earlier.export(tmp_path / "again"), data / "0").agrees


def test_status_warns_of_a_ledger_that_is_mostly_in_one_zone(tmp_path):
    with started(machines := Machines(tmp_path, nodes=0), "aba"):
        shown = run("status", "--cluster", machines.path).stdout
        assert "note: zone a has 2 of the ledger's 3 hosts" in shown
