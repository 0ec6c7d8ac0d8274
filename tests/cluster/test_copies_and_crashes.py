"""A folder in use goes on to later stamps, so only a copy from after its last write passes for it."""

import errno
import shutil

import pytest

from elastic_cp.cluster.setup import init
from elastic_cp.cluster.storage import disk_ids, readers
from tests.cluster.mounting import Mounts, hidden
from tests.cluster.waiting import eventually

NEVER_S = 3600


class Running:
    def __init__(self, tmp_path, monkeypatch, every_s):
        self._table, self.folder = Mounts(tmp_path, monkeypatch), tmp_path / "data"
        self._records = disk_ids.Records(init(tmp_path / "cluster.json", ["alpha"], ()), self.folder, "m")
        self._disk = self._records.of_node(self.folder)
        self._disk.stamp()
        (self.record,) = tmp_path.glob("cluster.disks/*/*.json")
        self._disk.keep_counting(every_s)
        eventually(lambda: self._disk._stamp.starts > 1)

    def count(self):
        return disk_ids.read_stamp(self.record).starts

    def crash(self):
        self._disk._counting.close()

    def copy(self):
        shutil.copytree(self.folder, hidden(self.folder, "disk"), dirs_exist_ok=True)

    def copy_passes(self):
        self._table.mount(self.folder)
        found = self._records.of_node(self.folder)
        self._table.unmount(self.folder)
        return not (found.is_missing or found.is_replaced)


def test_a_copy_passes_only_once_it_is_repeated_after_the_crash(tmp_path, monkeypatch):
    if readers._queue() < 0:
        pytest.skip("this user has no inotify instance left")
    running = Running(tmp_path, monkeypatch, NEVER_S)
    before = running.count()
    running.copy()
    eventually(lambda: running.count() > before)
    running.crash()
    assert not running.copy_passes()
    running.copy()
    assert running.copy_passes()


def test_a_snapshot_that_reads_no_file_falls_behind_too(tmp_path, monkeypatch):
    monkeypatch.setattr(readers, "_queue", lambda: -1)
    running = Running(tmp_path, monkeypatch, 0.05)
    running.copy()
    before = running.count()
    eventually(lambda: running.count() > before + 1)
    running.crash()
    assert not running.copy_passes()


@pytest.mark.parametrize(
    ("failing", "error", "passes"),
    [(0, errno.EROFS, True), (0, errno.ENOSPC, False), (1, errno.EROFS, False)],
)
def test_a_count_that_fails_lets_copies_pass_only_of_a_read_only_folder(
    tmp_path, monkeypatch, failing, error, passes
):
    def overwrite(descriptor, stamp, real=disk_ids._overwrite):
        if stamp.starts == 4:
            writes.append(descriptor)  # The folder's, and then the record's.
            if len(writes) == failing + 1:
                raise OSError(error, "staged")
        real(descriptor, stamp)

    writes = []
    monkeypatch.setattr(disk_ids, "_overwrite", overwrite)
    running = Running(tmp_path, monkeypatch, 0.01)
    eventually(lambda: writes)
    running.crash()
    running.copy()
    assert running.copy_passes() == passes
