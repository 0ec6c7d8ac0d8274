"""Ledger hosts that start without their disks found no second ledger."""

import os

import pytest

from tests.cluster.machines import Machines
from tests.cluster.test_ledger_disks import advice, kill, start
from tests.cluster.test_machines import count_up

MOUNTS_IN_FILES = """
from pathlib import Path
from elastic_cp.cluster.storage import mount_points
from elastic_cp.tensor.input import whereabouts
mount_points.FSTAB, whereabouts._MOUNTS = Path({0!r}, "fstab"), Path({0!r}, "mounts")
"""


@pytest.fixture
def machines(tmp_path, monkeypatch):
    """Each data directory is a mount point, by tables that stand in for the system's."""

    def make(hosts):
        cluster = Machines(tmp_path, count=hosts, ledgers=hosts, nodes=0)
        list_mounts(tmp_path, cluster)
        return cluster

    (tmp_path / "sitecustomize.py").write_text(MOUNTS_IN_FILES.format(str(tmp_path)))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    return make


def list_mounts(folder, machines):
    lines = (f"2 1 8:2 / {each.data_dir} rw - xfs /dev/sdb rw\n" for each in machines)
    (folder / "mounts.new").write_text("".join(lines))
    (folder / "mounts.new").replace(folder / "mounts")


def unmount(cluster):
    kill(*cluster)
    for machine in cluster:
        machine.data_dir.rename(f"{machine.data_dir}-disk")
        machine.data_dir.mkdir()
    list_mounts(cluster.path.parent, [])


@pytest.mark.parametrize(("hosts", "known_from"), [(1, "fstab"), (1, "an earlier start"), (3, "fstab")])
def test_hosts_wait_for_their_disks_and_go_on_once_those_are_mounted(machines, tmp_path, hosts, known_from):
    cluster = machines(hosts)
    if known_from == "fstab":
        (tmp_path / "fstab").write_text("".join(f"UUID=1 {m.data_dir} xfs nofail 0 2\n" for m in cluster))
        (tmp_path / "cluster.mounts").touch()  # So that no note can be written.
    with cluster:
        count_up(cluster)
        unmount(cluster)
        for _ in range(2):  # The second time the folders are not empty.
            kill(*cluster)
            start(*cluster, until="the ledger")
            assert not any("found" in machine.log() for machine in cluster)
        assert f"{cluster[0].data_dir} is not mounted" in advice(cluster)
        for machine in cluster:
            machine.data_dir.rename(f"{machine.data_dir}-hidden")
            os.rename(f"{machine.data_dir}-disk", machine.data_dir)
        list_mounts(tmp_path, cluster)
        assert count_up(cluster) == 2


@pytest.mark.parametrize("is_mounted", [True, False])
def test_an_emptied_disk_begins_anew_and_so_does_a_mount_point_that_was_removed(machines, is_mounted):
    with machines(1) as cluster:
        count_up(cluster, 3)
        kill(*cluster)
        if not is_mounted:
            unmount(cluster)
            start(*cluster, until="is not mounted")
            kill(*cluster)
        cluster[0].wipe()
        if is_mounted:
            cluster[0].data_dir.mkdir()
        start(*cluster)
        assert count_up(cluster) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing differs from a first start")
def test_a_lone_host_founds_no_ledger_where_nothing_names_its_disk(tmp_path):
    (tmp_path / "cluster.mounts").touch()
    with Machines(tmp_path, count=1, ledgers=1, nodes=0) as cluster:
        count_up(cluster)
        kill(*cluster)
        cluster[0].data_dir.rename(tmp_path / "unmounted")
        start(*cluster, until="the ledger")
        assert "founding" not in cluster[0].log()
