"""An empty mount point is told from a folder without input."""

import errno
import os
from pathlib import Path
from types import SimpleNamespace

import pytest

from elastic_cp import resources
from elastic_cp.cluster.storage import mount_points
from elastic_cp.cluster.storage.mount_points import MountPoints
from elastic_cp.protocol.listing.lister import Lister
from elastic_cp.protocol.listing.messages import ListInputs
from elastic_cp.tensor.input import reach, whereabouts


@pytest.fixture
def data(tmp_path, monkeypatch):
    monkeypatch.setattr(whereabouts, "_MOUNTS", tmp_path / "mounts")
    monkeypatch.setattr(mount_points, "FSTAB", tmp_path / "fstab")
    (tmp_path / "data" / "a disk" / "week").mkdir(parents=True)
    return tmp_path / "data"


def mount(data, *kinds):
    lines = (f"2 1 8:2 / {data}{point} rw - {kind} /dev/sdb rw\n" for point, kind in kinds)
    (data.parent / "mounts").write_text("".join(lines))


def node(data):
    return MountPoints(data.parent, [str(data)])


def reader_of(data):
    host = SimpleNamespace(
        data_folders=[str(data)],
        unmounted=node(data).unmounted,
        disks=tuple,
        sources=whereabouts.sources_behind,
        me=SimpleNamespace(machine="m"),
    )
    return Lister(host, None)


DISK = (r"/a\040disk", "xfs")


@pytest.mark.parametrize("restarts", [False, True])
def test_a_disk_that_was_mounted_is_missed(data, restarts):
    mount(data, DISK)
    points, disk = node(data), str(data / "a disk")
    assert not points.unmounted([str(data)])
    mount(data)
    points = node(data) if restarts else points
    assert points.unmounted([str(data)]) == [disk]
    mount(data, DISK)
    assert not points.unmounted([str(data)])


@pytest.mark.parametrize(("options", "is_missed"), [("defaults,nofail", True), ("noauto,user", False)])
def test_a_disk_that_was_never_seen_is_known_from_fstab(data, options, is_missed):
    (data.parent / "fstab").write_text(
        f"# disks\n\nnone swap swap sw\nUUID=1 {data}{DISK[0]}/ xfs {options} 0 2\n"
    )
    assert bool(node(data).unmounted([str(data)])) == is_missed


@pytest.mark.parametrize("data_dir", ["a disk", "a disk/elastic-cp"])
def test_the_machines_own_files_do_not_hide_a_missing_disk(data, data_dir):
    (data.parent / "fstab").write_text(f"UUID=1 {data}{DISK[0]} xfs nofail 0 2\n")
    for name in ("lock", "etcd/standing.json", "nodes/0/node.log", "nodes/1/node.log"):
        (file := data / data_dir / name).parent.mkdir(parents=True, exist_ok=True)
        file.touch()
    points = MountPoints.of_node(data / data_dir / "nodes" / "0", [str(data)])
    assert points.unmounted([str(data)]) == [str(data / "a disk")]
    (data / "a disk" / "no-disk").touch()
    assert not points.unmounted([str(data)])


def test_a_folder_that_is_used_or_removed_stands_for_no_disk(data):
    mount(data, DISK)
    points, file = node(data), data / "a disk" / "week" / "monday.csv"
    mount(data)
    file.touch()
    assert not points.unmounted([str(data)])
    file.unlink()
    file.parent.rmdir()
    file.parent.parent.rmdir()
    assert not points.unmounted([str(data)])


@pytest.mark.parametrize("arrives", [True, False])
def test_a_disk_that_comes_or_goes_during_a_listing_is_missed(data, arrives):
    (other := data / "other.csv").write_text("card,station\n1,2\n")
    mount(data, DISK)
    reader = reader_of(data)
    mount(data, *[DISK] * (not arrives))

    def on_step(path):
        if path == str(other):
            mount(data, *[DISK] * arrives)

    listing = reader._listing(ListInputs((str(data),)), on_step)
    assert [each.path for each in listing.unmounted] == [str(data / "a disk")]


