"""Results that several users write and read."""

import os
import stat

import pytest

from elastic_cp import InputError, erase
from elastic_cp.protocol.access import shard_renderer


def test_a_nodes_file_is_as_open_as_the_clients_folder(tmp_path):
    for name in (shard_renderer.RESULT, shard_renderer.UNFINISHED):
        (tmp_path / name).mkdir()
        (tmp_path / name).chmod(0o770)
    shard_renderer.write_staged(tmp_path, "part", b"rows", {})
    assert stat.S_IMODE((tmp_path / shard_renderer.RESULT / "part").stat().st_mode) == 0o660


def test_who_may_not_delete_the_old_factors_erases_nothing(result, monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    monkeypatch.setattr(os, "access", lambda path, _: "factors" not in path.parts)
    with pytest.raises(InputError, match="no permission to delete"):
        erase(result, {"rider": ["secret-1"]})
    result.check_unchanged()


def test_an_erasure_keeps_every_files_owner_and_mode(result):
    def access():
        return {path: (path.stat().st_uid, path.stat().st_mode) for path in result.path.rglob("*")}

    for path in result.path.rglob("*"):
        path.chmod(0o770 if path.is_dir() else 0o660)
        os.chown(path, os.getuid() or 1234, -1)
    before = access()
    erase(result, {"rider": ["secret-1"]})
    assert access() == before


@pytest.mark.parametrize(("is_own_disk", "sizes"), [(True, [4, 8, 10]), (False, [10])])
def test_a_file_on_the_nodes_own_disk_keeps_to_its_allowance(tmp_path, monkeypatch, is_own_disk, sizes):
    for name in (shard_renderer.RESULT, shard_renderer.UNFINISHED):
        (tmp_path / name).mkdir()
    synced, device = [], tmp_path.stat().st_dev + (not is_own_disk)
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_size))
    shard_renderer.write_staged(tmp_path, "part", b"0123456789", {device: 4})
    assert synced == sizes and (tmp_path / shard_renderer.RESULT / "part").read_bytes() == b"0123456789"
