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
    shard_renderer.write_staged(tmp_path, "part", b"rows")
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