def test_a_link_whose_disk_comes_during_a_listing_is_no_bad_input(data):
    (data / "week").mkdir()
    (link := data / "week" / "more").symlink_to(target := data / "a disk" / "taps")
    mount(data, DISK)
    reader = reader_of(data)
    mount(data)

    def on_step(path):
        if path == str(link) and not target.exists():
            target.mkdir()
            (target / "monday.csv").write_text("card,station\n1,2\n")
            mount(data, DISK)

    listing = reader._listing(ListInputs((str(link.parent),)), on_step)
    assert not listing.trouble
    assert [os.path.basename(file.path) for file in listing.files] == ["monday.csv"]


def test_every_missing_disk_is_named(data):
    (data / "other").mkdir()
    mount(data, DISK, ("/other", "xfs"))
    reader = reader_of(data)
    mount(data)
    listing = reader._listing(ListInputs((str(data),)), lambda _: None)
    assert [each.path for each in listing.unmounted] == [str(data / "a disk"), str(data / "other")]


def test_a_disk_that_one_node_has_seen_is_missed_by_all(data):
    folders = [data.parent / "machine" / "nodes" / slot for slot in "01"]
    for folder in folders:
        folder.mkdir(parents=True)
    one, other = (MountPoints.of_node(folder, [str(data)]) for folder in folders)
    mount(data, DISK)
    assert not one.unmounted([])
    mount(data)
    assert other.unmounted([]) == [str(data / "a disk")]


@pytest.mark.parametrize("pattern", ["taps", "taps/week", "taps/*.csv", "taps/monday.csv", ""])
@pytest.mark.parametrize(("target", "is_fault"), [("a disk/taps", True), ("nowhere", False)])
def test_a_link_into_a_missing_disk_is_a_fault_and_no_bad_input(data, pattern, target, is_fault):
    (data / "taps").symlink_to(data / target)
    mount(data, DISK)
    reader = reader_of(data)
    mount(data)
    listing = reader._listing(ListInputs((str(data / pattern),)), lambda _: None)
    assert listing.trouble.is_fault == is_fault
    assert (f"remove the link {data / 'taps'})" in listing.trouble.text) == is_fault
    (data / "taps").unlink()
    (data / "a disk" / "no-disk").touch()
    listing = reader._listing(ListInputs((str(data / pattern),)), lambda _: None)
    assert not (listing.trouble or listing.unmounted)


def test_a_listing_names_the_servers_of_named_files_beside_those_of_its_folders(data):
    (named := data / "a disk" / "monday.csv").write_text("card,station\n1,2\n")
    (data / "other").mkdir()
    mount(data, (DISK[0], "nfs4"))
    listing = reader_of(data)._listing(ListInputs((str(named), str(data / "other"))), lambda _: None)
    assert whereabouts.mounted_from()[str(named.parent)] in listing.sources


def test_the_files_of_another_disk_do_not_hide_the_missing_one_above_it(data):
    (data / "a disk" / "week" / "other.db").touch()
    mount(data, DISK, beneath := (f"{DISK[0]}/week", "xfs"))
    points = node(data)
    mount(data, beneath)
    assert points.unmounted([str(data)]) == [str(data / "a disk")]


@pytest.mark.parametrize(("pattern", "is_missed"), [("week", False), ("week/*.csv", False), ("", True)])
@pytest.mark.parametrize("comes_late", [False, True])
def test_input_on_a_disk_below_a_bare_mount_point_lacks_nothing(data, pattern, is_missed, comes_late):
    (data.parent / "fstab").write_text(f"UUID=1 {data}{DISK[0]} xfs nofail 0 2\n")
    (file := data / "a disk" / "week" / "monday.csv").write_text("card,station\n1,2\n")
    beneath = (f"{DISK[0]}/week", "xfs")
    mount(data, *[beneath] * (not comes_late))
    if comes_late:
        file.unlink()
    steps = iter([lambda: None, lambda: mount(data, beneath)])
    request = ListInputs((str(data / "a disk" / pattern),))
    listing = reader_of(data)._listing(request, lambda _: next(steps, str)())
    assert bool(listing.unmounted) == (is_missed or comes_late)


