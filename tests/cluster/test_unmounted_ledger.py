"""Hosts that start without their disks found no second ledger, and keep nothing that a disk would hide."""

import asyncio
import os
import re
from pathlib import Path
from types import SimpleNamespace

import pytest
import uvloop

from elastic_cp.cluster.config import connect
from elastic_cp.cluster.data_disks import DataDisks
from elastic_cp.cluster.ledger import bare_folder, founding
from elastic_cp.cluster.ledger.member_folder import MemberFolder
from elastic_cp.cluster.ledger.operating import members_out
from elastic_cp.cluster.storage import disk, mount_points
from elastic_cp.tensor.input import whereabouts
from tests.cluster.machines import Machines
from tests.cluster.test_ledger_disks import advice, kill, start
from tests.cluster.test_machines import count_up
from tests.cluster.test_resuming import resume
from tests.cluster.waiting import eventually

MOUNTS_IN_FILES = """
from pathlib import Path
from elastic_cp.cluster.storage import mount_points
from elastic_cp.tensor.input import whereabouts
mount_points.FSTAB, whereabouts._MOUNTS = Path({0!r}, "fstab"), Path({0!r}, "mounts")
"""


@pytest.fixture
def machines(tmp_path, monkeypatch):
    """Each data directory is a mount point, by tables that stand in for the system's."""

    def make(hosts):
        cluster = Machines(tmp_path, count=hosts, ledgers=hosts, nodes=0)
        list_mounts(tmp_path, cluster)
        return cluster

    (tmp_path / "sitecustomize.py").write_text(MOUNTS_IN_FILES.format(str(tmp_path)))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    return make


def list_mounts(folder, machines):
    lines = (f"2 1 8:2 / {each.data_dir} rw - xfs /dev/sdb rw\n" for each in machines)
    (folder / "mounts.new").write_text("".join(lines))
    (folder / "mounts.new").replace(folder / "mounts")


def unmount(cluster):
    kill(*cluster)
    for machine in cluster:
        machine.data_dir.rename(f"{machine.data_dir}-disk")
        machine.data_dir.mkdir()
    list_mounts(cluster.path.parent, [])


@pytest.mark.parametrize(("hosts", "known_from"), [(1, "fstab"), (1, "an earlier start"), (3, "fstab")])
def test_hosts_wait_for_their_disks_and_go_on_once_those_are_mounted(machines, tmp_path, hosts, known_from):
    cluster = machines(hosts)
    if known_from == "fstab":
        (tmp_path / "fstab").write_text("".join(f"UUID=1 {m.data_dir} xfs nofail 0 2\n" for m in cluster))
        (tmp_path / "cluster.mounts").touch()  # So that no note can be written.
    with cluster:
        count_up(cluster)
        unmount(cluster)
        for _ in range(2):  # The second time the folders are not empty.
            kill(*cluster)
            start(*cluster, until="the ledger")
            assert not any("found" in machine.log() for machine in cluster)
        assert f"{cluster[0].data_dir} is not mounted" in advice(cluster)
        mount(cluster)
        assert count_up(cluster) == 2


@pytest.mark.parametrize("known_from", ["fstab", "an earlier start"])
def test_a_stray_file_does_not_stand_in_for_the_disk(machines, tmp_path, known_from):
    cluster = machines(1)
    if known_from == "fstab":
        (tmp_path / "fstab").write_text(f"UUID=1 {cluster[0].data_dir} xfs nofail 0 2\n")
        (tmp_path / "cluster.mounts").touch()
    with cluster:
        count_up(cluster)
        unmount(cluster)
        (cluster[0].data_dir / "a stray file").touch()
        start(*cluster, until="the ledger")
        assert "founding" not in cluster[0].log()
        mount(cluster)
        assert count_up(cluster) == 2


def test_a_ledger_that_has_always_lain_under_a_bare_mount_point_goes_on_once_told_so(machines, tmp_path):
    cluster = machines(1)
    list_mounts(tmp_path, [])
    with cluster:
        count_up(cluster)
        kill(*cluster)
        (tmp_path / "fstab").write_text(f"UUID=1 {cluster[0].data_dir} xfs nofail 0 2\n")
        start(*cluster, until="the ledger")
        assert "is not mounted" in advice(cluster)
        kill(*cluster)
        finding, word = re.search("remove (.*), run `touch (.*)`", cluster[0].log()).groups()
        Path(finding).unlink()
        Path(word).touch()
        start(*cluster)
        assert count_up(cluster) == 2


