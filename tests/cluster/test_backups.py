"""The manual's steps for backup and restore, as they are printed, and copies of a local cluster."""

import os
import shlex
import shutil
import subprocess
import tarfile

import pytest

from elastic_cp import Cluster, generate
from elastic_cp.cluster.storage import disk_ids
from tests.cli.running import COMMAND, run
from tests.cli.test_docs import blocks
from tests.cluster.machines import Machines
from tests.cluster.waiting import eventually
from tests.upgrade.test_clusters import assert_same


def follow(block, **settings):
    script = f'elastic_cp() {{ {shlex.join(COMMAND)} "$@"; }}\n' + blocks("backup.md", "sh")[block]
    environment = os.environ | {name: str(value) for name, value in settings.items()}
    subprocess.run(["sh", "-c", script.replace("elastic-cp ", "elastic_cp ")], env=environment, check=True)


@pytest.fixture
def taps(tmp_path):
    generate(tmp_path / "data/taps", 300, 20, kind="neighbourhoods")
    return tmp_path / "data/taps"


@pytest.mark.parametrize("is_cold", [True, False], ids=["cold", "running"])
def test_machines_come_back_as_they_were_at_the_backup(tmp_path, taps, is_cold):
    def on_all(block):
        for machine in machines:
            follow(block, DATA=machine.data_dir, BACKUP=tmp_path / f"{machine.name}.tgz")

    def while_stopped(block):
        for machine in machines:
            machine.stop()
        on_all(block)
        for machine in machines:
            machine.start()

    with Machines(tmp_path, count=4, data_folders=[taps.parent]) as machines:
        with Cluster(machines.path) as cluster:
            kept = cluster.submit(taps, 2)
            before = kept.finish(tmp_path / "before")
        (while_stopped if is_cold else on_all)(0)
        with Cluster(machines.path) as cluster:
            cluster.job(kept.id).delete()
            cluster.submit(taps, 2).wait()
        while_stopped(1)
        machines.wait_ready()
        with Cluster(machines.path) as cluster:
            assert [(each.job, each.state) for each in cluster.jobs()] == [(kept.id, "converged")]
            assert_same(cluster.job(kept.id).export(tmp_path / "after"), before)
            assert cluster.submit(taps, 2).finish(tmp_path / "new").converged


def archived(backup):
    with tarfile.open(backup) as archive:
        return {each.name: archive.extractfile(each).read() for each in archive if each.isfile()}


def write_all(folder, contents):
    for name, data in contents.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(data)


CONTENTS = {"etcd/member/snap/db": b"database", "etcd/member/wal/0.wal": b"log", "nodes/0/files/a": b"saved"}


@pytest.mark.parametrize("linked", ["etcd", "nodes", "etcd/member/wal", "nodes/0"])
def test_a_backup_follows_a_link_and_fails_if_it_leads_nowhere(tmp_path, linked):
    data, backup, disk = tmp_path / "data", tmp_path / "backup.tgz", tmp_path / "disk"
    write_all(data, CONTENTS)
    (data / linked).rename(disk)
    (data / linked).symlink_to(disk)
    follow(0, DATA=data, BACKUP=backup)
    assert archived(backup) == CONTENTS
    shutil.rmtree(disk)
    with pytest.raises(subprocess.CalledProcessError):
        follow(0, DATA=data, BACKUP=backup)
    assert archived(backup) == CONTENTS


BARE = {
    "a ledger host": ({"etcd/standing.json": b"{}", "nodes/0/owner.json": b"{}"}, ()),
    "a worker": ({"nodes/0/lock": b"", "nodes/0/owner.json": b"{}"}, ()),
    "one of its nodes": (CONTENTS | {"nodes/1/lock": b""}, ()),
    "etcd, never used": ({"nodes/0/files/a": b"saved"}, ["etcd"]),
    "nodes, never used": ({"etcd/member/wal/0.wal": b"log"}, ["nodes"]),
}