@pytest.mark.parametrize("pattern", ["", "*/*.csv", "**/*.csv"])
@pytest.mark.parametrize("target", ["own", "a disk/other"])
def test_a_share_is_not_all_if_a_link_on_it_leads_to_an_own_folder(data, monkeypatch, pattern, target):
    monkeypatch.setattr(
        resources, "file_system", lambda path: "nfs4" if "a disk" in path.resolve().parts else "xfs"
    )
    (data / "a disk" / "week" / "monday.csv").write_text("card,station\n1,2\n")
    (data / target).mkdir()
    (data / "a disk" / "more").symlink_to(data / target)
    mount(data, (DISK[0], "nfs4"))
    listing = reader_of(data)._listing(ListInputs((str(data / "a disk" / pattern),)), lambda _: None)
    assert bool(listing.whereabouts.disk) == (target == "own")


def test_a_mount_that_comes_on_demand_is_not_missed(data):
    mount(data, ("", "autofs"), (DISK[0], "nfs4"))
    points = node(data)
    mount(data, ("", "autofs"))
    assert not points.unmounted([str(data)])


@pytest.mark.parametrize(
    ("pattern", "name"),
    [
        *(
            (each, "a disk")
            for each in ("", "a disk/week", "a disk/next/x.csv", "a*/*.csv", "a*/x.csv", "a*")
        ),
        *((each, "taps/link") for each in ("taps", "taps/link/week", "taps/*", "taps/**/*.csv")),
        *((each, None) for each in ("taps-*.csv", "*.csv", "other", "taps/*.csv", "t*/x.csv")),
    ],
)
def test_it_counts_only_where_the_search_leads(data, pattern, name):
    (data / "taps").mkdir()
    (data / "taps" / "link").symlink_to(disk := str(data / "a disk"))
    found = reach.leads_into(str(data / pattern), [disk], None)
    names = [name] if pattern else ["a disk", "taps/link"]
    assert found in [{disk: str(data / each)} if each else {} for each in names]


def test_a_dead_data_disk_does_not_hinder_a_listing(data, monkeypatch):
    def dying(call):
        def answer(path, *arguments, **options):
            if "machine" in Path(path).parts:
                raise OSError(errno.EIO, "Input/output error")
            return call(path, *arguments, **options)

        return answer

    (folder := data.parent / "machine" / "nodes" / "0").mkdir(parents=True)
    points = MountPoints.of_node(folder, [str(data)])
    with monkeypatch.context() as dead:
        for name in ("stat", "lstat", "scandir", "listdir", "open"):
            dead.setattr(os, name, dying(getattr(os, name)))
        mount(data, DISK)
        assert str(data / "a disk") in points.sources()[1]
        mount(data)
        assert points.unmounted([]) == [str(data / "a disk")]


@pytest.mark.parametrize("point", ["/mnt/my\\ disk", r"/mnt\xfs", r"/mnt/a\000b", r"/mnt/\777"])
def test_a_mistyped_line_of_fstab_hinders_nothing(data, point):
    (data.parent / "fstab").write_text(f"UUID=2 {point} xfs nofail\nUUID=1 {data}{DISK[0]} xfs nofail\n")
    assert node(data).unmounted([]) == [str(data / "a disk")]


@pytest.mark.parametrize(("device", "is_missed"), [("8:1", True), ("8:2", False)])
def test_a_folder_that_is_bound_onto_itself_hides_no_missing_disk(data, device, is_missed):
    """As systemd's `ReadWritePaths` does."""
    (data.parent / "fstab").write_text(f"UUID=1 {data}{DISK[0]} xfs nofail 0 2\n")
    bound = f"{data}{DISK[0]}/week"
    table = f"1 0 8:1 / / rw - ext4 /dev/sda rw\n2 1 {device} {bound} {bound} rw - ext4 /dev/sda rw\n"
    (data.parent / "mounts").write_text(table)
    week = data / "a disk" / "week"
    assert bool(mount_points.missing_disk(week, None)) == is_missed
    assert bool(reader_of(data)._listing(ListInputs((str(week),)), str).unmounted) == is_missed
