"""A machine is refused on another cluster's data directory, and on none of its own cluster's."""

import json
import shutil

import pytest

from elastic_cp.cluster import cluster_identity
from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.ledger.replacements import Replacement
from elastic_cp.cluster.setup import init
from elastic_cp.errors import InputError
from tests.cluster.machines import Machine, Machines, loopback_subnet
from tests.cluster.waiting import eventually


def cluster(folder, name, hosts, keys_of=None):
    config = init(folder / f"{name}.json", hosts, [])
    if keys_of:
        shutil.copytree(keys_of.keys.folder, config.keys.folder, dirs_exist_ok=True)
    return ClusterConfig.load(config.path)


def with_a_job(data_dir):
    (data_dir / "nodes/0/files/job").mkdir(parents=True)
    return data_dir


def contents(folder):
    return {
        path: (path.stat().st_mtime_ns, path.is_file() and path.read_bytes()) for path in folder.rglob("*")
    }


def test_a_machine_on_another_clusters_directory_ends_and_writes_nothing(tmp_path):
    subnet = loopback_subnet()
    theirs, ours = (cluster(tmp_path, f"c{host}", [f"{subnet}.{host}"]) for host in (1, 2))
    machine = Machine(theirs, tmp_path, "m", f"{subnet}.3", 1, None, {})
    try:
        machine.start_by_command(theirs.path)
        eventually(lambda: "the nodes are listening" in machine.log())
        machine.kill()
        machine.log_path.unlink()
        before = contents(with_a_job(machine.data_dir))
        machine.start_by_command(ours.path)
        eventually(lambda: machine.process.poll() is not None or "listening" in machine.log())
        assert machine.process.poll() == 2 and "belongs to another cluster" in machine.log()
        assert contents(machine.data_dir) == before
    finally:
        machine.kill()


@pytest.mark.parametrize("has_note", [True, False])
def test_a_wrong_start_does_not_take_the_directory_of_a_ledger_host_without_nodes(tmp_path, has_note):
    subnet = loopback_subnet()
    own, other = (cluster(tmp_path, f"c{host}", [f"{subnet}.{host}"]) for host in (1, 2))
    machine = Machine(own, tmp_path, "m", f"{subnet}.1", 0, None, {})

    def status_of_start(config, nodes, until):
        machine.nodes = nodes
        machine.log_path.unlink(missing_ok=True)
        machine.start_by_command(config.path)
        try:
            eventually(lambda: machine.process.poll() is not None or until in machine.log())
            return machine.process.poll()
        finally:
            machine.kill()

    assert status_of_start(own, 0, "this member serves") is None
    if not has_note:  # As an earlier release left it.
        (machine.data_dir / cluster_identity.NOTE).unlink(missing_ok=True)
    assert status_of_start(other, 1, "listening") == (2 if has_note else None)
    assert status_of_start(own, 0, "a ledger member on") is None


def test_a_cluster_may_change_its_keys_and_then_its_hosts(tmp_path):
    first = cluster(tmp_path, "first", ["a", "b", "c"])
    new_keys = cluster(tmp_path, "keys", ["a", "b", "d"])
    moved = cluster(tmp_path, "moved", ["x"], keys_of=new_keys)
    data_dir = with_a_job(tmp_path / "data")  # With no note, as an earlier release left it.
    for config in (first, new_keys, moved):
        cluster_identity.require_own(config, data_dir)
        cluster_identity.note_as_own(config, data_dir)
    with pytest.raises(InputError, match="another cluster"):
        cluster_identity.require_own(first, data_dir)


def test_a_directory_without_data_or_with_a_damaged_note_is_taken(tmp_path):
    theirs, ours, data_dir = (
        cluster(tmp_path, "a", ["a"]),
        cluster(tmp_path, "b", ["a:7390"]),
        tmp_path / "data",
    )
    cluster_identity.note_as_own(theirs, data_dir)
    cluster_identity.require_own(ours, data_dir)
    (data_dir / "etcd/member").mkdir(parents=True)
    with pytest.raises(InputError, match="another cluster"):
        cluster_identity.require_own(ours, data_dir)
    (data_dir / cluster_identity.NOTE).write_bytes(b"\0\0")
    cluster_identity.require_own(ours, data_dir)


@pytest.mark.parametrize("keeps_ledger", [False, True], ids=["an earlier cluster", "replaced keys"])
def test_new_keys_on_the_same_hosts_are_refused_only_with_another_ledger(tmp_path, keeps_ledger):
    with Machines(tmp_path, count=2, ledgers=1) as machines:
        host, worker = machines
        for machine in machines:
            eventually(
                lambda note=machine.data_dir / cluster_identity.NOTE: json.loads(note.read_text())["ledger"]
            )
        for machine in machines:
            machine.kill()
            machine.log_path.unlink()
            with_a_job(machine.data_dir)
        later = cluster(tmp_path, "later", [host.address])
        if not keeps_ledger:
            host.wipe()
        before = contents(worker.data_dir)
        for machine in machines:
            machine.start_by_command(later.path)
        eventually(lambda: "listening" in host.log())
        eventually(lambda: worker.process.poll() is not None or "listening" in worker.log())
        if keeps_ledger:
            assert worker.process.poll() is None
        else:
            assert worker.process.poll() == 2 and "belongs to another cluster" in worker.log()
            assert contents(worker.data_dir) == before


def test_new_keys_are_taken_after_every_first_ledger_host_was_replaced(tmp_path):
    first, data_dir = cluster(tmp_path, "first", ["a:1", "b:1", "c:1"]), with_a_job(tmp_path / "m")
    first.learn(tuple(Replacement(f"{old}:1", f"{new}:1") for old, new in ("ad", "be", "cf")))
    cluster_identity.note_as_own(first, data_dir)
    cluster_identity.require_own(cluster(tmp_path, "rekeyed", first.ledger_hosts), data_dir)
    with pytest.raises(InputError, match="belongs to another cluster"):
        cluster_identity.require_own(cluster(tmp_path, "other", first.file.ledger_hosts), data_dir)
