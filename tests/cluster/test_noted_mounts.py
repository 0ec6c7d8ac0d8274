"""A machine's note in the ledger tells its own disks and servers from the folder that the others share."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from elastic_cp.client.api.own_files import Comparison
from elastic_cp.cluster.ledger import sqlite_ledger
from elastic_cp.cluster.storage import mount_points
from elastic_cp.cluster.storage.mount_points import MountPoints
from elastic_cp.errors import InputError
from elastic_cp.protocol.access import forgetting
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Mounts, Source
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.tasks import first
from elastic_cp.protocol.listing import census, late_mounts
from elastic_cp.protocol.listing.lister import Lister
from elastic_cp.protocol.listing.messages import Listing, ListInputs, Trouble
from elastic_cp.tensor.input import whereabouts
from elastic_cp.tensor.source import InputFile

NORTH, SOUTH, OWN = "nfs4 north:/taps", "nfs4 south:/taps", "xfs /dev/sdb"


def member(name, **fields):
    names = dict.fromkeys(("id", "incarnation", "address", "machine", "host", "data_dir"), name)
    return Member(**names | fields, pid=1, memory_bytes=1)


async def at_once(work):
    return work()


class Site:
    """m1 and m2 see the northern server at `point`, and each story tells what m3 has there."""

    def __init__(self, folder):
        self.folder, self.point = folder, folder / "mount"
        self.data, self.depot, self.starts = self.point, self.point / "week" / "depot", 0
        sqlite_ledger.create(folder / "ledger")
        self.registry = Registry(ledger := sqlite_ledger.SqliteLedger(folder / "ledger"))
        self.host = SimpleNamespace(ledger=ledger, threads=SimpleNamespace(mounted=at_once))

    def mount(self, what):
        """Several are mounted one within the other."""
        shutil.rmtree(self.point, ignore_errors=True)
        (self.depot if what else self.point).mkdir(parents=True)
        mounts = zip((self.point, self.depot), what.split(" & ") if what else (), strict=False)
        (self.folder / "mounts").write_text(
            "".join(f"2 1 8:2 / {at} rw - {each} rw\n" for at, each in mounts)
        )

    def start(self, what, meanwhile=None, *, lists=True):
        """With an empty folder of its own. Returns the node's listing, which follows `meanwhile`."""
        self.mount(what)
        self.starts += 1
        (own := self.folder / f"node-{self.starts}").mkdir()
        points, host = MountPoints(own, folders := [str(self.data)]), self.host
        host.data_folders, host.unmounted, host.sources = (
            folders,
            points.unmounted,
            whereabouts.sources_behind,
        )
        host.disks = lambda: whereabouts.disks_of(folders)
        host.me = member("m3", incarnation=str(self.starts), disks=host.disks())
        noting, looks, answers = late_mounts.Noting(points), [], []

        async def two_more_looks():
            while len(looks) < 2:
                await asyncio.sleep(0)
            looks.clear()

        async def story():
            await two_more_looks()
            meanwhile and meanwhile()
            if lists:
                async with noting.listing():
                    answers.append(Lister(host, None)._listing(ListInputs((self.pattern,)), lambda _: None))
            await two_more_looks()

        asyncio.run(first(noting.run(host, lambda: looks.append(None)), story()))
        return answers[0] if lists else None

    @property
    def pattern(self):
        return str(self.data / "week")

    def census(self, answer=None):
        self.mount(NORTH)
        file = InputFile(path=f"{self.pattern}/taps/a", size=1, mtime_ns=1, fingerprint="a", pieces=1, rows=1)
        sources = tuple(whereabouts.sources_behind([self.pattern]))
        shared = Listing((file,), whereabouts.Whereabouts("t"), disks=self.host.disks(), sources=sources)
        answers = {"m1": shared, "m2": shared} | ({"m3": answer} if answer else {})
        known = [member("m1"), member("m2"), self.host.me]
        seen = asyncio.run(late_mounts.as_last_seen(self.registry, known, answers))
        return census.take([self.pattern], answers, *seen)


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setattr(whereabouts, "_MOUNTS", tmp_path / "mounts")
    monkeypatch.setattr(mount_points, "FSTAB", tmp_path / "fstab")
    monkeypatch.setattr(late_mounts, "LOOK_EVERY_S", 0)
    return Site(tmp_path)


@pytest.mark.parametrize("by_link", [False, True])
@pytest.mark.parametrize(
    ("earlier", "is_waited_for"),
    [([NORTH], False), (["nfs north:/taps/"], False), ([OWN, NORTH], False), ([SOUTH], True), ([OWN], True)],
)
def test_a_missing_mount_is_done_without_only_if_it_was_the_others(site, earlier, is_waited_for, by_link):
    if by_link:
        site.data = site.folder / "link"
        site.data.symlink_to(site.point / "week")
    for what in earlier:
        site.start(what)
    site.start(None)
    answer = site.start(None)
    assert "is not mounted" in (answer.trouble or answer.unmounted[0]).text
    assert site.census(answer).unknown == ["m3"] * is_waited_for


