"""A machine that gives no list is done without only if the answers show that it has no files of its own."""

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.listing import census
from elastic_cp.protocol.listing.messages import Listing, Trouble
from elastic_cp.tensor.input import whereabouts
from elastic_cp.tensor.input.whereabouts import Whereabouts
from elastic_cp.tensor.source import InputFile

FILE = InputFile(path="/data/week/a.csv", size=1, mtime_ns=1, fingerprint="a", pieces=1, rows=1)
ON_A_DISK, ON_A_SERVER = Listing((FILE,), Whereabouts("t", "disk")), Listing((FILE,), Whereabouts("t"))
ROOT = "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
SERVED = "2 1 0:50 / /data rw - nfs4 server:/data rw\n"
NO_LIST = [{}, {"m3": Listing(trouble=Trouble("Input/output error", "/data/week"))}]


@pytest.fixture
def waited_for(tmp_path, monkeypatch):
    def member(name, boot="a", mount=""):
        (tmp_path / "boot").write_text(boot)
        (tmp_path / "mounts").write_text(ROOT + mount)
        monkeypatch.setattr(whereabouts, "_BOOT_ID", tmp_path / "boot")
        monkeypatch.setattr(whereabouts, "_MOUNTS", tmp_path / "mounts")
        names = dict.fromkeys(("id", "incarnation", "address", "machine", "host", "data_dir"), name)
        return Member(**names, pid=1, memory_bytes=1, disks=whereabouts.disks_of(["/data"]))

    def take(seen, others, pattern="/data/week", theirs="", **third):
        answers = {"m1": seen, "m2": seen, **others}
        known = [*(member(name, mount=theirs) for name in answers if name != "m3"), member("m3", **third)]
        return census.take([pattern], answers, known).unknown

    return take


@pytest.mark.parametrize("others", NO_LIST)
@pytest.mark.parametrize("seen", [ON_A_DISK, ON_A_SERVER])
def test_a_machine_without_the_folder_shows_that_not_all_share_it(waited_for, seen, others):
    mounts = dict.fromkeys(["theirs", "mount"], SERVED * (seen is ON_A_SERVER))
    assert waited_for(seen, others, **mounts) == []
    assert waited_for(seen, {**others, "m4": Listing()}, **mounts) == ["m3"]
    assert waited_for(seen, {**others, "m4": Listing()}, FILE.path, **mounts) == []


@pytest.mark.parametrize("others", NO_LIST)
@pytest.mark.parametrize("pattern", ["/data/week", "/data/w*/*.csv"])
def test_one_computers_disk_is_shared_only_with_machines_that_have_it(waited_for, others, pattern):
    def disk_at(path):
        return f"2 1 8:2 / {path} rw shared:1 - xfs /dev/sdb rw\n"

    assert waited_for(ON_A_DISK, others, pattern, boot="b") == ["m3"]
    assert waited_for(ON_A_DISK, others, pattern, mount=disk_at("/data")) == ["m3"]
    assert waited_for(ON_A_DISK, others, pattern, mount=disk_at("/data/week/late")) == ["m3"]
    assert waited_for(ON_A_DISK, others, pattern, mount=disk_at("/scratch")) == []
    assert waited_for(ON_A_DISK, others, "/data/week", mount=disk_at("/data/other")) == []
    assert waited_for(ON_A_SERVER, others, pattern, SERVED, boot="b", mount=SERVED) == []


def test_a_machine_that_fails_to_read_a_file_of_the_others_is_passed_over(waited_for):
    others = {"m3": Listing(trouble=Trouble("Input/output error", FILE.path))}
    assert waited_for(ON_A_DISK, others, boot="b") == []


@pytest.mark.parametrize("others", NO_LIST)
def test_a_servers_folder_is_not_shared_with_a_machine_that_had_its_own_disk_there(waited_for, others):
    served = "2 1 0:50 / /data rw - nfs4 server:/data rw\n"
    own = "3 1 8:2 / /data{} rw - xfs /dev/sdb rw\n"
    assert waited_for(ON_A_SERVER, others, theirs=served, boot="b", mount=served) == []
    assert waited_for(ON_A_SERVER, others, theirs=served, boot="b", mount=served + own.format("/x")) == []
    for mount in ("", own.format(""), served + own.format("/week/late")):
        assert waited_for(ON_A_SERVER, others, theirs=served, boot="b", mount=mount) == ["m3"]
    assert waited_for(ON_A_SERVER, others, FILE.path, theirs=served, boot="b") == []


def test_a_disk_that_is_not_mounted_is_waited_for_unless_the_others_share_it(waited_for):
    def lacks(*points):
        return {"m3": Listing(unmounted=tuple(Trouble("not mounted", point) for point in points))}

    own = {"m2": Listing((replace(FILE, path="/data/week/b.csv"),), Whereabouts("u", "other"))}
    assert waited_for(ON_A_DISK, own | lacks("/data")) == ["m3"]
    assert waited_for(Listing(), lacks("/data")) == ["m3"]
    assert waited_for(ON_A_SERVER, lacks("/data/week/late")) == ["m3"]
    assert waited_for(ON_A_SERVER, lacks("/data")) == []
    assert waited_for(ON_A_SERVER, lacks("/data", "/data/week/late")) == ["m3"]
    mine = (replace(FILE, path="/data/week/own/b.csv"),)
    without_the_server = {"m4": replace(lacks("/data/week/a.csv")["m3"], files=mine)}
    assert waited_for(ON_A_SERVER, without_the_server | lacks("/data/week/own")) == ["m3"]
    assert waited_for(ON_A_DISK, {"m2": Listing()} | lacks("/data"), FILE.path) == []


@pytest.mark.parametrize("others", NO_LIST)
def test_a_server_that_all_others_mounted_after_their_start_is_not_shared_either(waited_for, others):
    assert waited_for(replace(ON_A_SERVER, disks=(("/data", ""),)), others, boot="b") == ["m3"]
    assert waited_for(replace(ON_A_SERVER, disks=(("/", "own"),)), others, boot="b") == ["m3"]
