"""The manual's steps for backup and restore, on clusters that hold a dataset."""

import os
import re
import shutil
import subprocess

import pytest

from elastic_cp import Cluster, InputError
from elastic_cp.cluster import local
from tests.cli.running import run
from tests.cluster.machines import Machines
from tests.cluster.test_backups import follow, write_all
from tests.cluster.test_machine_starts import small_disk
from tests.cluster.waiting import eventually
from tests.simulation.checkers.changes import Contents
from tests.simulation.feeds import write_feed

RIDERS = ["card 1", "card 2"]


def assert_is_back_and_says_so(path, feed, result, erased=()):
    with Cluster(path) as cluster:
        dataset = cluster.dataset("taps")
        job = cluster.submit(dataset, 1, modes=["rider", "station"])
        eventually(lambda: (dataset.show().version, dataset.show().restored_in) == (1 + bool(erased), 1))
        assert not dataset.show().keeps_files and job.status().dataset_version is None
        assert_says_so(path)
        dataset.reopen()
        eventually(lambda: not dataset.show().erasure)
        summary = job.finish(result).summary
    assert summary.total == total_of(feed, erased)


def total_of(feed, erased=()):
    return sum(row.count for *_, row in Contents().after(feed, feed.files, erased=erased).rows)


def assert_says_so(path):
    assert "has gone back to version" in " ".join(run("status", "--cluster", path).stdout.split())


@pytest.mark.parametrize(("hosts", "undo"), [(3, "yes"), (3, "no"), (5, "no")])
def test_a_dataset_that_is_rewritten_between_two_machines_backups_comes_back_whole(tmp_path, hosts, undo):
    feed = write_feed(tmp_path / "feed", 1)

    def on(some, block):
        for machine in some:
            follow(block, DATA=machine.data_dir, BACKUP=tmp_path / f"{machine.name}.tgz", UNDO_ERASURES=undo)

    machines = Machines(tmp_path, count=hosts + 2, ledgers=hosts, data_folders=[tmp_path / "feed"])
    for ledger_host in machines[:hosts]:
        ledger_host.nodes = 0
    with machines:
        with Cluster(machines.path) as cluster:
            (dataset := cluster.dataset("taps")).add(list(feed.files), **feed.options)
            run("dataset", "keep-files", "--cluster", machines.path)
            on(machines[:hosts], 0)
            dataset.erase({"rider": RIDERS})
            eventually(lambda: dataset.show().erasure.machines)
            on(machines[hosts:], 0)
            run("dataset", "keep-files", "--undo", "--cluster", machines.path)
            eventually(lambda: not dataset.show().erasure)
        for machine in machines:
            machine.kill()
        on(machines, 1)
        for machine in machines:
            machine.start()
        machines.wait_ready()
        assert_is_back_and_says_so(machines.path, feed, tmp_path / "result", RIDERS * (undo == "no"))


def test_the_copy_of_a_local_cluster_says_that_it_lacks_later_erasures(tmp_path):
    feed, path, copy = write_feed(tmp_path / "feed", 1), tmp_path / "cluster", tmp_path / "copy"
    (tmp_path / "disk").mkdir()
    path.symlink_to("disk")
    try:
        local.up(path, 2)
        with Cluster(path) as cluster:
            cluster.dataset("taps").add(list(feed.files), **feed.options)
        follow(2, CLUSTER=path, COPY=copy)
        with Cluster(path) as cluster:
            (dataset := cluster.dataset("taps")).erase({"rider": RIDERS})
            eventually(lambda: not dataset.show().erasure)
        follow(3, CLUSTER=path, COPY=copy)
        assert_is_back_and_says_so(path, feed, tmp_path / "in-place", RIDERS)
    finally:
        local.down(path)
    try:
        local.up(copy, 2)
        with Cluster(copy) as cluster:
            job = cluster.submit(dataset := cluster.dataset("taps"), 1, modes=["rider", "station"])
            eventually(lambda: "dataset reopen taps" in " ".join(cluster.overview()[1]))
            assert (dataset.show().restored_in, dataset.show().keeps_files) == (1, False)
            assert_says_so(copy)
            run("dataset", "reopen", "taps", "--cluster", copy)
            assert job.finish(tmp_path / "result").summary.total == total_of(feed)
            assert not dataset.show().erasure
            eventually(lambda: not list(copy.glob("nodes/*/files/dataset-*/restored")))
    finally:
        local.down(copy)
    try:  # The copy was tried out, and the cluster's own files are lost.
        shutil.rmtree(path.resolve() / "nodes")
        follow(3, CLUSTER=path, COPY=copy)
        with Cluster(path) as cluster:
            eventually(lambda: cluster.dataset("taps").show().restored_in == 2)
    finally:
        local.down(path)