@pytest.mark.parametrize(("kind", "is_waited_for"), [("nfs", False), ("xfs", True)])
def test_one_that_was_never_seen_is_judged_by_fstab(site, kind, is_waited_for):
    mount_points.FSTAB.write_text(f"source {site.point} {kind} nofail 0 0\n")
    assert site.census(site.start(None)).unknown == ["m3"] * is_waited_for
    mount_points.FSTAB.unlink()
    assert not site.start(None).unmounted


def test_a_broken_link_to_the_share_does_not_excuse_the_folder_around_it(site):
    site.data = site.folder / "data"
    (site.data / "week").mkdir(parents=True)
    (link := site.data / "week" / "taps").symlink_to(site.point / "week")
    site.start(NORTH)
    assert (answer := site.start(None)).trouble.path == str(link)
    assert site.census(answer).unknown == ["m3"]


@pytest.mark.parametrize("what", [NORTH, SOUTH])
def test_an_absent_machine_is_done_without_only_if_it_had_the_same_server(site, what):
    site.start(what)
    found = site.census()
    assert found.unknown == ["m3"] * (what == SOUTH)
    assert ("or the same by another name" in found.why()) == (what == SOUTH)


def test_a_late_mount_stays_known_when_the_first_node_starts_again(site):
    site.start(None, lambda: site.mount(NORTH))
    site.start(NORTH)
    stale = member("m3", id="m3-1", disks=(("/", "own"),))
    seen, _ = asyncio.run(late_mounts.as_last_seen(site.registry, [site.host.me, stale], {}))
    assert [node.disks for node in seen] == [((str(site.point), ""),)] * 2


def test_a_link_that_is_newer_than_the_start_is_noted_after_a_listing(site):
    site.data = site.folder / "data"
    site.data.mkdir()
    site.start(NORTH, lambda: (site.data / "week").symlink_to(site.point / "week"))
    assert site.census().unknown == []


@pytest.mark.parametrize("is_a_link", [True, False])
def test_the_newest_of_many_links_counts_as_the_first_does(site, is_a_link):
    site.data = site.folder / "data"
    site.data.mkdir()
    for name in (*range(12), "week"):
        (site.data / str(name)).symlink_to(site.point / "week")
    site.start(NORTH)
    if not is_a_link:
        (site.data / "week").unlink()
        (site.data / "week").mkdir()
        site.start(NORTH)
        (site.data / "week").rmdir()
        (site.data / "week").symlink_to(site.point / "week")
    assert site.census().unknown == ["m3"] * (not is_a_link)


@pytest.mark.parametrize(
    ("earlier", "is_in_fstab", "gets_files", "is_waited_for"),
    [
        (NORTH, True, False, False),
        (NORTH, True, True, True),
        (NORTH, False, False, True),
        (SOUTH, True, False, True),
        (OWN, True, False, True),
        (f"{NORTH} & {OWN}", True, False, True),
    ],
)
def test_a_machine_that_went_down_without_its_mount_is_judged_by_what_that_was(
    site, earlier, is_in_fstab, gets_files, is_waited_for
):
    mount_points.FSTAB.write_text(f"source {site.point} nfs nofail 0 0\n" * is_in_fstab)
    site.start(earlier)
    site.start(None, (site.point / "own.csv").touch if gets_files else None)
    assert site.census().unknown == ["m3"] * is_waited_for


@pytest.mark.parametrize("has_share", [True, False])
@pytest.mark.parametrize("known_from", ["fstab", "an earlier start", "both"])
def test_a_missing_disk_within_the_share_is_waited_for(site, has_share, known_from):
    if known_from != "an earlier start":
        mount_points.FSTAB.write_text(f"UUID=1 {site.depot} xfs nofail 0 0\n")
    site.start(NORTH if known_from == "fstab" else f"{NORTH} & {OWN}")
    answer = site.start(NORTH if has_share else None)
    assert [each.point for each in answer.unmounted] == [str(site.depot if has_share else site.point)]
    assert site.census(answer).unknown == ["m3"]
    if known_from != "an earlier start":
        assert site.census().unknown == ["m3"]


def test_a_servers_mount_within_the_share_may_come_and_go(site):
    site.start(f"{NORTH} & {SOUTH}")
    assert not site.start(NORTH).unmounted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a link is known by its mount alone")
def test_a_machine_whose_link_led_to_another_folder_of_the_server_is_waited_for(site):
    site.data = site.folder / "link"
    site.data.symlink_to(site.point / "week")
    site.start(NORTH)
    site.data.unlink()
    site.data.symlink_to(site.point)
    assert site.census().unknown == ["m3"]


