"""Ledger hosts whose names or addresses change, and what a host needs before its member starts."""

import shutil
import ssl

import pytest
from msgspec.structs import replace

from elastic_cp.cluster.ledger import bootstrap, peer_certificates, prerequisites
from elastic_cp.cluster.ledger.etcd_process import EtcdProcess, Program, ledger_hosts_of
from elastic_cp.cluster.network.tls import Tls
from elastic_cp.cluster.setup import init
from elastic_cp.cluster.storage import disk_ids
from elastic_cp.errors import InputError
from tests.cluster.machines import Machines
from tests.cluster.test_ledger_disks import kill, start
from tests.cluster.test_machines import count_up
from tests.cluster.waiting import eventually

NAMES = """
import pathlib, socket
look_up = socket.getaddrinfo
def getaddrinfo(host, *more, **options):
    if str(host).endswith(".test"):
        name, address = pathlib.Path(__file__).with_name("name").read_text().split()
        if host != name:
            raise socket.gaierror("no such name")
        host = address
    return look_up(host, *more, **options)
socket.getaddrinfo = getaddrinfo
"""


@pytest.mark.parametrize("is_stamped", [True, False])
def test_a_host_does_not_keep_the_stale_name_of_its_new_address(tmp_path, monkeypatch, is_stamped):
    def publish(name):
        (tmp_path / "draft").write_text(f"{name} {machine.address}")
        (tmp_path / "draft").replace(tmp_path / "name")

    (tmp_path / "sitecustomize.py").write_text(NAMES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    (machine,) = Machines(tmp_path, count=1, ledgers=1, nodes=0)
    config = init(tmp_path / "named.json", ["alpha.test", "beta.test", "gamma.test"], ())
    if is_stamped:
        records = disk_ids.Records(config, machine.data_dir, machine.name)
        (disk := records.of_ledger(machine.data_dir / "etcd", "alpha.test", "id")).stamp()
        disk.release()
    publish("beta.test")
    machine.start_by_command(config.path)
    try:
        eventually(lambda: ("member waits" if is_stamped else "no answer from alpha.test") in machine.log())
        publish("alpha.test")
        eventually(lambda: "no answer from beta.test" in machine.log())
        assert ("no answer from alpha.test" in machine.log()) != is_stamped
    finally:
        machine.kill()


def test_a_host_with_a_new_name_joins_when_all_start_with_a_new_file_and_keys(tmp_path):
    cluster = Machines(tmp_path, count=4, nodes=0)
    new = cluster.pop()
    with cluster:
        count_up(cluster)
        kill(*cluster)
        cluster[2] = new
        fresh = init(tmp_path / "new/cluster.json", [machine.address for machine in cluster], ())
        shutil.copy(fresh.path, cluster.path)
        new.log_path.touch()
        shutil.copytree(fresh.keys.folder, cluster.config.keys.folder, dirs_exist_ok=True)
        cluster.config = fresh
        start(*cluster, until="this member serves")
        cluster[0].stop()  # With a seat left for the former host, two would be no majority.
        assert count_up(cluster) == 2


def etcd_of(folder, release, host="alpha"):
    config = init(folder / "cluster.json", [host], ())
    return EtcdProcess(Program("etcd", release), ledger_hosts_of(config)[0], "", folder / "etcd", config.keys)


@pytest.mark.parametrize("host", ["Alpha.Example", "10.0.0.1:9000", "[FD00:0:0::01]"])
def test_every_spelling_of_a_host_is_found_in_its_own_certificate(tmp_path, host):
    etcd, authority, certificate = etcd_of(tmp_path, (3, 4, 23), host), tmp_path / "a", tmp_path / "c"
    peer_certificates.write(etcd.keys, etcd.host.hostname, authority, certificate)
    (served := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(certificate, etcd.keys.private_key)
    caller = Tls(ssl.create_default_context(cafile=authority), is_caller=True, host=etcd.host.hostname)
    server = Tls(served, is_caller=False)
    caller.decrypt(b"")
    server.decrypt(caller.output())
    caller.decrypt(server.output())
    assert caller.is_established


@pytest.mark.parametrize("last", ["3.4.23", "3.5.9", "3.5.25"])
def test_etcd_3_6_is_refused_until_a_late_3_5_has_served(tmp_path, last):
    etcd = etcd_of(tmp_path, (3, 6, 4))
    (etcd.folder / "member/wal").mkdir(parents=True)
    (etcd.folder / "member/wal/0.wal").touch()
    bootstrap.store(etcd.folder, replace(bootstrap.fresh(is_blank=False), served_with=f"{last} 0"))
    with pytest.raises(InputError, match=r"3\.5\.26"):
        prerequisites.require(etcd)
    bootstrap.store(etcd.folder, replace(bootstrap.fresh(is_blank=False), served_with="3.5.26 0"))
    prerequisites.require(etcd)
