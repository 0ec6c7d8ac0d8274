"""Machines that start with fewer nodes, before their name resolves, or on a full disk."""

import contextlib
import glob
import os
import shutil
import subprocess

import pytest
import uvloop

from elastic_cp import Cluster, generate
from elastic_cp.cluster import local
from elastic_cp.cluster.config import connect
from elastic_cp.cluster.ledger.operator_commands import ask_reports, ledger_hosts_of
from elastic_cp.cluster.setup import init
from tests.cluster.machines import Machines
from tests.cluster.test_machines import count_up
from tests.cluster.waiting import eventually
from tests.upgrade.test_clusters import assert_same

NAMES = """
import pathlib, socket
look_up = socket.getaddrinfo
def getaddrinfo(host, *more, **options):
    if host == "ledger.test":
        if not (host := pathlib.Path(__file__).with_name("address").read_text()):
            raise socket.gaierror("no such name")
    return look_up(host, *more, **options)
socket.getaddrinfo = getaddrinfo
"""


def test_fewer_nodes_hide_no_file(tmp_path):
    generate(taps := tmp_path / "data/taps", 300, 20, kind="neighbourhoods")
    with Machines(tmp_path, count=2, ledgers=1, nodes=2, data_folders=[taps.parent]) as machines:
        with Cluster(machines.path) as cluster:
            job = cluster.submit(taps, 2)
            before = job.finish(tmp_path / "before")
        for machine in machines:
            machine.stop()
            if any((first := machine.data_dir / "nodes/0/files").iterdir()):
                # All files go to the last slot, wherever they were placed.
                subprocess.run(["cp", "-a", first, machine.data_dir / "nodes/1"], check=True)
                subprocess.run(["find", first, "-mindepth", "1", "-delete"], check=True)
        for machine in machines:
            machine.nodes = 1
            machine.start()
        with Cluster(machines.path) as cluster:
            assert_same(cluster.job(job.id).export(tmp_path / "after", stall_timeout=30), before)
            cluster.job(job.id).delete()
            eventually(lambda: not glob.glob("m*/nodes/*/files/*", root_dir=tmp_path))


def test_a_drained_slot_goes_with_its_folder_and_loses_nothing(tmp_path):
    def last_slot():
        return [node for node in cluster.nodes() if node.data_dir == str(folder) and node.alive]

    generate(taps := tmp_path / "data/taps", 300, 20, kind="neighbourhoods")
    with (
        Machines(tmp_path, count=3, ledgers=1, nodes=2, data_folders=[taps.parent]) as machines,
        Cluster(machines.path) as cluster,
    ):
        job = cluster.submit(taps, 2)
        before = job.finish(tmp_path / "before")
        machine = machines[2]
        folder = machine.data_dir / "nodes/1"
        cluster.drain(f"{machine.name}-1")
        eventually(lambda: any(node.safe_to_stop for node in last_slot()))
        machine.stop()
        shutil.rmtree(folder)
        machine.nodes = 1
        machine.start()
        eventually(lambda: "starting 1 nodes" in machine.log() and not last_slot())
        assert_same(job.export(tmp_path / "after"), before)


def named_host(tmp_path, monkeypatch):
    """A lone ledger host, whose name leads where the file `address` says, for that machine alone."""
    (tmp_path / "sitecustomize.py").write_text(NAMES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    machines = Machines(tmp_path, count=1, ledgers=1)
    named = init(tmp_path / "named.json", ["ledger.test"], ())
    subprocess.run(["cp", "-aT", machines.config.keys.folder, named.keys.folder], check=True)
    return machines, named.path


def test_a_ledger_host_whose_name_resolves_late_starts_its_member_then(tmp_path, monkeypatch):
    machines, path = named_host(tmp_path, monkeypatch)
    (tmp_path / "address").write_text("")
    (machine,) = machines
    machine.start_by_command(path)
    try:
        eventually(machine.members)
        (tmp_path / "address").write_text(machine.address)
        eventually(lambda: machines.status(0), 45)
        eventually(lambda: any(member.on_ledger_host for member in machine.members()))
        assert count_up(machines) == 1
    finally:
        machine.kill()


def test_a_ledger_host_also_answers_where_its_own_name_leads_on_loopback(tmp_path, monkeypatch):
    """Debian gives a host's own name 127.0.1.1, and others call it at another address."""

    async def reports():
        async with connect(machines.config) as (network, _):
            return await ask_reports(network, ledger_hosts_of(machines.config))

    machines, path = named_host(tmp_path, monkeypatch)
    (machine,) = machines
    (tmp_path / "address").write_text(machine.address)
    outer = machine.address + "0"
    options = ["--data-dir", machine.data_dir, "--nodes", 0, "--address", machine.address, "--listen", outer]
    machine._spawn(["elastic_cp", "node", "--cluster", path, *options], {})
    try:
        eventually(lambda: "this member serves" in machine.log())
        assert uvloop.run(reports()) and machines.status(0)
    finally:
        machine.kill()


@contextlib.contextmanager
def small_disk(folder, size):
    folder.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", size, "none", folder], capture_output=True).returncode:
        pytest.skip("mounting a small disk needs root")
    try:
        yield folder
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


@pytest.mark.parametrize("was_stopped", [False, True])
def test_a_local_cluster_on_a_full_disk_starts_exports_and_deletes(tmp_path, was_stopped):
    generate(taps := tmp_path / "taps", 300, 20, kind="neighbourhoods")
    with small_disk(tmp_path / "disk", "size=40m") as disk, contextlib.ExitStack() as stack:
        with Cluster.up(folder := disk / "cluster", 2) as cluster:
            stack.callback(local.down, folder)
            job = cluster.submit(taps, 2)
            before = job.finish(tmp_path / "before")
        if was_stopped:
            local.down(folder)
            with Cluster(folder) as cluster:
                cluster.jobs()  # The last to close the ledger deletes its log.
        assert subprocess.run("cat /dev/zero > filler", shell=True, cwd=disk, capture_output=True).returncode
        with Cluster.up(folder) as cluster:
            assert_same(cluster.job(job.id).export(tmp_path / "after"), before)
            cluster.job(job.id).delete()
            eventually(lambda: not list(folder.glob("nodes/*/files/*")))


@pytest.mark.parametrize("lacks", ["blocks", "inodes"])
def test_a_machine_waits_for_room_on_a_full_and_empty_disk(tmp_path, lacks):
    machine = Machines(tmp_path, count=2, ledgers=1)[1]
    size = "size=4m" if lacks == "blocks" else "nr_inodes=64"
    with small_disk(tmp_path / "disk", size) as disk, contextlib.ExitStack() as stack:
        fill = "cat /dev/zero > filler" if lacks == "blocks" else "seq -f filler%g 64 | xargs touch"
        assert subprocess.run(fill, shell=True, cwd=disk, capture_output=True).returncode
        machine.data_dir = disk / "data"
        machine.start()
        stack.callback(machine.kill)
        eventually(lambda: "No space left" in machine.log())
        for filler in disk.glob("filler*"):
            filler.unlink()
        eventually(lambda: machine.members() or machine.process.poll() is not None)
        assert machine.members()
