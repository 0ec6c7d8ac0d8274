"""`cluster down` signals only the cluster's own nodes."""

import os
import subprocess

import msgspec
import pytest

from elastic_cp.cluster import local
from elastic_cp.cluster.storage import disk
from elastic_cp.errors import ElasticError


def test_a_stranger_with_the_id_that_a_node_has_in_its_container_is_not_killed(tmp_path, monkeypatch):
    local.up(folder := tmp_path / "cluster", 2)
    member = local.running(folder)[0]
    local.down(folder)
    for name in ("STOP_PATIENCE_S", "UNSEEN_PATIENCE_S"):
        monkeypatch.setattr(local, name, 1.0, raising=False)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as stranger:
        lock = disk.claim(folder / "nodes" / member.id, msgspec.structs.replace(member, pid=stranger.pid))
        with pytest.raises(ElasticError):
            local.down(folder)
        os.close(lock)
    assert stranger.returncode == 0
