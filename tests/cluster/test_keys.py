"""Keys as Kubernetes mounts a Secret: links in a read-only folder that all users may enter."""

import os
from types import SimpleNamespace

import pytest

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.setup import init
from elastic_cp.errors import InputError


@pytest.mark.parametrize("name", ["secret", "private-key.pem"])
def test_on_a_read_only_volume_the_files_own_modes_count(tmp_path, monkeypatch, name):
    config = init(tmp_path / "cluster.json", ["alpha"], ())
    folder, files = config.keys.folder, list(config.keys.folder.iterdir())
    (folder / "..data").mkdir()
    for path in files:
        path.rename(folder / "..data" / path.name).chmod(0o440)
        path.symlink_to(f"..data/{path.name}")
    folder.chmod(0o1777)
    monkeypatch.setattr(os, "statvfs", lambda path: SimpleNamespace(f_flag=os.ST_RDONLY))
    assert ClusterConfig.load(config.path).secret == config.secret
    (folder / name).chmod(0o644)
    with pytest.raises(InputError, match="defaultMode"):
        ClusterConfig.load(config.path)
