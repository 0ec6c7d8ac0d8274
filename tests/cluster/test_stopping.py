"""`cluster down` signals only the cluster's own nodes."""

import contextlib
import os
import subprocess
import sys
import tempfile

import msgspec
import psutil
import pytest

from elastic_cp.cluster import local
from elastic_cp.cluster.processes import lock_holders
from elastic_cp.cluster.storage import disk
from elastic_cp.errors import ElasticError
from tests.cluster.waiting import eventually, has_ended


def test_a_stranger_with_the_id_that_a_node_has_in_its_container_is_not_killed(tmp_path, monkeypatch):
    local.up(folder := tmp_path / "cluster", 2)
    member = local.running(folder)[0]
    local.down(folder)
    for name in ("STOP_PATIENCE_S", "UNSEEN_PATIENCE_S"):
        monkeypatch.setattr(local, name, 1.0, raising=False)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as stranger:
        lock = disk.claim(folder / "nodes" / member.id, msgspec.structs.replace(member, pid=stranger.pid))
        with pytest.raises(ElasticError):
            local.down(folder)
        os.close(lock)
    assert stranger.returncode == 0


@contextlib.contextmanager
def backup_copied_into_a_running_cluster(tmp_path, *options):
    local.up(folder := tmp_path / "cluster", 1)
    local.down(folder)
    subprocess.run(["cp", "-a", folder, tmp_path / "backup"], check=True)
    local.up(folder, 3)
    nodes = [psutil.Process(member.pid) for member in local.running(folder)]
    try:
        # The ledger is left out, since overwriting it would have the nodes fail by themselves at times.
        parts = [tmp_path / "backup" / each for each in ("nodes", "cluster.json")]
        subprocess.run(["cp", "-a", *options, *parts, folder], check=True)
        yield folder, nodes
    finally:
        for node in nodes:
            with contextlib.suppress(psutil.NoSuchProcess):
                node.kill()
        local.down(folder)


@pytest.mark.parametrize("options", [(), ("--remove-destination",)])
def test_down_stops_nodes_whose_locks_a_backup_has_overwritten(tmp_path, options):
    with backup_copied_into_a_running_cluster(tmp_path, *options) as (folder, nodes):
        local.down(folder)
        eventually(lambda: all(map(has_ended, nodes)))


def test_up_starts_no_second_node_beside_one_whose_lock_a_backup_has_replaced(tmp_path):
    with backup_copied_into_a_running_cluster(tmp_path, "--remove-destination") as (folder, nodes):
        local.up(folder)
        eventually(lambda: has_ended(nodes[0]))


def test_down_leaves_a_copys_nodes_and_a_reader_of_a_lock_alone(tmp_path):
    local.up(folder := tmp_path / "cluster", 2)
    local.down(folder)
    subprocess.run(["cp", "-a", folder, copy := tmp_path / "cluster-copy"], check=True)
    try:
        local.up(folder)
        local.up(copy)
        with open(folder / "nodes/node-0/lock") as lock:
            reader = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[lock.fileno()])
        with reader:
            local.down(folder)
        assert reader.returncode == 0 and len(local.running(copy)) == 2 and not local.running(folder)
    finally:
        for each in (folder, copy):
            local.down(each)


def test_down_stops_the_nodes_through_a_bind_mount_of_their_folder(tmp_path):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode:
        pytest.skip("a mount needs root")
    local.up(folder := tmp_path / "cluster", 2)
    (other := tmp_path / "other").mkdir()
    script = 'mount --bind "$1" "$2" && "$0" -m elastic_cp cluster down "$2"'
    try:
        subprocess.run(["unshare", "--mount", "sh", "-c", script, sys.executable, folder, other], check=True)
        assert not local.running(folder)
    finally:
        local.down(folder)


def test_a_strangers_lock_on_another_mount_is_not_touched(tmp_path, monkeypatch):
    """That mount may hang."""
    if os.stat("/dev/shm").st_dev == tmp_path.stat().st_dev:
        pytest.skip("it needs a second mount")
    touched, identity = [], lock_holders._identity
    monkeypatch.setattr(lock_holders, "_identity", lambda path: touched.append(str(path)) or identity(path))
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as other,
        open(f"{other}/lock", "w+") as lock,
        subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=lock),
    ):
        assert not lock_holders.find(tmp_path)
    assert not any(other in each for each in touched)
