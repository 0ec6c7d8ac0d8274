"""Erasures and drops on disks without a free byte."""

import asyncio
import contextlib
import os
import shutil
from datetime import date

import pytest

from elastic_cp import Cluster
from elastic_cp.cluster.storage.disk import FolderDisk
from tests.cluster.machines import Machines
from tests.cluster.test_machine_starts import small_disk
from tests.cluster.waiting import eventually, found_in
from tests.simulation.checkers.changes import Contents
from tests.simulation.feeds import write_feed


def fill(folder):
    with contextlib.suppress(OSError), open(folder / "another program's", "ab", buffering=0) as file:
        while True:
            file.write(bytes(4096))
    assert not shutil.disk_usage(folder).free


def test_riders_are_erased_and_days_dropped_on_disks_that_another_program_has_filled(tmp_path):
    feed, day = write_feed(tmp_path / "feed", 1), date(2025, 3, 4)
    host, *workers = machines = Machines(tmp_path, count=3, ledgers=1, data_folders=[tmp_path / "feed"])
    host.nodes = 0
    with contextlib.ExitStack() as stack:
        disks = [stack.enter_context(small_disk(each.data_dir, "size=16m")) for each in workers]
        stack.enter_context(machines)
        dataset = stack.enter_context(Cluster(machines.path)).dataset("taps")
        dataset.add(list(feed.files), **feed.options)
        for disk in disks:
            eventually(lambda: found_in(disk, "nodes/0/files/*/records/*"))  # noqa: B023
            fill(disk)
        assert dataset.erase({"rider": (riders := [f"card {number}" for number in range(6)])}).erased
        eventually(lambda: not dataset.show().erasure)
        assert dataset.drop(before=day).rows == len(Contents().after(feed, feed.files, day, riders).rows)


def test_the_room_follows_the_dataset_up_to_a_tenth_of_the_disk_and_outlasts_a_restart(tmp_path):
    def write(name, size):
        asyncio.run(FolderDisk(folder).write(name, bytes(size)))

    with small_disk(tmp_path / "disk", "size=10m") as folder:
        room = folder / "scratch/room-for-erasures"
        write("job/1/block", 100_000)
        assert not room.exists()
        write("dataset-1/1-a/tiles", 5 << 20)
        assert room.stat().st_size == 1 << 20
        fill(folder)
        for name in ("job/1/shard", "dataset-1/2-b/tiles"):
            with pytest.raises(OSError, match="No space"):
                write(name, 900_000)
        write("dataset-1/3-c-less/tiles", 900_000)
        asyncio.run(FolderDisk(folder).delete("dataset-1/1-a"))
        assert room.stat().st_size == 1 << 20
        asyncio.run(FolderDisk(folder).delete("dataset-1"))
        assert not os.listdir(folder / "scratch")


def test_the_room_grows_back_after_a_small_erasure_on_a_full_disk(tmp_path):
    with small_disk(tmp_path / "disk", "size=10m") as folder:
        disk = FolderDisk(folder)
        asyncio.run(disk.write("dataset-1/1-a/tiles", bytes(5 << 20)))
        asyncio.run(disk.write("dataset-1/2-b/tiles", bytes(80_000)))
        fill(folder)
        asyncio.run(disk.write("dataset-1/3-c-less/tiles", bytes(70_000)))
        asyncio.run(disk.delete("dataset-1/2-b"))
        assert (folder / "scratch/room-for-erasures").stat().st_size == 1 << 20