def test_a_forgotten_machine_begins_anew(site):
    site.start(OWN)
    control = SimpleNamespace(registry=site.registry, forget=lambda _: asyncio.sleep(0))
    asyncio.run(forgetting.forget(control, "m3", lose_input=True, lose_files=True))
    assert asyncio.run(site.registry.mounts("m3")) == Mounts()
    assert not site.start(None).unmounted


@pytest.mark.parametrize("is_broken_here", [True, False])
def test_a_submission_beside_a_link_into_a_late_disk_is_left_to_wait(tmp_path, monkeypatch, is_broken_here):
    (tmp_path / "a.csv").write_text("card,station\n1,2\n")
    if is_broken_here:
        (tmp_path / "more").symlink_to("/a late disk/taps")
    theirs = Source(
        InputFile(path=f"{tmp_path}/b.csv", size=1, mtime_ns=1, fingerprint="b", pieces=1, rows=1)
    )
    trouble = replace(Trouble("its disk is not mounted", str(tmp_path / "more")), point="/a late disk")
    found = census.Census([theirs], [], ["m3"], {"m3": trouble})
    monkeypatch.setattr(Comparison, "_census", lambda *_: found)
    control = SimpleNamespace(nodes=lambda: [SimpleNamespace(member=member("m3", address="127.0.0.1:1"))])
    comparison = Comparison(control, lambda answer: answer, [str(tmp_path / "a.csv"), str(tmp_path)])
    if is_broken_here:
        assert comparison.files_to_send([str(tmp_path)]) == []
    else:
        with pytest.raises(InputError, match="only this machine has"):
            comparison.files_to_send([str(tmp_path)])


def test_a_look_that_fails_is_made_again_and_ends_no_node(site, monkeypatch):
    errors, sources = [OSError("too many open files")], MountPoints.sources

    def failing_once(points):
        if errors:
            raise errors.pop()
        return sources(points)

    monkeypatch.setattr(MountPoints, "sources", failing_once)
    site.start(SOUTH)
    assert site.census().unknown == ["m3"]


def test_a_file_that_is_written_under_a_failed_share_is_noted_without_a_listing(site):
    mount_points.FSTAB.write_text(f"source {site.point} nfs nofail 0 0\n")
    site.start(NORTH)
    site.start(None, (site.point / "own.csv").touch, lists=False)
    assert site.census().unknown == ["m3"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a link that dangles at the start is not noted")
def test_a_machine_that_went_down_without_the_share_behind_a_link_is_done_without(site):
    mount_points.FSTAB.write_text(f"source {site.point} nfs nofail 0 0\n")
    site.data = site.folder / "link"
    site.data.symlink_to(site.point / "week")
    site.start(NORTH)
    site.start(None)
    assert site.census().unknown == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the stale line may be a disk that holds input")
def test_a_failed_share_below_a_stale_line_of_fstab_is_done_without(site):
    site.data = site.point = site.folder / "mnt" / "share"
    site.depot = site.point / "week" / "depot"
    mount_points.FSTAB.write_text(f"a {site.point.parent} ext4 nofail 0 0\nb {site.point} nfs nofail 0 0\n")
    assert site.census(site.start(None)).unknown == []


@pytest.mark.parametrize("is_in_fstab", [False, True])
@pytest.mark.parametrize("by_link", [False, True])
@pytest.mark.parametrize("gets_a_file", [False, True])
def test_a_share_that_goes_during_a_run_may_leave_own_files(site, gets_a_file, by_link, is_in_fstab):
    if by_link:
        site.data = site.folder / "link"
        site.data.symlink_to(site.point / "week")
    mount_points.FSTAB.write_text(f"source {site.point} nfs nofail 0 0\n" * is_in_fstab)

    def unmount():
        site.mount(None)
        gets_a_file and (site.point / "own.csv").touch()

    site.start(NORTH, unmount)
    assert site.census().unknown == ["m3"] * gets_a_file


def test_a_link_to_a_folder_under_a_failed_share_is_noted_as_a_file_is(site):
    mount_points.FSTAB.write_text(f"source {site.point} nfs nofail 0 0\n")
    site.start(NORTH)
    site.start(None, lambda: (site.point / "week").symlink_to(site.folder / "node-1"), lists=False)
    assert site.census().unknown == ["m3"]


def test_a_file_that_is_taken_from_under_a_failed_share_again_holds_no_job(site, monkeypatch):
    mount_points.FSTAB.write_text(f"source {site.point} nfs nofail 0 0\n")
    site.start(NORTH)
    site.mount(None)
    (file := site.point / "own.csv").touch()
    with monkeypatch.context() as patch:
        patch.setattr(site, "mount", lambda _: None)
        site.start(None, file.unlink, lists=False)
    assert site.census().unknown == []