def test_a_local_cluster_that_has_a_disk_to_itself_is_restored(tmp_path):
    feed, path, copy = write_feed(tmp_path / "feed", 1), tmp_path / "cluster", tmp_path / "copy"
    with small_disk(tmp_path / "disk", "size=200m") as disk:
        path.symlink_to(disk)
        try:
            local.up(path, 2)
            with Cluster(path) as cluster:
                cluster.dataset("taps").add(list(feed.files), **feed.options)
            follow(2, CLUSTER=path, COPY=copy)
            with Cluster(path) as cluster:
                cluster.dataset("taps").erase({"rider": RIDERS})
            follow(3, CLUSTER=path, COPY=copy)
            assert_is_back_and_says_so(path, feed, tmp_path / "result", RIDERS)
        finally:
            local.down(path)


DATASET, BARE = "nodes/0/files/dataset-1", {"nodes/0/files/a": b"saved"}


@pytest.mark.parametrize(
    ("before", "restores", "carried"),
    [
        (["erasures/1-a-b"], ["early", "right"], ["1-a-b"]),
        (["erasures/1-a-b"], ["right", "early", "early", "right"], ["1-a-b"]),
        (["erasures/1-a-b"], ["undo"], ["1-a-b", "meant"]),
        (["erasures/1-a-b"], ["undo", "right"], ["1-a-b"]),
        (["2/tiles"], ["early", "right"], []),
        ([], ["right"], []),
        ([], ["early", "right", "right"], []),
    ],
)
def test_what_a_disk_knows_of_erasures_outlasts_any_row_of_restores(tmp_path, before, restores, carried):
    for name, contents in (("early", BARE), ("right", BARE | {f"{DATASET}/1/tiles": b"rows"})):
        write_all(tmp_path / name, contents)
        follow(0, DATA=tmp_path / name, BACKUP=tmp_path / f"{name}.tgz")
    write_all(data := tmp_path / "data", BARE | {f"{DATASET}/{name}": b"" for name in before})
    (data / "nodes").rename(tmp_path / "disk")
    (data / "nodes").symlink_to("../disk")
    for name in restores:
        backup = tmp_path / ("early.tgz" if name == "early" else "right.tgz")
        follow(1, DATA=data, BACKUP=backup, UNDO_ERASURES="yes" if name == "undo" else "no")
    assert sorted(each.name for each in (data / DATASET / "erasures").iterdir()) == carried
    assert not (data / "erasures").exists()


@pytest.mark.parametrize("was_deleted", [False, True])
def test_a_dataset_that_began_after_the_backup_is_not_begun_again_unasked(tmp_path, was_deleted):
    feed, path, copy = write_feed(tmp_path / "feed", 1), tmp_path / "cluster", tmp_path / "copy"
    try:
        local.up(path, 2)
        if was_deleted:
            with Cluster(path) as cluster:
                cluster.dataset("taps").add(list(feed.files), **feed.options)
                cluster.dataset("taps").delete()
        follow(2, CLUSTER=path, COPY=copy)
        with Cluster(path) as cluster:
            cluster.dataset("taps").add(list(feed.files), **feed.options)
            cluster.dataset("taps").erase({"rider": RIDERS})
        follow(3, CLUSTER=path, COPY=copy)
        with Cluster(path) as cluster:
            if was_deleted:
                with pytest.raises(InputError, match="has lost its erasures"):
                    cluster.dataset("taps").add(list(feed.files), **feed.options)
                with pytest.raises(InputError, match="has lost its erasures"):
                    words = feed.options | {"until": "2025-03-09", "rank": 1, "yes": True}
                    cluster.refresh("taps", list(feed.files), 1, tmp_path / "out", **words)
                assert cluster.dataset("taps").add(list(feed.files), yes=True, **feed.options).rows
                return
            eventually(lambda: "nodes hold files of dataset" in " ".join(cluster.overview()[1]))
            with pytest.raises(InputError, match="riders were erased") as refusal:
                cluster.dataset("taps").add(list(feed.files), **feed.options)
            cluster.delete(re.search(r"delete (dataset-\w+)", str(refusal.value))[1])
            assert cluster.dataset("taps").add(list(feed.files), **feed.options).rows
    finally:
        local.down(path)


def test_an_interrupted_restore_leaves_its_marks_and_the_receipts_come_at_the_next(tmp_path):
    write_all(data := tmp_path / "data", BARE | {f"{DATASET}/1/tiles": b"rows"})
    follow(0, DATA=data, BACKUP=(backup := tmp_path / "backup.tgz"))
    write_all(data, {"nodes/0/files/dataset-2/erasures/1-a-b": b""})
    cut = f'#!/bin/sh\n{shutil.which("tar")} "$@" && [ "$1" != --extract ]\n'
    write_all(tmp_path, {"bin/tar": cut.encode()})
    (tmp_path / "bin/tar").chmod(0o700)
    with pytest.raises(subprocess.CalledProcessError):
        follow(1, DATA=data, BACKUP=backup, PATH=f"{tmp_path}/bin{os.pathsep}{os.environ['PATH']}")
    assert (data / "nodes/0/restored").is_dir() and (data / DATASET / "restored").is_dir()
    follow(1, DATA=data, BACKUP=backup)
    assert (data / "nodes/0/files/dataset-2/erasures/1-a-b").exists()
