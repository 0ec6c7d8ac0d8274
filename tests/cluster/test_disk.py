import asyncio
import errno
import os
import shutil
from pathlib import Path

import pytest

from elastic_cp.cluster.storage import disk, files, write_log
from elastic_cp.cluster.storage.disk import FolderDisk
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import Member


def member(name):
    return Member(
        id=name, incarnation="1", address="", machine="", host="", pid=1, data_dir="", memory_bytes=0
    )


def test_files_are_written_listed_and_deleted(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "UNSYNCED_BYTES", 3)
    monkeypatch.setattr(files, "FEWEST_SYNCED_BYTES", 3)
    store = FolderDisk(tmp_path)

    async def scenario():
        await asyncio.gather(*(store.write(f"job/group/{n}", b"x" * n) for n in range(10)))
        await store.write("job/group/1", b"again")
        assert await store.list("") == ["job"] and await store.list("job/group") == list("0123456789")
        assert [await store.read(f"job/group/{n}") for n in (0, 1, 7)] == [b"", b"again", b"x" * 7]
        assert Path(store.path("job/group/2")).read_bytes() == b"xx"
        for name in ("job/group/1", "job/group/1", "job"):
            await store.delete(name)
            assert await store.read(name) is None
        assert await store.list("") == await store.list("job") == []

    asyncio.run(scenario())


@pytest.mark.parametrize("name", ["", "..", "../lock", "/outside", "a/../../b", "a//b", ".", "a\0"])
def test_names_cannot_leave_the_folder(tmp_path, name):
    with pytest.raises(OSError):
        FolderDisk(tmp_path).path(name)


def test_the_data_is_synced_before_it_has_a_name_and_every_folder_after(tmp_path, monkeypatch):
    monkeypatch.setattr(write_log, "LARGEST_FILE_BYTES", 3)
    store, synced = FolderDisk(tmp_path), []
    path = Path(store.path("job/group/file"))
    monkeypatch.setattr(os, "fsync", lambda fd: synced.append((os.fstat(fd).st_ino, path.exists())))
    asyncio.run(store.write("job/group/file", b"data"))
    file, group, job, root = (each.stat().st_ino for each in (path, *path.parents[:3]))
    assert synced == [(file, False), (root, False), (job, False), (group, True)]
    assert path.stat().st_mode & 0o777 == 0o600 and path.parent.stat().st_mode & 0o777 == 0o700


def test_nodes_that_share_a_disk_share_its_allowance_of_unsynced_data(tmp_path, monkeypatch):
    store, sizes = FolderDisk(tmp_path, nodes_on_host=32), []
    monkeypatch.setattr(os, "fsync", lambda fd: sizes.append(os.fstat(fd).st_size))
    share = files.UNSYNCED_BYTES // 32
    asyncio.run(store.write("file", bytes(3 * share)))
    assert sizes[:3] == [share, 2 * share, 3 * share]


def test_a_full_disk_keeps_the_old_file_and_leaves_nothing(tmp_path, monkeypatch):
    def no_space(_):
        raise OSError(errno.ENOSPC, "No space left on device")

    (tmp_path / "scratch").mkdir()
    (tmp_path / "scratch/left-by-a-crash").touch()
    store = FolderDisk(tmp_path)
    asyncio.run(store.write("file", b"old"))
    monkeypatch.setattr(os, "fsync", no_space)
    with pytest.raises(OSError):
        asyncio.run(store.write("file", b"new"))
    assert asyncio.run(store.read("file")) == b"old" and os.listdir(tmp_path / "scratch") == []


def test_starting_again_neither_takes_room_nor_gives_it_up(tmp_path, monkeypatch):
    def no_space(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    before, after = member("a-long-name"), member("a")
    os.close(disk.claim(tmp_path, before))
    asyncio.run(FolderDisk(tmp_path).write("file", b"kept"))
    truncate = os.ftruncate
    monkeypatch.setattr(os, "mkdir", no_space)
    monkeypatch.setattr(os, "ftruncate", lambda fd, size: truncate(fd, size) if size else no_space())
    lock = disk.claim(tmp_path, after)
    assert disk.occupant(tmp_path) == after
    assert asyncio.run(FolderDisk(tmp_path).read("file")) == b"kept"
    os.close(lock)


def test_two_nodes_never_share_a_folder(tmp_path, monkeypatch):
    monkeypatch.setattr(disk, "CLAIM_PATIENCE_S", 0)
    me = member("a")
    lock = disk.claim(tmp_path, me)
    with pytest.raises(InputError, match="in use"):
        disk.claim(tmp_path, me)
    assert disk.occupant(tmp_path) == me
    os.close(lock)
    assert disk.occupant(tmp_path) is None


@pytest.mark.parametrize("leave", [lambda folder: folder.rename(f"{folder}.old"), shutil.rmtree])
def test_a_backup_that_is_put_in_a_running_nodes_place_is_left_alone(tmp_path, leave):
    (folder := tmp_path / "node").mkdir()
    store = FolderDisk(folder)
    asyncio.run(store.write("job/file", b"saved"))
    shutil.copytree(folder, tmp_path / "backup")
    leave(folder)
    shutil.copytree(tmp_path / "backup", folder)
    for request in (lambda: store.delete("job"), lambda: store.write("job/file", b"other")):
        with pytest.raises(OSError, match="another folder"):
            asyncio.run(request())
    assert (folder / "files/job/file").read_bytes() == b"saved"
