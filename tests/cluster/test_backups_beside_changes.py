"""The manual's backup of running machines, with a change or a repair before each machine's turn."""

import contextlib
import fcntl
import os
import shutil
import subprocess
from datetime import date

import pytest

from elastic_cp import Cluster
from tests.cli.running import run
from tests.cluster.machines import Machines
from tests.cluster.test_backups import CONTENTS, archived, follow, write_all
from tests.cluster.waiting import eventually
from tests.simulation.checkers.changes import Contents
from tests.simulation.feeds import write_feed


@pytest.mark.parametrize("ledgers", [3, 5])
def test_a_restore_has_a_whole_confirmed_version(tmp_path, ledgers):
    """The last ledger host has no nodes, so its log names files of an erasure that no earlier backup has."""
    feed, versions = write_feed(tmp_path / "feed", 1), [Contents()]
    paths, riders = list(feed.files), ["card 1", "card 2"]

    def add(count):
        dataset.add(paths[:count], **feed.options)
        versions.append(versions[-1].after(feed, paths[:count]))

    def drop():
        dataset.drop(before=date(2025, 3, 5))
        versions.append(versions[-1].after(feed, (), date(2025, 3, 5)))

    def erase():
        dataset.erase({"rider": riders})
        versions.append(versions[-1].after(feed, (), None, riders))

    def repair():
        machines[5].kill()
        machines[5].wipe()
        machines[5].start()
        machines.wait_ready()

    def whole_and_erased():
        """The state, once the cluster has chosen a version that the disks have, and repeated the erasure."""
        state = dataset.show()
        return state.confirmed and state.copies.fewest and state.erased_in and state

    def script(block, machine):
        follow(block, DATA=machine.data_dir, BACKUP=tmp_path / f"{machine.name}.tgz")

    machines = Machines(tmp_path, count=6, ledgers=ledgers, data_folders=[tmp_path / "feed"])
    machines[ledgers - 1].nodes = 0
    steps = [lambda: add(4), repair, drop, lambda: add(5), lambda: add(6)]
    steps.insert(ledgers - 1, erase)
    with machines:
        with Cluster(machines.path) as cluster:
            dataset = cluster.dataset("taps")
            add(3)
            run("dataset", "keep-files", "--cluster", machines.path)
            for step, machine in zip(steps, machines, strict=True):
                step()
                script(0, machine)
        for machine in machines:
            machine.kill()
        for machine in machines:
            script(1, machine)
            machine.start()
        machines.wait_ready()
        with Cluster(machines.path) as cluster:
            dataset = cluster.dataset("taps")
            eventually(lambda: not dataset.show().keeps_files)
            job = cluster.submit(dataset, 1, modes=["rider", "station"])
            state = eventually(whole_and_erased)
            assert job.status().dataset_version is None
            dataset.reopen()
            summary = job.finish(tmp_path / "out").summary
    due = versions[state.version]
    assert state.restored_in == state.version - (not due.erased) >= 1
    if not due.erased:  # The later backups know of the erasure, so the last change has repeated it.
        due = versions[state.version - 1].after(feed, (), None, riders)
    assert summary.total == sum(row.count for *_, row in due.rows) > 0


@pytest.mark.parametrize("when", ["never", "undone", "throughout"])
def test_a_running_machines_datasets_replace_a_backup_only_under_keep_files(tmp_path, when):
    data, backup, mark = tmp_path / "data", tmp_path / "backup.tgz", "nodes/0/files/dataset-1/kept/token"
    write_all(data, earlier := CONTENTS | {"nodes/0/files/dataset-1/0000000001-a/notes": b"rows"})
    write_all(data, {"lock": b""})
    follow(0, DATA=data, BACKUP=backup)
    write_all(data, later := {"nodes/0/files/later": b""} | ({} if when == "never" else {mark: b""}))
    tar = f'{shutil.which("tar")} "$@"; ' + f"rm {data / mark}" * (when == "undone")
    for name, text in {"sleep": "", "tar": tar}.items():
        write_all(tmp_path, {f"bin/{name}": f"#!/bin/sh\n{text}\n".encode()})
        (tmp_path / "bin" / name).chmod(0o700)
    with open(data / "lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with (
            contextlib.nullcontext() if when == "throughout" else pytest.raises(subprocess.CalledProcessError)
        ):
            follow(0, DATA=data, BACKUP=backup, PATH=f"{tmp_path}/bin{os.pathsep}{os.environ['PATH']}")
    assert archived(backup) == earlier | (later if when == "throughout" else {})