@pytest.mark.parametrize("what", BARE)
def test_what_lies_under_a_bare_mount_point_replaces_no_backup(tmp_path, what):
    data, bare, backup = tmp_path / "data", tmp_path / "bare", tmp_path / "backup.tgz"
    write_all(data, CONTENTS)
    follow(0, DATA=data, BACKUP=backup)
    contents, folders = BARE[what]
    write_all(bare, contents)
    for folder in folders:
        (bare / folder).mkdir()
    with pytest.raises(subprocess.CalledProcessError):
        follow(0, DATA=bare, BACKUP=backup)
    assert archived(backup) == CONTENTS


@pytest.mark.parametrize("part", ["etcd", "nodes/0"])
def test_earlier_files_in_a_folder_that_node_has_refused_replace_no_backup(tmp_path, part):
    data, backup = tmp_path / "data", tmp_path / "backup.tgz"
    write_all(data, CONTENTS)
    follow(0, DATA=data, BACKUP=backup)
    write_all(data, earlier := {"nodes/0/files/earlier": b"hidden"})
    disk = disk_ids.DiskId(data / part, [tmp_path / "record"], disk_ids.Stamp(disk_ids.FORMAT, "id"))
    disk.mark_as_refused()
    with pytest.raises(subprocess.CalledProcessError):
        follow(0, DATA=data, BACKUP=backup)
    assert archived(backup) == CONTENTS
    disk.stamp()
    disk.release()
    follow(0, DATA=data, BACKUP=backup)
    assert earlier.items() <= archived(backup).items()


@pytest.mark.parametrize("part", ["etcd", "nodes/0", "nodes/1"])
def test_a_disk_that_was_swapped_for_an_empty_one_replaces_no_backup(tmp_path, part):
    def use_disk(name):
        (
            disk := disk_ids.DiskId(data / part, [tmp_path / "record"], disk_ids.Stamp(disk_ids.FORMAT, name))
        ).stamp()
        disk.release()

    data, backup = tmp_path / "data", tmp_path / "backup.tgz"
    write_all(data, CONTENTS | {"nodes/1/files/a": b"saved"})
    for _ in range(2):
        use_disk("first")
        follow(0, DATA=data, BACKUP=backup)
    good = archived(backup)
    (data / part / disk_ids.STAMP).unlink()
    use_disk("second")
    with pytest.raises(subprocess.CalledProcessError):
        follow(0, DATA=data, BACKUP=backup)
    assert archived(backup) == good


@pytest.mark.parametrize("point", ["", "data", "data/etcd", "data/nodes", "data/nodes/0"])
def test_earlier_files_under_a_point_that_fstab_names_replace_no_backup(tmp_path, point):
    """Also before `node` has started there."""
    data, backup, fstab = tmp_path / "data", tmp_path / "backup.tgz", tmp_path / "fstab"
    write_all(data, CONTENTS)
    fstab.write_text(f"UUID=1 / ext4 defaults 0 1\nUUID=2 {tmp_path / point} ext4 noauto 0 2\n")
    follow(0, DATA=data, BACKUP=backup, LIBMOUNT_FSTAB=fstab)
    write_all(data, {"nodes/0/files/earlier": b"hidden"})
    fstab.write_text(f"UUID=2 {tmp_path / point} ext4 nofail 0 2\n")
    with pytest.raises(subprocess.CalledProcessError):
        follow(0, DATA=data, BACKUP=backup, LIBMOUNT_FSTAB=fstab)
    assert archived(backup) == CONTENTS


@pytest.mark.parametrize(
    "contents",
    [
        {"etcd/member/wal/0.wal": b"log", "nodes/0/owner.json": b"{}"},
        {"nodes/0/lock": b"", "nodes/0/files/a": b"saved", "nodes/lost+found/1": b""},
    ],
    ids=["a ledger host without nodes", "a worker"],
)
def test_a_machine_with_all_that_it_should_have_is_backed_up(tmp_path, contents):
    write_all(tmp_path / "data", contents)
    follow(0, DATA=tmp_path / "data", BACKUP=tmp_path / "backup.tgz")
    assert archived(tmp_path / "backup.tgz") == contents


