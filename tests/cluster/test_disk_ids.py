"""A folder's stamp and its record, without any machine."""

import contextlib
import random
import shutil
from pathlib import Path

import pytest

from elastic_cp.cluster.setup import init
from elastic_cp.cluster.storage import disk_ids, files
from elastic_cp.errors import InputError
from elastic_cp.tensor.input import mounts
from tests.cluster.mounting import Mounts, hidden


@pytest.fixture
def config(tmp_path):
    return init(tmp_path / "cluster.json", ["alpha"], ())


@pytest.mark.parametrize("seed", range(10))
def test_no_order_of_mounts_copies_and_crashes_brings_back_older_data(tmp_path, config, monkeypatch, seed):
    def write_or_crash(path, data):
        if draw.random() < 0.15:
            raise KeyboardInterrupt
        path.write_bytes(data)

    monkeypatch.setattr(files, "write_durably", write_or_crash)
    draw, table, folder = random.Random(seed), Mounts(tmp_path, monkeypatch), tmp_path / "data"
    records, is_mounted, saved, refusals = disk_ids.Records(config, folder, "m"), False, 0, 0
    for _ in range(60):
        if draw.random() < 0.3:
            (table.unmount if is_mounted else table.mount)(folder)
            is_mounted = not is_mounted
        if (disk := records.of_node(folder)).is_missing:
            (table.unmount if is_mounted else table.mount)(folder)
            is_mounted, refusals, disk = not is_mounted, refusals + 1, records.of_node(folder)
        assert not disk.is_missing and not disk.is_replaced
        assert not saved or (folder / "saved").read_text() == str(saved)
        try:
            disk.stamp()
        except KeyboardInterrupt:
            continue
        finally:
            with contextlib.suppress(KeyboardInterrupt):
                disk.release()
        (folder / "saved").write_text(str(saved := saved + 1))
        if draw.random() < 0.3:
            shutil.copytree(folder, hidden(folder, "bare" if is_mounted else "disk"), dirs_exist_ok=True)
    assert refusals and saved


@pytest.mark.parametrize(
    ("then", "now", "is_missing"),
    [
        ("8:2 / {}", "8:7 / {}", False),
        ("8:1 / /", "8:1 {0} {0}", False),
        ("8:2 / {}", "8:1 {0} {0}", True),
        ("8:2 /part {}", "8:1 /mnt/disk/part {}", True),
        ("8:2 / {}", "8:1 /disk {}", True),
        ("8:1 /claims/old {}", "8:1 /claims/new {}", False),
        ("8:1 /claims/old {}", "8:1 /others/new {}", True),
    ],
    ids=[
        "a new disk",
        "a new sandbox",
        "bare in a sandbox",
        "bare beneath a container's volume",
        "bare at the host's root",
        "a new volume of the same pool",
        "a volume of another pool",
    ],
)
def test_an_empty_folder_is_missing_only_at_another_place(
    tmp_path, config, monkeypatch, then, now, is_missing
):
    def look(mount):
        mounts._TABLE.write_text(
            "2 1 " + mount.format(str(folder).replace(" ", r"\040")) + " rw - xfs a rw\n"
        )
        return disk_ids.Records(config, folder, "m").of_node(folder)

    monkeypatch.setattr(mounts, "_TABLE", tmp_path / "mounts")
    folder = tmp_path / "the data"
    (first := look(then)).stamp()
    first.release()
    shutil.rmtree(folder)
    assert (look(now).is_missing, look(now).is_replaced) == (is_missing, not is_missing)


@pytest.mark.parametrize("home", ["disk/data", "disk/home", "cluster.disks/home"])
def test_a_machine_is_refused_that_could_record_its_disk_only_on_that_disk(
    tmp_path, config, monkeypatch, home
):
    Mounts(tmp_path, monkeypatch).mount(tmp_path / "disk")
    (tmp_path / "cluster.disks").touch()
    monkeypatch.delenv("XDG_STATE_HOME", raising=False)
    monkeypatch.setenv("HOME", str(tmp_path / home))
    with pytest.raises(InputError, match=r"install -d -o \d+ .*cluster\.disks"):
        disk_ids.Records(config, tmp_path / "disk/data", "m")
    monkeypatch.setenv("HOME", str(tmp_path / "elsewhere"))
    disk_ids.Records(config, tmp_path / "disk/data", "m")
    assert (tmp_path / "elsewhere/.local/state/elastic-cp").is_dir()


@pytest.mark.parametrize("stops_first", [False, True])
def test_a_copy_of_a_running_folder_does_not_pass_for_it(tmp_path, config, monkeypatch, stops_first):
    table, folder = Mounts(tmp_path, monkeypatch), tmp_path / "data"
    records = disk_ids.Records(config, folder, "m")
    (disk := records.of_node(folder)).stamp()
    shutil.copytree(folder, hidden(folder, "disk"))
    (folder / "saved").touch()
    if stops_first:
        disk.release()
    table.mount(folder)
    disk.release()
    assert records.of_node(folder).is_missing
    shutil.copytree(hidden(folder, "bare"), folder, dirs_exist_ok=True)
    assert not records.of_node(folder).is_missing and not records.of_node(folder).is_replaced


def test_a_disk_is_missed_that_also_holds_the_cluster_file(tmp_path, monkeypatch):
    def run():
        if not (disk := disk_ids.Records(config, point / "data", "m").of_node(point / "data")).is_missing:
            disk.stamp()
            disk.release()
        return not disk.is_missing

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    table, point = Mounts(tmp_path, monkeypatch), tmp_path / "srv"
    point.mkdir()
    config = init(point / "cluster.json", ["alpha"], ())
    assert run() and not (tmp_path / "state").exists()
    shutil.copytree(point, hidden(point, "disk"))
    table.mount(point)
    assert run()
    table.unmount(point)
    assert not run()
    table.mount(point)
    assert run()


def test_another_users_record_does_not_pass_for_none(tmp_path, config, monkeypatch):
    def deny(path):
        raise PermissionError(path)

    records = disk_ids.Records(config, tmp_path / "data", "m")
    monkeypatch.setattr(Path, "read_bytes", deny)
    with pytest.raises(InputError, match=r"chown -R \d+ .*cluster\.disks$"):
        records.of_node(tmp_path / "data")