def test_the_remedy_for_a_disk_that_is_gone_removes_no_other_file(machines):
    with machines(1) as cluster:
        unmount(cluster)
        start(*cluster, until="`touch ")
        kill(*cluster)
        finding, word = re.search("remove (.*), run `touch (.*)`", cluster[0].log()).groups()
        Path(finding).unlink()
        Path(word).touch()
        start(*cluster)
        assert count_up(cluster) == 1


@pytest.mark.parametrize("is_mounted", [True, False])
def test_an_emptied_disk_begins_anew_and_so_does_a_mount_point_that_was_removed(machines, is_mounted):
    with machines(1) as cluster:
        count_up(cluster, 3)
        kill(*cluster)
        if not is_mounted:
            unmount(cluster)
            start(*cluster, until="is not mounted")
            kill(*cluster)
        cluster[0].wipe()
        if is_mounted:
            cluster[0].data_dir.mkdir()
        start(*cluster)
        assert count_up(cluster) == 1


def mount(cluster):
    for machine in cluster:
        machine.data_dir.rename(f"{machine.data_dir}-hidden")
        os.rename(f"{machine.data_dir}-disk", machine.data_dir)
    list_mounts(cluster.path.parent, cluster)


def test_a_host_starts_over_for_a_disk_that_it_did_not_miss(machines):
    with machines(1) as cluster:
        count_up(cluster, 3)
        unmount(cluster)
        (cluster[0].data_dir / "no-disk").touch()
        start(*cluster, until="this member serves")
        cluster[0].pause()  # These tables, unlike a mount, change only after the folder has.
        mount(cluster)
        cluster[0].resume()
        eventually(lambda: cluster[0].log().count("this member serves") == 2)
        assert count_up(cluster) == 4


@pytest.mark.parametrize("part", ["", "nodes", "nodes/0"])
def test_a_machine_that_is_no_ledger_host_starts_over_too(machines, tmp_path, part):
    with Machines(tmp_path, count=2, ledgers=1) as cluster:
        worker, point = cluster[1], cluster[1].data_dir / part
        worker.pause()
        point.rename(tmp_path / "hidden")
        point.mkdir()
        list_mounts(tmp_path, [SimpleNamespace(data_dir=point)])
        worker.resume()
        eventually(lambda: "starts over" in worker.log())
        cluster.wait_ready()


def test_a_disk_of_input_within_the_data_directory_restarts_nothing(tmp_path, monkeypatch):
    async def is_noticed(point):
        disks = DataDisks.of_machine(tmp_path, is_ledger_host=True)
        list_mounts(tmp_path, [SimpleNamespace(data_dir=tmp_path / point)])
        watching = asyncio.create_task(disks.until_changed())
        await asyncio.sleep(0)
        return watching.done()

    monkeypatch.setattr(whereabouts, "_MOUNTS", tmp_path / "mounts")
    assert [asyncio.run(is_noticed(point)) for point in ("input", "etcd")] == [False, True]


def test_nothing_is_noted_on_a_disk_that_was_mounted_over_the_folder(tmp_path, monkeypatch):
    monkeypatch.setattr(whereabouts, "_MOUNTS", tmp_path / "mounts")
    folder = MemberFolder(tmp_path / "etcd", "https://host:1")
    (tmp_path / "mounts").write_text(f"2 1 8:2 / {tmp_path} rw - xfs /dev/sdb rw\n")
    folder.note_lives("host", {})
    assert not founding.load(tmp_path / "etcd").lives


def test_a_disk_is_missed_where_that_cannot_be_written_down(machines, tmp_path):
    cluster = machines(1)
    cluster[0].data_dir.mkdir()
    (cluster[0].data_dir / "etcd").symlink_to((point := tmp_path / "disk") / "ledger")
    (point / "ledger").mkdir(parents=True)
    list_mounts(tmp_path, [SimpleNamespace(data_dir=point)])
    with cluster:
        count_up(cluster)
        kill(*cluster)
        (point / "ledger").rename(tmp_path / "away")
        list_mounts(tmp_path, [])
        start(*cluster, until=f"{point} is not mounted")
        (tmp_path / "away").rename(point / "ledger")
        list_mounts(tmp_path, [SimpleNamespace(data_dir=point)])
        assert count_up(cluster) == 2


def test_the_remedy_for_a_disk_that_is_gone_works_where_the_folder_must_stay(machines):
    with machines(1) as cluster:
        unmount(cluster)
        start(*cluster, until="`touch ")
        kill(*cluster)
        cluster[0].wipe()
        cluster[0].data_dir.mkdir()
        Path(re.search("`touch (.*)`", cluster[0].log())[1]).touch()
        start(*cluster)
        assert count_up(cluster) == 1