COMMITTING = """#!/bin/sh
{program} "$@" || exit
count=$(($(cat {folder}/count) + 1))
if [ $count -le {commits} ]; then
    echo $count > {folder}/count
    printf "commit $count" > {folder}/data/etcd/member/snap/db
fi
"""


@pytest.mark.parametrize("commits", [3, 1000])
def test_a_backup_keeps_no_copy_of_the_database_that_a_commit_overlapped(tmp_path, commits):
    data, backup = tmp_path / "data", tmp_path / "backup.tgz"
    write_all(data, CONTENTS)
    follow(0, DATA=data, BACKUP=backup)
    write_all(tmp_path, {"count": b"0"})
    for name in ("cp", "tar"):
        text = COMMITTING.format(program=shutil.which(name), folder=tmp_path, commits=commits)
        write_all(tmp_path, {f"bin/{name}": text.encode()})
        (tmp_path / "bin" / name).chmod(0o700)
    settings = {"DATA": data, "BACKUP": backup, "PATH": f"{tmp_path}/bin{os.pathsep}{os.environ['PATH']}"}
    if commits == 3:
        follow(0, **settings)
        assert archived(backup) == CONTENTS | {"etcd/member/snap/db": b"commit 3"}
    else:
        with pytest.raises(subprocess.CalledProcessError):
            follow(0, **settings)
        assert archived(backup) == CONTENTS
    assert list(tmp_path.glob("backup*")) == [backup]


@pytest.mark.parametrize("how", ["as printed", "running", "moved"])
def test_a_copy_of_a_local_cluster_is_a_cluster_of_its_own(tmp_path, taps, how):
    original, copy = tmp_path / "original", tmp_path / "copy"

    def homes(cluster):
        return {node.data_dir.split("/")[-3] for node in cluster.nodes() if node.alive}

    try:
        with Cluster.up(original, 2) as cluster:
            job = cluster.submit(taps, 2)
            before = job.finish(tmp_path / "before")
        if how == "as printed":
            follow(2, CLUSTER=original, COPY=copy)
        elif how == "running":
            copy_as_it_runs(original, copy)
        else:
            run("cluster", "down", original)
            original.rename(copy)
        with Cluster.up(original, 2) as first:
            if how != "moved":
                first.job(job.id).delete()
            with Cluster.up(copy) as second:
                assert (homes(first), homes(second)) == ({"original"}, {"copy"})
                assert_same(second.job(job.id).export(tmp_path / "after"), before)
                assert first.jobs() == [] and homes(first) == {"original"}
    finally:
        for folder in (original, copy):
            if folder.exists():
                run("cluster", "down", folder)


def copy_as_it_runs(original, copy):
    def copies():
        shutil.rmtree(copy, ignore_errors=True)
        return subprocess.run(["cp", "-a", original, copy]).returncode == 0  # A file may go meanwhile.

    eventually(copies)


@pytest.mark.parametrize("mounted", ["etcd", "nodes"])
def test_a_restore_leaves_a_mount_point_in_place_and_keeps_what_was_on_it(tmp_path, mounted):
    data, backup = tmp_path / "data", tmp_path / "backup.tgz"
    write_all(data, CONTENTS)
    follow(0, DATA=data, BACKUP=backup)
    write_all(data, {f"{mounted}/later": b"undone"})
    write_all(tmp_path, {"bin/mountpoint": f'#!/bin/sh\n[ "$2" = {mounted} ]\n'.encode()})
    (tmp_path / "bin/mountpoint").chmod(0o700)
    before = (data / mounted).stat()
    follow(1, DATA=data, BACKUP=backup, PATH=f"{tmp_path}/bin{os.pathsep}{os.environ['PATH']}")
    assert os.path.samestat(before, (data / mounted).stat())
    assert [path.read_bytes() for path in data.glob(f"{mounted}/before-restore.*/later")] == [b"undone"]
    follow(0, DATA=data, BACKUP=backup)
    assert archived(backup) == CONTENTS
