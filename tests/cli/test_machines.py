"""The commands for real machines, with etcd and TLS, on loopback addresses."""

import ssl
import subprocess
import urllib.request

import pyarrow.parquet as pq
import pytest

from elastic_cp import Cluster, InputError, anomalies, fit, inspect, verify
from elastic_cp.gateway.server import tls_for
from tests.cli.running import COMMAND, MODES, run, run_json, taps
from tests.cli.sites import three_machines
from tests.cluster.waiting import eventually


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder = tmp_path_factory.mktemp("site")
    (folder / "data").mkdir()
    with three_machines(folder, folder / "data") as started:
        yield started


def test_files_travel_where_the_nodes_may_not_read_or_write(site, taps_csv, tmp_path):
    at = "--cluster", site[0]
    run("fit", taps_csv, *MODES, "--rank", 3, "--out", tmp_path / "out", *at)
    run("verify", tmp_path / "out", taps_csv)
    assert "data folders" in run("submit", tmp_path / "absent.csv", "--rank", 3, *at, status=2).stderr


def test_a_dataset_takes_uploads_tables_and_the_nodes_own_files(site, taps_csv):
    pq.write_table(taps(1), own := site[0].parent / "data/week-1.parquet")
    with Cluster(site[0]) as cluster:
        stored = cluster.dataset("taps")
        added = [stored.add(each).files_added for each in (taps_csv, own, taps(2), taps_csv)]
        result = fit(stored, 3, cluster=cluster, until="2025-03-16")
        assert added == [1, 1, 1, 0] and verify(result, [taps_csv, own]).agrees
        assert verify(result, stored, cluster=cluster).agrees
        assert inspect(stored, cluster=cluster).rows == stored.show().rows == 3 * len(taps())
        assert anomalies(result, stored, ["station"], cluster=cluster, since="2025-03-17") == []
        stored.delete()


def test_the_dashboard_speaks_tls_when_it_has_a_certificate(site, tmp_path):
    with Cluster(site[0]) as cluster:
        config = cluster.config
    assert tls_for(config, None, on_loopback=False) is not None
    (tmp_path / "both.pem").write_bytes(
        config.keys.certificate.read_bytes() + config.keys.private_key.read_bytes()
    )
    host = config.file.ledger_hosts[0].split(":")[0]
    options = ["--listen", host, "--port", "0", "--certificate", tmp_path / "both.pem"]
    command = [*COMMAND, "dashboard", "--cluster", site[0], *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            url = server.stdout.readline().split()[-1]
            trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            trust.load_verify_locations(config.keys.authority)
            handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)
            with urllib.request.build_opener(*handlers).open(url) as response:
                assert url.startswith("https://") and b"Cluster status" in response.read()
        finally:
            server.terminate()


def test_a_local_cluster_has_no_dashboard_off_loopback_without_a_certificate(cluster):
    with pytest.raises(InputError, match="TLS"):
        tls_for(cluster.config, None, on_loopback=False)


def test_a_machine_is_drained_stopped_and_forgotten(site):
    path, machines = site
    at = "--cluster", path
    assert "is running" in run("cluster", "forget", "m3", *at, status=2).stderr
    run("cluster", "drain", "m3", *at)
    with Cluster(path) as cluster:
        eventually(lambda: any(node.safe_to_stop for node in cluster.nodes()))
        machines[2].terminate()
        eventually(lambda: sorted(node.alive for node in cluster.nodes()) == [False, True, True])
        run("cluster", "forget", "m3", *at)
        eventually(lambda: len(cluster.nodes()) == 2)
    assert {node["machine"] for node in run_json("status", *at)["nodes"]} == {"m1", "m2"}