def test_a_host_without_its_disk_joins_only_once_the_disk_is_given_up(machines, tmp_path):
    async def notes():
        async with connect(cluster.config) as (network, _):
            return "\n".join(await members_out(cluster.config, network))

    with machines(3) as cluster:
        bare, *others = cluster
        bare.kill()
        bare.wipe()
        bare.data_dir.mkdir()
        list_mounts(tmp_path, others)
        count_up(cluster)
        start(bare)
        eventually(lambda: "is not mounted" in bare.log() or "joining" in bare.log())
        assert f"{bare.data_dir} is not mounted" in uvloop.run(notes())
        assert count_up(cluster) == 2 and not (bare.data_dir / "etcd/member").exists()
        bare.kill()
        (bare.data_dir / "etcd/standing.json").unlink()
        (bare.data_dir / "no-disk").touch()
        start(bare, until="this member serves")


def test_a_host_joins_from_a_new_disk_to_which_the_bare_folder_was_copied(machines, tmp_path):
    with machines(3) as cluster:
        bare, *others = cluster
        bare.kill()
        bare.wipe()
        bare.data_dir.mkdir()
        list_mounts(tmp_path, others)
        start(bare, until="is not mounted")
        bare.kill()
        list_mounts(tmp_path, cluster)
        start(bare)
        eventually(lambda: "is not mounted" in bare.log() or "this member serves" in bare.log())
        assert "is not mounted" not in bare.log()


def test_hosts_without_their_disks_stay_out_of_a_resumption(machines, tmp_path):
    with machines(3) as cluster:
        count_up(cluster)
        sound, *bare = cluster
        kill(*bare)
        for machine in bare:
            machine.wipe()
            machine.data_dir.mkdir()
        list_mounts(tmp_path, [sound])
        sound.kill()
        start(*bare, until="is not mounted")
        start(sound)
        resume(cluster, lose_history=True)
        assert count_up(cluster) == 2
        assert not any((machine.data_dir / "etcd/member").exists() for machine in bare)


@pytest.mark.parametrize("part", ["nodes", "nodes/0"])
def test_the_member_and_other_nodes_outlast_a_nodes_disk(machines, tmp_path, part):
    cluster, point = Machines(tmp_path, count=1, ledgers=1, nodes=2), tmp_path / "disk"
    machine = cluster[0]
    (point / "data").mkdir(parents=True)
    (link := machine.data_dir / part).parent.mkdir(parents=True)
    link.symlink_to(point / "data")
    list_mounts(tmp_path, [SimpleNamespace(data_dir=point)])
    with cluster:
        (point / "data").rename(tmp_path / "away")
        list_mounts(tmp_path, [])
        eventually(lambda: "a node could not start" in machine.log())
        eventually(lambda: machine.process.poll() or machine.log().count("m0-0 ended") >= 2)
        assert machine.process.poll() is None and len(machine.members()) == (part == "nodes/0")
        (tmp_path / "away").rename(point / "data")
        list_mounts(tmp_path, [SimpleNamespace(data_dir=point)])
        cluster.wait_ready()
        assert machine.log().count("and a ledger member") == 1


@pytest.fixture
def bare_point(tmp_path, monkeypatch):
    monkeypatch.setattr(whereabouts, "_MOUNTS", tmp_path / "mounts")
    monkeypatch.setattr(mount_points, "FSTAB", tmp_path / "fstab")
    (point := tmp_path / "point").mkdir()
    mount_points.FSTAB.write_text(f"UUID=1 {point} xfs nofail 0 2\n")
    return point


def test_a_node_saves_nothing_under_a_bare_mount_point_until_its_disk_is_given_up(bare_point):
    (folder := bare_point / "nodes/0").mkdir(parents=True)
    for _ in range(2):  # The second time the folder is not empty.
        store = disk.FolderDisk(folder, 1, disk.missing_disk(folder, None))
        with pytest.raises(OSError, match=f"{bare_point} is not mounted"):
            asyncio.run(store.write("job/file", b"saved"))
        assert asyncio.run(store.list("")) == [] and asyncio.run(store.free_bytes())
    (bare_point / "no-disk").touch()
    asyncio.run(store.write("job/file", b"saved"))
    assert asyncio.run(store.read("job/file")) == b"saved"


