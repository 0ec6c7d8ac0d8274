"""A job's small files outlive a loss of power after one fsync each, and leave the disk when deleted."""

import asyncio
import errno
import os
import random
import shutil
import threading

import pytest

from elastic_cp.cluster.storage import write_log
from elastic_cp.cluster.storage.disk import FolderDisk


class Platter:
    """Knows what has been synced in a node's folder, and so what a loss of power may leave of it."""

    def __init__(self, folder, monkeypatch):
        self.folder, self.fsyncs, self._synced = folder, 0, {}
        monkeypatch.setattr(os, "fsync", self._fsync)
        monkeypatch.setattr(write_log, "_sync_all", lambda *_: self.sync_all())
        monkeypatch.setattr(write_log, "LEAST_FREE_BYTES", 0)

    def _fsync(self, descriptor):
        self.fsyncs += 1
        self._note(os.readlink(f"/proc/self/fd/{descriptor}"))

    def _note(self, path):
        """Each stays open, so that no later file gets its inode."""
        inode = os.fstat(held := os.open(path, os.O_RDONLY)).st_ino
        if os.path.isdir(path):
            self._synced[inode] = (
                held,
                {each.name: (each.inode(), each.is_dir()) for each in os.scandir(path)},
            )
        else:
            self._synced[inode] = held, os.pread(held, 1 << 30, 0)

    def sync_all(self):
        for path in (self.folder, *self.folder.rglob("*")):
            self._note(path)

    def lose_power(self, successor):
        """Only what was synced is left. A synced name of a file that was not leads to garbage."""

        def restore(path, inode, is_folder):
            _, synced = self._synced.get(inode, (None, {} if is_folder else b"\0garbage"))
            if not is_folder:
                return path.write_bytes(synced)
            path.mkdir()
            for name, entry in synced.items():
                restore(path / name, *entry)

        restore(successor, self.folder.stat().st_ino, True)
        self.folder = successor
        self.sync_all()


def finish_checkpoints():
    for thread in threading.enumerate():
        if thread.name.endswith("(_checkpoint)"):
            thread.join()


@pytest.mark.parametrize("seed", range(6))
def test_a_loss_of_power_keeps_what_was_written_and_brings_back_nothing(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(write_log, "LARGEST_FILE_BYTES", 6000)
    monkeypatch.setattr(write_log, "CHECKPOINT_BYTES", 50_000)
    (tmp_path / "node").mkdir()
    draw, platter, kept, gone = random.Random(seed), Platter(tmp_path / "node", monkeypatch), {}, []
    disk = FolderDisk(platter.folder)
    for turn in range(50):
        name = "/".join(draw.choices("ab", k=3))
        if (chance := draw.random()) < 0.65:
            kept[name] = draw.randbytes(draw.choice((20, 4070, 5000, 7000)))
            asyncio.run(disk.write(name, kept[name]))
        elif chance < 0.8:
            asyncio.run(disk.delete(name := name[: draw.choice((1, 3, 5))]))
            gone += [kept.pop(each) for each in list(kept) if each.startswith(name)]
        finish_checkpoints()
        if chance >= 0.8:
            platter.lose_power(tmp_path / str(turn))
            disk, root = FolderDisk(platter.folder), platter.folder / "files"
            assert {str(each.relative_to(root)): each.read_bytes() for each in root.glob("*/*/*")} == kept
            left = b"".join(each.read_bytes() for each in platter.folder.rglob("*") if each.is_file())
            assert not any(data in left for data in gone)


def test_a_small_file_takes_one_fsync(tmp_path, monkeypatch):
    platter, disk = Platter(tmp_path, monkeypatch), FolderDisk(tmp_path)
    asyncio.run(disk.write("earlier/version/0", b"rows"))
    platter.fsyncs = 0
    asyncio.run(disk.write("job/version/0", b"rows"))
    assert platter.fsyncs == 1 and (tmp_path / "files/job/version/0").stat().st_mode & 0o777 == 0o600
    assert asyncio.run(disk.list("")) == ["earlier", "job"]
    for job in ("earlier", "job"):
        asyncio.run(disk.delete(job))
    assert os.listdir(tmp_path / "files") == []


@pytest.mark.parametrize("length", [1, 16, 4096 + 10, 4096 + 5000])
def test_a_torn_record_spoils_no_other_and_is_cleared(tmp_path, length):
    disk, log = FolderDisk(tmp_path), tmp_path / "files" / write_log.NAME
    asyncio.run(disk.write("job/a/0", b"first"))
    asyncio.run(disk.write("job/a/1", b"rider" * 2000))
    os.truncate(log, 4096 + length)
    shutil.rmtree(tmp_path / "files/job")
    asyncio.run(FolderDisk(tmp_path).write("job/a/2", b"third"))
    shutil.rmtree(tmp_path / "files/job")
    assert asyncio.run(FolderDisk(tmp_path).list("job/a")) == ["0", "2"] and b"rider" not in log.read_bytes()


def test_a_log_without_room_keeps_no_file_from_being_written_or_deleted(tmp_path, monkeypatch):
    def no_space(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    platter = Platter(tmp_path / "node", monkeypatch)
    platter.folder.mkdir()
    disk = FolderDisk(platter.folder)
    for job in "ab":
        asyncio.run(disk.write(f"{job}/version/0", job.encode()))
    monkeypatch.setattr(os, "pwrite", no_space)
    asyncio.run(disk.write("c/version/0", b"c"))
    asyncio.run(disk.delete("a"))
    platter.lose_power(tmp_path / "later")
    disk = FolderDisk(platter.folder)
    assert [asyncio.run(disk.read(f"{job}/version/0")) for job in "abc"] == [None, b"b", b"c"]
