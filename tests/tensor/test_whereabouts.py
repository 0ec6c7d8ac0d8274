"""One stored folder is told from equal copies of it."""

import shutil

import pytest

from elastic_cp import resources
from elastic_cp.tensor.input import whereabouts
from elastic_cp.tensor.input.whereabouts import Whereabouts, are_one


@pytest.fixture
def seen(tmp_path, monkeypatch):
    (tmp_path / "day.csv").write_text("a,b\n")

    def from_machine(boot, file_system, name="day.csv"):
        (tmp_path / "boot").write_text(boot)
        monkeypatch.setattr(whereabouts, "_BOOT_ID", tmp_path / "boot")
        monkeypatch.setattr(resources, "file_system", lambda _: file_system)
        return whereabouts.of([str(tmp_path / name)], [str(tmp_path)])

    return from_machine


def test_a_network_folder_is_one_for_its_clients_and_its_server(seen):
    assert are_one([seen("a", "nfs4"), seen("b", "fuse.s3fs"), seen("server", "ext4")])


def test_a_disk_is_one_for_its_hosts_containers_but_not_for_its_clones(seen):
    assert are_one([seen("a", "ext4"), seen("a", "ext4")])
    assert not are_one([seen("a", "ext4"), seen("b", "ext4")])


def test_copies_differ_on_a_disk_and_on_separate_exports(seen, tmp_path):
    shutil.copy2(tmp_path / "day.csv", tmp_path / "copy.csv")
    assert not are_one([seen("a", "ext4"), seen("a", "ext4", "copy.csv")])
    assert not are_one([seen("a", "nfs4"), Whereabouts("another time")])