@pytest.mark.parametrize("earlier", ["nodes/0/files", "nodes/0/files/job", None])
def test_neither_earlier_files_nor_a_lacking_folder_excuse_a_disk_of_fstab(bare_point, earlier):
    (bare_point / earlier).mkdir(parents=True) if earlier else bare_point.rmdir()
    assert {disk.missing_disk(bare_point / "nodes" / slot, None) for slot in "01"} == {str(bare_point)}


def test_nodes_that_were_moved_off_a_disk_go_on_saving_once_fstab_lacks_it(bare_point, tmp_path):
    list_mounts(tmp_path, [SimpleNamespace(data_dir=bare_point)])
    mount_points.MountPoints(tmp_path, [str(bare_point)])
    list_mounts(tmp_path, [])
    mount_points.FSTAB.unlink()
    assert disk.missing_disk(bare_point / "nodes/0", tmp_path)
    (bare_point / "nodes/0/files").mkdir(parents=True)
    assert not any(disk.missing_disk(bare_point / "nodes" / slot, tmp_path) for slot in "01")


def test_a_disk_that_is_mounted_below_a_bare_mount_point_lacks_nothing(bare_point, tmp_path):
    list_mounts(tmp_path, [SimpleNamespace(data_dir=bare_point / "data")])
    assert not disk.missing_disk(bare_point / "data/nodes/0", None)
    assert disk.missing_disk(bare_point / "other/nodes/0", None)


@pytest.mark.parametrize(("hosts", "is_inherited"), [(3, False), (1, True)])
def test_a_replacement_that_can_join_does_not_miss_its_predecessors_disk(
    tmp_path, monkeypatch, hosts, is_inherited
):
    def notes(identity):
        (tmp_path / "machine-id").write_text(identity)
        return bare_folder.notes_of(config, SimpleNamespace(hostname="alpha"))

    monkeypatch.setattr(bare_folder, "_MACHINE_ID", tmp_path / "machine-id", raising=False)
    config = SimpleNamespace(path=tmp_path / "cluster.json", file=SimpleNamespace(ledger_hosts=[""] * hosts))
    assert notes("old") == notes("old")
    assert (notes("old") == notes("new")) == is_inherited


def test_a_machine_tells_its_nodes_of_the_missing_disk(machines, tmp_path):
    cluster = Machines(tmp_path, count=2, ledgers=1)
    cluster[1].data_dir.mkdir()
    (tmp_path / "fstab").write_text(f"UUID=1 {cluster[1].data_dir} xfs nofail 0 2\n")
    with cluster:
        eventually(lambda: all("the nodes are listening" in machine.log() for machine in cluster))
        assert [(machine.data_dir / "nodes/0/files").exists() for machine in cluster] == [True, False]


AS_IF_MOVED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="as if it had been moved there")


@pytest.mark.parametrize(
    ("is_in_fstab", "is_noted"), [(True, True), (True, False), pytest.param(False, True, marks=AS_IF_MOVED)]
)
def test_a_log_that_a_disk_has_hidden_is_not_served_again(machines, tmp_path, is_in_fstab, is_noted):
    cluster = machines(1)
    if not is_noted:
        (tmp_path / "cluster.mounts").touch()
    list_mounts(tmp_path, [])
    with cluster:
        kill(*cluster)
        cluster[0].data_dir.rename(tmp_path / "hidden")
        list_mounts(tmp_path, cluster)
        (tmp_path / "fstab").write_text(f"UUID=1 {cluster[0].data_dir} xfs nofail 0 2\n" * is_in_fstab)
        start(*cluster, until="this member serves")
        count_up(cluster, 3)
        unmount(cluster)
        (tmp_path / "hidden").replace(cluster[0].data_dir)
        start(*cluster)
        eventually(lambda: "this member serves" in cluster[0].log() or "is not mounted" in cluster[0].log())
        assert "is not mounted" in cluster[0].log()
        kill(*cluster)
        (cluster[0].data_dir / "no-disk").touch()
        start(*cluster)
        assert count_up(cluster) == 1
        kill(*cluster)
        mount(cluster)
        start(*cluster)
        assert count_up(cluster) == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing differs from a first start")
def test_a_lone_host_founds_no_ledger_where_nothing_names_its_disk(tmp_path):
    (tmp_path / "cluster.mounts").touch()
    with Machines(tmp_path, count=1, ledgers=1, nodes=0) as cluster:
        count_up(cluster)
        kill(*cluster)
        cluster[0].data_dir.rename(tmp_path / "unmounted")
        start(*cluster, until="the ledger")
        assert "founding" not in cluster[0].log()
