"""A disk that has filled can be backed up, and its data moved."""

import asyncio
import errno
import shutil

import pytest

from elastic_cp.cluster.setup import init
from elastic_cp.cluster.storage import disk_ids, files
from elastic_cp.cluster.storage.disk import FolderDisk
from tests.cluster.mounting import Mounts, hidden


@pytest.mark.parametrize("has_crashed", [False, True])
@pytest.mark.parametrize("stops_first", [False, True])
def test_a_full_disks_copy_passes_if_it_follows_the_stop(tmp_path, monkeypatch, stops_first, has_crashed):
    def no_room(*_):
        raise OSError(errno.ENOSPC, "full")

    table, folder = Mounts(tmp_path, monkeypatch), tmp_path / "data"
    records = disk_ids.Records(init(tmp_path / "cluster.json", ["alpha"], ()), folder, "m")
    (disk := records.of_node(folder)).stamp()
    monkeypatch.setattr(files, "write_temporary", no_room)
    if has_crashed:
        (disk := records.of_node(folder)).stamp()
    steps = [disk.release, lambda: shutil.copytree(folder, hidden(folder, "disk"))]
    for step in steps if stops_first else reversed(steps):
        step()
    table.mount(folder)
    assert records.of_node(folder).is_missing != stops_first


def test_the_ledgers_room_is_open_to_what_a_backup_needs(tmp_path):
    disk = FolderDisk(tmp_path, reserve_bytes=2**62)
    for name in ("dataset-1/kept/token", "dataset-1/records/1"):
        asyncio.run(disk.write(name, b"1"))
        assert asyncio.run(disk.read(name)) == b"1"
    with pytest.raises(OSError, match="beside the ledger's"):
        asyncio.run(disk.write("dataset-1/01/tiles", b"1"))
